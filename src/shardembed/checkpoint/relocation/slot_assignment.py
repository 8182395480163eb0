"""Chooses the slots of a commit's relocated rows under another plan.

Each slot map is read by one member, which sends every stored row to its new manager. The manager
gives the row a slot on the host whose disk has its value, if one is free, and sends each host its
part of the new map. See journal/local-rollback.md.
"""

from collections.abc import Callable, Collection, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import Bytes
from shardembed.checkpoint.format.records import HostView, Segment
from shardembed.checkpoint.redundancy.stripes import FileReader
from shardembed.checkpoint.relocation.row_numbers import RowNumbering
from shardembed.checkpoint.relocation.slot_map import SlotMap, list_blocks, read_slot_map
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION
from shardembed.storage.slots import NO_ROW, SlotLayout
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

NO_HOLDER = -1
# A commit has at most 16 segments per host.
STORED_ROW = np.dtype([("entry", "<i4"), ("version", "<u2"), ("holder", "<i2")])
SLOT = np.dtype([("entry", "<i4"), ("version", "<u2")])

# Receives a name and a message for each member, and returns the message from each.
Exchange = Callable[[str, Sequence[Bytes]], list[Bytes]]


def find_holder(segment: Segment, member_addresses: Sequence[str]) -> int:
    """Return the index of the member that has the full copy of `segment`, or NO_HOLDER."""
    piece = segment.file.pieces[0]
    is_local = piece.address in member_addresses and not piece.is_missing
    return member_addresses.index(piece.address) if is_local else NO_HOLDER


def list_common_tables(old: SlotLayout, new: SlotLayout) -> list[int]:
    """Return the tables that both layouts relocate, with the same positions."""
    common = RowNumbering(old).multipliers.items() & RowNumbering(new).multipliers.items()
    return sorted(table_index for table_index, _ in common)


def split_by_key(values: NDArray, keys: NDArray[np.integer], key_count: int) -> list[NDArray]:
    """Return the `values` with each key in `range(key_count)`, in their order."""
    order = keys.astype(np.uint16).argsort(kind="stable")
    return np.split(values.take(order), np.bincount(keys, minlength=key_count).cumsum()[:-1])


def list_stored_rows(
    slot_map: SlotMap, holder: int, old_layout: SlotLayout, new_layout: SlotLayout
) -> list[list[NDArray[np.void]]]:
    """Return the stored rows of the common tables, by block of slots and by new manager."""
    old, new = RowNumbering(old_layout), RowNumbering(new_layout)
    is_common = np.zeros(len(new_layout.table_layouts), np.bool_)
    is_common[list_common_tables(old_layout, new_layout)] = True

    def list_block(block: slice) -> list[NDArray[np.void]]:
        slots = block.start + np.flatnonzero(slot_map.versions[block] != SEEDED_VERSION)
        numbers = old.get_row_numbers(old_layout.get_owner_slots(slots, slot_map.entries[slots]))
        if old.multipliers != new.multipliers:
            is_kept = is_common[old.get_table_indices(numbers)]
            slots, numbers = slots[is_kept], numbers[is_kept]
        rows = np.empty(len(slots), STORED_ROW)
        rows["entry"], managers = np.divmod(new.get_owner_slots(numbers), new_layout.host_count)
        rows["version"], rows["holder"] = slot_map.versions[slots], holder
        return split_by_key(rows, managers, new_layout.host_count)

    return map_in_threads(list_block, list_blocks(len(slot_map.entries)), get_core_count())


