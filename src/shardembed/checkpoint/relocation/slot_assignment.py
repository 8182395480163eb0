"""Chooses the slots of a commit's relocated rows under another plan.

Each slot map is read by one member, which sends every stored row to its new manager. The manager
gives the row a slot on the host whose disk has its value, if one is free, and sends each host its
part of the new map. See journal/design/local-rollback.md.
"""

from collections.abc import Callable, Collection, Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import Bytes
from shardembed.checkpoint.format.records import HostView, Segment
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.relocation.slot_map import (
    PendingSlotMap,
    SlotMap,
    read_slot_map,
)
from shardembed.checkpoint.relocation.slot_translation import list_common_tables, translate_rows
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION
from shardembed.jit.compilation import kernel
from shardembed.storage.slots import NO_ROW, SlotLayout
from shardembed.system.threads import start_thread

NO_HOLDER = -1
# A version fits 16 bits, since a commit has at most 20 segments with rows per host.
STORED_ROW = np.dtype([("entry", "<i4"), ("version", "<u2"), ("holder", "<i2")])
SLOT = np.dtype([("entry", "<i4"), ("version", "<u2")])

# Receives a name and a message for each member, and returns the message from each.
Exchange = Callable[[str, Sequence[Bytes]], list[Bytes]]


def find_holder(segment: Segment, member_addresses: Sequence[str]) -> int:
    """Return the index of the member that has the full copy of `segment`, or NO_HOLDER."""
    piece = segment.file.pieces[0]
    is_local = piece.address in member_addresses and not piece.is_missing
    return member_addresses.index(piece.address) if is_local else NO_HOLDER


def split_by_key(values: NDArray, keys: NDArray[np.integer], key_count: int) -> list[NDArray]:
    """Return the `values` with each key in `range(key_count)`, in their order."""
    order = keys.astype(np.uint16).argsort(kind="stable")
    return np.split(values.take(order), np.bincount(keys, minlength=key_count).cumsum()[:-1])


def list_stored_rows(
    slot_map: SlotMap, holder: int, old_layout: SlotLayout, new_layout: SlotLayout
) -> list[NDArray[np.void]]:
    """Return the stored rows of the common tables, by new manager."""
    translated = translate_rows(old_layout, new_layout, *slot_map)
    rows = np.empty(len(translated.entries), STORED_ROW)
    rows["entry"], rows["holder"] = translated.entries, holder
    rows["version"] = slot_map.versions.take(translated.old_slots)
    return np.split(rows, translated.manager_starts[1:-1])


