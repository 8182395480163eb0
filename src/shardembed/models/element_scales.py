"""A quantization step for each element of the parameters' gradients, in steps with raw inputs.

An input of 10**9 gives its column of a weight gradient that magnitude, and the tensor's
quantization step rounds the other columns away. Adam and Adagrad would have scaled those up. Such a
step runs twice more: to measure the largest scale of each element, and to round it accordingly. The
scales are maxima over all micro-batches, so no plan affects them. See journal/arithmetic.md.
"""

import math
from collections.abc import Sequence
from typing import TypeGuard

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job, OptimizerConfig, OptimizersConfig
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.models.layout import DenseLayout, DenseTensor
from shardembed.numerics.buffer_exponents import round_to_exponents
from shardembed.numerics.gradient_exponents import MIN_EXPONENT, TARGET_BOUND_BITS

# Both must be reached: large labels scale all elements alike, and a model may normalize its inputs.
MIN_RAW_INPUT = 2.0**6
MIN_RAW_MEAN_GRADIENT = 2.0**4
# From this mean on, a gradient is measured even if its layer's inputs are small.
MIN_UNCONDITIONAL_MEAN_GRADIENT = 2.0**13
# The shared quantization steps stay if the estimated relative error of the update is below this.
MAX_ESTIMATED_ERROR = 1e-5
# The estimate ignores the optimizer's state, so it overstates the error after step 0, and most for
# elements that have shrunk since their exponent was found precise. These factors correct it, unless
# the last measurement kept its scales.
LATER_STEP_ERROR_FACTOR = 1 / 6
VERIFIED_ERROR_FACTOR = 1 / 16
# An exponent limit is the largest exponent that a measurement has found precise. Exponents within
# their limits are measured again only at multiples of this interval.
MEASUREMENT_INTERVAL_STEPS = 128
# A limit does not cover elements that had no gradient in the measured step. From this input
# magnitude on, every step with raw inputs is therefore measured.
MIN_ALWAYS_MEASURED_INPUT = 2.0**13
MAX_HEADROOM_BITS = 8
UNVERIFIED_LIMIT = MIN_EXPONENT - 1
IMPRECISE_LIMIT = MIN_EXPONENT - 2  # The last measurement kept its scales.
# The buckets of `row_scales` follow the scales of the parameters.
ROW_BUCKET_BITS = 18
# A scale is the binary exponent of a magnitude plus this offset, or 0 for no magnitude.
SCALE_OFFSET = 127


def can_need_scales(job: Job) -> bool:
    """With `sgd`, small elements have no share in the norm of the update."""
    names = {job.optimizer.dense.name, job.optimizer.sparse.name}
    return bool(job.data.dense_features) and names != {"sgd"}


def list_parameters(layout: DenseLayout) -> list[DenseTensor]:
    return [tensor for tensor in layout.tensors if tensor.row_start < layout.buffer_row_start]


def has_raw_inputs(
    layout: DenseLayout, max_input: float, mean_magnitudes: NDArray[np.float64]
) -> bool:
    """`mean_magnitudes[i]` bounds the mean gradient of dense tensor `i`.

    The gradient of a layer's weight over that of its bias is the magnitude of the layer's inputs,
    whatever the scale of the labels.
    """
    if max_input < MIN_RAW_INPUT:
        return False
    names = [tensor.name for tensor in list_parameters(layout)]
    magnitudes = dict(zip(names, mean_magnitudes.tolist(), strict=False))
    for name, magnitude in magnitudes.items():
        prefix, separator, attribute = name.rpartition(".")
        bias_attribute = attribute.replace("weight", "bias")
        bias_name = prefix + separator + bias_attribute
        bias_magnitude = magnitudes.get(bias_name, 0.0) if "bias" in bias_attribute else 0.0
        threshold = min(MIN_RAW_INPUT * bias_magnitude, MIN_UNCONDITIONAL_MEAN_GRADIENT)
        if magnitude >= max(threshold, MIN_RAW_MEAN_GRADIENT):
            return True
    return False


def load_exponent_limits(layout: DenseLayout, stored: Sequence[int]) -> NDArray[np.int64]:
    """Return one limit for all embedding tables, followed by one per parameter."""
    return np.array(stored or [UNVERIFIED_LIMIT] * (1 + len(list_parameters(layout))), np.int64)


def store_exponent_limits(limits: NDArray[np.int64]) -> tuple[int, ...]:
    """Return the value of `TrainingProgress.exponent_limits`."""
    return () if limits[0] == UNVERIFIED_LIMIT else tuple(limits.tolist())


def is_measurement_due(
    exponents: Sequence[int], limits: NDArray[np.int64], step: int, max_input: float
) -> bool:
    return (
        max_input >= MIN_ALWAYS_MEASURED_INPUT
        or step % MEASUREMENT_INTERVAL_STEPS == 0
        or bool((limits < exponents[: len(limits)]).any())
    )


