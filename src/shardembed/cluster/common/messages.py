"""The messages between the coordinator and the agents."""

import math
from typing import Literal, NamedTuple

from msgspec import Struct

from shardembed.checkpoint.format.records import HostCommit, Segment
from shardembed.checkpoint.shared_location import LocationView
from shardembed.cluster.common.commit_interval import CommitHistory
from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.location_checks import RunLocations
from shardembed.cluster.common.summary import ReportedCommit
from shardembed.config.id_rules import UnrecordedSettings
from shardembed.config.progress import TrainingProgress
from shardembed.data.input_files.read_errors import FileKey
from shardembed.data.reading.invalid_rows import SkippedSample
from shardembed.data.statistics.counts import EncodedCounts
from shardembed.models.evaluation.metrics import EvaluationResult
from shardembed.numerics.key_directory.buckets import TableUsage
from shardembed.planner.cluster import HostDescription
from shardembed.planner.drift import TrafficCounters
from shardembed.replication.runs import KnownRun
from shardembed.storage.plan import Plan
from shardembed.telemetry.events import EvaluatedEvent
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.resource_usage import ResourceUsage
from shardembed.telemetry.status import JobStatus, StepTimes

# "host" is a fault of the reporting host. "unavailable" repeats until other hosts join, and "fatal"
# ends the job.
FailureKind = Literal["peer", "stall", "host", "storage", "corruption", "unavailable", "fatal"]
# Of the storage check that looks for `HeartbeatResponse.fence_name`.
FENCE_CHECK_NAME = "fence"
# Of the one that looks for the attempt of `HeartbeatResponse.failed_export_generation`.
ATTEMPT_CHECK_NAME = "export attempt"
# Of the one for `HeartbeatResponse.run_locations`. A host that fails it can still train.
PUBLICATION_CHECK_NAME = "publication"


class Failure(Struct, frozen=True, kw_only=True):
    kind: FailureKind
    message: str
    # Of the job, if the failure ends it.
    exit_status: int = 1
    is_input_error: bool = False
    is_output_full: bool = False  # It may be full for the reporting host alone, as with a quota.
    is_url_stall: bool = False  # A stall at `commit.url`, which leaves the members' memory intact.
    peer_address: str | None = None
    # The host on whose disk a commit failed.
    disk_address: str | None = None
    # The listed input file whose read failed.
    file_key: FileKey | None = None
    refused_fingerprints: tuple[str, ...] = ()  # They replace the job's in the `Outcome`.


class StorageCheck(NamedTuple):
    error: str  # Empty if the storage works.
    seconds: float  # Since it began to work or to fail.


class Heartbeat(Struct, frozen=True, kw_only=True):
    member: MemberRecord
    worker_count: int
    # Increases with each heartbeat of the agent.
    sequence: int = 0
    # Whether the state directory had a commit when the agent started.
    has_head: bool = False
    has_commit: bool = False  # The same, or whether it has confirmed one since.
    reported_commit: ReportedCommit | None = None  # A restored metadata store may lack it.
    known_run: KnownRun | None = None  # An emptied one lacks this too.
    disk_blocked_seconds: float = 0.0  # The duration of the running write of the status file.
    disk_error: str = ""  # Of the latest write of the status file. Empty if it succeeded.
    # Its pieces of the confirmed commit that are missing, corrupt or unreadable.
    unverified_pieces: frozenset[str] = frozenset()
    is_disk_unreadable: bool = False  # Then no piece on its disk is verified.
    # Whether a recent read succeeded. An agent reads only if a reply's `has_lease` is false.
    can_read_store: bool = False
    location: LocationView = LocationView()  # Of `commit.url`.
    # None while the host cannot train: its workers are starting, or its last generation is stuck.
    fingerprint: str | None = None
    description: HostDescription | None = None
    # By the name of a setting. Empty unless the coordinator requests them, or one has failed.
    storage_checks: dict[str, StorageCheck] = {}
    has_pending_check: bool = False  # Whether one of them has yet to give its first result.
    unreadable_files: tuple[FileKey, ...] = ()  # Those whose check fails.
    # Whether a disk that is penalized for a stall has passed its latest probe.
    is_disk_fast: bool = False
    # The duration of a fixed computation, as last measured outside a generation. 0 if unknown.
    cpu_probe_seconds: float = 0.0
    start_seconds: float = 0.0  # From the start of the agent until it could train. 0 before that.
    is_leaving: bool = False
    leaving_seconds: float = 0.0  # Since the signal.
    # False for a leaving agent that exits at once, because the job has nothing on its host.
    needs_release: bool = True
    has_detour: bool = False  # Whether the coordinator's last reply came through another agent.
    # For a leaving agent: whether the commit is at `commit.url`, or its disk outlives the agent.
    is_disk_expendable: bool = False
    # Of the latest local snapshot: its generation, host index and training time since the head.
    snapshot_generation: int = 0
    snapshot_index: int = 0
    snapshot_seconds: float = 0.0
    # The newest generation that this process took part in. The fields below belong to it.
    generation: GenerationRecord | None = None
    host_index: int = 0
    failure: Failure | None = None
    # The host index, while a new coordinator can adopt the generation.
    training_index: int | None = None
    activity_counter: int = 0
    commit_activity_counter: int = 0
    is_commit_running: bool = False
    commit_interval_seconds: float = 0.0
    unconfirmed_bytes: int = 0  # Of the rows that have changed since the confirmed commit.
    waiting_for: str = ""
    # None until the generation has begun to train.
    progress: TrainingProgress | None = None
    step_age_seconds: float = math.inf  # Since the latest step finished.
    # Whether a new generation now would be a recovery.
    has_unfinished_work: bool = False
    # Whether the host has finished steps that no commit has, and may still commit them.
    has_live_state: bool = False
    samples_per_second: float = 0.0
    lookups_per_step: float = 0.0  # Of this host's samples.
    times: StepTimes = StepTimes()
    usage: ResourceUsage = ResourceUsage()
    evaluations: tuple[EvaluatedEvent, ...] = ()  # Only host 0 sends them.


