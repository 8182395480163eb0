"""The manager and the entry that each stored row of a host has under another plan."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.relocation.row_numbers import RowNumbering
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts, find_interval
from shardembed.storage.slots import SlotLayout

# Instead of a new owner slot: the row's table is not in `list_common_tables`, or it is no row.
OTHER_TABLE, NO_OWNER = -1, -2


class OwnerSlotRanges(NamedTuple):
    """Ranges of old owner slots in which the new ones are consecutive too."""

    old_starts: NDArray[np.int64]
    new_starts: NDArray[np.int64]
    old_host_count: int
    new_host_count: int


class TranslatedRows(NamedTuple):
    """Sorted by their new manager."""

    old_slots: NDArray[np.int32]  # Local slots.
    entries: NDArray[np.int32]
    manager_starts: NDArray[np.int64]


def list_common_tables(old: SlotLayout, new: SlotLayout) -> list[int]:
    """Return the tables that both layouts relocate, with the same positions."""
    common = RowNumbering(old).multipliers.items() & RowNumbering(new).multipliers.items()
    return sorted(table_index for table_index, _ in common)


def list_owner_slot_ranges(old: SlotLayout, new: SlotLayout) -> OwnerSlotRanges:
    tables, numberings = set(list_common_tables(old, new)), (RowNumbering(old), RowNumbering(new))
    numbers = {
        numberings[0].table_starts[item.shard.table_index] + item.shard.position_start
        for item in (*old.ranges, *new.ranges)
        if not item.is_pool and item.shard.table_index in tables
    }
    slots = (each.get_owner_slots(np.array(list(numbers), np.int64)) for each in numberings)
    pairs = [*zip(*slots, strict=True), (np.iinfo(np.int64).min, NO_OWNER)]
    pairs += [
        (start, NO_OWNER if item.is_pool else OTHER_TABLE)
        for item, start in zip(old.ranges, old.arrays.range_starts, strict=False)
        if item.is_pool or item.shard.table_index not in tables
    ]
    old_starts, new_starts = np.array(sorted(pairs), np.int64).T.copy()
    return OwnerSlotRanges(old_starts, new_starts, old.host_count, new.host_count)


@inline_kernel
def find_new_owner_slot(ranges: OwnerSlotRanges, slot: int, entry: int) -> int:
    owner_slot = entry * ranges.old_host_count + slot % ranges.old_host_count
    index = find_interval(ranges.old_starts, 0, len(ranges.old_starts), owner_slot)
    start = ranges.new_starts[index]
    return int(start if start < 0 else start + owner_slot - ranges.old_starts[index])


@kernel
def sort_by_manager(
    ranges: OwnerSlotRanges, entries: NDArray[np.int32], versions: NDArray[np.int32]
) -> tuple[NDArray[np.int32], NDArray[np.int32], NDArray[np.int64], int]:
    """Return the fields of TranslatedRows, and a slot with an invalid entry or -1."""
    slots, count = np.empty(len(entries) + 1, np.int32), 0
    for slot in range(len(entries)):
        slots[count] = slot
        count += versions[slot] > SEEDED_VERSION
    starts, owner_slots = np.zeros(ranges.new_host_count + 1, np.int64), np.empty(count, np.int64)
    for index in range(count):
        owner_slots[index] = find_new_owner_slot(ranges, slots[index], entries[slots[index]])
        if owner_slots[index] == NO_OWNER:
            return slots, slots, starts, slots[index]
        starts[owner_slots[index] % ranges.new_host_count] += owner_slots[index] >= 0
    convert_counts_to_starts(starts)
    cursors = starts.copy()
    old_slots, new_entries = np.empty(starts[-1], np.int32), np.empty(starts[-1], np.int32)
    for index in range(count):
        if owner_slots[index] >= 0:
            entry, manager = divmod(owner_slots[index], ranges.new_host_count)
            old_slots[cursors[manager]], new_entries[cursors[manager]] = slots[index], entry
            cursors[manager] += 1
    return old_slots, new_entries, starts, -1


def translate_rows(
    old: SlotLayout, new: SlotLayout, entries: NDArray[np.int32], versions: NDArray[np.int32]
) -> TranslatedRows:
    """Return the rows of the common tables in those local slots whose version names a segment."""
    ranges = list_owner_slot_ranges(old, new)
    old_slots, new_entries, starts, invalid_slot = sort_by_manager(ranges, entries, versions)
    if invalid_slot >= 0:
        raise CorruptFileError(
            f"slot {invalid_slot} of a slot map has the entry {entries[invalid_slot]}, "
            "which no row has"
        )
    return TranslatedRows(old_slots, new_entries, starts)
