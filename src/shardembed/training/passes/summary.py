"""What each host tells all others after its last micro-batch of a step."""

from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.numerics.progress import LOSS_TERM_COUNT, sum_losses
from shardembed.training.hooks import CommitFlags

FLAG_COUNT = len(structs.fields(CommitFlags))
# `loss_terms`, `empty_micro_batch_count` and the flags.
SCALAR_COUNT = LOSS_TERM_COUNT + 1 + FLAG_COUNT


class StepSummary(NamedTuple):
    loss_terms: NDArray[np.float64]  # Of `sum_losses`.
    commit_flags: CommitFlags
    is_non_finite: NDArray[np.bool_]  # As in `check_finite_gradients`.
    empty_micro_batch_count: int  # 0 for a model without buffers.


def encode_summary(summary: StepSummary) -> NDArray[np.float64]:
    flags = structs.astuple(summary.commit_flags)
    scalars = [summary.empty_micro_batch_count, *flags]
    return np.concatenate([summary.loss_terms, scalars, summary.is_non_finite], dtype=np.float64)


def merge_summaries(encoded: NDArray[np.float64]) -> StepSummary:
    """Return the summary of the whole step from one result of `encode_summary` per host."""
    losses, empty_counts = encoded[:, :LOSS_TERM_COUNT], encoded[:, LOSS_TERM_COUNT]
    is_set = encoded[:, LOSS_TERM_COUNT + 1 :].max(axis=0) > 0
    flags, is_non_finite = CommitFlags(*is_set[:FLAG_COUNT].tolist()), is_set[FLAG_COUNT:]
    return StepSummary(sum_losses(losses), flags, is_non_finite, int(empty_counts.sum()))
