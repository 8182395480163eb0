"""The sources whose gradients are stored as factors: see `numerics.factored_gradients`."""

import numpy as np

from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.jit.simd import CACHE_LINE_BYTES, WIDE_LANE_COUNT
from shardembed.numerics.codec import (
    FLOAT32_HEADER,
    decode_float32,
    find_largest_bits,
    has_block_exponents,
    prefetch_range,
    read_block,
)
from shardembed.numerics.factored_gradients import (
    SAMPLE_FACTORS,
    combine_factors,
    locate_group_gradient,
    locate_total,
)
from shardembed.numerics.gradients import choose_exponent, quantize_vector
from shardembed.numerics.row_rounding import round_floats
from shardembed.system.addresses import Address

# The header of a reference to a MODEL_VECTOR. No message may have it.
FACTORED_HEADER = 62
# `value` is a source, which the model task turns into a reference. It stays valid until the
# gradient has been sent or applied. `factors` is `offset << HEADER_BITS | 2 * group + is_stored`,
# with the arena offset of the sample's factors. A stored gradient replaces its value.
MODEL_VECTOR = define_record("value", "factors")
MODEL_VECTOR_BYTES = MODEL_VECTOR.itemsize


@inline_kernel
def get_group(vector: Record) -> int:
    return (vector.factors & HEADER_MASK) >> 1


@inline_kernel
def prefetch_factored(base: Address, address: Address, width: int) -> None:
    vector = view_record(address, MODEL_VECTOR)
    factors = base + (vector.factors >> HEADER_BITS)
    prefetch_range(base + (vector.value >> HEADER_BITS), 4 * width)
    prefetch_range(locate_group_gradient(factors, get_group(vector), width), 4 * width)
    prefetch_range(factors, CACHE_LINE_BYTES + 4 * width)


@inline_kernel
def write_value(
    lanes: simd.Vector, address: Address, header: int, width: int, row_bit_count: int, target: int
) -> None:
    if not decode_float32(lanes, address, header, target, width):
        for column in range(0, width, simd.count_lanes(lanes)):
            values = simd.convert(read_block(lanes, address, header, column, width), np.float32)
            simd.store_prefix(target + 4 * column, values, width - column)
    if row_bit_count and not (has_block_exponents(header) and header <= row_bit_count):
        round_floats(lanes, target, target, width, row_bit_count)


@kernel
def decode_value(
    address: Address, header: int, width: int, row_bit_count: int, target: int
) -> None:
    """Write the model's input for a vector with one source, as `write_sums` does."""
    if width == WIDE_LANE_COUNT:
        lanes = simd.get_wide_lanes()
        write_value(lanes, address, header, np.int64(WIDE_LANE_COUNT), row_bit_count, target)
    else:
        write_value(simd.get_narrow_lanes(), address, header, width, row_bit_count, target)


@inline_kernel
def read_value(base: Address, vector: Record, width: int, row_bit_count: int, buffer: int) -> int:
    """Return the address of a vector's float32 values, which may be `buffer`."""
    address, header = base + (vector.value >> HEADER_BITS), vector.value & HEADER_MASK
    if header == FLOAT32_HEADER and (row_bit_count == 0 or vector.factors & 1):
        return address
    decode_value(address, header, int(np.int64(width)), row_bit_count + 0, buffer)
    return buffer


@inline_kernel
def expand_gradient(
    lanes: simd.Vector, base: Address, address: Address, width: int, target: int
) -> tuple[np.int32, int]:
    """Write the rounded gradient of the MODEL_VECTOR at `address` to `target`.

    Return the bits of its largest magnitude before the rounding, and the exponent of its step.
    """
    vector = view_record(address, MODEL_VECTOR)
    start = base + (vector.factors >> HEADER_BITS)
    factors = view_record(start, SAMPLE_FACTORS)
    value = read_value(base, vector, width, factors.row_bit_count, target)
    shared = locate_group_gradient(start, get_group(vector), width), locate_total(start)
    combine_factors(lanes, width, value, *shared, target, factors.interaction_gradient)
    largest_bits = find_largest_bits(lanes, target, width)
    exponent = choose_exponent(largest_bits, factors.gradient_bit_count)
    quantize_vector(lanes, target, width, exponent)
    return largest_bits, exponent


@kernel
def expand_any_gradient(base: Address, address: Address, width: int, target: int) -> bool:
    """Call `expand_gradient`, and return whether the gradient is finite."""
    if width == WIDE_LANE_COUNT:
        lanes = simd.get_wide_lanes()
        largest_bits = expand_gradient(lanes, base, address, np.int64(WIDE_LANE_COUNT), target)[0]
    else:
        largest_bits = expand_gradient(simd.get_narrow_lanes(), base, address, width, target)[0]
    return np.isfinite(simd.reinterpret(largest_bits, np.float32))
