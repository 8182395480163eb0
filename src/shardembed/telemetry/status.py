"""The live state of a job, as shown by `status`, the progress display and /metrics."""

import functools
from collections.abc import Iterable
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from shardembed.config.redaction import encode_redacted_json
from shardembed.redundancy.policy import LossTolerance
from shardembed.telemetry.dynamic_tables import DynamicTables
from shardembed.telemetry.events import EvaluatedEvent
from shardembed.telemetry.resource_usage import Straggler

STATUS_FILE_NAME = "status.json"

Phase = Literal[
    "waiting",
    "planning",
    "restoring",
    "training",
    "evaluating",
    "exporting",
    "finished",
    "stopped",
    "failed",
]


class StepTimes(Struct, frozen=True):
    """Mean seconds per step over a host's recent steps."""

    step_seconds: float = 0.0
    read_seconds: float = 0.0
    compute_seconds: float = 0.0
    exchange_seconds: float = 0.0
    commit_seconds: float = 0.0

    @property
    def own_seconds(self) -> float:
        """The time that is not spent waiting for other hosts."""
        return self.read_seconds + self.compute_seconds + self.commit_seconds


class HostStatus(Struct, frozen=True, kw_only=True):
    name: str
    address: str
    # None for a spare.
    host_index: int | None
    worker_count: int
    times: StepTimes = StepTimes()
    waiting_for: str = ""
    failure_domain: str | None = None


class DiskStatus(Struct, frozen=True, kw_only=True):
    """A state directory whose agent has failed, or whose commit the job's run does not continue."""

    name: str  # Of its latest agent.
    commit_id: str | None
    step: int | None
    commit_time: float | None
    exit_status: int | None
    exit_reason: str


class JobStatus(Struct, frozen=True, kw_only=True):
    job_id: str
    run_id: str = ""  # Empty until the job has a run.
    # Unix seconds at which the coordinator produced this record.
    time: float
    phase: Phase = "waiting"
    # For a stopped or failed job, the cause.
    waiting_for: str = ""
    coordinator: str = ""
    generation: int = 0
    host_count: int = 0
    spare_count: int = 0
    step: int = 0
    step_count: int = 0
    sample_count: int = 0
    train_loss: float | None = None
    samples_per_second: float = 0.0
    remaining_seconds: float | None = None
    # Unix seconds of `training.deadline`.
    deadline_time: float | None = None
    committed_step: int | None = None
    commit_time: float | None = None
    model_digest: str | None = None
    # Of that commit, on the connected hosts. None if it is unknown, or the commit is unreadable.
    loss_tolerance: LossTolerance | None = None
    recovery_count: int = 0
    recovery_reason: str = ""
    evaluations: tuple[EvaluatedEvent, ...] = ()  # The latest ones, by step.
    # At the last commit. All on the coordinator; other agents have only the fullest.
    dynamic_tables: DynamicTables = {}
    slow_hosts: tuple[str, ...] = ()
    # The resource of each slow host, and the healthy hosts that get less work.
    stragglers: tuple[Straggler, ...] = ()
    # All hosts on the coordinator. Other agents have only the hosts with the longest own time.
    hosts: tuple[HostStatus, ...] = ()
    # Only `status --etcd` sets these. Without a coordinator, `committed_step` is a lower bound.
    disks: tuple[DiskStatus, ...] = ()
    min_committed_step: int | None = None

    @property
    def has_ended(self) -> bool:
        return self.phase in ("finished", "stopped", "failed")

    def keep_latest_commit(self, other: "JobStatus") -> "JobStatus":
        """Return this status with the commit of `other`, if that is a later one of its run."""
        if self.run_id not in ("", other.run_id):
            return self
        if other.committed_step is None or (
            self.committed_step is not None and self.committed_step >= other.committed_step
        ):
            return self
        return msgspec.structs.replace(
            self,
            run_id=other.run_id,
            step=max(self.step, other.committed_step),
            committed_step=other.committed_step,
            commit_time=other.commit_time,
            model_digest=other.model_digest,
            loss_tolerance=other.loss_tolerance,
        )


def write_status(directory: Path, status: JobStatus) -> None:
    temporary_path = directory / f"{STATUS_FILE_NAME}.tmp"
    temporary_path.write_bytes(encode_redacted_json(status))
    temporary_path.replace(directory / STATUS_FILE_NAME)


def read_latest_status(directories: Iterable[Path]) -> JobStatus | None:
    """Return the newest status in any of `directories`. Status files are not durable."""
    statuses = []
    for directory in directories:
        try:
            content = (directory / STATUS_FILE_NAME).read_bytes()
            statuses.append(msgspec.json.decode(content, type=JobStatus))
        except (FileNotFoundError, msgspec.DecodeError):
            continue
    statuses.sort(key=lambda status: (status.time, len(status.hosts)), reverse=True)
    return functools.reduce(JobStatus.keep_latest_commit, statuses) if statuses else None
