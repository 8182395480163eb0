"""Decides from evaluations whether a model may be published. See docs/evaluation.md.

Each `find_*` function returns the reason to withhold the model, or None.
"""

import math
from statistics import NormalDist

from shardembed.config.job import Job
from shardembed.export.baseline import Baseline, RecordedEvaluation
from shardembed.export.loss_statistics import (
    MeanLoss,
    compute_auc_error,
    compute_minority_rate,
    get_effective_fraction,
    get_label_loss,
    get_loss_value,
    get_normalized_loss,
    get_objective,
    get_unpenalized_loss,
    has_constant_labels,
    has_same_reference_loss,
)
from shardembed.models.evaluation_result import EvaluationResult, LabelMetrics

# The probability that sampling error alone fails one check, for all labels together.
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


def describe_inactive_gate(job: Job, has_baseline: bool) -> str | None:
    """Return why any model of the job would be published, or None."""
    if job.export.max_log_loss_increase == "off":
        reason = 'export.max_log_loss_increase is "off"'
    elif job.warm_start is None:
        reason = "the job has no warm_start to compare with"
    elif not has_baseline:
        reason = "the job started without data.eval or data.eval_fraction"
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
    return NormalDist().inv_cdf(1 - FALSE_ALARM_RATE / len(job.data.label_names))


def exceeds_limit(
    job: Job, value: float, baseline: float, standard_error: float, is_squared: bool = False
) -> bool:
    """With `is_squared`, the limit applies to the square roots of the values."""
    limit = job.export.max_log_loss_increase
    assert limit != "off"
    fraction = (1 + limit) ** (1 + is_squared) - 1
    max_allowance = MAX_ALLOWANCE_FRACTION * abs(baseline)
    allowance = min(get_critical_value(job) * standard_error, max_allowance)
    return value - baseline > fraction * abs(baseline) + allowance


def find_increase(
    job: Job, subject: str, loss: MeanLoss, baseline: MeanLoss, is_squared: bool = False
) -> str | None:
    standard_error = loss.compute_standard_error(baseline)
    if not exceeds_limit(job, loss.value, baseline.value, standard_error, is_squared):
        return None
    old, new = (math.sqrt(each.value) if is_squared else each.value for each in (baseline, loss))
    return (
        f"{subject} rose from {old:.5g} at the warm start to {new:.5g}, by more than the fraction "
        f"export.max_log_loss_increase = {job.export.max_log_loss_increase:g} and the sampling "
        "error"
    )


def is_comparable(job: Job, metrics: LabelMetrics, baseline: LabelMetrics) -> bool:
    """A label that `model.loss` masks or reweights can be worse than a constant in a good model."""
    is_trained = job.model.loss is None or (get_normalized_loss(baseline) or 0) <= 1
    return is_trained and (metrics.rmse is None) == (baseline.rmse is None)


def find_loss_increase(
    job: Job, result: EvaluationResult, baseline: EvaluationResult, name: str
) -> str | None:
    loss, old_loss = get_label_loss(result, name), get_label_loss(baseline, name)
    is_raw = result.labels[name].rmse is not None
    subject = f"the {'RMSE' if is_raw else 'log loss'} of label {name!r}"
    return find_increase(job, subject, loss, old_loss, is_raw) if loss and old_loss else None


def find_auc_decrease(
    job: Job, result: EvaluationResult, old: LabelMetrics, name: str, min_decrease: float
) -> str | None:
    """The limit applies to the fraction of pairs in the wrong order."""
    metrics, limit = result.labels[name], job.export.max_log_loss_increase
    assert limit != "off" and metrics.auc is not None and old.auc is not None
    if old.auc <= 0.5:  # The export has no order to lose, or its output is a distance.
        return None
    sample_count = get_effective_fraction(result, name) * result.sample_count
    error = math.hypot(*(compute_auc_error(each, sample_count) for each in (metrics, old)))
    max_decrease = max(limit * (1 - old.auc), min_decrease) + get_critical_value(job) * error
    if old.auc - metrics.auc <= max_decrease:
        return None
    return (
        f"the AUC of label {name!r} fell from {old.auc:.4f} at the warm start to "
        f"{metrics.auc:.4f}, by more than export.max_log_loss_increase = {limit:g} and the "
        "sampling error allow"
    )


