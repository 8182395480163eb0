"""The events of an agent and their log. docs/operations.md describes them."""

import contextlib
import logging
import re
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from shardembed.config.redaction import encode_redacted_json
from shardembed.data.statistics.summary import InputSummary
from shardembed.models.evaluation.evaluation_result import LabelMetrics
from shardembed.telemetry.dynamic_tables import DynamicTables

WRITE_TIMEOUT_SECONDS = 1.0
EVENT_FILE_NAME = "events.jsonl"

logger = logging.getLogger(__name__)


def get_event_name(class_name: str) -> str:
    return re.sub(r"\B(?=[A-Z])", "_", class_name.removesuffix("Event")).lower()


class Event(Struct, frozen=True, kw_only=True, tag_field="event", tag=get_event_name):
    """Each direct subclass is one type of line: `StepCommittedEvent` is `step_committed`."""

    time: float = msgspec.field(default_factory=time.time)


EventType = TypeVar("EventType", bound=Event)


class AgentStartedEvent(Event, frozen=True):
    pid: int


class FaultHandlerLoadedEvent(Event, frozen=True):
    handler: str


class WorkerStartedEvent(Event, frozen=True):
    pid: int


class InputListedEvent(Event, frozen=True):
    file_count: int
    opened_file_count: int
    seconds: float


class CoordinatorElectedEvent(Event, frozen=True):
    pass


class GenerationAdoptedEvent(Event, frozen=True):
    generation: int


class CoordinatorResignedEvent(Event, frozen=True):
    reason: str


class WaitingEvent(Event, frozen=True):
    reason: str


class PhaseStartedEvent(Event, frozen=True):
    phase: str


class PlanChosenEvent(Event, frozen=True):
    """Its details are the plan's settings and predicted costs."""


class LoadMeasuredEvent(Event, frozen=True):
    """Its details are the imbalances between hosts."""

    step: int
    has_drifted: bool


class PlanReviewedEvent(Event, frozen=True):
    """The factors are the measured times relative to those of the calibration."""

    step: int
    step_seconds: float
    is_changed: bool
    cpu_factor: float
    byte_factor: float
    min_link_factor: float  # The rate of the slowest link, relative to the median.


class FilesHandedOverEvent(Event, frozen=True):
    """The latest commit can be restored without the leaving hosts `names`."""

    names: list[str]
    copied_bytes: int
    seconds: float


class ShardsPreloadedEvent(Event, frozen=True):
    load_seconds: float


class ShardsRestoredEvent(Event, frozen=True):
    connect_seconds: float
    load_seconds: float
    setup_seconds: float
    is_resumed: bool = False  # The rows stayed in memory, with all finished steps.
    is_local_snapshot: bool = False


class TrainingStartedEvent(Event, frozen=True):
    generation: int
    step: int
    host_count: int = 0
    host_index: int = 0


class FirstStepFinishedEvent(Event, frozen=True):
    step_seconds: float


class SlowStepFinishedEvent(Event, frozen=True):
    step: int
    step_seconds: float


class ProgressEvent(Event, frozen=True):
    step: int = 0
    sample_count: int = 0
    train_loss: float | None = None
    samples_per_second: float | None = None
    host_index: int = 0
    step_seconds: float | None = None
    read_wait_seconds: float | None = None
    compute_seconds: float | None = None
    exchange_wait_seconds: float | None = None
    commit_wait_seconds: float | None = None


class EvaluatedEvent(Event, frozen=True):
    step: int
    sample_count: int
    metrics: dict[str, LabelMetrics]
    host_index: int = 0
    seconds: float = 0.0


class InputMeasuredEvent(Event, frozen=True):
    step: int
    statistics: InputSummary


class TablesMeasuredEvent(Event, frozen=True):
    step: int
    dynamic_tables: DynamicTables


class RowSkippedEvent(Event, frozen=True):
    reason: str


class HistoryArchivedEvent(Event, frozen=True):
    """Only in the logs of release 0.4.1."""

    step: int
    path: str


class StepCommittedEvent(Event, frozen=True):
    step: int
    model_digest: str = ""
    sample_count: int | None = None
    commit_bytes: int = 0


class LocalSnapshotEndedEvent(Event, frozen=True):
    step: int
    is_stored: bool  # False if the disk is full or has failed.
    byte_count: int
    write_seconds: float


class LocalSnapshotCostEvent(Event, frozen=True):
    cost_seconds: float


class CommitCostEvent(Event, frozen=True):
    cost_seconds: float
    blocked_seconds: float
    busy_step_count: int
    busy_seconds: float
    longest_busy_step_seconds: float
    idle_step_count: int
    idle_seconds: float
    longest_idle_step_seconds: float


class StragglerFoundEvent(Event, frozen=True):
    name: str
    resource: str
    slowdown: float
    expiry_time: float | None


class StopRequestedEvent(Event, frozen=True):
    reason: str


class TrainingPausedEvent(Event, frozen=True):
    reason: str
    step: int | None = None
    is_fault: bool = True


class JobFinishedEvent(Event, frozen=True):
    summary: dict[str, Any]  # A `Summary` of any release.


class AgentStoppedEvent(Event, frozen=True):
    message: str
    exit_status: int = 1


class EventLog:
    """Writes in its own thread, so that a blocked disk stops no heartbeat or control loop."""

    def __init__(self, directory: Path) -> None:
        self._path = directory / EVENT_FILE_NAME
        self._writer = ThreadPoolExecutor(1, "event-log")
        self._overdue_write: Future[None] | None = None
        self.listeners: list[Callable[[Event], None]] = []

    def append(self, event: Event, details: Mapping[str, object] = {}) -> None:
        """Append one line from any thread. A full disk loses the line but not the job.

        `details` are further fields, for diagnosis. They have no schema and are never decoded.
        It waits up to `WRITE_TIMEOUT_SECONDS` for the write, unless an earlier one is overdue.
        """
        line = encode_redacted_json({**msgspec.to_builtins(event), **details})
        write = self._writer.submit(self._write_line, event, line)
        if self._overdue_write is None or self._overdue_write.done():
            try:
                write.result(WRITE_TIMEOUT_SECONDS)
            except TimeoutError:
                self._overdue_write = write

    def flush(self, timeout: float) -> None:
        """Wait up to `timeout` seconds until all appended events are written."""
        try:
            self._writer.submit(lambda: None).result(min(timeout, threading.TIMEOUT_MAX))
        except TimeoutError:
            logger.warning("Cannot append the last events to %s in %g s", self._path, timeout)

    def _write_line(self, event: Event, line: bytes) -> None:
        try:
            with self._path.open("ab", buffering=0) as file:
                file.write(line + b"\n")
            for listener in self.listeners:
                listener(event)
        except OSError as error:
            logger.warning("Cannot append %s to %s: %s", type(event).__name__, self._path, error)

    def read_events(self, event_type: type[EventType]) -> Iterator[EventType]:
        name = f'"{get_event_name(event_type.__name__)}"'.encode()
        with contextlib.suppress(OSError), self._path.open("rb") as lines:
            for line in lines:
                if name in line:
                    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                        yield msgspec.json.decode(line, type=event_type)
