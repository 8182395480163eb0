"""The JSON summary of a run."""

from collections.abc import Sequence
from typing import TYPE_CHECKING, Any, Literal, Self

import msgspec
from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from shardembed.data.statistics.records import InputStatistics
from shardembed.data.statistics.summary import InputSummary, summarize_input
from shardembed.models.evaluation.evaluation_result import EvaluationResult, LabelMetrics
from shardembed.telemetry.dynamic_tables import DynamicTables

if TYPE_CHECKING:
    from shardembed.data.reading.invalid_rows import SkippedRows

StopReason = Literal[
    "completed", "max_steps", "deadline", "stopped", "signal", "exported_commit", "imported"
]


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


class Summary(Struct, frozen=True, kw_only=True):
    """A value that was not measured is None. One that does not apply is UNSET and is omitted."""

    committed_step: int | None = None
    committed_samples: int | None = 0
    skipped_sample_count: int | UnsetType | None = UNSET
    skipped_rows: list[str] | UnsetType | None = UNSET
    empty_file_count: int | UnsetType = UNSET  # Omitted if 0.
    model_digest: str | None = None
    stop_reason: StopReason
    is_withheld: bool | UnsetType = UNSET  # Omitted unless the exit status is 3.
    # With `training.stop_at_deadline`: from the start of the reserve to the end of the job.
    deadline_reserve_used_seconds: float | UnsetType = UNSET
    is_late: bool | UnsetType = UNSET
    train_loss: float | None = None
    eval_auc: float | UnsetType | None = UNSET
    eval_log_loss: float | UnsetType | None = UNSET
    eval_sample_count: int | UnsetType = UNSET
    eval_unseen_id_count: int | UnsetType = UNSET
    eval_metrics: dict[str, LabelMetrics] | UnsetType = UNSET
    warm_start_metrics: dict[str, LabelMetrics] | UnsetType = UNSET
    eval_functions: dict[str, float | None] | UnsetType = UNSET
    warm_start_functions: dict[str, float | None] | UnsetType = UNSET
    committed_samples_per_second: float | UnsetType | None = UNSET
    step_seconds_p50: float | UnsetType | None = UNSET
    step_seconds_p99: float | UnsetType | None = UNSET
    exchange_wait_fraction: float | UnsetType | None = UNSET
    exchange_bytes_per_sample: float | UnsetType | None = UNSET
    commit_bytes_per_sample: float | UnsetType | None = UNSET
    messages_per_step: float | UnsetType | None = UNSET
    unique_row_fraction: float | UnsetType | None = UNSET
    recovery_count: int | UnsetType = UNSET
    host_count: int | UnsetType = UNSET
    warm_start_report: list[str] | UnsetType = UNSET
    input_statistics: InputSummary | UnsetType = UNSET
    dynamic_tables: DynamicTables | UnsetType = UNSET
    wall_seconds: float | UnsetType = UNSET

    def add_skipped_rows(self, skipped: "SkippedRows | None") -> Self:
        return replace(
            self,
            skipped_sample_count=skipped.sample_count if skipped else None,
            skipped_rows=list(skipped.messages) if skipped else None,
        )

    def add_input_statistics(self, statistics: InputStatistics | None) -> Self:
        summary = summarize_input(statistics)
        return replace(self, input_statistics=summary.limit_features() if summary else UNSET)

    def add_evaluation(
        self, evaluation: EvaluationResult | None, baseline: EvaluationResult | None = None
    ) -> Self:
        return replace(
            self,
            eval_auc=evaluation.auc if evaluation else None,
            eval_log_loss=evaluation.log_loss if evaluation else None,
            eval_sample_count=evaluation.sample_count if evaluation else 0,
            eval_unseen_id_count=evaluation.unseen_id_count if evaluation else 0,
            eval_metrics=evaluation.labels if evaluation else {},
            warm_start_metrics=baseline.labels if baseline else UNSET,
            eval_functions=evaluation.functions if evaluation else UNSET,
            warm_start_functions=baseline.functions if baseline else UNSET,
        )

    def add_host_totals(self, totals: Sequence[HostTotals]) -> Self:
        active = [host for host in totals if host.step_count]
        oldest = max(active, key=lambda host: host.committed_seconds, default=HostTotals())

        def sum_rates(count_field: str, unit_field: str) -> float | None:
            """Hosts may have joined at different steps, so each count has its own denominator."""
            rates = [getattr(host, count_field) / getattr(host, unit_field) for host in active]
            return sum(rates) if rates else None

        return replace(
            self,
            committed_samples_per_second=compute_ratio(
                oldest.committed_sample_count, oldest.committed_seconds
            ),
            step_seconds_p50=oldest.step_seconds_p50,
            step_seconds_p99=oldest.step_seconds_p99,
            exchange_wait_fraction=compute_ratio(
                sum(host.exchange_wait_seconds for host in active),
                sum(host.step_seconds for host in active),
            ),
            exchange_bytes_per_sample=sum_rates("exchange_bytes", "sample_count"),
            commit_bytes_per_sample=sum_rates("commit_bytes", "sample_count"),
            messages_per_step=sum_rates("message_count", "step_count"),
            unique_row_fraction=compute_ratio(
                sum(host.updated_row_count for host in active),
                sum(host.lookup_count for host in active),
            ),
            host_count=len(totals),
        )

    def build_document(self) -> dict[str, Any]:
        return msgspec.to_builtins(self)
