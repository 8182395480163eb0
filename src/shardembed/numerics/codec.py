"""Lossless encodings of one vector, described by a 16-bit header.

Quantized values are small integers times a common power of two, so the packed encoding stores
that exponent once and only as many bits per value as the vector needs. Header bits 0 to 5 hold the
bit count, or FLOAT32_HEADER or FLOAT64_HEADER, and bits 6 to 15 the biased exponent. Each group of
16 values, offset to be non-negative, takes `2 * bit_count` bytes: the low 24 bits (32 if the bit
count exceeds 31) as whole integers, then one uint16 mask for each higher bit.

A vector of 128 values with 24 to 28 bits has the same size in the faster layout of
`jit.interleaving`, except in commit files, for which `is_stored` is true.

Only dense values and messages with `training.exchange_bits` have fewer than 24 bits. Whole integers
then have 16, 8 or no bits. A header that is just such a bit count means that each column block has
its own exponent: one byte after the last group, biased as in a float32.

Only in messages, the bit count EXPANSION_BIT_COUNT denotes a sum of `numerics.expansions`. The
exponent field has its term count, and the terms are consecutive float64 vectors.

Vectors are encoded from and decoded into a float64 scratch buffer, zero-padded to whole groups.
The packed encoding turns -0.0 into 0.0; quantization never produces -0.0. The encoding does not
depend on `lanes`, which may be wide only for a multiple of its width. Commit files contain it.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import interleaving, simd
from shardembed.jit.addresses import allocate_aligned
from shardembed.jit.column_blocks import BLOCK_LANE_COUNT, expand_block_values, load_block_bytes
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.interleaving import load_interleaved, store_interleaved
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT, WIDE_LANE_COUNT
from shardembed.system.addresses import Address

# How far ahead a pass over consecutive vectors prefetches. The hardware stops at each 4 KiB page.
STREAM_PREFETCH_BYTES = 4096

FLOAT32_HEADER = 0
FLOAT64_HEADER = 1
ABSENT_HEADER = 2  # The vector is in another message.
BIT_COUNT_MASK = 63
EXPANSION_BIT_COUNT = 63
MAX_TERM_COUNT = 16  # `compute_max_term_count` gives 14 for 2**31 addends.
EXPONENT_SHIFT = 6
EXPONENT_BIAS = 512
MIN_BIT_COUNT = 24  # In commit files, and for embeddings without `training.exchange_bits`.
MAX_MAGNITUDE_BITS = 51
# Within this range of exponents, scaling a float32 value to an integer or back is exact.
MAX_FLOAT32_EXPONENT = 90
# Adding this to an integer below 2**51 in magnitude leaves it in the low bits of the float64.
INTEGER_SHIFTER = 1.5 * 2.0**52
INTEGER_SHIFTER_BITS = 0x4338000000000000


def allocate_scratch(width: int) -> NDArray[np.float64]:
    """Return a scratch buffer for vectors of up to `width` values, aligned to a cache line."""
    return allocate_aligned(8 * (width + LANE_COUNT)).view(np.float64)


@inline_kernel
def get_power_of_two(exponent: int) -> float:
    return simd.reinterpret((exponent + 1023) << 52, np.float64)


@inline_kernel
def has_block_exponents(header: int) -> bool:
    return (header > ABSENT_HEADER) & (header < MIN_BIT_COUNT)


@inline_kernel
def is_expansion(header: int) -> bool:
    return header & BIT_COUNT_MASK == EXPANSION_BIT_COUNT


@inline_kernel
def is_interleaved(bit_count: int, width: int, is_stored: bool) -> bool:
    is_in_range = interleaving.MIN_BIT_COUNT <= bit_count <= interleaving.MAX_BIT_COUNT
    return width == WIDE_LANE_COUNT and is_in_range and not is_stored


@inline_kernel
def get_encoded_size(header: int, width: int) -> int:
    bit_count = header & BIT_COUNT_MASK
    if bit_count <= FLOAT64_HEADER:
        return width * 4 << bit_count
    if bit_count == EXPANSION_BIT_COUNT:
        return 8 * width * (header >> EXPONENT_SHIFT)
    size = ((width + LANE_COUNT - 1) >> 4) * 2 * bit_count * (bit_count != ABSENT_HEADER)
    return size + ((width + BLOCK_LANE_COUNT - 1) >> 5) * has_block_exponents(header)


@inline_kernel
def prefetch_range(address: Address, byte_count: int) -> None:
    for offset in range(0, byte_count, CACHE_LINE_BYTES):
        simd.prefetch(address + offset)


@inline_kernel
def prefetch_row_values(address: Address, count: int, width: int) -> None:
    """Prefetch `count` floats that are read in runs of `width`.

    A masked access waits for the cache lines of its unused lanes too.
    See journal/design/row-kernels.md.
    """
    prefetch_range(address, 4 * count)
    if width % LANE_COUNT != 0 and count > 1:
        simd.prefetch(address + 4 * (count + LANE_COUNT - width % LANE_COUNT) - 1)


@inline_kernel
def load_words(address: Address, count: int) -> simd.Vector:
    """Return a vector that begins with up to `count` words. One word needs no other cache line."""
    if count == 1:
        return simd.broadcast(simd.load_scalar(address, np.uint32), np.uint32)
    return simd.load_prefix(address, np.uint32, count)


@inline_kernel
def read_bit_planes(
    address: Address, values: simd.Vector, start: int, bit_count: int
) -> simd.Vector:
    for bit in range(start, bit_count):
        values = simd.select(address + 2 * bit, 2 * bit_count, values | (1 << bit), values)
    return values


@inline_kernel
def write_bit_planes(address: Address, values: simd.Vector, start: int, bit_count: int) -> None:
    for bit in range(start, bit_count):
        simd.store_masks(address + 2 * bit, values & (1 << bit), 2 * bit_count)


@inline_kernel
def get_bias(bit_count: int) -> int:
    return 1 << (bit_count - 1)


@inline_kernel
def locate_block(address: Address, column: int, bit_count: int) -> int:
    return address + (column >> 3) * bit_count


@inline_kernel
def locate_block_exponent(address: Address, column: int, width: int, bit_count: int) -> int:
    return locate_block(address, (width + LANE_COUNT - 1) & -LANE_COUNT, bit_count) + (column >> 5)


@inline_kernel
def read_short_block(lanes: simd.Vector, address: Address, bit_count: int) -> simd.Vector:
    """Return the values of a packed block of fewer than 24 bits."""
    values, stride = lanes, 2 * bit_count
    if bit_count >= 16:
        values = simd.convert(simd.load_groups(lanes, address, np.uint16, stride), np.int32)
    elif bit_count >= 8:
        values = simd.convert(simd.load_groups(lanes, address, np.uint8, stride), np.int32)
    return read_bit_planes(address, values, bit_count & -8, bit_count) - get_bias(bit_count)


@inline_kernel
def write_short_block(address: Address, values: simd.Vector, bit_count: int) -> None:
    """Write a packed block of fewer than 24 bits. The higher bits of `values` are ignored."""
    values += get_bias(bit_count)
    if bit_count >= 16:
        simd.store_groups(address, values, 2 * bit_count, np.uint16)
    elif bit_count >= 8:
        simd.store_groups(address, values, 2 * bit_count, np.uint8)
    write_bit_planes(address, values, bit_count & -8, bit_count)


@inline_kernel
def read_rounded_block(
    lanes: simd.Vector, address: Address, bit_count: int, column: int, width: int
) -> simd.Vector:
    """Return the float32 values from `column` of a vector that has block exponents."""
    integers = read_short_block(lanes, locate_block(address, column, bit_count), bit_count)
    exponents = load_block_bytes(lanes, locate_block_exponent(address, column, width, bit_count))
    quantization_steps = simd.reinterpret(simd.convert(exponents, np.int32) << 23, np.float32)
    return simd.convert(integers, np.float32) * expand_block_values(lanes, quantization_steps)


@inline_kernel
def read_int32_block(lanes: simd.Vector, address: Address, bit_count: int) -> simd.Vector:
    """Return the values of a packed block of fewer than 32 bits."""
    if bit_count < MIN_BIT_COUNT:
        return read_short_block(lanes, address, bit_count)
    stride = 2 * bit_count
    values = simd.convert(simd.load_groups(lanes, address, np.uint16, stride), np.int32)
    values |= simd.convert(simd.load_groups(lanes, address + 32, np.uint8, stride), np.int32) << 16
    return read_bit_planes(address, values, MIN_BIT_COUNT, bit_count) - get_bias(bit_count)


@inline_kernel
def write_int32_block(address: Address, values: simd.Vector, bit_count: int) -> None:
    if bit_count < MIN_BIT_COUNT:
        write_short_block(address, values, bit_count)
        return
    values += get_bias(bit_count)
    simd.store_groups(address, values, 2 * bit_count, np.uint16)
    simd.store_groups(address + 32, values >> 16, 2 * bit_count, np.uint8)
    write_bit_planes(address, values, MIN_BIT_COUNT, bit_count)


@inline_kernel
def create_header(bit_count: int, top_exponent: int) -> int:
    """Return the header for values below `2**top_exponent` in magnitude, in `bit_count` bits."""
    return bit_count | (top_exponent + 1 - bit_count + EXPONENT_BIAS) << EXPONENT_SHIFT


@inline_kernel
def load_floats(lanes: simd.Vector, address: Address, column: int, width: int) -> simd.Vector:
    return simd.load_block(lanes, address + 4 * column, np.float32, width - column)


@inline_kernel
def load_scratch(lanes: simd.Vector, scratch: int, column: int) -> simd.Vector:
    return simd.load_block(lanes, scratch + 8 * column, np.float64, simd.count_lanes(lanes))


@inline_kernel
def read_block(
    lanes: simd.Vector,
    address: Address,
    header: int,
    column: int,
    width: int,
    is_stored: bool = False,
) -> simd.Vector:
    """Return the float64 values from `column` of the vector that is encoded at `address`."""
    bit_count = header & BIT_COUNT_MASK
    if bit_count == FLOAT32_HEADER:
        return simd.convert(load_floats(lanes, address, column, width), np.float64)
    if bit_count == FLOAT64_HEADER:
        return simd.load_block(lanes, address + 8 * column, np.float64, width - column)
    if has_block_exponents(header):
        return simd.convert(read_rounded_block(lanes, address, header, column, width), np.float64)
    scale = get_power_of_two((header >> EXPONENT_SHIFT) - EXPONENT_BIAS)
    if is_interleaved(bit_count, width, is_stored):
        aligned = simd.convert(load_interleaved(lanes, address, bit_count, column), np.float64)
        return aligned * (scale * get_power_of_two(bit_count - 32))
    address = locate_block(address, column, bit_count)
    if bit_count < 32:
        return simd.convert(read_int32_block(lanes, address, bit_count), np.float64) * scale
    integers = simd.convert(simd.load_groups(lanes, address, np.uint32, 2 * bit_count), np.int64)
    integers = read_bit_planes(address, integers, 32, bit_count)
    integers += INTEGER_SHIFTER_BITS - get_bias(bit_count)
    return (simd.reinterpret(integers, np.float64) - INTEGER_SHIFTER) * scale


@inline_kernel
def add_vector(
    lanes: simd.Vector,
    scratch: int,
    address: Address,
    header: int,
    width: int,
    is_first: bool,
    is_stored: bool = False,
) -> None:
    """Add the vector encoded at `address` to `scratch`, or overwrite `scratch` if `is_first`."""
    for column in range(0, width, simd.count_lanes(lanes)):
        values = read_block(lanes, address, header, column, width, is_stored)
        if not is_first:
            values += load_scratch(lanes, scratch, column)
        simd.store(scratch + 8 * column, values)


@inline_kernel
def choose_packed_header(lanes: simd.Vector, scratch: int, width: int, min_bit_count: int) -> int:
    """Return the header of the narrowest exact packed encoding, or FLOAT64_HEADER if none is."""
    largest = used_bits = simd.convert(lanes, np.int64)
    for column in range(0, width, simd.count_lanes(lanes)):
        magnitudes = simd.absolute(load_scratch(lanes, scratch, column))
        largest = simd.maximum(simd.reinterpret(magnitudes, np.int64), largest)
    largest_bits = simd.reduce_maximum(largest)
    if largest_bits == 0:
        return create_header(min_bit_count, np.int64(0))
    top_exponent = (largest_bits >> 52) - 1022
    if abs(top_exponent) > EXPONENT_BIAS - 64:
        return FLOAT64_HEADER
    scale = get_power_of_two(MAX_MAGNITUDE_BITS + 1 - top_exponent)
    # Scaled magnitudes are below 2**52, so adding 2**52 leaves them in the mantissa. Bit 0 also
    # records a rounded fraction; either way, a vector that sets it is too wide.
    for column in range(0, width, simd.count_lanes(lanes)):
        scaled = simd.absolute(load_scratch(lanes, scratch, column)) * scale
        shifted = scaled + 2.0**52
        inexact = simd.reinterpret(simd.absolute(shifted - 2.0**52 - scaled), np.uint64)
        inexact = (inexact + 0x7FFFFFFFFFFFFFFF) >> 63
        used_bits |= simd.reinterpret(shifted, np.int64) | simd.reinterpret(inexact, np.int64)
    zero_count = simd.count_trailing_zeros(simd.reduce_or(used_bits))
    if zero_count == 0:
        return FLOAT64_HEADER
    return create_header(max(MAX_MAGNITUDE_BITS + 2 - zero_count, min_bit_count), top_exponent)


@inline_kernel
def is_float32_exact(lanes: simd.Vector, scratch: int, width: int) -> bool:
    difference = simd.convert(lanes, np.int64)
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_scratch(lanes, scratch, column)
        rounded = simd.convert(simd.convert(values, np.float32), np.float64)
        difference |= simd.reinterpret(values, np.int64) ^ simd.reinterpret(rounded, np.int64)
    return simd.reduce_or(difference) == 0


@inline_kernel
def write_float32(lanes: simd.Vector, scratch: int, address: Address, width: int) -> None:
    for column in range(0, width, simd.count_lanes(lanes)):
        singles = simd.convert(load_scratch(lanes, scratch, column), np.float32)
        simd.store_prefix(address + 4 * column, singles, width - column)


@inline_kernel
def encode_vector(
    lanes: simd.Vector,
    scratch: int,
    address: Address,
    width: int,
    is_packed: bool,
    min_bit_count: int = MIN_BIT_COUNT,
) -> int:
    """Write `scratch` to `address` in at most `8 * width` bytes, and return the header."""
    header = (
        choose_packed_header(lanes, scratch, width, np.int64(min_bit_count))
        if is_packed
        else FLOAT64_HEADER
    )
    size = get_encoded_size(header, width)
    if size >= 4 * width and is_float32_exact(lanes, scratch, width):
        write_float32(lanes, scratch, address, width)
        return FLOAT32_HEADER
    if size >= 8 * width:
        for column in range(0, width, simd.count_lanes(lanes)):
            doubles = load_scratch(lanes, scratch, column)
            simd.store_prefix(address + 8 * column, doubles, width - column)
        return FLOAT64_HEADER
    bit_count = header & BIT_COUNT_MASK
    scale = get_power_of_two(EXPONENT_BIAS - (header >> EXPONENT_SHIFT))
    if is_interleaved(bit_count, width, False):
        doubles = load_scratch(simd.get_wide_lanes(), scratch, 0)
        aligned = simd.convert(doubles * (scale * get_power_of_two(32 - bit_count)), np.int32)
        store_interleaved(address, aligned, bit_count)
        return header
    for column in range(0, width, simd.count_lanes(lanes)):
        shifted = load_scratch(lanes, scratch, column) * scale + INTEGER_SHIFTER
        integers = simd.reinterpret(shifted, np.int64) - INTEGER_SHIFTER_BITS
        block = locate_block(address, column, bit_count)
        if bit_count < 32:
            write_int32_block(block, simd.convert(integers, np.int32), bit_count)
        else:
            integers += get_bias(bit_count)
            simd.store_groups(block, integers, 2 * bit_count, np.uint32)
            write_bit_planes(block, integers, 32, bit_count)
    return header


@inline_kernel
def copy_floats(lanes: simd.Vector, source: int, target: int, width: int) -> None:
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_floats(lanes, source, column, width)
        simd.store_prefix(target + 4 * column, values, width - column)


@inline_kernel
def get_magnitude_bits(values: simd.Vector) -> simd.Vector:
    """As integers, the bits of NaN compare above those of infinity and of every finite float32."""
    return simd.reinterpret(simd.absolute(values), np.int32)


@inline_kernel
def find_largest_bits(lanes: simd.Vector, address: Address, width: int) -> np.int32:
    """Return the bits of the largest magnitude of a float32 vector."""
    largest = lanes
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_floats(lanes, address, column, width)
        largest = simd.maximum(get_magnitude_bits(values), largest)
    return simd.reduce_maximum(largest)


@inline_kernel
def encode_float32(
    lanes: simd.Vector,
    source: int,
    address: Address,
    width: int,
    is_packed: bool,
    min_bit_count: int = MIN_BIT_COUNT,
    is_stored: bool = False,
) -> int:
    """Encode the float32 vector at `source` without a scratch buffer, in half the instructions."""
    largest_bits = find_largest_bits(lanes, source, width)
    # Commit files store a vector of zeros as float32.
    packs_zeros = largest_bits == 0 and min_bit_count < MIN_BIT_COUNT
    top_exponent = 0 if packs_zeros else (largest_bits >> 23) - 126
    if is_packed and abs(top_exponent) <= MAX_FLOAT32_EXPONENT:
        scale = np.float32(get_power_of_two(31 - top_exponent))
        used_bits = fractions = lanes
        for column in range(0, width, simd.count_lanes(lanes)):
            values = load_floats(lanes, source, column, width)
            integers = simd.convert(values * scale, np.int32)
            used_bits |= integers
            restored = simd.convert(integers, np.float32) * get_power_of_two(top_exponent - 31)
            fractions |= simd.reinterpret(restored - values, np.int32)
        zero_count = simd.count_trailing_zeros(np.int64(simd.reduce_or(used_bits)))
        header = create_header(max(32 - zero_count, min_bit_count), top_exponent)
        if not simd.reduce_or(fractions) and get_encoded_size(header, width) < 4 * width:
            bit_count = header & BIT_COUNT_MASK
            if is_interleaved(bit_count, width, is_stored):
                block = load_floats(simd.get_wide_lanes(), source, 0, WIDE_LANE_COUNT)
                store_interleaved(address, simd.convert(block * scale, np.int32), bit_count)
                return header
            for column in range(0, width, simd.count_lanes(lanes)):
                values = load_floats(lanes, source, column, width)
                integers = simd.convert(values * scale, np.int32) >> 32 - bit_count
                write_int32_block(locate_block(address, column, bit_count), integers, bit_count)
            return header
    copy_floats(lanes, source, address, width)
    return FLOAT32_HEADER


@inline_kernel
def encode_quantized(source: int, address: Address, largest_bits: np.int32, exponent: int) -> int:
    """Pack 128 floats that were rounded to multiples of `2**exponent`, without examining them.

    `largest_bits` is that of the unrounded values. Return 0 if they need `encode_float32`.
    """
    # The rounding adds at most one unit in the last place of the largest magnitude.
    top_exponent = (np.int64(largest_bits) + 1 >> 23) - 126
    bit_count = top_exponent + 1 - exponent
    if abs(top_exponent) > MAX_FLOAT32_EXPONENT or not is_interleaved(
        bit_count, WIDE_LANE_COUNT, False
    ):
        return 0
    values = load_floats(simd.get_wide_lanes(), source, 0, WIDE_LANE_COUNT)
    aligned = simd.convert(values * np.float32(get_power_of_two(31 - top_exponent)), np.int32)
    store_interleaved(address, aligned, bit_count)
    return create_header(bit_count, top_exponent)


@inline_kernel
def decode_float32(
    lanes: simd.Vector,
    address: Address,
    header: int,
    target: int,
    width: int,
    is_stored: bool = False,
) -> bool:
    """Decode to float32 without a scratch buffer. Return False if `header` needs one."""
    bit_count, exponent = header & BIT_COUNT_MASK, (header >> EXPONENT_SHIFT) - EXPONENT_BIAS
    if bit_count == FLOAT32_HEADER:
        copy_floats(lanes, address, target, width)
        return True
    if has_block_exponents(header):
        for column in range(0, width, simd.count_lanes(lanes)):
            values = read_rounded_block(lanes, address, header, column, width)
            simd.store_prefix(target + 4 * column, values, width - column)
        return True
    if not ABSENT_HEADER < bit_count < 32 or abs(exponent) > MAX_FLOAT32_EXPONENT:
        return False
    if is_interleaved(bit_count, width, is_stored):
        scale = np.float32(get_power_of_two(exponent + bit_count - 32))
        for column in range(0, width, simd.count_lanes(lanes)):
            aligned = simd.convert(load_interleaved(lanes, address, bit_count, column), np.float32)
            simd.store(target + 4 * column, aligned * scale)
        return True
    scale = np.float32(get_power_of_two(exponent))
    for column in range(0, width, simd.count_lanes(lanes)):
        integers = read_int32_block(lanes, locate_block(address, column, bit_count), bit_count)
        values = simd.convert(integers, np.float32) * scale
        simd.store_prefix(target + 4 * column, values, width - column)
    return True
