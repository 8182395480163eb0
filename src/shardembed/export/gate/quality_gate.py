"""Decides from evaluations whether a model may be published. See docs/evaluation.md.

Each `find_*` function returns the reason to withhold the model, or None.
"""

import math
from statistics import NormalDist

from shardembed.config.gate_metrics import list_label_losses
from shardembed.config.job import GateMetric, Job
from shardembed.export.gate.baseline import Baseline, RecordedEvaluation
from shardembed.export.gate.loss_statistics import (
    compute_auc_error,
    compute_minority_rate,
    get_effective_fraction,
    get_label_loss,
    get_metric_loss,
    get_normalized_loss,
    has_constant_labels,
    sum_label_losses,
)
from shardembed.models.evaluation.evaluation_result import EvaluationResult

# The probability that sampling error alone fails one check, for all labels or metrics together.
FALSE_ALARM_RATE = 0.002
# Of a loss. A few extreme losses raise the standard error as much as the mean.
MAX_ALLOWANCE_FRACTION = 0.2
# A smaller loss of AUC is not a shift of the data, however weak the model is.
MIN_AUC_SHIFT = 0.05
# For an export without metrics, an AUC that only wrong labels explain.
INVERTED_AUC = 0.4
# A class with this many expected samples is not absent by chance.
MIN_EXPECTED_CLASS_COUNT = 10
# For a regression of an export before release 0.4.0, which has no `r_squared`.
MAX_SQUARED_ERROR_RATIO = 4
METRIC_NAMES = {
    "log_loss": "log loss",
    "auc": "AUC",
    "grouped_auc": "grouped AUC",
    "rmse": "RMSE",
    "mae": "MAE",
}


def describe_inactive_gate(job: Job, has_baseline: bool) -> str | None:
    """Return why the quality of the job's model is not judged, or None."""
    if job.export.max_log_loss_increase == "off":
        reason = 'export.max_log_loss_increase is "off"'
    elif job.warm_start is None:
        reason = "the job has no warm_start to compare with"
    elif not has_baseline:
        reason = "the job started without data.eval or data.eval_fraction"
        if job.export.checks_input:
            return f"The quality gate checks only the training input, because {reason}."
    else:
        return None
    return f"No quality gate is active, because {reason}."


def describe_unscored_export(baseline: Baseline | None) -> str | None:
    if baseline is None or not baseline.scoring_error:
        return None
    return (
        "The quality gate compared the model only with step 0 and with the metrics in the warm "
        f"start, because that export cannot be scored: {baseline.scoring_error}."
    )


def get_critical_value(job: Job) -> float:
    """Return the number of standard errors that sampling may explain."""
    comparison_count = max(len(job.data.label_names), len(job.export.gate_metrics))
    return NormalDist().inv_cdf(1 - FALSE_ALARM_RATE / comparison_count)


def exceeds_limit(
    job: Job, metric: GateMetric, value: float, baseline: float, standard_error: float
) -> bool:
    """The values are in the units of `get_metric_loss`."""
    limit = job.export.max_log_loss_increase
    assert limit != "off"
    fraction = (1 + limit) ** 2 - 1 if metric.metric == "rmse" else limit
    allowance = get_critical_value(job) * standard_error
    if not metric.is_auc:
        allowance = min(allowance, MAX_ALLOWANCE_FRACTION * abs(baseline))
    return value - baseline > fraction * abs(baseline) + allowance


def describe_metric(metric: GateMetric) -> str:
    if metric.metric is None:
        return f"the mean of {metric.name}"
    if metric.label is None:
        return "the sum of the labels' log losses"
    return f"the {METRIC_NAMES[metric.metric]} of label {metric.masked_label!r}"


def format_metric(metric: GateMetric, loss: float) -> str:
    if metric.is_auc:
        return f"{1 - loss:.4f}"
    return f"{math.sqrt(loss) if metric.metric == 'rmse' else loss:.5g}"


def find_increase(
    job: Job, metric: GateMetric, value: float, baseline: float, standard_error: float
) -> str | None:
    if not exceeds_limit(job, metric, value, baseline, standard_error):
        return None
    return (
        f"{describe_metric(metric)} {'fell' if metric.is_auc else 'rose'} from "
        f"{format_metric(metric, baseline)} at the warm start to {format_metric(metric, value)}, "
        "by more than the fraction export.max_log_loss_increase = "
        f"{job.export.max_log_loss_increase:g} and the sampling error"
    )


