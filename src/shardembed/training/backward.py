"""The nodes that compute and send a step's gradients.

Model tasks and gradients of different rounds overlap. After the last micro-batch, a summary and the
dense gradients overtake the queued embedding gradients. From the summaries all hosts learn whether
the gradients are finite, before any row is written.
"""

import contextlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.dense_expansions import redirect_spilled_rows, select_group_sources
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Transfer
from shardembed.models.layout import DenseLayout
from shardembed.models.skipped_samples import count_empty_micro_batches
from shardembed.numerics.gradients import check_finite_gradients
from shardembed.numerics.progress import sum_losses
from shardembed.system.addresses import ArenaOffset
from shardembed.training import priorities
from shardembed.training.compiled_nodes import CompiledModelNodes
from shardembed.training.deferred_products import DeferredProducts
from shardembed.training.forward import ModelNodes
from shardembed.training.hooks import CommitFlags
from shardembed.training.indexing import IndexNodes
from shardembed.training.load_balancing import LoadBalancer
from shardembed.training.micro_batches import GradientSums, compute_gradients
from shardembed.training.samples import StepInput
from shardembed.training.summary import SCALAR_COUNT, StepSummary
from shardembed.training.summary_nodes import SummaryNodes


class GradientState(NamedTuple):
    """What all steps share."""

    indexing: IndexNodes
    marked: Node[CommitFlags]
    dense_layout: DenseLayout
    micro_batch_size: int
    vector_buffer: ArenaOffset  # The model's inputs, and then their gradients.
    sums: GradientSums
    compiled_model: CompiledModelNodes | None
    deferred_products: DeferredProducts | None
    balancer: LoadBalancer | None
    pause_flag: int


class StepOutcome(NamedTuple):
    loss_sum: float
    is_snapshot_due: bool
    is_local_snapshot_due: bool
    commit_flags: CommitFlags
    empty_micro_batch_count: int


