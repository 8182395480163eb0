"""What the quality gate knows about the export from which a job started."""

import itertools
from collections.abc import Callable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import FORMAT_KEYS, DataConfig, GateMetric, Job
from shardembed.errors import InvalidJobError
from shardembed.export.gate.loss_statistics import get_metric_loss
from shardembed.export_format.index import ExportIndex
from shardembed.export_format.model_identity import TRAINING_ONLY_SETTINGS, has_same_constants
from shardembed.models.evaluation.evaluation_result import EvaluationResult, LabelMetrics
from shardembed.models.layout import DenseLayout, SourceFingerprint
from shardembed.models.user_modules.sources import find_sources

# Every other setting may change the scores of given weights, so a new one is on the safe side.
# The export is judged on the job's samples by the job's metrics, so their settings are free too.
NON_SCORING_SETTINGS = (
    *TRAINING_ONLY_SETTINGS,
    "seed",
    "model.loss",
    "training.batch_size",
    *(f"data.{key}" for key in FORMAT_KEYS),  # `list_input_formats` compares them.
)
# These only locate the fields, and a wrong value makes the input invalid. Every other one of
# FORMAT_KEYS can give a feature other values.
NON_SCORING_FORMAT_KEYS = ("format", "directory_format", "delimiter", "header", "check_quotes")


class RecordedEvaluation(Struct, frozen=True):
    """The metrics of an export on the held-out data of its own job."""

    sample_count: int
    labels: dict[str, LabelMetrics]
    evaluation_hash: str | None = None
    functions: dict[str, float | None] = {}  # Empty if the micro-batches had another size.


class Baseline(Struct, frozen=True):
    result: EvaluationResult  # Of step 0, with the new rows of grown tables as null.
    listing_fingerprint: str
    recorded: RecordedEvaluation | None = None
    # If step 0 scores differently from the export, the export's result or why there is none.
    export_result: EvaluationResult | None = None
    scoring_error: str = ""
    # Whether the export was trained by the default loss, on the job's labels.
    has_same_objective: bool = True
    # The modules of the functions in `export.gate_metrics`.
    function_sources: dict[str, SourceFingerprint] = {}
    group_column: str | None = None

    @property
    def served_result(self) -> EvaluationResult:
        """The best available result of the export on the job's evaluation data."""
        return self.export_result or self.result

    def select_result(self, metric: GateMetric) -> EvaluationResult:
        """A label that the export lacks is compared with step 0."""
        is_new = metric.label is not None and metric.label not in self.served_result.labels
        return self.result if is_new else self.served_result

    def find_undefined_metric(self, job: Job) -> GateMetric | None:
        metrics = job.export.gate_metrics
        return next((x for x in metrics if not get_metric_loss(self.select_result(x), x)), None)

    def check_listing(self, job: Job, listing_fingerprint: str) -> None:
        is_checked = job.export.max_log_loss_increase != "off"
        if is_checked and listing_fingerprint != self.listing_fingerprint:
            raise build_comparison_error(
                "data.eval differs from the data on which the warm start was evaluated at step 0"
            )

    def check_gate_metrics(self, job: Job) -> None:
        """Raise InvalidJobError unless step 0 has evaluated those of the resumed `job`."""
        if job.export.max_log_loss_increase == "off":
            return
        if metric := self.find_undefined_metric(job):
            raise build_comparison_error(
                f"export.gate_metrics: {metric.name} has no value for the warm start at step 0"
            )
        if has_grouped_metric(job) and self.group_column not in (None, job.evaluation.group_column):
            raise build_comparison_error("evaluation.group_column has changed since step 0")
        for name, fingerprint in find_function_sources(job).items():
            if not fingerprint.is_equivalent(self.function_sources.get(name, fingerprint)):
                raise build_comparison_error(
                    f"export.gate_metrics: the module {name} has changed since step 0"
                )


def build_comparison_error(finding: str) -> InvalidJobError:
    return InvalidJobError(
        f"{finding}, so the quality gate cannot compare the models. Restore it, or set "
        'export.max_log_loss_increase = "off".'
    )


def has_grouped_metric(job: Job) -> bool:
    return any(each.metric == "grouped_auc" for each in job.export.gate_metrics)


def find_function_sources(job: Job) -> dict[str, SourceFingerprint]:
    modules = [each.function.partition(":")[0] for each in job.export.gate_metrics if each.function]
    return {
        name: each.fingerprint for name, each in find_sources(modules, job.base_directory).items()
    }


def read_stored_metrics(index: ExportIndex) -> dict[str, LabelMetrics]:
    metrics = (
        index.summary.get("eval_metrics", {}) if index.summary.get("eval_sample_count") else {}
    )
    return msgspec.convert(metrics, dict[str, LabelMetrics])


