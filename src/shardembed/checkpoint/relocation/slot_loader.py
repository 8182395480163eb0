"""Loading relocated rows into the slots that a slot map gives them."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.chunk_reads import (
    ChunkTask,
    coalesce_tasks,
    interleave_reads,
    read_chunks,
)
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.format.chunk_kernels import ChunkRows, copy_words
from shardembed.checkpoint.format.chunks import ChunkEntry, decode_chunk
from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.redundancy.stripes import FileReader
from shardembed.checkpoint.relocation.row_numbers import RowNumbering
from shardembed.checkpoint.relocation.slot_assignment import split_by_key
from shardembed.checkpoint.relocation.slot_map import SlotMap, compute_layout_checksum
from shardembed.checkpoint.restore import (
    CORE_COUNT,
    THREAD_COUNT,
    RetainedState,
    RowLoader,
    list_row_ranges,
    read_index,
    reset_rows,
    translate_versions,
)
from shardembed.checkpoint.snapshot.buffer_sizes import get_shard_row_bytes
from shardembed.checkpoint.snapshot.dirty_rows import prefetch_row
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION, RowTracker
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.digest import DIGEST_MODULUS, hash_rows
from shardembed.numerics.rows import permute_rows
from shardembed.storage.shards import LocalShard, ShardStore
from shardembed.storage.slots import NO_ROW
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread

PREFETCH_DISTANCE = 8


class ChunkTargets(NamedTuple):
    """The increasing positions of the rows to load from a chunk, and their local slots."""

    positions: NDArray[np.int64]
    slots: NDArray[np.int32]


@kernel
def copy_rows_to_slots(
    rows: ChunkRows,
    shards: NDArray[np.void],
    shard_indices: NDArray[np.int64],
    slots: NDArray[np.int32],
) -> bool:
    """`shards` are those of `SnapshotArrays`. Return False if a slot has another width."""
    width, state_width = rows.weights.shape[1], rows.state.shape[1]
    weights, state = simd.get_address(rows.weights), simd.get_address(rows.state)
    for index in range(len(slots)):
        ahead = min(index + PREFETCH_DISTANCE, len(slots) - 1)
        shard = shards[shard_indices[ahead]]
        prefetch_row(shard, slots[ahead] - shard["row_offset"])
        shard = shards[shard_indices[index]]
        if shard["weight_width"] != width or shard["state_width"] != state_width:
            return False
        row = slots[index] - shard["row_offset"]
        copy_words(shard["weight_address"] + 4 * row * width, weights + 4 * index * width, width)
        target = shard["state_address"] + 4 * row * state_width
        copy_words(target, state + 4 * index * state_width, state_width)
    return True


class SlotLoader:
    """Fills the pools of a new `tracker`, and its shards of the tables in `slot_map`.

    A slot is stale unless it has the same version of the same row in the `previous` tracker. Only
    the chunks with the row of a stale slot are read, and only those rows are decoded.
    """

    def __init__(
        self,
        tracker: RowTracker,
        slot_map: SlotMap,
        previous: RowTracker | None,
        cancellation: Cancellation,
        report_activity: Callable[[], object],
    ) -> None:
        assert tracker.slot_contents
        self._tracker, self._slot_map = tracker, slot_map
        self._cancellation, self._report_activity = cancellation, report_activity
        self._layout = layout = tracker.slot_contents.layout
        self._numbering = RowNumbering(layout)
        self._shard_order = np.array(list(layout.local_starts))
        self._shard_starts = np.array(list(layout.local_starts.values()))
        # By index in `held_shards`, the local slots.
        self.slot_ranges = {
            index: slice(start, start + tracker.held_shards[index].shard.row_count)
            for index, start in layout.local_starts.items()
            if index >= len(tracker.shards)
            or tracker.shards[index].shard.table_index in slot_map.table_indices
        }
        is_empty = slot_map.entries == NO_ROW
        tracker.slot_contents.load_entries(
            np.where(is_empty, tracker.slot_contents.entries, slot_map.entries)
        )
        for index, slots in self.slot_ranges.items():
            tracker.versions[index][:] = slot_map.versions[slots]
            tracker.versions[index][is_empty[slots]] = tracker.empty_slot_version
        self._is_stale = ~is_empty
        self._retained_indices = self._retain_slots(previous) if previous else set()

    def load_rows(
        self,
        segments: Sequence[Segment],
        reader: FileReader,
        initialize_range: Callable[[LocalShard, int, int], None],
    ) -> None:
        tracker, cancellation, versions = self._tracker, self._cancellation, self._slot_map.versions
        targets: dict[tuple[str, int], ChunkTargets] = {}

        def seed_range(task: tuple[int, slice]) -> None:
            index, rows = task
            with cancellation.access_rows():
                if index in self._retained_indices:
                    is_reset = tracker.versions[index][rows] == SEEDED_VERSION
                    is_reset &= self._is_stale[self.slot_ranges[index]][rows]
                    reset_rows(tracker.shards[index], rows.start + np.flatnonzero(is_reset))
                else:
                    initialize_range(tracker.shards[index], rows.start, rows.stop)
            self._report_activity()

        def list_reads(task: tuple[Segment, NDArray[np.int32]]) -> list[list[ChunkTask]]:
            segment, slots = task
            chunks = self._find_chunks(segment, slots, reader)
            targets.update({(segment.name, entry.offset): item for entry, item in chunks.items()})
            self._report_activity()
            return coalesce_tasks(ChunkTask(segment, entry, []) for entry in chunks)

        def load_chunks(tasks: list[ChunkTask]) -> None:
            contents = read_chunks(reader, tasks)
            cancellation.get_result(seeding)
            for (segment, entry, _), content in zip(tasks, contents, strict=True):
                self._load_chunk(segment, entry, content, targets[segment.name, entry.offset])
            self._report_activity()

        ranges = list_row_ranges(
            tracker.shards, self.slot_ranges.keys() & range(len(tracker.shards))
        )
        seeding = start_thread(
            "restore", map_in_threads, seed_range, ranges, CORE_COUNT, cancellation
        )
        slots = np.flatnonzero(self._is_stale & (versions != SEEDED_VERSION)).astype(np.int32)
        _, *segment_slots = split_by_key(slots, versions[slots], 1 + len(segments))
        tasks = [task for task in zip(segments, segment_slots, strict=True) if len(task[1])]
        reads = interleave_reads(map_in_threads(list_reads, tasks, THREAD_COUNT, cancellation))
        map_in_threads(load_chunks, reads, THREAD_COUNT, cancellation)
        cancellation.get_result(seeding)

    def add_totals(self) -> None:
        """Add the loaded rows to the tracker's digest and live bytes."""
        tracker = self._tracker
        for index in self.slot_ranges:
            row_bytes = get_shard_row_bytes(tracker.held_shards[index])
            live_bytes = np.bincount(tracker.versions[index]) * row_bytes
            tracker.arrays.live_bytes[: len(live_bytes)] += live_bytes
            tracker.digest = (tracker.digest + int(tracker.hashes[index].sum())) % DIGEST_MODULUS

    def _retain_slots(self, previous: RowTracker) -> set[int]:
        """Keep the hash of each slot that is not stale. Return the shards that `previous` has."""
        tracker, old, new = self._tracker, previous.slot_contents, self._tracker.slot_contents
        assert new
        new_versions = translate_versions(previous, tracker)
        previous_indices = {local: index for index, local in enumerate(previous.held_shards)}
        if old and compute_layout_checksum(old.layout) == compute_layout_checksum(new.layout):
            is_comparable = old.layout.host_index == new.layout.host_index
        else:
            is_comparable = False
        is_foreign = None if is_comparable else new.find_foreign_rows()
        was_foreign = old.find_foreign_rows() if old and not is_comparable else None
        retained = set()
        for index, slots in self.slot_ranges.items():
            if (old_index := previous_indices.get(tracker.held_shards[index])) is None:
                continue
            is_kept = new_versions.take(previous.versions[old_index]) == tracker.versions[index]
            if old and is_comparable:
                is_kept &= old.entries[slots] == new.entries[slots]
            if is_foreign is not None:
                is_kept &= ~is_foreign[slots]
            if old and was_foreign is not None and old_index in old.layout.local_starts:
                is_kept &= ~was_foreign[old.layout.local_starts[old_index] :][: len(is_kept)]
            self._is_stale[slots] &= ~is_kept
            np.multiply(previous.hashes[old_index], is_kept, tracker.hashes[index])
            retained.add(index)
        return retained

    def _find_chunks(
        self, segment: Segment, slots: NDArray[np.int32], reader: FileReader
    ) -> dict[ChunkEntry, ChunkTargets]:
        """Return the chunks of `segment` that have the rows of `slots`, in the file's order."""
        layout, numbering = self._layout, self._numbering
        owner_slots = layout.get_owner_slots(slots, self._slot_map.entries[slots])
        numbers = numbering.get_row_numbers(owner_slots)
        entries = [
            entry
            for entry in read_index(reader, segment, layout.table_layouts)
            if entry.region.table_index in numbering.multipliers
        ]
        multipliers = {entry.region.table_index: entry.region.row_multiplier for entry in entries}
        for table_index, multiplier in multipliers.items() - numbering.multipliers.items():
            start, stop = numbering.table_starts[table_index : table_index + 2].tolist()
            factor = pow(numbering.multipliers[table_index], -1, stop - start) * multiplier
            rows = np.flatnonzero((numbers >= start) & (numbers < stop))
            positions = permute_rows(numbers[rows] - start, factor % (stop - start), stop - start)
            numbers[rows] = start + positions
        order = numbers.argsort()
        numbers, slots, chunks = numbers[order], slots[order], {}
        for entry in entries:
            region, start = entry.region, numbering.table_starts[entry.region.table_index]
            bounds = (start + region.position_start, start + region.position_stop)
            first, last = numbers.searchsorted(bounds)
            if first < last:
                chunks[entry] = ChunkTargets(numbers[first:last] - start, slots[first:last])
        if (count := sum(len(item.slots) for item in chunks.values())) != len(slots):
            raise CorruptFileError(
                f"{segment.name} has chunks for {count} rows, and the slot map has {len(slots)}"
            )
        return chunks

    def _load_chunk(
        self, segment: Segment, entry: ChunkEntry, content: memoryview, targets: ChunkTargets
    ) -> None:
        tracker, region = self._tracker, entry.region
        layout = self._layout.table_layouts[region.table_index]
        rows = decode_chunk(layout, entry, content, segment.name, targets.positions)
        inverse = pow(region.row_multiplier, -1, layout.row_count)
        row_ids = permute_rows(rows.positions, inverse, layout.row_count)
        hashes = hash_rows(layout, region.table_index, row_ids, 0, rows.weights, rows.state)
        indices = self._shard_order[self._shard_starts.searchsorted(targets.slots, "right") - 1]
        with self._cancellation.access_rows():
            if not copy_rows_to_slots(rows, tracker.arrays.shards, indices, targets.slots):
                raise CorruptFileError(f"a slot map puts a row of {layout.name} in another class")
            tracker.row_hashes[targets.slots] = hashes


def load_commit(
    tracker: RowTracker,
    store: ShardStore,
    segments: Sequence[Segment],
    slot_map: SlotMap | None,
    retained_state: RetainedState | None,
    reader: FileReader,
    cancellation: Cancellation,
    report_activity: Callable[[], object],
) -> None:
    """Load the rows of `slot_map` into their slots, and meanwhile all others into their shards."""
    previous = retained_state.tracker if retained_state else None
    slot_loader = slot_map and SlotLoader(
        tracker, slot_map, previous, cancellation, report_activity
    )
    row_loader = RowLoader(
        tracker,
        store.layouts,
        reader,
        cancellation,
        store.initialize_range,
        retained_state,
        report_activity,
        slot_loader.slot_ranges if slot_loader else (),
    )
    loads = [lambda: row_loader.load_segments(segments)]
    if slot_loader:
        loads.append(lambda: slot_loader.load_rows(segments, reader, store.initialize_range))

    def run_load(load: Callable[[], None]) -> None:
        try:
            load()
        except BaseException as error:
            cancellation.cancel(error)  # Ends the other load.
            raise

    map_in_threads(run_load, loads, len(loads))
    if slot_loader:
        slot_loader.add_totals()
