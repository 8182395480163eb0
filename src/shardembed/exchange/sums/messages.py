"""Encodes sums into a message, and locates the vectors of a received one."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.sums.factored import FACTORED_HEADER, expand_gradient
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.exchange.sums.sources import (
    Sources,
    add_bounded_sources,
    add_sources,
    build_expansion,
    get_source,
    has_exponent_bounds,
    open_sources,
    read_gradient,
    read_gradient_source,
    read_source,
)
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.jit.system_calls import call_mempcpy
from shardembed.numerics.codec import (
    ABSENT_HEADER,
    BIT_COUNT_MASK,
    EXPANSION_BIT_COUNT,
    EXPONENT_SHIFT,
    FLOAT32_HEADER,
    FLOAT64_HEADER,
    MAX_MAGNITUDE_BITS,
    MAX_TERM_COUNT,
    MIN_BIT_COUNT,
    encode_float32,
    encode_quantized,
    encode_vector,
    get_encoded_size,
    has_block_exponents,
    is_expansion,
    prefetch_range,
    write_float32,
)
from shardembed.numerics.row_rounding import encode_rounded
from shardembed.system.addresses import Address, ArenaOffset

TARGET_PREFETCH_BYTES = 2048
# Returned instead of a header or a byte count.
INEXACT_SUM, CAPACITY_EXCEEDED = -1, -2


class Encoding(NamedTuple):
    """How `encode_sums` writes its vectors."""

    is_packed: bool
    min_bit_count: int = MIN_BIT_COUNT
    row_bit_count: int = 0  # As in `Sources`.
    is_gradient: bool = False  # As in `add_sources`.


@kernel
def encode_inexact_sum(
    sources: Sources, start: int, stop: int, width: int, target: int, capacity: int
) -> int:
    """Write an expansion of at most `capacity` bytes. Return its header or CAPACITY_EXCEEDED."""
    terms, term_count = build_expansion(sources, start, stop, width)
    if 8 * width * term_count > capacity:
        return CAPACITY_EXCEEDED
    for term in range(term_count):
        for column in range(width):
            simd.store(target + 8 * (width * term + column), terms[term, column])
    return EXPANSION_BIT_COUNT | term_count << EXPONENT_SHIFT if term_count > 1 else FLOAT64_HEADER


@inline_kernel
def add_gradients(
    lanes: simd.Vector, sources: Sources, start: int, stop: int, width: int, scratch: int
) -> bool:
    """Do as `add_sources` for gradients, without its checks if their exponents exclude an error."""
    return (
        has_exponent_bounds(lanes, sources, stop, width)
        and stop - start <= add_bounded_sources(lanes, sources, start, stop, scratch)
    ) or add_sources(lanes, sources, start, stop, width, scratch, np.bool_(True))


@inline_kernel
def encode_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    target: int,
    is_finished: bool,
    encoding: Encoding,
) -> int:
    """Return the header of the vector that was written to `target`, or INEXACT_SUM."""
    is_packed, min_bit_count, row_bit_count, is_gradient = encoding
    prefetch_range(target + TARGET_PREFETCH_BYTES, 4 * width)
    source, header = scratch, get_source(sources, start)[1]
    if stop - start == 1:  # A block16 row or a relayed vector is copied, unless it must be rounded.
        is_copied = simd.load_scalar(sources.sources + 8 * start, np.int64) < 0 and not is_finished
        if has_block_exponents(header):
            is_copied = (row_bit_count == 0) | (row_bit_count >= header)
            is_finished |= not is_copied
        size = get_encoded_size(header, width)
        if is_copied and size <= 8 * width:
            call_mempcpy(target, read_source(sources, start, width)[0], size)
            return header
    is_wide = simd.count_lanes(lanes) == WIDE_LANE_COUNT
    if stop - start == 1 and header == FACTORED_HEADER and is_wide:
        address = read_gradient_source(sources, start, width)[0]
        largest_bits, exponent = expand_gradient(lanes, sources.base, address, width, scratch)
        if is_packed:
            packed_header = encode_quantized(scratch, target, largest_bits, exponent)
            if packed_header:
                return packed_header
    elif stop - start == 1 and (header == FLOAT32_HEADER) | (header == FACTORED_HEADER):
        if is_gradient:
            source = read_gradient(lanes, sources, start, width, scratch)[0]
        else:
            source = read_source(sources, start, width)[0]
        if width == 1 and not row_bit_count:  # The state of a moved row. Packing cannot shrink it.
            simd.store(target, simd.load_scalar(source, np.uint32))
            return FLOAT32_HEADER
    else:
        # A constant argument gives each case a loop of its own.
        if not is_gradient:
            add_sources(lanes, sources, start, stop, width, scratch, np.bool_(False))
        elif not add_gradients(lanes, sources, start, stop, width, scratch):
            return INEXACT_SUM
        if not is_finished:
            return encode_vector(lanes, scratch, target, width, is_packed, min_bit_count)
        write_float32(lanes, scratch, scratch, width)
    if row_bit_count:
        return encode_rounded(lanes, source, target, width, row_bit_count, is_packed)
    return encode_float32(lanes, source, target, width, is_packed, min_bit_count)


@kernel
def encode_sums(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    message: int,
    capacity: int,
    encoding: Encoding,
) -> int:
    """Write the header of each sum, and then the vectors, to an address. Return the byte count.

    `capacity` must suffice for sums of one term. Expansions can make the result CAPACITY_EXCEEDED.
    """
    starts, _, widths, targets = sums
    sources = open_sources(base, sums, references, stop, encoding.row_bit_count)
    target = message + 2 * (stop - start)
    for index in range(start, stop):
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        width, rest = np.int64(abs(widths[index])), (scratch, target, widths[index] < 0, encoding)
        if first == last:
            header = ABSENT_HEADER
        elif width == WIDE_LANE_COUNT:
            header = encode_sum(simd.get_wide_lanes(), sources, first, last, WIDE_LANE_COUNT, *rest)
        else:
            header = encode_sum(simd.get_narrow_lanes(), sources, first, last, width, *rest)
        if header == INEXACT_SUM:
            free_bytes = message + capacity - target - 4 * (targets[stop] - targets[index + 1])
            header = encode_inexact_sum(
                sources, int(first), int(last), int(width), target, free_bytes
            )
            if header == CAPACITY_EXCEEDED:
                return CAPACITY_EXCEEDED
        simd.store(message + 2 * (index - start), np.uint16(header))
        target += get_encoded_size(header, width)
    return target - message


@kernel
def locate_vectors(
    base: Address,
    offset: ArenaOffset,
    length: int,
    widths: NDArray[np.int16],
    references: NDArray[np.int64],
    is_gradient: bool,
) -> bool:
    """Fill in the references to a result of `encode_sums`, and return whether it is valid.

    The reference of an absent vector is unchanged.
    """
    position = offset + 2 * len(widths)
    if length < 2 * len(widths):
        return False
    for index in range(len(widths)):
        header = np.int64(simd.load_scalar(base + offset + 2 * index, np.uint16))
        width, bit_count = np.int64(widths[index]), header & BIT_COUNT_MASK
        is_vector = (header <= FLOAT64_HEADER) | (
            ABSENT_HEADER < bit_count <= MAX_MAGNITUDE_BITS + 1
        )
        if is_vector or (
            is_gradient and is_expansion(header) and 2 <= header >> EXPONENT_SHIFT <= MAX_TERM_COUNT
        ):
            references[index] = position << HEADER_BITS | header
            position += get_encoded_size(header, width)
        elif header != ABSENT_HEADER:
            return False
    return position == offset + length