def is_judged_by_order(result: EvaluationResult, baseline: Baseline, name: str) -> bool:
    """Return whether the label has an AUC, and `model.loss` leaves its offset arbitrary."""
    aucs = (each.labels[name].auc for each in (result, baseline.served_result))
    return name in baseline.offset_invariant_labels and None not in aucs


def get_min_auc_decrease(result: EvaluationResult) -> float:
    return MIN_AUC_SHIFT if len(result.labels) > 1 else 0  # A task may be masked.


def find_label_regression(
    job: Job, result: EvaluationResult, baseline: Baseline, has_objective: bool
) -> str | None:
    """Judge each label by its loss, or else by its AUC.

    `has_objective` says that the job's objective compares the model with the export too.
    """
    served, findings = baseline.served_result, []
    allows_tradeoff = has_objective and not baseline.has_changed_loss and len(result.labels) > 1
    for name, metrics in result.labels.items():
        if (old := served.labels.get(name)) is None:
            continue
        if allows_tradeoff and metrics.auc and old.auc and metrics.auc >= old.auc:
            continue
        if has_objective and job.model.loss and has_constant_labels({name: metrics}):
            continue  # The negatives come from the other samples.
        if is_judged_by_order(result, baseline, name) and has_objective:
            findings.append(find_auc_decrease(job, result, old, name, get_min_auc_decrease(result)))
        elif is_comparable(job, metrics, old):
            findings.append(find_loss_increase(job, result, served, name))
        elif metrics.auc is not None and old.auc is not None:
            # The AUC of a masked task varies from night to night, so the objective has priority.
            min_decrease = MIN_AUC_SHIFT if has_objective else 0
            findings.append(find_auc_decrease(job, result, old, name, min_decrease))
        elif (old.r_squared or 0) > 0 and metrics.rmse is None:
            findings.append(
                f"the output for label {name!r} is a logit, but its values are outside [0, 1] and "
                "the warm start predicts them as a raw output (model.raw_outputs)"
            )
    if not (findings or has_objective):
        return "the quality gate cannot judge it, because the warm start has no comparable metric"
    return next(filter(None, findings), None)


def find_regression_despite_objective(
    job: Job, result: EvaluationResult, served: EvaluationResult
) -> str | None:
    """Require a higher loss and a lower AUC, because either varies for an untrained output."""
    min_decrease = get_min_auc_decrease(result)
    for name, metrics in result.labels.items():
        old = served.labels[name]
        if has_constant_labels({name: metrics}):
            continue
        if not is_comparable(job, metrics, old):
            # With several labels, this one may be masked or untrained, so its AUC is arbitrary.
            has_lower_auc = old.auc and metrics.auc and old.auc - metrics.auc > MIN_AUC_SHIFT
            if has_lower_auc and len(result.labels) == 1:
                return find_auc_decrease(job, result, old, name, 0)
            continue
        if metrics.auc and old.auc and old.auc - metrics.auc <= min_decrease:
            continue
        if increase := find_loss_increase(job, result, served, name):
            return increase
    return None


