"""The validation of `export.gate_metrics`, and the default that a job without `model.loss` has."""

import json
import re

from shardembed.config.job import FUNCTION_PATTERN, GateMetric, Job
from shardembed.errors import InvalidJobError


def list_label_losses(job: Job) -> list[GateMetric]:
    raw_labels = job.model.raw_outputs or ()
    return [
        GateMetric(label=name, metric="rmse" if name in raw_labels else "log_loss")
        for name in job.data.label_names
    ]


def find_metric_error(job: Job, entry: GateMetric) -> str | None:
    label_names = job.data.label_names
    for name in (entry.label, entry.mask):
        if name is not None and name not in label_names:
            return f"{name!r} is not in data.label"
    if entry.function is not None and entry.label is None and entry.metric is None:
        is_valid = re.fullmatch(FUNCTION_PATTERN, entry.function)
        return None if is_valid else 'function must have the form "package.module:function"'
    if entry.function is not None or entry.label is None or entry.metric is None:
        return "set either label and metric, or function"
    if entry.mask and entry.masked_label in label_names:
        return f"its metrics would have the name of the label {entry.masked_label!r}"
    is_raw = entry.label in (job.model.raw_outputs or ())
    if entry.metric in (("log_loss",) if is_raw else ("rmse", "mae")):
        output_type = "a raw value" if is_raw else "a logit"
        return f"{entry.label!r} has no {entry.metric}: by model.raw_outputs, it is {output_type}"
    if entry.metric == "grouped_auc" and not job.evaluation.group_column:
        return 'grouped_auc requires groups. Add `group_column = "COLUMN"` to [evaluation]'
    return None


def validate_gate_metrics(job: Job) -> None:
    for index, entry in enumerate(job.export.gate_metrics):
        if error := find_metric_error(job, entry):
            raise InvalidJobError(f"export.gate_metrics[{index}]: {error}.")
    has_baseline = job.warm_start and (job.data.eval or job.data.eval_fraction)
    is_active = has_baseline and job.export.max_log_loss_increase != "off"
    if is_active and job.model.loss and not job.export.gate_metrics:
        entries = ", ".join(
            f'{{ label = {json.dumps(each.label, ensure_ascii=False)}, metric = "{each.metric}" }}'
            for each in list_label_losses(job)
        )
        raise InvalidJobError(
            "With model.loss, the quality gate requires export.gate_metrics. Add "
            f"`gate_metrics = [{entries}]` to [export]. If the loss does not calibrate a label, as "
            'with class weights or ranking, use metric = "auc". If it trains a label on only some '
            'samples, add mask = "LABEL". If it ignores the labels, use '
            '{ function = "module:function" }.'
        )
