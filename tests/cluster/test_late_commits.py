"""Steps share the wait for a commit that would not end within `commit.interval_steps`."""

from concurrent.futures import Future
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import commit_scheduler
from shardembed.cluster.common.commit_interval import CommitHistory
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import EventLog


class SimulatedRows:
    """A commit sends one byte per second, however long the steps take."""

    needs_commit = is_commit_requested = has_head = False

    def __init__(self, commit_seconds):
        self.now, self.end_time, self.commit_seconds = 0.0, 0.0, commit_seconds
        self.get_snapshot_bytes = self.get_uncommitted_bytes = lambda: commit_seconds
        self.get_paced_seconds = self.get_step_delay = lambda: 0
        self.set_pace = self.prepare_update = lambda _: None

    def sleep(self, seconds):
        self.now += seconds

    def get_unsent_bytes(self):
        return max(0, self.end_time - self.now)

    def take_snapshot(self, *_):
        self.now = max(self.now, self.end_time)
        self.end_time = self.now + self.commit_seconds
        return Future()


@pytest.mark.parametrize(
    ("commit_seconds", "max_step_seconds", "max_total_seconds"), [(37, 1, 80), (54, 1.8, 97)]
)
def test_no_step_bears_the_whole_wait(
    tmp_path, monkeypatch, commit_seconds, max_step_seconds, max_total_seconds
):
    rows, durations = SimulatedRows(commit_seconds), []
    clock = SimpleNamespace(monotonic=lambda: rows.now, time=lambda: rows.now, sleep=rows.sleep)
    monkeypatch.setattr(commit_scheduler, "time", clock)
    recorder = SimpleNamespace(progress=TrainingProgress())
    recorder.get_recent_times = lambda: SimpleNamespace(step_seconds=1.0, commit_seconds=0.0)
    config, events = CommitConfig(interval_steps=40), EventLog(tmp_path)
    hooks = commit_scheduler.CommitScheduler(
        config, rows, recorder, events, 1, 1000, lambda *_: None, lambda each: each
    )
    hooks.begin_training(CommitHistory())
    for step in range(1, 81):
        start_time = rows.now
        hooks.prepare_update(None)
        rows.sleep(1)
        if step % 40 == 0:
            hooks.take_snapshot(TrainingProgress(step=step))
        recorder.progress = TrainingProgress(step=step)
        durations.append(rows.now - start_time)
    assert max(durations) <= max_step_seconds
    assert sum(durations) <= max_total_seconds


@pytest.mark.parametrize("action", ["delay", "kill"])
def test_fault_while_a_step_waits_for_a_late_commit(harness, action):
    harness.write_job(50, commit={"interval_steps": 20})
    harness.faults.add_rule("disk", "commit.create", "block", path="-c000001-g1-h0-")
    harness.faults.add_rule("late", "commit.late", action, host_index=0)
    command = harness.start_train(3)
    harness.wait_for_fault("late")
    harness.faults.release("disk")
    harness.check_result(command)
    if action == "delay":
        steps = {event["step"] for event in harness.read_events("step_committed")}
        assert steps == {0, 20, 40, 50}
