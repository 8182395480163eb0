"""What each host tells all others after its last micro-batch of a step."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.training.hooks import CommitFlags

FLAG_COUNT = len(structs.fields(CommitFlags))


class StepSummary(NamedTuple):
    loss_sum: float
    commit_flags: CommitFlags
    magnitudes: NDArray[np.float64]  # The largest for each gradient exponent.


def encode_summary(summary: StepSummary) -> NDArray[np.float64]:
    scalars = [summary.loss_sum, *structs.astuple(summary.commit_flags)]
    return np.concatenate([scalars, summary.magnitudes])


def merge_summaries(encoded: NDArray[np.float64]) -> StepSummary:
    """Return the summary of the whole step from one result of `encode_summary` per host."""
    maxima = encoded[:, 1:].max(axis=0)
    flags = CommitFlags(*map(bool, maxima[:FLAG_COUNT]))
    return StepSummary(math.fsum(encoded[:, 0]), flags, maxima[FLAG_COUNT:])