class AgedHeartbeat(NamedTuple):
    heartbeat: Heartbeat
    age_seconds: float  # The time for which a relay has buffered it.


class AgedMember(NamedTuple):
    member: MemberRecord
    age_seconds: float  # Since its last heartbeat.
    is_leaving: bool = False  # Whether it has yet to hand over its files.

    def add_age(self, seconds: float) -> "AgedMember":
        return self._replace(age_seconds=self.age_seconds + seconds)


class RecipientState(Struct, frozen=True, kw_only=True):
    is_registered: bool
    # The address of a host whose job differs from the recipient's. The recipient must exit.
    conflicting_address: str | None
    # Whether the job no longer needs a host that is leaving.
    may_leave: bool
    # The agent that forwards the recipient's heartbeats.
    relay_address: str | None


class HeartbeatResponse(Struct, frozen=True, kw_only=True):
    """The reply to a heartbeat."""

    status: JobStatus
    run: KnownRun | None = None  # With it, running agents refill an emptied metadata store.
    # False if the coordinator cannot reach the metadata store.
    has_lease: bool = True
    # Generations up to this number have ended.
    ended_generation_number: int = 0
    pause_reason: str | None = ""  # None if that generation has finished the job.
    # The generation that must commit and stop.
    stopping_generation_id: str | None = None
    is_commit_suspended: bool = False  # See `ReplicationState`.
    receiver_slowdowns: dict[str, float] = {}  # See `StragglerTracker`.
    # The members that are or just were silent. The coordinator decides whether they are lost.
    silent_addresses: tuple[str, ...] = ()
    # For a successor, if the coordinator is a member: its address and the cost of replacing it.
    coordinator_cost: tuple[str, float] | None = None
    # For a successor, since a new term must not restart the wait timeout.
    waiting_seconds: float = 0.0
    # For a successor too: some of the leaving hosts, and of the agents that can take their files.
    receivers: tuple[AgedMember, ...] = ()
    # Of some spares that are not leaving. In a large cluster, `status.hosts` has only members.
    spare_addresses: tuple[str, ...] = ()
    # These agents stand for the next election first.
    standby_ids: tuple[str, ...] = ()
    # Agents that cannot reach the coordinator may have the commit, so they stand first.
    defers_to_minority: bool = False
    requests_storage_checks: bool = False
    # The input files that a host has failed to read. Every agent checks them.
    checked_files: tuple[FileKey, ...] = ()
    fence_name: str = ""  # A file that the coordinator has written to `commit.url`.
    failed_export_generation: int = 0  # The latest one that ended while it exported.
    run_locations: RunLocations | None = None
    # Between two heartbeats. The recipient's `--host-timeout` may exceed the coordinator's.
    max_interval_seconds: float = math.inf
    # With relays, more frequent heartbeats do not overload the coordinator.
    has_relays: bool = False
    # None in the reply of a relay.
    recipient: RecipientState | None = None
    outcome: Outcome | None = None


