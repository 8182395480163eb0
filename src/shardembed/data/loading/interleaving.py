"""The order of a step's samples in which every micro-batch is a stratified sample of the step.

The step is divided into `micro_batch_size` strata of consecutive samples, and each micro-batch
takes one sample from each. Each stratum is rotated by a seeded offset: with a fixed stride, a log
with one positive in every four rows would give micro-batches of a single label.
See journal/design/sample-mixing.md.
"""

from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, permute_batch

# Separates this random stream from those of `data.shuffle`.
RANDOM_STREAM_KEY = (0, 2)
# Evaluation and prediction use the order of this step for every batch.
PREDICTION_STEP = 0


def compute_interleaved_order(
    job: Job, step: int, sample_count: int, start: int = 0, stop: int | None = None
) -> NDArray[np.int64]:
    """Return the index in input order of the samples at positions `start` to `stop` of `step`."""
    size = min(job.training.micro_batch_size, sample_count)
    # Only the first strata have a sample for a short last micro-batch.
    lengths = sample_count // size + (np.arange(size) < sample_count % size)
    draws = np.random.PCG64((job.seed, step, *RANDOM_STREAM_KEY)).random_raw(size)
    rotations = (draws % lengths.astype(np.uint64)).astype(np.int64)
    positions = np.arange(start, sample_count if stop is None else stop)
    micro_batch_indices, strata = np.divmod(positions, size)
    stratum_starts = np.cumsum(lengths) - lengths
    return stratum_starts[strata] + (micro_batch_indices + rotations[strata]) % lengths[strata]


def predict_interleaved(
    job: Job, batch: SampleBatch, predict: Callable[[SampleBatch], NDArray[np.float32]]
) -> NDArray[np.float32]:
    """Call `predict` on the interleaved samples, and return its rows in the order of `batch`."""
    if batch.sample_count <= job.training.micro_batch_size:
        return predict(batch._replace(request_keys=None))  # As after `permute_batch`.
    order = compute_interleaved_order(job, PREDICTION_STEP, batch.sample_count)
    return predict(permute_batch(batch, order))[np.argsort(order)]
