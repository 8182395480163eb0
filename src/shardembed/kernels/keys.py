"""The hash of IDs and the transform of dense features. docs/data.md specifies both."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.kernels.compilation import inline_kernel, kernel
from shardembed.kernels.rows import mix_bits

SPLITMIX_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
FNV_OFFSET_BASIS = np.uint64(0xCBF29CE484222325)
FNV_PRIME = np.uint64(0x100000001B3)
MAX_UINT64_TENTH = np.uint64((2**64 - 1) // 10)
MAX_UINT64_LAST_DIGIT = (2**64 - 1) % 10
MAX_NEGATIVE_MAGNITUDE = np.uint64(2**63)
ZERO, MINUS, POINT = b"0-."
LOG_2 = 0.6931471805599453
SQRT_HALF = 0.7071067811865476
# The coefficients of atanh(z) / z in z**2, highest first. For |z| < 0.18 the remainder is 1e-16.
ATANH_COEFFICIENTS = tuple(1 / denominator for denominator in range(19, 0, -2))


@inline_kernel
def hash_key(key: np.int64, row_count: int) -> np.int64:
    return np.int64(mix_bits(np.uint64(key) + SPLITMIX_INCREMENT) % np.uint64(row_count))


@inline_kernel
def hash_text(text: NDArray[np.uint8]) -> np.int64:
    """Return the 64-bit FNV-1a hash."""
    key = FNV_OFFSET_BASIS
    for byte in text:
        key = (key ^ np.uint64(byte)) * FNV_PRIME
    return np.int64(key)


@inline_kernel
def parse_integer(text: NDArray[np.uint8], allows_leading_zeros: bool) -> tuple[bool, np.int64]:
    """Parse a decimal int64 or uint64 with an optional suffix `.0`, modulo 2**64."""
    stop = len(text)
    if stop > 2 and text[stop - 2] == POINT and text[stop - 1] == ZERO:
        stop -= 2
    start = 1 if stop > 0 and text[0] == MINUS else 0
    if start == stop or (not allows_leading_zeros and text[start] == ZERO and stop > 1):
        return False, np.int64(0)
    value = np.uint64(0)
    for index in range(start, stop):
        digit = np.int64(text[index]) - ZERO
        if digit < 0 or digit > 9 or value > MAX_UINT64_TENTH:
            return False, np.int64(0)
        if value == MAX_UINT64_TENTH and digit > MAX_UINT64_LAST_DIGIT:
            return False, np.int64(0)
        value = value * np.uint64(10) + np.uint64(digit)
    if start:
        return bool(value <= MAX_NEGATIVE_MAGNITUDE), -np.int64(value)
    return True, np.int64(value)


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
