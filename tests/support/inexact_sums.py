"""Training data whose gradients differ so much in scale that their float64 sums are inexact."""

import numpy as np

from tests.support.jobs import draw_samples

RUN_LENGTH = 16


def draw_spread_weights(sample_count, rng):
    """Return sample weights from 1 to 1e-30, each for RUN_LENGTH consecutive samples."""
    weights = 10.0 ** -rng.choice([0, 0, 10, 20, 30], -(-sample_count // RUN_LENGTH))
    return weights.repeat(RUN_LENGTH)[:sample_count]


def draw_cancelling_samples(job, step_count, rng):
    """Return columns with large gradients that cancel, and the same with those set to zero.

    The job's loss must be `compute_linear_loss`, and its batch must have three equal parts of whole
    micro-batches. The last part repeats the first with negated labels, so only an exact sum gives
    the update of the middle part.
    """
    size = job.training.batch_size // 3
    indices = np.arange(step_count * 2 * size).reshape(step_count, 2, size)[:, [0, 1, 0]]
    columns = draw_samples(job, step_count * 2 * size, rng).take(indices.ravel()).to_pydict()
    micro_batch_size = job.training.micro_batch_size
    large = 10.0 ** rng.choice([12, 30], (step_count, size // micro_batch_size))
    large, small = large.repeat(micro_batch_size, axis=1), rng.normal(size=(step_count, size))
    return [
        columns | {"label": np.float32(np.hstack([factor * large, small, -factor * large])).ravel()}
        for factor in (1, 0)
    ]
