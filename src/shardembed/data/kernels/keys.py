"""The hash of IDs and the transform of dense features. docs/data.md specifies both."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.rows import mix_bits

SPLITMIX_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
LOG_2 = 0.6931471805599453
SQRT_HALF = 0.7071067811865476
# The coefficients of atanh(z) / z in z**2, highest first. For |z| < 0.18 the remainder is 1e-16.
ATANH_COEFFICIENTS = tuple(1 / denominator for denominator in range(19, 0, -2))


@inline_kernel
def mix_key(key: np.int64) -> np.uint64:
    return mix_bits(np.uint64(key) + SPLITMIX_INCREMENT)


@inline_kernel
def hash_key(key: np.int64, row_count: int) -> np.int64:
    return np.int64(mix_key(key) % np.uint64(row_count))


@kernel
def hash_bags(
    offsets: NDArray[np.int32],
    keys: NDArray[np.int64],
    start: int,
    stop: int,
    row_counts: NDArray[np.int64],
) -> None:
    """Hash the keys of samples `start` to `stop` in place, except where `row_counts` is 0."""
    sample_count = (len(offsets) - 1) // len(row_counts)
    for feature in range(len(row_counts)):
        first_bag, row_count = feature * sample_count, row_counts[feature]
        feature_keys = keys[offsets[first_bag + start] : offsets[first_bag + stop]]
        for index in range(len(feature_keys) if row_count else 0):
            feature_keys[index] = hash_key(feature_keys[index], row_count)


@kernel
def apply_signed_log1p(values: NDArray[np.float32]) -> None:
    """Replace each finite x by `sign(x) * log(1 + |x|)`, without libm, whose bits vary by host."""
    for index in range(len(values)):
        magnitude = abs(np.float64(values[index]))
        mantissa, exponent = math.frexp(1.0 + magnitude)
        if mantissa < SQRT_HALF:
            mantissa, exponent = 2.0 * mantissa, exponent - 1
        ratio = (mantissa - 1.0) / (mantissa + 1.0) if exponent else magnitude / (2.0 + magnitude)
        series = 0.0
        for coefficient in ATANH_COEFFICIENTS:
            series = series * (ratio * ratio) + coefficient
        values[index] = math.copysign(2.0 * ratio * series + exponent * LOG_2, values[index])
