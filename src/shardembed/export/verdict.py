"""Combines the checks that decide whether a trained model replaces the published one."""

from collections.abc import Callable
from typing import NamedTuple

from shardembed.config.job import Job
from shardembed.errors import QualityGateError
from shardembed.export.baseline import Baseline, read_recorded_evaluation, starts_as_export
from shardembed.export.directory import ExportDirectory
from shardembed.export.history import OutputState, read_output_state
from shardembed.export.index import ExportIndex
from shardembed.export.lineage import (
    contains_model,
    describe_lineage_conflict,
    describe_outdated_result,
)
from shardembed.export.model_identity import identify_export
from shardembed.export.provenance import Provenance
from shardembed.export.publication import Precondition
from shardembed.export.quality_gate import (
    describe_inactive_gate,
    describe_unscored_export,
    find_gate_failure,
    find_shortfall,
)
from shardembed.models.evaluation_result import EvaluationResult
from shardembed.models.layout import DenseLayout
from shardembed.telemetry.summary import Summary

# A job that its deadline ends sooner may replace only a model that it began as, or is as good as.
MIN_TRAINED_FRACTION = 0.5


class Candidate(NamedTuple):
    job: Job
    dense_layout: DenseLayout
    provenance: Provenance
    summary: Summary
    evaluation: EvaluationResult | None
    baseline: Baseline | None
    planned_step_count: int


class Verdict(NamedTuple):
    is_publishable: bool
    message: str = ""
    exit_status: int = 0
    # False if a change of the output, such as a rollback, can lift the refusal.
    is_final: bool = True


def withhold_model(reason: str, is_final: bool) -> Verdict:
    message = (
        f"The model was not published: {reason}. The commit is kept, and `shardembed export` "
        "publishes it without this check."
    )
    return Verdict(False, message, QualityGateError.exit_status, is_final)


def describe_early_stop(candidate: Candidate, published: ExportIndex | None) -> str | None:
    """Return why a model that `training.deadline` cut short must not replace the published one."""
    job, summary = candidate.job, candidate.summary
    is_checked = job.export.max_log_loss_increase != "off"
    if summary.stop_reason != "deadline" or published is None or not is_checked:
        return None
    if contains_model(candidate.provenance.ancestors[:1], identify_export(published)) and (
        candidate.baseline or starts_as_export(job, candidate.dense_layout, published)
    ):
        return None
    step = summary.committed_step or 0
    # A job may use its deadline as a time budget, and never reach its last step.
    has_similar_budget = (
        published.summary.get("stop_reason") == "deadline"
        and (summary.committed_samples or 0)
        >= MIN_TRAINED_FRACTION * published.progress.sample_count
    )
    if has_similar_budget or step >= MIN_TRAINED_FRACTION * candidate.planned_step_count:
        return None
    recorded = read_recorded_evaluation(job, published)
    problem: str | None
    if recorded is None or candidate.evaluation is None:
        problem = "no evaluation compares it with the published model"
    else:
        is_same_data = recorded.evaluation_hash == candidate.provenance.evaluation_hash
        problem = find_shortfall(job, candidate.evaluation, recorded, is_same_data)
    return problem and (
        f"training.deadline ended the job at step {step:,} of "
        f"{candidate.planned_step_count:,}, and {problem}"
    )


def judge_replacement(candidate: Candidate, output_url: str, state: OutputState) -> Verdict:
    """Decide whether a model that has passed the quality gate may replace `state`."""
    job, provenance, digest = candidate.job, candidate.provenance, candidate.summary.model_digest
    model = (job, candidate.dense_layout, provenance, str(digest))
    step, is_stopped = candidate.summary.committed_step, candidate.summary.stop_reason == "deadline"
    if message := describe_outdated_result(*model, output_url, state, is_stopped):
        return Verdict(False, message)
    reason = describe_lineage_conflict(job, provenance, step or 0, output_url, state)
    if reason := reason or describe_early_stop(candidate, state.published):
        return withhold_model(reason, is_final=False)
    message = describe_inactive_gate(job, candidate.baseline is not None)
    return Verdict(True, message or describe_unscored_export(candidate.baseline) or "")


def judge_candidate(candidate: Candidate, output_url: str | None) -> Verdict:
    evaluations = (candidate.evaluation, candidate.baseline)
    evaluation_hash = candidate.provenance.evaluation_hash
    if reason := find_gate_failure(candidate.job, *evaluations, evaluation_hash):
        return withhold_model(reason, is_final=True)
    if output_url is None:
        return Verdict(False)
    return judge_replacement(candidate, output_url, read_output_state(ExportDirectory(output_url)))


def publish_candidate(
    candidate: Candidate,
    output_url: str | None,
    export_model: Callable[[str, Precondition], None],
) -> Verdict:
    """Call `export_model` unless a check forbids it. The last verdict is on the replaced state."""
    verdict = judge_candidate(candidate, output_url)

    def is_publishable(state: OutputState) -> bool:
        nonlocal verdict
        verdict = judge_replacement(candidate, str(output_url), state)
        return verdict.is_publishable

    if output_url and verdict.is_publishable:
        export_model(output_url, is_publishable)
    return verdict
