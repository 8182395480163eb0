"""Loading the rows of a commit into shards of any plan."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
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
from shardembed.checkpoint.format.chunk_kernels import ShardTarget, place_rows
from shardembed.checkpoint.format.chunks import (
    ChunkEntry,
    decode_chunk,
    decode_index,
    list_needed_positions,
)
from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.restore_kernels import (
    add_row_totals,
    has_stale_row,
    list_flagged_rows,
    retain_rows,
)
from shardembed.checkpoint.retained_state import LoadProgress, RetainedState
from shardembed.checkpoint.snapshot.buffer_sizes import get_shard_row_bytes
from shardembed.checkpoint.snapshot.tracker import SEEDED_VERSION, RowTracker
from shardembed.config.tables import TableLayout
from shardembed.numerics.digest import DIGEST_MODULUS, create_row_hasher
from shardembed.numerics.seeding import hash_stored_rows
from shardembed.storage.plan import Shard
from shardembed.storage.shards import LocalShard
from shardembed.system.cancellation import Cancellation
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads, start_thread, visit_in_threads

CORE_COUNT = get_core_count()
# The threads that load chunks wait for disks and peers about as long as they compute.
THREAD_COUNT = min(max(8, 2 * CORE_COUNT), 32)
RANGE_BYTES = 2**24


class RowTotals(NamedTuple):
    digest: int
    live_bytes: NDArray[np.int64]  # By version.


def translate_versions(previous: RowTracker, tracker: RowTracker) -> NDArray[np.int32]:
    """Return `tracker`'s number for each version of `previous`, or -1 if it is not committed."""
    new_versions = np.full(previous.dirty_version + 1, -1, np.int32)
    new_versions[SEEDED_VERSION] = SEEDED_VERSION
    for name, version in previous.segment_versions.items():
        new_versions[version] = tracker.segment_versions.get(name, -1)
    return new_versions


