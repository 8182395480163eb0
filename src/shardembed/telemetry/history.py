"""The history of a job, aggregated from its agents' event logs in one streaming pass."""

import functools
import operator
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from shardembed.errors import InvalidInputError
from shardembed.telemetry.events import (
    EVENT_FILE_NAME,
    AgentStoppedEvent,
    EvaluatedEvent,
    Event,
    InputMeasuredEvent,
    JobFinishedEvent,
    ProgressEvent,
    StepCommittedEvent,
    TablesMeasuredEvent,
    TrainingPausedEvent,
    TrainingStartedEvent,
)

STEP_PARTS = ("read_wait", "compute", "exchange_wait", "commit_wait")
SERIES_NAMES = ("train_loss", "samples_per_second", *(f"{part}_seconds" for part in STEP_PARTS))


@dataclass
class Means:
    """Running means of the series in `progress` events."""

    sums: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    counts: defaultdict[str, int] = field(default_factory=lambda: defaultdict(int))

    def add(self, event: ProgressEvent) -> None:
        for name in SERIES_NAMES:
            if (value := getattr(event, name)) is not None:
                self.sums[name] += value
                self.counts[name] += 1

    def get_mean(self, name: str) -> float | None:
        return self.sums[name] / self.counts[name] if self.counts[name] else None


class Interruption(Struct):
    """A pause, and the start of the next generation unless the job never resumed."""

    pause: TrainingPausedEvent
    resumption: TrainingStartedEvent | None

    @property
    def replayed_step_count(self) -> int | None:
        if self.resumption is None or self.pause.step is None:
            return None
        return max(0, self.pause.step - self.resumption.step)


@dataclass
class JobHistory:
    """Memory grows with the job's duration and host count, but not with their product."""

    start_time: float = float("inf")
    stop_time: float = 0.0
    means_by_second: defaultdict[int, Means] = field(default_factory=lambda: defaultdict(Means))
    means_by_host: defaultdict[str, Means] = field(default_factory=lambda: defaultdict(Means))
    # Every host logs these events. The earliest of each is kept.
    commits: dict[tuple[int, str], StepCommittedEvent] = field(default_factory=dict)
    starts: dict[tuple[int, int], TrainingStartedEvent] = field(default_factory=dict)
    evaluations: dict[int, EvaluatedEvent] = field(default_factory=dict)
    pauses: list[TrainingPausedEvent] = field(default_factory=list)
    finish_times: list[float] = field(default_factory=list)
    # The last `job_finished`, `agent_stopped` or `training_started`.
    outcome: Event | None = None
    measured_input: InputMeasuredEvent | None = None  # The last one.
    measured_tables: TablesMeasuredEvent | None = None  # The last one.
    invalid_line_count: int = 0

    def add(self, host_name: str, event: Event) -> None:
        self.start_time = min(self.start_time, event.time)
        self.stop_time = max(self.stop_time, event.time)
        match event:
            case ProgressEvent():
                self.means_by_second[int(event.time)].add(event)
                self.means_by_host[host_name].add(event)
            case StepCommittedEvent():
                keep_earliest(self.commits, (event.step, event.model_digest), event)
            case TrainingStartedEvent():
                keep_earliest(self.starts, (event.generation, event.step), event)
            case EvaluatedEvent():
                keep_earliest(self.evaluations, event.step, event)
            case TrainingPausedEvent():
                self.pauses.append(event)
            case InputMeasuredEvent():
                if self.measured_input is None or event.time > self.measured_input.time:
                    self.measured_input = event
            case TablesMeasuredEvent():
                if self.measured_tables is None or event.time > self.measured_tables.time:
                    self.measured_tables = event
            case JobFinishedEvent():
                self.finish_times.append(event.time)
        is_outcome = isinstance(event, JobFinishedEvent | AgentStoppedEvent | TrainingStartedEvent)
        if is_outcome and (self.outcome is None or event.time > self.outcome.time):
            self.outcome = event

    def get_series(self, name: str) -> list[tuple[float, float]]:
        """Return the seconds since the start and the mean over all hosts, ordered by time."""
        return [
            (max(0.0, second - self.start_time), mean)
            for second, means in sorted(self.means_by_second.items())
            if (mean := means.get_mean(name)) is not None
        ]

    def get_interruptions(self) -> list[Interruption]:
        """Return one entry for the pauses that the hosts logged after each start of training."""
        interruptions: list[Interruption] = []
        is_training, start_time = False, 0.0
        events: list[TrainingStartedEvent | TrainingPausedEvent] = [
            *self.starts.values(),
            *self.pauses,
        ]
        for event in sorted(events, key=lambda event: event.time):
            if isinstance(event, TrainingStartedEvent):
                if is_training:
                    if not any(start_time < time < event.time for time in self.finish_times):
                        interruptions.append(Interruption(self._infer_pause(event), event))
                elif interruptions:
                    interruptions[-1].resumption = event
                is_training, start_time = True, event.time
            elif is_training:
                interruptions.append(Interruption(event, None))
                is_training = False
        return interruptions

    def _infer_pause(self, start: Event) -> TrainingPausedEvent:
        """Return a pause at the last sign of training before `start`."""
        times = [*self.means_by_second, *(event.time for event in self.starts.values())]
        last_time = max((time for time in times if time < start.time), default=start.time)
        return TrainingPausedEvent(time=last_time, reason="all agents ended without an event")


def keep_earliest(events: dict[Any, Any], key: object, event: Event) -> None:
    if key not in events or event.time < events[key].time:
        events[key] = event


def find_event_files(path: Path) -> list[Path]:
    """Accept an event file, an agent's state directory, or the state directory of `train`."""
    if path.is_file():
        return [path]
    if files := [*path.glob(EVENT_FILE_NAME), *sorted(path.glob(f"*/{EVENT_FILE_NAME}"))]:
        return files
    raise InvalidInputError(f"{path} is not an event file or a directory with {EVENT_FILE_NAME}")


def read_history(paths: Sequence[Path]) -> JobHistory:
    """Lines that are not valid events, such as one that a crash truncated, are counted."""
    files = list({file.resolve(): None for path in paths for file in find_event_files(path)})
    names = [file.parent.name if file.name == EVENT_FILE_NAME else file.stem for file in files]
    if len(set(names)) < len(names):
        names = [str(file) for file in files]
    event_types: Any = functools.reduce(operator.or_, Event.__subclasses__())
    history, decoder = JobHistory(), msgspec.json.Decoder(event_types)
    for name, file in zip(names, files, strict=True):
        with file.open("rb") as lines:
            for line in lines:
                try:
                    history.add(name, decoder.decode(line))
                except (msgspec.DecodeError, UnicodeDecodeError):
                    history.invalid_line_count += 1
    if history.start_time > history.stop_time:
        raise InvalidInputError(f"{', '.join(map(str, paths))} contains no valid event")
    return history
