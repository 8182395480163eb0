"""Weights by score, in bins that adapt to the scores. See journal/design/evaluation.md."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.models.evaluation.exact_sums import (
    LIMB_BITS,
    LIMB_COUNT,
    MIN_EXPONENT,
    split_into_limbs,
)

# An entry's key has, from its high bits: the score in ascending order, the column, and the limb.
COLUMN_SHIFT = LIMB_COUNT.bit_length()
SCORE_SHIFT = 16
# Added entries wait until there are this many per bin, which amortizes the sort.
PENDING_ENTRIES_PER_BIN = 4


class HistogramState(NamedTuple):
    dropped_bit_count: int
    entries: bytes


class ScoreHistogram:
    """Each distinct float32 score has a bin, until there are more than `max_bin_count`.

    Then all scores lose the fewest low bits that satisfy that limit. This number depends only on
    the set of scores, and the sums are exact, so the order of additions and merges has no effect.
    """

    def __init__(self, column_count: int, max_bin_count: int) -> None:
        self._column_count, self._max_bin_count = column_count, max_bin_count
        self.dropped_bit_count = 0
        # Each has a row of keys and a row of values. Only the first is sorted and distinct.
        self._parts = [np.zeros((2, 0), np.int64)]
        self._pending_count = 0

    def add_weights(
        self, scores: NDArray[np.float32], columns: NDArray[np.int64], weights: NDArray[np.float64]
    ) -> None:
        """`scores` and `columns` are broadcast to `weights`, which must not be negative."""
        bits = (scores.astype(np.float32) + np.float32(0)).view(np.int32)  # -0.0 becomes 0.0.
        ordered = np.where(bits < 0, bits ^ 0x7FFFFFFF, bits).astype(np.int64)
        keys = (ordered << SCORE_SHIFT) + (columns << COLUMN_SHIFT)
        for limbs, integers in split_into_limbs(weights):
            is_used = integers != 0
            self._add_entries(np.stack([(keys + limbs)[is_used], integers[is_used]]))

    def encode_state(self) -> HistogramState:
        keys, values = self._compact_entries()
        entries = np.stack([np.diff(keys, prepend=0), values]).astype("<i8")
        return HistogramState(self.dropped_bit_count, entries.tobytes())

    def merge_state(self, state: HistogramState) -> None:
        if not 0 <= state.dropped_bit_count < 32:
            raise ValueError(f"dropped_bit_count is {state.dropped_bit_count}")
        key_deltas, values = np.frombuffer(state.entries, "<i8").reshape(2, -1)
        self.dropped_bit_count = max(self.dropped_bit_count, state.dropped_bit_count)
        self._add_entries(np.stack([key_deltas.cumsum(), values]))

    def get_weights(self) -> NDArray[np.float64]:
        """Return [bin_count, column_count] for the occupied bins, by ascending score."""
        keys, values = self._compact_entries()
        bins = find_run_starts(keys >> SCORE_SHIFT).cumsum() - 1
        columns, limbs = np.divmod(keys % 2**SCORE_SHIFT, 2**COLUMN_SHIFT)
        terms = np.ldexp(values.astype(np.float64), MIN_EXPONENT + LIMB_BITS * limbs)
        weights = np.zeros((bins.max(initial=-1) + 1, self._column_count))
        np.add.at(weights.reshape(-1), bins * self._column_count + columns, terms)
        return weights

    def _add_entries(self, entries: NDArray[np.int64]) -> None:
        if entries.size:
            self._parts.append(entries)
            self._pending_count += entries.shape[1]
        limit = max(PENDING_ENTRIES_PER_BIN * self._max_bin_count, self._parts[0].shape[1])
        if self._pending_count > limit:
            self._compact_entries()

    def _compact_entries(self) -> NDArray[np.int64]:
        keys, values = np.concatenate(self._parts, axis=1)
        scores = np.sort((keys >> SCORE_SHIFT).astype(np.int32))
        while find_run_starts(scores >> self.dropped_bit_count).sum() > self._max_bin_count:
            self.dropped_bit_count += 1
        keys &= ~((2**self.dropped_bit_count - 1) << SCORE_SHIFT)
        order = keys.argsort()
        keys, values = keys[order], values[order]
        starts = np.flatnonzero(find_run_starts(keys))
        entries = np.stack([keys[starts], np.add.reduceat(values, starts)])
        self._parts, self._pending_count = [entries], 0
        return entries


def find_run_starts(values: NDArray[np.integer]) -> NDArray[np.bool_]:
    is_start = np.ones(len(values), np.bool_)
    is_start[1:] = values[1:] != values[:-1]
    return is_start
