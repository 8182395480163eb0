"""The loss and the progress, which all hosts derive identically after each step."""

import math

import numpy as np
from msgspec import structs

from shardembed.config.progress import TrainingProgress
from shardembed.errors import NumericError

LOSS_QUANTIZATION_STEP = 2.0**-20
MAX_EXACT_LOSS_SUM = 2.0**33
LOSS_AVERAGE_STEP_COUNT = 50


def round_loss(loss_sum: float) -> float:
    """Round the loss of one micro-batch, so that sums below 2**33 do not depend on their order."""
    return float(np.rint(loss_sum / LOSS_QUANTIZATION_STEP)) * LOSS_QUANTIZATION_STEP


def advance_progress(
    progress: TrainingProgress, sample_count: int, loss_sum: float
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
        gradient_exponents=(),
        exponent_limits=(),
        train_loss=previous_loss + weight * (loss_sum / sample_count - previous_loss),
    )
