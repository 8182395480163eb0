"""Carries the keys of dynamic tables from a warm start into a job's key table."""

import itertools
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job, TableConfig
from shardembed.config.tables import (
    KEY_TABLE_NAME,
    TableLayout,
    build_table_layouts,
    list_bucket_ranges,
)
from shardembed.export_format.index import ExportIndex
from shardembed.export_format.reader import TableReader
from shardembed.export_format.rows import (
    Region,
    RowChunk,
    get_table_region,
    list_region_rows,
    select_rows,
)
from shardembed.numerics.key_directory.buckets import (
    COUNTER_START,
    ENTRY_START,
    ENTRY_WIDTH,
    NO_ROW,
    USAGE_START,
    WAY_COUNT,
    Buckets,
)
from shardembed.numerics.key_directory.warm_start import list_source_buckets, load_buckets
from shardembed.system.threads import MAX_LAZY_THREAD_COUNT, map_lazily

BLOCK_BUCKET_COUNT = 2048
# The temporary arrays of the thread that rebuilds a block.
BLOCK_BYTES_PER_BUCKET = 16 * 2**10


class TableMatch(NamedTuple):
    table: TableConfig
    buckets: range  # Its rows in the job's key table.
    stored_buckets: range


class RebuiltTable(NamedTuple):
    buckets: Buckets
    target_rows: NDArray[np.int64]  # Of each stored row, or NO_ROW if it is not loaded.