def find_metric_regression(
    job: Job, metric: GateMetric, result: EvaluationResult, baseline: EvaluationResult
) -> str | None:
    loss, old_loss = get_metric_loss(result, metric), get_metric_loss(baseline, metric)
    if not (loss and old_loss):
        return (
            f"the quality gate cannot judge it, because {describe_metric(metric)} is undefined for "
            f"the {'model' if old_loss else 'warm start'}"
        )
    error = loss.compute_standard_error(old_loss)
    if metric.metric == "auc" and old_loss.residuals is None:  # It was not gated at step 0.
        name = metric.masked_label
        sample_count = get_effective_fraction(result, name) * result.sample_count
        error = math.sqrt(2) * compute_auc_error(result.labels[name], sample_count)
    return find_increase(job, metric, loss.value, old_loss.value, error)


def list_default_metrics(
    job: Job, result: EvaluationResult, baseline: Baseline
) -> list[GateMetric]:
    """Return the log loss of each label, or its AUC if the export has a raw output for it."""
    metrics = []
    # The sum of the log losses covers a label whose AUC has not fallen.
    allows_tradeoff = (
        baseline.has_same_objective and baseline.result.losses and len(job.data.label_names) > 1
    )
    for metric in list_label_losses(job):
        auc = result.labels[metric.masked_label].auc
        if (old := baseline.served_result.labels.get(metric.masked_label)) is None:
            continue
        if old.rmse is not None:
            metrics.append(GateMetric(label=metric.label, metric="auc"))
        elif not (allows_tradeoff and auc and old.auc and auc >= old.auc):
            metrics.append(metric)
    return metrics


def find_total_loss_increase(job: Job, result: EvaluationResult, baseline: Baseline) -> str | None:
    old = baseline.served_result if baseline.has_same_objective else baseline.result
    loss, old_loss = sum_label_losses(result), sum_label_losses(old)
    if not (loss and old_loss):
        return None
    error = loss.compute_standard_error(old_loss)
    return find_increase(job, GateMetric(metric="log_loss"), loss.value, old_loss.value, error)


def find_regression(job: Job, result: EvaluationResult, baseline: Baseline) -> str | None:
    for metric in job.export.gate_metrics or list_default_metrics(job, result, baseline):
        if reason := find_metric_regression(job, metric, result, baseline.select_result(metric)):
            return reason
    return None if job.export.gate_metrics else find_total_loss_increase(job, result, baseline)


def compute_relative_error(
    result: EvaluationResult, name: str, recorded: RecordedEvaluation
) -> float:
    """Return the relative standard error of the difference from a loss on other samples."""
    if not (loss := get_label_loss(result, name)) or not loss.value:
        return 0.0
    ratio = result.sample_count / recorded.sample_count
    return loss.compute_standard_error() / loss.value * math.sqrt(1 + ratio)


def find_label_shift(
    job: Job, result: EvaluationResult, name: str, recorded: RecordedEvaluation, limit: float
) -> str | None:
    metrics, old, critical_value = (
        result.labels[name],
        recorded.labels[name],
        get_critical_value(job),
    )
    fraction = get_effective_fraction(result, name)
    if (rate := compute_minority_rate(old)) and metrics.auc is None:
        expected_count = rate * fraction * min(result.sample_count, recorded.sample_count)
        return "no AUC, unlike" if expected_count > MIN_EXPECTED_CLASS_COUNT else None
    if metrics.auc is not None and old.auc is not None:
        standard_error = math.hypot(
            compute_auc_error(metrics, fraction * result.sample_count),
            compute_auc_error(old, fraction * recorded.sample_count),
        )
        max_loss = max(limit * abs(old.auc - 0.5), MIN_AUC_SHIFT)
        if old.auc - metrics.auc > max_loss + critical_value * standard_error:
            return f"an AUC of {metrics.auc:.4f}, against {old.auc:.4f}"
    allowance = critical_value * compute_relative_error(result, name, recorded)
    loss, old_loss = get_normalized_loss(metrics), get_normalized_loss(old)
    if loss is not None and old_loss is not None:
        if loss - old_loss > max(old_loss, 1) * (limit / 2 + allowance):
            return f"{loss:.4g} times the loss of a constant, against {old_loss:.4g}"
    elif old.r_squared is not None and metrics.rmse is not None:
        return "constant values, unlike" if (old_loss or 0) < 1 else None
    elif metrics.rmse and old.rmse:
        max_ratio = MAX_SQUARED_ERROR_RATIO * (1 + allowance)
        if (metrics.rmse / old.rmse) ** 2 > max_ratio:
            return f"an RMSE of {metrics.rmse:.5g}, against {old.rmse:.5g}"
    return None


def list_gated_labels(job: Job) -> list[str]:
    metrics = job.export.gate_metrics or list_label_losses(job)
    return [each.masked_label for each in metrics if each.label]


