"""Losses and AUCs of an evaluation with their sampling errors. See journal/quality-gate.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.models.evaluation_result import RUN_LENGTHS, EvaluationResult, LabelMetrics

# Of the variance. Samples that are sorted by their label would have an arbitrarily large one.
MAX_DESIGN_EFFECT = 4
REFERENCE_LOSS_TOLERANCE = 1e-5  # Relative. It covers float32 rounding.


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


def get_label_loss(result: EvaluationResult, name: str) -> MeanLoss | None:
    """Return the log loss, or the mean squared error of a raw output."""
    if result.losses:
        return compute_mean_loss(result.losses.labels[name], result.losses.weights)
    value = get_loss_value(result.labels[name])
    return None if value is None else MeanLoss(value)


def get_loss_value(metrics: LabelMetrics) -> float | None:
    return metrics.log_loss if metrics.rmse is None else metrics.rmse**2


def sum_label_losses(result: EvaluationResult) -> MeanLoss | None:
    if not (losses := result.losses):
        return None
    return compute_mean_loss(np.sum(list(losses.labels.values()), 0), losses.weights)


def get_objective(result: EvaluationResult, has_custom_loss: bool) -> MeanLoss | None:
    """Return the mean of the loss that training minimizes, if it is known and finite."""
    if not (losses := result.losses):
        return None
    if not has_custom_loss:
        if any(metrics.rmse is not None for metrics in result.labels.values()):
            return None
        return sum_label_losses(result)
    return compute_mean_loss(losses.custom, losses.weights) if losses.custom else None


def get_unpenalized_loss(result: EvaluationResult) -> MeanLoss | None:
    if not (result.losses and result.losses.unpenalized):
        return None
    return compute_mean_loss(result.losses.unpenalized, result.losses.weights)


def has_same_reference_loss(result: EvaluationResult, other: EvaluationResult) -> bool:
    """Return whether equal predictions give both models the same loss without penalties.

    At 0, a penalty such as `(norms - 1).square().sum(1)` is a constant that depends on the model.
    """
    values = [
        sum(each.reference) / sum(each.weights)
        for each in (result.losses, other.losses)
        if each and each.reference
    ]
    return len(values) == 2 and math.isclose(*values, rel_tol=REFERENCE_LOSS_TOLERANCE)


def get_normalized_loss(metrics: LabelMetrics) -> float | None:
    """Return the loss divided by that of always predicting the mean label."""
    return metrics.normalized_entropy if metrics.r_squared is None else 1 - metrics.r_squared


def has_constant_labels(labels: dict[str, LabelMetrics]) -> bool:
    """Return whether each label has one class, or for a regression one value."""
    return all(metrics.auc is None and metrics.r_squared is None for metrics in labels.values())


def get_effective_fraction(result: EvaluationResult, name: str) -> float:
    """Return the number of independent, equally weighted samples that one sample is worth."""
    losses, loss = result.losses, get_label_loss(result, name)
    if not (losses and loss and losses.squared_weight and result.sample_count):
        return 1.0
    weighted_count = (math.fsum(losses.weights) / len(RUN_LENGTHS)) ** 2 / losses.squared_weight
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
