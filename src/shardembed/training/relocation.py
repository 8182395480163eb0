"""The nodes that decide where relocated rows are in a step, and move them there before it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import Dependencies, ExchangeGraph, set_vector_lists
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.relocation.move_kernels import RowQueries
from shardembed.exchange.relocation.moves import EARLY, LATE, list_queries, read_locations
from shardembed.training import priorities


class MovedRows(NamedTuple):
    servable: Node  # The rows that the step's replies read have arrived.
    finished: Node  # All its moves have been sent and installed.


class RelocationNodes:
    """The result of `planned` is whether any row of this owner is elsewhere after the step."""

    def __init__(self, graph: ExchangeGraph, step_input: Node, batch: Node) -> None:
        self._routing, self._input, self._batch = graph.routing, step_input, batch
        self.locations = RowLocationTable(graph.routing, graph.scope)
        self._serves_late_moves = graph.create_flag()
        self._transfers = [graph.create_argument() for _ in (EARLY, LATE)]
        self._installs = [graph.create_argument() for _ in (EARLY, LATE)]
        self._queries = graph.add_node(
            "query_locations", [batch], self._query_locations, priority=priorities.ASSEMBLY.task
        )
        self.planned = graph.add_node(
            "plan_moves",
            [step_input],
            self._plan_moves,
            priority=priorities.LOCATIONS.task,
            messages=graph.expect_all_hosts(priorities.ASSEMBLY.frame),
        )
        self.planned.add_dependencies(self.planned.get_earlier())
        self.located = graph.add_node(
            "read_locations",
            [self._queries, self.planned],
            self._read_locations,
            priority=priorities.REQUESTS.task,
            messages=graph.expect_all_hosts(priorities.LOCATIONS.frame),
        )

    def add_moves(self, graph: ExchangeGraph, step_ended: Node, queue_name: str) -> MovedRows:
        """Add the early moves, which use the idle link in the previous step, and the late ones.

        The agent gets the result of `located`, the rows that these moves write, through `marked`.
        That may precede a snapshot after the previous step, since no row then returns to an owner.
        """
        self.marked = graph.add_node(
            "mark_moved_rows", [self.located, step_ended.get_earlier(2)], queue_name
        )
        finished, installed = graph.add_node("moves_finished"), []
        for timing, order in ((EARLY, priorities.EARLY_MOVES), (LATE, priorities.LATE_MOVES)):
            updated = step_ended.get_earlier(2 if timing == EARLY else 1)
            sent, received = graph.add_all_to_all(
                "moves", self._transfers[timing], 0, 0, order, self.located, [updated]
            )
            # The previous step's moves may still read a slot that these write.
            writable: Dependencies = [received, self.marked, updated, finished.get_earlier()]
            installed.append(graph.add_row_installs(self._installs[timing], order.task, writable))
            finished.add_dependencies(sent, installed[timing])
        servable = graph.add_join(
            "moved_rows_servable",
            installed[EARLY].get_branch(self._serves_late_moves, False),
            finished.get_branch(self._serves_late_moves, True),
        )
        return MovedRows(servable, finished)

    def get_queries(self, task: Task) -> RowQueries:
        return task.get_result(self._queries)

    def _query_locations(self, task: Task) -> RowQueries:
        queries = list_queries(self._routing, task.get_result(self._batch), task.scope)
        task.scatter_array(self.planned, queries.entries, queries.owner_starts)
        return queries

    def _plan_moves(self, task: Task) -> bool:
        distance = task.get_result(self._input).snapshot_distance
        queries = task.get_messages(self.planned)
        task.scatter_array(self.located, *self.locations.plan_step(*queries, distance, task.scope))
        if self.locations.is_last_return:
            task.set_flag(self._serves_late_moves)
        return self.locations.relocated_row_count > 0

    def _read_locations(self, task: Task) -> NDArray[np.int64]:
        locations = task.get_messages(self.located)
        moves = read_locations(self._routing, self.get_queries(task), *locations, task.scope)
        for timing, lists in enumerate(moves):
            set_vector_lists(task, self._transfers[timing], lists.sent, lists.received)
            set_vector_lists(task, self._installs[timing], lists.installs, lists.received)
        return task.scope.copy_array(np.concatenate([lists.received_keys for lists in moves]))
