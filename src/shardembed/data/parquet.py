"""Listing and reading Parquet files."""

import bisect
import collections
import copy
import functools
import itertools
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from numpy.typing import NDArray

from shardembed.data import nested
from shardembed.data.decode import RawRows
from shardembed.data.files import InputFile, create_changed_file_error
from shardembed.data.handles import ByteRange, InputHandle
from shardembed.data.input_storage import create_handle
from shardembed.data.parquet_schema import find_unsupported_column
from shardembed.data.partitions import select_path_constants
from shardembed.errors import InvalidInputError
from shardembed.outages import is_outage

MAGIC = b"PAR1"
TRAILER_BYTES = 8
# Smaller row groups are merged into one extent, because each extent has a fixed cost per column.
MIN_EXTENT_ROW_COUNT = 4096
MAX_BATCH_ROW_COUNT = 8192
MAX_BATCH_BYTES = 64 << 20
# Larger reads are streamed through one buffer per column, so that memory does not grow with them.
MAX_PREBUFFERED_BYTES = 128 << 20
MIN_STREAM_BUFFER_BYTES = 64 << 10
# A loader cannot buffer several such extents, so Arrow decodes their columns in parallel instead.
MIN_THREADED_ROW_COUNT = 65536
# The extents of a shuffle window may be in different files.
CACHED_FOOTER_COUNT = 8
HASH_READ_BYTES = 8 << 20
# Reading a shorter gap between two column chunks is cheaper than another request. Gaps that are
# read are hashed too, so this value is part of the content checksums in commits.
MAX_HASHED_GAP_BYTES = 256 << 10


class ParquetLayout(NamedTuple):
    """All that a plan for reading the columns of a file depends on."""

    # `ParquetSchema.equals` ignores the names above a leaf, and all lists call theirs "element".
    column_paths: list[list[str]]
    parquet_schema: pq.ParquetSchema
    arrow_schema: pa.Schema


