"""Listing and reading ORC files."""

import itertools
from collections.abc import Callable, Collection, Iterable, Iterator

import pyarrow as pa
import pyarrow.orc
import xxhash

from shardembed.data.decoding.columns import get_element_type
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.nested import list_leaf_paths, list_prefixes, select_leaves
from shardembed.data.formats.columnar import ColumnarSource
from shardembed.data.formats.orc_files import open_orc_file
from shardembed.data.formats.orc_list_lengths import (
    count_scan_rows,
    limit_batch_size,
    scan_row_bytes,
)
from shardembed.data.formats.orc_tail import ExtendedFile, OrcTail
from shardembed.data.formats.parquet import (
    count_batch_rows,
    get_batch_bytes,
    select_scanned_columns,
)
from shardembed.data.input_files.handles import ByteRange, InputHandle
from shardembed.errors import InvalidInputError

# The columns with which Hive wraps the rows of a transactional table.
TRANSACTION_COLUMN_NAMES = {"operation", "originalTransaction", "rowId", "row"}
# A batch whose row count follows from the mean row may be this much larger than expected.
MAX_BATCH_FACTOR = 1.5
# Even a batch of one row takes about 1 KiB per column, so this many are concatenated at once.
MERGED_PART_COUNT = 16


def has_timestamps(data_type: pa.DataType) -> bool:
    children = (data_type.field(index).type for index in range(data_type.num_fields))
    return pa.types.is_timestamp(data_type) or any(map(has_timestamps, children))


def iterate_parts(name: str, data_type: pa.DataType) -> Iterator[tuple[str, pa.DataType]]:
    """Divide a column by field as far as that separates its timestamps from its other values.

    Arrow reads them in nanoseconds, and fails on a date such as 9999-12-31.
    """
    element_type = get_element_type(data_type)
    if pa.types.is_struct(element_type) and has_timestamps(element_type):
        for field in element_type:
            yield from iterate_parts(f"{name}.{field.name}", field.type)
    else:
        yield name, data_type


def merge_batches(
    batches: Iterable[pa.RecordBatch],
    max_row_count: int,
    max_bytes: int,
    on_progress: Callable[[], None],
) -> Iterator[pa.RecordBatch]:
    """Concatenate consecutive batches within both limits."""
    parts: list[pa.RecordBatch] = []
    row_count = byte_count = 0
    for batch in batches:
        on_progress()
        batch_bytes = batch.get_total_buffer_size()
        if parts and (
            row_count + len(batch) > max_row_count or byte_count + batch_bytes > max_bytes
        ):
            yield pa.concat_batches(parts)
            parts, row_count, byte_count = [], 0, 0
        parts.append(batch)
        # Only parts of equal length are merged, so that each row is copied a few times at most.
        while len(parts) >= MERGED_PART_COUNT and len(parts[-MERGED_PART_COUNT]) == len(parts[-1]):
            parts[-MERGED_PART_COUNT:] = [pa.concat_batches(parts[-MERGED_PART_COUNT:])]
        row_count, byte_count = row_count + len(batch), byte_count + batch_bytes
    if parts:
        yield pa.concat_batches(parts)


class OrcSource(ColumnarSource):
    def __init__(self, handle: InputHandle) -> None:
        super().__init__(handle)
        with open_orc_file(handle) as file:
            reader = pyarrow.orc.ORCFile(file)
            self.size, self._schema = file.size(), reader.schema
            tail = reader.reader.serialized_file_tail()
        self.checksum, self._tail = xxhash.xxh3_64_intdigest(tail), OrcTail(tail)
        if TRANSACTION_COLUMN_NAMES.issubset(self._schema.names):
            raise InvalidInputError(
                f"{self.url} belongs to a transactional Hive table, whose deletes are not read. "
                "Write a snapshot of the table as plain ORC or Parquet."
            )
        self._paths = list_leaf_paths(self._schema)
        self.group_starts = list(itertools.accumulate(self._tail.stripe_row_counts, initial=0))

    def get_schema(self) -> pa.Schema:
        return self._schema

    def get_column_paths(self) -> list[list[str]]:
        return self._paths

    def find_byte_ranges(self, leaves: list[int]) -> list[ByteRange]:
        return [(0, self.size)]

    def read_rows(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        prefixes = {prefix for leaf in leaves for prefix in list_prefixes(self._paths[leaf])}
        fields = (field for field in self._schema if field.name in prefixes)
        names = [
            name for x in fields for name, _ in iterate_parts(x.name, x.type) if name in prefixes
        ]
        sizes = zip(self._schema.names, self._tail.column_row_bytes, strict=True)
        batch_size = count_batch_rows(sum(size for name, size in sizes if name in prefixes))
        with open_orc_file(self.handle) as file:
            reader = pyarrow.orc.ORCFile(self._hide_unused_timestamps(file, set(names)))

            def read_stripe(stripe: int) -> Iterator[pa.RecordBatch]:
                row_count = stop - self.group_starts[stripe]
                size = self._limit_batch_size(file, stripe, prefixes, row_count, batch_size)
                # Arrow cannot change the size of its batches within a stripe.
                batches = reader.iter_batches(size, [stripe], names)
                if size == batch_size:
                    return iter(batches)
                parts = itertools.islice(batches, -(-row_count // size))
                return merge_batches(parts, batch_size, get_batch_bytes(), self.handle.on_progress)

            stripes = self.find_groups(start, stop)
            row = self.group_starts[stripes.start]
            for batch in itertools.chain.from_iterable(map(read_stripe, stripes)):
                self.handle.on_progress()
                first_row, row = row, row + batch.num_rows
                if row > start:
                    batch = batch[max(0, start - first_row) : stop - first_row]
                    yield RawRows(batch, self.url, max(first_row, start))
                if row >= stop:
                    return

    def _limit_batch_size(
        self, file: pa.NativeFile, stripe: int, names: Collection[str], row_count: int, size: int
    ) -> int:
        """Reduce `size` if the first `row_count` rows of `stripe` have long lists in `names`."""
        tail, column_names = self._tail, self._schema.names
        byte_counts = {
            index: tail.column_row_bytes[index] * self.group_starts[-1]
            for index in tail.list_value_bytes
            if column_names[index] in names
        }
        if not (indices := select_scanned_columns(byte_counts)):
            return size
        value_bytes = {column_names[index]: tail.list_value_bytes[index] for index in indices}
        scan_size = count_scan_rows(size, sum(byte_counts.values()))
        row_count += -row_count % size  # The last batch is decoded completely.
        row_bytes = scan_row_bytes(
            file, tail, stripe, value_bytes, row_count, scan_size, self.handle.on_progress
        )
        if row_bytes is None:
            return size
        return limit_batch_size(row_bytes, size, MAX_BATCH_FACTOR * get_batch_bytes())

    def _hide_unused_timestamps(self, file: pa.NativeFile, names: set[str]) -> pa.NativeFile:
        """A column of `names` that gives only its struct's nulls must not fail on its values."""
        unused_leaves = {
            leaf
            for leaf in self._tail.timestamp_leaves
            if not names.isdisjoint(list_prefixes(self._paths[leaf]))
        }
        if unused_leaves:
            unused_leaves.difference_update(select_leaves(self.used_names, self._paths))
        if not unused_leaves:
            return file
        tail = self._tail.encode_with_integer_leaves(unused_leaves)
        return pa.PythonFile(ExtendedFile(file, tail), "r")