def find_regression(job: Job, result: EvaluationResult, baseline: Baseline) -> str | None:
    has_custom_loss = job.model.loss is not None
    objective, initial_objective, served_objective = (
        get_objective(each, has_custom_loss)
        for each in (result, baseline.result, baseline.served_result)
    )
    if not baseline.has_same_objective:
        served_objective = None
    old_objective = served_objective or initial_objective
    if old_objective and not objective:
        return "model.loss is NaN or infinite on the evaluation data, unlike at the warm start"
    has_objective = bool(objective and served_objective)
    subject = "the mean of model.loss" if has_custom_loss else "the sum of the labels' log losses"
    increase = None
    if objective and old_objective:
        increase = find_increase(job, subject, objective, old_objective)
    if baseline.may_rescale_penalty and objective and initial_objective:  # It has the new scale.
        increase = increase or find_increase(job, subject, objective, initial_objective)
    # A new loss may have a bug, which its own value does not show.
    if has_custom_loss and has_objective and (increase or not baseline.has_changed_loss):
        if baseline.may_rescale_penalty and not increase:
            return find_regression_despite_objective(job, result, baseline.served_result)
        return increase
    return find_label_regression(job, result, baseline, has_objective) or increase


def find_unpenalized_increase(job: Job, result: EvaluationResult, baseline: Baseline) -> str | None:
    """Each model computes its own penalties, so a lower one can offset worse predictions."""
    may_change_penalty = baseline.may_rescale_penalty or baseline.has_changed_loss
    # If `model.loss` ignores the labels, its main term cannot be distinguished from a penalty.
    is_applicable = baseline.has_same_objective and baseline.requires_varied_labels
    if not (baseline.export_result and may_change_penalty and is_applicable):
        return None
    if not has_same_reference_loss(result, baseline.export_result):
        return None
    loss, old_loss = map(get_unpenalized_loss, (result, baseline.export_result))
    subject = "the mean of model.loss without penalties"
    return find_increase(job, subject, loss, old_loss) if loss and old_loss else None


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


def find_data_shift(job: Job, baseline: Baseline) -> str | None:
    """A corrupt log includes its holdout, on which the model that it trained is the better one."""
    limit, result, recorded = job.export.max_data_shift, baseline.served_result, baseline.recorded
    if limit == "off":
        return None
    # A masked task can have a low AUC, but not every task. A raw output can be a distance.
    shows_inversion = job.model.loss is None or all(
        each.rmse is None and (each.auc or 0) < INVERTED_AUC for each in result.labels.values()
    )
    for name, metrics in result.labels.items():
        finding = None
        if recorded and name in recorded.labels:
            finding = find_label_shift(job, result, name, recorded, limit)
        elif recorded is None and shows_inversion and metrics.auc is not None:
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
    compared_count = 0
    for name, old in recorded.labels.items():
        metrics = result.labels[name]
        values = get_normalized_loss(metrics), get_normalized_loss(old)
        value, old_value = values if None not in values else map(get_loss_value, (metrics, old))
        if value is None or old_value is None or not is_comparable(job, metrics, old):
            continue
        compared_count += 1
        error = 0 if is_same_data else old_value * compute_relative_error(result, name, recorded)
        if exceeds_limit(job, value, old_value, error, metrics.rmse is not None):
            return (
                f"the {'normalized ' * (None not in values)}loss of label {name!r} is {value:.5g}, "
                f"against {old_value:.5g} in the export's own evaluation"
            )
    return None if compared_count else "the export has no comparable metrics"


def find_missing_evidence(job: Job, result: EvaluationResult) -> str | None:
    if all(get_loss_value(metrics) is None for metrics in result.labels.values()):
        return "no evaluation sample has a positive weight"
    is_classifier = job.model.loss is None and not job.model.raw_outputs
    if is_classifier and all(metrics.auc is None for metrics in result.labels.values()):
        return "no label of the evaluation data has both classes"
    return None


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
    if reason := find_unpenalized_increase(job, result, baseline):
        return reason
    if not baseline.scoring_error:
        if reason := find_data_shift(job, baseline):
            return reason
    elif problem := find_unscored_shortfall(job, result, baseline, evaluation_hash):
        return (
            f"the quality gate cannot judge it. The job changes the warm start's scores, the "
            f"export itself cannot be scored ({baseline.scoring_error}), and {problem}"
        )
    if baseline.requires_varied_labels and has_constant_labels(result.labels):
        return "the quality gate cannot judge it, because each label has only one value"
    return None
