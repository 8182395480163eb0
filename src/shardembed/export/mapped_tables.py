"""Lookups in the memory-mapped weight files of an export. Only accessed pages use memory."""

import ctypes
import mmap
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import psutil
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.export.directory import ExportDirectory
from shardembed.export.index import VALUE_BYTES
from shardembed.export.reader import TableReader
from shardembed.kernels import simd
from shardembed.kernels.compilation import kernel
from shardembed.kernels.rows import multiply_modulo

PREFETCH_ROW_COUNT = 16
MAX_PREFETCH_BYTES = 1024


class TableAddresses(NamedTuple):
    """A table has one group for each range of columns, and a group has pieces by position."""

    row_counts: NDArray[np.int64]
    row_multipliers: NDArray[np.int64]
    widths: NDArray[np.int64]
    group_offsets: NDArray[np.int64]  # [table_count + 1]
    group_column_starts: NDArray[np.int64]
    group_widths: NDArray[np.int64]
    piece_offsets: NDArray[np.int64]  # [group_count + 1]
    piece_position_starts: NDArray[np.int64]
    piece_addresses: NDArray[np.int64]


@kernel
def locate_rows(
    tables: TableAddresses,
    feature_tables: NDArray[np.int64],
    id_offsets: NDArray[np.int64],
    ids: NDArray[np.int64],
) -> NDArray[np.int64]:
    """Return the address and size of each row segment, by feature, column group and ID."""
    count = 0
    for feature, table in enumerate(feature_tables):
        group_count = tables.group_offsets[table + 1] - tables.group_offsets[table]
        count += group_count * (id_offsets[feature + 1] - id_offsets[feature])
    segments = np.empty((count, 2), np.int64)
    count = 0
    for feature, table in enumerate(feature_tables):
        multiplier, row_count = tables.row_multipliers[table], tables.row_counts[table]
        for group in range(tables.group_offsets[table], tables.group_offsets[table + 1]):
            row_bytes = tables.group_widths[group] * VALUE_BYTES
            for index in range(id_offsets[feature], id_offsets[feature + 1]):
                position = multiply_modulo(ids[index], multiplier, row_count)
                piece = tables.piece_offsets[group]
                remaining = tables.piece_offsets[group + 1] - piece
                while remaining > 1:
                    half = remaining >> 1
                    piece += half * (tables.piece_position_starts[piece + half] <= position)
                    remaining -= half
                row = position - tables.piece_position_starts[piece]
                segments[count, 0] = tables.piece_addresses[piece] + row * row_bytes
                segments[count, 1] = row_bytes
                count += 1
    return segments


@kernel
def sum_rows(
    tables: TableAddresses,
    feature_tables: NDArray[np.int64],
    is_per_id: NDArray[np.bool_],
    offsets: NDArray[np.int32],
    segments: NDArray[np.int64],
    output: NDArray[np.float32],
) -> int:
    """Write one exact sum per non-empty bag, or one row per ID. Return the number of values."""
    sample_count = (len(offsets) - 1) // len(feature_tables)
    cursor = prefetch_cursor = feature_start = feature_stop = 0
    for feature, table in enumerate(feature_tables):
        first_bag = feature * sample_count
        for group in range(tables.group_offsets[table], tables.group_offsets[table + 1]):
            width = tables.group_widths[group]
            feature_stop = feature_start
            for bag in range(first_bag, first_bag + sample_count):
                bag_stop = cursor + offsets[bag + 1] - offsets[bag]
                while cursor < bag_stop:
                    stop = cursor + 1 if is_per_id[feature] else bag_stop
                    while prefetch_cursor < min(stop + PREFETCH_ROW_COUNT, len(segments)):
                        byte_count = min(segments[prefetch_cursor, 1], MAX_PREFETCH_BYTES)
                        for line in range(0, byte_count, simd.CACHE_LINE_BYTES):
                            simd.prefetch(segments[prefetch_cursor, 0] + line)
                        prefetch_cursor += 1
                    value_index = feature_stop + tables.group_column_starts[group]
                    target = simd.get_address(output) + value_index * VALUE_BYTES
                    for column in range(0, width, simd.LANE_COUNT):
                        shift, lane_count = column * VALUE_BYTES, width - column
                        total = simd.broadcast(0.0, np.float64)
                        for index in range(cursor, stop):
                            address = segments[index, 0] + shift
                            values = simd.load_prefix(address, np.float32, lane_count)
                            total += simd.convert(values, np.float64)
                        rounded = simd.convert(total, np.float32)
                        simd.store_prefix(target + shift, rounded, lane_count)
                    feature_stop += tables.widths[table]
                    cursor = stop
        feature_start = feature_stop
    return feature_stop


