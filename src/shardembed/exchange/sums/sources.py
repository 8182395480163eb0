"""Reads the encoded vectors of a list of sums, and adds them exactly."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import BLOCK16_HEADER, FLOAT64_PRECISION
from shardembed.exchange.sums.factored import (
    FACTORED_HEADER,
    expand_any_gradient,
    expand_gradient,
    prefetch_factored,
)
from shardembed.exchange.sums.lists import HEADER_BITS, HEADER_MASK, SumList
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.numerics.codec import (
    BIT_COUNT_MASK,
    EXPONENT_BIAS,
    EXPONENT_SHIFT,
    FLOAT32_HEADER,
    FLOAT64_HEADER,
    get_power_of_two,
    is_expansion,
    load_floats,
    load_scratch,
    prefetch_range,
    read_block,
)
from shardembed.numerics.expansions import (
    add_to_expansion,
    allocate_terms,
    compute_two_sum,
    is_exact_sum,
    round_expansion,
)
from shardembed.numerics.optimizers import FLOAT32_INFINITY_BITS
from shardembed.numerics.row_rounding import load_rounded
from shardembed.system.addresses import Address

# A prefetch that misses the TLB blocks later instructions until its page walk ends. Walks overlap
# only if they start together, so this many rows get their first prefetch in one short loop.
PAGE_WALK_COUNT = 32
SOURCE_PREFETCH_DISTANCE = 12
# Gradients lie in few pages, so one prefetch per source is faster than those loops.
GRADIENT_PREFETCH_DISTANCE, FIRST_LINE_PREFETCH_DISTANCE = 8, 24
# Updates read the references of received gradients in the order of the rows, which is random.
REFERENCE_PREFETCH_DISTANCE = 48

get_half_lanes = simd.define_lanes(WIDE_LANE_COUNT // 2)  # Two terms of them fit in the registers.


class Sources(NamedTuple):
    """Addresses for reading the sources of one task, which end before the index `end`."""

    base: Address
    sources: int
    references: int
    end: int
    # If not 0, each source outside a message is a row. Rows and finished sums are rounded to it.
    row_bit_count: int


@inline_kernel
def open_sources(
    base: Address, sums: SumList, references: NDArray[np.int64], stop: int, row_bit_count: int = 0
) -> Sources:
    addresses = simd.get_address(sums.sources), simd.get_address(references)
    return Sources(base, addresses[0], addresses[1], int(sums.starts[stop] + 0), row_bit_count + 0)


@inline_kernel
def get_reference(sources: Sources, index: int) -> int:
    reference = simd.load_scalar(sources.sources + 8 * index, np.int64)
    if reference < 0:
        reference = simd.load_scalar(sources.references + 8 * ~reference, np.int64)
    return reference


@inline_kernel
def get_source(sources: Sources, index: int) -> tuple[int, int]:
    """Return the address and header of a source."""
    reference = get_reference(sources, index)
    return sources.base + (reference >> HEADER_BITS), reference & HEADER_MASK


@inline_kernel
def prefetch_reference(base: Address, reference: int, width: int) -> None:
    address, header = base + (reference >> HEADER_BITS), reference & HEADER_MASK
    if header == BLOCK16_HEADER:
        prefetch_range(address, 2 * width + simd.CACHE_LINE_BYTES)
    else:
        prefetch_range(address, 4 * width)
        # The last byte of the last load, which may be unaligned and waits for its masked lanes too.
        simd.prefetch(address + (4 * width - 1 | simd.CACHE_LINE_BYTES - 1))


@inline_kernel
def read_source(sources: Sources, index: int, width: int) -> tuple[int, int]:
    """Call `get_source`, and prefetch a later source, which usually has the same width."""
    if index % PAGE_WALK_COUNT == 0:
        for ahead in range(index + PAGE_WALK_COUNT, min(index + 2 * PAGE_WALK_COUNT, sources.end)):
            simd.prefetch(get_source(sources, ahead)[0])
    later = get_reference(sources, min(index + SOURCE_PREFETCH_DISTANCE, sources.end - 1))
    prefetch_reference(sources.base, later, width)
    return get_source(sources, index)


@inline_kernel
def read_gradient_source(sources: Sources, index: int, width: int) -> tuple[int, int]:
    """Do as `read_source` for a gradient, which may be factored."""
    last = sources.end - 1
    ahead = min(index + REFERENCE_PREFETCH_DISTANCE, last)
    source = simd.load_scalar(sources.sources + 8 * ahead, np.int64)
    simd.prefetch(sources.references + 8 * max(~source, 0))
    simd.prefetch(get_source(sources, min(index + FIRST_LINE_PREFETCH_DISTANCE, last))[0])
    later = get_reference(sources, min(index + GRADIENT_PREFETCH_DISTANCE, last))
    if later & HEADER_MASK == FACTORED_HEADER:
        prefetch_factored(sources.base, sources.base + (later >> HEADER_BITS), width)
    else:
        prefetch_reference(sources.base, later, width)
    return get_source(sources, index)


@inline_kernel
def locate_addend(scratch: int, width: int) -> int:
    """Return the address of a float32 vector that follows the float64 sum at `scratch`."""
    return scratch + 8 * (width + LANE_COUNT - 1 & -LANE_COUNT)


@inline_kernel
def expand_source(
    lanes: simd.Vector, base: Address, address: Address, header: int, width: int, scratch: int
) -> tuple[int, int]:
    """Return the address and header of a gradient, which is computed here if it is factored."""
    if header != FACTORED_HEADER:
        return address, header
    target = locate_addend(scratch, width)
    if simd.count_lanes(lanes) == WIDE_LANE_COUNT:
        expand_gradient(lanes, base, address, width, target)
    else:
        expand_any_gradient(base, address, int(np.int64(width)), target)
    return target, FLOAT32_HEADER


@inline_kernel
def read_gradient(
    lanes: simd.Vector, sources: Sources, index: int, width: int, scratch: int
) -> tuple[int, int]:
    """Do as `read_source`. The result may be overwritten by the next call."""
    address, header = read_gradient_source(sources, index, width)
    return expand_source(lanes, sources.base, address, header, width, scratch)


@inline_kernel
def read_addend(
    lanes: simd.Vector, address: Address, header: int, column: int, width: int, row_bit_count: int
) -> simd.Vector:
    if row_bit_count:
        values = load_rounded(lanes, address, column, width, row_bit_count, header)
        return simd.convert(values, np.float64)
    return read_block(lanes, address, header, column, width)


@inline_kernel
def has_exponent_bounds(lanes: simd.Vector, sources: Sources, stop: int, width: int) -> bool:
    """Return whether `add_bounded_sources` applies, and is likely to find the exponents."""
    # Sums from other hosts come last, and only they can be float64.
    is_wide = width == simd.count_lanes(lanes) == WIDE_LANE_COUNT
    return is_wide and get_source(sources, stop - 1)[1] != FLOAT64_HEADER


@inline_kernel
def add_bounded_sources(
    lanes: simd.Vector, sources: Sources, start: int, stop: int, scratch: int
) -> float:
    """Add gradients as wide as `lanes` without checks. Return how many such addends sum exactly.

    All addends are multiples of `2**bottom` below `2**top`. A packed header has both exponents.
    The result is 0 if they are unknown.
    """
    width, total = simd.count_lanes(lanes), simd.convert(lanes, np.float64)
    top, bottom, sign_bits = -1024, 1024, simd.broadcast(-(2**31), np.int32)
    # Of the float32 addends: the largest magnitude, and 2**31 less the smallest lowest set bit.
    group_lanes = largest = finest = simd.get_narrow_lanes()
    for index in range(start, stop):
        address, header = read_gradient_source(sources, index, width)
        if header == FACTORED_HEADER:
            target = locate_addend(scratch, width)
            bits, exponent = expand_gradient(lanes, sources.base, address, width, target)
            if bits:  # The rounding may have doubled the magnitude.
                top, bottom = max(top, (bits >> 23) - 125), min(bottom, exponent)
            total += simd.convert(load_floats(lanes, target, 0, width), np.float64)
            continue
        if header == FLOAT32_HEADER:
            for column in range(0, width, LANE_COUNT):
                magnitudes = simd.absolute(load_floats(group_lanes, address, column, width))
                words = simd.reinterpret(magnitudes, np.int32)
                # For a power of two, this can be as little as half of that bit.
                lowest_bits = magnitudes - simd.reinterpret(words & (words - 1), np.float32)
                inverted = sign_bits - simd.reinterpret(lowest_bits, np.int32)
                largest, finest = simd.maximum(largest, words), simd.maximum(finest, inverted)
        elif header >> EXPONENT_SHIFT and not is_expansion(header):
            exponent = (header >> EXPONENT_SHIFT) - EXPONENT_BIAS
            top, bottom = max(top, exponent + (header & BIT_COUNT_MASK)), min(bottom, exponent)
        else:
            return 0.0
        total += read_block(lanes, address, header, np.int64(0), width)
    simd.store(scratch, total)
    largest_bits = simd.reduce_maximum(largest)
    if largest_bits:
        biased_exponent = 2**31 - simd.reduce_maximum(finest) >> 23
        top = max(top, (largest_bits >> 23) - 126)
        bottom = min(bottom, biased_exponent - 127 if biased_exponent else -149)
    spare_bits = max(min(FLOAT64_PRECISION - (top - bottom), 64), -64)
    return get_power_of_two(spare_bits) * (largest_bits < FLOAT32_INFINITY_BITS)


@kernel
def round_two_terms(sources: Sources, start: int, stop: int, scratch: int) -> None:
    """Round the sum of wide gradients whose rounding errors are known to have an exact sum."""
    lanes, width = get_half_lanes(), WIDE_LANE_COUNT
    for column in range(0, width, simd.count_lanes(lanes)):
        total = errors = simd.convert(lanes, np.float64)
        for index in range(start, stop):
            prefetch_range(get_source(sources, min(index + 4, stop - 1))[0], 4 * width)
            source = get_source(sources, index)
            address, header = expand_source(lanes, sources.base, *source, width, scratch)
            total, error = compute_two_sum(total, read_block(lanes, address, header, column, width))
            errors += error
        simd.store(scratch + 8 * column, total + errors)


@inline_kernel
def add_sources(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    is_gradient: bool,
) -> bool:
    """Write the sum of the sources in `[start, stop)` to `scratch`, or return False if inexact.

    Only gradients are checked: the quantization of weights makes their sums exact.
    """
    total = simd.convert(lanes, np.float64)
    is_in_registers = width <= (LANE_COUNT if is_gradient else simd.count_lanes(lanes))
    for index in range(start, stop):
        if is_gradient:
            address, header = read_gradient(lanes, sources, index, width, scratch)
            if is_expansion(header):
                return False
        else:
            address, header = read_source(sources, index, width)
        is_local = simd.load_scalar(sources.sources + 8 * index, np.int64) >= 0
        row_bit_count = sources.row_bit_count * is_local
        if is_in_registers:
            values = read_addend(lanes, address, header, np.int64(0), width, row_bit_count)
            previous, total = total, total + values
            if is_gradient and not is_exact_sum(previous, values, total):
                return False
            continue
        for column in range(0, width, simd.count_lanes(lanes)):
            values = read_addend(lanes, address, header, column, width, row_bit_count)
            if index == start:
                simd.store(scratch + 8 * column, values)
                continue
            previous = load_scratch(lanes, scratch, column)
            block_total = previous + values
            simd.store(scratch + 8 * column, block_total)
            if is_gradient and not is_exact_sum(previous, values, block_total):
                return False
    if is_in_registers:
        simd.store(scratch, total)
    return True


@kernel
def build_expansion(
    sources: Sources, start: int, stop: int, width: int
) -> tuple[NDArray[np.float64], int]:
    """Return the terms and the term count of the exact sum of the sources in `[start, stop)`."""
    terms, term_count = allocate_terms(width), int(np.int64(0))
    addend = np.empty(width, np.float32)
    for index in range(start, stop):
        (address, header), vector_count = read_gradient_source(sources, index, width), 1
        if is_expansion(header):
            vector_count, header = header >> EXPONENT_SHIFT, FLOAT64_HEADER
        elif header == FACTORED_HEADER:
            expand_any_gradient(sources.base, address, width, simd.get_address(addend))
            address, header = simd.get_address(addend), FLOAT32_HEADER
        for vector in range(vector_count):
            vector_address = address + 8 * width * vector
            term_count = add_to_expansion(terms, term_count, vector_address, header, width)
    addend[0] = 0  # Numba frees an array after its last use.
    return terms, term_count


@kernel
def round_inexact_sum(sources: Sources, start: int, stop: int, width: int, scratch: int) -> None:
    terms, term_count = build_expansion(sources, start, stop, width)
    round_expansion(terms, term_count, scratch, terms.shape[1])


@inline_kernel
def finish_gradient_sum(
    lanes: simd.Vector, sources: Sources, start: int, stop: int, width: int, scratch: int
) -> None:
    """Write the exact sum of all gradients of a row, rounded once to float64, to `scratch`."""
    if has_exponent_bounds(lanes, sources, stop, width):
        count, max_count = stop - start, add_bounded_sources(lanes, sources, start, stop, scratch)
        if count <= max_count:
            return
        # Each error is at most 2**-53 of `count` addends.
        if count * count <= max_count * 2.0**FLOAT64_PRECISION:
            round_two_terms(sources, start, stop, scratch)
            return
    if not add_sources(lanes, sources, start, stop, width, scratch, np.bool_(True)):
        round_inexact_sum(sources, start, stop, int(np.int64(width)), scratch)
