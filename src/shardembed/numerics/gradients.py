"""Rounding of embedding gradients, after which their sums are exact in any order."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import FLOAT32_PRECISION, get_gradient_bit_count
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.numerics.codec import (
    STREAM_PREFETCH_BYTES,
    find_largest_bits,
    get_power_of_two,
    load_floats,
    prefetch_range,
)
from shardembed.system.addresses import Address

# Both a quantization step and its reciprocal are normal float32 values.
MIN_QUANTIZATION_EXPONENT = -126
MAX_QUANTIZATION_EXPONENT = 126

NO_MAGNITUDES = np.empty(0, np.float32)

get_four_lanes, get_eight_lanes = simd.define_lanes(4), simd.define_lanes(8)


class FeatureArrays(NamedTuple):
    """Each array has one element per feature of `job.features`."""

    table_indices: NDArray[np.int64]
    widths: NDArray[np.int64]
    is_per_id: NDArray[np.bool_]
    gradient_bit_count: int = FLOAT32_PRECISION
    row_bit_count: int = 0  # Of rows as read and of pooled vectors. 0 leaves them unrounded.


def build_feature_arrays(job: Job) -> FeatureArrays:
    return FeatureArrays(
        np.array([feature.table_index for feature in job.features], np.int64),
        np.array([feature.embedding_dim for feature in job.features], np.int64),
        np.array([feature.is_per_id for feature in job.features], np.bool_),
        get_gradient_bit_count(job),
        job.training.exchange_bits or 0,
    )


@inline_kernel
def round_vector(
    lanes: simd.Vector, address: Address, width: int, exponent: int, bit_count: int
) -> float:
    """Round one vector in place and return its largest magnitude before rounding."""
    largest_bits = find_largest_bits(lanes, address, width)
    top_exponent = (largest_bits >> 23) - 126
    exponent = max(exponent, top_exponent + 1 - bit_count, MIN_QUANTIZATION_EXPONENT)
    exponent = min(exponent, MAX_QUANTIZATION_EXPONENT)
    quantization_step, reciprocal = get_power_of_two(exponent), get_power_of_two(-exponent)
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_floats(lanes, address, column, width)
        rounded = simd.round_to_even(values * reciprocal) * quantization_step + 0.0
        simd.store_prefix(address + 4 * column, rounded, width - column)
    return simd.reinterpret(largest_bits, np.float32)


@inline_kernel
def round_any_vector(address: Address, width: int, exponent: int, bit_count: int) -> float:
    """A masked store would delay the load of the next vector, so short vectors have exact sizes."""
    prefetch_range(address + STREAM_PREFETCH_BYTES, 4 * width)
    if width == WIDE_LANE_COUNT:
        return round_vector(simd.get_wide_lanes(), address, WIDE_LANE_COUNT, exponent, bit_count)
    if width == 4:
        return round_vector(get_four_lanes(), address, 4, exponent, bit_count)
    if width == 8:
        return round_vector(get_eight_lanes(), address, 8, exponent, bit_count)
    return round_vector(simd.get_narrow_lanes(), address, width, exponent, bit_count)


@kernel
def round_vector_gradients(
    gradients: NDArray[np.float32],
    offsets: NDArray[np.int32],
    sample_count: int,
    features: FeatureArrays,
    exponent: int,
    magnitudes: NDArray[np.float32],
) -> float:
    """Round each vector of a micro-batch to its bit count, and to a multiple of `2**exponent`.

    Return a bound on what this micro-batch adds to any one value of any row: the maximum over
    tables of the sum of each lookup's largest magnitude. It is infinite if a value is not finite.
    `magnitudes` is empty, or has the results of `round_vector` if the model has already called it.
    """
    address, bit_count = simd.get_address(gradients), features.gradient_bit_count
    bound, table_bound, total, vector_index = 0.0, 0.0, 0.0, 0
    lengths = np.empty(sample_count + 1, np.int32)
    for feature in range(len(features.widths)):
        if feature and features.table_indices[feature] != features.table_indices[feature - 1]:
            table_bound = 0.0
        width, is_per_id = features.widths[feature], features.is_per_id[feature]
        bounds, bag_count = offsets[feature * sample_count :], 0
        for sample in range(sample_count):  # Branch-free: presence is unpredictable.
            lengths[np.uint64(bag_count)] = bounds[sample + 1] - bounds[sample]
            bag_count += bounds[sample + 1] > bounds[sample]
        for length in lengths[:bag_count]:
            for _ in range(length if is_per_id else 1):
                if len(magnitudes):
                    magnitude, vector_index = np.float64(magnitudes[vector_index]), vector_index + 1
                else:
                    magnitude = np.float64(round_any_vector(address, width, exponent, bit_count))
                table_bound += magnitude if is_per_id else magnitude * length
                address += 4 * width
        bound = max(bound, table_bound)
        total += table_bound
    return bound if np.isfinite(total) else np.inf
