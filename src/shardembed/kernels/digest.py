"""The model digest: a sum, modulo 2**64, of one hash per row and column block.

A block's hash is a multilinear function of the bits of its weights and optimizer state, mixed with
its table, row and column. The hash of its seeded value is subtracted, so an untouched row adds 0.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, TableLayout
from shardembed.kernels.compilation import inline_kernel, kernel
from shardembed.kernels.rows import initialize_rows, mix_bits

DIGEST_MODULUS = 2**64
# One odd multiplier per column of a block: for weights, two state slots and row-wise state.
MULTIPLIERS = np.array(
    [pow(0x9E3779B97F4A7C15, (index + 2) ** 3, 2**89 - 1) % 2**64 | 1 for index in range(128)],
    np.uint64,
).reshape(4, COLUMN_BLOCK_WIDTH)
# Seeded values are generated in pieces of this many floats, which stay in the L2 cache.
SEEDED_VALUE_COUNT = 2**17


@inline_kernel
def sum_block_products(
    bits: NDArray[np.uint32], start: int, count: int, multiplier_index: int
) -> np.uint64:
    total = np.uint64(0)
    offset = np.uint64(start)  # Unsigned indices need no wraparound, so the loops vectorize.
    if count >= COLUMN_BLOCK_WIDTH:
        for column in range(COLUMN_BLOCK_WIDTH):
            total += bits[offset + np.uint64(column)] * MULTIPLIERS[multiplier_index, column]
    else:
        for column in range(count):
            total += bits[offset + np.uint64(column)] * MULTIPLIERS[multiplier_index, column]
    return total


@kernel
def write_row_hashes(
    output: NDArray[np.uint64],
    table_index: int,
    row_ids: NDArray[np.int64],
    column_start: int,
    width: int,
    weights: NDArray[np.uint32],
    seeded_weights: NDArray[np.uint32],
    state: NDArray[np.uint32],
    slot_count: int,
    is_state_row_wise: bool,
) -> None:
    """The arrays of bits are flat. `slot_count` is the number of state values per weight."""
    table_key = mix_bits(np.uint64(table_index + 1))
    for index in range(len(row_ids)):
        row_key = mix_bits(np.uint64(row_ids[index]) + table_key)
        total = np.uint64(0)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            count = width - column
            current = sum_block_products(weights, index * width + column, count, 0)
            for slot in range(slot_count):
                state_start = (index * slot_count + slot) * width + column
                current += sum_block_products(state, state_start, count, 1 + slot)
            if is_state_row_wise and column_start + column == 0:
                current += state[index] * MULTIPLIERS[3, 0]
            seeded = sum_block_products(seeded_weights, index * width + column, count, 0)
            block_key = mix_bits(row_key + np.uint64(column_start + column))
            total += mix_bits(current + block_key) - mix_bits(seeded + block_key)
        output[index] = total


def get_flat_bits(values: NDArray[np.float32]) -> NDArray[np.uint32]:
    return np.require(values, np.float32, "CW").reshape(-1).view(np.uint32)


def hash_rows(
    layout: TableLayout,
    table_index: int,
    row_ids: NDArray[np.int64],
    column_start: int,
    weights: NDArray[np.float32],
    state: NDArray[np.float32],
) -> NDArray[np.uint64]:
    """Return each row's contribution to the digest. `weights[i]` and `state[i]` are `row_ids[i]`.

    The contributions of a row's column shards add up to that of the whole row.
    """
    row_ids = np.require(row_ids, np.int64, "CW")
    row_count, width = weights.shape
    if len(row_ids) != row_count or state.shape != (row_count, layout.get_state_width(width)):
        raise ValueError(f"{len(row_ids)} row IDs, weights {weights.shape}, state {state.shape}")
    is_state_row_wise = layout.optimizer.name == "rowwise_adagrad"
    slot_count = 0 if is_state_row_wise else layout.get_state_width(1)
    hashes = np.empty(row_count, np.uint64)
    stride = SEEDED_VALUE_COUNT // width
    seeded_buffer = np.empty((min(stride, row_count), width), np.float32)
    for start in range(0, row_count, stride):
        rows = slice(start, start + stride)
        seeded_weights = seeded_buffer[: row_count - start]
        initialize_rows(layout, row_ids[rows], column_start, seeded_weights)
        write_row_hashes(
            hashes[rows],
            table_index,
            row_ids[rows],
            column_start,
            width,
            get_flat_bits(weights[rows]),
            get_flat_bits(seeded_weights),
            get_flat_bits(state[rows]),
            slot_count,
            is_state_row_wise,
        )
    return hashes


def format_digest(total: int) -> str:
    """Return the 16 hexadecimal digits of a sum of `hash_rows` results."""
    return f"{int(total) % DIGEST_MODULUS:016x}"
