"""Which relocated row each slot of a host holds, now and in the running snapshot."""

from collections.abc import Callable, Iterable
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import kernel
from shardembed.storage.plan import Shard
from shardembed.storage.slots import NO_ROW, SlotLayout
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_blocks, map_in_threads

Result = TypeVar("Result")

# A pass over this many slots takes several milliseconds, which repays the start of a thread.
THREAD_SLOT_COUNT = 2**22


class HeldRows(NamedTuple):
    """Increasing rows of a shard of any host, and the local slot that holds each."""

    shard: Shard
    rows: NDArray[np.int32]
    local_slots: NDArray[np.int32]


def map_slot_ranges(function: Callable[[slice], Result], slot_count: int) -> list[Result]:
    """Divide a pass over all local slots among the cores, which are idle during a snapshot."""
    starts = range(0, slot_count, THREAD_SLOT_COUNT)
    ranges = [slice(start, min(start + THREAD_SLOT_COUNT, slot_count)) for start in starts]
    return map_in_threads(function, ranges, get_core_count())


@kernel
def freeze_slots(
    entries: NDArray[np.int32],
    snapshot_entries: NDArray[np.int32],
    versions: NDArray[np.int32],
    empty_slot_version: int,
    hashes: NDArray[np.uint64],
    seeded_hashes: NDArray[np.uint64],
) -> np.uint64:
    """Update `snapshot_entries`, and clear the hashes of the rows that have left their slots.

    Return the sum of the cleared `hashes`. Training waits for this pass.
    """
    total = np.uint64(0)
    for slot in range(len(entries)):
        if entries[slot] != snapshot_entries[slot]:
            snapshot_entries[slot], seeded_hashes[slot] = entries[slot], 0
        if versions[slot] == empty_slot_version:
            total, hashes[slot] = total + hashes[slot], 0
    return total


class SlotContents:
    """A vacated slot keeps the entry of its last row."""

    def __init__(self, layout: SlotLayout) -> None:
        self.layout = layout
        self.entries = layout.list_initial_entries()
        self.snapshot_entries = layout.list_initial_entries()

    def load_entries(self, slots: slice, entries: NDArray[np.int32]) -> None:
        """The `slots` whose `entries` are NO_ROW keep theirs."""
        entries = np.where(entries == NO_ROW, self.entries[slots], entries)
        self.entries[slots] = self.snapshot_entries[slots] = entries

    def find_foreign_rows(self) -> NDArray[np.bool_]:
        """Return whether each local slot was last filled with a row of another owner slot."""
        is_foreign = np.empty(len(self.entries), np.bool_)

        def compare_block(slots: slice) -> None:
            is_foreign[slots] = self.entries[slots] != self.layout.list_initial_entries(slots)

        map_blocks(compare_block, len(is_foreign))
        return is_foreign

    def group_by_shard(self, parts: Iterable[NDArray[np.int64]]) -> list[HeldRows]:
        """Sort the local slots in `parts` by the rows that they hold in the snapshot."""
        layout = self.layout
        local_slots = np.concatenate([part.astype(np.int32) for part in parts])
        owner_slots = layout.get_owner_slots(local_slots, self.snapshot_entries[local_slots])
        local_slots = local_slots[np.argsort(owner_slots)]
        owner_slots.sort()
        starts = layout.arrays.range_starts
        bounds = np.searchsorted(owner_slots, starts)
        return [
            HeldRows(
                layout.ranges[index].shard,
                (owner_slots[bounds[index] : bounds[index + 1]] - starts[index]).astype(np.int32),
                local_slots[bounds[index] : bounds[index + 1]],
            )
            for index in np.flatnonzero(np.diff(bounds))
        ]