def list_row_ranges(
    shards: Sequence[LocalShard], shard_indices: Iterable[int]
) -> list[tuple[int, slice]]:
    return [
        (index, slice(start, min(start + stride, local.shard.row_count)))
        for index in shard_indices
        for local in [shards[index]]
        for stride in [RANGE_BYTES // get_shard_row_bytes(local)]
        for start in range(0, local.shard.row_count, stride)
    ]


def sum_range(tracker: RowTracker, index: int, rows: slice) -> RowTotals:
    """Return the totals of the `rows` of `tracker.held_shards[index]`."""
    live_bytes = np.zeros(len(tracker.arrays.live_bytes), np.int64)
    row_bytes = get_shard_row_bytes(tracker.held_shards[index])
    arrays = tracker.versions[index][rows], tracker.hashes[index][rows]
    return RowTotals(int(add_row_totals(*arrays, row_bytes, live_bytes)), live_bytes)


def add_totals(tracker: RowTracker, totals: Iterable[RowTotals]) -> None:
    for digest, live_bytes in totals:
        tracker.arrays.live_bytes[:] += live_bytes
        tracker.digest = (tracker.digest + digest) % DIGEST_MODULUS


def may_overlap(first: Shard, second: Shard) -> bool:
    """Return whether two regions of one table can have a value in common."""
    return (
        first.column_start < second.column_stop and second.column_start < first.column_stop
    ) and (
        first.row_multiplier != second.row_multiplier
        or (
            first.position_start < second.position_stop
            and second.position_start < first.position_stop
        )
    )


def has_all_columns(region: Shard, shard: Shard) -> bool:
    return region.column_start <= shard.column_start and shard.column_stop <= region.column_stop


def read_index(
    reader: FileReader,
    segment: Segment,
    layouts: Sequence[TableLayout],
    shards: Sequence[Shard] | None = None,
) -> list[ChunkEntry]:
    if not (byte_count := segment.file.byte_count - segment.index_offset):
        return []
    content = reader.read_verified(
        segment.file, segment.index_offset, byte_count, segment.index_checksum
    )
    return decode_index(content, segment.name, segment.index_offset, layouts, shards)


class RowLoader:
    """Fills the shards and the bookkeeping of a new `tracker` from `segments`.

    Each row is decoded once, from the newest segment that has it. Only a shard whose rows are
    stored in narrower column shards is loaded oldest first, and overwritten.

    A shard that is not in `retained_state` gets its seeded values from `initialize_range`, while
    the first chunks are read. Of the others, only stale rows are loaded: those changed since the
    retained commit, by this host or by a later commit. Each row is loaded into its own shard. The
    shards with `skipped_indices` are left to another loader.
    """

    def __init__(
        self,
        tracker: RowTracker,
        layouts: Sequence[TableLayout],
        reader: FileReader,
        cancellation: Cancellation,
        initialize_range: Callable[[LocalShard, int, int], None],
        retained_state: RetainedState | None = None,
        report_activity: Callable[[], object] = lambda: None,
        skipped_indices: Collection[int] = (),
    ) -> None:
        self._tracker = tracker
        self._layouts = layouts
        self._reader = reader
        self._cancellation = cancellation
        self._initialize_range = initialize_range
        self._retained_state = retained_state
        self._report_activity = report_activity
        shards = {i: local for i, local in enumerate(tracker.shards) if i not in skipped_indices}
        self._is_stale = {
            i: np.ones(local.shard.row_count, np.bool_) for i, local in shards.items()
        }
        previous_shards = retained_state.list_shards() if retained_state else set()
        # The shards whose stale rows have not been reset.
        self._retained = {i for i, local in shards.items() if local in previous_shards}
        self._has_retained_versions = False
        progress = (retained_state and retained_state.progress) or LoadProgress()
        # The shards in which each row that has its seeded value is stale.
        self._incomplete = {
            i for i in shards if i not in self._retained or shards[i] in progress.incomplete_shards
        }
        # By retained shard, the stale rows that may have neither a stored nor their seeded value.
        self._is_undefined = {
            i: self._is_stale[i].copy() if i in self._incomplete else self._is_stale[i]
            for i in self._retained
        }
        # A chunk that was loaded may have the previous value of a row that another segment had.
        previous_names = retained_state.tracker.segment_versions if retained_state else {}
        has_same_segments = previous_names.keys() <= tracker.segment_versions.keys()
        self._loaded_chunks = {
            i: set(progress.loaded_chunks.get(local, ()) if has_same_segments else ())
            for i, local in shards.items()
        }
        # By shard, the work that remains. Threads remove their elements without a lock.
        self._unfinished_starts = {
            i: {rows.start for _, rows in list_row_ranges(tracker.shards, [i])} for i in shards
        }
        self._unseeded_starts = {
            i: set() if i in self._retained else self._unfinished_starts[i].copy() for i in shards
        }
        self._pending_chunks: dict[int, set[tuple[str, int]]] = {i: set() for i in shards}
        self._totals: list[RowTotals] = []
        self._overwritten: set[int] = set()
        self._shard_indices: defaultdict[int, list[int]] = defaultdict(list)
        for index, local in shards.items():
            self._shard_indices[local.shard.table_index].append(index)

    def load_segments(
        self,
        segments: Sequence[Segment],
        get_index: Callable[[Segment], list[ChunkEntry]] | None = None,
    ) -> None:
        shards = self._tracker.shards
        self._start_phase(self._seed_range, self._is_stale.keys() - self._retained)
        if self._retained_state:
            self._apply_retained_state(self._retained_state.tracker, self._cancellation)
            if not any(is_stale.any() for is_stale in self._is_stale.values()):
                # The files of the others may be deleted during a preload.
                segments = list(filter(self._is_after_retained_state, segments))
        regions = [shards[index].shard for index in self._is_stale]
        indices = map_in_threads(
            get_index
            or (lambda segment: read_index(self._reader, segment, self._layouts, regions)),
            segments,
            THREAD_COUNT,
            self._cancellation,
        )
        pairs = sorted(zip(segments, indices, strict=True), key=lambda pair: pair[0].sequence)
        # A stale row that is not stored needs its seeded value. Most are stored, so resetting comes
        # last, except where a chunk may overwrite only some columns of a row.
        split_tables = {
            entry.region.table_index
            for entry in itertools.chain(*indices)
            if entry.region.column_count < self._layouts[entry.region.table_index].width
        }
        split = {i for i in self._retained if shards[i].shard.table_index in split_tables}
        self._process_ranges(self._reset_range, split, self._cancellation)
        self._retained -= split
        self._overwritten = {
            index
            for region in {entry.region for entry in itertools.chain(*indices)}
            for index in self._shard_indices.get(region.table_index, ())
            if may_overlap(region, shards[index].shard)
            and not has_all_columns(region, shards[index].shard)
        }
        groups = self._group_reads(pairs[::-1], self._is_stale.keys() - self._overwritten)
        groups += self._group_reads(pairs, self._overwritten) if self._overwritten else []
        for task in itertools.chain.from_iterable(itertools.chain(*groups)):
            for index in task.shard_indices:
                self._pending_chunks[index].add((task.segment.name, task.entry.offset))
        completion = self._start_phase(self._finish_range, self._is_stale, self._is_loaded)
        for group_reads in groups:
            visit_in_threads(self._load_chunks, group_reads, THREAD_COUNT, self._cancellation)
        self._cancellation.get_result(completion)
        add_totals(self._tracker, self._totals)

    def save_progress(self, progress: LoadProgress) -> list[LocalShard]:
        """After a fenced `load_segments`, give each row the version that it has in memory.

        Return the shards that have not been initialized.
        """
        tracker, cancellation = self._tracker, Cancellation()
        if self._retained_state and not self._has_retained_versions:
            self._apply_retained_state(self._retained_state.tracker, cancellation)

        def save_range(index: int, rows: slice) -> None:
            self._hash_loaded_rows(index, rows)
            versions = tracker.versions[index][rows]
            is_seeded = versions == SEEDED_VERSION
            if index in self._overwritten:
                versions[self._is_stale[index][rows] & ~is_seeded] = tracker.dirty_version
            if index in self._is_undefined:
                versions[self._is_undefined[index][rows] & is_seeded] = tracker.dirty_version

        uninitialized = {i for i, starts in self._unseeded_starts.items() if starts}
        unfinished = {i for i, starts in self._unfinished_starts.items() if starts} - uninitialized
        self._process_ranges(save_range, unfinished, cancellation)
        progress.incomplete_shards.update(tracker.shards[i] for i in unfinished & self._incomplete)
        for index in unfinished - self._overwritten:
            progress.loaded_chunks[tracker.shards[index]] = self._loaded_chunks[index]
        return [tracker.shards[index] for index in uninitialized]

    def _group_reads(
        self, pairs: Sequence[tuple[Segment, list[ChunkEntry]]], shard_indices: Collection[int]
    ) -> list[list[list[ChunkTask]]]:
        """Return the reads of each commit, whose chunks are disjoint."""
        return [
            interleave_reads(
                coalesce_tasks(self._iterate_tasks(*pair, shard_indices)) for pair in group
            )
            for _, group in itertools.groupby(pairs, key=lambda pair: pair[0].sequence)
        ]

    def _start_phase(
        self,
        process: Callable[[int, slice], None],
        shard_indices: Iterable[int],
        is_ready: Callable[[int], bool] = lambda index: True,
    ) -> Future[None]:
        """Process shards in the background, the smallest first like the chunks of a segment."""
        shards = self._tracker.shards
        ordered_indices = sorted(shard_indices, key=lambda index: shards[index].shard.row_count)
        arguments = process, ordered_indices, self._cancellation, is_ready
        return start_thread("restore", self._process_ranges, *arguments)

    def _is_loaded(self, index: int) -> bool:
        return not self._unseeded_starts[index] and not self._pending_chunks[index]

    def _seed_range(self, index: int, rows: slice) -> None:
        self._initialize_range(self._tracker.shards[index], rows.start, rows.stop)
        self._unseeded_starts[index].remove(rows.start)
        if not self._unseeded_starts[index]:
            self._cancellation.notify()

    def _process_ranges(
        self,
        process: Callable[[int, slice], None],
        shard_indices: Iterable[int],
        cancellation: Cancellation,
        is_ready: Callable[[int], bool] = lambda index: True,
    ) -> None:
        def process_range(task: tuple[int, slice]) -> None:
            cancellation.wait_until(lambda: is_ready(task[0]))
            with cancellation.access_rows():
                process(*task)
            self._report_activity()

        tasks = list_row_ranges(self._tracker.shards, shard_indices)
        visit_in_threads(process_range, tasks, CORE_COUNT, cancellation)

    def _apply_retained_state(self, previous: RowTracker, cancellation: Cancellation) -> None:
        """Keep rows that are seeded or in a segment of both commits, and mark the others stale."""
        tracker = self._tracker
        with cancellation.access_rows():
            previous.drop_foreign_rows()
        new_versions = translate_versions(previous, tracker)
        previous_indices = {local: index for index, local in enumerate(previous.shards)}

        def copy_range(index: int, rows: slice) -> None:
            previous_index = previous_indices[tracker.shards[index]]
            old = previous.versions[previous_index][rows], previous.hashes[previous_index][rows]
            new = tracker.versions[index][rows], tracker.hashes[index][rows]
            flags = self._is_undefined[index][rows], self._is_stale[index][rows]
            retain_rows(new_versions, old, new, *flags, index in self._incomplete)

        self._process_ranges(copy_range, self._is_undefined, cancellation)
        self._has_retained_versions = True

    def _reset_range(self, index: int, rows: slice) -> None:
        arrays = self._is_undefined[index][rows], self._tracker.versions[index][rows]
        self._tracker.shards[index].reset_rows(list_flagged_rows(*arrays, True, rows.start))

    def _is_after_retained_state(self, segment: Segment) -> bool:
        if (state := self._retained_state) is None:
            return True
        # A preload can include segments of a commit that was not yet confirmed.
        return segment.sequence > state.sequence and not state.has_segment(segment.name)

    def _iterate_tasks(
        self, segment: Segment, entries: list[ChunkEntry], candidates: Collection[int]
    ) -> Iterator[ChunkTask]:
        for entry in entries:
            region = entry.region
            shard_indices = [
                index
                for index in self._shard_indices.get(entry.region.table_index, ())
                if index in candidates
                and may_overlap(region, self._tracker.shards[index].shard)
                and self._needs_chunk(index, segment, entry)
            ]
            if shard_indices:
                yield ChunkTask(segment, entry, shard_indices)

    def _needs_chunk(self, index: int, segment: Segment, entry: ChunkEntry) -> bool:
        """Return whether a chunk can have a row for a shard that no newer chunk has given it."""
        if self._is_after_retained_state(segment):
            return True
        if (segment.name, entry.offset) in self._loaded_chunks[index]:
            return False
        shard, region, rows = self._tracker.shards[index].shard, entry.region, slice(None)
        if region.row_multiplier == shard.row_multiplier:
            start = max(0, region.position_start - shard.position_start)
            rows = slice(start, region.position_stop - shard.position_start)
        arrays = self._is_stale[index][rows], self._tracker.versions[index][rows]
        return has_stale_row(*arrays, index not in self._overwritten)

    def _load_chunks(self, tasks: list[ChunkTask]) -> None:
        is_needed = any(
            self._needs_chunk(index, task.segment, task.entry)
            for task in tasks
            for index in task.shard_indices
        )
        contents = read_chunks(self._reader, tasks) if is_needed else itertools.repeat(None)
        for task, content in zip(tasks, contents, strict=is_needed):
            self._load_chunk(task, content)

    def _load_chunk(self, task: ChunkTask, content: memoryview | None) -> None:
        segment, entry, shard_indices = task
        starts = self._unseeded_starts
        self._cancellation.wait_until(lambda: not any(starts[index] for index in shard_indices))
        with self._cancellation.access_rows():
            for index in shard_indices:
                if content is not None:
                    self._copy_chunk(index, segment, entry, content)
                self._loaded_chunks[index].add((segment.name, entry.offset))
        for index in shard_indices:
            self._pending_chunks[index].discard((segment.name, entry.offset))
        if any(map(self._is_loaded, shard_indices)):
            self._cancellation.notify()
        self._report_activity()

    def _copy_chunk(
        self, index: int, segment: Segment, entry: ChunkEntry, content: memoryview
    ) -> None:
        local, region = self._tracker.shards[index], entry.region
        shard, row_count = local.shard, local.layout.row_count
        multiplier = pow(region.row_multiplier, -1, row_count) * shard.row_multiplier % row_count
        target = ShardTarget(
            weights=local.weights,
            state=local.state,
            versions=self._tracker.versions[index],
            is_stale=self._is_stale[index],
            multiplier=multiplier,
            modulus=row_count,
            position_start=shard.position_start,
            column_shift=shard.column_start - region.column_start,
            column_count=shard.column_count,
            weight_header=local.weight_header,
            is_state_row_wise=local.layout.optimizer.name == "rowwise_adagrad",
        )
        # One version cannot name the several segments of a row that was stored in column shards.
        version = self._tracker.dirty_version
        if has_all_columns(region, shard):
            version = self._tracker.segment_versions[segment.name]
        selection = (not self._is_after_retained_state(segment), index not in self._overwritten)
        positions = list_needed_positions(entry, content, segment.name, target, *selection)
        if len(positions):
            rows = decode_chunk(local.layout, entry, content, segment.name, positions)
            place_rows(rows, target, version)

    def _hash_loaded_rows(self, index: int, rows: slice) -> None:
        tracker, local = self._tracker, self._tracker.shards[index]
        arrays = self._is_stale[index][rows], tracker.versions[index][rows]
        if len(loaded := list_flagged_rows(*arrays, False, rows.start)):
            columns = local.shard.column_start, local.shard.column_count
            hasher = create_row_hasher(local.layout, local.shard.table_index, *columns)
            hash_stored_rows(local.describe_rows(), loaded, hasher, tracker.hashes[index])

    def _finish_range(self, index: int, rows: slice) -> None:
        if index in self._retained:
            self._reset_range(index, rows)
        self._hash_loaded_rows(index, rows)
        self._totals.append(sum_range(self._tracker, index, rows))
        self._unfinished_starts[index].remove(rows.start)
