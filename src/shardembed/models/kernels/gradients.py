"""The gradient of the default loss, and exact accumulation of the dense model's gradients."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, prefetch_range
from shardembed.numerics.optimizers import FLOAT32_INFINITY_BITS

# The sigmoid of a logit beyond this limit rounds to 0 or 1 in float32.
LOGIT_LIMIT = 128.0
SQUARING_COUNT = 10
SERIES_TERM_COUNT = 10


@inline_kernel
def get_shift(exponent: int) -> float:
    """Return a value whose float64 spacing is `2**exponent`: adding it rounds to that spacing."""
    return math.ldexp(1.5, exponent + 52)


@inline_kernel
def add_rounded_vector(
    values: simd.Vector, shift: float, sums: int, target: int, count: int
) -> simd.Vector:
    """Add `count` lanes to the float64 values at `sums`, or to zeros if that address is 0.

    Write the results to `target`, and return the bits of the magnitudes of `values`.
    """
    rounded = (simd.convert(values, np.float64) + shift) - shift
    if sums:
        rounded += simd.load_prefix(sums, np.float64, count)
    simd.store_prefix(target, rounded, count)
    return simd.reinterpret(simd.absolute(values), np.int32)


@inline_kernel
def decode_magnitude(bits: int) -> float:
    """Convert float32 bits, which are ordered as the magnitudes are. NaN becomes infinity."""
    return np.float64(simd.reinterpret(np.int32(min(bits, FLOAT32_INFINITY_BITS)), np.float32))


@kernel
def add_rounded_values(
    values: NDArray[np.float32], exponent: int, sums: NDArray[np.float64]
) -> float:
    """Add `values`, rounded to multiples of `2**exponent`, to the beginning of `sums`.

    Return the largest magnitude before rounding, or infinity if a value is NaN. The rounding is
    valid up to 2**51 quantization steps; the caller discards `sums` if the magnitude is larger.
    """
    shift, largest = get_shift(exponent), simd.broadcast(0, np.int32)
    for start in range(0, len(values), LANE_COUNT):
        count = len(values) - start
        vector = simd.load_prefix(simd.get_address(values) + 4 * start, np.float32, count)
        address = simd.get_address(sums) + 8 * start
        simd.prefetch(simd.get_address(values) + 4 * start + STREAM_PREFETCH_BYTES)
        prefetch_range(address + STREAM_PREFETCH_BYTES, 8 * LANE_COUNT)
        bits = add_rounded_vector(vector, shift, address, address, count)
        largest = simd.maximum(largest, bits)
    return decode_magnitude(simd.reduce_maximum(largest))


@inline_kernel
def compute_exponential(value: float) -> float:
    """Return `exp(value)` within 1e-12, for `abs(value) <= LOGIT_LIMIT`. No libm affects it."""
    reduced, result = value * 2.0**-SQUARING_COUNT, 1.0
    for term in range(SERIES_TERM_COUNT, 0, -1):
        result = 1.0 + result * (reduced * (1.0 / term))
    for _ in range(SQUARING_COUNT):
        result *= result
    return result


@kernel
def compute_cross_entropy(
    logits: NDArray[np.float32],
    labels: NDArray[np.float32],
    sample_weights: NDArray[np.float32],
    gradients: NDArray[np.float32],
) -> float:
    """Return the weighted sum of binary cross-entropies, and write its gradient for `logits`."""
    total = 0.0
    for sample in range(logits.shape[0]):
        weight = np.float64(sample_weights[sample])
        for column in range(logits.shape[1]):
            logit, label = np.float64(logits[sample, column]), np.float64(labels[sample, column])
            odds = compute_exponential(-min(abs(logit), LOGIT_LIMIT))
            probability = (1.0 if logit >= 0 else odds) / (1.0 + odds)
            gradient = weight * (probability - label)
            gradients[sample, column] = gradient if math.isfinite(logit) else np.nan
            total += weight * (max(logit, 0.0) - logit * label + math.log1p(odds))
    return total
