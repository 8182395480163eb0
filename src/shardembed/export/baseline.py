"""What the quality gate knows about the export from which a job started."""

from collections.abc import Callable

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import FORMAT_KEYS, Job
from shardembed.errors import InvalidJobError
from shardembed.export.index import ExportIndex
from shardembed.models.evaluation_result import EvaluationResult, LabelMetrics
from shardembed.models.layout import DenseLayout

# Every other setting may change the scores of given weights, so a new one is on the safe side.
NON_SCORING_SETTINGS = (
    "seed",
    "optimizer.",
    "model.loss",
    "data.eval_fraction",
    "data.sample_weight",
    "data.shuffle",
    "training.batch_size",
    "training.epochs",
    "training.lr_schedule",
    "training.max_",
    "training.portable_arithmetic",
    "training.warmup_steps",
    *(f"data.{key}" for key in FORMAT_KEYS),
)


class RecordedEvaluation(Struct, frozen=True):
    """The metrics of an export on the held-out data of its own job."""

    sample_count: int
    labels: dict[str, LabelMetrics]
    evaluation_hash: str | None = None


class Baseline(Struct, frozen=True):
    result: EvaluationResult  # Of step 0.
    listing_fingerprint: str
    recorded: RecordedEvaluation | None = None
    # If step 0 scores differently from the export, the export's result or why there is none.
    export_result: EvaluationResult | None = None
    scoring_error: str = ""
    # Whether `served_result` has the job's objective.
    has_same_objective: bool = True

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


def read_recorded_evaluation(job: Job, index: ExportIndex) -> RecordedEvaluation | None:
    """Return the metrics of the labels that `job` has too, by their names in `job`."""
    data, provenance = index.job.data, index.provenance
    is_in_sample = provenance.evaluation_hash is None if provenance else data.eval == data.train
    sample_count = index.summary.get("eval_sample_count")
    if is_in_sample or not sample_count:
        return None
    stored = msgspec.convert(index.summary.get("eval_metrics", {}), dict[str, LabelMetrics])
    if job.warm_start and job.warm_start.dense_tensors == "load":  # Columns may have new names.
        renamed = zip(job.data.label_names, data.label_names, strict=False)
        stored = {new: stored[old] for new, old in renamed if old in stored} | stored
    labels = {name: stored[name] for name in job.data.label_names if name in stored}
    evaluation_hash = provenance.evaluation_hash if provenance else None
    return RecordedEvaluation(sample_count, labels, evaluation_hash) if labels else None


def describe_scoring(job: Job) -> dict[str, str]:
    # New rows of a grown table have small seeded values, where the export has none.
    tables = [replace(table, lr=None, frozen=False, num_embeddings=1) for table in job.tables]
    settings = describe_arithmetic(replace(job, tables=tuple(tables)))
    return {key: text for key, text in settings.items() if not key.startswith(NON_SCORING_SETTINGS)}


def has_same_code(layout: DenseLayout, stored: DenseLayout) -> bool:
    sources, stored_sources = (each.code.sources if each.code else {} for each in (layout, stored))
    return sources.keys() == stored_sources.keys() and all(
        fingerprint.is_equivalent(stored_sources[name]) for name, fingerprint in sources.items()
    )


def has_same_objective(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    settings, stored = ((each.model.loss, each.data.label_names) for each in (job, index.job))
    has_same_loss = job.model.loss is None or has_same_code(layout, index.dense_layout)
    return settings == stored and has_same_loss


def starts_as_export(job: Job, layout: DenseLayout, index: ExportIndex) -> bool:
    """Return whether step 0 of `job` computes the scores of its warm start, `index`."""
    assert job.warm_start
    stored = index.dense_layout
    return (
        job.warm_start.dense_tensors != "initialize"
        and describe_scoring(job) == describe_scoring(index.job)
        and (layout.tensors, layout.raw_labels) == (stored.tensors, stored.raw_labels)
        and (job.model.factory is None or has_same_code(layout, stored))
    )


def build_baseline(
    job: Job,
    layout: DenseLayout,
    index: ExportIndex,
    initial_result: EvaluationResult,
    listing_fingerprint: str,
    score_export: Callable[[], EvaluationResult | str],
) -> Baseline:
    """`score_export` returns the result of the export `index` itself, or why there is none."""
    baseline = Baseline(initial_result, listing_fingerprint, read_recorded_evaluation(job, index))
    if starts_as_export(job, layout, index):
        return baseline
    result: EvaluationResult | str = "it has none of the labels of the job"
    if job.export.max_log_loss_increase == "off":
        result = "the gate was off at step 0"
    elif set(job.data.label_names) & set(index.job.data.label_names):
        result = score_export()
    if isinstance(result, str):
        return replace(baseline, scoring_error=result)
    is_same = has_same_objective(job, layout, index)
    return replace(baseline, export_result=result, has_same_objective=is_same)
