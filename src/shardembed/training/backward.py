"""The nodes of one attempt at a step's gradients.

Model tasks and gradients of different rounds overlap. After the last micro-batch, a summary and the
dense gradients overtake the queued embedding gradients. From the summaries all hosts learn whether
the step's sums are exact, before any row is written.
"""

import contextlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import OptimizersConfig
from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.errors import NumericError
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Transfer
from shardembed.models.element_scales import (
    drop_needless_scales,
    has_scales,
    merge_scales,
    store_exponent_limits,
)
from shardembed.models.layout import DenseLayout
from shardembed.models.skipped_samples import count_empty_micro_batches
from shardembed.models.step_decision import (
    AttemptBounds,
    decide_attempt,
    find_max_input,
    find_max_length,
)
from shardembed.numerics.buffer_exponents import merge_entries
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
    """What the attempts of all steps share."""

    indexing: IndexNodes
    marked: Node[CommitFlags]
    dense_layout: DenseLayout
    micro_batch_size: int
    mean_features: NDArray[np.int64]
    vector_buffer: ArenaOffset  # The model's inputs, and then their gradients.
    exponents: NDArray[np.int64]  # For the next attempt.
    sums: GradientSums
    compiled_model: CompiledModelNodes | None
    deferred_products: DeferredProducts | None
    balancer: LoadBalancer | None
    # Empty unless `can_need_scales`. The merged result of an attempt that measures them.
    element_scales: NDArray[np.uint8]
    exponent_limits: NDArray[np.int64]
    optimizers: OptimizersConfig
    redo_flag: int
    scale_flag: int  # Set instead of `redo_flag` if the step needs element scales.
    pause_flag: int


class StepOutcome(NamedTuple):
    loss_sum: float
    exponents: tuple[int, ...]
    must_redo: bool
    needs_scales: bool
    is_snapshot_due: bool
    is_local_snapshot_due: bool
    commit_flags: CommitFlags
    empty_micro_batch_count: int = 0
    exponent_limits: tuple[int, ...] = ()


class AttemptNodes:
    def __init__(
        self, graph: ExchangeGraph, state: GradientState, started: Node, inputs: list[Dependencies]
    ) -> None:
        self._state, index = state, state.indexing
        self._is_redo = started is not index.indexed
        model_rounds, summed = self._add_model(graph, inputs)
        self.model_finished = model_rounds[-1]
        self.rounds: list[Transfer] = []
        for round_index, finished in enumerate(model_rounds):
            lists = ("gradients", index.gradients, round_index, priorities.GRADIENTS)
            self.rounds.append(graph.add_round(*lists, started, [finished], self.rounds))
        is_measuring = state.sums.measured_scales is not None
        self.summaries = SummaryNodes(
            graph,
            [summed, state.marked],
            SCALAR_COUNT + len(state.exponents),
            self._take_summary,
            self._store_scales if is_measuring else self._decide_step,
            state.balancer,
            merge_scales if is_measuring else merge_entries,
        )
        summarized, self.decided = self.summaries.sent, self.summaries.decided
        dense = ("dense_gradients", index.gradients, len(inputs), 0, priorities.DENSE_GRADIENTS)
        self.dense = graph.add_all_to_all(*dense, started, [summarized], is_dense=True)

    def add_clearing(
        self, graph: ExchangeGraph, dependencies: Dependencies, is_required: bool = False
    ) -> Node:
        """Compiled tasks overwrite the sums. `is_required` clears them for other tasks."""
        return graph.add_node(
            "clear_dense_sums",
            dependencies,
            self._clear_dense_sums,
            priority=priorities.CLEAR_DENSE_SUMS,
            task_count=0 if self._state.compiled_model and not is_required else graph.worker_count,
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
        index += state.indexing.get_first_position(task) // state.micro_batch_size
        exponents = state.exponents.tolist()
        with deferral:
            compute_gradients(
                task.context, batch, vectors, step_input.step, index, exponents, state.sums
            )

    def _clear_dense_sums(self, task: Task) -> None:
        sums = self._state.sums
        start, stop = (
            len(sums.dense_sums) * part // len(sums.loss_sums)
            for part in (task.index, task.index + 1)
        )
        sums.dense_sums[start:stop].view(np.uint8).fill(0)

    def _take_summary(self, task: Task) -> StepSummary:
        state, sums = self._state, self._state.sums
        batch, entries = task.get_result(state.indexing.batch), sums.scale_reports.take_pending()
        if sums.measured_scales is not None:
            entries = sums.measured_scales.max(axis=0).view(np.int64)
            sums.measured_scales.fill(0)
        summary = StepSummary(
            loss_sum=sums.loss_sums.sum(),
            commit_flags=task.get_result(self._state.marked),
            bounds=AttemptBounds(
                sums.magnitudes.max(axis=0),
                find_max_length(batch, state.mean_features),
                find_max_input(batch) if len(state.element_scales) else 0.0,
                entries,
            ),
            empty_micro_batch_count=count_empty_micro_batches(batch, state.micro_batch_size)
            if state.dense_layout.buffer_value_count
            else 0,
        )
        sums.magnitudes.fill(0)
        sums.loss_sums.fill(0)
        return summary

    def _store_scales(self, task: Task) -> StepOutcome:
        state, summary = self._state, self.summaries.get_summary(task)
        state.element_scales[:] = summary.bounds.scale_entries.view(np.uint8)
        exponents = tuple(state.exponents.tolist())
        step_input: StepInput = task.get_result(state.indexing.input)
        drop_needless_scales(
            state.dense_layout,
            state.element_scales,
            exponents,
            state.exponent_limits,
            state.optimizers,
            step_input.step,
            step_input.sample_count,
        )
        return StepOutcome(0.0, exponents, True, True, False, False, summary.commit_flags)

    def _decide_step(self, task: Task) -> StepOutcome:
        state = self._state
        step_input: StepInput = task.get_result(state.indexing.input)
        summary = self.summaries.get_summary(task)
        must_redo, exponents, needs_scales = decide_attempt(
            state.dense_layout,
            state.exponents.tolist(),
            summary.bounds,
            state.sums.scale_reports,
            step_input.step,
            step_input.sample_count,
            state.micro_batch_size,
            self._is_redo,
            state.exponent_limits,
            has_scales(state.sums.element_scales),
        )
        state.exponents[:] = exponents
        if must_redo and self._is_redo:
            raise NumericError(
                f"step {step_input.step}: the model returned other gradients for the same input"
            )
        is_snapshot_due = not must_redo and self._decide_snapshot(step_input, summary)
        flags = summary.commit_flags
        is_local_due = flags.requests_local_snapshot and not flags.is_commit_running
        must_pause = not must_redo and (
            is_snapshot_due or is_local_due or step_input.is_evaluation_scheduled
        )
        redo_flag = state.scale_flag if needs_scales else state.redo_flag
        task.set_flag(redo_flag * must_redo | state.pause_flag * must_pause)
        return StepOutcome(
            summary.loss_sum,
            exponents,
            must_redo,
            needs_scales,
            is_snapshot_due,
            is_local_due,
            flags,
            summary.empty_micro_batch_count,
            store_exponent_limits(state.exponent_limits),
        )

    def _decide_snapshot(self, step_input: StepInput, summary: StepSummary) -> bool:
        """Return whether a snapshot follows the step."""
        commit_flags = summary.commit_flags
        is_requested = commit_flags.requires_stop or (
            commit_flags.requests_commit and not commit_flags.is_commit_running
        )
        return step_input.is_snapshot_scheduled or is_requested
