"""Exact sums of float32 vectors of any magnitudes. A rounded sum equals `math.fsum(addends)`.

A partial sum is an expansion: float64 vectors, its terms, whose exact sum is its value. It has one
term unless an addition was inexact. The rounding error of term `k` is added to term `k + 1`.
See journal/design/arithmetic.md.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import types
from numpy.typing import NDArray

from shardembed.config.tables import FLOAT64_PRECISION
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import MAX_TERM_COUNT, read_block
from shardembed.system.addresses import Address

# Finite float32 values are multiples of 2**-149 below 2**128.
FLOAT32_RANGE_BITS = 277


def compute_max_term_count(addend_count: int) -> int:
    """Return the most terms that the sum of `addend_count` float32 values can have.

    Each addition errs by at most 2**-53 of a term's total magnitude, so the next term's is smaller
    by `53 - count_bits` bits. A term whose total magnitude is below `2**(53 - 149)` is exact.
    """
    count_bits = addend_count.bit_length()
    excess_bits = FLOAT32_RANGE_BITS + count_bits - FLOAT64_PRECISION
    return min(addend_count, 1 + -(-excess_bits // (FLOAT64_PRECISION - count_bits)))


@simd.intrinsic
def has_nonzero_lane(typing_context: Any, vector: Any) -> simd.Lowering:
    """Return whether a float lane is neither zero nor NaN."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        mask = builder.fcmp_ordered("!=", arguments[0], arguments[0].type(None))
        word = builder.bitcast(mask, ir.IntType(vector.lane_count))
        return builder.icmp_unsigned("!=", word, word.type(0))

    return types.boolean(vector), generate


@inline_kernel
def is_exact_sum(left: simd.Vector, right: simd.Vector, total: simd.Vector) -> bool:
    """Return whether `total = left + right` was exact in all float64 lanes.

    Subtracting the larger operand from `total` is exact, so it reveals any rounding error. A lane
    with one finite and one non-finite operand counts as inexact.
    """
    right_bits = simd.reinterpret(total - left, np.int64) ^ simd.reinterpret(right, np.int64)
    left_bits = simd.reinterpret(total - right, np.int64) ^ simd.reinterpret(left, np.int64)
    return simd.reduce_or(left_bits | right_bits) << 1 == 0  # The shift ignores the sign of zero.


@inline_kernel
def compute_two_sum(left: Any, right: Any) -> tuple[Any, Any]:
    """Return the rounded sum and its exact error, for float64 scalars or vectors."""
    total = left + right
    right_part = total - left
    return total, (left - (total - right_part)) + (right - right_part)


@inline_kernel
def allocate_terms(width: int) -> NDArray[np.float64]:
    """Return the memory of an expansion without terms. Each row is padded to whole groups."""
    return np.empty((MAX_TERM_COUNT, (width + LANE_COUNT - 1) & -LANE_COUNT))


@kernel
def add_to_expansion(
    terms: NDArray[np.float64], term_count: int, address: Address, header: int, width: int
) -> int:
    """Add an encoded vector to `terms[:term_count]`, and return the new `term_count`.

    NaN and infinity stay in term 0 and create no term, since their errors are NaN.
    """
    for column in range(0, width, LANE_COUNT):
        values, term = read_block(simd.get_narrow_lanes(), address, header, column, width), 0
        while term == 0 or has_nonzero_lane(values):
            if term == term_count:
                assert term_count < len(terms), "an exact sum exceeds MAX_TERM_COUNT"
                terms[term].fill(0)
                term_count += 1
            target = simd.get_address(terms) + terms.strides[0] * term + 8 * column
            total, values = compute_two_sum(simd.load(target, np.float64), values)
            simd.store(target, total)
            term += 1
    return term_count


@inline_kernel
def round_column(terms: NDArray[np.float64], term_count: int, column: int) -> float:
    # Shewchuk's Grow-Expansion makes the terms nonoverlapping, in order of increasing magnitude.
    for term in range(1, term_count):
        for lower in range(term):
            pair = compute_two_sum(terms[term, column], terms[lower, column])
            terms[term, column], terms[lower, column] = pair
    total = error = 0.0
    for term in range(term_count - 1, -1, -1):
        value = terms[term, column]
        if error == 0:
            total, error = compute_two_sum(total, value)
        elif value != 0:  # If `error` is half the spacing at `total`, `value` breaks the tie.
            neighbor = total + 2 * error
            is_beyond_tie = (value < 0) == (error < 0) and neighbor - total == 2 * error
            return neighbor if is_beyond_tie else total
    return total


@kernel
def round_expansion(terms: NDArray[np.float64], term_count: int, target: int, width: int) -> None:
    """Write `width` sums, rounded to nearest even, to `target`. This overwrites `terms`."""
    if term_count == 2:
        for column in range(width):
            simd.store(target + 8 * column, terms[0, column] + terms[1, column])
    else:
        for column in range(width):
            simd.store(target + 8 * column, round_column(terms, term_count, column))
