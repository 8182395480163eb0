"""Which row each slot of a host holds in a commit, and which segment has its value.

See docs/commit-format.md.
"""

from collections.abc import Collection, Sequence
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import compute_checksum
from shardembed.checkpoint.format.records import Segment, decode_record, encode_record
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.snapshot.slot_contents import map_slot_ranges
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION, RowTracker, number_segments
from shardembed.jit.compilation import kernel
from shardembed.storage.slots import NO_ROW, SlotLayout
from shardembed.system.compression import compress_bytes, decompress_bytes
from shardembed.system.threads import map_blocks, start_thread

# The source of a slot's row. FIRST_NAMED_SOURCE + i is `StoredSlotMap.segment_names[i]`.
EMPTY_SOURCE, SEEDED_SOURCE, OWN_SEGMENT_SOURCE, FIRST_NAMED_SOURCE = range(4)
# Bounds the temporary arrays of a pass over all slots.
BLOCK_SLOT_COUNT = 2**18


class SlotMap(NamedTuple):
    """Per local slot. Version `1 + i` is the commit's segment i; an empty slot has SEEDED_VERSION.

    A row that has its seeded value is in its owner slot.
    """

    entries: NDArray[np.int32]  # NO_ROW if the slot is empty.
    versions: NDArray[np.int32]


class PendingSlotMap(NamedTuple):
    """The other tables are loaded while `task` reads or computes the map."""

    # The slots in the shards of other relocated tables have their own rows, of any version.
    table_indices: Collection[int]
    task: Future[SlotMap]


class StoredSlotMap(Struct, frozen=True):
    segment_names: tuple[str, ...]
    sources: memoryview  # A uint8 per local slot.
    entries: memoryview  # An int32 per slot whose source is a segment.
    is_compressed: bool = False  # Whether `sources` is a Zstandard frame. Since commit format 4.


def compute_layout_checksum(layout: SlotLayout) -> int:
    """Return a number that is equal for plans in which all slots and entries mean the same."""
    ranges = [(item.host_index, item.class_index, item.shard) for item in layout.ranges]
    return compute_checksum(encode_record((layout.host_count, ranges)))


def list_blocks(count: int) -> list[slice]:
    starts = range(0, count, BLOCK_SLOT_COUNT)
    return [slice(start, min(start + BLOCK_SLOT_COUNT, count)) for start in starts]


@kernel
def write_sources(
    versions: NDArray[np.int32], version_sources: NDArray[np.uint8], sources: NDArray[np.uint8]
) -> None:
    for slot in range(len(sources)):
        sources[slot] = version_sources[np.uint32(versions[slot])]


@kernel
def select_entries(entries: NDArray[np.int32], sources: NDArray[np.uint8]) -> NDArray[np.int32]:
    """Return the entries of the slots whose source is a segment."""
    selected, count = np.empty(len(entries) + 1, np.int32), 0
    for slot in range(len(entries)):
        selected[count] = entries[slot]
        count += sources[slot] >= OWN_SEGMENT_SOURCE
    return selected[:count]


class SlotSnapshot:
    """Create it after `tracker.begin_snapshot`, before any row is marked or swept."""

    def __init__(self, tracker: RowTracker, kept_segment_names: Sequence[str]) -> None:
        assert tracker.slot_contents
        self.layout = tracker.slot_contents.layout
        self._segment_names = tuple(kept_segment_names)
        self._entries = tracker.slot_contents.snapshot_entries
        sources = np.where(tracker.arrays.is_pending, OWN_SEGMENT_SOURCE, EMPTY_SOURCE)
        sources = sources.astype(np.uint8)
        sources[SEEDED_VERSION] = SEEDED_SOURCE
        for source, name in enumerate(kept_segment_names, FIRST_NAMED_SOURCE):
            sources[tracker.segment_versions[name]] = source
        self._sources = np.empty(len(self._entries), np.uint8)
        map_slot_ranges(
            lambda part: write_sources(tracker.arrays.versions[part], sources, self._sources[part]),
            len(self._sources),
        )

    def encode_map(self) -> bytes:
        entries = select_entries(self._entries, self._sources)
        frame = memoryview(compress_bytes(self._sources.data))
        return encode_record(StoredSlotMap(self._segment_names, frame, entries.data, True))


def read_slot_map(
    reader: FileReader, segment: Segment, layout: SlotLayout, segments: Sequence[Segment]
) -> SlotMap:
    """Return the map in `segment`. `layout` is its writer's, and `segments` are the commit's."""
    assert segment.slot_map
    versions = number_segments(item.name for item in segments)
    offset, checksum = segment.slot_map.offset, segment.slot_map.checksum
    content = reader.read_verified(segment.file, offset, segment.index_offset - offset, checksum)
    stored = decode_record(content, StoredSlotMap, f"the slot map of {segment.name}")
    try:
        source_bytes = decompress_bytes(stored.sources) if stored.is_compressed else stored.sources
    except OSError as error:
        raise CorruptFileError(f"the slot map of {segment.name} is invalid: {error}") from error
    names, sources = (segment.name, *stored.segment_names), np.frombuffer(source_bytes, np.uint8)
    is_stored = sources >= OWN_SEGMENT_SOURCE
    if (
        len(sources) != layout.local_slot_count
        or sources.max() >= OWN_SEGMENT_SOURCE + len(names)
        or len(stored.entries) != 4 * np.count_nonzero(is_stored)
        or not versions.keys() >= set(names)
    ):
        raise CorruptFileError(f"the slot map of {segment.name} does not match the manifest")
    source_versions = [SEEDED_VERSION] * OWN_SEGMENT_SOURCE + [versions[name] for name in names]
    version_table, stored_entries = (
        np.array(source_versions, np.int32),
        np.frombuffer(stored.entries, "<i4"),
    )
    slot_map = SlotMap(layout.list_initial_entries(), np.empty(len(sources), np.int32))
    counts = dict(
        map_blocks(lambda slots: (slots.start, np.count_nonzero(is_stored[slots])), len(sources))
    )
    starts = dict(zip(counts, np.cumsum([0, *counts.values()]), strict=False))

    def decode_block(slots: slice) -> None:
        entries, indices = slot_map.entries[slots], np.flatnonzero(is_stored[slots])
        np.putmask(entries, sources[slots] == EMPTY_SOURCE, NO_ROW)
        entries[indices] = stored_entries[starts[slots.start] :][: len(indices)]
        slot_map.versions[slots] = version_table.take(sources[slots])

    map_blocks(decode_block, len(sources))
    return slot_map


def read_own_slot_map(
    reader: FileReader, segments: Sequence[Segment], layout: SlotLayout
) -> PendingSlotMap | None:
    """Return the map of this host's index, if `segments` were committed with the same slots."""
    checksum = compute_layout_checksum(layout)
    for segment in segments:
        is_own = segment.host_index == layout.host_index
        if is_own and segment.slot_map and segment.slot_map.layout_checksum == checksum:
            task = start_thread("restore", read_slot_map, reader, segment, layout, segments)
            return PendingSlotMap({item.shard.table_index for item in layout.ranges}, task)
    return None
