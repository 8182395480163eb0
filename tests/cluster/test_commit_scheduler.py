import itertools
from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import commit_scheduler
from shardembed.cluster.agent.commit_scheduler import CommitScheduler
from shardembed.cluster.common.commit_interval import smooth_commit_cost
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
        fault_ages=(),
    ):
        self.time, self.snapshot_steps = 0.0, []
        self.needs_commit = self.is_commit_running = False
        monkeypatch.setattr(commit_scheduler, "time", SimpleNamespace(monotonic=lambda: self.time))
        recorder = SimpleNamespace(progress=TrainingProgress(), record_step=lambda report: None)
        recorder.get_recent_times = lambda: SimpleNamespace(step_seconds=1.0)
        config, events = CommitConfig(interval_seconds=interval_seconds), EventLog(directory)
        hooks = CommitScheduler(
            config, self, recorder, events, 0, step_count, lambda *_: None, fault_ages
        )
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

    def take_snapshot(self, progress, duration_seconds):
        self.snapshot_steps.append(progress.step)
        return Future()


@pytest.mark.parametrize(("step_count", "steps"), [(114, [60, 114]), (120, [60, 112, 120])])
def test_no_commit_starts_just_before_the_final_one(tmp_path, monkeypatch, step_count, steps):
    assert SimulatedHost(tmp_path, monkeypatch, 60, step_count).snapshot_steps == steps


def test_cost_of_a_commit_is_logged(tmp_path, monkeypatch):
    SimulatedHost(tmp_path, monkeypatch, 60, 100)
    (event,) = read_events(tmp_path, "commit_cost")
    assert (event["busy_step_count"], event["idle_step_count"]) == (8, 32)
    assert (event["longest_busy_step_seconds"], event["cost_seconds"]) == (2, 8)


@pytest.mark.parametrize(("cost_seconds", "expected_seconds"), [(0, 10), (2, 50), (100, 600)])
def test_automatic_interval_is_the_shortest_that_costs_4_percent(
    tmp_path, monkeypatch, cost_seconds, expected_seconds
):
    steps = SimulatedHost(tmp_path, monkeypatch, "auto", 3000, cost_seconds).snapshot_steps
    assert steps[-2] - steps[-3] + cost_seconds == expected_seconds


def test_automatic_interval_is_short_after_faults_and_grows_again(tmp_path, monkeypatch):
    def list_intervals(*fault_ages):
        steps = SimulatedHost(tmp_path, monkeypatch, "auto", 6000, 2, fault_ages).snapshot_steps
        return [steps[0], *(stop - start + 2 for start, stop in itertools.pairwise(steps[:-1]))]

    single, repeated = list_intervals(0), list_intervals(0, 60, 120, 180)
    assert single[:2] == repeated[:2] == [5, 14]  # sqrt(2 * 2 s * (19 s + 30 s))
    assert repeated[8] < single[8] < single[-1] == repeated[-1] == 50


@pytest.mark.parametrize(
    ("costs", "expected_seconds"), [([], 0), ([2], 2), ([3, 3, 0], 2), ([90, 1, 2, 3], 2)]
)
def test_commit_cost_is_the_mean_of_the_last_three(costs, expected_seconds):
    assert smooth_commit_cost(costs) == expected_seconds
