import itertools
import math
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import commit_scheduler
from shardembed.cluster.agent.commit_scheduler import CommitScheduler
from shardembed.cluster.common.commit_interval import (
    EMPTY_COMMIT_BYTES,
    CommitCost,
    CommitHistory,
    DurationStatistics,
    choose_paced_seconds,
    choose_sweep_rate,
    estimate_commit_cost,
    estimate_seconds_between_faults,
    merge_histories,
    predict_commit_cost,
)
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import EventLog
from shardembed.training.hooks import StepReport
from tests.support.clusters import read_events


class SimulatedHost:
    """Runs steps on a simulated clock. A commit doubles the duration of its steps."""

    def __init__(
        self,
        directory,
        monkeypatch,
        interval_seconds,
        step_count,
        commit_step_count=8,
        history=CommitHistory(),  # noqa: B008
        needs_commit=False,
        changed_bytes=0,
    ):
        self.time, self.snapshot_steps, self.paces, self.changed_bytes = 0.0, [], [], changed_bytes
        self.needs_commit, self.is_commit_running = needs_commit, False
        self.is_local_snapshot_running, self.has_head = False, False
        self.is_commit_requested = False
        clock = SimpleNamespace(monotonic=lambda: self.time, time=lambda: self.time)
        monkeypatch.setattr(commit_scheduler, "time", clock)
        recorder = SimpleNamespace(progress=TrainingProgress(), record_step=lambda report: None)
        recorder.get_recent_times = lambda: SimpleNamespace(step_seconds=1.0)
        self.recorder = recorder
        config, events = CommitConfig(interval_seconds=interval_seconds), EventLog(directory)
        hooks = self.hooks = CommitScheduler(
            config, self, recorder, events, 0, step_count, lambda *_: None, lambda each: each
        )
        hooks.begin_training(history)
        counts = dict.fromkeys(StepReport.__struct_fields__, 0)
        for step in range(1, step_count + 1):
            self.is_commit_running = any(
                step - start <= commit_step_count for start in self.snapshot_steps
            )
            seconds = 1.0 + self.is_commit_running
            self.time += seconds
            recorder.progress = progress = TrainingProgress(step=step)
            hooks.report_step(
                StepReport(**counts | {"progress": progress, "step_seconds": seconds})
            )
            if step == step_count or hooks.get_commit_flags().requests_commit:
                hooks.take_snapshot(progress)

    def get_dirty_bytes(self):
        return 0

    def get_uncommitted_bytes(self):
        return self.changed_bytes

    def get_snapshot_bytes(self):
        return self.changed_bytes

    def get_paced_seconds(self):
        return 0

    def set_pace(self, pace):
        self.paces.append(pace)

    def take_snapshot(self, progress, context, helper_count):
        self.snapshot_steps.append(progress.step)
        self.needs_commit = False
        return Future()


@pytest.mark.parametrize(("step_count", "steps"), [(114, [60, 114]), (120, [60, 112, 120])])
def test_no_commit_starts_just_before_the_final_one(tmp_path, monkeypatch, step_count, steps):
    assert SimulatedHost(tmp_path, monkeypatch, 60, step_count).snapshot_steps == steps


def test_cost_of_a_commit_is_logged(tmp_path, monkeypatch):
    SimulatedHost(tmp_path, monkeypatch, 60, 100)
    (event,) = read_events(tmp_path, "commit_cost")
    assert (event["busy_step_count"], event["idle_step_count"]) == (8, 32)
    assert (event["longest_busy_step_seconds"], event["cost_seconds"]) == (2, 8)


@pytest.mark.parametrize(("cost_seconds", "expected_seconds"), [(0, 6), (2, 40), (100, 600)])
def test_automatic_interval_is_the_shortest_that_costs_5_percent(
    tmp_path, monkeypatch, cost_seconds, expected_seconds
):
    steps = SimulatedHost(tmp_path, monkeypatch, "auto", 3000, cost_seconds).snapshot_steps
    assert steps[-2] - steps[-3] + cost_seconds == expected_seconds