class ParquetSource:
    """The footer of a Parquet file. The file is open only during a read."""

    def __init__(self, url: str, handle: InputHandle | None = None) -> None:
        self.url = url
        self.handle = handle or create_handle(url)
        self.filesystem, self.path = self.handle.filesystem, self.handle.path
        with self.handle.open_file() as file:
            self.size = file.size()
            self.footer = footer = self.read_footer(file)
        self.checksum = xxhash.xxh3_64_intdigest(footer)
        self.metadata = parse_footer(url, footer)
        # `metadata.schema` creates a reference cycle, which retains the footer until a full garbage
        # collection.
        self.parquet_schema = pq.ParquetSchema(self.metadata)
        self.layout = ParquetLayout(
            self.create_arrow_reader(pa.BufferReader(b"")).column_paths,
            self.parquet_schema,
            self.parquet_schema.to_arrow_schema(),
        )
        groups = [self.metadata.row_group(index) for index in range(self.metadata.num_row_groups)]
        self.group_starts = list(
            itertools.accumulate((group.num_rows for group in groups), initial=0)
        )
        self.group_byte_counts = [group.total_byte_size for group in groups]
        # Filled by `data.page_decoder`, and shared by the copies of this object.
        self.chunk_tables: list[NDArray | None] = []
        # Set if the file's table deletes rows or its filter excludes some.
        self.selected_rows: NDArray[np.bool_] | None = None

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

    def get_schema(self) -> pa.Schema:
        return self.layout.arrow_schema

    def get_extent_row_counts(self) -> list[int]:
        row_counts = []
        start = 0
        for stop in self.group_starts:
            if stop - start >= MIN_EXTENT_ROW_COUNT or start < stop == self.group_starts[-1]:
                row_counts.append(stop - start)
                start = stop
        return row_counts

    def hash_content(self, selector: "LeafSelector") -> int:
        """Return a checksum of the selected columns' bytes. The footer does not determine them."""
        checksum = xxhash.xxh3_64()
        with self.handle.open_file() as file:
            for start, stop in self.find_byte_ranges(selector.select_leaves(self)):
                for offset in range(start, stop, HASH_READ_BYTES):
                    checksum.update(file.read_at(min(HASH_READ_BYTES, stop - offset), offset))
                    self.handle.on_progress()
        return checksum.intdigest()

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
                offsets = (chunk.dictionary_page_offset or 0, chunk.data_page_offset)
                start = min((offset for offset in offsets if offset > 0), default=0)
                yield start, min(start + chunk.total_compressed_size, self.size)

    def open_chunks(self, leaves: list[int], groups: Iterable[int]) -> pa.NativeFile:
        """Open the file to read these column chunks completely."""
        return self.handle.open_file(lambda: merge_ranges(self.iterate_chunks(leaves, groups)))

    def select_missing_names(self, names: Collection[str]) -> list[str]:
        if not (names := [name for name in names if name not in self._stored_names]):
            return []
        return [name for name in names if nested.get_vector_name(name) not in self._stored_names]

    @functools.cached_property
    def _stored_names(self) -> set[str]:
        return set(
            itertools.chain.from_iterable(map(nested.list_prefixes, self.layout.column_paths))
        )

    def find_constants(self, names: Collection[str], defaults: Mapping[str, Any]) -> dict[str, Any]:
        """Return the value of each of `names` that the file lacks, if it has a known one."""
        values = select_path_constants(self.path, names, defaults)
        return {name: values[name] for name in self.select_missing_names(values)}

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
            if is_outage(error):
                raise
            self.check_columns(leaves, start, stop)
            raise

    def check_columns(self, leaves: list[int], start: int, stop: int) -> None:
        """Read each column by itself, since Arrow's errors do not name one."""
        for leaf in leaves:
            try:
                collections.deque(self.iterate_batches([leaf], start, stop, False), maxlen=0)
            except (OSError, pa.ArrowException) as error:
                if is_outage(error):
                    raise
                raise InvalidInputError(
                    f"Cannot read {self.url}, column {self.parquet_schema.column(leaf).path!r}: "
                    f"{str(error).rstrip('.')}. The file is corrupt, or Arrow does not support how "
                    "this column was written: write it again with another encoding or library."
                ) from None

    def iterate_batches(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        groups = self.find_groups(start, stop)
        row = self.group_starts[groups.start]
        row_count = self.group_starts[groups.stop] - row
        byte_count = max(1, sum(self.group_byte_counts[groups.start : groups.stop]))
        batch_size = min(MAX_BATCH_ROW_COUNT, stop - row, MAX_BATCH_BYTES * row_count // byte_count)
        is_streamed = byte_count > MAX_PREBUFFERED_BYTES
        buffer_bytes = max(MIN_STREAM_BUFFER_BYTES, MAX_BATCH_BYTES // 2 // max(1, len(leaves)))
        with self.open_chunks(leaves, () if is_streamed else groups) as file:
            reader = self.create_arrow_reader(file, buffer_bytes if is_streamed else 0)
            uses_threads &= row_count >= MIN_THREADED_ROW_COUNT
            for batch in reader.iter_batches(max(1, batch_size), groups, leaves, uses_threads):
                self.handle.on_progress()
                first_row, row = row, row + batch.num_rows
                if row > start:
                    if first_row < start or row > stop:
                        batch = batch[max(0, start - first_row) : stop - first_row]
                    yield RawRows(self.rename_columns(batch), self.url, max(first_row, start))
                if row >= stop:
                    return
        raise pa.ArrowInvalid(f"the data ends at row {row}, before the end in the footer.")

    def find_groups(self, start: int, stop: int) -> range:
        first = bisect.bisect_right(self.group_starts, start) - 1
        return range(first, bisect.bisect_left(self.group_starts, stop))

    def create_arrow_reader(self, file: pa.NativeFile, buffer_bytes: int = 0) -> pq.ParquetReader:
        reader = pq.ParquetReader()
        reader.open(
            file,
            metadata=self.metadata,
            buffer_size=buffer_bytes,
            pre_buffer=not buffer_bytes and self.filesystem.type_name not in ("local", "s3"),
            page_checksum_verification=True,
            arrow_extensions_enabled=True,  # Distinguishes UUIDs from other 16-byte values.
        )
        return reader


def merge_ranges(ranges: Iterable[ByteRange]) -> list[ByteRange]:
    merged: list[ByteRange] = []
    for start, stop in ranges:
        if merged and 0 <= start - merged[-1][1] <= MAX_HASHED_GAP_BYTES:
            start = merged.pop()[0]
        merged.append((start, stop))
    return merged


def parse_footer(url: str, footer: bytes) -> pq.FileMetaData:
    try:
        return pq.read_metadata(pa.BufferReader(footer))
    except (OSError, pa.ArrowException) as error:
        if (name := find_unsupported_column(footer)) is None:
            raise
        raise InvalidInputError(
            f"Cannot read {url}, column {name!r}: {str(error).rstrip('.')}. Arrow needs the type "
            "of every column, even of an unused one. Write the file without that column, or with "
            "another library."
        ) from None


class LeafSelector:
    """Finds the leaf indices of columns, once for consecutive files of the same paths."""

    def __init__(self, column_names: list[str]) -> None:
        self.column_names = set(column_names)
        self.cached: tuple[list[list[str]], list[int]] | None = None

    def select_leaves(self, source: ParquetSource) -> list[int]:
        cached = self.cached  # Other threads may replace it.
        paths = source.layout.column_paths
        if cached is None or cached[0] != paths:
            self.cached = cached = (paths, nested.select_leaves(self.column_names, paths))
        return cached[1]


class ParquetFileCache:
    """The footers of recently read files, with the leaf indices of the job's columns."""

    def __init__(self, column_names: list[str]) -> None:
        self.leaf_selector = LeafSelector(column_names)
        self.footers: dict[tuple[str, int, int], tuple[ParquetSource, list[int]]] = {}

    def open_file(
        self,
        handle: InputHandle,
        file: InputFile,
        open_source: Callable[[InputHandle, int], ParquetSource],
    ) -> tuple[ParquetSource, list[int]]:
        """Raise InvalidInputError if the footer of `handle` is not that of the listed `file`."""
        key = (handle.url, handle.change_time, file.pattern_index)
        if (cached := self.footers.pop(key, None)) is None:
            source = open_source(handle, file.row_count)
            cached = (source, self.leaf_selector.select_leaves(source))
        if (cached[0].size, cached[0].checksum) != (file.size, file.checksum):
            raise create_changed_file_error(handle.url)
        self.footers[key] = cached
        if len(self.footers) > CACHED_FOOTER_COUNT:
            del self.footers[next(iter(self.footers))]
        # Other extents of this file may be open, each with its own handle.
        source = copy.copy(cached[0])
        source.handle = handle
        return source, cached[1]
