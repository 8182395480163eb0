"""Small array algorithms that the index kernels share."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.kernels.compilation import inline_kernel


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
