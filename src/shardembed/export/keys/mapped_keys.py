"""Lookups of keys in the memory-mapped key table of an export."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import list_bucket_ranges
from shardembed.data.batch import SampleBatch, copy_bags, remove_missing_rows
from shardembed.export_format.mapped_tables import MappedTables, TableAddresses, get_row_address
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.key_directory.buckets import (
    ENTRY_START,
    ENTRY_WIDTH,
    NO_ROW,
    WAY_COUNT,
    Buckets,
    find_way,
    select_bucket,
)
from shardembed.numerics.rows import multiply_modulo

PREFETCH_KEY_COUNT = 16


@kernel
def find_mapped_rows(
    tables: TableAddresses,
    bucket_ranges: NDArray[np.int64],
    id_offsets: NDArray[np.int64],
    ids: NDArray[np.int64],
) -> None:
    """Replace keys by rows or NO_ROW. The last of `tables` is the key table.

    `bucket_ranges` has the first bucket and the bucket count of each feature, 0 if it is static.
    """
    multiplier, row_count = tables.row_multipliers[-1], tables.row_counts[-1]
    group, addresses = tables.group_offsets[-2], np.empty(len(ids), np.int64)
    for feature in range(len(bucket_ranges)):
        first_bucket, bucket_count = bucket_ranges[feature]
        start, stop = id_offsets[feature], id_offsets[feature + (bucket_count > 0)]
        for index in range(start, stop):
            bucket = first_bucket + select_bucket(ids[index], bucket_count)
            position = multiply_modulo(bucket, multiplier, row_count)
            addresses[index] = get_row_address(tables, group, position)
        for index in range(start, stop):
            upcoming = addresses[min(index + PREFETCH_KEY_COUNT, stop - 1)]
            simd.prefetch(upcoming)
            simd.prefetch(upcoming + simd.CACHE_LINE_BYTES)
            key, tags = ids[index], addresses[index]
            way = find_way(tags, tags + 4 * ENTRY_START, 4 * ENTRY_WIDTH, key)
            ids[index] = NO_ROW if way < 0 else select_bucket(key, bucket_count) * WAY_COUNT + way


class MappedKeys:
    """`tables` has those of `job`, and then its key table if it has one."""

    def __init__(self, job: Job, tables: MappedTables) -> None:
        self._job, self._tables = job, tables
        self._table_ranges = np.zeros((len(job.tables), 2), np.int64)
        for table_index, buckets in list_bucket_ranges(job).items():
            self._table_ranges[table_index] = buckets.start, len(buckets)
        self._feature_ranges = self._table_ranges[[each.table_index for each in job.features]]

    def resolve_batch(self, batch: SampleBatch) -> SampleBatch:
        """Return `batch` with rows for keys. A key without a row is null."""
        if not (self._job.dynamic_table_indices and batch.sample_count):
            return batch
        batch = copy_bags(batch)
        id_offsets = batch.offsets[:: batch.sample_count].astype(np.int64)
        find_mapped_rows(self._tables.addresses, self._feature_ranges, id_offsets, batch.ids)
        return remove_missing_rows(self._job, batch)

    def find_rows(self, table_index: int, keys: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the row or NO_ROW of each key of a dynamic table."""
        rows, ranges = keys.copy(), self._table_ranges[[table_index]]
        find_mapped_rows(self._tables.addresses, ranges, np.array([0, len(rows)]), rows)
        return rows

    def read_buckets(self, table_index: int, start: int, stop: int) -> Buckets:
        """Return a copy of a non-empty range of a dynamic table's buckets."""
        rows = self._table_ranges[table_index, 0] + np.arange(start, stop)
        return self._tables.copy_rows(len(self._job.tables), rows).view(np.uint32)
