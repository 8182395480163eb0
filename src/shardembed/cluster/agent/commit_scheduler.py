"""Connects the step pipeline of one generation to the commit protocol."""

import math
import time
from collections.abc import Callable
from concurrent.futures import Future

from msgspec.structs import replace

from shardembed.checkpoint.format.records import HostCommit
from shardembed.checkpoint.local_snapshots import LocalSnapshot, SnapshotContext
from shardembed.checkpoint.pacing import CommitPace
from shardembed.checkpoint.tracked_rows import TrackedRows
from shardembed.cluster.agent.snapshot_timer import (
    MIN_SNAPSHOT_INTERVAL_SECONDS,
    SMOOTHED_SNAPSHOT_COUNT,
    SnapshotCostMeter,
    choose_snapshot_interval,
    estimate_snapshot_cost,
)
from shardembed.cluster.common.commit_interval import (
    MIN_IDLE_STEP_COUNT,
    SMOOTHED_COMMIT_COUNT,
    CommitCost,
    CommitHistory,
    DurationStatistics,
    choose_interval,
    choose_paced_seconds,
    choose_repair_delay,
    choose_sweep_rate,
    estimate_commit_cost,
    estimate_seconds_between_recoveries,
    has_recent_fault,
    predict_commit_cost,
)
from shardembed.cluster.common.messages import CommitPart
from shardembed.cluster.common.step_recorder import StepRecorder
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.faults import reach_fault_point
from shardembed.planner.drift import TrafficCounters
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.slots import SlotChanges
from shardembed.telemetry.events import (
    CommitCostEvent,
    EventLog,
    LocalSnapshotCostEvent,
    LocalSnapshotEndedEvent,
)
from shardembed.training.hooks import CommitFlags, StepReport

# No commit is requested within this part of the interval before the last step.
AUTOMATIC_FINAL_FRACTION = 1 / 2
FIXED_FINAL_FRACTION = 1 / 10
DELAY_POLL_SECONDS = 0.01
# A pace expires after this many steps' time without a step, such as during an evaluation. A step
# that is only slow must not reach it, since a commit at full speed would prolong that step further.
PACE_LEASE_STEP_COUNT = 10
# Of a fixed interval, and of the time until the last step, for which a commit is paced at most.
MAX_PACED_FRACTION = 1 / 2
# A step waits at most this part of a step's time for a late commit. Further from the next snapshot
# than these steps, the commit may still catch up. See journal/design/commit-pacing.md.
MAX_DELAY_FRACTION, MAX_DELAYED_STEP_COUNT = 0.75, 64
CONFIRMATION_STEP_COUNT = 2  # They remain for the fsyncs, the manifest and the head.
# The threads that encode the chunks of an urgent commit, on a host with several workers.
MAX_HELPER_COUNT = 4

# Receives the index of the commit in this generation and a function that waits for its part.
CommitSubmitter = Callable[[int, int, Callable[[], CommitPart]], None]


