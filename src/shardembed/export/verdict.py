"""Combines the checks that decide whether a trained model replaces the published one."""

import math
from typing import NamedTuple

from shardembed.config.job import Job
from shardembed.errors import QualityGateError
from shardembed.export.baseline import Baseline, read_recorded_evaluation, starts_as_export
from shardembed.export.history import identify_model
from shardembed.export.lineage import (
    describe_lineage_conflict,
    describe_replacement,
    read_published_index,
)
from shardembed.export.provenance import Provenance
from shardembed.export.quality_gate import describe_inactive_gate, find_gate_failure, find_shortfall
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
    # If the run trained no step, the Unix time of the job's last commit.
    finish_time: float = math.inf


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


def describe_early_stop(candidate: Candidate, output_url: str) -> str | None:
    """Return why a model that `training.deadline` cut short must not replace the published one."""
    job, summary = candidate.job, candidate.summary
    if summary.stop_reason != "deadline" or candidate.baseline:
        return None
    published = read_published_index(output_url)
    if published is None or job.export.max_log_loss_increase == "off":
        return None
    if job.warm_start and starts_as_export(job, candidate.dense_layout, published):
        return None
    step = summary.committed_step or 0
    # A job may use its deadline as a time budget, and never reach its last step.
    has_similar_budget = (
        published.summary.get("stop_reason") == "deadline"
        and summary.committed_samples >= MIN_TRAINED_FRACTION * published.progress.sample_count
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


def judge_candidate(candidate: Candidate, output_url: str | None) -> Verdict:
    """The result depends on the output's current state, so call it again just before publishing."""
    job, provenance, digest = candidate.job, candidate.provenance, candidate.summary.model_digest
    evaluations = (candidate.evaluation, candidate.baseline)
    if reason := find_gate_failure(job, *evaluations, provenance.evaluation_hash):
        return withhold_model(reason, is_final=True)
    if output_url is None:
        return Verdict(False)
    identity = identify_model(str(digest), job.model, candidate.dense_layout)
    if message := describe_replacement(output_url, digest, candidate.finish_time, identity):
        return Verdict(False, message)
    reason = describe_lineage_conflict(job, provenance, output_url)
    if reason := reason or describe_early_stop(candidate, output_url):
        return withhold_model(reason, is_final=False)
    return Verdict(True, describe_inactive_gate(job, candidate.baseline is not None) or "")
