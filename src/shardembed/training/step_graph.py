"""The graph of a training step on one host. docs/architecture.md has a diagram."""

import numpy as np

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.engine.graph import Dependency, Node
from shardembed.exchange.graph import Dependencies, ExchangeGraph
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.requester import RequestBuilder
from shardembed.jit.atomics import LOCK_BYTES
from shardembed.models.element_scales import can_need_scales, count_scales, load_exponent_limits
from shardembed.models.layout import DenseLayout
from shardembed.models.network import has_compiled_tasks
from shardembed.models.step_decision import list_mean_features
from shardembed.numerics.buffer_exponents import ScaleReports
from shardembed.numerics.gradient_exponents import get_initial_exponents
from shardembed.system.arena import GrowingBuffer
from shardembed.system.locks import initialize_locks
from shardembed.training.backward import AttemptNodes, GradientState
from shardembed.training.compiled_nodes import CompiledModelNodes
from shardembed.training.deferred_products import DeferredProducts, select_deferred_tensors
from shardembed.training.dense_sums import LOCK_COUNT
from shardembed.training.early_replies import EarlyReplyNodes, has_early_replies
from shardembed.training.forward import add_replies
from shardembed.training.hooks import CommitFlags
from shardembed.training.indexing import IndexNodes, count_assembly_steps
from shardembed.training.load_balancing import MIN_HOST_COUNT, LoadBalancer
from shardembed.training.micro_batches import GradientSums
from shardembed.training.updates import UpdateNodes

SAMPLE_QUEUE = "training samples"
STEP_QUEUE = "training steps"