class GradientNodes:
    def __init__(
        self, graph: ExchangeGraph, state: GradientState, inputs: list[Dependencies]
    ) -> None:
        self._state, index = state, state.indexing
        self._routing, started = graph.routing, index.indexed
        self._worker_count = graph.worker_count
        model_rounds, summed = self._add_model(graph, inputs)
        self.model_finished = model_rounds[-1]
        self.rounds: list[Transfer] = []
        for round_index, finished in enumerate(model_rounds):
            lists = ("gradients", index.gradients, round_index, priorities.GRADIENTS)
            self.rounds.append(graph.add_round(*lists, started, [finished], self.rounds))
        self.summaries = SummaryNodes(
            graph,
            [summed, state.marked],
            SCALAR_COUNT + len(state.sums.is_non_finite),
            self._take_summary,
            self._decide_step,
            state.balancer,
        )
        summarized, self.decided = self.summaries.sent, self.summaries.decided
        dense = ("dense_gradients", index.gradients, len(inputs), 0, priorities.DENSE_GRADIENTS)
        self.dense = graph.add_all_to_all(
            *dense, started, [summarized], is_gradient=True, is_dense=True
        )

    def add_clearing(self, graph: ExchangeGraph, dependencies: Dependencies) -> Node:
        """Compiled tasks overwrite the sums. Other tasks need them cleared."""
        return graph.add_node(
            "clear_dense_sums",
            dependencies,
            self._clear_dense_sums,
            priority=priorities.CLEAR_DENSE_SUMS,
            task_count=0 if self._state.compiled_model else graph.worker_count,
        )

    def _add_model(
        self, graph: ExchangeGraph, inputs: list[Dependencies]
    ) -> tuple[list[Node], Node]:
        """Return the end of each round, and the node after which the dense sums are complete."""
        state = self._state
        if state.compiled_model:
            rounds = state.compiled_model.add_micro_batches(graph, inputs)
            return rounds, state.compiled_model.add_dense_sums(graph, rounds[-1])
        products = state.deferred_products
        rounds = ModelNodes(
            graph,
            "train_micro_batch",
            self._train_micro_batch,
            state.indexing,
            state.vector_buffer,
            inputs,
            self._train_merged if products and products.merges_micro_batches else None,
        ).rounds
        return rounds, products.add_dense_sums(graph, rounds[-1]) if products else rounds[-1]

    def _train_merged(
        self, task: Task, index: int, inputs: list[tuple[SampleBatch, NDArray[np.float32]]]
    ) -> None:
        assert self._state.deferred_products
        step = task.get_result(self._state.indexing.input).step
        self._state.deferred_products.train_merged_micro_batches(task, step, index, inputs)

    def _train_micro_batch(
        self, task: Task, index: int, batch: SampleBatch, vectors: NDArray[np.float32]
    ) -> None:
        state = self._state
        step_input: StepInput = task.get_result(state.indexing.input)
        products = state.deferred_products
        deferral = products.defer_products(task, index) if products else contextlib.nullcontext()
        global_index = index + state.indexing.get_first_position(task) // state.micro_batch_size
        with deferral:
            state.sums.loss_sums[index] = compute_gradients(
                task.context, batch, vectors, step_input.step, global_index, state.sums
            )

    def _clear_dense_sums(self, task: Task) -> None:
        rows, task_count = self._state.sums.dense_sums.terms[0], self._worker_count
        start, stop = (len(rows) * part // task_count for part in (task.index, task.index + 1))
        rows[start:stop].view(np.uint8).fill(0)

    def _redirect_spilled_rows(self, task: Task) -> None:
        """Each dense row is read once: for a message, or for an update on this host."""
        index, sums = self._state.indexing, self._state.sums.dense_sums
        dense_round = self._routing.round_count
        for outgoing, groups_per_round in (
            (task.get_result(index.requester).gradients, self._routing.channel_count),
            (task.get_result(index.indexed).updates, 1),
        ):
            start = dense_round * groups_per_round
            sources = select_group_sources(outgoing, start, start + groups_per_round)
            redirect_spilled_rows(sums, sources, task.scope)

    def _take_summary(self, task: Task) -> StepSummary:
        """Also complete the dense sums, all of whose readers depend on this task."""
        state, sums = self._state, self._state.sums
        if sums.dense_sums.is_spilled.any():
            self._redirect_spilled_rows(task)
        empty_count = 0
        if state.dense_layout.buffer_value_count:
            batch = task.get_result(state.indexing.batch)
            empty_count = count_empty_micro_batches(batch, state.micro_batch_size)
        loss_terms, flags = sum_losses(sums.loss_sums), task.get_result(state.marked)
        sums.loss_sums.fill(0)
        return StepSummary(loss_terms, flags, sums.is_non_finite, empty_count)

    def _decide_step(self, task: Task) -> StepOutcome:
        state = self._state
        step_input: StepInput = task.get_result(state.indexing.input)
        summary = self.summaries.get_summary(task)
        check_finite_gradients(
            summary.is_non_finite, step_input.step, state.dense_layout.tensor_names
        )
        is_snapshot_due, flags = self._decide_snapshot(step_input, summary), summary.commit_flags
        is_local_due = flags.requests_local_snapshot and not flags.is_commit_running
        must_pause = is_snapshot_due or is_local_due or step_input.is_evaluation_scheduled
        task.set_flag(state.pause_flag * must_pause)
        loss_sum, empty_count = float(summary.loss_terms[0]), summary.empty_micro_batch_count
        return StepOutcome(loss_sum, is_snapshot_due, is_local_due, flags, empty_count)

    def _decide_snapshot(self, step_input: StepInput, summary: StepSummary) -> bool:
        """Return whether a snapshot follows the step."""
        commit_flags = summary.commit_flags
        is_requested = commit_flags.requires_stop or (
            commit_flags.requests_commit and not commit_flags.is_commit_running
        )
        return step_input.is_snapshot_scheduled or is_requested
