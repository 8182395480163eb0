"""The group sums and the factorization machine term of DeepFM, over the non-empty bags.

Features are visited group by group, so that the sums of one group stay in the L1 cache.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, load_floats, prefetch_range
from shardembed.numerics.gradients import round_vector


@kernel
def sum_feature_groups(
    values: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    group_sums: NDArray[np.float32],
    totals: NDArray[np.float32],
    interactions: NDArray[np.float32],
) -> None:
    """Write `group_sums` [group, sample, width], their sum `totals`, and each sample's term."""
    group_count, sample_count, width = group_sums.shape
    row_bytes, feature_count = 4 * width, len(vector_starts) - 1
    squares = np.zeros((sample_count, LANE_COUNT), np.float32)
    totals.fill(0)
    for group in range(group_count):
        group_sums[group].fill(0)
        group_address = simd.get_address(group_sums) + group * sample_count * row_bytes
        for feature in range(group, feature_count, group_count):
            for index in range(vector_starts[feature], vector_starts[feature + 1]):
                source = simd.get_address(values) + index * row_bytes
                prefetch_range(source + STREAM_PREFETCH_BYTES, row_bytes)
                target = group_address + sample_indices[index] * row_bytes
                square_address = simd.get_address(squares) + sample_indices[index] * 4 * LANE_COUNT
                square = simd.load(square_address, np.float32)
                for column in range(0, width, LANE_COUNT):
                    count = width - column
                    vector = simd.load_prefix(source + 4 * column, np.float32, count)
                    total = simd.load_prefix(target + 4 * column, np.float32, count)
                    simd.store_prefix(target + 4 * column, total + vector, count)
                    square += vector * vector
                simd.store(square_address, square)
        sums, flat_totals = group_sums[group].reshape(-1), totals.reshape(-1)
        for index in range(len(sums)):
            flat_totals[index] += sums[index]
    for sample in range(sample_count):
        square = simd.load(simd.get_address(squares) + sample * 4 * LANE_COUNT, np.float32)
        difference = simd.convert(square, np.float64) * -1.0
        for column in range(0, width, LANE_COUNT):
            address = simd.get_address(totals) + sample * row_bytes + 4 * column
            wide = simd.convert(simd.load_prefix(address, np.float32, width - column), np.float64)
            difference += wide * wide
        interactions[sample] = 0.5 * simd.reduce_sum(difference)


@inline_kernel
def write_vector_gradient(
    lanes: simd.Vector,
    width: int,
    addresses: tuple[int, int, int, int],
    factor: np.float32,
    rounding: tuple[int, int],
) -> np.float32:
    """Return the result of `round_vector`, or 0 without rounding."""
    source, shared, total, target = addresses
    prefetch_range(source + STREAM_PREFETCH_BYTES, 4 * width)
    for column in range(0, width, simd.count_lanes(lanes)):
        others = load_floats(lanes, total, column, width) - load_floats(
            lanes, source, column, width
        )
        gradient = load_floats(lanes, shared, column, width) + others * factor
        simd.store_prefix(target + 4 * column, gradient, width - column)
    return round_vector(lanes, target, width, *rounding) if rounding[1] else np.float32(0)


@kernel
def compute_vector_gradients(
    values: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    group_gradients: NDArray[np.float32],
    totals: NDArray[np.float32],
    interaction_gradients: NDArray[np.float32],
    gradients: NDArray[np.float32],
    rounding: tuple[int, int],
) -> NDArray[np.float32]:
    """Write the gradient of each vector to `gradients`, which may be `values` itself.

    `rounding` has the exponent and the bit count for `round_vector`, which saves a pass over memory
    here. Return its results, or none if the bit count is 0.
    """
    group_count, sample_count, width = group_gradients.shape
    row_bytes, magnitudes = 4 * width, np.empty(len(sample_indices), np.float32)
    for feature in range(len(vector_starts) - 1):
        group_offset = feature % group_count * sample_count * row_bytes
        for index in range(vector_starts[feature], vector_starts[feature + 1]):
            sample = sample_indices[index]
            addresses = (
                simd.get_address(values) + index * row_bytes,
                simd.get_address(group_gradients) + group_offset + sample * row_bytes,
                simd.get_address(totals) + sample * row_bytes,
                simd.get_address(gradients) + index * row_bytes,
            )
            rest = (addresses, interaction_gradients[sample], rounding)
            if width == WIDE_LANE_COUNT:
                magnitudes[index] = write_vector_gradient(
                    simd.get_wide_lanes(), WIDE_LANE_COUNT, *rest
                )
            else:
                magnitudes[index] = write_vector_gradient(simd.get_narrow_lanes(), width, *rest)
    return magnitudes if rounding[1] else magnitudes[:0]
