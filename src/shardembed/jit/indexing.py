"""Small array algorithms that the index kernels share."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel

MAX_DIGIT_BITS = 11


@inline_kernel
def find_interval(values: NDArray[np.int64], start: int, stop: int, value: int) -> int:
    """Return the last index in `[start, stop)` of sorted `values` not above `value`, or `start`."""
    count = stop - start
    while count > 1:
        half = count >> 1
        start = start + half if values[start + half] <= value else start
        count -= half
    return start


@inline_kernel
def convert_counts_to_starts(counts: NDArray[Any]) -> int:
    """Replace `counts` by its exclusive prefix sums, and return the total."""
    total = 0
    for index in range(len(counts)):
        count = counts[index]
        counts[index] = total
        total += count
    return total


@kernel
def sort_by_bits(
    values: NDArray[np.int64], shift: int, limit: int, scratch: NDArray[np.int64]
) -> None:
    """Sort `values` by `value >> shift`, which is below `limit`, with a stable radix sort."""
    bit_count, max_digit_bits = 1, 4
    while (limit - 1) >> bit_count:
        bit_count += 1
    while max_digit_bits < MAX_DIGIT_BITS and len(values) >> max_digit_bits:
        max_digit_bits += 1
    pass_count = -(-bit_count // max_digit_bits)
    digit_bits = -(-bit_count // pass_count)
    counts, mask = np.empty(1 << digit_bits, np.uint32), (1 << digit_bits) - 1
    source, target = values, scratch[: len(values)]
    for _ in range(pass_count):
        counts.fill(0)
        for value in source:
            counts[np.uint64(value >> shift & mask)] += 1
        convert_counts_to_starts(counts)
        for value in source:
            digit = np.uint64(value >> shift & mask)
            position = counts[digit]
            target[position], counts[digit] = value, position + 1
        source, target, shift = target, source, shift + digit_bits
    for index in range(len(values) if pass_count & 1 else 0):
        values[index] = source[index]


@inline_kernel
def get_hash_mask(key_count: int) -> int:
    """Return one less than the size of a hash table that `key_count` keys fill at most half."""
    size = 16
    while size < 2 * key_count:
        size *= 2
    return size - 1


@inline_kernel
def find_hash_slot(slots: NDArray[np.int64], mask: int, key: int, first_value: int) -> int:
    """Return the index in `slots` of the (key, value) pair with `key`, or of a free pair.

    Values only increase, and a pair with a value below `first_value` is free, so one table serves
    many sets of keys without being cleared.
    """
    slot = (key * 0x1E3779B97F4A7C15 >> 32) & mask
    while slots[2 * slot + 1] >= first_value and slots[2 * slot] != key:
        slot = (slot + 1) & mask
    return 2 * slot