def count_managed_slots(layout: SlotLayout, stops: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return how many slots before each of `stops` the host of `layout` manages."""
    return -((layout.host_index - stops) // layout.host_count)


@kernel
def fill_slots(
    groups: NDArray[np.int64],
    row_versions: NDArray[np.uint16],
    row_holders: NDArray[np.int16],
    slots: NDArray[np.void],
) -> None:
    """Put the rows of one class that have a version into its empty `slots`, and clear that version.

    `groups` has each host's first slot and the end of its pool. Rows are indexed by their entries.
    """
    cursors, row_count, free_count = groups[:, 0].copy(), 0, 0
    for group in range(len(groups)):
        for entry in range(groups[group, 0], groups[group, 1]):
            free_count += slots[entry]["entry"] == NO_ROW
    for group in range(len(groups)):
        for entry in range(groups[group, 0], groups[group, 1]):
            holder = row_holders[entry]
            if row_versions[entry] == SEEDED_VERSION:
                continue
            row_count += 1
            while holder != NO_HOLDER and cursors[holder] < groups[holder, 1]:
                slot = slots[cursors[holder]]
                cursors[holder] += 1
                if slot["entry"] == NO_ROW:
                    slot["entry"], slot["version"] = entry, row_versions[entry]
                    row_versions[entry] = SEEDED_VERSION
                    row_count, free_count = row_count - 1, free_count - 1
                    break
    # Each host gets consecutive rows of the rest, in proportion to its free slots. The other
    # managers choose about the same boundaries, so that few chunks are read by two hosts.
    row_group, entry, remainder = 0, groups[0, 0], 0
    for group in range(len(groups)):
        for index in range(groups[group, 0], groups[group, 1]):
            slot = slots[index]
            remainder += row_count * (slot["entry"] == NO_ROW)
            if remainder < max(1, free_count):
                continue
            remainder -= free_count
            while entry == groups[row_group, 1] or row_versions[entry] == SEEDED_VERSION:
                if entry == groups[row_group, 1]:
                    row_group += 1
                    entry = groups[row_group, 0]
                else:
                    entry += 1
            slot["entry"], slot["version"] = entry, row_versions[entry]
            row_versions[entry] = SEEDED_VERSION


def assign_slots(
    layout: SlotLayout, stored_rows: Iterable[NDArray[np.void]], holders: Collection[int]
) -> NDArray[np.void]:
    """Return the contents of the slots that this host manages.

    A host that is not among `holders` gets all rows of its shards, which it may have preloaded.
    """
    starts = count_managed_slots(layout, layout.arrays.range_starts)
    stops = count_managed_slots(layout, layout.arrays.range_stops)
    versions, row_holders = np.zeros(starts[-1], np.uint16), np.zeros(starts[-1], np.int16)
    row_count = 0
    for rows in stored_rows:
        versions[rows["entry"]], row_holders[rows["entry"]] = rows["version"], rows["holder"]
        row_count += len(rows)
    if np.count_nonzero(versions) != row_count:
        raise CorruptFileError("a row is in several slots of the commit's slot maps")
    slots = np.zeros(len(versions), SLOT)
    slots["entry"] = np.arange(len(slots), dtype=np.int32)
    groups, start = np.empty((layout.class_count, layout.host_count, 2), np.int64), 0
    for index, item in enumerate(layout.ranges):
        if item.is_pool:  # It follows the host's shards of its class.
            owned = slice(start, starts[index])
            if item.host_index in holders:
                np.copyto(slots["entry"][owned], NO_ROW, where=versions[owned] != SEEDED_VERSION)
            else:
                slots["version"][owned], versions[owned] = versions[owned], SEEDED_VERSION
            slots["entry"][starts[index] : stops[index]] = NO_ROW
            groups[item.class_index, item.host_index] = start, stops[index]
            start = starts[index + 1]
    for class_groups in groups:
        fill_slots(class_groups, versions, row_holders, slots)
    return slots


def reassign_rows(
    view: HostView, layout: SlotLayout, reader: FileReader, exchange: Exchange
) -> SlotMap:
    """Return this host's slot map under `layout`. All members must call this."""
    assert view.committed_plan
    plan, host_count = view.committed_plan, layout.host_count
    holders = {
        segment: find_holder(segment, view.member_addresses)
        for segment in view.segments
        if segment.slot_map
    }
    lists = [[np.empty(0, STORED_ROW)] * host_count]
    for segment, holder in holders.items():
        if layout.host_index == (segment.host_index % host_count if holder < 0 else holder):
            old_layout = SlotLayout(plan, layout.table_layouts, segment.host_index)
            slot_map = read_slot_map(reader, segment, old_layout, view.segments)
            lists.append(list_stored_rows(slot_map, holder, old_layout, layout))
    messages = [b"".join(part.data for part in parts) for parts in zip(*lists, strict=True)]
    del lists
    stored_rows = (np.frombuffer(part, STORED_ROW) for part in exchange("stored rows", messages))
    del messages
    managed_slots = assign_slots(layout, stored_rows, set(holders.values()))
    host_stops = count_managed_slots(layout, layout.arrays.host_starts[1:-1])
    messages = [part.tobytes() for part in np.split(managed_slots, host_stops)]
    parts = [np.frombuffer(message, SLOT) for message in exchange("slots", messages)]
    slots = np.stack(parts, axis=1).ravel()[: layout.local_slot_count]
    return SlotMap(slots["entry"].copy(), slots["version"].astype(np.int32))


def start_reassignment(
    view: HostView, layout: SlotLayout, reader: FileReader, exchange: Exchange
) -> PendingSlotMap:
    assert view.committed_plan
    task = start_thread("restore", reassign_rows, view, layout, reader, exchange)
    old_layout = SlotLayout(view.committed_plan, layout.table_layouts, 0)
    return PendingSlotMap(set(list_common_tables(old_layout, layout)), task)