class StepGraph:
    """The agent serves `marked` and `finished`. Steps pause for a snapshot or an evaluation."""

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        dense_layout: DenseLayout,
        progress: TrainingProgress,
        vectors: GrowingBuffer,
        locations: RowLocationTable | None,
    ) -> None:
        self.graph, scope, worker_count = graph, graph.scope, graph.worker_count
        initial = progress.gradient_exponents or get_initial_exponents(len(dense_layout.tensors))
        exponents, is_compiled = scope.copy_array(np.array(initial)), has_compiled_tasks(job)
        sums = GradientSums(
            scope.create_zeros(np.float64, dense_layout.constant_row_start, DENSE_ROW_WIDTH),
            initialize_locks(scope.create_zeros(np.uint8, LOCK_COUNT, LOCK_BYTES)),
            scope.create_zeros(np.float64, worker_count, len(exponents)),
            scope.create_zeros(np.float64, worker_count),
            ScaleReports(
                scope.create_zeros(np.int16, dense_layout.buffer_value_count),
                scope.create_zeros(np.int16, worker_count, dense_layout.buffer_value_count),
            ),
        )
        builder = RequestBuilder(
            graph.routing,
            job.training.micro_batch_size,
            vectors,
            worker_count,
            scope.arena.get_offset(sums.dense_sums),
            dense_layout.constant_row_start,
        )
        balancer = None
        if graph.routing.host_count >= MIN_HOST_COUNT:
            shares = locations.avoided_shares if locations else None
            balancer = LoadBalancer(graph, job, count_assembly_steps(locations is not None), shares)
        self.index = index = IndexNodes(
            graph, job, builder, SAMPLE_QUEUE, locations, is_training=True, balancer=balancer
        )
        # Its rows may be read by the next step.
        self._ended = graph.add_join("step_ended")
        self._updated = graph.add_node("all_rows_updated")
        self._movable = graph.add_node("rows_movable")
        self.model_finished = graph.add_node("model_finished")
        self._model_reusable = graph.add_node("model_reusable")
        self.finished = graph.add_node("finish_step", action=STEP_QUEUE)
        self.marked: Node[CommitFlags] = graph.add_node(
            "mark_rows", [index.indexed, self.finished.get_earlier()], STEP_QUEUE
        )

        index.limit_lookahead(self._ended)
        compiled_model = products = None
        if is_compiled:
            compiled_model = CompiledModelNodes(graph, job, index, vectors.offset, exponents, sums)
        elif select_deferred_tensors(job, dense_layout):
            products = DeferredProducts(graph, job, dense_layout, index.requester, exponents, sums)
        state = GradientState(
            indexing=index,
            marked=self.marked,
            dense_layout=dense_layout,
            micro_batch_size=job.training.micro_batch_size,
            mean_features=list_mean_features(job),
            vector_buffer=vectors.offset,
            exponents=exponents,
            compiled_model=compiled_model,
            deferred_products=products,
            sums=sums,
            balancer=balancer,
            element_scales=scope.create_zeros(
                np.uint8, count_scales(dense_layout) * can_need_scales(job)
            ),
            exponent_limits=scope.copy_array(
                load_exponent_limits(dense_layout, progress.exponent_limits)
            ),
            optimizers=job.optimizer,
            scale_flag=graph.create_flag(),
            redo_flag=graph.create_flag(),
            pause_flag=graph.create_flag(),
        )
        inputs, replies_received = self._add_model_inputs(job)
        first = AttemptNodes(graph, state, index.indexed, inputs)
        if balancer:
            phases = [replies_received, first.rounds[-1].received]
            balanced = balancer.add_node(
                graph, index.input, first.decided, first.summaries.get_delays, phases
            )
            index.assembled.add_dependencies(balanced.get_earlier(balancer.lead_step_count))
        self.model_finished.add_dependencies(first.model_finished)
        second, redone = self._add_redo(
            state, first, first.decided.get_branch(state.redo_flag, True)
        )
        # The decisions of the first attempt, of an ordinary redo, and of one with element scales.
        self.decisions, ends = [first.decided, second.decided], [redone]
        if len(state.element_scales):
            last, refined = self._add_scaled_redo(state, first)
            self.decisions.append(last.decided)
            ends.append(refined)
        unchanged = first.decided.get_branch(state.redo_flag | state.scale_flag, False)
        accepted = graph.add_join("gradients_accepted", unchanged, *ends)
        updates = UpdateNodes(graph, job, dense_layout, progress, index, first, accepted)
        cleared = first.add_clearing(graph, [updates.dense_updated, first.dense.sent])
        self._model_reusable.add_dependencies(
            cleared,
            first.rounds[-1].sent,
            updates.replicas_installed,
            updates.gradients_read,
            self._ended,
        )
        self._movable.add_dependencies(updates.whole_rows_updated)
        self._updated.add_dependencies(updates.finished)
        self.finished.add_dependencies(updates.finished, updates.replicas_installed)
        self._ended.add_dependencies(
            updates.updated.get_branch(state.pause_flag, False),
            self.finished.get_branch(state.pause_flag, True),
        )

    def _add_model_inputs(self, job: Job) -> tuple[list[Dependencies], Node]:
        """Add the moves and replies.

        Return what the micro-batches of each round wait for, and the arrival of the last reply.
        """
        graph, index = self.graph, self.index
        inputs: list[list[Node | Dependency]] = [
            [self._model_reusable.get_earlier()] for _ in range(graph.routing.round_count)
        ]
        indexed: Node = index.indexed
        if index.relocation:
            moved = index.relocation.add_moves(graph, self._movable, self._ended, self.marked)
            for dependencies in inputs:
                dependencies.append(moved)
        if has_early_replies(job, graph.routing.plan):
            early_replies = EarlyReplyNodes(graph, index, self._updated, self._ended)
            indexed = early_replies.split
            for dependencies, transfer in zip(inputs, early_replies.rounds, strict=True):
                dependencies.append(transfer.received)
        replies = add_replies(graph, index.replies, indexed, [self._ended.get_earlier()])
        for dependencies, transfer in zip(inputs, replies, strict=True):
            dependencies.append(transfer.received)
        return [*inputs], replies[-1].received

    def _add_scaled_redo(
        self, state: GradientState, first: AttemptNodes
    ) -> tuple[AttemptNodes, Node]:
        """Add the two attempts of `models.element_scales`. Only Python tasks can round so."""
        graph, sums = self.graph, state.sums
        state = state._replace(compiled_model=None, deferred_products=None)
        scales = graph.scope.create_zeros(np.uint8, graph.worker_count, len(state.element_scales))
        measuring, measured = self._add_redo(
            state._replace(sums=sums._replace(measured_scales=scales)),
            first,
            first.decided.get_branch(state.scale_flag, True),
        )
        state = state._replace(sums=sums._replace(element_scales=state.element_scales))
        return self._add_redo(state, measuring, measured)

    def _add_redo(
        self, state: GradientState, first: AttemptNodes, rejected: Node | Dependency
    ) -> tuple[AttemptNodes, Node]:
        """Add an attempt that runs only if the sums of `first` were inexact or too coarse."""
        graph = self.graph
        dependencies = [rejected, *first.rounds[-1], *first.dense]
        cleared = first.add_clearing(graph, dependencies, state.compiled_model is None)
        second = AttemptNodes(graph, state, cleared, [[cleared]] * len(first.rounds))
        ends = [second.decided, *second.rounds[-1], *second.dense]
        return second, graph.add_node("step_redone", ends)
