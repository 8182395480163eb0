"""The part of a cluster's summary that every agent knows."""

from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.format.records import CommitHead
from shardembed.config.run_record import RunRecord
from shardembed.telemetry.status import JobStatus
from shardembed.telemetry.summary import StopReason, Summary


class ReportedCommit(NamedTuple):
    step: int
    model_digest: str | None
    run_id: str


def get_reported_commit(status: JobStatus) -> ReportedCommit | None:
    step = status.committed_step
    return None if step is None else ReportedCommit(step, status.model_digest, status.run_id)


def apply_latest_commit(
    summary: Summary, commits: Iterable[ReportedCommit | None], run: RunRecord | None
) -> Summary:
    """Return `summary` with the latest of the `commits` of `run`, if that has more steps."""
    own_commits = (each for each in commits if each and (run is None or each.run_id == run.run_id))
    commit = max(own_commits, key=lambda each: each.step, default=None)
    step = -1 if summary.committed_step is None else summary.committed_step
    if commit is None or commit.step <= step:
        return summary
    # `JobStatus.sample_count` includes uncommitted steps.
    return replace(
        summary,
        committed_step=commit.step,
        committed_samples=None,
        model_digest=commit.model_digest,
    )


def build_summary(head: CommitHead | None, stop_reason: StopReason, recovery_count: int) -> Summary:
    """Return a summary that has all keys of `train` and `agent`, but no measurements."""
    summary = Summary(
        committed_step=head.step if head else None,
        committed_samples=head.sample_count if head else 0,
        model_digest=head.model_digest if head else None,
        stop_reason=stop_reason,
        recovery_count=recovery_count,
    )
    return summary.add_skipped_rows(None).add_evaluation(None).add_host_totals(())
