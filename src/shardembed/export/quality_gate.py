"""Decides whether a model is too much worse than its warm start to be published."""

from msgspec import Struct

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.evaluation_result import EvaluationResult, LabelMetrics
from shardembed.telemetry.summary import Summary


class Baseline(Struct, frozen=True):
    """The evaluation of a warm start at step 0."""

    result: EvaluationResult
    listing_fingerprint: str

    def check_listing(self, job: Job, listing_fingerprint: str) -> None:
        is_checked = job.export.max_log_loss_increase != "off"
        if is_checked and listing_fingerprint != self.listing_fingerprint:
            raise InvalidJobError(
                "data.eval differs from the data on which the warm start was evaluated at step 0, "
                "so the quality gate cannot compare the models. Restore it, or set "
                'export.max_log_loss_increase = "off".'
            )


def get_loss(metrics: LabelMetrics) -> float | None:
    return metrics.log_loss if metrics.rmse is None else metrics.rmse


def describe_regression(job: Job, summary: Summary) -> str | None:
    """Return why the model of `summary` must not be published, or None."""
    limit = job.export.max_log_loss_increase
    if limit == "off" or not summary.warm_start_metrics or not summary.eval_metrics:
        return None
    for name, metrics in summary.eval_metrics.items():
        loss, baseline = get_loss(metrics), get_loss(summary.warm_start_metrics[name])
        if loss is not None and baseline is not None and loss > baseline * (1 + limit):
            return (
                f"The model was not published: the {'log loss' if metrics.rmse is None else 'RMSE'}"
                f" of label {name!r} rose from {baseline:.5g} at the warm start to {loss:.5g}, by "
                f"more than the fraction export.max_log_loss_increase = {limit:g}. The commit is "
                "kept, and `shardembed export` publishes it without this check."
            )
    return None
