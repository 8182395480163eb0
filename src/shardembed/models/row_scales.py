"""A quantization step for each embedding row, in the steps that use `element_scales`.

One sample with a huge gradient would otherwise round the gradients of all other rows to zero. The
scales form a count-min sketch: each row raises three buckets, and its scale is their minimum. That
is an upper bound and the same on all hosts, so the row's sum is exact. See journal/arithmetic.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.models.element_scales import ROW_BUCKET_BITS, compute_exponents, raise_scales
from shardembed.numerics.buffer_exponents import round_to_exponents
from shardembed.numerics.gradient_exponents import WIDE_TARGET_BOUND_BITS
from shardembed.numerics.gradients import build_feature_arrays

# Odd factors of three multiply-shift hashes.
HASH_FACTORS = np.array([0x9E3779B97F4A7C15, 0xBF58476D1CE4E5B9, 0x94D049BB133111EB], np.uint64)


class RowScales:
    """The rows of one micro-batch in the buckets at the end of `scales`."""

    def __init__(self, job: Job, batch: SampleBatch, scales: NDArray[np.uint8]) -> None:
        features, lengths = build_feature_arrays(job), np.diff(batch.offsets)
        self._scales = scales[-(1 << ROW_BUCKET_BITS) :]
        self._micro_batch_count = -(-job.training.batch_size // job.training.micro_batch_size)
        feature_indices = np.repeat(np.arange(len(lengths)) // batch.sample_count, lengths)
        keys = batch.ids * len(job.tables) + features.table_indices[feature_indices]
        hashes = keys.astype(np.uint64)[:, None] * HASH_FACTORS
        self._buckets = (hashes >> np.uint64(64 - ROW_BUCKET_BITS)).astype(np.int64)
        begins_vector = features.is_per_id[feature_indices]
        begins_vector[batch.offsets[:-1][lengths > 0]] = True
        # The following arrays have one element per vector.
        self._first_lookups = np.flatnonzero(begins_vector)
        self._widths = features.widths[feature_indices[self._first_lookups]]

    def measure_gradients(self, gradients: NDArray[np.float32]) -> None:
        """Raise each bucket to the scale of the sum of its lookups' largest magnitudes."""
        magnitudes = np.maximum.reduceat(np.abs(gradients), self._widths.cumsum() - self._widths)
        lookup_counts = np.diff(self._first_lookups, append=len(self._buckets))
        buckets, indices = np.unique(self._buckets.ravel(), return_inverse=True)
        sums = np.bincount(indices, np.repeat(magnitudes, len(HASH_FACTORS) * lookup_counts))
        scales = self._scales[buckets]
        raise_scales(scales, sums.astype(np.float64))
        self._scales[buckets] = scales

    def round_gradients(self, gradients: NDArray[np.float32]) -> None:
        """Round each vector in place to the coarsest quantization step among its rows."""
        scales = np.maximum.reduceat(self._scales[self._buckets].min(axis=1), self._first_lookups)
        exponents = compute_exponents(scales, self._micro_batch_count, WIDE_TARGET_BOUND_BITS)
        gradients[:] = round_to_exponents(gradients, np.repeat(exponents, self._widths))
        gradients += 0.0  # The packed encoding has no -0.0.
