"""What the driver of a generation reports to the control loop."""

import time

import msgspec
from msgspec import Struct

from shardembed.checkpoint.format.records import CommitHead, Manifest
from shardembed.cluster.common.job_metadata import GenerationRecord
from shardembed.cluster.common.location_checks import RunLocations
from shardembed.cluster.common.summary import build_summary
from shardembed.config.deadline import Deadline
from shardembed.config.progress import TrainingProgress
from shardembed.config.run_record import RunRecord
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.export.gate.baseline import Baseline
from shardembed.models.evaluation.metrics import EvaluationResult
from shardembed.planner.cluster import LinkDescription
from shardembed.planner.cost.estimate import Estimate
from shardembed.telemetry.dynamic_tables import DynamicTables
from shardembed.telemetry.status import Phase
from shardembed.telemetry.summary import HostTotals, StopReason, Summary

SLOW_STORE_SECONDS = 1.0
# With a faster link, decoding and new memory pages limit a restore.
# See journal/design/recovery-time.md.
MAX_TRANSFER_BYTES_PER_SECOND = 300e6


class GenerationState(Struct, frozen=True, kw_only=True):
    phase: Phase = "planning"
    generation: GenerationRecord | None = None
    run: RunRecord | None = None  # None until it is stored.
    # True while an adopting driver has not yet determined the fields below.
    is_adopting: bool = False
    # The head in the metadata store, and the latest one that the hosts have fsynced.
    head: CommitHead | None = None
    confirmed_head: CommitHead | None = None
    # The latest one that is also complete at `commit.url`, if that is set.
    reported_head: CommitHead | None = None
    confirmed_manifest: Manifest | None = None
    # Whether `confirmed_head` has its full redundancy on the members alone.
    is_redundant: bool = False
    pending_head: CommitHead | None = None  # Its files are written, and it is not stored yet.
    # The head of the latest attempt to store one. After a timeout it may still be applied.
    proposed_head: CommitHead | None = None
    # Of the members of the latest commit. Empty until its manifest has been read.
    committed_disk_ids: tuple[str, ...] = ()
    fence_name: str = ""  # The file that the coordinator has written to `commit.url`, if any.
    run_locations: RunLocations | None = None
    link: LinkDescription | None = None
    estimate: Estimate | None = None  # Of the plan.
    # Whether the members may have finished steps that this generation has yet to commit.
    has_live_state: bool = True
    start_step: int = 0
    requires_commit: bool = True  # Whether the first commit is made before its interval ends.
    commit_count: int = 0
    # The `time.monotonic()` at which the running call of the metadata store began.
    store_call_time: float | None = None
    url_call_time: float | None = None  # The same for the driver's reads of `commit.url`.
    # Whether the export has begun its last check for a stop request. A later one is too late.
    is_publishing: bool = False
    skipped_rows: SkippedRows | None = None  # None until the manifest has been read.
    empty_file_count: int = 0
    baseline: Baseline | None = None
    deadline: Deadline | None = None  # Also None until the manifest has been read.
    activity_counter: int = 0  # Of the driver's own work, such as deleting an evicted export.
    warm_start_report: tuple[str, ...] = ()
    dynamic_tables: DynamicTables = {}  # At the latest commit.
    reported_tables: DynamicTables = {}  # At `reported_head`.
    # Set when training has stopped.
    progress: TrainingProgress | None = None
    totals: tuple[HostTotals, ...] = ()

    @property
    def is_stopped_at_commit(self) -> bool:
        return self.phase == "training" and self.progress is not None

    @property
    def has_unfinished_work(self) -> bool:
        return self.phase not in ("planning", "restoring") and not self.is_stopped_at_commit

    @property
    def is_repairing(self) -> bool:
        """Whether the commit that restores redundancy after a change of members is outstanding."""
        return self.requires_commit and not self.commit_count

    @property
    def transfer_seconds(self) -> float:
        """The predicted time for which one host loads or rewrites its committed rows."""
        if (manifest := self.confirmed_manifest) is None or self.link is None:
            return 0.0
        host_bytes = sum(item.live_bytes for item in manifest.segments) / manifest.plan.host_count
        return host_bytes / self.link_bytes_per_second

    @property
    def link_bytes_per_second(self) -> float:
        """The rate at which a host transfers commit files, or 0 if it is unknown."""
        return min(self.link.bytes_per_second, MAX_TRANSFER_BYTES_PER_SECOND) if self.link else 0.0

    @property
    def store_seconds(self) -> float:
        return 0.0 if self.store_call_time is None else time.monotonic() - self.store_call_time

    @property
    def is_waiting_for_store(self) -> bool:
        return self.store_seconds > SLOW_STORE_SECONDS

    def build_summary(
        self, stop_reason: StopReason, evaluation: EvaluationResult | None = None
    ) -> Summary:
        recovery_count = self.generation.recovery_count if self.generation else 0
        summary = msgspec.structs.replace(
            build_summary(self.head, stop_reason, recovery_count),
            train_loss=self.progress.train_loss if self.progress else None,
            empty_file_count=self.empty_file_count or msgspec.UNSET,
            warm_start_report=list(self.warm_start_report) or msgspec.UNSET,
            dynamic_tables=self.dynamic_tables or msgspec.UNSET,
        )
        summary = summary.add_skipped_rows(self.skipped_rows)
        baseline = self.baseline.served_result if self.baseline else None
        return summary.add_evaluation(evaluation, baseline).add_host_totals(self.totals)
