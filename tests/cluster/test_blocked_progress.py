"""A wait for etcd is no stall, and whatever blocks or repeats ends at a timeout."""

import json
import time
from dataclasses import replace

import pytest

from shardembed.cluster.common.messages import Failure
from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.generation.failure_history import FailureHistory
from shardembed.cluster.coordinator.observation import GenerationView
from shardembed.cluster.coordinator.rules.action import decide_action
from tests.cluster.test_decisions import CLEAN_PROBE, IDS, POLICY, observe
from tests.support.clusters import wait_until

PROGRESS_TIMEOUT_SECONDS = 20


def read_status(harness, name):
    return json.loads((harness.state_directory / name / "status.json").read_text())


def test_etcd_outage_longer_than_the_progress_timeout_discards_no_step(harness, etcd):
    harness.write_job(300)
    harness.add_step_delay()
    agent = harness.start_agent("a", etcd, 1, "--progress-timeout", PROGRESS_TIMEOUT_SECONDS)
    harness.wait_for_event("step_committed", step=4)
    etcd.kill_member(0)
    wait_until(lambda: "metadata store" in read_status(harness, "a")["waiting_for"], "the cause")
    time.sleep(1.5 * PROGRESS_TIMEOUT_SECONDS)
    etcd.start_member(0)
    harness.faults.release("delay")
    assert harness.check_result(agent)["recovery_count"] == 0
    assert len(harness.read_events("training_started")) == 1


def test_etcd_outage_that_blocks_the_steps_ends_at_the_wait_timeout(harness, etcd):
    harness.write_job(300)
    harness.add_step_barrier(6)
    agent = harness.start_agent("a", etcd, 1, "--wait-timeout", 30)
    harness.wait_for_fault("barrier")
    etcd.kill_member(0)
    harness.faults.release("barrier")
    message = " ".join(agent.wait_for_exit(75).stderr.split())
    assert "Gave up after 30 s of waiting for the metadata store" in message


def test_coordinator_whose_disk_blocks_is_replaced(harness, etcd):
    harness.write_job(300)
    harness.add_step_delay()
    faults = harness.faults
    faults.add_rule("step", "cluster.step", "delay", step=6)
    faults.add_rule("disk", "cluster.status_write", "block", path="state/a", after_rule="step")
    faults.add_rule("loop", "cluster.control_loop", "block", after_rule="disk")
    options = ("--host-timeout", 6, "--progress-timeout", 96)
    agents = [harness.start_agent("a", etcd, 2, *options)]
    harness.wait_for_event("coordinator_elected")
    agents.append(harness.start_agent("b", etcd, 2, *options))
    harness.wait_for_fault("loop")
    election = harness.wait_for_event("coordinator_elected", host="b")
    harness.wait_for_event("training_started", lambda e: e["time"] > election["time"], host_count=1)
    for name in ("disk", "loop", "delay"):
        faults.release(name)
    for agent in agents:
        harness.check_result(agent)


@pytest.mark.parametrize("kind", ["peer", "corruption", "stall"])
def test_error_that_recurs_at_one_step_ends_at_the_wait_timeout(kind):
    history = FailureHistory()
    for attempt_index in range(3):
        assert history.is_progress(5)
        history.record_training()
        history.record_failure(
            Failure(kind=kind, message="cause"), 9, frozenset(IDS), attempt_index
        )
    assert [history.is_progress(step) for step in (5, 9, 10)] == [False, False, True]
    observation = observe(
        probe=CLEAN_PROBE,
        retry_state=history.get_retry_state(100),
        is_failing_repeatedly=history.is_failing_repeatedly,
    )
    assert isinstance(decide_action(observation, POLICY), decisions.Start)
    decision = decide_action(replace(observation, idle_seconds=1801), POLICY)
    assert decision == decisions.End(75, "Gave up after 1800 s of waiting: cause")
    history.record_commit()
    assert history.is_progress(5)


def test_job_that_rolls_back_at_the_same_step_each_time_ends(harness, etcd):
    harness.write_job(commit={"interval_steps": 12})
    harness.add_step_delay()
    harness.faults.add_rule("error", "cluster.step", "report_corruption", step=3, is_repeated=True)
    agent = harness.start_agent("a", etcd, 1, "--wait-timeout", 30)
    assert "injected corruption" in " ".join(agent.wait_for_exit(75).stderr.split())


def test_silent_host_is_not_awaited_past_the_deadline():
    generation = GenerationView(IDS, replay_seconds=50, deadline_seconds=600)
    silent = {"b": {"heartbeat_age_seconds": 10.0, "is_port_open": True}}
    decision = decide_action(observe(changes=silent, generation=generation), POLICY)
    assert not isinstance(decision, decisions.Pause)
    generation = replace(generation, deadline_seconds=3)
    decision = decide_action(observe(changes=silent, generation=generation), POLICY)
    assert isinstance(decision, decisions.Pause)


def test_commit_url_that_does_not_answer_is_named(harness, etcd):
    url = str(harness.directory / "url")
    harness.write_job(commit={"interval_steps": 4, "url": url})
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    harness.faults.add_rule("hang", "commit.create", "block", path="/url/", after_rule="step")
    agent = harness.start_agent("a", etcd, 1, "--host-timeout", 6)
    harness.wait_for_event("waiting", lambda event: url in event["reason"])
    wait_until(lambda: url in read_status(harness, "a")["waiting_for"], "the cause in the status")
    harness.faults.release("hang")
    harness.check_result(agent)
