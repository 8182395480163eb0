"""The part of a cluster's summary that every agent knows."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from shardembed.checkpoint.format.records import CommitHead
from shardembed.telemetry.status import JobStatus
from shardembed.telemetry.summary import StopReason, Summary


class ReportedCommit(NamedTuple):
    step: int
    model_digest: str | None
    # From the head in the agent's state directory. The defaults mean that it has none.
    history_id: str = ""
    head_time: float = 0.0


def get_reported_commit(status: JobStatus) -> ReportedCommit | None:
    step = status.committed_step
    return None if step is None else ReportedCommit(step, status.model_digest)


def select_latest_commit(commits: Sequence[ReportedCommit]) -> ReportedCommit | None:
    """Return the commit with the highest `step` in the history with the highest `head_time`.

    `exclude_unrelated_histories` also takes that history for the job's if the store has no head.
    """
    if not commits:
        return None
    newest = max(commits, key=lambda each: (each.head_time, each.step))
    if not newest.history_id:  # An empty ID identifies no history.
        return newest
    history = (each for each in commits if each.history_id == newest.history_id)
    return max(history, key=lambda each: each.step)


def apply_latest_commit(summary: Summary, commits: Iterable[ReportedCommit | None]) -> Summary:
    """Return `summary` with the latest of `commits`, if that exceeds its `committed_step`."""
    commit = select_latest_commit(list(filter(None, commits)))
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
