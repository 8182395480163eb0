"""Moves a host's unchanged relocated rows to their slots under another plan, within its memory.

A row can only occupy a slot of its manager, and most rows get another manager when the host count
changes. See journal/design/planned-changes.md.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import PREFETCH_DISTANCE, copy_words
from shardembed.checkpoint.relocation.slot_map import SlotMap, list_blocks
from shardembed.checkpoint.relocation.slot_translation import (
    OwnerSlotRanges,
    TranslatedRows,
    sort_by_manager,
    translate_rows,
)
from shardembed.checkpoint.snapshot.dirty_rows import SHARD_DTYPE, prefetch_row
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION, RowTracker
from shardembed.jit.compilation import kernel
from shardembed.jit.indexing import find_interval
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

NO_SOURCE = -1


class SlotState(NamedTuple):
    """By local slot."""

    versions: NDArray[np.int32]
    hashes: NDArray[np.uint64]


@kernel
def find_sources(
    rows: TranslatedRows,
    old: SlotState,
    new: SlotState,
    entries: NDArray[np.int32],
    is_stale: NDArray[np.bool_],
    entry_count: int,
    sources: NDArray[np.int32],
) -> None:
    """Give each stale slot the old slot with that version of its row, if any, and its hash."""
    indices, starts = np.full(entry_count, -1, np.int32), rows.manager_starts
    for manager in range(len(starts) - 1):
        for index in range(starts[manager], starts[manager + 1]):
            indices[rows.entries[index]] = index
        for slot in range(manager, len(entries), len(starts) - 1):
            if is_stale[slot] and 0 <= entries[slot] < entry_count:
                index = indices[entries[slot]]
                if index >= starts[manager]:
                    source = rows.old_slots[index]
                    if old.versions[source] == new.versions[slot]:
                        sources[slot], new.hashes[slot] = source, old.hashes[source]
                        is_stale[slot] = False


@kernel
def mark_sources(sources: NDArray[np.int32], shifts: NDArray[np.int32]) -> NDArray[np.bool_]:
    """Add its shift to each source, and clear those that equal their target. Flag the others."""
    is_source = np.zeros(len(sources), np.bool_)
    for target in range(len(sources)):
        if sources[target] != NO_SOURCE:
            source = sources[target] + shifts[sources[target]]
            sources[target] = source if source != target else NO_SOURCE
            is_source[source] |= source != target
    return is_source


@kernel
def list_chains(
    sources: NDArray[np.int32], is_source: NDArray[np.bool_], start: int, stop: int
) -> NDArray[np.int32]:
    """Return the (target, source) pairs of the chains that end in `[start, stop)`, and clear them.

    No pair overwrites the source of a later one. Chains advance together, so that their cache
    misses overlap.
    """
    copies, count = np.empty((2 * (stop - start), 2), np.int32), 0
    for target in range(start, stop):
        copies[count, 0] = target
        count += (sources[target] != NO_SOURCE) & (not is_source[target])
    index = 0
    while index < count:
        if count == len(copies):
            copies = np.concatenate((copies, copies))
        target = copies[index, 0]
        copies[count, 0] = copies[index, 1] = sources[target]
        sources[target] = NO_SOURCE
        count += sources[copies[count, 0]] != NO_SOURCE
        index += 1
    return copies[:count]


@kernel
def list_cycles(sources: NDArray[np.int32]) -> NDArray[np.int32]:
    """Like `list_chains`, after it. The last index is a temporary row, which breaks each cycle."""
    temporary, count = len(sources) - 1, 0
    for source in sources:
        count += source != NO_SOURCE
    copies, count = np.empty((count + count // 2, 2), np.int32), 0
    for first in range(len(sources)):
        if sources[first] != NO_SOURCE:
            copies[count, 0], copies[count, 1] = temporary, first
            target, count = first, count + 1
            while sources[target] != NO_SOURCE:
                source, sources[target] = int(sources[target]), NO_SOURCE
                copies[count, 0], copies[count, 1] = (
                    target,
                    temporary if source == first else source,
                )
                target, count = source, count + 1
    return copies[:count]


@kernel
def copy_rows(
    shards: NDArray[np.void], starts: NDArray[np.int64], copies: NDArray[np.int32]
) -> None:
    """`starts` has the increasing `row_offset` of `shards`, by which `copies` index their rows."""
    for index in range(len(copies)):
        for ahead in copies[min(index + PREFETCH_DISTANCE, len(copies) - 1)]:
            shard = shards[find_interval(starts, 0, len(starts), ahead)]
            prefetch_row(shard, ahead - shard["row_offset"])
        target = shards[find_interval(starts, 0, len(starts), copies[index, 0])]
        source = shards[find_interval(starts, 0, len(starts), copies[index, 1])]
        to_row = copies[index, 0] - target["row_offset"]
        from_row = copies[index, 1] - source["row_offset"]
        # The two differ only for the temporary row, which has the largest widths.
        width = min(target["weight_width"], source["weight_width"])
        copy_words(
            target["weight_address"] + 4 * to_row * width,
            source["weight_address"] + 4 * from_row * width,
            width,
        )
        width = min(target["state_width"], source["state_width"])
        copy_words(
            target["state_address"] + 4 * to_row * width,
            source["state_address"] + 4 * from_row * width,
            width,
        )


class SlotPermutation:
    """Copies the committed rows that `previous` has in the shards of `versions` to `tracker`.

    `versions` has `tracker`'s version of each of their rows, or -1. Nothing else may write those
    shards until `move_rows` has returned.
    """

    def __init__(
        self,
        previous: RowTracker,
        tracker: RowTracker,
        versions: Mapping[LocalShard, NDArray[np.int32]],
    ) -> None:
        assert previous.slot_contents and tracker.slot_contents
        old, new = previous.slot_contents.layout, tracker.slot_contents.layout
        self._old = SlotState(np.zeros(old.local_slot_count, np.int32), previous.row_hashes)
        self._hashes = tracker.row_hashes
        self._entry_count = int(new.arrays.host_starts[-1]) // new.host_count
        # One numbering for the slots of both plans: the new ones, then those of dropped shards.
        starts = {tracker.held_shards[index]: start for index, start in new.local_starts.items()}
        records, stop = [tracker.arrays.shards[list(new.local_starts)]], new.local_slot_count
        self._shifts = np.empty(old.local_slot_count, np.int32)
        for index, old_start in old.local_starts.items():
            if (local := previous.held_shards[index]) not in starts:
                starts[local], stop = stop, stop + local.shard.row_count
                records.append(previous.arrays.shards[[index]])
            slots = slice(old_start, old_start + local.shard.row_count)
            self._shifts[slots] = starts[local] - old_start
            self._old.versions[slots] = versions.get(local, SEEDED_VERSION)
        self._shards = np.concatenate([*records, np.zeros(1, SHARD_DTYPE)])
        self._shards["row_offset"] = [*starts.values(), stop]
        self._rows = translate_rows(old, new, previous.slot_contents.entries, self._old.versions)

    def plan_copies(self, slot_map: SlotMap, is_stale: NDArray[np.bool_]) -> None:
        """Set the hash of each slot that `move_rows` will fill, and clear it in `is_stale`."""
        sources = np.full(self._shards["row_offset"][-1] + 1, NO_SOURCE, np.int32)
        new = SlotState(slot_map.versions, self._hashes)
        find_sources(
            self._rows, self._old, new, slot_map.entries, is_stale, self._entry_count, sources
        )
        self._sources = sources
        del self._rows, self._old  # The restore's peak follows. They have 12 bytes per slot.

    def move_rows(self, cancellation: Cancellation, report_activity: Callable[[], object]) -> None:
        shards = self._shards
        widths = (shards["weight_width"].max(), shards["state_width"].max())
        temporary = np.empty(sum(widths), np.float32)
        shards["weight_width"][-1], shards["state_width"][-1] = widths
        shards["weight_address"][-1] = temporary.ctypes.data
        shards["state_address"][-1] = temporary[widths[0] :].ctypes.data
        sources, starts = self._sources, shards["row_offset"].copy()
        is_source = mark_sources(sources, self._shifts)
        del self._sources, self._shifts

        def apply_copies(copies: NDArray[np.int32]) -> None:
            for block in list_blocks(len(copies)):
                with cancellation.access_rows():
                    copy_rows(shards, starts, copies[block])
                report_activity()

        def move_chains(block: slice) -> None:
            apply_copies(list_chains(sources, is_source, block.start, block.stop))

        map_in_threads(move_chains, list_blocks(len(sources)), get_core_count(), cancellation)
        apply_copies(list_cycles(sources))


def load_permutation_kernels(shards: NDArray[np.void]) -> None:
    values, starts = np.zeros(0, np.int32), np.zeros(1, np.int64)
    rows = TranslatedRows(
        *sort_by_manager(OwnerSlotRanges(starts, starts, 1, 1), values, values)[:3]
    )
    state = SlotState(values, np.zeros(0, np.uint64))
    find_sources(rows, state, state, values, values == 0, 0, values)
    list_chains(values, mark_sources(values, values), 0, 0)
    copy_rows(shards, starts, list_cycles(values))
