"""The nodes that decide where relocated rows are in a step, and move them there before it."""

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import Dependencies, ExchangeGraph, set_vector_lists
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.relocation.moves import EARLY, LATE, list_queries, read_locations
from shardembed.exchange.request_lists import NO_EXTRA_ROWS, ExtraRows, RowQueries
from shardembed.storage.slots import SlotChanges
from shardembed.training import priorities


class RelocationNodes:
    """Rows move only if `is_training`. `batch` depends on `extra_rows`, which are located too."""

    def __init__(
        self,
        graph: ExchangeGraph,
        locations: RowLocationTable,
        batch: Node[SampleBatch],
        is_training: bool,
        extra_rows: Node[ExtraRows] | None,
    ) -> None:
        self._extra_rows = extra_rows
        self._routing, self._locations, self._batch = graph.routing, locations, batch
        self._transfers = [graph.create_argument() for _ in (EARLY, LATE)]
        self._installs = [graph.create_argument() for _ in (EARLY, LATE)]
        self._queries = graph.add_node(
            "query_locations", [batch], self._query_locations, priority=priorities.ASSEMBLY.task
        )
        # Moves are chosen better if the queries of the next step have arrived. Any choice gives the
        # same model, so `planned` does not wait for them.
        slot_count = graph.open_iteration_count
        self._query_ranges = graph.scope.create_array(int, slot_count, 2, graph.routing.host_count)
        self._query_iterations = graph.scope.create_zeros(int, slot_count)
        self._received = graph.add_node(
            "receive_queries",
            [batch],
            self._receive_queries,
            messages=graph.expect_all_hosts(priorities.ASSEMBLY.frame),
        )
        self.planned = graph.add_node(
            "plan_moves",
            [self._received],
            self._plan_moves if is_training else self._locate_rows,
            priority=priorities.LOCATIONS.task,
        )
        self.planned.add_dependencies(self.planned.get_earlier())
        self.located = graph.add_node(
            "read_locations",
            [self._queries, self.planned],
            self._read_locations,
            priority=priorities.REQUESTS.task,
            messages=graph.expect_all_hosts(priorities.LOCATIONS.frame),
        )

    def add_moves(
        self, graph: ExchangeGraph, movable: Node, step_ended: Node, marked: Node
    ) -> Node:
        """Add the early moves, which use the idle link in the previous step, and the late ones.

        `movable` follows a step's updates of relocated rows. After the returned node, all moves of
        the step have been sent and installed. No reply waits for it: replies read the old slots.

        A move copies a row to a slot that an earlier step has vacated, after `marked` has told the
        commit layer so. The state after the previous step therefore stays intact for a snapshot.
        """
        started = graph.add_node(
            "record_locations",
            [self.planned, step_ended.get_earlier()],
            self._record_locations,
            priority=priorities.MODEL,
        )
        finished = graph.add_node("moves_finished", [started])
        route_index = graph.routing.relocation_route_index
        for timing, order in ((EARLY, priorities.EARLY_MOVES), (LATE, priorities.LATE_MOVES)):
            distance = 2 if timing == EARLY else 1
            lists = ("moves", self._transfers[timing], 0, route_index, order, self.located)
            sent, received = graph.add_all_to_all(*lists, [movable.get_earlier(distance)])
            if order.is_background:
                graph.add_promotion(received, [self.located, movable.get_earlier()])
            # The previous step's moves may still read a slot that these write.
            writable: Dependencies = [
                received,
                marked.get_earlier(),
                step_ended.get_earlier(distance),
                finished.get_earlier(),
            ]
            installed = graph.add_row_installs(self._installs[timing], order.task, writable)
            finished.add_dependencies(sent, installed)
        return finished

    def get_queries(self, task: Task) -> RowQueries:
        return task.get_result(self._queries)

    def _query_locations(self, task: Task) -> RowQueries:
        extra = task.get_result(self._extra_rows) if self._extra_rows else NO_EXTRA_ROWS
        queries = list_queries(self._routing, task.get_result(self._batch), task.scope, extra)
        task.scatter_array(self._received, queries.entries, queries.manager_starts)
        return queries

    def _receive_queries(self, task: Task) -> None:
        index = task.iteration % len(self._query_iterations)
        self._query_ranges[index] = task.get_messages(self._received)
        self._query_iterations[index] = task.iteration

    def _plan_moves(self, task: Task) -> NDArray[np.int32]:
        index = (task.iteration + 1) % len(self._query_iterations)
        has_next = self._query_iterations[index] == task.iteration + 1
        messages, moves = self._locations.plan_step(
            *task.get_messages(self._received),
            task.scope,
            self._query_ranges[index] if has_next else None,
        )
        task.scatter_array(self.located, *messages)
        return moves

    def _locate_rows(self, task: Task) -> None:
        messages = self._locations.locate_rows(*task.get_messages(self._received), task.scope)
        task.scatter_array(self.located, *messages)

    def _record_locations(self, task: Task) -> None:
        moves = task.get_result(self.planned)
        assert moves is not None
        self._locations.start_step(moves)

    def _read_locations(self, task: Task) -> SlotChanges:
        orders = task.get_messages(self.located)
        moves, changes = read_locations(self._routing, self.get_queries(task), *orders, task.scope)
        for timing, lists in enumerate(moves):
            set_vector_lists(task, self._transfers[timing], lists.sent, lists.received)
            set_vector_lists(task, self._installs[timing], lists.installs, lists.received)
        return changes
