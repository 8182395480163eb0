"""Loading relocated rows into the slots that a slot map gives them."""

from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import Future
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
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.relocation.row_numbers import RowNumbering
from shardembed.checkpoint.relocation.slot_assignment import split_by_key
from shardembed.checkpoint.relocation.slot_map import (
    SlotMap,
    compute_layout_checksum,
    list_blocks,
)
from shardembed.checkpoint.relocation.slot_permutation import SlotPermutation
from shardembed.checkpoint.restore import (
    CORE_COUNT,
    THREAD_COUNT,
    add_totals,
    list_row_ranges,
    read_index,
    sum_range,
    translate_versions,
)
from shardembed.checkpoint.restore_kernels import list_flagged_rows
from shardembed.checkpoint.retained_state import LoadProgress, RetainedState
from shardembed.checkpoint.snapshot.dirty_rows import prefetch_row
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION, RowTracker
from shardembed.faults import reach_fault_point
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.digest import hash_rows
from shardembed.numerics.row_format import encode_weights
from shardembed.numerics.rows import permute_rows
from shardembed.storage.shards import LocalShard, ShardStore
from shardembed.storage.slots import NO_ROW
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_blocks, map_in_threads, start_thread, visit_in_threads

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


def translate_in_blocks(table: NDArray[np.int32], values: NDArray[np.int32]) -> NDArray[np.int32]:
    result = np.empty_like(values)
    map_blocks(lambda block: np.copyto(result[block], table.take(values[block])), len(values))
    return result