def find_data_shift(job: Job, baseline: Baseline) -> str | None:
    """A corrupt log includes its holdout, on which the model that it trained is the better one."""
    limit, result, recorded = job.export.max_data_shift, baseline.served_result, baseline.recorded
    if limit == "off":
        return None
    gated_names = list_gated_labels(job)
    # Outside its mask, an output is untrained, and its metrics are arbitrary.
    masked_names = {
        each.label
        for each in job.export.gate_metrics
        if each.mask and recorded and each.masked_label in recorded.labels
    }
    for name, metrics in result.labels.items():
        finding = None
        if name in masked_names and name not in gated_names:
            continue
        if recorded and name in recorded.labels:
            finding = find_label_shift(job, result, name, recorded, limit)
        elif recorded is None and name in gated_names and metrics.auc is not None:
            sample_count = get_effective_fraction(result, name) * result.sample_count
            error = compute_auc_error(metrics, sample_count)
            if metrics.auc + get_critical_value(job) * error < INVERTED_AUC:
                return (
                    f"the warm start has an AUC of {metrics.auc:.4f} for label {name!r} on this "
                    "job's evaluation data, so the labels may be inverted (export.max_data_shift)"
                )
        if finding:
            return (
                f"on this job's evaluation data, label {name!r} of the warm start has {finding} on "
                f"the data of its own job, so the input may be corrupt (export.max_data_shift = "
                f"{limit:g})"
            )
    return None


def find_shortfall(
    job: Job, result: EvaluationResult, recorded: RecordedEvaluation, is_same_data: bool
) -> str | None:
    """Compare a model with the metrics in an export, which may be from other data."""
    stored = EvaluationResult(recorded.sample_count, recorded.labels, functions=recorded.functions)
    error_factor = 0 if is_same_data else math.sqrt(1 + result.sample_count / recorded.sample_count)
    compared_count = 0
    for metric in job.export.gate_metrics or ([] if job.model.loss else list_label_losses(job)):
        loss, old_loss = get_metric_loss(result, metric), get_metric_loss(stored, metric)
        if not (loss and old_loss):
            continue
        compared_count += 1
        value, old_value, error = loss.value, old_loss.value, loss.compute_standard_error()
        subject = describe_metric(metric)
        if metric.metric in ("log_loss", "rmse"):
            new, old = (
                get_normalized_loss(x.labels[metric.masked_label]) for x in (result, stored)
            )
            if new and old:
                value, old_value, error = new, old, error * new / value
                subject += ", relative to a constant,"
        if exceeds_limit(job, metric, value, old_value, error_factor * error):
            return (
                f"{subject} is {format_metric(metric, value)}, against "
                f"{format_metric(metric, old_value)} in the export's own evaluation"
            )
    return None if compared_count else "the export has no comparable metrics"


def find_missing_evidence(job: Job, result: EvaluationResult) -> str | None:
    if not result.losses:
        return "no evaluation sample has a positive weight"
    labels = {name: result.labels[name] for name in list_gated_labels(job)}
    if not (labels and has_constant_labels(labels)):
        return None
    if job.export.gate_metrics:
        return "each label of export.gate_metrics has only one value"
    return "no label of the evaluation data has both classes"


def find_unscored_shortfall(
    job: Job, result: EvaluationResult, baseline: Baseline, evaluation_hash: str | None
) -> str | None:
    """Without the export's scores, step 0 must vouch for the data, and the record for the model."""
    if (recorded := baseline.recorded) is None:
        return "the export has no metrics on held-out data"
    is_same_data = evaluation_hash is not None and evaluation_hash == recorded.evaluation_hash
    if not is_same_data and find_data_shift(job, baseline):
        return "step 0 is too far below the export's own metrics to show that the input is intact"
    return find_shortfall(job, result, recorded, is_same_data)


def find_gate_failure(
    job: Job,
    result: EvaluationResult | None,
    baseline: Baseline | None,
    evaluation_hash: str | None,
) -> str | None:
    """`result` is the model's last evaluation, and `evaluation_hash` identifies its data."""
    if job.export.max_log_loss_increase == "off" or baseline is None or result is None:
        return None
    if problem := find_missing_evidence(job, result):
        return f"the quality gate cannot judge it, because {problem}"
    if reason := find_regression(job, result, baseline):
        return reason
    if not baseline.scoring_error:
        return find_data_shift(job, baseline)
    if problem := find_unscored_shortfall(job, result, baseline, evaluation_hash):
        return (
            f"the quality gate cannot judge it. The job changes the warm start's scores, the "
            f"export itself cannot be scored ({baseline.scoring_error}), and {problem}"
        )
    return None