def map_file(path: str, is_random_access: bool) -> pa.Buffer:
    """Unlike `mmap.mmap`, Arrow keeps no descriptor open, so thousands of files can be mapped."""
    with pa.memory_map(path) as file:
        buffer = file.read_buffer()
    if is_random_access:
        address, size = ctypes.c_void_p(buffer.address), ctypes.c_size_t(buffer.size)
        ctypes.CDLL(None).madvise(address, size, mmap.MADV_RANDOM)
    return buffer


def count_offsets(counts: Sequence[int]) -> NDArray[np.int64]:
    return np.cumsum([0, *counts], dtype=np.int64)


class MappedTables:
    """The tables of a local export. They stay readable if a newer export replaces it."""

    def __init__(self, directory: ExportDirectory, readers: Sequence[TableReader]) -> None:
        groups = [group for reader in readers for group in reader.column_groups.items()]
        pieces = [item for _, group_pieces in groups for item in group_pieces]
        files = {part.weight_file for part, _ in pieces}
        # Readahead helps to load tables that fit in memory. Otherwise it only evicts hot rows.
        is_large = sum(file.byte_count for file in files) > psutil.virtual_memory().available // 2
        self._buffers = {
            file.name: map_file(directory.get_path(file.name), is_large) for file in files
        }
        addresses = [
            self._buffers[part.weight_file.name].address + piece.weights.offset
            for part, piece in pieces
        ]
        self._addresses = TableAddresses(
            np.array([reader.layout.row_count for reader in readers], np.int64),
            np.array([reader.row_multiplier for reader in readers], np.int64),
            np.array([reader.layout.width for reader in readers], np.int64),
            count_offsets([len(reader.column_groups) for reader in readers]),
            np.array([start for (start, _), _ in groups], np.int64),
            np.array([stop - start for (start, stop), _ in groups], np.int64),
            count_offsets([len(group_pieces) for _, group_pieces in groups]),
            np.array([piece.position_start for _, piece in pieces], np.int64),
            np.array(addresses, np.int64),
        )

    def pool_bags(
        self,
        feature_tables: NDArray[np.int64],
        is_per_id: NDArray[np.bool_],
        offsets: NDArray[np.int32],
        ids: NDArray[np.int64],
        output: NDArray[np.float32],
    ) -> NDArray[np.float32]:
        """Return the vectors of a non-empty batch, as a prefix of `output`.

        `ids` must be valid rows, and `output` must have room for one row per ID.
        """
        sample_count = (len(offsets) - 1) // len(feature_tables)
        id_offsets = offsets[::sample_count].astype(np.int64)
        segments = locate_rows(self._addresses, feature_tables, id_offsets, ids)
        count = sum_rows(self._addresses, feature_tables, is_per_id, offsets, segments, output)
        return output[:count]

    def read_rows(self, table_index: int, row_ids: NDArray[np.int64]) -> NDArray[np.float32]:
        """`row_ids` must be valid rows."""
        output = np.empty((len(row_ids), self._addresses.widths[table_index]), np.float32)
        offsets = np.array([0, len(row_ids)], np.int32)
        self.pool_bags(np.array([table_index]), np.array([True]), offsets, row_ids, output.ravel())
        return output
