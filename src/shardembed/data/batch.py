"""Decoded samples."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class SampleBatch(NamedTuple):
    """Consecutive samples. All arrays are C-contiguous.

    The bag of feature `f` (an index into `job.features`) and sample `s` is
    `ids[offsets[f * sample_count + s] : offsets[f * sample_count + s + 1]]`. IDs are valid row
    indices: hashing, truncation and the removal of nulls have been applied.
    """

    labels: NDArray[np.float32]  # [sample_count, label_count]
    sample_weights: NDArray[np.float32]  # [sample_count]
    dense: NDArray[np.float32]  # [sample_count, dense_feature_count]
    offsets: NDArray[np.int32]  # [feature_count * sample_count + 1], beginning with 0
    ids: NDArray[np.int64]
    id_weights: NDArray[np.float32]  # As long as `ids`, or empty if no feature has weights.

    @property
    def sample_count(self) -> int:
        return len(self.labels)
