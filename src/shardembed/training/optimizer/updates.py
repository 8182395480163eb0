"""The nodes that apply a step's gradients to the rows that this host holds."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import DENSE_TABLE_NAME, TableLayout
from shardembed.engine.task import Task
from shardembed.exchange.block_sums import BlockSumLayout
from shardembed.exchange.dense.routing import DenseRouting
from shardembed.exchange.graph import ExchangeGraph
from shardembed.exchange.routing import Routing
from shardembed.models.layout import DenseLayout
from shardembed.models.parameter_groups import assign_row_groups, list_group_layouts
from shardembed.numerics import optimizers
from shardembed.system.arena import Scope
from shardembed.training import priorities
from shardembed.training.lookahead.indexing import IndexNodes
from shardembed.training.optimizer.clipping import ClippingNodes
from shardembed.training.optimizer.publications import PublicationNodes
from shardembed.training.optimizer.split_rows import SplitRowNodes
from shardembed.training.optimizer.update_state import UpdateState
from shardembed.training.passes.backward import GradientNodes


def build_update_rules(
    routing: Routing,
    buffer_row_start: int,
    adam_step_offsets: tuple[int, ...],
    group_layout: TableLayout | None = None,
) -> NDArray[Any]:
    """Return one UPDATE_RULE per held shard. `group_layout` replaces that of the dense table."""
    rules, store = [], routing.store
    for local in routing.held_shards:
        shard = local.shard
        is_dense = shard.table_index == len(store.layouts) - 1
        weights = store.arena.get_offset(local.weights)
        rule = optimizers.build_update_rule(
            group_layout if is_dense and group_layout else local.layout,
            weights,
            weights + local.weights.nbytes,
            shard.column_count,
            buffer_row_start - shard.position_start if is_dense else shard.row_count,
            adam_step_offsets[shard.table_index] if adam_step_offsets else 0,
        )
        rules.append(rule)
    return np.array(rules, optimizers.UPDATE_RULE)


def build_group_rules(
    routing: Routing, job: Job, dense_layout: DenseLayout, progress: TrainingProgress, scope: Scope
) -> NDArray[Any]:
    """Return the rules of all held shards for each of `list_group_layouts`, in `scope`.

    Kernels index the first sequence, whose dense rules refer to the others.
    """
    arguments = (routing, dense_layout.buffer_row_start, progress.adam_step_offsets)
    layouts = list_group_layouts(routing.store.layouts[-1])
    rules = np.concatenate([build_update_rules(*arguments, layout) for layout in layouts])
    if job.optimizer.dense.groups:
        distances = scope.copy_array(assign_row_groups(job, dense_layout))
        distances *= len(routing.held_shards)
        for index, local in enumerate(routing.held_shards):
            if local.layout.name == DENSE_TABLE_NAME:
                offset = scope.arena.get_offset(distances) + 4 * local.shard.position_start
                rules["rule_distances"][index] = offset
    return scope.copy_array(rules)


class UpdateNodes:
    """Each row is updated when its last gradient has arrived, since no host then reads it any more.

    No update precedes `gradients.all_marked`. If the step cannot be undone, none precedes
    `gradients.decided` either, which implies that all gradients are finite. Otherwise the updates
    fill the time in which workers wait for the last micro-batches and for other hosts.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        dense_layout: DenseLayout,
        progress: TrainingProgress,
        index: IndexNodes,
        gradients: GradientNodes,
        dense_routing: DenseRouting,
    ) -> None:
        routing = self._routing = graph.routing
        self._training, self._first_step, self._input = job.training, progress.step, index.input
        self._decided = decided = gradients.decided
        rules = build_group_rules(routing, job, dense_layout, progress, graph.scope)
        self._state = state = UpdateState(
            index.indexed, rules, graph.scope.create_zeros(np.float64, 2)
        )
        allowed = gradients.all_marked if job.commit.pre_images else decided
        begun = graph.add_node("begin_updates", [allowed], self._begin_updates)
        has_buffers = dense_layout.buffer_value_count > 0
        writable = graph.add_node(
            "scale_buffers", [begun, decided], self._scale_buffers, task_count=int(has_buffers)
        )
        dense = gradients.dense
        dense_scales, dense_writable = state.scales, [begun]
        if (max_norm := job.training.max_gradient_norm) is not None:
            clipping = ClippingNodes(
                graph, state, dense.owned_sums, index.input, max_norm, [writable, *dense.received]
            )
            dense_scales, dense_writable = clipping.scales, [clipping.clipped]

        groups, failure = [], graph.scope.create_zeros(np.int64, 1)
        for part, dense_rows in enumerate(dense_routing.owned_parts):
            rows = (dense.updates, part, state.rules, dense_scales, self._build_error)
            inputs = [*dense_writable, dense.received[part]]
            inputs += [writable] * (dense_rows.stop > dense_layout.buffer_row_start)
            groups.append(
                graph.add_row_updates(*rows, priorities.DENSE_UPDATE + part, inputs, failure)
            )
        dense_parts = list(zip(dense_routing.part_keys, groups, strict=True))
        for group, transfer in enumerate(gradients.rounds):
            rows = (index.updates, group, state.rules, state.scales, self._build_error)
            priority = priorities.ROW_UPDATE + group
            groups.append(graph.add_row_updates(*rows, priority, [begun, *transfer], failure))
        # A gradient that is not finite also puts a row out of range. `decided` names that cause.
        checked = graph.add_failure_report(failure, self._build_error, [writable, *groups])
        groups = [checked]
        if index.resets:
            groups.append(index.resets.add_updates(graph, state.rules, writable))
        # All but those that need block sums.
        self.whole_rows_updated = graph.add_node("whole_rows_updated", groups)
        split_rows = None
        if (layout := BlockSumLayout(routing)).is_needed:
            dependencies = [writable, gradients.rounds[-1].received]
            split_rows = SplitRowNodes(
                graph, state, index.input, layout, self._build_error, dependencies
            )
            groups.append(split_rows.updated)
        # `updated` covers the rows that the next step reads, and `finished` all rows.
        self.updated = self.gradients_read = self.finished = graph.add_node("rows_updated", groups)
        if split_rows:
            self.gradients_read = split_rows.gradients_read
            self.finished = graph.add_node("updates_finished", [self.updated, split_rows.finished])
        self.replicas_installed = PublicationNodes(
            graph,
            index.indexed,
            dense_parts,
            self.updated,
            gradients.replicas_read,
            dense.replica_priorities,
        ).installed

    def _begin_updates(self, task: Task) -> None:
        step_input = task.get_result(self._input)
        self._routing.store.pre_images.begin_step(step_input.step)
        shard_count = len(self._routing.held_shards)
        for index, rate_factor in enumerate(step_input.rate_factors):
            rules = self._state.rules[index * shard_count : (index + 1) * shard_count]
            optimizers.set_step_sizes(rules, step_input.step, rate_factor)
        self._state.scales[:] = 1 / step_input.sample_count

    def _scale_buffers(self, task: Task) -> None:
        step_input, training = task.get_result(self._input), self._training
        micro_batch_count = -(-step_input.sample_count // training.micro_batch_size)
        micro_batch_count -= task.get_result(self._decided).empty_micro_batch_count
        self._state.scales[1] = 1 / max(micro_batch_count, 1)

    def _build_error(self, iteration: int, shard_index: int) -> Exception:
        local = self._routing.held_shards[shard_index]
        is_relocated = bool(self._routing.routes.tables[local.shard.table_index]["is_relocated"])
        return optimizers.build_range_error(
            local.layout, self._first_step + iteration, is_relocated
        )
