"""Exact accumulation of the dense model's gradients."""

import numpy as np
from numpy.typing import NDArray

from shardembed.kernels.compilation import kernel

FLOAT32_MAGNITUDE_MASK = 0x7FFFFFFF
FLOAT32_INFINITY_BITS = 0x7F800000


@kernel
def add_rounded_values(
    values: NDArray[np.float32], exponent: int, sums: NDArray[np.float64]
) -> float:
    """Add `values`, rounded to multiples of `2**exponent`, to the beginning of `sums`.

    Return the largest magnitude before rounding, or infinity if a value is NaN. The rounding is
    valid up to 2**51 grid units; the caller discards `sums` if the magnitude is larger.
    """
    # The float64 spacing at `shift` is the grid, so the addition rounds to nearest even.
    shift = 1.5 * 2.0 ** (exponent + 52.0)
    bits = values.view(np.int32)
    # Magnitudes are ordered as their bit patterns are, with NaN above infinity.
    largest = np.int32(0)
    for index in range(len(values)):
        sums[index] += (np.float64(values[index]) + shift) - shift
        largest = max(largest, np.int32(bits[index] & FLOAT32_MAGNITUDE_MASK))
    return np.float64(np.int32(min(largest, FLOAT32_INFINITY_BITS)).view(np.float32))


@kernel
def sum_squares(values: NDArray[np.float32]) -> float:
    """Return the sum of squares, accumulated in 32 float64 lanes."""
    lanes = np.zeros(32, np.float64)
    for start in range(0, len(values), 32):
        block = values[start : start + 32]
        for lane in range(len(block)):
            lanes[lane] += np.float64(block[lane]) * np.float64(block[lane])
    total = 0.0
    for lane in range(32):
        total += lanes[lane]
    return total
