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
from shardembed.jit.addresses import view_memory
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

TERM_BYTES = 8 * DENSE_ROW_WIDTH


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

    def clear_rows(self, start: int, stop: int) -> None:
        self.terms[0, start:stop].view(np.uint8).fill(0)
        if self.is_spilled[start:stop].any():
            self.spill_counts[start:stop], self.is_spilled[start:stop] = 0, False

    def move_rows(self, start: int, stop: int, target: "DenseSums", target_start: int) -> None:
        """Copy rows to cleared rows of `target`, and clear them."""
        rows, term_count = slice(target_start, target_start + stop - start), 1
        if self.is_spilled[start:stop].any():
            target.spill_counts[rows] = self.spill_counts[start:stop]
            target.is_spilled[rows] = self.is_spilled[start:stop]
            term_count += int(target.spill_counts[rows].max())
        target.terms[:term_count, rows] = self.terms[:term_count, start:stop]
        self.clear_rows(start, stop)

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
def view_spill_counts(sums: Accumulator, row: int) -> NDArray[np.uint8]:
    return view_memory(sums.spill_counts + DENSE_ROW_WIDTH * row, DENSE_ROW_WIDTH, np.uint8)


@inline_kernel
def count_terms(sums: Accumulator, row: int) -> int:
    is_spilled = simd.load_scalar(sums.is_spilled + row, np.uint8)
    return 1 + int(np.int64(view_spill_counts(sums, row).max() if is_spilled else 0))


@kernel
def write_expansion(sums: Accumulator, row: int, term_count: int, target: int) -> None:
    """Copy the terms of `row` to consecutive vectors at the address `target`."""
    spill_counts = view_spill_counts(sums, row)
    for term in range(term_count):
        source = sums.terms + 8 * term * sums.value_count + TERM_BYTES * row
        for column in range(DENSE_ROW_WIDTH):
            is_defined = term <= spill_counts[column]
            value = simd.load_scalar(source + 8 * column, np.float64) if is_defined else 0.0
            simd.store(target + TERM_BYTES * term + 8 * column, value)


@inline_kernel
def clear_spills(sums: Accumulator, row: int) -> None:
    """Remove the terms of `row` after term 0."""
    if simd.load_scalar(sums.is_spilled + row, np.uint8):
        view_spill_counts(sums, row).fill(0)
        simd.store(sums.is_spilled + row, np.uint8(0))


@kernel
def round_spilled_rows(sums: Accumulator) -> None:
    terms = allocate_terms(DENSE_ROW_WIDTH)
    for row in range(sums.value_count // DENSE_ROW_WIDTH):
        term_count = count_terms(sums, row)
        if term_count > 1:
            write_expansion(sums, row, term_count, simd.get_address(terms))
            round_expansion(terms, term_count, sums.terms + TERM_BYTES * row, terms.shape[1])
            clear_spills(sums, row)


def round_dense_sums(sums: DenseSums) -> NDArray[np.float64]:
    """Round each expansion to its term 0, and return that term."""
    round_spilled_rows(sums.get_accumulator())
    return sums.terms[0]