def count_scales(layout: DenseLayout) -> int:
    return layout.buffer_row_start * DENSE_ROW_WIDTH + (1 << ROW_BUCKET_BITS)


def has_scales(scales: NDArray[np.uint8] | None) -> TypeGuard[NDArray[np.uint8]]:
    """Return whether the step has measured `scales`, and `drop_needless_scales` has kept them."""
    return scales is not None and bool(scales.any())


def select_scales(scales: NDArray[np.uint8], tensor: DenseTensor, count: int) -> NDArray[np.uint8]:
    return scales[tensor.row_start * DENSE_ROW_WIDTH :][:count]


def raise_scales(scales: NDArray[np.uint8], gradient: NDArray[np.floating]) -> None:
    exponents = (np.frexp(gradient)[1] + SCALE_OFFSET).clip(1, 255)
    np.maximum(scales, (exponents * (gradient != 0)).astype(np.uint8), out=scales)


def merge_scales(words: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    """Return the maximum of arrays of scales, each viewed as 8-byte words."""
    merged = np.zeros(8 * len(words[0]) if words else 0, np.uint8)
    for each in words:
        np.maximum(merged, each.view(np.uint8), out=merged)
    return merged.view(np.int64)


def estimate_squared_errors(
    parts: Sequence[NDArray[np.uint8]],
    exponents: Sequence[int],
    optimizer: OptimizerConfig,
    sample_count: int,
) -> list[float]:
    """Return the share of each of `parts` in the squared relative error of their update."""
    min_sum = optimizer.eps * sample_count  # The optimizer scales up no smaller sum.
    magnitudes = np.ldexp(1.0, np.arange(1, 256) - SCALE_OFFSET) + min_sum
    weight = (optimizer.name != "sgd") / max(sum(map(np.count_nonzero, parts)), 1)
    squared_errors = []
    for scales, exponent in zip(parts, exponents, strict=False):
        counts = np.bincount(scales, minlength=256)[1:]
        errors = np.minimum(math.ldexp(1.0, exponent) / magnitudes, 1)
        squared_errors.append(weight * math.fsum(counts * errors * errors))
    return squared_errors


def drop_needless_scales(
    layout: DenseLayout,
    scales: NDArray[np.uint8],
    exponents: Sequence[int],
    limits: NDArray[np.int64],
    optimizers: OptimizersConfig,
    step: int,
    sample_count: int,
) -> None:
    """Clear `scales` and raise `limits` if `exponents` suffice. Otherwise reset `limits`."""
    parts = [scales[-(1 << ROW_BUCKET_BITS) :]]
    parts += [
        select_scales(scales, each, math.prod(each.shape)) for each in list_parameters(layout)
    ]
    squared_errors = np.array(
        estimate_squared_errors(parts[:1], exponents, optimizers.sparse, sample_count)
        + estimate_squared_errors(parts[1:], exponents[1:], optimizers.dense, sample_count)
    )
    shares, current = squared_errors / MAX_ESTIMATED_ERROR**2, np.array(exponents[: len(limits)])
    factor = 1.0 if step == 0 or limits[0] == IMPRECISE_LIMIT else LATER_STEP_ERROR_FACTOR
    weighted = np.where(current <= limits, VERIFIED_ERROR_FACTOR, factor) ** 2 * shares
    if max(weighted[0], math.fsum(weighted[1:])) > 1:
        limits.fill(IMPRECISE_LIMIT)
        return
    # Each bit quadruples a share. At its limit, a part has less than half of the allowed total.
    headroom = (-np.frexp(shares)[1] - 1) // 2
    headroom = np.where(shares > 0, headroom.clip(0, MAX_HEADROOM_BITS), MAX_HEADROOM_BITS)
    np.maximum(limits, current + headroom * [part.any() for part in parts], out=limits)
    scales.fill(0)


def compute_exponents(
    scales: NDArray[np.uint8], micro_batch_count: int, bound_bits: int
) -> NDArray[np.int32]:
    """Return the exponents at which the sums are below `2**bound_bits` quantization steps."""
    offset = (micro_batch_count - 1).bit_length() - bound_bits - SCALE_OFFSET
    return (scales.astype(np.int32) + offset).clip(MIN_EXPONENT)


def round_elements(
    gradient: NDArray[np.float32], scales: NDArray[np.uint8], exponent: int, micro_batch_count: int
) -> NDArray[np.float32]:
    """Round each element by its scale. One without a scale is rounded to `2**exponent`."""
    exponents = compute_exponents(scales, micro_batch_count, TARGET_BOUND_BITS)
    return round_to_exponents(gradient, np.where(scales, exponents, exponent))
