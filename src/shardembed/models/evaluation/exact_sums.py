"""Sums of floating-point values whose result depends on neither their order nor their scale."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

# A value is split into integers at fixed binary positions. An int64 holds 2**39 of them.
LIMB_BITS = 24
# Each value keeps at least its 49 leading bits.
LIMBS_PER_VALUE = 3
# The range, up to 2**408, covers a float32 weight times the square of a float32 difference.
MIN_EXPONENT = -264
LIMB_COUNT = 28


def split_into_limbs(
    values: NDArray[np.float64],
) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
    """Yield the index and the integer of one limb of each finite value, from the highest."""
    limbs = (np.frexp(values)[1] - 1 - MIN_EXPONENT) // LIMB_BITS
    limbs = np.maximum(limbs, LIMBS_PER_VALUE - 1)
    remainders = np.ldexp(values, -MIN_EXPONENT - limbs * LIMB_BITS)
    for offset in np.arange(LIMBS_PER_VALUE):
        integers = remainders.astype(np.int64)
        yield limbs - offset, integers
        remainders = (remainders - integers) * 2.0**LIMB_BITS


class ExactSums:
    """An array of sums."""

    def __init__(self, sum_count: int) -> None:
        self._sum_count = sum_count
        self._limbs = np.zeros(LIMB_COUNT * sum_count, np.int64)

    def add_values(self, indices: NDArray[np.int64], values: NDArray[np.float64]) -> None:
        """Add each finite value to the sum at its index. `indices` is broadcast to `values`."""
        for limbs, integers in split_into_limbs(values):
            # One-dimensional indices select NumPy's fast path.
            offsets = (limbs * self._sum_count + indices).reshape(-1)
            np.add.at(self._limbs, offsets, integers.reshape(-1))

    def encode_state(self) -> bytes:
        """Return the nonzero limbs, for `merge_state`."""
        offsets = np.flatnonzero(self._limbs != 0)
        return np.stack([np.diff(offsets, prepend=0), self._limbs[offsets]]).astype("<i8").tobytes()

    def merge_state(self, encoded: bytes) -> None:
        offset_deltas, limbs = np.frombuffer(encoded, "<i8").reshape(2, -1)
        self._limbs[offset_deltas.cumsum()] += limbs

    def get_sums(self) -> NDArray[np.float64]:
        sums = np.zeros(self._sum_count)
        for index, limbs in enumerate(self._limbs.reshape(LIMB_COUNT, -1)):
            sums += limbs * 2.0 ** (MIN_EXPONENT + index * LIMB_BITS)
        return sums
