"""A row as its differences from the seeded values, in units of a power of two.

The row has one byte per column block, and then the groups of `numerics.bit_groups`. A byte is
`8 * first + second - first + 4`, for the bit counts of the block's two groups.
See journal/design/commit-bytes.md.
"""

import numpy as np

from shardembed.config.tables import COLUMN_BLOCK_WIDTH
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics import codec
from shardembed.numerics.bit_groups import read_group, write_group
from shardembed.system.addresses import Address

MAX_BIT_COUNT = 30


@inline_kernel
def count_blocks(width: int) -> int:
    return (width + COLUMN_BLOCK_WIDTH - 1) >> 5


@inline_kernel
def load_units(address: Address, column: int, width: int, exponent: int) -> simd.Vector:
    """Return a group of float32 values, divided by `2**exponent` and truncated."""
    values = simd.load_prefix(address + 4 * column, np.float32, width - column)
    return simd.convert(values * np.float32(codec.get_power_of_two(-exponent)), np.int32)


@inline_kernel
def scale_units(units: simd.Vector, exponent: int) -> simd.Vector:
    return simd.convert(units, np.float32) * np.float32(codec.get_power_of_two(exponent))


@inline_kernel
def encode_differences(
    values: Address, seeded: Address, width: int, exponent: int, target: Address
) -> int:
    """Return the size, or -1 if the encoding cannot hold every bit of the float32 `values`."""
    largest_bits = codec.find_largest_bits(simd.get_narrow_lanes(), values, width)
    if largest_bits >> 23 >= 127 + MAX_BIT_COUNT + exponent:
        return -1
    address, first_count, is_valid = target + count_blocks(width), 0, True
    lost_bits = simd.get_narrow_lanes()
    for column in range(0, width, LANE_COUNT):
        units = load_units(values, column, width, exponent)
        bits = simd.load_prefix(values + 4 * column, np.int32, width - column)
        lost_bits |= bits ^ simd.reinterpret(scale_units(units, exponent), np.int32)
        bit_count = write_group(address, units - load_units(seeded, column, width, exponent))
        first_count = first_count if column & LANE_COUNT else bit_count
        change = bit_count - first_count + 4
        simd.store(target + (column >> 5), np.uint8(8 * first_count + change))
        is_valid &= (bit_count <= MAX_BIT_COUNT) & (change >> 3 == 0)
        address += 2 * bit_count
    return address - target if is_valid and not simd.reduce_or(lost_bits) else -1


@inline_kernel
def read_bit_count(source: Address, column: int) -> int:
    byte = np.int64(simd.load_scalar(source + (column >> 5), np.uint8))
    return int((byte >> 3) + ((byte & 7) - 4) * (column >> 4 & 1))


@inline_kernel
def get_difference_size(source: Address, width: int, available_bytes: int) -> int:
    """Return the size of the row at `source`, or -1 if it is invalid."""
    size, is_valid = count_blocks(width), True
    if size > available_bytes:
        return -1
    for column in range(0, width, LANE_COUNT):
        bit_count = read_bit_count(source, column)
        size, is_valid = size + 2 * bit_count, is_valid & (0 <= bit_count <= MAX_BIT_COUNT)
    return size if is_valid else -1


@inline_kernel
def decode_differences(
    source: Address, seeded: Address, width: int, exponent: int, target: Address
) -> None:
    address = source + count_blocks(width)
    for column in range(0, width, LANE_COUNT):
        bit_count = read_bit_count(source, column)
        units = read_group(address, bit_count) + load_units(seeded, column, width, exponent)
        simd.store_prefix(target + 4 * column, scale_units(units, exponent), width - column)
        address += 2 * bit_count
