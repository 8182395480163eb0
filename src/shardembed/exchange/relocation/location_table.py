"""The manager's side of row relocation: where rows are, and where they go."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import DigestMismatchError
from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.relocation import location_kernels
from shardembed.exchange.relocation.location_kernels import FIRST_USE_INDEX, LOCATION, USED_ROW
from shardembed.storage.slots import NO_ROW, SLOT_REUSE_STEP_COUNT, SlotLayout
from shardembed.system.arena import Scope
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_blocks, map_in_threads

# Bounds the buffers of one all-to-all of slot entries to about 16 MB.
EXCHANGED_SLOT_COUNT = 2**22


class OrderMessages(NamedTuple):
    orders: NDArray[np.uint32]
    host_starts: NDArray[np.int64]


def get_query_starts(lengths: NDArray[np.int64]) -> NDArray[np.int64]:
    check_messages(lengths % 4 != 0, "row queries")
    return np.concatenate([[0], np.cumsum(lengths // 4)])


def encode_entries(entries: NDArray[np.int32], first_entry: int) -> bytes:
    """Return a bit per slot, and the `entries` that differ from `first_entry` plus their index."""
    is_moved = entries != np.arange(first_entry, first_entry + len(entries), dtype=np.int32)
    return np.packbits(is_moved).tobytes() + entries[np.flatnonzero(is_moved)].tobytes()


def decode_entries(message: bytes, first_entry: int, entries: NDArray[np.int32]) -> bool:
    """Fill `entries`. Return whether `message` has their size."""
    mask_bytes = -(-len(entries) // 8)
    mask = np.frombuffer(message[:mask_bytes].ljust(mask_bytes), np.uint8)
    indices = np.flatnonzero(np.unpackbits(mask, count=len(entries)).view(np.bool_))
    if len(message) != mask_bytes + 4 * len(indices):
        return False
    entries[:] = np.arange(first_entry, first_entry + len(entries), dtype=np.int32)
    entries[indices] = np.frombuffer(message[mask_bytes:], np.int32)
    return True


class RowLocationTable:
    """In shared memory. Steps are planned in order, by any worker, several steps before they run.

    Evaluation runs between two steps, so it reads a second copy of the locations, which has only
    the moves of the steps that have started.
    """

    def __init__(self, slots: SlotLayout, scope: Scope) -> None:
        def count_managed_slots(stops: NDArray[np.int64]) -> NDArray[np.int64]:
            return -((slots.host_index - stops) // slots.host_count)

        self._slots, self._host_starts = slots, count_managed_slots(slots.arrays.host_starts)
        starts = count_managed_slots(slots.arrays.range_starts)
        pool_ranges = np.flatnonzero([item.is_pool for item in slots.ranges])
        group_starts = starts[np.append(0, pool_ranges + 1)]  # Each group ends with its pool.
        self._pool_starts = starts[pool_ranges]
        # Padding may follow the last pool of a host.
        self._group_stops = count_managed_slots(slots.arrays.range_stops)[pool_ranges]
        self._current_locations = scope.create_array(np.int32, starts[-1])
        self._arrays = location_kernels.LocationArrays(
            class_count=slots.class_count,
            group_starts=group_starts,
            entries=scope.create_zeros(np.int32, starts[-1], 2),
            free_slots=scope.create_array(np.int32, starts[-1]),
            free_cursors=scope.create_zeros(np.int64, 1 + SLOT_REUSE_STEP_COUNT, len(pool_ranges)),
            counters=scope.copy_array(np.array([1, 0])),
        )
        self._set_locations(self._list_initial_entries)
        # Per host, the share of the rows with several users that go to another user if possible.
        self.avoided_shares = scope.create_zeros(np.float64, slots.host_count)

    def load_locations(
        self, slot_entries: NDArray[np.int32], exchange: Callable[[list[bytes]], list[bytes]]
    ) -> None:
        """Before the first step, learn from all hosts which row each of their slots holds.

        `slot_entries` has the entry or NO_ROW for each local slot. `exchange` is an all-to-all.
        """
        host_count, group_stops = self._slots.host_count, self._group_stops
        starts, stops = self._host_starts[:-1], group_stops.reshape(host_count, -1)[:, -1]
        entries = self._arrays.free_slots  # `_set_locations` reads a group before it writes it.
        stride = EXCHANGED_SLOT_COUNT // host_count
        for offset in range(0, np.diff(self._host_starts).max(), stride):
            part = slot_entries[offset * host_count :][: stride * host_count]
            first_entry = self._slots.first_slot // host_count + offset
            messages = exchange(
                [encode_entries(part[host::host_count], first_entry) for host in range(host_count)]
            )
            counts = np.clip(stops - starts - offset, 0, stride)
            is_valid = [
                decode_entries(message, start, entries[start : start + count])
                for start, count, message in zip(starts + offset, counts, messages, strict=True)
            ]
            check_messages(~np.array(is_valid), "slot entries")
        group_starts = self._arrays.group_starts
        if not self._set_locations(lambda group: entries[group_starts[group] : group_stops[group]]):
            raise DigestMismatchError(
                f"the hosts do not have exactly one slot for each relocated row that host "
                f"{self._slots.host_index} manages"
            )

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
            location_kernels.choose_targets(
                use_index, self.avoided_shares, used_rows, query_starts, query_rows
            )
            moves = temporary.create_array(np.int32, 2, count)
            move_count = location_kernels.decide_moves(arrays, used_rows[:count], moves)
            orders = scope.create_array(np.uint32, 2 * query_count + 1)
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

    def _list_initial_entries(self, group: int) -> NDArray[np.int32]:
        start = self._arrays.group_starts[group]
        entries = np.arange(start, self._group_stops[group], dtype=np.int32)
        entries[self._pool_starts[group] - start :] = NO_ROW
        return entries

    def _set_locations(self, list_entries: Callable[[int], NDArray[np.int32]]) -> bool:
        """`list_entries` returns the entry of the row in each slot of a group, or NO_ROW.

        Return whether each row has exactly one slot.
        """
        arrays, locations = self._arrays, self._current_locations
        map_blocks(lambda block: locations[block].fill(NO_ROW), len(locations))

        def load_group(group: int) -> int:
            """Return the number of filled slots, or -1 if an entry is out of range."""
            start, entries = arrays.group_starts[group], list_entries(group)
            if entries.min(initial=0) < NO_ROW or entries.max(initial=NO_ROW) >= len(locations):
                return -1
            is_free = entries == NO_ROW
            free_slots, filled_slots = np.flatnonzero(is_free), np.flatnonzero(~is_free)
            locations[entries[filled_slots]] = filled_slots + start
            arrays.free_slots[start:][: len(free_slots)] = free_slots + start
            arrays.free_cursors[1:, group] = len(free_slots)
            return len(filled_slots)

        # A group's temporary arrays take 25 bytes per slot.
        thread_count = min(get_core_count(), -(-len(self._group_stops) // 2))
        counts = map_in_threads(load_group, range(len(self._group_stops)), thread_count)
        map_blocks(
            lambda block: np.copyto(arrays.entries[block, LOCATION], locations[block]),
            len(locations),
        )
        owned = list(map(slice, arrays.group_starts, self._pool_starts))
        return (
            min(counts) >= 0
            and sum(counts) == sum(rows.stop - rows.start for rows in owned)
            and all(locations[rows].min(initial=0) != NO_ROW for rows in owned)
        )
