"""The key directories of the reference's dynamic tables."""

from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout, list_bucket_ranges
from shardembed.data.batch import SampleBatch, copy_bags, remove_missing_rows
from shardembed.export_format.rows import RowChunk
from shardembed.numerics.key_directory.buckets import (
    TableUsage,
    create_bucket_flags,
    create_buckets,
    find_rows,
    get_usage,
    select_buckets,
)
from shardembed.numerics.key_directory.resolution import resolve_step


class KeyDirectories:
    """The rows of the table `__keys__`. Buckets that no key has reached use no memory."""

    def __init__(self, job: Job, layout: TableLayout, executor: Executor) -> None:
        self._job, self._executor = job, executor
        self._words = create_buckets(layout.row_count, layout.width)
        self._is_used = create_bucket_flags(layout.row_count)
        ranges = {index: slice(x.start, x.stop) for index, x in list_bucket_ranges(job).items()}
        self.buckets = {index: self._words[rows] for index, rows in ranges.items()}
        self._table_flags = {index: self._is_used[rows] for index, rows in ranges.items()}

    def resolve_step(
        self, batch: SampleBatch, clock: int, frozen_step_counts: tuple[int, ...]
    ) -> tuple[SampleBatch, dict[int, NDArray[np.int64]]]:
        """Return `batch` with rows for keys, and the rows to reset after its update, by table."""
        reset_rows = {}

        def resolve_keys(table_index: int, keys: NDArray[np.int64]) -> NDArray[np.int64]:
            buckets, table = self.buckets[table_index], self._job.tables[table_index]
            is_used = self._table_flags[table_index]
            is_used[select_buckets(keys, len(buckets))] = True
            count = frozen_step_counts[table_index] if frozen_step_counts else 0
            rows, reset_rows[table_index] = resolve_step(
                buckets, table, keys, clock, is_used, count
            )
            return rows

        return self._replace_keys(batch, resolve_keys), reset_rows

    def find_rows(self, batch: SampleBatch) -> SampleBatch:
        """Return `batch` with rows for keys, without a change of any directory."""
        return self._replace_keys(batch, lambda i, keys: find_rows(self.buckets[i], keys))

    def _replace_keys(
        self, batch: SampleBatch, find: Callable[[int, NDArray[np.int64]], NDArray[np.int64]]
    ) -> SampleBatch:
        """`find` receives a table's index and the keys of all its features."""
        batch, table_indices = copy_bags(batch), [each.table_index for each in self._job.features]
        first_features = np.searchsorted(table_indices, range(len(self._job.tables) + 1))
        bounds = batch.offsets[first_features * batch.sample_count]

        def replace_table_keys(table_index: int) -> None:
            keys = batch.ids[bounds[table_index] : bounds[table_index + 1]]
            keys[:] = find(table_index, keys)

        list(self._executor.map(replace_table_keys, self.buckets))
        return remove_missing_rows(self._job, batch)

    def list_usages(self) -> list[TableUsage]:
        return [get_usage(self.buckets[index][flags]) for index, flags in self._table_flags.items()]

    def write_chunk(self, chunk: RowChunk) -> None:
        self._words[chunk.row_ids] = chunk.weights.view(np.uint32)
        self._is_used[chunk.row_ids] = True

    def get_chunk(self) -> RowChunk:
        """Return a copy of the buckets that were ever used."""
        row_ids = np.flatnonzero(self._is_used)
        row_ids = row_ids[self._words[row_ids].any(axis=1)]
        words, state = self._words[row_ids], np.empty((len(row_ids), 0), np.float32)
        return RowChunk(len(self._job.tables), 0, row_ids, words.view(np.float32), state)
