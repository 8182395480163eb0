"""Lookups in the memory-mapped weight files of an export. Only accessed pages use memory."""

import mmap
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import psutil
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.data.kernels.bags import copy_values
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import VALUE_BYTES, InvalidExportError
from shardembed.export_format.reader import TableReader
from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.models.vectors import ReusableBuffer
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.gradients import FeatureArrays
from shardembed.numerics.pooling import pool_rows
from shardembed.numerics.rows import multiply_modulo
from shardembed.system.linux import libc

PREFETCH_ROW_COUNT = 16


class TableAddresses(NamedTuple):
    """A table has one group per range of columns, and a group has tensor slices by position."""

    row_counts: NDArray[np.int64]
    row_multipliers: NDArray[np.int64]
    widths: NDArray[np.int64]
    group_offsets: NDArray[np.int64]  # [table_count + 1]
    group_column_starts: NDArray[np.int64]
    group_widths: NDArray[np.int64]
    slice_offsets: NDArray[np.int64]  # [group_count + 1]
    slice_position_starts: NDArray[np.int64]
    slice_addresses: NDArray[np.int64]


@inline_kernel
def get_row_address(tables: TableAddresses, group: int, position: int) -> int:
    """Return the address of one group's columns of the row at `position`."""
    index = tables.slice_offsets[group]
    remaining_count = tables.slice_offsets[group + 1] - index
    while remaining_count > 1:  # A binary search without unpredictable branches.
        half = remaining_count >> 1
        index += half * (tables.slice_position_starts[index + half] <= position)
        remaining_count -= half
    row = position - tables.slice_position_starts[index]
    return tables.slice_addresses[index] + row * tables.group_widths[group] * VALUE_BYTES


@kernel
def locate_rows(
    tables: TableAddresses,
    feature_tables: NDArray[np.int64],
    id_offsets: NDArray[np.int64],
    ids: NDArray[np.int64],
    scratch: NDArray[np.float32],
) -> NDArray[np.int64]:
    """Return the address of each ID's row. Rows split by columns are assembled in `scratch`."""
    addresses = np.empty(len(ids), np.int64)
    scratch_address = simd.get_address(scratch)
    for feature, table in enumerate(feature_tables):
        multiplier, row_count = tables.row_multipliers[table], tables.row_counts[table]
        first_group, last_group = tables.group_offsets[table], tables.group_offsets[table + 1]
        start, stop = id_offsets[feature], id_offsets[feature + 1]
        row_bytes = tables.widths[table] * VALUE_BYTES
        is_split = last_group - first_group > 1
        for group in range(first_group, last_group):
            for index in range(start, stop):
                position = multiply_modulo(ids[index], multiplier, row_count)
                addresses[index] = get_row_address(tables, group, position)
            width = tables.group_widths[group]
            target = scratch_address + tables.group_column_starts[group] * VALUE_BYTES
            for index in range(start, stop if is_split else start):
                upcoming = min(index + PREFETCH_ROW_COUNT, stop - 1)
                prefetch_range(addresses[upcoming], width * VALUE_BYTES)
                for column in range(0, width, simd.LANE_COUNT):
                    offset = column * VALUE_BYTES
                    values = simd.load_prefix(addresses[index] + offset, np.float32, width - column)
                    simd.store_prefix(target + offset, values, width - column)
                target += row_bytes
        for index in range(start, stop if is_split else start):
            addresses[index] = scratch_address
            scratch_address += row_bytes
    return addresses


@kernel
def gather_rows(addresses: NDArray[np.int64], output: NDArray[np.uint32]) -> None:
    for index in range(len(addresses)):
        upcoming = min(index + PREFETCH_ROW_COUNT, len(addresses) - 1)
        prefetch_range(addresses[upcoming], output.shape[1] * VALUE_BYTES)
        copy_values(view_memory(addresses[index], output.shape[1], np.uint32), output[index])


def map_file(path: str, is_random_access: bool) -> pa.Buffer:
    """Unlike `mmap.mmap`, Arrow keeps no descriptor open, so thousands of files can be mapped."""
    try:
        with pa.memory_map(path) as file:
            buffer = file.read_buffer()
    except OSError as error:
        raise InvalidExportError(f"cannot map {path}: {error}") from error
    if is_random_access:
        libc.madvise(buffer.address, buffer.size, mmap.MADV_RANDOM)
    return buffer


def count_offsets(counts: Sequence[int]) -> NDArray[np.int64]:
    return np.cumsum([0, *counts], dtype=np.int64)


class MappedTables:
    """The tables of a local export. They stay readable if a newer export replaces it."""

    def __init__(
        self,
        directory: ExportDirectory,
        readers: Sequence[TableReader],
        uses_readahead: bool = True,
    ) -> None:
        groups = [group for reader in readers for group in reader.column_groups.items()]
        tensor_slices = [item for _, group in groups for item in group]
        files = {part.weight_file for part, _ in tensor_slices}
        # Readahead helps to load tables that fit in memory. Otherwise it only evicts hot rows.
        is_large = sum(file.byte_count for file in files) > psutil.virtual_memory().available // 2
        self._buffers = {
            file.name: map_file(directory.get_path(file.name), is_large or not uses_readahead)
            for file in files
        }
        addresses = [
            self._buffers[part.weight_file.name].address + tensor_slice.weights.offset
            for part, tensor_slice in tensor_slices
        ]
        self.addresses = TableAddresses(
            np.array([reader.layout.row_count for reader in readers], np.int64),
            np.array([reader.row_multiplier for reader in readers], np.int64),
            np.array([reader.layout.width for reader in readers], np.int64),
            count_offsets([len(reader.column_groups) for reader in readers]),
            np.array([start for (start, _), _ in groups], np.int64),
            np.array([stop - start for (start, stop), _ in groups], np.int64),
            count_offsets([len(group) for _, group in groups]),
            np.array([tensor_slice.position_start for _, tensor_slice in tensor_slices], np.int64),
            np.array(addresses, np.int64),
        )
        self._scratch_buffer, self._vector_buffer = ReusableBuffer(), ReusableBuffer()

    def copy_rows(self, table_index: int, rows: NDArray[np.int64]) -> NDArray[np.float32]:
        """Return the stored bits of valid `rows`. Thread-safe."""
        tables, id_offsets = np.array([table_index]), np.array([0, len(rows)])
        output = np.empty((len(rows), self.addresses.widths[table_index]), np.float32)
        addresses = locate_rows(self.addresses, tables, id_offsets, rows, output.reshape(-1))
        first_group, last_group = self.addresses.group_offsets[table_index : table_index + 2]
        if last_group - first_group == 1:  # Otherwise `output` has the assembled rows.
            gather_rows(addresses, output.view(np.uint32))
        return output

    def pool_bags(
        self, features: FeatureArrays, offsets: NDArray[np.int32], ids: NDArray[np.int64]
    ) -> NDArray[np.float32]:
        """Return memory that begins with the vectors of a non-empty batch of valid `ids`.

        It is overwritten by the next call.
        """
        sample_count = (len(offsets) - 1) // len(features.widths)
        id_offsets = offsets[::sample_count].astype(np.int64)
        max_value_count = int(np.diff(id_offsets) @ features.widths)
        scratch = self._scratch_buffer.get_array(max_value_count)
        addresses = locate_rows(self.addresses, features.table_indices, id_offsets, ids, scratch)
        vectors = self._vector_buffer.get_array(max_value_count)
        pool_rows(addresses, offsets, sample_count, features, vectors, np.empty_like(addresses))
        return vectors
