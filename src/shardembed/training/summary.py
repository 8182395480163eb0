"""What each host tells all others after its last micro-batch of a step."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.models.step_decision import AttemptBounds
from shardembed.training.hooks import CommitFlags

FLAG_COUNT = len(structs.fields(CommitFlags))
# The loss, `empty_micro_batch_count`, the flags, `max_mean_length` and `max_input`.
SCALAR_COUNT = FLAG_COUNT + 4


class StepSummary(NamedTuple):
    loss_sum: float
    commit_flags: CommitFlags
    bounds: AttemptBounds
    empty_micro_batch_count: int  # 0 for a model without buffers.


def encode_summary(summary: StepSummary) -> NDArray[np.float64]:
    """Return all but `bounds.scale_entries`, whose number varies."""
    flags, bounds = structs.astuple(summary.commit_flags), summary.bounds
    sums = summary.loss_sum, summary.empty_micro_batch_count
    scalars = [*sums, *flags, bounds.max_mean_length, bounds.max_input]
    return np.concatenate([scalars, bounds.magnitudes])


def merge_summaries(encoded: NDArray[np.float64], scale_entries: NDArray[np.int64]) -> StepSummary:
    """Return the summary of the whole step from one result of `encode_summary` per host."""
    maxima = encoded[:, 2:].max(axis=0)
    flags = CommitFlags(*map(bool, maxima[:FLAG_COUNT]))
    max_mean_length, max_input = maxima[FLAG_COUNT : FLAG_COUNT + 2].tolist()
    bounds = AttemptBounds(maxima[FLAG_COUNT + 2 :], int(max_mean_length), max_input, scale_entries)
    return StepSummary(math.fsum(encoded[:, 0]), flags, bounds, int(encoded[:, 1].sum()))
