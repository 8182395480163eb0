"""The exact sums of the dense gradients and buffer changes of a step's micro-batches.

Each element has an expansion as in `numerics.expansions`. Few elements have more than term 0, so
most pages of the later terms are never accessed and occupy no memory. Tasks may add to different
elements concurrently.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, load_floats, prefetch_range
from shardembed.numerics.expansions import (
    allocate_terms,
    compute_max_term_count,
    compute_two_sum,
    is_exact_sum,
    round_expansion,
)


class Accumulator(NamedTuple):
    """The addresses of the arrays of `DenseSums` in one process, and the shape of `terms`."""

    terms: int
    spill_counts: int
    is_spilled: int
    max_term_count: int
    value_count: int


class DenseSums(NamedTuple):
    # [term, row, column]. An element's terms after its `spill_counts` are undefined.
    terms: NDArray[np.float64]
    spill_counts: NDArray[np.uint8]  # [row, column]: the number of terms after term 0.
    is_spilled: NDArray[np.bool_]  # Whether any of a row's `spill_counts` is not 0.

    @classmethod
    def create_zeros(cls, row_count: int, addend_count: int) -> "DenseSums":
        """Return sums in private memory, for up to `addend_count` additions to each element."""
        shape = (row_count, DENSE_ROW_WIDTH)
        terms = np.zeros((compute_max_term_count(addend_count), *shape))
        return cls(terms, np.zeros(shape, np.uint8), np.zeros(row_count, np.bool_))

    def get_accumulator(self) -> Accumulator:
        terms, spill_counts, is_spilled = (array.ctypes.data for array in self)
        return Accumulator(terms, spill_counts, is_spilled, len(self.terms), self.spill_counts.size)


@inline_kernel
def spill_error(sums: Accumulator, index: int, error: float) -> None:
    """Add the rounding error of term 0 to the later terms of element `index`."""
    spill_count, term = np.int64(simd.load_scalar(sums.spill_counts + index, np.uint8)), 1
    while abs(error) > 0:  # False for NaN.
        address, previous = sums.terms + 8 * (term * sums.value_count + index), 0.0
        if term <= spill_count:
            previous = simd.load_scalar(address, np.float64)
        else:
            assert term < sums.max_term_count, "an exact sum exceeds max_term_count"
            simd.store(sums.spill_counts + index, np.uint8(term))
            simd.store(sums.is_spilled + index // DENSE_ROW_WIDTH, np.uint8(1))
        total, error = compute_two_sum(previous, error)
        simd.store(address, total)
        term += 1


@inline_kernel
def try_add_block(
    lanes: simd.Vector, values: int, source: int, target: int, column: int, count: int
) -> bool:
    """Add the block from `column` as in `add_segment`, unless that is inexact."""
    previous = simd.convert(lanes, np.float64)
    if source:
        previous = simd.load_block(lanes, source + 8 * column, np.float64, count - column)
    addends = simd.convert(load_floats(lanes, values, column, count), np.float64)
    total = previous + addends
    is_exact = is_exact_sum(previous, addends, total)
    if is_exact:
        simd.store_prefix(target + 8 * column, total, count - column)
    return is_exact


@kernel
def add_inexact_segment(
    sums: Accumulator, index: int, values: int, source: int, target: int, start: int, count: int
) -> bool:
    """The slow path of `add_segment`, for its columns from `start`."""
    is_finite = True
    for group in range(start, count, LANE_COUNT):
        if try_add_block(simd.get_narrow_lanes(), values, source, target, group, count):
            continue
        for column in range(group, min(group + LANE_COUNT, count)):
            previous = simd.load_scalar(source + 8 * column, np.float64) if source else 0.0
            addend = np.float64(simd.load_scalar(values + 4 * column, np.float32))
            total, error = compute_two_sum(previous, addend)
            simd.store(target + 8 * column, total)
            spill_error(sums, index + column, error)
            is_finite &= np.isfinite(addend)
    return is_finite


@inline_kernel
def add_segment(
    sums: Accumulator, index: int, values: int, source: int, target: int, count: int
) -> bool:
    """Add the `count` float32 values at the address `values` to the elements from `index`.

    Their term 0 is read at `source`, or is zero if that address is 0, and is written to `target`.
    Return False if a finite sum received NaN or infinity.
    """
    start = int(np.int64(0))
    if count == WIDE_LANE_COUNT:  # One check for all groups costs a third of one for each.
        if try_add_block(simd.get_wide_lanes(), values, source, target, start, WIDE_LANE_COUNT):
            return True
    else:
        while try_add_block(simd.get_narrow_lanes(), values, source, target, start, count):
            start += LANE_COUNT
            if start >= count:
                return True
    return add_inexact_segment(sums, index, values, source, target, start, count)


@kernel
def add_dense_values(values: NDArray[np.float32], sums: Accumulator, index: int) -> bool:
    """Add `values` to the elements from `index`. Return False as `add_segment` does."""
    is_finite = True
    for start in range(0, len(values), WIDE_LANE_COUNT):
        address, target = simd.get_address(values) + 4 * start, sums.terms + 8 * (index + start)
        prefetch_range(address + STREAM_PREFETCH_BYTES, 4 * WIDE_LANE_COUNT)
        prefetch_range(target + STREAM_PREFETCH_BYTES, 8 * WIDE_LANE_COUNT)
        count = min(len(values) - start, WIDE_LANE_COUNT)
        is_finite &= add_segment(sums, index + start, address, target, target, count)
    return is_finite


@inline_kernel
def take_expansion(sums: DenseSums, row: int, terms: NDArray[np.float64]) -> int:
    """Copy the expansion of `row` to `terms`, remove its later terms, and return its term count."""
    term_count = 1 + int(np.int64(sums.spill_counts[row].max()))
    for term in range(term_count):
        for column in range(DENSE_ROW_WIDTH):
            is_defined = term <= sums.spill_counts[row, column]
            terms[term, column] = sums.terms[term, row, column] if is_defined else 0.0
    sums.spill_counts[row].fill(0)
    sums.is_spilled[row] = False
    return term_count


@kernel
def take_expansions(sums: DenseSums, rows: NDArray[np.int64], terms: NDArray[np.float64]) -> None:
    """Call `take_expansion` for each of `rows`, and concatenate the results in `terms`."""
    position = 0
    for row in rows:
        position += take_expansion(sums, row, terms[position:])


@kernel
def round_dense_sums(sums: DenseSums) -> NDArray[np.float64]:
    """Round each expansion to its term 0, and return that term."""
    terms = allocate_terms(DENSE_ROW_WIDTH)
    for row in range(len(sums.is_spilled)):
        if sums.is_spilled[row]:
            target = simd.get_address(sums.terms[0, row])
            round_expansion(terms, take_expansion(sums, row, terms), target, terms.shape[1])
    return sums.terms[0]
