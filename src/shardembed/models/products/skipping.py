"""Finds the parts of a product that need no arithmetic, as for the padding of sequences.

Skipping them changes no bit. A *run* is a start and a stop, as two int64 values.
"""

from typing import Any

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.models.products.packing import Block, count_word_values, count_words, load_words

RUN_BYTES = 16
# Fewer would not repay the smaller tiles or the branches.
MIN_SKIPPED_COUNT, MIN_SEARCHED_COUNT = 4, 48


@inline_kernel
def get_run(runs: int) -> tuple[int, int]:
    return load_word(runs), load_word(runs + 8)


@inline_kernel
def add_to_runs(first: int, end: int, start: int, stop: int) -> int:
    """Append a range to the runs from `first`, or extend the last one. Return their new `end`."""
    if end == first or start - load_word(end - 8) >= MIN_SKIPPED_COUNT:
        simd.store(end, start)
        end += RUN_BYTES
    simd.store(end - 8, stop)
    return end


@inline_kernel
def count_run_elements(first: int, end: int) -> int:
    count = 0
    for run in range(first, end, RUN_BYTES):
        count += get_run(run)[1] - get_run(run)[0]
    return count


@inline_kernel
def load_values(address: int, index: int, count: int) -> simd.Vector:
    return load_words(np.float32(0), address + 4 * index, count - index)


@inline_kernel
def load_bits(address: int, index: int, count: int) -> simd.Vector:
    """Adding zero clears the sign of a zero."""
    return simd.reinterpret(load_values(address, index, count) + 0.0, np.int32)


@inline_kernel
def is_equal(first: int, second: int, count: int) -> bool:
    bits = load_bits(first, 0, count) ^ load_bits(second, 0, count)
    if simd.extract_mask(bits):
        return False
    for index in range(LANE_COUNT, count, LANE_COUNT):
        bits |= load_bits(first, index, count) ^ load_bits(second, index, count)
    return simd.extract_mask(bits) == 0


@inline_kernel
def is_zero(address: int, count: int) -> bool:
    bits = load_bits(address, 0, count)
    if simd.extract_mask(bits):
        return False
    for index in range(LANE_COUNT, count, LANE_COUNT):
        bits |= load_bits(address, index, count)
    return simd.extract_mask(bits) == 0


@inline_kernel
def is_finite(address: int, count: int) -> bool:
    """Values from 2**127 on count as infinite, since bfloat16 may round them up."""
    largest = simd.get_narrow_lanes()
    for index in range(0, count, LANE_COUNT):
        largest = simd.maximum(largest, load_bits(address, index, count) & 0x7FFFFFFF)
    return simd.extract_mask(largest + 0x01000000 >> 31) == 0


@inline_kernel
def list_distinct_rows(rows: Block, runs: int) -> int:
    """Write the runs of rows that differ from their predecessor, and return their end."""
    end, start, address = runs, 0, rows.address
    is_searched = rows.depth_stride == 4 and rows.size >= MIN_SEARCHED_COUNT
    for row in range(1, rows.size * is_searched):
        if is_equal(address, address + rows.stride, rows.depth):
            end, start = add_to_runs(runs, end, start, row) if start < row else end, row + 1
        address += rows.stride
    return add_to_runs(runs, end, start, rows.size) if start < rows.size else end


@kernel
def repeat_rows(runs: int, end: int, output: int, row_bytes: int, row_count: int) -> None:
    """Copy the last row of each run to the rows before the next run."""
    for run in range(runs, end, RUN_BYTES):
        start = get_run(run)[1]
        stop = get_run(run + RUN_BYTES)[0] if run + RUN_BYTES < end else row_count
        source, count = output + (start - 1) * row_bytes, row_bytes // 4
        for target in range(source + row_bytes, output + stop * row_bytes, row_bytes):
            for index in range(0, count, LANE_COUNT):
                simd.store_prefix(
                    target + 4 * index, load_values(source, index, count), count - index
                )


@inline_kernel
def has_zero_terms(left: Block, right: Block, depth: int) -> bool:
    first, second = (
        left.address + depth * left.depth_stride,
        right.address + depth * right.depth_stride,
    )
    if is_zero(first, left.size):
        return is_finite(second, right.size)
    return is_zero(second, right.size) and is_finite(first, left.size)


@inline_kernel
def list_nonzero_words(word: Any, left: Block, right: Block, runs: int) -> int:
    """Write the runs of words in depth that have a term other than zero, and return their end."""
    end, start, value_count = runs, 0, count_word_values(word)
    is_searched = left.stride == right.stride == 4 and left.depth >= MIN_SEARCHED_COUNT
    for index in range(left.depth // value_count * is_searched):
        depth = index * value_count
        if has_zero_terms(left, right, depth) and (
            value_count == 1 or has_zero_terms(left, right, depth + 1)
        ):
            end, start = add_to_runs(runs, end, start, index) if start < index else end, index + 1
    stop = count_words(word, left.depth)
    return add_to_runs(runs, end, start, stop) if start < stop else end