def read_recorded_evaluation(job: Job, index: ExportIndex) -> RecordedEvaluation | None:
    """Return the metrics of the labels that `job` has too, by their names in `job`."""
    data, provenance = index.job.data, index.provenance
    is_in_sample = provenance.evaluation_hash is None if provenance else data.eval == data.train
    sample_count = index.summary.get("eval_sample_count")
    if is_in_sample or not sample_count:
        return None
    stored = read_stored_metrics(index)
    if job.warm_start and job.warm_start.dense_tensors == "load":  # Columns may have new names.
        renamed = zip(job.data.label_names, data.label_names, strict=False)
        stored = {new: stored[old] for new, old in renamed if old in stored} | stored
    names = (*job.data.label_names, *(x.masked_label for x in job.export.gate_metrics if x.label))
    labels = {name: stored[name] for name in names if name in stored}
    evaluation_hash = provenance.evaluation_hash if provenance else None
    if job.evaluation.group_column != index.job.evaluation.group_column:
        labels = {name: replace(each, grouped_auc=None) for name, each in labels.items()}
    is_same_size = job.training.micro_batch_size == index.job.training.micro_batch_size
    functions = index.summary.get("eval_functions", {}) if is_same_size else {}
    return RecordedEvaluation(sample_count, labels, evaluation_hash, functions) if labels else None


def get_row_counts(index: ExportIndex) -> dict[str, int]:
    return {table.name: table.num_embeddings for table in index.job.tables}


def describe_scoring(job: Job) -> dict[str, str]:
    # The evaluation of step 0 does not read the new rows of a grown table. A dynamic table with
    # another capacity or TTL may have lost keys.
    training_defaults = {
        "lr": None,
        "optimizer": None,
        "frozen": False,
        "admission_threshold": 1,
        "eviction_policy": "lru",
    }
    tables = [
        replace(table, num_embeddings=table.row_count if table.dynamic else 1, **training_defaults)
        for table in job.tables
    ]
    settings = describe_arithmetic(replace(job, tables=tuple(tables)))
    return {key: text for key, text in settings.items() if not key.startswith(NON_SCORING_SETTINGS)}


def list_target_columns(job: Job, data: DataConfig) -> list[str | None]:
    """Return `data.column_names`, with None for each name that is no label or weight of `job`."""
    targets = (*job.data.label_names, job.data.sample_weight)
    return [name if name in targets else None for name in data.column_names]


def list_input_formats(job: Job, index: ExportIndex) -> list[DataConfig]:
    """Return `job.data`, followed by its variants with format settings of the export.

    A changed setting follows a change of the data, or is a mistake. Only scores show which.
    """
    choices = {
        key: dict.fromkeys(getattr(data, key) for data in (job.data, index.job.data))
        for key in FORMAT_KEYS
        if key not in NON_SCORING_FORMAT_KEYS
    }
    variants = (
        replace(job.data, **dict(zip(choices, values, strict=True)))
        for values in itertools.product(*choices.values())
    )
    # Losses on other labels are not comparable.
    targets = list_target_columns(job, job.data)
    return [data for data in variants if list_target_columns(job, data) == targets]


def has_same_code(layout: DenseLayout, stored: DenseLayout) -> bool:
    sources, stored_sources = (each.code.sources if each.code else {} for each in (layout, stored))
    return sources.keys() == stored_sources.keys() and all(
        fingerprint.is_equivalent(stored_sources[name]) for name, fingerprint in sources.items()
    )


def starts_as_export(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    """Return whether step 0 of `job` computes the scores of its warm start, `index`.

    An ID that selects a new row of a grown table is an exception: see `limit_row_counts`.
    """
    assert job.warm_start
    stored = index.dense_layout
    return (
        job.warm_start.dense_tensors != "initialize"
        and describe_scoring(job) == describe_scoring(index.job)
        and len(list_input_formats(job, index)) == 1
        and (layout.tensors, layout.raw_labels) == (stored.tensors, stored.raw_labels)
        and (
            job.model.factory is None
            or (has_same_code(layout, stored) and has_same_constants(layout, stored))
        )
    )


def build_baseline(
    job: Job,
    layout: DenseLayout,
    index: ExportIndex,
    initial_result: EvaluationResult,
    listing_fingerprint: str,
    score_export: Callable[[], EvaluationResult | str],
) -> Baseline:
    """`initial_result` is that of step 0, with the row counts of the export `index`.

    `score_export` returns the result of the export itself, or why there is none.
    """
    baseline = Baseline(
        initial_result,
        listing_fingerprint,
        read_recorded_evaluation(job, index),
        has_same_objective=(index.job.model.loss, index.job.data.label_names)
        == (None, job.data.label_names),
        function_sources=find_function_sources(job),
        group_column=job.evaluation.group_column,
    )
    is_checked = job.export.max_log_loss_increase != "off"
    if not starts_as_export(job, layout, index):
        result: EvaluationResult | str = "it has none of the labels of the job"
        if not is_checked:
            result = "the gate was off at step 0"
        elif set(job.data.label_names) & set(index.job.data.label_names):
            result = score_export()
        if isinstance(result, str):
            baseline = replace(baseline, scoring_error=result)
        else:
            baseline = replace(baseline, export_result=result)
    if is_checked and (metric := baseline.find_undefined_metric(job)):
        cause = "it raised an exception, or a value is not finite"
        if metric.label:
            cause = "the label lacks a class, is outside [0, 1] or had another output type"
        cause += ", or the export lacks the label of the mask" * bool(metric.mask)
        raise InvalidJobError(
            f"export.gate_metrics: {metric.name} is undefined for the warm start on the evaluation "
            f"data: no sample has a positive weight, or {cause}. Check the data, choose another "
            'metric, or add `max_log_loss_increase = "off"` to [export] for this run.'
        )
    return baseline
