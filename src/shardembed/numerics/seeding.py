"""Seeds and hashes rows of a shard, each in one call without the GIL."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import FLOAT32_HEADER, copy_floats, prefetch_range
from shardembed.numerics.digest import RowHasher, write_row_hashes
from shardembed.numerics.row_format import Rows, decode_block16_rows, store_block16_rows
from shardembed.numerics.rows import multiply_modulo, write_initial_rows

BATCH_VALUE_COUNT = 2**10  # Of the rows that are processed at once, and stay in the L1 cache.


class StoredRows(NamedTuple):
    """A shard. Row `i` has the ID `(position_start + i) * inverse_multiplier % table_row_count`."""

    weights: Rows
    state: Rows
    column_start: int
    column_count: int
    weight_header: int
    position_start: int
    inverse_multiplier: int
    table_row_count: int


@inline_kernel
def prepare_batch(shard: StoredRows, rows: NDArray[np.int64], row_ids: NDArray[np.int64]) -> None:
    """Write the IDs of `rows`, and prefetch their weights."""
    row_bytes = shard.weights.strides[0]
    for index in range(len(rows)):
        prefetch_range(simd.get_address(shard.weights) + rows[index] * row_bytes, row_bytes)
        position = shard.position_start + rows[index]
        row_ids[index] = multiply_modulo(position, shard.inverse_multiplier, shard.table_row_count)


@inline_kernel
def locate_row(array: Rows, row: int) -> int:
    return simd.get_address(array) + row * array.strides[0]


@kernel
def seed_rows(
    shard: StoredRows,
    rows: NDArray[np.int64],
    initializer: tuple[int, int, float, float],
    quantization_step: float,
) -> bool:
    """Give `rows` their seeded values and a state of zeros. Return False if one does not exist.

    `initializer` has the last arguments of `write_initial_rows`.
    """
    for row in rows:
        if not 0 <= row < len(shard.weights):
            return False
    width, lanes = shard.column_count, simd.get_narrow_lanes()
    stride = max(1, BATCH_VALUE_COUNT // width)
    values, row_ids = np.empty((stride, width), np.float32), np.empty(stride, np.int64)
    for start in range(0, len(rows), stride):
        batch = rows[start : start + stride]
        prepare_batch(shard, batch, row_ids)
        write_initial_rows(values, row_ids[: len(batch)], shard.column_start, *initializer)
        if shard.weight_header != FLOAT32_HEADER:
            store_block16_rows(values, shard.weights, batch, shard.weight_header, quantization_step)
        for index in range(len(batch)):
            if shard.weight_header == FLOAT32_HEADER:
                target = locate_row(shard.weights, batch[index])
                copy_floats(lanes, locate_row(values, index), target, width)
            for column in range(shard.state.shape[1]):
                shard.state[batch[index], column] = 0
    return True


@kernel
def hash_stored_rows(
    shard: StoredRows, rows: NDArray[np.int64], hasher: RowHasher, hashes: NDArray[np.uint64]
) -> None:
    """Set `hashes[rows]` to the contributions of the existing `rows` to the digest."""
    width, state_width, lanes = shard.column_count, shard.state.shape[1], simd.get_narrow_lanes()
    stride = max(1, 4 * BATCH_VALUE_COUNT // width)
    weights, state = (
        np.empty((stride, width), np.float32),
        np.empty((stride, state_width), np.float32),
    )
    row_ids, batch_hashes = np.empty(stride, np.int64), np.empty(stride, np.uint64)
    for start in range(0, len(rows), stride):
        batch = rows[start : start + stride]
        prepare_batch(shard, batch, row_ids)
        for index in range(len(batch)):
            if shard.weight_header == FLOAT32_HEADER:
                source = locate_row(shard.weights, batch[index])
                copy_floats(lanes, source, locate_row(weights, index), width)
            source = locate_row(shard.state, batch[index])
            copy_floats(lanes, source, locate_row(state, index), state_width)
        if shard.weight_header != FLOAT32_HEADER:
            decode_block16_rows(shard.weights, batch, weights)
        write_row_hashes(batch_hashes, hasher, row_ids[: len(batch)], weights, state)
        for index in range(len(batch)):
            hashes[batch[index]] = batch_hashes[index]
