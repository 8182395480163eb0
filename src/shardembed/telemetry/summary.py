"""The JSON summary of a run."""

from collections.abc import Sequence
from typing import Any

import msgspec
from msgspec import Struct

from shardembed.checkpoint.format.records import CommitHead
from shardembed.models.metrics import EvaluationResult
from shardembed.telemetry.outcome import StopReason


class HostTotals(Struct, kw_only=True):
    """One agent's measurements over all steps that it ran, replayed steps included."""

    step_count: int = 0
    sample_count: int = 0
    step_seconds: float = 0.0
    exchange_wait_seconds: float = 0.0
    lookup_count: int = 0
    updated_row_count: int = 0
    exchange_bytes: int = 0
    message_count: int = 0
    commit_bytes: int = 0
    step_seconds_p50: float | None = None
    step_seconds_p99: float | None = None
    # From the start of this agent's first step to its last commit.
    committed_sample_count: int = 0
    committed_seconds: float = 0.0


def compute_ratio(numerator: float, denominator: float) -> float | None:
    return numerator / denominator if denominator else None


def build_summary(
    head: CommitHead | None,
    stop_reason: StopReason,
    recovery_count: int,
    train_loss: float | None = None,
    totals: Sequence[HostTotals] = (),
    evaluation: EvaluationResult | None = None,
) -> dict[str, Any]:
    """Return the summary without `wall_seconds`. A value that was not measured is None."""
    active = [host for host in totals if host.step_count]
    oldest = max(active, key=lambda host: host.committed_seconds, default=HostTotals())

    def sum_rates(count_field: str, unit_field: str) -> float | None:
        """Hosts may have joined at different steps, so each count has its own denominator."""
        rates = [getattr(host, count_field) / getattr(host, unit_field) for host in active]
        return sum(rates) if rates else None

    return {
        "committed_step": head.step if head else None,
        "committed_samples": head.sample_count if head else 0,
        "skipped_sample_count": None,
        "skipped_rows": None,
        "model_digest": head.model_digest if head else None,
        "stop_reason": stop_reason,
        "train_loss": train_loss,
        "eval_auc": evaluation.auc if evaluation else None,
        "eval_log_loss": evaluation.log_loss if evaluation else None,
        "eval_sample_count": evaluation.sample_count if evaluation else 0,
        "eval_unseen_id_count": evaluation.unseen_id_count if evaluation else 0,
        "eval_metrics": msgspec.to_builtins(evaluation.labels) if evaluation else {},
        "committed_samples_per_second": compute_ratio(
            oldest.committed_sample_count, oldest.committed_seconds
        ),
        "step_seconds_p50": oldest.step_seconds_p50,
        "step_seconds_p99": oldest.step_seconds_p99,
        "exchange_wait_fraction": compute_ratio(
            sum(host.exchange_wait_seconds for host in active),
            sum(host.step_seconds for host in active),
        ),
        "exchange_bytes_per_sample": sum_rates("exchange_bytes", "sample_count"),
        "commit_bytes_per_sample": sum_rates("commit_bytes", "sample_count"),
        "messages_per_step": sum_rates("message_count", "step_count"),
        "unique_row_fraction": compute_ratio(
            sum(host.updated_row_count for host in active),
            sum(host.lookup_count for host in active),
        ),
        "recovery_count": recovery_count,
        "host_count": len(totals),
    }
