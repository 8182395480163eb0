"""The model digest: a sum, modulo 2**64, of one hash per row and column block.

A block's hash is a multilinear function of the bits of its weights and optimizer state, mixed with
its table, row and column. The hash of its seeded value is subtracted, so an untouched row adds 0.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, TableLayout
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, prefetch_range
from shardembed.numerics.rows import describe_initializer, mix_bits, write_initial_rows
from shardembed.system.addresses import Address

DIGEST_MODULUS = 2**64
# One odd multiplier per column of a block: for weights, two state slots and row-wise state.
MULTIPLIERS = np.array(
    [pow(0x9E3779B97F4A7C15, (index + 2) ** 3, 2**89 - 1) % 2**64 | 1 for index in range(128)],
    np.uint64,
).reshape(4, COLUMN_BLOCK_WIDTH)
# Seeded values are generated in chunks of this many floats, which stay in the L1 cache.
SEEDED_VALUE_COUNT = 2**12


@inline_kernel
def multiply_block(address: Address, count: int, multipliers: int) -> simd.Vector:
    """Return products of up to one block of values, whose lanes add up to the block's sum."""
    low = simd.convert(simd.load_prefix(address, np.uint32, count), np.uint64)
    products = low * simd.load(multipliers, np.uint64)
    if count > LANE_COUNT:
        high = simd.load_prefix(address + 4 * LANE_COUNT, np.uint32, count - LANE_COUNT)
        products += simd.convert(high, np.uint64) * simd.load(
            multipliers + 8 * LANE_COUNT, np.uint64
        )
    return products


class RowHasher(NamedTuple):
    """The constants and the scratch array for hashing rows of one column range of a table."""

    table_index: int
    column_start: int
    slot_count: int  # The state values per column.
    is_state_row_wise: bool
    # The last arguments of `write_initial_rows`.
    initializer: tuple[int, int, float, float]
    seeded_weights: NDArray[np.float32]
    multipliers: NDArray[np.uint64]


def create_row_hasher(
    layout: TableLayout, table_index: int, column_start: int, width: int
) -> RowHasher:
    is_state_row_wise = layout.optimizer.name == "rowwise_adagrad"
    return RowHasher(
        table_index=table_index,
        column_start=column_start,
        slot_count=0 if is_state_row_wise else layout.get_state_width(width) // width,
        is_state_row_wise=is_state_row_wise,
        initializer=describe_initializer(layout),
        seeded_weights=np.empty((max(1, SEEDED_VALUE_COUNT // width), width), np.float32),
        multipliers=MULTIPLIERS,
    )


@inline_kernel
def hash_blocks(
    row_key: np.uint64,
    column_start: int,
    width: int,
    slot_count: int,
    has_row_state: bool,
    addresses: tuple[int, int, int],
) -> np.uint64:
    weights, state, factors = addresses
    total = np.uint64(0)
    for column in range(0, width, COLUMN_BLOCK_WIDTH):
        count = width - column
        products = multiply_block(weights + 4 * column, count, factors)
        for slot in range(slot_count):
            slot_factors = factors + 8 * COLUMN_BLOCK_WIDTH * (1 + slot)
            products += multiply_block(state + 4 * (slot * width + column), count, slot_factors)
        block_sum = simd.reduce_integer_sum(products)
        if has_row_state and column == 0:
            factor = simd.load_scalar(factors + 8 * COLUMN_BLOCK_WIDTH * 3, np.uint64)
            block_sum += simd.load_scalar(state, np.uint32) * factor
        total += mix_bits(block_sum + mix_bits(row_key + np.uint64(column_start + column)))
    return total


@inline_kernel
def hash_values(hasher: RowHasher, row_id: int, weights: int, state: int) -> np.uint64:
    """Return the hash of the values at the given addresses. The address 0 is a state of zeros."""
    column_start, width = hasher.column_start, hasher.seeded_weights.shape[1]
    addresses = (weights, state, simd.get_address(hasher.multipliers))
    row_key = mix_bits(np.uint64(row_id) + mix_bits(np.uint64(hasher.table_index + 1)))
    slot_count = hasher.slot_count * (state != 0)
    has_row_state = hasher.is_state_row_wise and column_start == 0 and state != 0
    if width == WIDE_LANE_COUNT and slot_count == 0:
        return hash_blocks(row_key, column_start, WIDE_LANE_COUNT, 0, has_row_state, addresses)
    return hash_blocks(row_key, column_start, width, slot_count, has_row_state, addresses)


@kernel
def write_seeded_hashes(
    output: NDArray[np.uint64], hasher: RowHasher, row_ids: NDArray[np.int64]
) -> None:
    weights = hasher.seeded_weights
    for start in range(0, len(row_ids), len(weights)):
        batch_ids = row_ids[start : start + len(weights)]
        write_initial_rows(weights, batch_ids, hasher.column_start, *hasher.initializer)
        for index in range(len(batch_ids)):
            address = simd.get_address(weights) + 4 * index * weights.shape[1]
            output[start + index] = hash_values(hasher, batch_ids[index], address, np.int64(0))


@kernel
def write_row_hashes(
    output: NDArray[np.uint64],
    hasher: RowHasher,
    row_ids: NDArray[np.int64],
    weights: NDArray[np.float32],
    state: NDArray[np.float32],
) -> None:
    write_seeded_hashes(output, hasher, row_ids)
    for index in range(len(row_ids)):
        weight_address = simd.get_address(weights) + 4 * index * weights.shape[1]
        state_address = simd.get_address(state) + 4 * index * state.shape[1]
        prefetch_range(weight_address + STREAM_PREFETCH_BYTES, 4 * weights.shape[1])
        current = hash_values(hasher, row_ids[index], weight_address, state_address)
        output[index] = current - output[index]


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
    row_ids = np.require(row_ids, np.int64, ["C", "W"])
    weights = np.require(weights, np.float32, ["C", "W"])
    state = np.require(state, np.float32, ["C", "W"])
    row_count, width = weights.shape
    if len(row_ids) != row_count or state.shape != (row_count, layout.get_state_width(width)):
        raise ValueError(f"{len(row_ids)} row IDs, weights {weights.shape}, state {state.shape}")
    hashes = np.empty(row_count, np.uint64)
    hasher = create_row_hasher(layout, table_index, column_start, width)
    write_row_hashes(hashes, hasher, row_ids, weights, state)
    return hashes


def format_digest(total: int) -> str:
    """Return the 16 hexadecimal digits of a sum of `hash_rows` results."""
    return f"{int(total) % DIGEST_MODULUS:016x}"
