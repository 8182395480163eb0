"""What each host tells all others after its last micro-batch of a step."""

import math
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.training.hooks import CommitFlags

FLAG_COUNT = len(structs.fields(CommitFlags))
# The loss, `empty_micro_batch_count` and the flags.
SCALAR_COUNT = FLAG_COUNT + 2


class StepSummary(NamedTuple):
    loss_sum: float
    commit_flags: CommitFlags
    is_non_finite: NDArray[np.bool_]  # As in `check_finite_gradients`.
    empty_micro_batch_count: int  # 0 for a model without buffers.


def encode_summary(summary: StepSummary) -> NDArray[np.float64]:
    flags = structs.astuple(summary.commit_flags)
    scalars = [summary.loss_sum, summary.empty_micro_batch_count, *flags]
    return np.concatenate([scalars, summary.is_non_finite], dtype=np.float64)


def merge_summaries(encoded: NDArray[np.float64]) -> StepSummary:
    """Return the summary of the whole step from one result of `encode_summary` per host."""
    is_set = encoded[:, 2:].max(axis=0) > 0
    flags, is_non_finite = CommitFlags(*is_set[:FLAG_COUNT].tolist()), is_set[FLAG_COUNT:]
    return StepSummary(math.fsum(encoded[:, 0]), flags, is_non_finite, int(encoded[:, 1].sum()))
