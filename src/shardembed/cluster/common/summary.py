"""The part of a cluster's summary that every agent knows."""

from shardembed.checkpoint.format.records import CommitHead
from shardembed.telemetry.summary import StopReason, Summary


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