def test_automatic_interval_is_short_after_repeated_faults_and_grows_again(tmp_path, monkeypatch):
    def list_intervals(*fault_times):
        history = CommitHistory(0, 0, (CommitCost(0, 8.0),), 200, fault_times)
        steps = SimulatedHost(tmp_path, monkeypatch, "auto", 6000, 8, history).snapshot_steps
        return [steps[0], *(stop - start + 8 for start, stop in itertools.pairwise(steps[:-1]))]

    quiet, single, repeated = (
        list_intervals(),
        list_intervals(0),
        list_intervals(-180, -120, -60, 0),
    )
    assert set(quiet) == {160}
    assert single[0] == 74  # sqrt(8 s * (74 s + 600 s))
    assert repeated[0] == 27  # sqrt(8 s * (27 s + 180 s + 600 s / 4) / 4)
    assert repeated[8] < single[8] < single[-1] == repeated[-1] == 160


def test_next_generation_keeps_the_cost_of_the_last_commit_and_the_interval(tmp_path, monkeypatch):
    host = SimulatedHost(tmp_path, monkeypatch, "auto", 400, 8)
    assert host.snapshot_steps == [10, 42, 194, 400]
    history = merge_histories([CommitHistory(), host.recorder.commit_history], 2, 400, 0.0)
    assert SimulatedHost(tmp_path, monkeypatch, "auto", 400, 8, history).snapshot_steps[0] == 160


@pytest.mark.parametrize(("step", "fault_times"), [(100, (5,)), (99, (5,)), (98, (5, 9))])
def test_only_a_fault_that_loses_steps_counts(step, fault_times):
    """The first host was no member of generation 3, and the last has been restarted."""
    histories = [CommitHistory(2, 500), CommitHistory(3, 100, fault_times=(5,)), CommitHistory()]
    expected = CommitHistory(4, step, fault_times=fault_times, recovery_times=fault_times[1:])
    assert merge_histories(histories, 4, step, 9) == expected


def test_estimate_approaches_the_time_between_repeated_faults():
    assert estimate_seconds_between_faults(range(30, 480, 60)) == pytest.approx(60, rel=0.1)


@pytest.mark.parametrize(("cost_seconds", "expected_step"), [(0, 1), (4, 12), (20, 30)])
def test_repair_saves_new_steps_within_30_seconds(
    tmp_path, monkeypatch, cost_seconds, expected_step
):
    history = CommitHistory(costs=(CommitCost(0, cost_seconds),))
    host = SimulatedHost(tmp_path, monkeypatch, 600, 100, 8, history, needs_commit=True)
    assert host.snapshot_steps == [expected_step, 100]
    assert host.recorder.commit_history.costs == history.costs


@pytest.mark.parametrize(
    ("busy_seconds", "idle_count", "expected_seconds"), [(10, 5, 3), (16, 5, 6), (16, 0, 3)]
)
def test_cost_is_at_least_the_time_that_steps_waited(busy_seconds, idle_count, expected_seconds):
    busy = DurationStatistics(10, busy_seconds, busy_seconds / 10)
    idle = DurationStatistics(idle_count, idle_count, 1)
    assert estimate_commit_cost(busy, idle, blocked_seconds=3) == pytest.approx(expected_seconds)


@pytest.mark.parametrize(("busy_stall", "idle_stall"), [(20, 0), (0, 20)])
def test_one_stalled_step_does_not_change_the_cost(busy_stall, idle_stall):
    busy = DurationStatistics(10, 20 + busy_stall, 2 + busy_stall)
    idle = DurationStatistics(30, 30 + idle_stall, 1 + idle_stall)
    assert estimate_commit_cost(busy, idle, blocked_seconds=0) == 10


def test_cost_within_one_step_is_not_taken_for_a_stall():
    busy, idle = DurationStatistics(2, 2.0, 1.6), DurationStatistics(20, 8.0, 0.4)
    assert estimate_commit_cost(busy, idle, blocked_seconds=0.05) == pytest.approx(1.2)


