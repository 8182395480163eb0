"""The rounding of rows and pooled vectors that `training.exchange_bits` selects.

Each column block is rounded, ties to even, to the finest power-of-two quantization step at which
its largest magnitude is an integer below `2**(bit_count - 1)`. No plan divides a column block, so
every shard computes the same values. The rounding is idempotent, never produces -0.0, and keeps a
weight a multiple of its table's quantization step, so sums of rounded rows are exact. See
journal/design/exchange-bits.md.
"""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.column_blocks import (
    expand_block_values,
    reduce_block_maxima,
    store_block_bytes,
)
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import (
    FLOAT32_HEADER,
    get_encoded_size,
    get_magnitude_bits,
    load_floats,
    locate_block,
    locate_block_exponent,
    write_short_block,
)
from shardembed.numerics.row_format import load_row_values
from shardembed.system.addresses import Address

FLOAT32_EXPONENT_MASK = 0xFF << 23


@inline_kernel
def compute_shifters(
    lanes: simd.Vector, address: Address, header: int, column: int, width: int, bit_count: int
) -> simd.Vector:
    """Return `1.5 * 2**23` times the quantization step of each column block.

    Adding it rounds a value to the quantization step, and leaves the integer in the low bits of the
    float32.
    """
    magnitudes = get_magnitude_bits(load_row_values(lanes, address, header, column, width))
    if simd.count_lanes(lanes) == LANE_COUNT and column ^ LANE_COUNT < width:
        other_group = load_row_values(lanes, address, header, column ^ LANE_COUNT, width)
        magnitudes = simd.maximum(magnitudes, get_magnitude_bits(other_group))
    # Half a quantization step carries into the exponent if the maximum rounds up to a power of two.
    exponents = (reduce_block_maxima(magnitudes) + (1 << 24 - bit_count)) & FLOAT32_EXPONENT_MASK
    return simd.reinterpret(exponents + ((25 - bit_count) << 23 | 1 << 22), np.float32)


@inline_kernel
def load_rounded(
    lanes: simd.Vector,
    address: Address,
    column: int,
    width: int,
    bit_count: int,
    header: int = FLOAT32_HEADER,
) -> simd.Vector:
    """Return the values from `column` of a row, rounded unless `bit_count` is 0."""
    values = load_row_values(lanes, address, header, column, width)
    if not bit_count:
        return values
    block_shifters = compute_shifters(lanes, address, header, column, width, bit_count)
    shifters = expand_block_values(lanes, block_shifters)
    return values + shifters - shifters


@inline_kernel
def round_floats(lanes: simd.Vector, source: int, target: int, width: int, bit_count: int) -> None:
    """Write the rounded float32 vector at `source` to `target`, which may be the same address."""
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_rounded(lanes, source, column, width, bit_count)
        simd.store_prefix(target + 4 * column, values, width - column)


@inline_kernel
def encode_rounded(
    lanes: simd.Vector, source: int, address: Address, width: int, bit_count: int, is_packed: bool
) -> int:
    """Round the float32 vector at `source`, write it to `address`, and return the header.

    Its values are multiples of a weight quantization step, so only a block of zeros has a subnormal
    quantization step.
    """
    if not is_packed or get_encoded_size(bit_count, width) >= 4 * width:
        round_floats(lanes, source, address, width, bit_count)
        return FLOAT32_HEADER
    for column in range(0, width, simd.count_lanes(lanes)):
        shifters = compute_shifters(lanes, source, FLOAT32_HEADER, column, width, bit_count)
        shifted = load_floats(lanes, source, column, width) + expand_block_values(lanes, shifters)
        integers = simd.reinterpret(shifted, np.int32) - (1 << 22)
        write_short_block(locate_block(address, column, bit_count), integers, bit_count)
        exponents = (simd.reinterpret(shifters, np.int32) >> 23) - 23
        exponents = simd.maximum(exponents, simd.get_narrow_lanes())
        store_block_bytes(
            lanes, locate_block_exponent(address, column, width, bit_count), exponents
        )
    return bit_count
