"""What each host tells all others after its last micro-batch of a step."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.models.step_decision import AttemptBounds
from shardembed.numerics.buffer_exponents import merge_entries
from shardembed.training.hooks import CommitFlags

FLAG_COUNT = len(structs.fields(CommitFlags))
# The loss, the flags and `max_mean_length`.
SCALAR_COUNT = FLAG_COUNT + 2


class StepSummary(NamedTuple):
    loss_sum: float
    commit_flags: CommitFlags
    bounds: AttemptBounds


def encode_summary(summary: StepSummary) -> NDArray[np.float64]:
    """Return all but `bounds.scale_entries`, whose number varies."""
    flags, bounds = structs.astuple(summary.commit_flags), summary.bounds
    return np.concatenate([[summary.loss_sum, *flags, bounds.max_mean_length], bounds.magnitudes])


def merge_summaries(encoded: NDArray[np.float64], scale_entries: NDArray[np.int64]) -> StepSummary:
    """Return the summary of the whole step from one result of `encode_summary` per host."""
    maxima = encoded[:, 1:].max(axis=0)
    flags = CommitFlags(*map(bool, maxima[:FLAG_COUNT]))
    max_mean_length, magnitudes = int(maxima[FLAG_COUNT]), maxima[FLAG_COUNT + 1 :]
    bounds = AttemptBounds(magnitudes, max_mean_length, merge_entries(scale_entries))
    return StepSummary(math.fsum(encoded[:, 0]), flags, bounds)
