"""Losses and AUCs of an evaluation with their sampling errors. See journal/quality-gate.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.models.evaluation_result import EvaluationResult, LabelMetrics


class MeanLoss(NamedTuple):
    value: float
    # Each partition's contribution to the error of `value`. None in commits before release 0.4.0.
    residuals: NDArray[np.float64] | None = None

    def compute_standard_error(self, paired: "MeanLoss | None" = None) -> float:
        """With `paired`, a loss on the same samples, return that of the difference."""
        residuals = self.residuals
        if residuals is None or (paired and paired.residuals is None):
            return 0.0
        if paired and paired.residuals is not None:
            residuals = residuals - paired.residuals
        return float(np.std(residuals, ddof=1) * math.sqrt(len(residuals)))


def compute_mean_loss(sums: Sequence[float], weights: Sequence[float]) -> MeanLoss | None:
    if (total_weight := math.fsum(weights)) <= 0:
        return None
    mean = math.fsum(sums) / total_weight
    return MeanLoss(mean, (np.array(sums) - mean * np.array(weights)) / total_weight)


def get_label_loss(result: EvaluationResult, name: str) -> MeanLoss | None:
    """Return the log loss, or the mean squared error of a raw output."""
    if result.losses:
        return compute_mean_loss(result.losses.labels[name], result.losses.weights)
    value = get_loss_value(result.labels[name])
    return None if value is None else MeanLoss(value)


def get_loss_value(metrics: LabelMetrics) -> float | None:
    return metrics.log_loss if metrics.rmse is None else metrics.rmse**2


def get_objective(result: EvaluationResult, has_custom_loss: bool) -> MeanLoss | None:
    """Return the mean of the loss that training minimizes, if it is known and finite."""
    if not (losses := result.losses):
        return None
    if not has_custom_loss:
        if any(metrics.rmse is not None for metrics in result.labels.values()):
            return None
        return compute_mean_loss(np.sum(list(losses.labels.values()), 0), losses.weights)
    return compute_mean_loss(losses.custom, losses.weights) if losses.custom else None


def get_normalized_loss(metrics: LabelMetrics) -> float | None:
    """Return the loss divided by that of always predicting the mean label."""
    return metrics.normalized_entropy if metrics.r_squared is None else 1 - metrics.r_squared


def get_effective_fraction(result: EvaluationResult) -> float:
    """Return the effective sample count of the weighted samples, divided by their number."""
    losses = result.losses
    if not losses or not losses.squared_weight or not result.sample_count:
        return 1.0
    return math.fsum(losses.weights) ** 2 / losses.squared_weight / result.sample_count


def compute_minority_rate(metrics: LabelMetrics) -> float | None:
    """Return the share of the rarer class. The exports of all releases have its entropy."""
    if not metrics.log_loss or not metrics.normalized_entropy:
        return None
    rates = np.geomspace(1e-12, 0.5, 4096)
    entropies = -rates * np.log(rates) - (1 - rates) * np.log1p(-rates)
    return float(np.interp(metrics.log_loss / metrics.normalized_entropy, entropies, rates))


def compute_auc_error(metrics: LabelMetrics, sample_count: float) -> float:
    """Return the standard error of an AUC of 0.5. That of a better model is smaller."""
    rate = compute_minority_rate(metrics) or 0.5
    return math.sqrt(1 / (12 * rate * (1 - rate) * sample_count))
