"""Kernels over the flat vectors of a micro-batch: indexing, copying and weighting."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import kernel


class VectorIndex(NamedTuple):
    """Locates the vectors of each feature in a flat array. They are ordered by sample."""

    vector_starts: NDArray[np.int64]  # [feature_count + 1], into `sample_indices`
    value_starts: NDArray[np.int64]  # [feature_count + 1], into the flat array
    sample_indices: NDArray[np.int32]  # The sample of each vector.


@kernel
def index_vectors(
    offsets: NDArray[np.int32],
    sample_count: int,
    widths: NDArray[np.int64],
    is_per_id: NDArray[np.bool_],
) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.int32]]:
    """Return the fields of `VectorIndex`: one vector per ID or one per non-empty bag."""
    vector_starts = np.zeros(len(widths) + 1, np.int64)
    value_starts = np.zeros(len(widths) + 1, np.int64)
    sample_indices = np.empty(offsets[-1] + 1, np.int32)
    count = 0
    for feature in range(len(widths)):
        bounds = offsets[feature * sample_count :]
        if is_per_id[feature]:
            for sample in range(sample_count):
                for _ in range(bounds[sample + 1] - bounds[sample]):
                    sample_indices[count] = sample
                    count += 1
        else:
            for sample in range(sample_count):  # Branch-free: presence is unpredictable.
                sample_indices[np.uint64(count)] = sample
                count += bounds[sample + 1] > bounds[sample]
        vector_starts[feature + 1] = count
        value_count = (count - vector_starts[feature]) * widths[feature]
        value_starts[feature + 1] = value_starts[feature] + value_count
    return vector_starts, value_starts, sample_indices[:count]


@kernel
def copy_slices(
    source: NDArray[np.float32],
    source_starts: NDArray[np.int64],
    target: NDArray[np.float32],
    target_starts: NDArray[np.int64],
    widths: NDArray[np.int64],
    accumulates: bool,
) -> None:
    """Copy slices of `widths` values from `source` to `target`, or add them to it."""
    for index in range(len(widths)):
        source_row, target_row = source[source_starts[index] :], target[target_starts[index] :]
        if accumulates:
            for column in range(widths[index]):
                target_row[column] += source_row[column]
        else:
            for column in range(widths[index]):
                target_row[column] = source_row[column]


@kernel
def apply_pooling_weights(
    vectors: NDArray[np.float32],
    pooled: NDArray[np.float32],
    offsets: NDArray[np.int32],
    id_weights: NDArray[np.float32],
    sample_count: int,
    widths: NDArray[np.int64],
    is_weighted: NDArray[np.bool_],
    is_mean: NDArray[np.bool_],
    is_sequence: NDArray[np.bool_],
    is_backward: bool,
) -> None:
    """Compute `pooled` from the engine's `vectors`: per-ID weights, their sum, and the mean.

    The map is linear. With `is_backward`, apply its transpose, from `pooled` to `vectors`.
    """
    vector_start = pooled_start = 0
    for feature in range(len(widths)):
        width = widths[feature]
        is_per_id = is_weighted[feature] or is_sequence[feature]
        for bag in range(feature * sample_count, (feature + 1) * sample_count):
            length = offsets[bag + 1] - offsets[bag]
            vector_count = length if is_per_id else min(length, 1)
            for position in range(vector_count):
                vector, output = vectors[vector_start:], pooled[pooled_start:]
                weight = np.float32(1)
                if is_weighted[feature]:
                    weight = id_weights[offsets[bag] + position]
                is_last = is_sequence[feature] or position == vector_count - 1
                if is_backward:
                    weight /= np.float32(length if is_mean[feature] else 1)
                    for column in range(width):
                        vector[column] = output[column] * weight
                elif position == 0 or is_sequence[feature]:
                    for column in range(width):
                        output[column] = vector[column] * weight
                else:
                    for column in range(width):
                        output[column] += vector[column] * weight
                if is_last and is_mean[feature] and not is_backward:
                    for column in range(width):
                        output[column] /= np.float32(length)
                vector_start += width
                pooled_start += width * is_last
