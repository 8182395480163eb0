"""What the quality gate knows about the export from which a job started."""

import itertools
from collections import Counter
from collections.abc import Callable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import FORMAT_KEYS, DataConfig, Feature, Job
from shardembed.errors import InvalidJobError
from shardembed.export.index import ExportIndex
from shardembed.export.loss_statistics import has_constant_labels
from shardembed.export.model_identity import TRAINING_ONLY_SETTINGS, has_same_constants
from shardembed.models.evaluation_result import EvaluationResult, LabelMetrics
from shardembed.models.layout import DenseLayout, LossProbe
from shardembed.models.sources import find_sources

# Every other setting may change the scores of given weights, so a new one is on the safe side.
# The export is judged on the job's samples by the job's loss, so their settings are free too.
NON_SCORING_SETTINGS = (
    *TRAINING_ONLY_SETTINGS,
    "seed",
    "model.loss",
    "training.batch_size",
    *(f"data.{key}" for key in FORMAT_KEYS),  # `list_input_formats` compares them.
)
# These only locate the fields, and a wrong value makes the input invalid. Every other one of
# FORMAT_KEYS can give a feature other values.
NON_SCORING_FORMAT_KEYS = ("format", "delimiter", "header", "check_quotes")


class RecordedEvaluation(Struct, frozen=True):
    """The metrics of an export on the held-out data of its own job."""

    sample_count: int
    labels: dict[str, LabelMetrics]
    evaluation_hash: str | None = None


class Baseline(Struct, frozen=True):
    result: EvaluationResult  # Of step 0, with the new rows of grown tables as null.
    listing_fingerprint: str
    recorded: RecordedEvaluation | None = None
    # If step 0 scores differently from the export, the export's result or why there is none.
    export_result: EvaluationResult | None = None
    scoring_error: str = ""
    # Whether `served_result` has the job's objective.
    has_same_objective: bool = True
    # Whether the export may have been trained with another loss, so the job's one is unproven.
    has_changed_loss: bool = False
    # Whether `model.loss` reads the labels, and the export is not known to have had constant ones.
    requires_varied_labels: bool = False
    # Whether the model has new inputs and additional outputs, such as a mean over those inputs.
    may_rescale_penalty: bool = False
    # See `LossProbe`. Empty if `model.loss` differs from that of the export.
    offset_invariant_labels: tuple[str, ...] = ()

    @property
    def served_result(self) -> EvaluationResult:
        """The best available result of the export on the job's evaluation data."""
        return self.export_result or self.result

    def check_listing(self, job: Job, listing_fingerprint: str) -> None:
        is_checked = job.export.max_log_loss_increase != "off"
        if is_checked and listing_fingerprint != self.listing_fingerprint:
            raise InvalidJobError(
                "data.eval differs from the data on which the warm start was evaluated at step 0, "
                "so the quality gate cannot compare the models. Restore it, or set "
                'export.max_log_loss_increase = "off".'
            )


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
    labels = {name: stored[name] for name in job.data.label_names if name in stored}
    evaluation_hash = provenance.evaluation_hash if provenance else None
    return RecordedEvaluation(sample_count, labels, evaluation_hash) if labels else None


def get_row_counts(index: ExportIndex) -> dict[str, int]:
    return {table.name: table.num_embeddings for table in index.job.tables}


def describe_scoring(job: Job) -> dict[str, str]:
    # The evaluation of step 0 does not read the new rows of a grown table.
    tables = [replace(table, lr=None, frozen=False, num_embeddings=1) for table in job.tables]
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


def has_same_loss(job: Job, layout: DenseLayout, probe: LossProbe, index: ExportIndex) -> bool:
    if job.model.loss and index.provenance and probe.differs_from(index.provenance.loss_values):
        return False  # It may have read another constant from a file or the environment.
    return has_same_loss_code(job, layout, index)


