"""The nodes that compute and send a step's gradients.

Model tasks and gradients of different rounds overlap. Once its dense sums are complete, a host
sends a summary. From the summaries all hosts learn whether the gradients are finite.
"""

from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.dense.routing import DenseRouting
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Transfer
from shardembed.models.execution.skipped_samples import count_empty_micro_batches
from shardembed.models.layout import DenseLayout
from shardembed.numerics.gradients import check_finite_gradients
from shardembed.numerics.progress import round_loss, sum_losses
from shardembed.system.addresses import ArenaOffset
from shardembed.training import priorities
from shardembed.training.balancing.load_balancing import LoadBalancer
from shardembed.training.dense.compiled_nodes import CompiledModelNodes
from shardembed.training.dense.deferred_products import DeferredProducts
from shardembed.training.dense.dense_gradients import DenseGradientNodes
from shardembed.training.dense.micro_batches import GradientSums, add_gradients
from shardembed.training.hooks import CommitFlags
from shardembed.training.lookahead.indexing import IndexNodes
from shardembed.training.passes.forward import ModelNodes
from shardembed.training.passes.summary import SCALAR_COUNT, StepSummary
from shardembed.training.passes.summary_nodes import SummaryNodes
from shardembed.training.samples import StepInput

if TYPE_CHECKING:  # The agent imports this module, but not torch.
    from shardembed.models.execution.runner import MicroBatchResult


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
        self,
        graph: ExchangeGraph,
        state: GradientState,
        inputs: list[Dependencies],
        dense_routing: DenseRouting,
    ) -> None:
        self._state, index = state, state.indexing
        started, products = index.indexed, state.deferred_products
        model_rounds, summed = self._add_model(graph, inputs)
        self.model_finished, self.replicas_read = model_rounds[-1], summed
        self.rounds: list[Transfer] = []
        # Its gradients tell all hosts that the rows are marked, a round before workers become idle.
        marked_round = max(len(model_rounds) - 2, 0)
        model_rounds[marked_round] = graph.add_node(
            "round_marked", [model_rounds[marked_round], state.marked]
        )
        summed_runs: list[Node] = []
        for round_index, finished in enumerate(model_rounds):
            order = priorities.GRADIENTS
            runs = (index.run_sums, round_index, order.task + round_index)
            # A request that several rounds use has the sums of all their runs.
            summed_runs = [graph.add_run_sums(*runs, [started, finished, *summed_runs])]
            lists = ("gradients", index.gradients, round_index, order)
            sent, received = graph.add_round(*lists, started, summed_runs, self.rounds)
            self.rounds.append(
                Transfer(sent, graph.add_node("gradients_ready", [received, *summed_runs]))
            )
        self.all_marked = graph.add_node("all_marked", self.rounds[marked_round])
        self.dense = dense = DenseGradientNodes(
            graph,
            dense_routing,
            state.dense_layout,
            index.batch,
            state.sums,
            products,
            clears_sums=state.compiled_model is None,
        )
        dense.products_sent.add_dependencies(summed)
        self.summaries = SummaryNodes(
            graph,
            [dense.products_sent, state.marked],
            SCALAR_COUNT + len(state.sums.is_non_finite),
            self._take_summary,
            self._decide_step,
            state.balancer,
            precedes_frames=not products and dense_routing.reaches_all_peers(),
        )
        self.decided = self.summaries.decided
        dense.sums_sent.add_dependencies(summed if products else self.summaries.sent)

    def _add_model(
        self, graph: ExchangeGraph, inputs: list[Dependencies]
    ) -> tuple[list[Node], Node]:
        """Return the end of each round, and the node after which the shared sums are complete."""
        state = self._state
        if state.compiled_model:
            rounds = state.compiled_model.add_micro_batches(graph, inputs)
            return rounds, state.compiled_model.add_dense_sums(graph, rounds[-1])
        rounds = ModelNodes(
            graph,
            "train_micro_batch",
            self._train_micro_batch,
            state.indexing,
            state.vector_buffer,
            inputs,
            self._train_in_lockstep,
        ).rounds
        return rounds, rounds[-1]

    def _train_in_lockstep(
        self, task: Task, index: int, inputs: list[tuple[SampleBatch, NDArray[np.float32]]]
    ) -> None:
        step, global_index = self._locate_micro_batch(task, index)
        results = task.context.runner.train_micro_batches(inputs, step, global_index)
        for position, result in enumerate(results):
            self._add_result(task, index + position, inputs[position][0], result, step)

    def _train_micro_batch(
        self, task: Task, index: int, batch: SampleBatch, vectors: NDArray[np.float32]
    ) -> None:
        runner, (step, global_index) = task.context.runner, self._locate_micro_batch(task, index)
        bit_count = runner.features.gradient_bit_count
        result = runner.train_micro_batch(batch, vectors, step, global_index, vectors, bit_count)
        self._add_result(task, index, batch, result, step)

    def _locate_micro_batch(self, task: Task, index: int) -> tuple[int, int]:
        """Return the step, and the index in the global batch of one of the host's micro-batches."""
        indexing = self._state.indexing
        step_input: StepInput = task.get_result(indexing.input)
        first_index = indexing.get_first_position(task) // self._state.micro_batch_size
        return step_input.step, first_index + index

    def _add_result(
        self, task: Task, index: int, batch: SampleBatch, result: "MicroBatchResult", step: int
    ) -> None:
        if products := self._state.deferred_products:
            result = products.store_operands(task, index, result)
        add_gradients(task.context, batch, result, step, self._state.sums)
        self._state.sums.loss_sums[index] = round_loss(result.loss_sum)

    def _take_summary(self, task: Task) -> StepSummary:
        state, sums = self._state, self._state.sums
        empty_count = 0
        if state.dense_layout.buffer_value_count:
            batch = task.get_result(state.indexing.batch)
            empty_count = count_empty_micro_batches(batch, state.micro_batch_size)
        loss_terms, flags = sum_losses(sums.loss_sums), task.get_result(state.marked)
        sums.loss_sums.fill(0)
        sums.has_shared_addends.fill(False)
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