def test_cost_is_predicted_in_proportion_to_the_changed_bytes():
    costs = CommitCost(10**9 - EMPTY_COMMIT_BYTES, 3), CommitCost(10**9 - EMPTY_COMMIT_BYTES, 1)
    changed_bytes = 10**8 - EMPTY_COMMIT_BYTES
    assert predict_commit_cost(CommitHistory(costs=costs), changed_bytes) == pytest.approx(0.2)


def test_commit_of_a_similar_size_predicts_the_cost():
    history = CommitHistory(costs=(CommitCost(10**9, 2), CommitCost(10**8, 0.6)))
    assert predict_commit_cost(history, 10**8) == pytest.approx(0.6, rel=0.05)
    assert predict_commit_cost(history, 10**9) == pytest.approx(2, rel=0.05)


def test_large_first_commit_does_not_delay_a_small_second_one(tmp_path, monkeypatch):
    history = CommitHistory(costs=(CommitCost(2 * 10**9, 5.6),), interval_seconds=10)
    host = SimulatedHost(tmp_path, monkeypatch, "auto", 100, 1, history, changed_bytes=2 * 10**8)
    assert host.snapshot_steps[0] == 13  # 0.6 s is 5% of 12.05 s.


@pytest.mark.parametrize(
    ("interval_seconds", "step_count", "history", "expected_seconds"),
    [
        # 15% of each step, without the fixed part of the cost.
        ("auto", 1000, CommitHistory(costs=(CommitCost(10**9, 1.5),)), 10 / (1 + 2**24 / 1e9)),
        ("auto", 1000, CommitHistory(link_bytes_per_second=125e6), 10 / 0.15),
        ("auto", 50, CommitHistory(link_bytes_per_second=125e6), 20),  # Half of the steps left.
        (30, 1000, CommitHistory(link_bytes_per_second=125e6), 15),  # Half of the interval.
        ("auto", 400, CommitHistory(link_bytes_per_second=125e6, recovery_times=(0,)), 0),
    ],
)
def test_periodic_commit_is_paced_unless_a_fault_is_recent(
    tmp_path, monkeypatch, interval_seconds, step_count, history, expected_seconds
):
    arguments = interval_seconds, step_count, 8, history
    host = SimulatedHost(tmp_path, monkeypatch, *arguments, changed_bytes=10**9)
    rates = [pace.send_bytes_per_second for pace in host.paces]
    assert 10**9 / next(filter(math.isfinite, rates), math.inf) == pytest.approx(expected_seconds)
    assert rates[-1] == math.inf  # The last commit.


@pytest.mark.parametrize(
    ("row_bytes", "step_seconds", "expected_seconds"),
    [(125e6, 0.1, 1), (125e6, 1, 6), (125e6, 10, 8), (1e9, 1, 8), (0, 0, 0)],
)
def test_sweep_is_spread_over_several_long_steps(row_bytes, step_seconds, expected_seconds):
    rate = choose_sweep_rate(CommitHistory(worker_count=1), row_bytes, step_seconds)
    assert row_bytes / rate == pytest.approx(expected_seconds)


def test_commit_without_a_measured_cost_leaves_most_of_the_link_to_the_steps():
    history = CommitHistory(costs=(CommitCost(10**8, 0.0),), link_bytes_per_second=50e6)
    # With its redundancy, the commit needs the link for 3 s.
    assert choose_paced_seconds(history, 120_000_000, 0.0) == pytest.approx(10)


def test_stop_request_ends_the_pace(tmp_path, monkeypatch):
    host = SimulatedHost(tmp_path, monkeypatch, "auto", 100, changed_bytes=10**9)
    host.recorder.progress = progress = TrainingProgress(step=50)
    host.hooks.take_snapshot(progress)
    assert host.paces[-1].send_bytes_per_second < math.inf
    host.hooks.requires_stop = True
    host.hooks.get_commit_flags()
    assert host.paces[-1].send_bytes_per_second == math.inf