class CommitScheduler:
    """The `StepHooks` of one host."""

    def __init__(
        self,
        config: CommitConfig,
        rows: TrackedRows,
        recorder: StepRecorder,
        events: EventLog,
        host_index: int,
        step_count: int,
        submit_commit: CommitSubmitter,
        build_context: Callable[[TrainingProgress], SnapshotContext],
    ) -> None:
        self._config = config
        self._rows = rows
        self._recorder = recorder
        self._events = events
        self._host_index = host_index
        self._step_count = step_count
        self._submit_commit = submit_commit
        self._build_context = build_context
        self._snapshot_time = self._local_snapshot_time = time.monotonic()
        self._local_meter: SnapshotCostMeter | None = None  # Of a snapshot since the last commit.
        self._is_local_snapshot_running = False  # On any host.
        self._local_snapshot_step = 0
        self._is_periodic = False
        self._changed_bytes = self._snapshot_step = 0  # Of the latest commit.
        self._pace = CommitPace()  # Of the latest commit or local snapshot.
        self._reset_measurements()
        self._history = CommitHistory()
        self.requires_stop = False
        self.commit_count = 0
        self.requested_commit_count = 0  # Commits are due until `commit_count` reaches it.

    def begin_training(self, history: CommitHistory) -> None:
        self._history = self._recorder.commit_history = history
        self._snapshot_time = time.monotonic()

    def get_interval_seconds(self) -> float:
        """Return the expected time between the previous commit and the next."""
        return self._choose_interval(self._estimate_changed_bytes())

    def get_unconfirmed_bytes(self) -> int:
        """Return the size of the changed rows, including those of a running commit."""
        running_bytes = self._changed_bytes if self._rows.is_commit_running else 0
        return self._rows.get_uncommitted_bytes() + running_bytes

    def get_commit_flags(self) -> CommitFlags:
        # One timer suffices, and the timers of other hosts could only shorten the interval.
        is_due = self._host_index == 0 and self._is_commit_due()
        is_requested = self._is_commit_requested()
        is_running = self._rows.is_commit_running or self._rows.is_local_snapshot_running
        self._renew_pace()
        return CommitFlags(
            requests_commit=is_due or is_requested or self._is_repair_due(),
            is_commit_running=is_running,
            requires_stop=self.requires_stop,
            requests_local_snapshot=self._host_index == 0 and self._is_local_snapshot_due(),
        )

    def record_moves(self, changes: SlotChanges) -> None:
        self._rows.record_moves(changes)

    def prepare_update(self, row_keys: RowKeys) -> None:
        self._rows.prepare_update(row_keys)
        self._wait_for_late_commit()
        get_delay = self._rows.get_step_delay
        deadline = time.monotonic() + get_delay()
        while get_delay() and not self.requires_stop and time.monotonic() < deadline:
            time.sleep(DELAY_POLL_SECONDS)

    def take_snapshot(self, progress: TrainingProgress) -> None:
        is_urgent = self.requires_stop or self._rows.needs_commit
        is_urgent = is_urgent or self._is_commit_requested()
        seconds = self._config.local_snapshot_seconds
        seconds = MIN_SNAPSHOT_INTERVAL_SECONDS if seconds == "auto" else seconds
        is_snapshot_due = 0 < seconds <= time.monotonic() - self._snapshot_time
        has_head = self._rows.has_head
        context = self._build_context(progress) if is_snapshot_due and has_head else None
        self.start_commit(progress, progress.step < self._step_count and not is_urgent, context)

    def take_local_snapshot(self, progress: TrainingProgress) -> None:
        reach_fault_point("local_snapshot.begin", step=progress.step, host_index=self._host_index)
        self._finish_local_measurement()
        self._local_snapshot_time = start_time = time.monotonic()
        self._local_meter, self._is_local_snapshot_running = SnapshotCostMeter(), True
        self._local_snapshot_step = progress.step

        def log_snapshot(future: Future[LocalSnapshot | None]) -> None:
            if not future.exception():
                snapshot, seconds = future.result(), time.monotonic() - start_time
                size = (
                    snapshot.segments[-1].file.byte_count if snapshot and snapshot.segments else 0
                )
                event = LocalSnapshotEndedEvent(progress.step, bool(snapshot), size, seconds)
                self._events.append(event)

        future = self._rows.take_local_snapshot(self._build_context(progress))
        is_paced = self._config.local_snapshot_seconds == "auto"
        is_paced = is_paced and not has_recent_fault(self._history, time.time())
        self._pace = CommitPace(self._choose_sweep_rate() if is_paced else math.inf)
        self._renew_pace()
        future.add_done_callback(log_snapshot)

    def start_commit(
        self,
        progress: TrainingProgress,
        is_periodic: bool = False,
        context: SnapshotContext | None = None,
    ) -> None:
        """With `context`, the commit's local files are a local snapshot until it is confirmed."""
        reach_fault_point("cluster.snapshot", step=progress.step, host_index=self._host_index)
        elapsed_seconds = time.monotonic() - self._snapshot_time
        changed_bytes = self._rows.get_uncommitted_bytes()
        worker_count = self._history.worker_count
        helper_count = (
            0 if is_periodic or worker_count == 1 else min(worker_count, MAX_HELPER_COUNT)
        )
        future: Future[HostCommit] = self._rows.take_snapshot(progress, context, helper_count)
        traffic, start_time = self._traffic, self._get_unpaced_time()
        if self._is_periodic and self._host_index == 0:
            self._log_cost()
        if is_periodic and self._local_meter is None:  # A high cost is measured again eventually.
            self._history = replace(self._history, snapshot_costs=self._history.snapshot_costs[1:])
        self._finish_local_measurement()
        snapshot_costs = self._history.snapshot_costs
        self._history = replace(self._recorder.commit_history, snapshot_costs=snapshot_costs)
        if is_periodic:
            self._history = replace(self._history, interval_seconds=elapsed_seconds)
        self._snapshot_time = time.monotonic()
        self._is_periodic, self._changed_bytes = is_periodic, changed_bytes
        self._snapshot_step = progress.step
        self._pace = self._choose_pace() if is_periodic else CommitPace()
        self._renew_pace()
        self._reset_measurements()
        self._submit_commit(
            self.commit_count,
            progress.step,
            lambda: CommitPart(future.result(), traffic, self._get_unpaced_time() - start_time),
        )
        self.commit_count += 1

    def report_step(self, report: StepReport) -> None:
        self._recorder.record_step(report)
        is_busy = self._rows.is_commit_running
        if self._local_meter:
            if report.progress.step > self._local_snapshot_step:
                self._is_local_snapshot_running &= report.is_commit_running
            self._local_meter.record_step(report, self._is_local_snapshot_running)
        if not self._is_local_snapshot_running:
            (self._busy if is_busy else self._idle).add(report.step_seconds)
        self._blocked_seconds += report.commit_wait_seconds * is_busy
        self._update_history(report.progress.step)
        self._traffic.add(
            report.sample_count,
            report.lookup_count,
            report.request_count,
            report.served_row_count,
            report.updated_row_count,
        )
        reach_fault_point("cluster.step", step=report.progress.step, host_index=self._host_index)

    def _choose_interval(self, changed_bytes: int) -> float:
        if self._config.interval_steps:
            return self._config.interval_steps * self._recorder.get_recent_times().step_seconds
        if self._config.interval_seconds == "auto":
            return choose_interval(self._recorder.commit_history, changed_bytes, time.time())
        return self._config.interval_seconds

    def _estimate_changed_bytes(self) -> int:
        """Return those of the next commit, which usually has as many as the previous one."""
        costs = self._recorder.commit_history.costs
        previous_bytes = costs[-1].changed_bytes if costs else 0
        return max(self._rows.get_uncommitted_bytes(), previous_bytes)

    def _choose_pace(self) -> CommitPace:
        max_seconds = self._estimate_remaining_seconds()
        if self._config.interval_steps or self._config.interval_seconds != "auto":
            max_seconds = min(max_seconds, self.get_interval_seconds())
        seconds = choose_paced_seconds(self._history, self._changed_bytes, time.time())
        seconds = min(seconds, MAX_PACED_FRACTION * max_seconds)
        if not (seconds and (row_bytes := self._rows.get_snapshot_bytes())):
            return CommitPace()
        send_rate = row_bytes / seconds
        return CommitPace(max(self._choose_sweep_rate(), send_rate), send_rate)

    def _choose_sweep_rate(self) -> float:
        step_seconds = self._recorder.get_recent_times().step_seconds
        return choose_sweep_rate(self._history, self._rows.get_snapshot_bytes(), step_seconds)

    def _renew_pace(self) -> None:
        step_seconds = self._recorder.get_recent_times().step_seconds
        expiry_time = time.monotonic() + PACE_LEASE_STEP_COUNT * step_seconds
        pace = self._pace._replace(step_seconds=step_seconds, expiry_time=expiry_time)
        is_urgent = self.requires_stop or self._is_commit_requested()
        self._rows.set_pace(CommitPace() if is_urgent else pace)

    def _wait_for_late_commit(self) -> None:
        """Divide among several steps the time that a snapshot of `interval_steps` would wait."""
        interval, step = self._config.interval_steps, self._recorder.progress.step
        if not (interval and self._is_periodic and self._rows.get_unsent_bytes()):
            return
        next_step = min(self._snapshot_step // interval * interval + interval, self._step_count)
        due_step = next_step - CONFIRMATION_STEP_COUNT
        if due_step - self._snapshot_step <= MAX_PACED_FRACTION * (next_step - self._snapshot_step):
            return
        # The unsent bytes must stay below a line, which a commit at its pace never reaches.
        line_step_count = (1 - MAX_PACED_FRACTION / 2) * (due_step - self._snapshot_step)
        if not 0 <= due_step - step < min(line_step_count, MAX_DELAYED_STEP_COUNT):
            return
        max_bytes = self._rows.get_snapshot_bytes() * (due_step - step) / line_step_count
        times = self._recorder.get_recent_times()
        delay_seconds = MAX_DELAY_FRACTION * (times.step_seconds - times.commit_seconds)
        deadline = time.monotonic() + delay_seconds
        while self._rows.get_unsent_bytes() > max_bytes and time.monotonic() < deadline:
            self._pace = CommitPace()
            self._renew_pace()
            reach_fault_point("commit.late", step=step, host_index=self._host_index)
            time.sleep(min(DELAY_POLL_SECONDS, delay_seconds))

    def _get_unpaced_time(self) -> float:
        """Return the time on a clock that stops while the pace delays a commit."""
        return time.monotonic() - self._rows.get_paced_seconds()

    def _estimate_cost(self) -> float:
        return estimate_commit_cost(self._busy, self._idle, self._blocked_seconds)

    def _update_history(self, step: int) -> None:
        """Include the latest commit, since the generation can end before the next one."""
        costs = self._history.costs
        # A repair rewrites unchanged rows, so it predicts nothing about the next commit.
        if self._is_periodic and self._idle.count >= MIN_IDLE_STEP_COUNT:
            cost = CommitCost(self._changed_bytes, self._estimate_cost())
            costs = (*costs, cost)[-SMOOTHED_COMMIT_COUNT:]
        self._recorder.commit_history = replace(
            self._history, step=step, costs=costs, snapshot_costs=self._list_snapshot_costs()
        )

    def _list_snapshot_costs(self) -> tuple[float, ...]:
        costs, meter = self._history.snapshot_costs, self._local_meter
        if meter and meter.is_complete:
            costs = (*costs, meter.estimate_cost())[-SMOOTHED_SNAPSHOT_COUNT:]
        return costs

    def _finish_local_measurement(self) -> None:
        if self._host_index == 0 and (meter := self._local_meter) and meter.is_complete:
            self._events.append(LocalSnapshotCostEvent(meter.estimate_cost()))
        self._history = replace(self._history, snapshot_costs=self._list_snapshot_costs())
        self._local_meter, self._is_local_snapshot_running = None, False

    def _is_local_snapshot_due(self) -> bool:
        interval_seconds, now = self._config.local_snapshot_seconds, time.monotonic()
        elapsed_seconds = now - max(self._snapshot_time, self._local_snapshot_time)
        remaining_seconds = self._snapshot_time + self.get_interval_seconds() - now
        if remaining_seconds < 0 and not (self._config.interval_steps or self._is_cost_measured()):
            return False  # The next commit waits for steps without a snapshot.
        if interval_seconds != "auto":
            return 0 < interval_seconds <= elapsed_seconds
        history = self._recorder.commit_history
        interval_seconds = choose_snapshot_interval(
            estimate_snapshot_cost(history.snapshot_costs, self._rows.get_dirty_bytes()),
            estimate_seconds_between_recoveries(history, time.time()),
        )
        # A snapshot just before a commit would protect few steps. That commit protects none until
        # its local files are complete, which takes about as long as it costs.
        remaining_seconds += self._predict_cost()
        remaining_seconds = min(remaining_seconds, self._estimate_remaining_seconds())
        is_measured = self._local_meter is None or self._local_meter.is_complete
        return (
            is_measured
            and elapsed_seconds >= interval_seconds
            and remaining_seconds >= AUTOMATIC_FINAL_FRACTION * interval_seconds
        )

    def _is_commit_requested(self) -> bool:
        is_counted = self.commit_count < self.requested_commit_count
        return is_counted or self._rows.is_commit_requested

    def _is_repair_due(self) -> bool:
        elapsed_seconds = time.monotonic() - self._snapshot_time
        needs_commit = self._rows.needs_commit
        return needs_commit and elapsed_seconds >= choose_repair_delay(self._predict_cost())

    def _predict_cost(self) -> float:
        """Return that of the next commit, or 0 if none has been measured."""
        history = self._recorder.commit_history
        return predict_commit_cost(history, self._estimate_changed_bytes()) * bool(history.costs)

    def _log_cost(self) -> None:
        self._events.append(
            CommitCostEvent(
                cost_seconds=self._estimate_cost(),
                blocked_seconds=self._blocked_seconds,
                busy_step_count=self._busy.count,
                busy_seconds=self._busy.total,
                longest_busy_step_seconds=self._busy.longest,
                idle_step_count=self._idle.count,
                idle_seconds=self._idle.total,
                longest_idle_step_seconds=self._idle.longest,
            )
        )

    def _is_commit_due(self) -> bool:
        if self._config.interval_steps:
            return False
        interval_seconds = self._choose_interval(self._rows.get_uncommitted_bytes())
        # A commit just before the last step would only delay the final one.
        is_automatic = self._config.interval_seconds == "auto"
        fraction = AUTOMATIC_FINAL_FRACTION if is_automatic else FIXED_FINAL_FRACTION
        if self._estimate_remaining_seconds() < fraction * interval_seconds:
            return False
        is_overdue = time.monotonic() - self._snapshot_time >= interval_seconds
        return is_overdue and self._is_cost_measured()

    def _is_cost_measured(self) -> bool:
        return self._config.interval_seconds != "auto" or self._idle.count >= MIN_IDLE_STEP_COUNT

    def _estimate_remaining_seconds(self) -> float:
        remaining_step_count = self._step_count - self._recorder.progress.step
        return remaining_step_count * self._recorder.get_recent_times().step_seconds

    def _reset_measurements(self) -> None:
        self._traffic = TrafficCounters()
        self._busy = DurationStatistics()
        self._idle = DurationStatistics()
        self._blocked_seconds = 0.0
