"""The result of an evaluation. Does not import NumPy."""

import math

from msgspec import UNSET, Struct, UnsetType


class LabelMetrics(Struct, frozen=True, omit_defaults=True):
    """A metric is None if it is undefined, such as the AUC of samples that are all negative."""

    auc: float | None
    log_loss: float | None
    # The sum of predictions divided by the sum of labels.
    calibration: float | None
    # Root mean squared error and mean absolute error. A raw output has them instead of `log_loss`.
    rmse: float | None = None
    mae: float | None = None
    # The log loss divided by that of always predicting the mean label.
    normalized_entropy: float | None = None
    # The mean AUC within the groups of `evaluation.group_column`, weighted by their samples.
    grouped_auc: float | None = None
    # For a raw output, 1 minus the squared error divided by that of always predicting the mean.
    r_squared: float | None = None
    # The bound on the error of `auc` from scores that share a bin, unless it is negligible.
    max_auc_error: float | None = None


METRIC_TITLES = {
    "auc": "AUC",
    "log_loss": "Log loss",
    "calibration": "Calibration",
    "rmse": "RMSE",
    "mae": "MAE",
    "normalized_entropy": "Normalized entropy",
    "grouped_auc": "Grouped AUC",
    "r_squared": "R squared",
    "max_auc_error": "Max AUC error",
}


# Consecutive samples that share a partition. Those of one session or user are correlated.
RUN_LENGTHS = (1, 64)
# Run `i` is in partition `i % PARTITION_COUNT`. A prime is unlikely to be a period of the input.
PARTITION_COUNT = 61


class PartitionSums(Struct, frozen=True):
    """Weighted sums over the partitions of the samples. Their spread gives the sampling error.

    Each tuple has the partitions of one division for each of `RUN_LENGTHS` in turn.
    """

    sums: tuple[float, ...]
    weights: tuple[float, ...]
    squared_weight: float  # Over all samples.

    @property
    def mean(self) -> float:
        return math.fsum(self.sums) / math.fsum(self.weights)


class LossSums(Struct, frozen=True):
    """The `PartitionSums` of an evaluation. The labels without a mask share their weights."""

    weights: tuple[float, ...]
    labels: dict[str, tuple[float, ...]]  # Cross-entropy, or the squared error of a raw output.
    squared_weight: float
    # Those losses by `GateMetric.masked_label`, and the other gate metrics by `GateMetric.name`.
    declared: dict[str, PartitionSums] = {}

    def get_sums(self, name: str) -> PartitionSums | None:
        if name in self.labels:
            return PartitionSums(self.labels[name], self.weights, self.squared_weight)
        return self.declared.get(name)


class EvaluationResult(Struct, frozen=True):
    sample_count: int
    labels: dict[str, LabelMetrics]  # Each label, and then each `GateMetric.masked_label`.
    # The IDs outside their tables, which were scored as null.
    unseen_id_count: int = 0
    losses: LossSums | UnsetType = UNSET  # Only in the evaluations of a job.
    # The mean of each function of `export.gate_metrics`, by `GateMetric.name`.
    functions: dict[str, float | None] | UnsetType = UNSET

    @property
    def auc(self) -> float | None:
        return next(iter(self.labels.values())).auc

    @property
    def log_loss(self) -> float | None:
        return next(iter(self.labels.values())).log_loss