class Begin(Struct, frozen=True, tag=True):
    """End the previous generation. The result is sent when nothing writes to shared memory."""

    generation: GenerationRecord
    coordinator_address: str
    addresses: tuple[str, ...]
    # Why the previous generation ended.
    pause_reason: str


class Adopt(Struct, frozen=True, tag=True):
    """Continue to train, as a later term of the generation. It is not queued and has no result."""

    generation: GenerationRecord
    coordinator_address: str


class MeasureLink(Struct, frozen=True, tag=True):
    # Only the first hosts take part.
    host_count: int
    stream_seconds: float


class MeasureKernels(Struct, frozen=True, tag=True):
    # Per feature, the vectors per sample that the dense model receives.
    vector_rates: tuple[float, ...]
    host_count: int  # Only the first hosts take part.


class Restore(Struct, frozen=True, tag=True):
    plan: Plan
    head_progress: TrainingProgress | None
    is_full: bool
    # If set, the hosts load nothing. They undo later steps, and commit it unless the head has it.
    live_progress: TrainingProgress | None = None
    unrecorded_settings: UnrecordedSettings = ()  # Of the commit's job.
    # If set, the hosts load `live_progress` from their local snapshots of this generation.
    snapshot_nonce: str | None = None
    deletes_snapshots: bool = False
    private_bytes: tuple[int, ...] = ()  # `HostEstimate.count_reserved_bytes` of each host.
    input_bytes: tuple[int, ...] = ()  # `HostEstimate.input_bytes` of each host.


class RestoreResult(Struct, frozen=True):
    digest: int
    warm_start_id: str | None = None
    warm_start_report: tuple[str, ...] = ()
    adam_step_offsets: tuple[int, ...] = ()
    commit_history: CommitHistory = CommitHistory()
    clock_offset: int = 0
    frozen_step_counts: tuple[int, ...] = ()


class Train(Struct, frozen=True, tag=True):
    progress: TrainingProgress
    starts_with_commit: bool
    commit_history: CommitHistory
    runs_steps: bool = True  # False if the generation only commits the restored rows.
    # Whether the final evaluation begins during the last commit. See journal/design/job-end.md.
    evaluates_early: bool = False


class CommitPart(Struct, frozen=True):
    """A host's files for one snapshot are durable."""

    commit: HostCommit
    traffic: TrafficCounters
    commit_seconds: float  # Since the snapshot.
    # Those that this host decoded for the steps since the previous snapshot.
    skipped_samples: list[SkippedSample] = []
    input_counts: tuple[EncodedCounts, ...] = ()  # Of the steps since the confirmed commit.
    table_usage: tuple[TableUsage, ...] = ()  # Of this host's buckets of each dynamic table.


class TrainResult(Struct, frozen=True):
    progress: TrainingProgress
    commit_count: int


class Evaluate(Struct, frozen=True, tag=True):
    progress: TrainingProgress
    # By table name, those of the warm start. An ID beyond them is scored as null.
    row_counts: dict[str, int] = {}


class EvaluationPart(Struct, frozen=True):
    result: EvaluationResult | None  # Only host 0 sends it.
    skipped_samples: list[SkippedSample]


class ScoreWarmStart(Struct, frozen=True, tag=True):
    """Score a share of the evaluation data with the export itself."""

    export_id: str


class ReturnRows(Struct, frozen=True, tag=True):
    """Reload relocated rows into their shards from the last commit. The result is the digest."""

    segments: tuple[Segment, ...]


class Export(Struct, frozen=True, tag=True):
    output: str
    location_id: str


class ReportTotals(Struct, frozen=True, tag=True):
    pass


Command = (
    Begin
    | Adopt
    | MeasureLink
    | MeasureKernels
    | Restore
    | Train
    | Evaluate
    | ScoreWarmStart
    | ReturnRows
    | Export
    | ReportTotals
)


class CommandHeader(Struct, frozen=True):
    """The header of a command. The recipient forwards the command to `addresses`."""

    generation_id: str
    addresses: tuple[str, ...]


class ResultHeader(Struct, frozen=True):
    generation_id: str
    # The name of the command, or `get_commit_key(index)`.
    key: str
    host_index: int


def get_commit_key(index: int) -> str:
    return f"Commit{index}"
