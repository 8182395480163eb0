"""Listing and reading Parquet files."""

import collections
import itertools
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from numpy.typing import NDArray

from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.nested import list_leaf_paths
from shardembed.data.formats.columnar import MAX_BATCH_ROW_COUNT, ColumnarSource
from shardembed.data.formats.list_lengths import ListScanner, get_chunk_start
from shardembed.data.formats.parquet_schema import find_unsupported_column
from shardembed.data.input_files.handles import ByteRange, InputHandle
from shardembed.data.input_files.input_storage import create_handle
from shardembed.errors import InvalidInputError
from shardembed.outages import is_transient_error
from shardembed.system.linux import read_available_memory

MAGIC = b"PAR1"
TRAILER_BYTES = 8
# Of the decoded values. Each takes at least VALUE_BYTES, however it is encoded.
MAX_BATCH_BYTES = 64 << 20
VALUE_BYTES = 8
MIN_BATCH_BYTES = 2 << 20
# A batch takes up to 4 times its size while it is decoded, and gets a quarter of the free memory.
AVAILABLE_MEMORY_DIVISOR = 4 * 4
# A read lasts longer than one batch, so its unscanned lists get a smaller part of the free memory.
UNSCANNED_MEMORY_DIVISOR = 4 * AVAILABLE_MEMORY_DIVISOR
# The footer does not have the decoded size of strings, so a first batch measures it.
FIRST_STRING_BATCH_ROW_COUNT = 64
# Larger reads are streamed through one buffer per column, so that memory does not grow with them.
MAX_PREBUFFERED_BYTES = 128 << 20
# With little free memory, the limit falls like that of a batch, but not below this size.
MIN_PREBUFFERED_BYTES = 16 << 20
MIN_STREAM_BUFFER_BYTES = 64 << 10
# A loader cannot buffer several such extents, so Arrow decodes their columns in parallel instead.
MIN_THREADED_ROW_COUNT = 65536
# Reading a shorter gap between two column chunks is cheaper than another request. Gaps that are
# read are hashed too, so this value is part of the content checksums in commits.
MAX_HASHED_GAP_BYTES = 256 << 10


class ParquetLayout(NamedTuple):
    """All that a plan for reading the columns of a file depends on."""

    # `ParquetSchema.equals` ignores the names above a leaf, and all lists call theirs "element".
    column_paths: list[list[str]]
    parquet_schema: pq.ParquetSchema
    arrow_schema: pa.Schema


