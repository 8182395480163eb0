"""Sums over fixed partitions of the evaluation samples, whose spread gives the sampling error."""

import numpy as np
from numpy.typing import NDArray

from shardembed.models.evaluation.evaluation_result import (
    PARTITION_COUNT,
    RUN_LENGTHS,
    PartitionSums,
)
from shardembed.models.evaluation.exact_sums import ExactSums
from shardembed.models.evaluation.score_histogram import ScoreHistogram

TOTAL_PARTITION_COUNT = len(RUN_LENGTHS) * PARTITION_COUNT
# A standard error needs less precision than the AUC itself.
MAX_PARTITIONED_BIN_COUNT = 1024


def find_partitions(positions: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return [len(RUN_LENGTHS), sample_count] for the samples' indices in the evaluation data."""
    return assign_partitions(positions // np.array(RUN_LENGTHS)[:, None])


def assign_partitions(keys: NDArray[np.int64]) -> NDArray[np.int64]:
    """Like `find_partitions`, for the index of a run of samples or the key of a group."""
    return np.arange(len(RUN_LENGTHS))[:, None] * PARTITION_COUNT + keys % PARTITION_COUNT


class PartitionedMean:
    def __init__(self) -> None:
        # By partition: the weighted values, weights, squared weights and non-finite values.
        self.state = ExactSums(4 * TOTAL_PARTITION_COUNT)

    def add_values(
        self, partitions: NDArray[np.int64], values: NDArray, weights: NDArray[np.float64]
    ) -> None:
        is_finite = np.isfinite(values)
        factors = [np.where(is_finite, values, 0), np.ones(len(weights)), weights, ~is_finite]
        terms, offsets = np.stack(factors) * weights, np.arange(4)[:, None] * TOTAL_PARTITION_COUNT
        for indices in partitions:
            self.state.add_values(offsets + indices, terms)

    def get_sums(self) -> PartitionSums | None:
        """Return None if no weight is positive, or a value with such a weight is not finite."""
        rows = self.state.get_sums().reshape(4, -1).tolist()
        sums, weights, squared_weights, non_finite_weights = map(tuple, rows)
        if any(non_finite_weights) or not any(weights):
            return None
        return PartitionSums(sums, weights, sum(squared_weights[:PARTITION_COUNT]))


class PartitionedAuc:
    """The terms of DeLong's variance: each sample's share of the pairs in the wrong order."""

    def __init__(self) -> None:
        self.state = ScoreHistogram(2 * TOTAL_PARTITION_COUNT, MAX_PARTITIONED_BIN_COUNT)

    def add_scores(
        self,
        partitions: NDArray[np.int64],
        scores: NDArray[np.float32],
        class_weights: NDArray[np.float64],
    ) -> None:
        """`class_weights` has a row of negative weights and a row of positive weights."""
        for indices in partitions:
            columns = np.arange(2)[:, None] * TOTAL_PARTITION_COUNT + indices
            self.state.add_weights(scores, columns, class_weights)

    def get_sums(self) -> PartitionSums | None:
        """The mean is about 1 minus the AUC. Return None unless both classes occur."""
        weights = self.state.get_weights().reshape(-1, 2, TOTAL_PARTITION_COUNT)
        class_totals = weights.sum(axis=(0, 2)) / len(RUN_LENGTHS)
        if not class_totals.all():
            return None
        weights /= class_totals[:, None]
        negatives, positives = weights.sum(axis=2).T / len(RUN_LENGTHS)
        higher_negatives = 1 - negatives.cumsum() + negatives / 2
        mean = (positives * higher_negatives).sum()
        errors = np.column_stack([positives.cumsum() - positives / 2, higher_negatives]) - mean
        sums = mean + PARTITION_COUNT * (weights * errors[:, :, None]).sum(axis=(0, 1))
        return PartitionSums(tuple(sums.tolist()), (1.0,) * len(sums), PARTITION_COUNT)
