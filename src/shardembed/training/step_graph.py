"""The graph of a training step on one host. docs/architecture.md has a diagram."""

import numpy as np

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.engine.graph import Dependency, Node
from shardembed.exchange.dense.routing import DenseRouting
from shardembed.exchange.graph import Dependencies, ExchangeGraph
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.requester import RequestBuilder
from shardembed.jit.atomics import LOCK_BYTES
from shardembed.models.layout import DenseLayout
from shardembed.models.network import has_compiled_tasks, has_factored_gradients
from shardembed.system.arena import GrowingBuffer
from shardembed.system.locks import initialize_locks
from shardembed.training.balancing.load_balancing import MIN_HOST_COUNT, LoadBalancer
from shardembed.training.dense.compiled_nodes import CompiledModelNodes
from shardembed.training.dense.deferred_products import DeferredProducts, select_deferred_tensors
from shardembed.training.dense.dense_sums import LOCK_COUNT, create_shared_sums
from shardembed.training.dense.micro_batches import GradientSums
from shardembed.training.hooks import CommitFlags
from shardembed.training.lookahead.indexing import IndexNodes, count_assembly_steps
from shardembed.training.optimizer.updates import UpdateNodes
from shardembed.training.passes.backward import GradientNodes, GradientState
from shardembed.training.passes.early_replies import EarlyReplyNodes, has_early_replies
from shardembed.training.passes.forward import add_replies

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
        micro_batch_count = -(-job.training.batch_size // job.training.micro_batch_size)
        sums = GradientSums(
            create_shared_sums(scope, dense_layout.constant_row_start, micro_batch_count),
            initialize_locks(scope.create_zeros(np.uint8, LOCK_COUNT, LOCK_BYTES)),
            scope.create_zeros(np.bool_, 1 + len(dense_layout.tensors)),
            scope.create_zeros(np.float64, micro_batch_count),
            scope.create_zeros(np.bool_, len(dense_layout.tensors)),
        )
        self.dense_routing = DenseRouting(graph.routing, dense_layout.constant_row_start)
        group_count = job.model.group_count * has_factored_gradients(job)
        builder = RequestBuilder(
            graph.routing, job.training.micro_batch_size, vectors, worker_count, group_count
        )
        balancer = None
        if graph.routing.host_count >= MIN_HOST_COUNT:
            shares = locations.avoided_shares if locations else None
            balancer = LoadBalancer(graph, job, count_assembly_steps(graph.routing), shares)
        clocks = (progress.clock_offset, progress.frozen_step_counts)
        self.index = index = IndexNodes(
            graph, job, builder, SAMPLE_QUEUE, locations, True, balancer, *clocks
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
        if has_compiled_tasks(job):
            compiled_model = CompiledModelNodes(graph, job, index, vectors.offset, sums)
        elif select_deferred_tensors(job, dense_layout):
            products = DeferredProducts(graph, job, dense_layout, index.requester, sums)
        state = GradientState(
            indexing=index,
            marked=self.marked,
            dense_layout=dense_layout,
            micro_batch_size=job.training.micro_batch_size,
            vector_buffer=vectors.offset,
            compiled_model=compiled_model,
            deferred_products=products,
            sums=sums,
            balancer=balancer,
            pause_flag=graph.create_flag(),
        )
        inputs, replies_received = self._add_model_inputs(job)
        if not compiled_model:  # Its few long tasks leave no slack for a late worker.
            index.yield_to_model(graph.add_node("model_started", [index.requester, *inputs[0]]))
        gradients = GradientNodes(graph, state, inputs, self.dense_routing)
        self.decided = gradients.decided
        if balancer:
            phases = [replies_received, gradients.rounds[-1].received]
            balanced = balancer.add_node(
                graph, index.input, gradients.decided, gradients.summaries.get_delays, phases
            )
            index.assembled.add_dependencies(balanced.get_earlier(balancer.lead_step_count))
        self.model_finished.add_dependencies(gradients.model_finished)
        updates = UpdateNodes(
            graph, job, dense_layout, progress, index, gradients, self.dense_routing
        )
        self._model_reusable.add_dependencies(
            gradients.dense.sums_sent,
            gradients.rounds[-1].sent,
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