class ParquetSource(ColumnarSource):
    """The footer of a Parquet file. The file is open only during a read."""

    int96_unit = "ns"  # It overflows outside the years 1678 to 2261.

    def __init__(self, url: str, handle: InputHandle | None = None) -> None:
        super().__init__(handle or create_handle(url))
        with self.handle.open_file() as file:
            self.size = file.size()
            self.footer = footer = self.read_footer(file)
        self.checksum = xxhash.xxh3_64_intdigest(footer)
        self.metadata = parse_footer(url, footer)
        # `metadata.schema` creates a reference cycle, which retains the footer until a full garbage
        # collection.
        self.parquet_schema = pq.ParquetSchema(self.metadata)
        schema = self.parquet_schema.to_arrow_schema()
        self.layout = ParquetLayout(list_leaf_paths(schema), self.parquet_schema, schema)
        groups = [self.metadata.row_group(index) for index in range(self.metadata.num_row_groups)]
        self.group_starts = list(
            itertools.accumulate((group.num_rows for group in groups), initial=0)
        )
        self.group_byte_counts = [group.total_byte_size for group in groups]
        # Filled by `page_decoder`, and shared by the copies of this object.
        self.chunk_tables: list[NDArray | None] = []

    def read_footer(self, file: pa.NativeFile) -> bytes:
        trailer = file.read_at(TRAILER_BYTES, max(0, self.size - TRAILER_BYTES))
        length = int.from_bytes(trailer[:4], "little") + TRAILER_BYTES
        if trailer[4:] != MAGIC or length > self.size:
            raise InvalidInputError(
                f"{self.url} does not end with a Parquet footer. It is truncated or encrypted, or "
                'has another format: set data.format to "csv" or "tsv" for text. If it is not '
                'input, exclude it with a pattern such as "*.parquet".'
            )
        return file.read_at(length, self.size - length)

    def get_column_paths(self) -> list[list[str]]:
        return self.layout.column_paths

    def get_schema(self) -> pa.Schema:
        return self.layout.arrow_schema

    def find_byte_ranges(self, leaves: list[int]) -> list[ByteRange]:
        """Return ranges of the file that include all column chunks of `leaves`."""
        if self.size <= MAX_HASHED_GAP_BYTES or len(leaves) == self.metadata.num_columns:
            return [(0, self.size)]
        return merge_ranges(
            [(0, 0), *self.iterate_chunks(leaves, range(self.metadata.num_row_groups))]
        )

    def iterate_chunks(self, leaves: list[int], groups: Iterable[int]) -> Iterator[ByteRange]:
        for group in map(self.metadata.row_group, groups):
            for chunk in map(group.column, leaves):
                start = get_chunk_start(chunk)
                yield start, min(start + chunk.total_compressed_size, self.size)

    def open_chunks(self, leaves: list[int], groups: Iterable[int]) -> pa.NativeFile:
        """Open the file to read these column chunks completely."""
        return self.handle.open_file(lambda: merge_ranges(self.iterate_chunks(leaves, groups)))

    def rename_columns(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        """Give a batch that Arrow has read the names of `layout`."""
        return batch

    def read_rows(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        """Yield rows `start` to `stop` of leaf columns, decoding only their row groups."""
        try:
            yield from self.iterate_batches(leaves, start, stop, uses_threads)
        except (OSError, pa.ArrowException) as error:
            if is_transient_error(error):
                raise
            self.check_columns(leaves, start, stop)
            raise

    def check_columns(self, leaves: list[int], start: int, stop: int) -> None:
        """Read each column by itself, since Arrow's errors do not name one."""
        for leaf in leaves:
            try:
                collections.deque(self.iterate_batches([leaf], start, stop, False), maxlen=0)
            except (OSError, pa.ArrowException) as error:
                if is_transient_error(error):
                    raise
                raise InvalidInputError(
                    f"Cannot read {self.url}, column {self.parquet_schema.column(leaf).path!r}: "
                    f"{str(error).rstrip('.')}. The file is corrupt, or Arrow does not support how "
                    "this column was written: write it again with another encoding or library."
                ) from None

    def estimate_row_bytes(self, leaves: list[int], groups: Iterable[int]) -> float:
        """Return the mean size of a decoded row, in the row group in which it is the largest."""

        def estimate_group(group: pq.RowGroupMetaData) -> float:
            chunks = map(group.column, leaves)
            sizes = (max(VALUE_BYTES * x.num_values, x.total_uncompressed_size) for x in chunks)
            return sum(sizes) / max(1, group.num_rows)

        return max(map(estimate_group, map(self.metadata.row_group, groups)))

    def has_strings(self, leaves: list[int]) -> bool:
        return any("BYTE_ARRAY" in self.parquet_schema.column(x).physical_type for x in leaves)

    def select_scanned_leaves(self, leaves: list[int], groups: range) -> list[int]:
        metadata = list(map(self.metadata.row_group, groups))
        byte_counts = {
            leaf: VALUE_BYTES * sum(group.column(leaf).num_values for group in metadata)
            for leaf in leaves
            if self.parquet_schema.column(leaf).max_repetition_level
        }
        return select_scanned_columns(byte_counts)

    def iterate_batches(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        groups = self.find_groups(start, stop)
        row = group_start = self.group_starts[groups.start]
        row_count = self.group_starts[groups.stop] - row
        byte_count = max(1, sum(self.group_byte_counts[groups.start : groups.stop]))
        row_bytes = self.estimate_row_bytes(leaves, groups)
        max_size = batch_size = min(stop - row, count_batch_rows(row_bytes))
        if self.has_strings(leaves):
            batch_size = min(max_size, FIRST_STRING_BATCH_ROW_COUNT)
        buffer_bytes = compute_stream_buffer_bytes(byte_count, len(leaves))
        with self.open_chunks(leaves, () if buffer_bytes else groups) as file:
            reader = self.create_arrow_reader(file, buffer_bytes)
            uses_threads &= row_count >= MIN_THREADED_ROW_COUNT
            scanned_leaves = self.select_scanned_leaves(leaves, groups)
            scanner = ListScanner(file, self.metadata, groups, scanned_leaves)

            def limit_size(size: int) -> int:
                if not scanned_leaves:
                    return size
                return scanner.count_rows(row - group_start, size, get_batch_bytes() // VALUE_BYTES)

            for batch in reader.iter_batches(limit_size(batch_size), groups, leaves, uses_threads):
                measured_bytes = batch.get_total_buffer_size() / max(1, batch.num_rows)
                self.handle.on_progress()
                first_row, row = row, row + batch.num_rows
                if row > start:
                    if first_row < start or row > stop:
                        batch = batch[max(0, start - first_row) : stop - first_row]
                    yield RawRows(self.rename_columns(batch), self.url, max(first_row, start))
                if row >= stop:
                    return
                reader.set_batch_size(limit_size(min(max_size, count_batch_rows(measured_bytes))))
        raise pa.ArrowInvalid(f"the data ends at row {row}, before the end in the footer.")

    def create_arrow_reader(self, file: pa.NativeFile, buffer_bytes: int = 0) -> pq.ParquetReader:
        reader = pq.ParquetReader()
        reader.open(
            file,
            metadata=self.metadata,
            buffer_size=buffer_bytes,
            pre_buffer=not buffer_bytes and self.filesystem.type_name not in ("local", "s3"),
            page_checksum_verification=True,
            coerce_int96_timestamp_unit=self.int96_unit,
            arrow_extensions_enabled=True,  # Distinguishes UUIDs from other 16-byte values.
        )
        return reader


def get_batch_bytes() -> int:
    available_bytes = read_available_memory() // AVAILABLE_MEMORY_DIVISOR
    return min(MAX_BATCH_BYTES, max(MIN_BATCH_BYTES, available_bytes))


def select_scanned_columns(byte_counts: Mapping[int, float]) -> list[int]:
    """Return the largest list columns, so that the host has memory for all other lists."""
    if sum(byte_counts.values()) <= MIN_BATCH_BYTES:
        return []
    max_bytes = max(get_batch_bytes(), read_available_memory() // UNSCANNED_MEMORY_DIVISOR)
    ordered = sorted(byte_counts, key=byte_counts.__getitem__)
    sums = itertools.accumulate(byte_counts[column] for column in ordered)
    return [column for column, total in zip(ordered, sums, strict=True) if total > max_bytes]


def compute_stream_buffer_bytes(read_bytes: int, leaf_count: int) -> int:
    """Return the buffer size per column, or 0 if a read of `read_bytes` is buffered completely."""
    max_bytes = MIN_PREBUFFERED_BYTES
    if read_bytes > max_bytes:
        max_bytes = max(max_bytes, MAX_PREBUFFERED_BYTES * get_batch_bytes() // MAX_BATCH_BYTES)
    if read_bytes <= min(max_bytes, MAX_PREBUFFERED_BYTES):
        return 0
    total_bytes = min(MAX_BATCH_BYTES // 2, max_bytes // 4)
    return max(MIN_STREAM_BUFFER_BYTES, total_bytes // max(1, leaf_count))


def count_batch_rows(row_bytes: float) -> int:
    if MAX_BATCH_ROW_COUNT * row_bytes <= MIN_BATCH_BYTES:
        return MAX_BATCH_ROW_COUNT
    return max(1, min(MAX_BATCH_ROW_COUNT, int(get_batch_bytes() / row_bytes)))


def merge_ranges(ranges: Iterable[ByteRange]) -> list[ByteRange]:
    merged: list[ByteRange] = []
    for start, stop in ranges:
        if merged and 0 <= start - merged[-1][1] <= MAX_HASHED_GAP_BYTES:
            start = merged.pop()[0]
        merged.append((start, stop))
    return merged


def parse_footer(url: str, footer: bytes) -> pq.FileMetaData:
    try:
        # `pq.read_metadata` also indexes the columns in Python, which takes twice as long again.
        reader = pq.ParquetReader()
        reader.open(pa.BufferReader(footer), arrow_extensions_enabled=True)
        return reader.metadata
    except (OSError, pa.ArrowException) as error:
        if (name := find_unsupported_column(footer)) is None:
            raise
        raise InvalidInputError(
            f"Cannot read {url}, column {name!r}: {str(error).rstrip('.')}. Arrow needs the type "
            "of every column, even of an unused one. Write the file without that column, or with "
            "another library."
        ) from None
