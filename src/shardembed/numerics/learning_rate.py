"""The warm-up and the schedule of the learning rates."""

import math

from shardembed.config.job import TrainingConfig

# On [0, pi / 2] the remainder of the series is below 1e-19.
COSINE_TERM_COUNT = 11


def compute_cosine(angle: float) -> float:
    """Sum the Taylor series. Unlike `math.cos`, this has the same bits with every libm."""
    result = 1.0
    for power in range(2 * COSINE_TERM_COUNT, 0, -2):
        result = 1.0 - result * angle * angle / (power * (power - 1))
    return result


def compute_rate_factor(training: TrainingConfig, step: int, step_count: int | None) -> float:
    """Return the factor of all learning rates. A schedule would reach 0 at step `step_count`."""
    warmup_steps = training.warmup_steps
    if step < warmup_steps:
        return (step + 1) / warmup_steps
    if training.lr_schedule == "constant":
        return 1.0
    assert step_count is not None, "training.lr_schedule requires the step count"
    fraction = (step - warmup_steps) / max(1, step_count - warmup_steps)
    if training.lr_schedule == "linear":
        return 1.0 - fraction
    cosine = compute_cosine(fraction * math.pi / 2)
    return cosine * cosine
