"""Summaries by which the constant arrays of a model are compared between CPU types."""

import math

import numpy as np
import xxhash
from numpy.typing import NDArray

from shardembed.models.checks.determinism import draw_values, hash_array
from shardembed.models.layout import ArrayConstant

PROJECTION_COUNT = 2
CHUNK_VALUE_COUNT = 2**20
FLOAT64_MAX = float(np.finfo(np.float64).max)


@np.errstate(over="ignore")
def describe_array(array: NDArray, is_stored: bool = False) -> ArrayConstant:
    """Floats are reduced to projections, which can be compared with a tolerance."""
    content = array.tobytes() if is_stored else None
    if array.dtype.kind != "f":
        return ArrayConstant(str(array.dtype), array.shape, content, hash_array(array))
    values, checksum = array.ravel(), xxhash.xxh3_64()
    magnitudes = np.abs(values[:: 1 + len(values) // CHUNK_VALUE_COUNT].astype(np.float64))
    magnitudes = magnitudes[np.isfinite(magnitudes) & (magnitudes > 0)]
    scale = min(float(np.median(magnitudes)), FLOAT64_MAX) if len(magnitudes) else 1.0
    sums = np.zeros(1 + PROJECTION_COUNT)
    for start in range(0, len(values), CHUNK_VALUE_COUNT):
        chunk = values[start : start + CHUNK_VALUE_COUNT].astype(np.float64)
        is_finite = np.isfinite(chunk)
        checksum.update(np.nan_to_num(np.where(is_finite, 0, chunk)).data)
        # Logarithmic for large values, so that a mask of -1e9 does not hide the others.
        chunk = np.arcsinh((np.where(is_finite, chunk, 0) / scale).clip(-FLOAT64_MAX, FLOAT64_MAX))
        factors = [draw_values(len(chunk), start + key) - 0.5 for key in range(PROJECTION_COUNT)]
        sums += [(chunk * each).sum() for each in (chunk, *factors)]
    summary = (scale, math.sqrt(sums[0]), *sums[1:].tolist())
    return ArrayConstant(str(array.dtype), array.shape, content, checksum.hexdigest(), summary)
