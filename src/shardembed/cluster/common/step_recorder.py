"""One agent's measurements of its steps, across generations."""

import heapq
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
# A wait is periodic, like that for a row group, if it occurs this often within that many steps.
MIN_PERIODIC_WAIT_COUNT = 3
PERIODIC_WAIT_STEP_COUNT = 1024
RECENT_EVALUATION_COUNT = 8
# A step that exceeds the mean of the recent ones by this much is logged.
SLOW_STEP_SECONDS = 1.0


class StepTimeEstimator:
    """The mean step time of one generation, with periodic waits and without isolated stalls."""

    def __init__(self) -> None:
        self._durations: deque[float] = deque(maxlen=PERIODIC_WAIT_STEP_COUNT)
        self._step_count = 0
        self._total_seconds = self._overall_mean_seconds = 0.0
        self._longest_durations = [0.0, 0.0]  # A min-heap.

    def record_duration(self, seconds: float) -> None:
        """In the overall mean, the longest duration is clamped to the second longest."""
        self._durations.append(seconds)
        self._step_count += 1
        self._total_seconds += seconds
        heapq.heappushpop(self._longest_durations, seconds)
        clamped_seconds = clamp_total(self._total_seconds, self._longest_durations)
        self._overall_mean_seconds = clamped_seconds / self._step_count

    def get_second_longest_seconds(self) -> float:
        return min(self._longest_durations)

    def estimate_step_seconds(self) -> float:
        """Return the largest mean of all steps or of the last N, for N >= RECENT_STEP_COUNT.

        Short windows detect a new slowdown, and long ones amortize a wait over its period.
        """
        mean_seconds, total_seconds = self._overall_mean_seconds, 0.0
        longest_durations = [0.0] * MIN_PERIODIC_WAIT_COUNT
        for step_count, seconds in enumerate(reversed(tuple(self._durations)), 1):
            total_seconds += seconds
            heapq.heappushpop(longest_durations, seconds)
            if step_count >= RECENT_STEP_COUNT and total_seconds > mean_seconds * step_count:
                clamped_seconds = clamp_total(total_seconds, longest_durations)
                mean_seconds = max(mean_seconds, clamped_seconds / step_count)
        return mean_seconds


def clamp_total(total_seconds: float, longest_durations: list[float]) -> float:
    """Return `total_seconds` with each of its `longest_durations` reduced to their minimum."""
    return total_seconds - sum(longest_durations) + len(longest_durations) * min(longest_durations)


class StepRecorder:
    def __init__(self, events: EventLog) -> None:
        self._events = events
        self.totals = HostTotals()
        self.progress = TrainingProgress()
        self.commit_history = CommitHistory()
        self._recent_reports: deque[StepReport] = deque(maxlen=RECENT_STEP_COUNT)
        self._step_durations = array("f")
        self._step_time_estimator = StepTimeEstimator()
        self._start: tuple[float, int] | None = None
        self.evaluations: tuple[EvaluatedEvent, ...] = ()
        for event in events.read_events(EvaluatedEvent):
            self._retain_evaluation(event)

    def record_evaluation(self, event: EvaluatedEvent) -> None:
        self._events.append(event)
        self._retain_evaluation(event)

    def begin_training(self, progress: TrainingProgress) -> None:
        self.progress = progress
        self._recent_reports.clear()
        self._step_time_estimator = StepTimeEstimator()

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
        self.progress = report.progress
        self._recent_reports.append(report)
        self._step_durations.append(report.step_seconds)
        self._step_time_estimator.record_duration(report.step_seconds)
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

    def get_sustained_samples_per_second(self) -> float:
        """Return the rate for the reserve before a deadline, or 0 if it is still unknown."""
        reports = tuple(self._recent_reports)
        seconds = len(reports) * self._step_time_estimator.estimate_step_seconds()
        return sum(report.sample_count for report in reports) / seconds if seconds else 0.0

    def get_periodic_wait_seconds(self) -> float:
        """Return the duration of a step that waits for a row group. One stall does not count."""
        return self._step_time_estimator.get_second_longest_seconds()

    def get_lookups_per_step(self) -> float:
        reports = tuple(self._recent_reports)
        return sum(report.lookup_count for report in reports) / (len(reports) or 1)

    def get_totals(self, commit_bytes: int) -> HostTotals:
        median, tail = np.percentile(self._step_durations or [0.0], (50, 99)).tolist()
        return msgspec.structs.replace(
            self.totals, commit_bytes=commit_bytes, step_seconds_p50=median, step_seconds_p99=tail
        )

    def _retain_evaluation(self, event: EvaluatedEvent) -> None:
        earlier = (each for each in self.evaluations if each.step < event.step)
        self.evaluations = (*earlier, event)[-RECENT_EVALUATION_COUNT:]
