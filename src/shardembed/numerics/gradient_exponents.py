"""The gradients' quantization steps, and other per-step state that all hosts derive identically.

Gradient addends are rounded to multiples of 2**exponent, so their float64 sums are exact while the
sum of magnitudes is below 2**53 quantization steps. The decisions here use only the maximum
magnitude over all micro-batches, measured before rounding. It depends on neither the plan nor the
exponents, so every cluster makes the same decision and a step is redone at most once. See
journal/arithmetic.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.config.progress import TrainingProgress
from shardembed.errors import NumericError

# Widths, in bits, of the bound on the sum of magnitudes, measured in quantization steps.
TARGET_BOUND_BITS = 44
MAX_BOUND_BITS = 51
MIN_BOUND_BITS = 33
# Mean pooling divides a bag's gradient by its length before the rounding. From this length on, the
# bound is made wide enough for the quotient of an average sample to keep MIN_MEAN_BITS bits.
MIN_LONG_MEAN_LENGTH = 1024
MIN_MEAN_BITS = 16
WIDE_TARGET_BOUND_BITS = 50
WIDE_MIN_BOUND_BITS = 48

INITIAL_EXPONENT = -36
# Every nonzero multiple of the finest quantization step is a normal float32 value.
MIN_EXPONENT = -100

LOSS_QUANTIZATION_STEP = 2.0**-20
MAX_EXACT_LOSS_SUM = 2.0**33
LOSS_AVERAGE_STEP_COUNT = 50


class ExponentDecision(NamedTuple):
    must_redo: bool
    # For the repetition of this step if `must_redo`, otherwise for the next step.
    exponents: tuple[int, ...]


def get_initial_exponents(tensor_count: int) -> tuple[int, ...]:
    """Return one exponent for all embedding tables, followed by one per dense tensor."""
    return (INITIAL_EXPONENT,) * (1 + tensor_count)


def adapt_exponents(
    exponents: Sequence[int],
    magnitudes: NDArray[np.float64],
    micro_batch_count: int,
    step: int,
    tensor_names: Sequence[str],
    sample_count: int = 0,
    max_mean_length: int = 0,
) -> ExponentDecision:
    """Decide whether the sums of `step` are exact and precise enough, and choose new exponents.

    `magnitudes[i]` bounds what one micro-batch adds to any element of the sum `i`.
    `max_mean_length` is the length of the step's longest bag with mean pooling.
    """
    check_finite_magnitudes(magnitudes, step, tensor_names)
    current = np.asarray(exponents, np.int64)
    bounds = magnitudes * micro_batch_count
    target_bits = np.full(len(bounds), TARGET_BOUND_BITS)
    min_units = np.full(len(bounds), 2.0**MIN_BOUND_BITS)
    if max_mean_length >= MIN_LONG_MEAN_LENGTH:
        required_units = 2.0**MIN_MEAN_BITS * sample_count * max_mean_length
        min_units[0] = np.clip(required_units, min_units[0], 2.0**WIDE_MIN_BOUND_BITS)
        if required_units > 2.0 ** (TARGET_BOUND_BITS - 1):
            target_bits[0] = WIDE_TARGET_BOUND_BITS
    targets = np.maximum(np.frexp(bounds)[1] - target_bits, MIN_EXPONENT)
    targets = np.where(bounds > 0, targets, current)
    quantization_units = np.ldexp(bounds, -current)
    is_too_fine = quantization_units > 2.0**MAX_BOUND_BITS
    is_too_coarse = (quantization_units < min_units) & (targets < current)
    if (is_too_fine | is_too_coarse).any():
        return ExponentDecision(True, tuple(targets.tolist()))
    return ExponentDecision(False, tuple(np.maximum(targets, current - 1).tolist()))


def check_finite_magnitudes(
    magnitudes: NDArray[np.float64], step: int, tensor_names: Sequence[str]
) -> None:
    indices = np.flatnonzero(~np.isfinite(magnitudes))
    if len(indices):
        names = ["the embedding vectors", *map(repr, tensor_names)]
        listed = ", ".join(names[index] for index in indices[:3])
        remainder = f" and {len(indices) - 3} more tensors" if len(indices) > 3 else ""
        raise NumericError(
            f"step {step}: NaN or infinity in the gradient of {listed}{remainder}. Lower the "
            "learning rates, or check the model and the scale of the dense features, and then "
            "train in a new state directory"
        )


def round_loss(loss_sum: float) -> float:
    """Round the loss of one micro-batch, so that sums below 2**33 do not depend on their order."""
    return float(np.rint(loss_sum / LOSS_QUANTIZATION_STEP)) * LOSS_QUANTIZATION_STEP


def advance_progress(
    progress: TrainingProgress, sample_count: int, loss_sum: float, exponents: Sequence[int]
) -> TrainingProgress:
    """Return the progress after one more step of `sample_count` samples."""
    if not math.isfinite(loss_sum):
        raise NumericError(f"step {progress.step}: the loss is {loss_sum}")
    if abs(loss_sum) >= MAX_EXACT_LOSS_SUM:  # Its last bits depend on the order of the addends.
        fraction, exponent = math.frexp(loss_sum)
        loss_sum = math.ldexp(float(np.float32(fraction)), exponent)
    previous_loss = progress.train_loss or 0.0
    step = progress.step + 1
    # Each step is weighted by its samples, so a short last batch does not distort the average.
    total_sample_count = progress.sample_count + sample_count
    window_sample_count = total_sample_count * min(1.0, LOSS_AVERAGE_STEP_COUNT / step)
    weight = min(1.0, sample_count / window_sample_count)
    return structs.replace(
        progress,
        step=step,
        sample_count=total_sample_count,
        gradient_exponents=tuple(int(exponent) for exponent in exponents),
        train_loss=previous_loss + weight * (loss_sum / sample_count - previous_loss),
    )
