"""The nodes of row-wise Adagrad on column shards, whose hosts exchange sums of squares.

On many hosts, those sums cross few connections, which get no more of a link than the others. Only
the rows that the next step reads are therefore updated before its replies.
See journal/design/lookahead.md.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Route
from shardembed.engine.graph import Messages, Node
from shardembed.engine.stripes import StripedMessages
from shardembed.engine.task import Task
from shardembed.exchange.block_sums import BlockSumLayout, RowGroups
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Priorities
from shardembed.exchange.late_updates import RowUpdates, divide_updates, select_split_updates
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.lists import SumList, get_task_range
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.sums.updates import update_rows, write_block_squares
from shardembed.training import priorities
from shardembed.training.optimizer.update_state import TaskSums, UpdateState
from shardembed.training.samples import StepInput

# Small tasks let the other workers take over from one that is preempted.
TASKS_PER_WORKER = 4
# On fewer hosts, block sums use most connections, and many gradients would have to be copied.
MIN_LATE_UPDATE_HOST_COUNT = 8
HOSTS_PER_STRIPE, MAX_STRIPE_COUNT = 8, 8
URGENT, LATE = range(2)


class UpdatePart(NamedTuple):
    updates: RowUpdates
    groups: RowGroups
    output: NDArray[np.float32]  # This host's block sums.


class SplitIndex(NamedTuple):
    parts: list[UpdatePart]  # URGENT, and LATE if the plan has late updates.
    copies: SumList | None  # As in `DividedUpdates`.


def has_late_updates(routing: Routing) -> bool:
    """Replicas are published once per step, so their rows cannot be late."""
    return routing.host_count >= MIN_LATE_UPDATE_HOST_COUNT and not any(
        routing.needs_block_sums(index) and (table.is_replicated or table.hot_rows)
        for index, table in enumerate(routing.plan.embedding_tables)
    )


def count_stripes(routing: Routing) -> int:
    return min(max(routing.host_count // HOSTS_PER_STRIPE, 1), MAX_STRIPE_COUNT)


class SplitRowNodes:
    """`dependencies` allow the updates. The rows that the next step reads are `updated`."""

    def __init__(
        self,
        graph: ExchangeGraph,
        state: UpdateState,
        step_input: Node[StepInput],
        layout: BlockSumLayout,
        build_error: Callable[[int, int], Exception],
        dependencies: Dependencies,
    ) -> None:
        self._state, self._layout, self._input = state, layout, step_input
        self._build_error, self.has_late_updates = build_error, has_late_updates(graph.routing)
        indexable: list[Node] = [state.indexed]
        if self.has_late_updates:
            self._snapshot_flag = flag = graph.create_flag()
            checked = graph.add_node("check_snapshot", [step_input], self._check_snapshot)
            # No step follows the last one, for which a snapshot is scheduled.
            branches = (checked.get_branch(flag, True), state.indexed.get_later())
            indexable.append(graph.add_join("next_step_indexed", *branches))
        self._indexed = graph.add_node(
            "index_block_sums", indexable, self._index_block_sums, priority=priorities.OWNER_INDEX
        )
        writable = [self._indexed, *dependencies]
        urgent = self._add_part(graph, URGENT, priorities.BLOCK_SUMS, writable)
        # After `gradients_read`, no update reads the model's gradients. `finished` covers all rows.
        self.updated = self.gradients_read = self.finished = urgent.updated
        if self.has_late_updates:
            copied = graph.add_node("copy_late_gradients", [urgent.sent], self._copy_gradients)
            late = self._add_part(graph, LATE, priorities.LATE_BLOCK_SUMS, [copied])
            self.gradients_read = graph.add_node("gradients_read", [copied, urgent.updated])
            self.finished = graph.add_node("split_rows_updated", [urgent.updated, late.updated])

    def _add_part(
        self, graph: ExchangeGraph, part_index: int, order: Priorities, dependencies: Dependencies
    ) -> "BlockSumNodes":
        lists = (self._state, self._layout, self._indexed, part_index)
        return BlockSumNodes(graph, *lists, self._build_error, order, dependencies)

    def _check_snapshot(self, task: Task) -> None:
        task.set_flag(self._snapshot_flag * task.get_result(self._input).is_snapshot_scheduled)

    def _index_block_sums(self, task: Task) -> SplitIndex:
        owner = self._state.get_owner_index(task)
        updates = select_split_updates(owner)
        parts, copies = [updates], None
        if self.has_late_updates:
            next_updates = updates  # A snapshot needs all rows.
            if not task.get_result(self._input).is_snapshot_scheduled:
                next_updates = select_split_updates(task.get_later_result(self._state.indexed))
            urgent, late, copies = divide_updates(updates, next_updates, task.scope)
            parts = [urgent, late]
        outputs = (self._layout.group_rows(part, owner.gradients, task.scope) for part in parts)
        return SplitIndex(
            [UpdatePart(part, *output) for part, output in zip(parts, outputs, strict=True)], copies
        )

    def _copy_gradients(self, task: Task) -> None:
        copies, base = task.get_result(self._indexed).copies, task.arena.address
        assert copies
        count = len(copies.widths)
        write_sums(base, task.context.scratch, copies, copies.sources, 0, count, base, 0)


class BlockSumNodes:
    """Updates one part of the result of `indexed`."""

    def __init__(
        self,
        graph: ExchangeGraph,
        state: UpdateState,
        layout: BlockSumLayout,
        indexed: Node[SplitIndex],
        part_index: int,
        build_error: Callable[[int, int], Exception],
        order: Priorities,
        dependencies: Dependencies,
    ) -> None:
        self._state, self._layout, self._build_error = state, layout, build_error
        self._indexed, self._part_index = indexed, part_index
        self._pre_images = graph.routing.store.pre_images.offset
        has_split_shards = bool(graph.routing.owned_shards["needs_block_sums"].any())
        self._task_count = count = TASKS_PER_WORKER * graph.worker_count * has_split_shards
        written = graph.add_node(
            "write_block_sums",
            dependencies,
            self._write_block_sums,
            priority=order.task,
            task_count=count,
        )
        self.sent = sent = graph.add_node("send_block_sums", [written], self._send_block_sums)
        # Few hosts exchange them, so the grid would save no connection's message.
        route: Route = "grid" if graph.routing.route_names == ["grid"] else "host"
        stripe_count = count_stripes(graph.routing) if part_index == LATE and route == "host" else 1
        messages = Messages(len(layout.peers), route, order.frame)
        self._messages = StripedMessages(graph, "receive_block_sums", sent, messages, stripe_count)
        self._totals = graph.add_node(
            "add_block_sums", self._messages.receivers, self._add_block_sums
        )
        self.updated = graph.add_node(
            "update_split_rows",
            [self._totals],
            self._update_rows,
            priority=order.task,
            task_count=count,
        )

    def _get_part(self, task: Task) -> UpdatePart:
        return task.get_result(self._indexed).parts[self._part_index]

    def _select_rows(self, task: Task) -> tuple[TaskSums, int]:
        """Return the task's sums, and the index of the first among those of the part."""
        sums, first, last, _ = self._get_part(task).updates
        start, stop = get_task_range(sums.starts, first, last, task.index, self._task_count)
        references = self._state.get_owner_index(task).gradients.references
        addresses = (task.arena.address, task.context.scratch)
        return TaskSums(*addresses, sums, references, start, stop), start - first

    def _write_block_sums(self, task: Task) -> None:
        (sums, first_row), part = self._select_rows(task), self._get_part(task)
        output_starts = part.groups.output_starts[first_row:]
        write_block_squares(*sums, self._state.scales[0], part.output, output_starts)

    def _send_block_sums(self, task: Task) -> None:
        _, groups, output = self._get_part(task)
        ranges = self._layout.write_messages(output, groups, task.scope)
        self._messages.send_messages(task, ranges)

    def _add_block_sums(self, task: Task) -> NDArray[np.float32]:
        (_, groups, output), received = self._get_part(task), self._messages.get_messages(task)
        return self._layout.add_block_sums(output, received, groups, task.scope)

    def _update_rows(self, task: Task) -> None:
        (sums, first_row), state = self._select_rows(task), self._state
        square_sums = task.get_result(self._totals)[first_row:]
        pre_images = (self._pre_images, task.set_resumable(True))
        failed_shard = update_rows(*sums, state.rules, state.scales, square_sums, *pre_images)
        if failed_shard >= 0:
            raise self._build_error(task.iteration, failed_shard)
