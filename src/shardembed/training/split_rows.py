"""The nodes of row-wise Adagrad on column shards, whose hosts exchange sums of squares."""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Messages
from shardembed.engine.task import Task
from shardembed.exchange.block_sums import BlockSumLayout
from shardembed.exchange.graph import Dependencies, ExchangeGraph
from shardembed.exchange.sums import update_rows, write_block_squares
from shardembed.training import priorities
from shardembed.training.update_state import TaskSums, UpdateState

# Small tasks let the other workers take over from one that is preempted.
TASKS_PER_WORKER = 4


class SplitRowNodes:
    def __init__(
        self,
        graph: ExchangeGraph,
        state: UpdateState,
        layout: BlockSumLayout,
        build_error: Callable[[int, int], Exception],
        dependencies: Dependencies,
    ) -> None:
        self._state, self._layout, self._build_error = state, layout, build_error
        self._pre_images = graph.routing.store.pre_images.offset
        self._group = graph.routing.round_count + 1
        self._task_count = count = TASKS_PER_WORKER * graph.worker_count
        priority, frame_priority = priorities.BLOCK_SUMS.task, priorities.BLOCK_SUMS.frame
        self._output = graph.add_node(
            "index_block_sums",
            [state.indexed],
            self._create_output,
            priority=priorities.OWNER_INDEX,
        )
        written = graph.add_node(
            "write_block_sums",
            [self._output, *dependencies],
            self._write_block_sums,
            priority=priority,
            task_count=count,
        )
        sent = graph.add_node("send_block_sums", [written], self._send_block_sums)
        messages = Messages(len(layout.peers), graph.routing.plan.control_route, frame_priority)
        self._totals = graph.add_node(
            "add_block_sums", [sent], self._add_block_sums, messages=messages
        )
        self.updated = graph.add_node(
            "update_split_rows",
            [self._totals],
            self._update_rows,
            priority=priority,
            task_count=count,
        )

    def _select_rows(self, task: Task) -> tuple[TaskSums, int]:
        """Return the task's sums, and the index of the first among those of all split rows."""
        sums = self._state.select_sums(task, self._group, self._task_count)
        return sums, sums.start - self._state.get_owner_index(task).updates.group_starts[
            self._group
        ]

    def _get_row_counts(self, task: Task) -> NDArray[np.int64]:
        return self._state.get_owner_index(task).shard_row_counts

    def _create_output(self, task: Task) -> tuple[NDArray[np.float32], NDArray[np.int64]]:
        return self._layout.create_output(self._get_row_counts(task), task.scope)

    def _write_block_sums(self, task: Task) -> None:
        sums, first_row = self._select_rows(task)
        output, output_starts = task.get_result(self._output)
        write_block_squares(*sums, self._state.scales[0], output, output_starts[first_row:])

    def _send_block_sums(self, task: Task) -> None:
        output, _ = task.get_result(self._output)
        ranges = self._layout.write_messages(output, self._get_row_counts(task), task.scope)
        task.send_messages(self._totals, ranges)

    def _add_block_sums(self, task: Task) -> NDArray[np.float32]:
        (output, _), received = task.get_result(self._output), task.get_messages(self._totals)
        return self._layout.add_block_sums(output, received, self._get_row_counts(task), task.scope)

    def _update_rows(self, task: Task) -> None:
        (sums, first_row), state = self._select_rows(task), self._state
        square_sums = task.get_result(self._totals)[first_row:]
        failed_shard = update_rows(*sums, state.rules, state.scales, square_sums, self._pre_images)
        if failed_shard >= 0:
            raise self._build_error(task.iteration, failed_shard)