def count_managed_slots(layout: SlotLayout, stops: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return how many slots before each of `stops` the host of `layout` manages."""
    return -((layout.host_index - stops) // layout.host_count)


def match_slots(
    rows: NDArray[np.int64], holders: NDArray[np.int16], free_slots: Sequence[NDArray[np.int64]]
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
    """Yield parts of the increasing `rows` of one class, and their slots among each host's."""
    unheld_rows, *held_rows = split_by_key(rows, holders - NO_HOLDER, len(free_slots) + 1)
    other_rows, other_slots = [unheld_rows], []
    for host_rows, host_slots in zip(held_rows, free_slots, strict=True):
        count = min(len(host_rows), len(host_slots))
        yield host_rows[:count], host_slots[:count]
        other_rows.append(host_rows[count:])
        other_slots.append(host_slots[count:])
    # Each host gets consecutive rows, in proportion to its free slots. The other managers choose
    # about the same boundaries, so that few chunks are read by two hosts.
    rows, slots = np.sort(np.concatenate(other_rows)), np.concatenate(other_slots)
    yield rows, slots[np.arange(len(rows)) * len(slots) // max(1, len(rows))]


def assign_slots(
    layout: SlotLayout, stored_rows: NDArray[np.void], holders: Collection[int]
) -> NDArray[np.void]:
    """Return the contents of the slots that this host manages.

    A host that is not among `holders` gets all rows of its shards, which it may have preloaded.
    """
    starts = count_managed_slots(layout, layout.arrays.range_starts)
    stops = count_managed_slots(layout, layout.arrays.range_stops)
    slots = np.zeros(starts[-1], SLOT)
    slots["entry"] = np.arange(len(slots), dtype=np.int32)
    entries = stored_rows["entry"]
    row_holders = np.full(len(slots), NO_HOLDER, np.int16)
    row_holders[entries], slots["version"][entries] = stored_rows["holder"], stored_rows["version"]
    if np.count_nonzero(slots["version"]) != len(stored_rows):
        raise CorruptFileError("a row is in several slots of the commit's slot maps")
    owner_slots, is_free = slots.copy(), slots["version"] != SEEDED_VERSION
    # By class and host, the range of the shards' slots and the end of the pool that follows them.
    groups: list[list[tuple[int, int, int]]] = [[] for _ in range(layout.class_count)]
    start = 0
    for index, item in enumerate(layout.ranges):
        if item.is_pool:
            pool_start, stop = starts[index], stops[index]
            groups[item.class_index].append((start, pool_start, stop))
            is_free[start:pool_start] &= item.host_index in holders
            is_free[pool_start:stop], start = True, starts[index + 1]
    slots[is_free] = (NO_ROW, SEEDED_VERSION)
    for class_groups in groups:
        free_slots = [
            start + np.flatnonzero(is_free[start:stop]) for start, _, stop in class_groups
        ]
        rows = np.concatenate(
            [
                host_slots[: host_slots.searchsorted(pool_start)]
                for host_slots, (_, pool_start, _) in zip(free_slots, class_groups, strict=True)
            ]
        )
        for part, part_slots in match_slots(rows, row_holders[rows], free_slots):
            slots[part_slots] = owner_slots[part]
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
    blocks = [[np.empty(0, STORED_ROW)] * host_count]
    for segment, holder in holders.items():
        if layout.host_index == (segment.host_index % host_count if holder < 0 else holder):
            old_layout = SlotLayout(plan, layout.table_layouts, segment.host_index)
            slot_map = read_slot_map(reader, segment, old_layout, view.segments)
            blocks += list_stored_rows(slot_map, holder, old_layout, layout)
    messages = [np.concatenate(parts).tobytes() for parts in zip(*blocks, strict=True)]
    stored_rows = np.frombuffer(b"".join(exchange("stored rows", messages)), STORED_ROW)
    del blocks, messages
    managed_slots = assign_slots(layout, stored_rows, set(holders.values()))
    host_stops = count_managed_slots(layout, layout.arrays.host_starts[1:-1])
    messages = [part.tobytes() for part in np.split(managed_slots, host_stops)]
    parts = [np.frombuffer(message, SLOT) for message in exchange("slots", messages)]
    slots = np.stack(parts, axis=1).ravel()[: layout.local_slot_count]
    table_indices = list_common_tables(SlotLayout(plan, layout.table_layouts, 0), layout)
    return SlotMap(slots["entry"].copy(), slots["version"].astype(np.int32), table_indices)
