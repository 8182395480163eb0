"""When hosts take local snapshots, and how long the coordinator waits for their sake."""

import itertools
from concurrent.futures import Future
from dataclasses import replace
from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import commit_scheduler
from shardembed.cluster.agent.commit_scheduler import CommitScheduler
from shardembed.cluster.common.commit_interval import (
    CommitHistory,
    estimate_seconds_between_rollbacks,
    merge_histories,
)
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.telemetry.events import EventLog
from shardembed.training.hooks import StepReport
from tests.cluster.test_decisions import CLEAN_PROBE, POLICY, observe


class SimulatedHost:
    """A step takes 1 s. A snapshot or commit runs for one more step, and costs `cost_seconds`."""

    needs_commit = is_commit_requested = is_commit_running = is_local_snapshot_running = False
    has_head = False

    def __init__(self, directory, monkeypatch, cost_seconds, history, **options):
        self.time, self.snapshot_times, self.commit_times = 0.0, [], []
        clock = SimpleNamespace(monotonic=lambda: self.time, time=lambda: self.time)
        monkeypatch.setattr(commit_scheduler, "time", clock)
        recorder = SimpleNamespace(progress=TrainingProgress(), record_step=lambda report: None)
        recorder.get_recent_times = lambda: SimpleNamespace(step_seconds=1.0)
        config, events = CommitConfig(**{"interval_seconds": 1e4} | options), EventLog(directory)
        hooks = CommitScheduler(config, self, recorder, events, 0, 10**6, lambda *_: None, id)
        hooks.begin_training(history)
        is_running = False
        for step in range(1, 1000):
            flags, seconds = hooks.get_commit_flags(), 1.0 + cost_seconds * is_running
            self.time += seconds
            progress, was_running = TrainingProgress(step=step), is_running
            is_running = not was_running and (
                flags.requests_commit or flags.requests_local_snapshot
            )
            if is_running:
                (hooks.take_snapshot if flags.requests_commit else hooks.take_local_snapshot)(
                    progress
                )
            counts = [0] * 8
            hooks.report_step(StepReport(progress, 1, seconds, *counts, was_running))

    def get_dirty_bytes(self):
        return 0

    get_uncommitted_bytes = get_snapshot_bytes = get_paced_seconds = get_dirty_bytes

    def set_pace(self, pace):
        pass

    def take_snapshot(self, progress, *arguments):
        self.commit_times.append(self.time)
        return Future()

    def take_local_snapshot(self, context):
        self.snapshot_times.append(self.time)
        return Future()

    def list_intervals(self):
        return [stop - start for start, stop in itertools.pairwise(self.snapshot_times)]


@pytest.mark.parametrize("cost_seconds", [0.5, 2])
def test_snapshots_cost_under_2_percent_without_faults(tmp_path, monkeypatch, cost_seconds):
    host = SimulatedHost(tmp_path, monkeypatch, cost_seconds, CommitHistory())
    for seconds in host.list_intervals():
        assert 0.016 < cost_seconds / seconds < 0.02
    assert len(host.list_intervals()) > 5


def test_snapshots_are_frequent_after_a_fault_and_become_rare_again(tmp_path, monkeypatch):
    history = CommitHistory(recovery_times=(0,), snapshot_costs=(1,))
    intervals = SimulatedHost(tmp_path, monkeypatch, 1, history).list_intervals()
    assert intervals[0] == pytest.approx((2 * (600 + 70)) ** 0.5, abs=2)
    assert intervals[-1] == pytest.approx((2 * (600 + 1000)) ** 0.5, abs=2)


def test_zero_disables_snapshots(tmp_path, monkeypatch):
    history = CommitHistory(recovery_times=(0,))
    host = SimulatedHost(tmp_path, monkeypatch, 0, history, local_snapshot_seconds=0)
    assert not host.snapshot_times


