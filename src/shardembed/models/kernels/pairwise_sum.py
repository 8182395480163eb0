"""A float32 sum in the order that NumPy uses along a contiguous axis. Digests depend on it."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel

PARTIAL_SUM_COUNT = 8
MAX_LEAF_LENGTH = 128
MAX_TREE_DEPTH = 64


@inline_kernel
def sum_leaf(values: NDArray[np.float32]) -> np.float32:
    total, stop = np.float32(0), len(values) & -PARTIAL_SUM_COUNT
    if stop:
        sums = np.zeros(PARTIAL_SUM_COUNT, np.float32)
        for index in range(stop):
            sums[index % PARTIAL_SUM_COUNT] += values[index]
        total = (sums[0] + sums[1]) + (sums[2] + sums[3])
        total += (sums[4] + sums[5]) + (sums[6] + sums[7])
    for index in range(stop, len(values)):
        total += values[index]
    return total


@kernel
def sum_pairwise(values: NDArray[np.float32]) -> np.float32:
    """Halve `values` until a part is a leaf. The stack is explicit, since kernels are cached."""
    if len(values) <= MAX_LEAF_LENGTH:
        return sum_leaf(values)
    stops, left_sums = np.empty(MAX_TREE_DEPTH, np.int64), np.empty(MAX_TREE_DEPTH, np.float32)
    start, stop, depth = 0, len(values), 0
    while True:
        while stop - start > MAX_LEAF_LENGTH:
            stops[depth] = stop
            stop, depth = start + ((stop - start) >> 1 & -PARTIAL_SUM_COUNT), depth + 1
        total = sum_leaf(values[start:stop])
        while depth and stops[depth - 1] == stop:
            total, depth = left_sums[depth - 1] + total, depth - 1
        if not depth:
            return total
        left_sums[depth - 1], start, stop = total, stop, stops[depth - 1]
