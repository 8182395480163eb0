"""One-permutation MinHash sketches of sets of IDs.

The low bits of an ID's hash select a register, which keeps the minimum of the high 52 bits as a
16-bit float. The sketch of a union is the elementwise minimum.
"""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.data.statistics.records import FeatureStatistics, Proportion

Sketch = NDArray[np.uint16]

EMPTY_REGISTER = 2**16 - 1
HASH_BIT_COUNT, MANTISSA_BIT_COUNT = 52, 10
MIN_REGISTER_COUNT, MAX_REGISTER_COUNT = 64, 1024
# For all features together, unless each has MIN_REGISTER_COUNT.
MAX_TOTAL_REGISTER_COUNT = 2**17


def choose_register_count(feature_count: int) -> int:
    count = max(MAX_TOTAL_REGISTER_COUNT // feature_count, MIN_REGISTER_COUNT)
    return min(1 << count.bit_length() - 1, MAX_REGISTER_COUNT)


def decode_sketch(content: bytes) -> Sketch:
    return np.frombuffer(content, "<u2")


def get_half_sketches(feature: FeatureStatistics) -> Sketch:
    return decode_sketch(feature.sketches).reshape(2, -1)


def align_sketches(*sketches: Sketch) -> list[Sketch]:
    """Return what `sketches` would be with the smallest of their register counts."""
    register_count = min(map(len, sketches))
    return [sketch.reshape(-1, register_count).min(axis=0) for sketch in sketches]


def merge_sketches(*sketches: Sketch) -> Sketch:
    return np.min(align_sketches(*sketches), axis=0)


def estimate_containment(sketch: Sketch, other: Sketch) -> Proportion:
    """Return how many of a uniform sample of the distinct IDs of `sketch` are also in `other`."""
    sketch, other = align_sketches(sketch, other)
    is_sampled = (sketch <= other) & (sketch != EMPTY_REGISTER)
    return Proportion(int((is_sampled & (sketch == other)).sum()), int(is_sampled.sum()))


def estimate_overlap(first: Sketch, second: Sketch) -> Proportion:
    """Return the containment of the smaller set in the larger one."""
    estimates = estimate_containment(first, second), estimate_containment(second, first)
    return min(estimates, key=lambda each: each.total)


def estimate_baseline_overlap(feature: FeatureStatistics) -> Proportion | None:
    if not (feature.baseline and feature.baseline.sketch):
        return None
    sketch = merge_sketches(*get_half_sketches(feature))
    overlap = estimate_overlap(sketch, decode_sketch(feature.baseline.sketch))
    return overlap if overlap.total else None


def estimate_distinct_count(sketch: Sketch) -> int:
    """Return the maximum likelihood estimate. Its relative error is `len(sketch) ** -0.5`."""
    registers = sketch[sketch != EMPTY_REGISTER].astype(np.int64)
    exponents, mantissas = np.divmod(registers, 2**MANTISSA_BIT_COUNT)
    minima = np.ldexp(1 + mantissas / 2**MANTISSA_BIT_COUNT, exponents - HASH_BIT_COUNT)
    return round(len(sketch) * len(minima) / (len(sketch) - len(minima) + math.fsum(minima)))
