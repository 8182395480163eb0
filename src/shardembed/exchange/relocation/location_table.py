"""The manager's side of row relocation: where rows are, and where they go."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.relocation import location_kernels
from shardembed.exchange.relocation.location_kernels import (
    FIRST_USE_INDEX,
    LOCATION,
    NO_ROW,
    USED_ROW,
)
from shardembed.storage.slots import SlotLayout
from shardembed.system.arena import Scope


class OrderMessages(NamedTuple):
    orders: NDArray[np.uint32]
    host_starts: NDArray[np.int64]


def get_query_starts(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    check_messages(lengths % 4 != 0, "row queries")
    return np.concatenate([[0], np.cumsum(lengths // 4)])


class RowLocationTable:
    """In shared memory. Steps are planned in order, by any worker, several steps before they run.

    Evaluation runs between two steps, so it reads a second copy of the locations, which has only
    the moves of the steps that have started.
    """

    def __init__(self, slots: SlotLayout, scope: Scope) -> None:
        def count_managed_slots(stops: NDArray[np.int64]) -> NDArray[np.int64]:
            return -((slots.host_index - stops) // slots.host_count)

        self._host_starts = count_managed_slots(slots.arrays.host_starts)
        starts = count_managed_slots(slots.arrays.range_starts)
        stops = count_managed_slots(slots.arrays.range_stops)
        pool_ranges = np.flatnonzero([item.is_pool for item in slots.ranges])
        group_starts = starts[np.append(0, pool_ranges + 1)]  # Each group ends with its pool.
        self._current_locations = scope.copy_array(np.arange(starts[-1], dtype=np.int32))
        free_slots = scope.create_array(np.int32, starts[-1])
        for group_start, index in zip(group_starts, pool_ranges, strict=False):
            self._current_locations[starts[index] : starts[index + 1]] = NO_ROW
            pool_slots = np.arange(starts[index], stops[index])
            free_slots[group_start:][: len(pool_slots)] = pool_slots[::-1]
        self._arrays = location_kernels.LocationArrays(
            class_count=slots.class_count,
            group_starts=group_starts,
            entries=scope.create_zeros(np.int32, starts[-1], 2),
            free_slots=free_slots,
            free_stops=scope.copy_array(group_starts[:-1] + (stops - starts[:-1])[pool_ranges]),
            delayed_starts=scope.copy_array(group_starts[1:]),
            counters=scope.copy_array(np.array([1, 0])),
        )
        self._arrays.entries[:, LOCATION] = self._current_locations

    def plan_step(
        self,
        offsets: NDArray[np.int64],
        lengths: NDArray[np.int64],
        scope: Scope,
        next_queries: NDArray[np.int64] | None = None,
    ) -> tuple[OrderMessages, NDArray[np.int32]]:
        """Answer each host's queries for training. Also return the argument of `start_step`.

        `next_queries` has the offsets and the lengths of the next step, if those have arrived.
        """
        arrays, query_starts = self._arrays, get_query_starts(lengths)
        query_count = int(query_starts[-1])
        with scope.create_child() as temporary:
            used_rows = temporary.create_array(USED_ROW, query_count)
            query_rows = temporary.create_array(np.int32, query_count)
            count = location_kernels.list_used_rows(
                scope.arena.address, arrays, offsets, query_starts, used_rows, query_rows
            )
            check_message(~count, len(offsets), "row queries")
            if next_queries is not None:
                location_kernels.mark_next_users(
                    scope.arena.address, arrays, next_queries[0], next_queries[1], used_rows[:count]
                )
            use_index = arrays.counters[FIRST_USE_INDEX]
            location_kernels.choose_targets(use_index, used_rows, query_starts, query_rows)
            moves = temporary.create_array(np.int32, 2, count)
            move_count = location_kernels.decide_moves(arrays, used_rows[:count], moves)
            orders = scope.create_array(np.uint32, 2 * query_count)
            bounds = location_kernels.write_orders(
                self._host_starts, used_rows, query_starts, query_rows, orders
            )
            return OrderMessages(orders, bounds), scope.copy_array(moves[:, :move_count])

    def start_step(self, moves: NDArray[np.int32]) -> None:
        self._current_locations[moves[0]] = moves[1]

    def locate_rows(
        self, offsets: NDArray[np.int64], lengths: NDArray[np.int64], scope: Scope
    ) -> OrderMessages:
        """Answer each host's queries for evaluation, as of the latest started step."""
        query_starts = get_query_starts(lengths)
        orders = scope.create_array(np.uint32, int(query_starts[-1]))
        table = (self._host_starts, self._current_locations)
        invalid_host = location_kernels.write_access_orders(
            scope.arena.address, *table, offsets, query_starts, orders
        )
        check_message(invalid_host, len(offsets), "row queries")
        return OrderMessages(orders, query_starts)
