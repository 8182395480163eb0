"""SIGTERM while an outage of `commit.url` blocks the commit of the finished steps."""

import re
from dataclasses import replace

import pytest

from shardembed.cluster.coordinator import decisions
from shardembed.cluster.coordinator.observation import RetryState
from shardembed.cluster.coordinator.rules.action import decide_action
from shardembed.cluster.coordinator.rules.leaving import select_released_ids
from shardembed.launcher.control import read_directory_status
from shardembed.replication.state import DecommissionState
from tests.cluster.test_decisions import CLEAN_PROBE, IDS, POLICY, add_removable_ids, observe
from tests.cluster.test_preemption import send_notice
from tests.support.clusters import wait_until

URL_POLICY = replace(POLICY, has_shared_storage=True)
FINISHED = DecommissionState(frozenset("d"), frozenset("abc"))


def observe_outage(leaving_ids, seconds=1.0, is_expendable=True, is_retry_due=True, **fields):
    leaving = {"is_leaving": True, "leaving_seconds": seconds, "is_disk_expendable": is_expendable}
    return observe(
        changes=dict.fromkeys(leaving_ids, leaving),
        probe=CLEAN_PROBE,
        uncommitted_ids=IDS,
        retry_state=RetryState("commit.url is down", None, frozenset(IDS), 2, is_retry_due),
        **fields,
    )


@pytest.mark.parametrize("leaving_ids", ["abcd", "d", "a"])
def test_members_retry_the_commit_of_their_finished_steps(leaving_ids):
    assert decide_action(observe_outage(leaving_ids), URL_POLICY) == decisions.Start(IDS, False)


def test_last_copies_are_handed_over_before_the_retry():
    decision = decide_action(observe_outage("d", is_expendable=False), URL_POLICY)
    assert decision == decisions.Decommission()
    for decommission in (FINISHED, replace(FINISHED, error_message="commit.url is down")):
        observation = observe_outage("d", is_expendable=False, decommission=decommission)
        assert decide_action(observation, URL_POLICY) == decisions.Start(IDS, False)


@pytest.mark.parametrize(("seconds", "expected_ids"), [(119, set()), (121, {"d"})])
def test_member_is_released_only_after_the_retries(seconds, expected_ids):
    observation = observe_outage("d", seconds, is_retry_due=False, decommission=FINISHED)
    decision = decide_action(observation, URL_POLICY)
    assert select_released_ids(add_removable_ids(observation), URL_POLICY, decision) == expected_ids


@pytest.mark.parametrize("is_readable", [True, False])
def test_signal_to_one_member_replays_no_step(harness, etcd, is_readable):
    harness.write_job(300, commit={"interval_steps": 1000, "url": str(harness.directory / "url")})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=3)
    points = ["commit.create"] if is_readable else ["commit.create", "commit.read"]
    for point in points:
        harness.faults.add_rule(
            point, point, "fail_io", path="/url/", after_rule="step", is_repeated=True
        )
    agents = [harness.start_agent(name, etcd, 2) for name in "ab"]
    harness.wait_for_fault("step")
    agents[1].process.terminate()
    wait_until(lambda: harness.read_events("phase_started", phase="planning")[5:], "the retries")
    assert agents[1].process.poll() is None
    for point in points:
        harness.faults.release(point)
    assert agents[1].get_summary(75)["committed_step"] >= 3
    harness.faults.release("delay")
    harness.check_result(agents[0])
    assert harness.read_events("training_started")[-1]["step"] >= 3


def test_signal_to_two_members_replays_no_step_while_the_url_hangs(harness, etcd):
    url = harness.directory / "url"
    harness.write_job(300, commit={"interval_steps": 1000, "url": str(url)})
    harness.add_step_delay()
    harness.faults.add_rule("step", "cluster.step", "delay", step=8)
    points = ["commit.create", "commit.read"]
    for point in points:
        harness.faults.add_rule(
            point, point, "block", path="/url/", after_rule="step", is_repeated=True
        )
    agents = {name: harness.start_agent(name, etcd, 3, "--host-timeout", 4) for name in "abc"}
    harness.wait_for_fault("step")
    leaving = send_notice(agents, "bc")
    directory = harness.state_directory / "a"
    wait_until(
        lambda: re.search(f"signal.*{url.name}\\)", read_directory_status(directory).waiting_for),
        "a status that names the signal and commit.url",
    )
    hand_over_time = harness.wait_for_event("files_handed_over")["time"]
    harness.wait_for_event("phase_started", lambda event: event["time"] > hand_over_time)
    for point in points:
        harness.faults.release(point)
    assert all(agent.get_summary(75)["committed_step"] >= 8 for agent in leaving.values())
    harness.faults.release("delay")
    harness.check_result(agents["a"])
    assert harness.read_events("training_started")[-1]["step"] >= 8