def has_same_loss_code(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    """Only the modules of the loss count, not the other ones of the model."""
    if job.model.loss is None or job.model.loss != index.job.model.loss:
        return job.model.loss == index.job.model.loss
    code, stored = layout.code, index.dense_layout.code
    if code is None or stored is None:
        return False
    # The files are read only for their imports. They may have been edited since the job started.
    sources = find_sources([job.model.loss.partition(":")[0]], job.base_directory)
    is_current = all(code.sources.get(name) == each.fingerprint for name, each in sources.items())
    names = sources if sources and is_current else code.sources
    return all(
        name in stored.sources and code.sources[name].is_equivalent(stored.sources[name])
        for name in names
    )


def remove_sizes(layout: DenseLayout) -> DenseLayout:
    """Omit the constants that follow from the number of features: integers and probe logits."""
    if not (layout.code and (constants := layout.code.constants)):
        return layout
    numbers = {path: each for path, each in constants.numbers.items() if type(each) is not int}
    # The number of probes identifies the release of the record.
    probe_logits = (b"",) * len(constants.probe_logits)
    constants = replace(constants, numbers=numbers, probe_logits=probe_logits)
    return replace(layout, code=replace(layout.code, constants=constants))


def has_same_inputs(job: Job, stored_job: Job) -> bool:
    inputs, stored_inputs = (
        (each.features, each.data.dense_features) for each in (job, stored_job)
    )
    return inputs == stored_inputs


def has_removed_input(job: Job, stored_job: Job) -> bool:
    """An input remains if it has moved, or if either its column or its table has a new name."""

    def count_by_column(each: Job) -> Counter[Feature]:
        return Counter(replace(feature, table_index=0) for feature in each.features)

    def count_by_table(each: Job) -> Counter[Feature]:
        return Counter(
            replace(feature, name=each.tables[feature.table_index].name, table_index=0)
            for feature in each.features
        )

    return len(job.data.dense_features) < len(stored_job.data.dense_features) or all(
        count(stored_job) - count(job) for count in (count_by_column, count_by_table)
    )


def has_same_module(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    """Return whether `model.factory` differs from that of the export at most by new inputs."""
    model, stored_model, layouts = job.model, index.job.model, (layout, index.dense_layout)
    return (
        (model.factory, model.kwargs) == (stored_model.factory, stored_model.kwargs)
        and not has_removed_input(job, index.job)
        and has_same_code(*layouts)
        and has_same_constants(
            *(layouts if has_same_inputs(job, index.job) else map(remove_sizes, layouts))
        )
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


def has_same_outputs(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    """Return whether the loss of `job` can be applied to the outputs of the export."""
    stored = (index.job.data.label_names, index.dense_layout.raw_labels)
    return (job.data.label_names, layout.raw_labels) == stored


def build_baseline(
    job: Job,
    layout: DenseLayout,
    loss_probe: LossProbe,
    index: ExportIndex,
    initial_result: EvaluationResult,
    listing_fingerprint: str,
    score_export: Callable[[], EvaluationResult | str],
) -> Baseline:
    """`initial_result` is that of step 0, with the row counts of the export `index`.

    `score_export` returns the result of the export itself by the job's loss, or why there is none.
    """
    stored_metrics = read_stored_metrics(index)
    had_constant_labels = bool(stored_metrics) and has_constant_labels(stored_metrics)
    baseline = Baseline(
        initial_result,
        listing_fingerprint,
        read_recorded_evaluation(job, index),
        has_changed_loss=not has_same_loss(job, layout, loss_probe, index),
        requires_varied_labels=loss_probe.reads_labels and not had_constant_labels,
    )
    if starts_as_export(job, layout, index):
        return baseline
    if not baseline.has_changed_loss:
        baseline = replace(baseline, offset_invariant_labels=loss_probe.offset_invariant_labels)
    if loss_probe.has_additional_outputs and not has_same_module(job, layout, index):
        baseline = replace(baseline, has_changed_loss=True)  # It may compute another penalty.
    elif loss_probe.has_additional_outputs and not has_same_inputs(job, index.job):
        baseline = replace(baseline, may_rescale_penalty=True)
    result: EvaluationResult | str = "it has none of the labels of the job"
    if job.export.max_log_loss_increase == "off":
        result = "the gate was off at step 0"
    elif set(job.data.label_names) & set(index.job.data.label_names):
        result = score_export()
    if isinstance(result, str):
        return replace(baseline, scoring_error=result)
    is_same = has_same_outputs(job, layout, index)
    return replace(baseline, export_result=result, has_same_objective=is_same)
