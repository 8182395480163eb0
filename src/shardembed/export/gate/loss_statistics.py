"""Losses and AUCs of an evaluation with their sampling errors.

See journal/design/quality-gate.md.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import GateMetric
from shardembed.models.evaluation.evaluation_result import (
    RUN_LENGTHS,
    EvaluationResult,
    LabelMetrics,
)

# Of the variance. Samples that are sorted by their label would have an arbitrarily large one.
MAX_DESIGN_EFFECT = 4


class MeanLoss(NamedTuple):
    value: float
    # [division, partition]: the contributions to the error of `value`. None before release 0.4.0.
    residuals: NDArray[np.float64] | None = None

    def compute_standard_error(self, paired: "MeanLoss | None" = None) -> float:
        """With `paired`, a loss on the same samples, return that of the difference."""
        residuals = self.residuals
        if residuals is None or (paired and paired.residuals is None):
            return 0.0
        if paired and paired.residuals is not None:
            residuals = residuals - paired.residuals
        return math.sqrt(np.var(residuals, axis=1, ddof=1).max() * residuals.shape[1])

    def compute_design_effect(self) -> float:
        """Return the factor by which correlated neighbors raise the variance of `value`."""
        if self.residuals is None or not (variances := np.var(self.residuals, axis=1))[0]:
            return 1.0
        return min(float(variances.max() / variances[0]), MAX_DESIGN_EFFECT)


def compute_mean_loss(sums: Sequence[float], weights: Sequence[float]) -> MeanLoss | None:
    if (total_weight := math.fsum(weights)) <= 0:
        return None
    mean = math.fsum(sums) / total_weight
    residuals = (np.array(sums) - mean * np.array(weights)) * len(RUN_LENGTHS) / total_weight
    return MeanLoss(mean, residuals.reshape(len(RUN_LENGTHS), -1))


def get_partitioned_loss(result: EvaluationResult, name: str) -> MeanLoss | None:
    sums = result.losses.get_sums(name) if result.losses else None
    return compute_mean_loss(sums.sums, sums.weights) if sums else None


def get_label_loss(result: EvaluationResult, name: str) -> MeanLoss | None:
    """Return the log loss, or the mean squared error of a raw output."""
    if (value := get_loss_value(result.labels[name])) is None:
        return None
    return get_partitioned_loss(result, name) or MeanLoss(value)


def get_metric_loss(result: EvaluationResult, metric: GateMetric) -> MeanLoss | None:
    """Return `metric`, the square of an RMSE or 1 minus an AUC. None if it is undefined."""
    if metric.metric is None:
        value = (result.functions or {}).get(metric.name)
    else:
        value = getattr(result.labels.get(metric.masked_label), metric.metric, None)
    if value is None:
        return None
    if metric.metric in ("log_loss", "rmse"):
        return get_label_loss(result, metric.masked_label)
    loss = get_partitioned_loss(result, metric.name)
    return MeanLoss(1 - value if metric.is_auc else value, loss.residuals if loss else None)


def get_loss_value(metrics: LabelMetrics) -> float | None:
    return metrics.log_loss if metrics.rmse is None else metrics.rmse**2


def sum_label_losses(result: EvaluationResult) -> MeanLoss | None:
    if not (losses := result.losses):
        return None
    return compute_mean_loss(np.sum(list(losses.labels.values()), 0), losses.weights)


def get_normalized_loss(metrics: LabelMetrics) -> float | None:
    """Return the loss divided by that of always predicting the mean label."""
    return metrics.normalized_entropy if metrics.r_squared is None else 1 - metrics.r_squared


def has_constant_labels(labels: dict[str, LabelMetrics]) -> bool:
    """Return whether each label has one class, or for a regression one value."""
    return all(metrics.auc is None and metrics.r_squared is None for metrics in labels.values())


def get_effective_fraction(result: EvaluationResult, name: str) -> float:
    """Return the number of independent, equally weighted samples that one sample is worth."""
    sums = result.losses.get_sums(name) if result.losses else None
    if not (sums and sums.squared_weight and (loss := get_label_loss(result, name))):
        return 1.0
    weighted_count = (math.fsum(sums.weights) / len(RUN_LENGTHS)) ** 2 / sums.squared_weight
    return weighted_count / result.sample_count / loss.compute_design_effect()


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
