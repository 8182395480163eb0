"""The metrics of one label, on all samples or on those of a mask."""

import math
from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.models.evaluation.evaluation_result import LabelMetrics, PartitionSums
from shardembed.models.evaluation.exact_sums import ExactSums
from shardembed.models.evaluation.partitions import PartitionedAuc, PartitionedMean
from shardembed.models.evaluation.score_histogram import ScoreHistogram

MAX_BIN_COUNT = 2**18
MIN_REPORTED_AUC_ERROR = 1e-4
# Of the mean squared label. A smaller variance is rounding error.
MIN_RELATIVE_VARIANCE = 1e-12


class LabelTotals(NamedTuple):
    """Weighted sums over all samples."""

    weight: float
    loss: float  # Cross-entropy, or the squared error of a raw output.
    prediction: float
    absolute_error: float
    out_of_range_weight: float  # Of the labels outside [0, 1], which have no AUC or log loss.
    label: float
    squared_label: float


class LabelAccumulator:
    def __init__(self, is_raw: bool, gated_metrics: Collection[str | None]) -> None:
        self._is_raw, self._gated_metrics = is_raw, gated_metrics
        self._totals = ExactSums(len(LabelTotals._fields))
        self._histogram = ScoreHistogram(2, MAX_BIN_COUNT)  # Negative and positive weights.
        self.losses, self.group_errors = PartitionedMean(), PartitionedMean()
        self._absolute_errors, self._pair_errors = PartitionedMean(), PartitionedAuc()
        means = (self.losses, self.group_errors, self._absolute_errors)
        self.sums = [self._totals, *(mean.state for mean in means)]
        self.histograms = [self._histogram, self._pair_errors.state]

    def add_samples(
        self,
        outputs: NDArray[np.float32],
        labels: NDArray[np.float32],
        weights: NDArray[np.float64],
        partitions: NDArray[np.int64] | None,
    ) -> None:
        scores, targets = outputs.astype(np.float64), labels.astype(np.float64)
        softplus = np.logaddexp(0, scores)
        predictions = scores if self._is_raw else np.exp(scores - softplus)
        errors = np.abs(predictions - targets)
        losses = errors**2 if self._is_raw else softplus - targets * scores
        positives = targets.clip(0, 1)
        ones, is_out_of_range = np.ones(len(weights)), positives != targets
        terms = np.stack([ones, losses, predictions, errors, is_out_of_range, targets, targets**2])
        self._totals.add_values(np.arange(len(terms))[:, None], terms * weights)
        class_weights = np.stack([1 - positives, positives]) * weights
        self._histogram.add_weights(outputs, np.arange(2)[:, None], class_weights)
        if partitions is None:
            return
        self.losses.add_values(partitions, losses, weights)
        if "mae" in self._gated_metrics:
            self._absolute_errors.add_values(partitions, errors, weights)
        if "auc" in self._gated_metrics:
            self._pair_errors.add_scores(partitions, outputs, class_weights)

    def get_partition_sums(self, metric: str | None) -> PartitionSums | None:
        """Return those of a gated metric that `losses` does not cover."""
        if metric == "auc":
            return self._pair_errors.get_sums()
        means = {"mae": self._absolute_errors, "grouped_auc": self.group_errors}
        return means[metric].get_sums() if metric in means else None

    def get_metrics(self) -> LabelMetrics:
        totals = LabelTotals._make(self._totals.get_sums().tolist())
        negatives, positives = self._histogram.get_weights().T
        class_sums = float(negatives.sum()), float(positives.sum())
        pair_sum = 0 if totals.out_of_range_weight else math.prod(class_sums)
        ordered_pair_sum = float((positives * (negatives.cumsum() - negatives / 2)).sum())
        auc = divide_if_positive(ordered_pair_sum, pair_sum)
        metrics = LabelMetrics(auc, None, divide_if_positive(totals.prediction, totals.label))
        if auc is not None and (group_sums := self.group_errors.get_sums()):
            metrics = replace(metrics, grouped_auc=1 - group_sums.mean)
        if auc is not None and self._histogram.dropped_bit_count:
            max_error = float((positives * negatives).sum()) / pair_sum / 2
            if max_error > MIN_REPORTED_AUC_ERROR:
                metrics = replace(metrics, max_auc_error=max_error)
        if (loss := divide_if_positive(totals.loss, totals.weight)) is None:
            return metrics
        if self._is_raw:
            deviation_sum = totals.squared_label - totals.label**2 / totals.weight
            is_constant = deviation_sum <= MIN_RELATIVE_VARIANCE * totals.squared_label
            return replace(
                metrics,
                rmse=loss**0.5,
                mae=totals.absolute_error / totals.weight,
                r_squared=None if is_constant else 1 - totals.loss / deviation_sum,
            )
        if auc is None:
            return metrics if totals.out_of_range_weight else replace(metrics, log_loss=loss)
        entropy = -sum(each * math.log(each / totals.weight) for each in class_sums)
        return replace(metrics, log_loss=loss, normalized_entropy=totals.loss / entropy)


def divide_if_positive(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator > 0 else None
