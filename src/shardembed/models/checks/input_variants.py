"""Fixed inputs with what real ones have: null elements, and dense values outside (0, 1)."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.data.decoding.sequence_groups import split_sequence_values
from shardembed.models.checks.determinism import SyntheticInput, draw_synthetic_input
from shardembed.models.specification import ModelSpec


class DenseRange(NamedTuple):
    """The multiples of `step` from `low` to below `high`."""

    low: float
    high: float
    step: float = 1

    def scale_values(self, values: NDArray[np.float32]) -> None:
        """Map `values` from (0, 1) to this range, in place."""
        scaled = self.low + (self.high - self.low) * values.astype(np.float64)
        values[:] = np.floor(scaled / self.step) * self.step


class Variant(NamedTuple):
    dense_range: DenseRange | None = None  # Dense values are in (0, 1) without one.
    has_nulls: bool = False  # Whether each sequence of an even sample begins with a null.


PLAIN_VARIANT, LARGE_VARIANT = Variant(), Variant(DenseRange(0, 1000))
# A model may reject the values of some, as an index that is out of range.
DENSE_VARIANTS = (
    Variant(DenseRange(0, 2)),
    Variant(DenseRange(1, 3)),
    Variant(DenseRange(0, 8)),
    Variant(DenseRange(-30, 30, 0.5)),
    LARGE_VARIANT,
)
VARIANTS = (*DENSE_VARIANTS, Variant(has_nulls=True))


def draw_varied_input(
    spec: ModelSpec, lengths: NDArray, key: int, vector_scale: float, variant: Variant
) -> SyntheticInput:
    """Do as `draw_synthetic_input`. `lengths` includes the nulls."""
    dense_range, has_nulls = variant
    full_input = draw_synthetic_input(spec, lengths, key, vector_scale)
    batch, vectors = full_input
    if has_nulls and spec.has_sequence_masks:
        is_sequence = spec.columns.is_sequence
        is_null = is_sequence[:, None] & (lengths > 0) & (np.arange(batch.sample_count) % 2 == 0)
        batch, vectors = draw_synthetic_input(spec, lengths - is_null, key, vector_scale)
        offsets = np.cumsum(np.append(0, lengths[is_sequence]), dtype=np.int32)
        masks = np.ones(offsets[-1], np.int64)
        masks[offsets[:-1][is_null[is_sequence].ravel()]] = 0
        batch = batch._replace(
            sequence_masks=(offsets, masks, np.empty(0, np.float32)),
            sequence_values=full_input.batch.sequence_values,
        )
    if dense_range:
        dense_range.scale_values(batch.dense)
    if batch.sequence_values is not None:
        for numbers, counts in split_sequence_values(spec.sequence_groups, batch.sequence_values):
            if dense_range:
                dense_range.scale_values(numbers)
            if has_nulls:
                numbers[::2, 0] = np.nan
            numbers[np.arange(numbers.shape[1]) >= counts[:, None]] = 0
    return SyntheticInput(batch, vectors)
