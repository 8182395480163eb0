from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import commit_scheduler
from shardembed.cluster.agent.commit_scheduler import CommitScheduler
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import EventLog
from shardembed.training.hooks import StepReport
from tests.support.clusters import read_events


class SimulatedHost:
    """Runs steps on a simulated clock. A commit lasts 8 steps, and doubles their duration."""

    def __init__(self, directory, monkeypatch, interval_seconds, step_count):
        self.time, self.snapshot_steps = 0.0, []
        self.needs_commit = self.is_commit_running = False
        monkeypatch.setattr(commit_scheduler, "time", SimpleNamespace(monotonic=lambda: self.time))
        recorder = SimpleNamespace(progress=TrainingProgress(), record_step=lambda report: None)
        recorder.get_recent_times = lambda: SimpleNamespace(step_seconds=1.0)
        config, events = CommitConfig(interval_seconds=interval_seconds), EventLog(directory)
        hooks = CommitScheduler(config, self, recorder, events, 0, step_count, lambda *_: None)
        counts = dict.fromkeys(StepReport.__struct_fields__, 0)
        for step in range(1, step_count + 1):
            self.is_commit_running = any(step - start <= 8 for start in self.snapshot_steps)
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