class SlotLoader:
    """Fills the pools of a new `tracker`, and its shards of the tables with `table_indices`.

    A slot is stale unless it has the same version of the same row in the `previous` tracker. A row
    that `previous` has in another slot is copied from there. Only the chunks with the rows of the
    other stale slots are read, and only those rows are decoded.
    """

    def __init__(
        self,
        tracker: RowTracker,
        store: ShardStore,
        table_indices: Collection[int],
        retained_state: RetainedState | None,
        cancellation: Cancellation,
        initialize_range: Callable[[LocalShard, int, int], None],
        report_activity: Callable[[], object],
    ) -> None:
        assert tracker.slot_contents
        previous = retained_state.tracker if retained_state else None
        self._retained_state, self._initialize_shard_range = retained_state, initialize_range
        # Per local slot, whether it still lacks the row of the slot map. None without a map.
        self._is_missing: NDArray[np.bool_] | None = None
        self._is_initialized = False
        self._tracker, self._store, self._previous = tracker, store, previous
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
            or tracker.shards[index].shard.table_index in table_indices
        }
        # Per shard of `previous` that no other loader writes, `tracker`'s version of each row.
        self._old_versions: dict[LocalShard, NDArray[np.int32]] = {}
        self._has_same_slots = False
        if retained_state and previous:
            usable = {*store.dropped_shards, *(tracker.held_shards[i] for i in self.slot_ranges)}
            usable &= retained_state.list_shards()
            new_versions = translate_versions(previous, tracker)
            self._old_versions = {
                local: translate_in_blocks(new_versions, versions)
                for local, versions in zip(previous.held_shards, previous.versions, strict=True)
                if local in usable
            }
            if old := previous.slot_contents:
                self._has_same_slots = old.layout.host_index == layout.host_index and (
                    compute_layout_checksum(old.layout) == compute_layout_checksum(layout)
                )
        self._retained = {
            index for index in self.slot_ranges if tracker.held_shards[index] in self._old_versions
        }

    def load_rows(
        self, slot_map: Future[SlotMap], segments: Sequence[Segment], reader: FileReader
    ) -> None:
        tracker, cancellation, previous = self._tracker, self._cancellation, self._previous
        targets: dict[tuple[str, int], ChunkTargets] = {}
        added = self.slot_ranges.keys() - self._retained
        initialization = start_thread("restore", self._visit_ranges, self._initialize_range, added)
        permutation = None
        if previous and previous.slot_contents and not self._has_same_slots:
            permutation = SlotPermutation(previous, tracker, self._old_versions)
        versions = cancellation.get_result(slot_map).versions
        reach_fault_point("restore.slot_map", host_index=self._layout.host_index)
        with cancellation.access_rows():
            is_missing = self._apply_slot_map(slot_map.result())
            self._old_versions = {}
            if permutation:
                permutation.plan_copies(self._slot_map, self._is_stale)

        def prepare_slots() -> None:
            cancellation.get_result(initialization)
            with cancellation.access_rows():
                for slots in map(self.slot_ranges.__getitem__, added):
                    is_missing[slots] &= versions[slots] != SEEDED_VERSION
                self._is_initialized = True
            if permutation:
                permutation.move_rows(cancellation, self._report_activity)
                with cancellation.access_rows():
                    np.logical_and(is_missing, self._is_stale, is_missing)
                reach_fault_point("restore.permuted", host_index=self._layout.host_index)
            self._visit_ranges(self._reset_range, self._retained)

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

        seeding = start_thread("restore", prepare_slots)
        tasks = self._list_stale_slots(segments)
        reads = interleave_reads(map_in_threads(list_reads, tasks, THREAD_COUNT, cancellation))
        del tasks
        visit_in_threads(load_chunks, reads, THREAD_COUNT, cancellation)
        cancellation.get_result(seeding)

    def add_totals(self) -> None:
        """Add the loaded rows to the tracker's digest and live bytes."""
        tracker = self._tracker
        totals = map_in_threads(
            lambda index: sum_range(tracker, index, slice(None)), self.slot_ranges, CORE_COUNT
        )
        add_totals(tracker, totals)

    def save_progress(self, progress: LoadProgress) -> list[LocalShard]:
        """Like `RowLoader.save_progress`, after a fenced `load_rows`."""
        tracker, shards = self._tracker, self._tracker.held_shards
        if (is_missing := self._is_missing) is None:
            is_missing = self._apply_slot_map(self._describe_retained_slots())
            if (state := self._retained_state) and state.progress:
                retained_shards = {shards[index] for index in self._retained}
                progress.incomplete_shards |= state.progress.incomplete_shards & retained_shards
        for index, slots in self.slot_ranges.items():
            np.putmask(tracker.versions[index], is_missing[slots], tracker.dirty_version)
        added = self.slot_ranges.keys() - self._retained
        return [] if self._is_initialized else [shards[index] for index in added]

    def _list_stale_slots(
        self, segments: Sequence[Segment]
    ) -> list[tuple[Segment, NDArray[np.int32]]]:
        """Return each segment that has rows of stale slots, with those slots."""
        versions = self._slot_map.versions
        slots = list_flagged_rows(self._is_stale, versions, False, 0).astype(np.int32)
        _, *segment_slots = split_by_key(slots, versions[slots], 1 + len(segments))
        return [task for task in zip(segments, segment_slots, strict=True) if len(task[1])]

    def _describe_retained_slots(self) -> SlotMap:
        """Return a map of the committed rows in memory. A foreign one needs the same slots."""
        old = self._previous.slot_contents if self._previous and self._has_same_slots else None
        entries = old.entries if old else self._layout.list_initial_entries()
        versions = np.full(len(entries), -1, np.int32)
        for index in self._retained:
            versions[self.slot_ranges[index]] = self._old_versions[self._tracker.held_shards[index]]
        entries = np.where(versions < 0, np.int32(NO_ROW), entries)
        return SlotMap(entries, np.maximum(versions, SEEDED_VERSION))

    def _apply_slot_map(self, slot_map: SlotMap) -> NDArray[np.bool_]:
        """Give the tracker the entries and versions of `slot_map`. Return `_is_missing`."""
        tracker, contents = self._tracker, self._tracker.slot_contents
        assert contents
        self._slot_map, self._is_stale = slot_map, slot_map.entries != NO_ROW
        map_blocks(
            lambda slots: contents.load_entries(slots, slot_map.entries[slots]), len(self._is_stale)
        )

        def load_versions(index: int, rows: slice, slots: slice) -> None:
            versions = slot_map.versions[slots], np.int32(tracker.empty_slot_version)
            tracker.versions[index][rows] = np.where(self._is_stale[slots], *versions)

        self._visit_blocks(load_versions, self.slot_ranges)
        if self._previous:
            self._retain_slots(self._previous)
        self._is_missing = self._is_stale.copy()
        return self._is_missing

    def _retain_slots(self, previous: RowTracker) -> None:
        """Keep the hash of each slot that is not stale."""
        tracker, old, new = self._tracker, previous.slot_contents, self._tracker.slot_contents
        assert new
        previous_indices = {local: index for index, local in enumerate(previous.held_shards)}
        is_foreign = None if self._has_same_slots else new.find_foreign_rows()
        was_foreign = old.find_foreign_rows() if old and not self._has_same_slots else None

        def retain_block(index: int, rows: slice, slots: slice) -> None:
            old_index = previous_indices[local := tracker.held_shards[index]]
            is_kept = self._old_versions[local][rows] == tracker.versions[index][rows]
            if old and self._has_same_slots:
                is_kept &= old.entries[slots] == new.entries[slots]
            if is_foreign is not None:
                is_kept &= ~is_foreign[slots]
            if old and was_foreign is not None and old_index in old.layout.local_starts:
                is_kept &= ~was_foreign[old.layout.local_starts[old_index] :][rows]
            self._is_stale[slots] &= ~is_kept
            np.multiply(previous.hashes[old_index][rows], is_kept, tracker.hashes[index][rows])

        self._visit_blocks(retain_block, self._retained)

    def _visit_blocks(
        self, visit: Callable[[int, slice, slice], None], indices: Iterable[int]
    ) -> None:
        """Pass each block's shard index, rows and local slots. No cancellation interrupts it."""
        blocks = [
            (index, rows, slice(slots.start + rows.start, slots.start + rows.stop))
            for index in indices
            for slots in [self.slot_ranges[index]]
            for rows in list_blocks(slots.stop - slots.start)
        ]
        map_in_threads(lambda block: visit(*block), blocks, CORE_COUNT)

    def _visit_ranges(self, visit: Callable[[int, slice], None], indices: Iterable[int]) -> None:
        def visit_range(task: tuple[int, slice]) -> None:
            with self._cancellation.access_rows():
                visit(*task)
            self._report_activity()

        ranges = list_row_ranges(self._tracker.held_shards, indices)
        visit_in_threads(visit_range, ranges, CORE_COUNT, self._cancellation)

    def _initialize_range(self, index: int, rows: slice) -> None:
        is_pool = index >= len(self._tracker.shards)
        initialize = self._store.populate_range if is_pool else self._initialize_shard_range
        initialize(self._tracker.held_shards[index], rows.start, rows.stop)

    def _reset_range(self, index: int, rows: slice) -> None:
        arrays = self._is_stale[self.slot_ranges[index]][rows], self._tracker.versions[index][rows]
        self._tracker.held_shards[index].reset_rows(
            reset := list_flagged_rows(*arrays, True, rows.start)
        )
        assert self._is_missing is not None
        self._is_missing[self.slot_ranges[index]][reset] = False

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
        rows = rows._replace(weights=encode_weights(layout, rows.weights))
        with self._cancellation.access_rows():
            if not copy_rows_to_slots(rows, tracker.arrays.shards, indices, targets.slots):
                raise CorruptFileError(f"a slot map puts a row of {layout.name} in another class")
            assert self._is_missing is not None
            tracker.row_hashes[targets.slots], self._is_missing[targets.slots] = hashes, False