def test_continuous_snapshots_do_not_prevent_commits(tmp_path, monkeypatch):
    options = {"interval_seconds": "auto", "local_snapshot_seconds": 1e-6}
    host = SimulatedHost(tmp_path, monkeypatch, 0, CommitHistory(), **options)
    assert len(host.commit_times) > 50 and len(host.snapshot_times) > 50


def test_restart_from_a_snapshot_counts_as_a_third_of_a_rollback():
    def estimate_seconds(is_from_local_snapshot):
        history = merge_histories([CommitHistory(1, 100)], 2, 50, 0, True, is_from_local_snapshot)
        return estimate_seconds_between_rollbacks(history, 0)

    assert (estimate_seconds(False), estimate_seconds(True)) == (600, 1800)


def observe_absent_member(snapshot_seconds, absent_changes, **fields):
    member = {"is_commit_member": True, "snapshot_generation": 1}
    changes = dict.fromkeys("abcd", member | {"snapshot_seconds": snapshot_seconds})
    changes["d"] = changes["d"] | absent_changes
    return observe(changes=changes, committed_host_count=4, probe=CLEAN_PROBE, **fields)


@pytest.mark.parametrize(
    ("snapshot_seconds", "absence_seconds", "is_unresponsive", "is_awaited"),
    [(100, 9, False, True), (100, 11, False, False), (8, 5, False, False), (100, 5, True, False)],
)
def test_exited_agent_is_awaited_for_half_of_the_replay_and_at_most_10_seconds(
    snapshot_seconds, absence_seconds, is_unresponsive, is_awaited
):
    absent = {"heartbeat_age_seconds": absence_seconds, "is_unresponsive": is_unresponsive}
    observation = observe_absent_member(snapshot_seconds, absent, absence_seconds=absence_seconds)
    expected_type = decisions.Wait if is_awaited else decisions.Start
    assert isinstance(decide_action(observation, POLICY), expected_type)


@pytest.mark.parametrize(
    ("changes", "absence_seconds", "is_awaited"),
    [
        ({}, 2, True),
        ({"fingerprint": None}, 2, True),
        ({}, 11, False),
        ({"exclusion_reason": "its link to a is broken"}, 2, False),
        ({"has_trained": True}, 2, False),
    ],
)
def test_restarted_agent_is_awaited_during_its_back_off(changes, absence_seconds, is_awaited):
    restarted = {"is_backing_off": True, "has_trained": False, "age_seconds": 1} | changes
    observation = observe_absent_member(100, restarted, absence_seconds=absence_seconds)
    expected_type = decisions.Wait if is_awaited else decisions.Start
    assert isinstance(decide_action(observation, POLICY), expected_type)


def test_job_goes_back_for_a_snapshot_only_while_all_members_still_have_it():
    generation = GenerationView(tuple("abc"), replay_seconds=20, age_seconds=40)
    returned = {"age_seconds": 1, "has_trained": False}
    observation = observe_absent_member(100, returned, generation=generation, absence_seconds=50)
    assert isinstance(decide_action(observation, POLICY), decisions.Pause)
    first, *others = observation.agents
    observation = replace(observation, agents=(replace(first, snapshot_generation=2), *others))
    assert not isinstance(decide_action(observation, POLICY), decisions.Pause)


@pytest.mark.parametrize(
    ("snapshot_seconds", "has_restart", "expected_names"),
    [(100, True, "cab"), (0.5, True, "abcd"), (100, False, "abcd")],
)
def test_new_host_joins_after_the_members_have_resumed_from_their_snapshots(
    snapshot_seconds, has_restart, expected_names
):
    observation = observe_absent_member(snapshot_seconds, {"is_commit_member": False})
    indices = (1, 2, 0, None)
    agents = tuple(
        replace(a, commit_index=i, has_trained=not (has_restart and i == 2))
        for a, i in zip(observation.agents, indices, strict=True)
    )
    decision = decide_action(replace(observation, agents=agents, committed_host_count=3), POLICY)
    assert decision.agent_ids == tuple(expected_names) and isinstance(decision, decisions.Start)
