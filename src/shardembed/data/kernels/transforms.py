"""The loops of the column transforms. docs/transforms.md specifies their results."""

import numpy as np
from numpy.typing import NDArray

from shardembed.data.kernels.keys import mix_key
from shardembed.jit.compilation import kernel


@kernel
def write_combined_keys(
    left: NDArray[np.int64], right: NDArray[np.int64], keys: NDArray[np.int64]
) -> None:
    for index in range(len(keys)):
        keys[index] = np.int64(mix_key(left[index]) + np.uint64(right[index]))


def combine_keys(left: NDArray[np.int64], right: NDArray[np.int64]) -> NDArray[np.int64]:
    write_combined_keys(left, right, keys := np.empty_like(left))
    return keys


@kernel
def write_buckets(
    values: NDArray[np.float32], boundaries: NDArray[np.float32], buckets: NDArray[np.int64]
) -> None:
    """A binary search without branches on the values, which would be mispredicted."""
    buckets[:] = 0
    length = len(boundaries) + 1
    while length > 1:
        half = length // 2
        for index in range(len(values)):
            buckets[index] += half * (boundaries[buckets[index] + half - 1] <= values[index])
        length -= half


def find_buckets(values: NDArray[np.float32], boundaries: NDArray[np.float32]) -> NDArray[np.int64]:
    write_buckets(values, boundaries, buckets := np.empty(len(values), np.int64))
    return buckets
