"""The loss and the progress, which all hosts derive identically after each step."""

import math

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.config.progress import TrainingProgress
from shardembed.errors import NumericError

LOSS_QUANTIZATION_STEP = 2.0**-20
# A finite result of `round_loss` spans 1024 bits, and each term of `sum_losses` has 53.
LOSS_TERM_COUNT = 20
LOSS_AVERAGE_STEP_COUNT = 50


def round_loss(loss_sum: float) -> float:
    """Round the loss of one micro-batch, so that an exact sum fits in LOSS_TERM_COUNT terms."""
    return float(np.rint(loss_sum / LOSS_QUANTIZATION_STEP)) * LOSS_QUANTIZATION_STEP


def sum_losses(losses: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return an expansion of the exact sum of `losses`, whose term 0 is the rounded sum."""
    addends, terms = losses[losses != 0].tolist(), np.zeros(LOSS_TERM_COUNT)
    if not math.isfinite(total := sum(addends)):  # `fsum` raises for opposite infinities.
        terms[0] = total
        return terms
    for index, term in enumerate(iter(lambda: math.fsum(addends), 0.0)):
        terms[index] = term
        addends.append(-term)
    return terms


def advance_progress(
    progress: TrainingProgress, sample_count: int, loss_sum: float
) -> TrainingProgress:
    """Return the progress after one more step of `sample_count` samples."""
    if not math.isfinite(loss_sum):
        raise NumericError(f"step {progress.step}: the loss is {loss_sum}")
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
