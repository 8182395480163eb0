"""The result of an evaluation. Does not import NumPy."""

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


METRIC_TITLES = {
    "auc": "AUC",
    "log_loss": "Log loss",
    "calibration": "Calibration",
    "rmse": "RMSE",
    "mae": "MAE",
    "normalized_entropy": "Normalized entropy",
    "grouped_auc": "Grouped AUC",
    "r_squared": "R squared",
}


# Consecutive samples that share a partition. Those of one session or user are correlated.
RUN_LENGTHS = (1, 64)
# The columns that `predict_with_loss` appends: `LossSums.custom`, `unpenalized` and `reference`.
LOSS_COLUMN_COUNT = 3


class LossSums(Struct, frozen=True):
    """Weighted sums over the partitions of the samples. Their spread gives the sampling error.

    Each tuple has the partitions of one division for each of `RUN_LENGTHS` in turn.
    """

    weights: tuple[float, ...]
    labels: dict[str, tuple[float, ...]]  # Cross-entropy, or the squared error of a raw output.
    # Of `model.loss`. Empty without it, or if it was not finite for some sample.
    custom: tuple[float, ...]
    squared_weight: float  # Over all samples.
    # Like `custom`, for `compute_unpenalized_losses`. Empty before release 0.4.1.
    unpenalized: tuple[float, ...] = ()
    # Like `unpenalized`, with fixed values for the labels and their outputs. Both fields equal
    # `custom` if the model has no additional outputs.
    reference: tuple[float, ...] = ()


class EvaluationResult(Struct, frozen=True):
    sample_count: int
    labels: dict[str, LabelMetrics]
    # The IDs outside their tables, which were scored as null.
    unseen_id_count: int = 0
    losses: LossSums | UnsetType = UNSET  # Only in the evaluations of a job.

    @property
    def auc(self) -> float | None:
        return next(iter(self.labels.values())).auc

    @property
    def log_loss(self) -> float | None:
        return next(iter(self.labels.values())).log_loss