class RangeMap:
    """Moves each of the disjoint `ranges` of rows to its element of `starts`."""

    def __init__(self, ranges: Sequence[range], starts: Sequence[int]) -> None:
        entries = sorted((x.start, x.stop, start) for x, start in zip(ranges, starts, strict=True))
        self._firsts, self._stops, self._starts = np.array([(-1, -1, 0), *entries]).T.copy()

    def map_rows(self, rows: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return NO_ROW for a row outside the ranges."""
        indices = self._firsts.searchsorted(rows, "right") - 1
        moved = rows - self._firsts[indices] + self._starts[indices]
        return np.where(rows < self._stops[indices], moved, NO_ROW)


def build_range_map(matches: Sequence[TableMatch]) -> RangeMap:
    return RangeMap(
        [each.stored_buckets for each in matches], [each.buckets.start for each in matches]
    )


def has_same_seeded_values(layout: TableLayout, stored: TableLayout) -> bool:
    fields = ("initializer", "initializer_scale", "initializer_key", "is_block16")
    return all(getattr(layout, name) == getattr(stored, name) for name in fields)


def match_tables(job: Job, index: ExportIndex) -> tuple[list[TableMatch], dict[int, TableMatch]]:
    """Return the continued tables, and the rebuilt ones by table index. See `KeyTransfer`."""
    continued, changed, layouts = [], {}, build_table_layouts(job, 0)
    stored_ranges = list_bucket_ranges(index.job)
    stored_indices = {index.job.tables[each].name: each for each in stored_ranges}
    for table_index, buckets in list_bucket_ranges(job).items():
        table = job.tables[table_index]
        if (stored_index := stored_indices.get(table.name)) is None:
            continue
        stored = index.job.tables[stored_index]
        is_same = (table.row_count, table.ttl_steps) == (stored.row_count, stored.ttl_steps)
        # An expired key stays until its bucket's sweep, as in an uninterrupted job.
        table = replace(table, ttl_steps=0) if is_same else table
        match = TableMatch(table, buckets, stored_ranges[stored_index])
        if is_same and has_same_seeded_values(layouts[table_index], index.tables[stored_index]):
            continued.append(match)
        else:
            changed[table_index] = match
    return continued, changed


def count_frozen_steps(job: Job, index: ExportIndex) -> tuple[int, ...]:
    """Return `TrainingProgress.frozen_step_counts` of a job that starts from `index`."""
    progress, tables = index.progress, index.job.tables
    stored_counts = progress.frozen_step_counts or (0,) * len(tables)
    counts_by_name = {
        table.name: count + progress.step * table.frozen
        for table, count in zip(tables, stored_counts, strict=True)
        if table.dynamic
    }
    counts = tuple(counts_by_name.get(table.name, 0) for table in job.tables)
    return counts if any(counts) else ()


def compute_rebuild_bytes(job: Job, index: ExportIndex) -> int:
    """Return the memory that each host needs beside its shards to load the keys of `index`."""
    if not (matches := match_tables(job, index)[1].values()):
        return 0
    stored_count = sum(len(match.stored_buckets) for match in matches)
    bucket_count = sum(len(match.buckets) for match in matches)
    block_count = min(max(stored_count, bucket_count), MAX_LAZY_THREAD_COUNT * BLOCK_BUCKET_COUNT)
    return (
        stored_count * (4 * index.tables[len(index.job.tables)].width + 8 * WAY_COUNT)
        + bucket_count * 4 * build_table_layouts(job, 0)[len(job.tables)].width
        + block_count * BLOCK_BYTES_PER_BUCKET
    )


class KeyTransfer:
    """A table is *continued* if its capacity, TTL and seeded values are unchanged.

    Each host then copies its own buckets, and loads rows as it does for a static table. Any other
    table is *rebuilt*: each host reads all its buckets to find the row of each key. Thread-safe.
    """

    def __init__(
        self,
        job: Job,
        layouts: Sequence[TableLayout],
        index: ExportIndex,
        readers: dict[str, TableReader],
    ) -> None:
        self._layouts, self._key_index, self._readers = layouts, len(job.tables), readers
        self._continued, self._changed = match_tables(job, index)
        self._rebuilt: dict[int, RebuiltTable] = {}
        self._lock = threading.Lock()
        self._continued_map = build_range_map(self._continued)
        self._counter_map = build_range_map(
            [each for each in self._continued if each.table.admission_threshold > 1]
        )
        frozen = [x for i, x in list_bucket_ranges(index.job).items() if index.job.tables[i].frozen]
        self._frozen_map = RangeMap(frozen, [each.start for each in frozen])
        self._stored_step_count = index.progress.step
        step_count = index.progress.clock_offset + index.progress.step
        self.clock_offset = step_count if self._continued or self._changed else 0
        self.frozen_step_counts = count_frozen_steps(job, index)

    def is_rebuilt(self, table_index: int) -> bool:
        return table_index in self._changed

    def map_rows(self, table_index: int, stored_rows: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the row of a rebuilt table that continues each of `stored_rows`, or NO_ROW."""
        self.rebuild_tables()
        return self._rebuilt[table_index].target_rows[stored_rows]

    def rebuild_tables(self, on_progress: Callable[[], None] = lambda: None) -> None:
        """Other methods call it when they need it. Only the first call has any work."""
        with self._lock:
            if len(self._rebuilt) == len(self._changed):
                return
            reader = self._readers[KEY_TABLE_NAME]
            stored_ranges = [match.stored_buckets for match in self._changed.values()]
            starts = np.cumsum([0, *map(len, stored_ranges)])
            range_map = RangeMap(stored_ranges, starts[:-1].tolist())
            source = np.empty((starts[-1], reader.layout.width), np.uint32)
            for row_ids, words in map_lazily(self._read_buckets, reader.iterate_block_ranges()):
                rows = range_map.map_rows(row_ids)
                source[rows[rows != NO_ROW]] = words[rows != NO_ROW]
                on_progress()
            self._rebuilt = {
                table_index: self._rebuild_table(match, buckets, on_progress)
                for (table_index, match), buckets in zip(
                    self._changed.items(), np.split(source, starts[1:-1]), strict=True
                )
            }

    def iterate_chunks(self, region: Region) -> Iterator[RowChunk]:
        """Yield the buckets of `region`, if it belongs to the key table."""
        layout = self._layouts[region.table_index]
        if layout.name != KEY_TABLE_NAME:
            return
        if self._continued:
            ranges = self._readers[KEY_TABLE_NAME].iterate_block_ranges()
            chunks = map_lazily(lambda bounds: self._continue_buckets(region, bounds), ranges)
            yield from (chunk for chunk in chunks if chunk is not None)
        self.rebuild_tables()
        own_rows = np.sort(list_region_rows(region, layout))
        for table_index, match in self._changed.items():
            row_ids = own_rows[
                slice(*own_rows.searchsorted([match.buckets.start, match.buckets.stop]))
            ]
            for start in range(0, len(row_ids), BLOCK_BUCKET_COUNT):
                block = row_ids[start : start + BLOCK_BUCKET_COUNT]
                words = self._rebuilt[table_index].buckets[block - match.buckets.start]
                yield self._build_chunk(block, words)

    def load_selected_buckets(self, rows: NDArray[np.int64], words: Buckets) -> None:
        """Write `rows` of the key table to `words`. The memory does not depend on the capacity."""
        if not (self._continued or self._changed):  # The export may have no key table.
            return
        region = get_table_region(self._key_index, self._layouts[self._key_index])
        ranges = list(self._readers[KEY_TABLE_NAME].iterate_block_ranges())
        for bounds in ranges if self._continued else ():
            if chunk := self._continue_buckets(region, bounds):
                is_selected = np.isin(chunk.row_ids, rows)
                words[chunk.row_ids[is_selected]] = chunk.weights[is_selected].view(np.uint32)
        targets, source_rows = [], []
        for match, row in itertools.product(self._changed.values(), np.unique(rows).tolist()):
            if row in match.buckets:
                bucket = row - match.buckets.start
                counts = (len(match.buckets), len(match.stored_buckets))
                stored = list_source_buckets(range(bucket, bucket + 1), *counts)
                targets.append((match, row, match.stored_buckets[stored.start : stored.stop]))
                source_rows += targets[-1][-1]
        if not targets:
            return
        source_ids = np.unique(source_rows)
        source = np.empty((len(source_ids), self._readers[KEY_TABLE_NAME].layout.width), np.uint32)
        for row_ids, block in map_lazily(self._read_buckets, ranges):
            is_selected = np.isin(row_ids, source_ids)
            source[source_ids.searchsorted(row_ids[is_selected])] = block[is_selected]
        for match, row, stored in targets:
            arrays = (source[source_ids.searchsorted(stored)], words[row : row + 1])
            position = (len(match.stored_buckets), row - match.buckets.start)
            load_buckets(*arrays, self.clock_offset, match.table, *position)

    def _read_buckets(self, bounds: tuple[int, int]) -> tuple[NDArray[np.int64], Buckets]:
        """A frozen table records no use, so its timestamps advance by the steps of that job."""
        reader = self._readers[KEY_TABLE_NAME]
        values = reader.read_range(*bounds, 0, reader.layout.width, allows_view=True)
        row_ids, words = reader.get_row_ids(*bounds), values.view(np.uint32)
        if (is_frozen := self._frozen_map.map_rows(row_ids) != NO_ROW).any():
            words = words.copy()
            timestamps = words[:, ENTRY_START + ENTRY_WIDTH - 1 : COUNTER_START : ENTRY_WIDTH]
            timestamps[is_frozen[:, None] & (timestamps > 0)] += self._stored_step_count
        return row_ids, words

    def _build_chunk(self, row_ids: NDArray[np.int64], words: Buckets) -> RowChunk:
        """Omit the empty buckets, which have their seeded value."""
        is_used = words.any(axis=1)
        state = np.empty((int(is_used.sum()), 0), np.float32)
        return RowChunk(
            self._key_index, 0, row_ids[is_used], words[is_used].view(np.float32), state
        )

    def _continue_buckets(self, region: Region, bounds: tuple[int, int]) -> RowChunk | None:
        layout, reader = self._layouts[self._key_index], self._readers[KEY_TABLE_NAME]
        stored_ids = reader.get_row_ids(*bounds)
        row_ids = self._continued_map.map_rows(stored_ids)
        keeps_counters = self._counter_map.map_rows(stored_ids) != NO_ROW
        if not (is_selected := select_rows(region, layout, row_ids)).any():
            return None
        stored = self._read_buckets(bounds)[1][is_selected, : layout.width]
        words = np.zeros((len(stored), layout.width), np.uint32)
        words[:, : stored.shape[1]] = stored
        words[:, USAGE_START:ENTRY_START] = words[~keeps_counters[is_selected], COUNTER_START:] = 0
        return self._build_chunk(row_ids[is_selected], words)

    def _rebuild_table(
        self, match: TableMatch, source: Buckets, on_progress: Callable[[], None]
    ) -> RebuiltTable:
        bucket_count, width = len(match.buckets), self._layouts[self._key_index].width
        buckets = np.empty((bucket_count, width), np.uint32)
        target_rows = np.full(len(source) * WAY_COUNT, NO_ROW)
        block_size = max(
            1, min(BLOCK_BUCKET_COUNT, BLOCK_BUCKET_COUNT * bucket_count // len(source))
        )

        def load_block(start: int) -> None:
            block = range(start, min(start + block_size, bucket_count))
            stored = list_source_buckets(block, bucket_count, len(source))
            arrays = (source[stored.start : stored.stop], buckets[start : block.stop])
            source_rows = load_buckets(*arrays, self.clock_offset, match.table, len(source), start)
            rows = np.flatnonzero(source_rows != NO_ROW)
            target_rows[source_rows[rows]] = rows + start * WAY_COUNT

        for _ in map_lazily(load_block, range(0, bucket_count, block_size)):
            on_progress()
        return RebuiltTable(buckets, target_rows)
