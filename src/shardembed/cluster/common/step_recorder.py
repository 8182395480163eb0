"""One agent's measurements of its steps, across generations."""

import math
import time
from array import array
from collections import deque

import msgspec
import numpy as np

from shardembed.checkpoint.format.records import CommitHead
from shardembed.cluster.common.commit_interval import CommitHistory
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import (
    EvaluatedEvent,
    EventLog,
    FirstStepFinishedEvent,
    SlowStepFinishedEvent,
)
from shardembed.telemetry.status import StepTimes
from shardembed.telemetry.summary import HostTotals
from shardembed.training.hooks import StepReport

RECENT_STEP_COUNT = 32
RECENT_EVALUATION_COUNT = 8
# A step that exceeds the mean of the recent ones by this much is logged.
SLOW_STEP_SECONDS = 1.0


class StepRecorder:
    def __init__(self, events: EventLog) -> None:
        self._events = events
        self.totals = HostTotals()
        self.progress = TrainingProgress()
        self.step_time = -math.inf  # The `time.monotonic()` at which the latest step finished.
        self.commit_history = CommitHistory()
        self._recent_reports: deque[StepReport] = deque(maxlen=RECENT_STEP_COUNT)
        self._start_step = 0  # Of the generation.
        self._step_durations = array("f")
        self._start: tuple[float, int] | None = None
        self.evaluations: tuple[EvaluatedEvent, ...] = ()
        for event in events.read_events(EvaluatedEvent):
            self._retain_evaluation(event)

    def record_evaluation(self, event: EvaluatedEvent) -> None:
        self._events.append(event)
        self._retain_evaluation(event)

    def begin_training(self, progress: TrainingProgress) -> None:
        self.progress, self._start_step = progress, progress.step
        self._recent_reports.clear()

    def record_step(self, report: StepReport) -> None:
        if self._start is None:
            start_time = time.monotonic() - report.step_seconds
            self._start = (start_time, report.progress.sample_count - report.sample_count)
        if not self._recent_reports:
            self._events.append(FirstStepFinishedEvent(step_seconds=report.step_seconds))
        elif (
            report.step_seconds > SLOW_STEP_SECONDS
            and report.step_seconds > SLOW_STEP_SECONDS + self.get_recent_times().step_seconds
        ):
            self._events.append(SlowStepFinishedEvent(report.progress.step, report.step_seconds))
        self.progress, self.step_time = report.progress, time.monotonic()
        if report.progress.step == self._start_step + 2:
            # The first step has waited for the start of the readers and of the engines.
            self._recent_reports.clear()
        self._recent_reports.append(report)
        self._step_durations.append(report.step_seconds)
        totals = self.totals
        totals.step_count += 1
        totals.sample_count += report.sample_count
        totals.step_seconds += report.step_seconds
        totals.exchange_wait_seconds += report.exchange_wait_seconds
        totals.lookup_count += report.lookup_count
        totals.updated_row_count += report.updated_row_count

    def record_commit(self, head: CommitHead) -> None:
        if self._start is not None:
            start_time, start_sample_count = self._start
            self.totals.committed_seconds = time.monotonic() - start_time
            self.totals.committed_sample_count = max(0, head.sample_count - start_sample_count)

    def get_recent_times(self) -> StepTimes:
        reports = tuple(self._recent_reports)
        count = len(reports) or 1
        return StepTimes(
            step_seconds=sum(report.step_seconds for report in reports) / count,
            read_seconds=sum(report.read_wait_seconds for report in reports) / count,
            compute_seconds=sum(report.compute_seconds for report in reports) / count,
            exchange_seconds=sum(report.exchange_wait_seconds for report in reports) / count,
            commit_seconds=sum(report.commit_wait_seconds for report in reports) / count,
        )

    def get_samples_per_second(self) -> float:
        reports = tuple(self._recent_reports)
        seconds = sum(report.step_seconds for report in reports)
        return sum(report.sample_count for report in reports) / seconds if seconds else 0.0

    def get_lookups_per_step(self) -> float:
        """Return the mean IDs of the samples on which this host has recently trained."""
        counts = [
            each.lookup_count + each.passed_lookup_count for each in tuple(self._recent_reports)
        ]
        return sum(counts) / (len(counts) or 1)

    def get_totals(self, commit_bytes: int) -> HostTotals:
        median, tail = np.percentile(self._step_durations or [0.0], (50, 99)).tolist()
        return msgspec.structs.replace(
            self.totals, commit_bytes=commit_bytes, step_seconds_p50=median, step_seconds_p99=tail
        )

    def _retain_evaluation(self, event: EvaluatedEvent) -> None:
        earlier = (each for each in self.evaluations if each.step < event.step)
        self.evaluations = (*earlier, event)[-RECENT_EVALUATION_COUNT:]
