"""Rounds embedding gradients to the bits that cross a link, and reports non-finite gradients."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import FLOAT32_PRECISION, get_gradient_bit_count
from shardembed.errors import NumericError
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.numerics.codec import (
    STREAM_PREFETCH_BYTES,
    find_largest_bits,
    load_floats,
    prefetch_range,
)
from shardembed.system.addresses import Address

# Both a quantization step and its reciprocal are normal float32 values.
MIN_QUANTIZATION_EXPONENT = -126
MAX_QUANTIZATION_EXPONENT = 126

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
def choose_exponent(largest_bits: np.int32, bit_count: int) -> int:
    """Return that of the quantization step of a vector whose largest magnitude has these bits."""
    top_exponent = int(largest_bits >> 23) - 126
    exponent = max(top_exponent + 1 - bit_count, MIN_QUANTIZATION_EXPONENT)
    return min(exponent, MAX_QUANTIZATION_EXPONENT)


@inline_kernel
def quantize_vector(lanes: simd.Vector, address: Address, width: int, exponent: int) -> None:
    quantization_step = simd.reinterpret(np.int32(exponent + 127 << 23), np.float32)
    reciprocal = simd.reinterpret(np.int32(127 - exponent << 23), np.float32)
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_floats(lanes, address, column, width)
        rounded = simd.round_to_even(values * reciprocal) * quantization_step + 0.0
        simd.store_prefix(address + 4 * column, rounded, width - column)


@inline_kernel
def round_vector(lanes: simd.Vector, address: Address, width: int, bit_count: int) -> bool:
    """Round one vector in place, and return whether it was finite."""
    largest_bits = find_largest_bits(lanes, address, width)
    quantize_vector(lanes, address, width, choose_exponent(largest_bits, bit_count))
    return np.isfinite(simd.reinterpret(largest_bits, np.float32))


@inline_kernel
def round_any_vector(address: Address, width: int, bit_count: int) -> bool:
    """A masked store would delay the load of the next vector, so short vectors have exact sizes."""
    prefetch_range(address + STREAM_PREFETCH_BYTES, 4 * width)
    if width == WIDE_LANE_COUNT:
        return round_vector(simd.get_wide_lanes(), address, WIDE_LANE_COUNT, bit_count)
    if width == 4:
        return round_vector(get_four_lanes(), address, 4, bit_count)
    if width == 8:
        return round_vector(get_eight_lanes(), address, 8, bit_count)
    return round_vector(simd.get_narrow_lanes(), address, width, bit_count)


@kernel
def round_vector_gradients(
    gradients: NDArray[np.float32],
    offsets: NDArray[np.int32],
    sample_count: int,
    features: FeatureArrays,
) -> bool:
    """Round each vector of a micro-batch to its bit count. Return whether all were finite."""
    address, is_finite = simd.get_address(gradients), True
    for feature in range(len(features.widths)):
        width, bounds = features.widths[feature], offsets[feature * sample_count :]
        vector_count = np.int64(bounds[sample_count] - bounds[0])
        if not features.is_per_id[feature]:
            vector_count = np.int64(0)
            for sample in range(sample_count):
                vector_count += bounds[sample + 1] > bounds[sample]
        for _ in range(vector_count):
            is_finite &= round_any_vector(address, width, features.gradient_bit_count)
            address += 4 * width
    return is_finite


def check_finite_gradients(
    is_non_finite: NDArray[np.bool_], step: int, tensor_names: Sequence[str]
) -> None:
    """`is_non_finite` has one flag for all embedding vectors, and then one per dense tensor."""
    indices = np.flatnonzero(is_non_finite)
    if len(indices):
        names = ["the embedding vectors", *map(repr, tensor_names)]
        listed = ", ".join(names[index] for index in indices[:3])
        remainder = f" and {len(indices) - 3} more tensors" if len(indices) > 3 else ""
        raise NumericError(
            f"step {step}: NaN or infinity in the gradient of {listed}{remainder}. Lower the "
            "learning rates, or check the model and the scale of the dense features, and then "
            "train in a new state directory"
        )
