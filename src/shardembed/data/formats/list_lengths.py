"""The lengths of a Parquet file's lists, before Arrow decodes them.

The footer has only the sum for a row group, and a few consecutive rows can have most of it. See
journal/design/memory-budget.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from shardembed.data.kernels.parquet_pages import V1_PAGE
from shardembed.data.kernels.repetition_levels import count_row_levels, read_page_header

# Longer reads count their values per block of several rows.
MAX_BLOCK_COUNT = 2**20
MAX_HEADER_BYTES = 2**16
MAX_PAGE_BYTES = 2**31
V1_LENGTH_BYTES = 4  # It precedes the levels of a version 1 page.
MAX_LEVEL_WIDTH = 8


def get_chunk_start(chunk: pq.ColumnChunkMetaData) -> int:
    offsets = (chunk.dictionary_page_offset or 0, chunk.data_page_offset)
    return int(min((offset for offset in offsets if offset > 0), default=0))


def decompress_page(page: pa.Buffer, byte_count: int, compression: str) -> pa.Buffer:
    """Return an empty buffer if that fails. Arrow reports the error when it reads the page."""
    if compression == "UNCOMPRESSED":
        return page
    try:
        return pa.decompress(page, byte_count, "lz4_raw" if compression == "LZ4" else compression)
    except (OSError, ValueError, pa.ArrowException):
        return page[:0]


class ListScanner:
    """Reads the repetition levels of `leaves` in `groups`, as far as `count_rows` needs them.

    Rows are numbered from the first of `groups`. Pages that cannot be parsed count as empty.
    """

    def __init__(
        self, file: pa.NativeFile, metadata: pq.FileMetaData, groups: range, leaves: Sequence[int]
    ) -> None:
        self._file, self._groups = file, [metadata.row_group(index) for index in groups]
        row_count = sum(group.num_rows for group in self._groups) if leaves else 0
        self._shift = (row_count // MAX_BLOCK_COUNT).bit_length()
        self._counts = np.zeros((row_count >> self._shift) + 1, np.int64)
        schema = pq.ParquetSchema(metadata)
        widths = [schema.column(leaf).max_repetition_level.bit_length() for leaf in leaves]
        self._scans = list(map(self._scan_leaf, leaves, widths))
        self._last_rows = [-1.0] * len(leaves)

    def count_rows(self, start: int, max_row_count: int, max_value_count: int) -> int:
        """Return how many rows from `start` on have at most `max_value_count` values, or 1."""
        for index, scan in enumerate(self._scans):
            while self._last_rows[index] < start + max_row_count:
                self._last_rows[index] = next(scan, np.inf)
        first, last = start >> self._shift, (start + max_row_count - 1) >> self._shift
        sums = self._counts[first : last + 1].cumsum()
        if not len(sums) or sums[-1] <= max_value_count:
            return max_row_count
        stop = (first + int(sums.searchsorted(max_value_count, "right"))) << self._shift
        return max(1, stop - start)

    def _scan_leaf(self, leaf: int, width: int) -> Iterator[float]:
        """Count one page after another, and yield the last row of each."""
        first_row = 0
        for group in self._groups if width <= MAX_LEVEL_WIDTH else ():
            row, first_row = first_row - 1, first_row + group.num_rows
            for levels, count in self._iterate_levels(group.column(leaf)):
                row = count_row_levels(levels, count, width, row, self._shift, self._counts)
                del levels  # A suspended scan retains no page.
                if row >= first_row:
                    break
                yield row

    def _iterate_levels(
        self, chunk: pq.ColumnChunkMetaData
    ) -> Iterator[tuple[NDArray[np.uint8], int]]:
        """Yield the bytes from each data page's repetition levels on, and their count."""
        position = get_chunk_start(chunk)
        end = min(position + chunk.total_compressed_size, self._file.size())
        pending = b""  # The bytes from `position` on that have been read.

        def read_bytes(byte_count: int) -> bytes:
            start, stop = position + len(pending), min(position + byte_count, end)
            return pending + self._file.read_at(stop - start, start) if start < stop else pending

        def read_levels(start: int, size: int, page_type: int, full_size: int) -> NDArray[np.uint8]:
            page = pa.py_buffer(pending)[start : start + size]
            if page_type == V1_PAGE:
                page = decompress_page(page, full_size, chunk.compression)[V1_LENGTH_BYTES:]
            return np.frombuffer(memoryview(page).toreadonly(), np.uint8)

        while position < end:
            if not (header := read_page_header(np.frombuffer(pending, np.uint8)))[0]:
                pending = read_bytes(MAX_HEADER_BYTES)
                header = read_page_header(np.frombuffer(pending, np.uint8))
            header_bytes, page_type, size, full_size, level_count = header
            if not header_bytes or max(size, full_size) >= MAX_PAGE_BYTES:
                return
            if len(pending) < (page_bytes := header_bytes + size):
                pending = read_bytes(page_bytes + MAX_HEADER_BYTES)
            levels = [read_levels(header_bytes, size, page_type, full_size)] if level_count else []
            pending, position = pending[page_bytes:], position + page_bytes
            if levels:
                yield levels.pop(), level_count
