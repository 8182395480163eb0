"""A quantization step for each element of the parameters' gradients, in steps with raw inputs.

An input of 10**9 gives its column of a weight gradient that magnitude, and the tensor's
quantization step rounds the other columns away. Adam and Adagrad would have scaled those up. Such a
step runs twice more: to measure the largest scale of each element, and to round it accordingly. The
scales are maxima over all micro-batches, so no plan affects them. See journal/arithmetic.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job, OptimizerConfig
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.models.layout import DenseLayout, DenseTensor
from shardembed.numerics.buffer_exponents import round_to_exponents
from shardembed.numerics.gradient_exponents import MIN_EXPONENT, TARGET_BOUND_BITS

# Both must be reached: large labels scale all elements alike, and a model may normalize its inputs.
MIN_RAW_INPUT = 2.0**13
MIN_RAW_MEAN_GRADIENT = 2.0**4
# The tensors' quantization steps stay if the estimated relative error of the update is below this.
# The measured error is then below 1e-5. Adagrad amplifies the errors of sums near zero more.
MAX_ESTIMATED_ERROR = 2.0**-14
MAX_ESTIMATED_ADAGRAD_ERROR = 2.0**-17
# A scale is the binary exponent of a magnitude plus this offset, or 0 for no magnitude.
SCALE_OFFSET = 127


def can_need_scales(job: Job) -> bool:
    """With `sgd`, small elements have no share in the norm of the update."""
    return bool(job.data.dense_features) and job.optimizer.dense.name != "sgd"


def list_parameters(layout: DenseLayout) -> list[DenseTensor]:
    return [tensor for tensor in layout.tensors if tensor.row_start < layout.buffer_row_start]


def needs_scales(
    layout: DenseLayout, max_input: float, mean_magnitudes: NDArray[np.float64]
) -> bool:
    """`mean_magnitudes[i]` bounds the mean gradient of dense tensor `i`."""
    return max_input >= MIN_RAW_INPUT and any(
        magnitude >= MIN_RAW_MEAN_GRADIENT and tensor.row_start < layout.buffer_row_start
        for tensor, magnitude in zip(layout.tensors, mean_magnitudes, strict=True)
    )


def count_scales(layout: DenseLayout) -> int:
    return layout.buffer_row_start * DENSE_ROW_WIDTH


def select_scales(scales: NDArray[np.uint8], tensor: DenseTensor, count: int) -> NDArray[np.uint8]:
    return scales[tensor.row_start * DENSE_ROW_WIDTH :][:count]


def raise_scales(scales: NDArray[np.uint8], gradient: NDArray[np.float32]) -> None:
    exponents = (np.frexp(gradient)[1] + SCALE_OFFSET).clip(1)
    np.maximum(scales, (exponents * (gradient != 0)).astype(np.uint8), out=scales)


def merge_scales(words: Sequence[NDArray[np.int64]]) -> NDArray[np.int64]:
    """Return the maximum of arrays of scales, each viewed as 8-byte words."""
    merged = np.zeros(8 * len(words[0]) if words else 0, np.uint8)
    for each in words:
        np.maximum(merged, each.view(np.uint8), out=merged)
    return merged.view(np.int64)


def drop_needless_scales(
    layout: DenseLayout,
    scales: NDArray[np.uint8],
    exponents: Sequence[int],
    optimizer: OptimizerConfig,
    sample_count: int,
) -> None:
    """Clear `scales` if `exponents` suffice."""
    min_sum = optimizer.eps * sample_count  # The optimizer scales up no smaller sum.
    max_error = MAX_ESTIMATED_ADAGRAD_ERROR if optimizer.name == "adagrad" else MAX_ESTIMATED_ERROR
    magnitudes = np.ldexp(1.0, np.arange(256) - SCALE_OFFSET) + min_sum
    squared_errors: list[float] = []
    for tensor, exponent in zip(list_parameters(layout), exponents, strict=False):
        counts = np.bincount(select_scales(scales, tensor, math.prod(tensor.shape)), minlength=256)
        errors = np.minimum(math.ldexp(1.0, exponent) / magnitudes, 1)
        squared_errors += (counts * errors * errors)[1:].tolist()
    if math.fsum(squared_errors) <= max_error**2 * np.count_nonzero(scales):
        scales.fill(0)


def round_elements(
    gradient: NDArray[np.float32], scales: NDArray[np.uint8], exponent: int, micro_batch_count: int
) -> NDArray[np.float32]:
    """Round each element by its scale. One without a scale is rounded to `2**exponent`."""
    offset = (micro_batch_count - 1).bit_length() - TARGET_BOUND_BITS - SCALE_OFFSET
    exponents = np.where(scales, (scales.astype(np.int32) + offset).clip(MIN_EXPONENT), exponent)
    return round_to_exponents(gradient, exponents)
