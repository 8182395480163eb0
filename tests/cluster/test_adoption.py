"""A successor of the coordinator continues the running generation.

See journal/design/adoption.md.
"""

import contextlib
import datetime
import os
import signal

import pytest

from shardembed.checkpoint.reader import open_commit
from shardembed.cluster.common.cluster_state import decode_cluster_state
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.metadata.etcd import EtcdStore
from tests.support.clusters import JOB_ID, wait_until

STEP_COUNT = 300
# The points of one commit at which its coordinator is lost.
COMMIT_POINTS = {
    "before the head": ("metadata.before_write", {"operation": "head", "skip_count": 2}),
    "after the head": ("metadata.after_write", {"operation": "head", "skip_count": 2}),
    "before the views": ("commit.confirmation", {"skip_count": 2}),
    "before the first commit": ("metadata.before_write", {"operation": "head"}),
}


def start_agents(harness, etcd, coordinator_host_count=2, **job_options):
    """Start three members. Each of their steps is slow until `finish_job`."""
    harness.write_job(STEP_COUNT, **job_options)
    harness.add_step_delay()
    names = "abcdef"[: 3 + coordinator_host_count]
    options = ("--coordinator-hosts", coordinator_host_count, "--host-timeout", 4)
    return {name: harness.start_agent(name, etcd, len(names), *options) for name in names}


def remove_agent(harness, agents, fault_name):
    pid = harness.wait_for_fault(fault_name)
    (name,) = (name for name in agents if harness.get_agent_pid(name) == pid)
    return agents.pop(name)


def wait_for_adopted_commit(harness):
    adoption = harness.wait_for_event("generation_adopted")
    steps = [event["step"] for event in harness.read_events("step_committed")]
    harness.wait_for_event("step_committed", lambda event: event["step"] > max(steps, default=0))
    return adoption


def finish_job(harness, agents, generation_count=1):
    harness.faults.release("delay")
    summaries = [harness.check_result(agent) for agent in agents.values()]
    generations = {event["generation"] for event in harness.read_events("training_started")}
    assert len(generations) == generation_count
    assert summaries[0]["recovery_count"] == generation_count - 1


@pytest.mark.parametrize("point_name", COMMIT_POINTS)
def test_successor_finishes_the_commit_of_a_killed_coordinator(harness, etcd, point_name):
    point, context = COMMIT_POINTS[point_name]
    harness.faults.add_rule("fault", point, "kill", **context)
    agents = start_agents(harness, etcd, plan={"relocation": True})
    remove_agent(harness, agents, "fault").kill()
    wait_for_adopted_commit(harness)
    finish_job(harness, agents)
    for name in {event["host"] for event in harness.read_events("training_started")}:
        steps = [event["step"] for event in harness.read_events("step_committed", host=name)]
        assert steps == list(range(0, STEP_COUNT + 1, 4))


@pytest.mark.parametrize("point_name", ["before the head", "after the head"])
def test_coordinator_that_wakes_in_a_commit_is_fenced(harness, etcd, point_name):
    point, context = COMMIT_POINTS[point_name]
    harness.faults.add_rule("fault", point, "pause", **context)
    agents = start_agents(harness, etcd)
    pid = harness.wait_for_fault("fault")
    wait_for_adopted_commit(harness)
    os.kill(pid, signal.SIGCONT)
    wait_for_adopted_commit(harness)
    finish_job(harness, agents)


@pytest.mark.parametrize("stage", ["fenced", "announced"])
def test_second_successor_completes_an_interrupted_adoption(harness, etcd, stage):
    point, context = COMMIT_POINTS["after the head"]
    harness.faults.add_rule("first", point, "kill", **context)
    harness.faults.add_rule("second", "cluster.adoption", "kill", stage=stage)
    agents = start_agents(harness, etcd, coordinator_host_count=3)
    for fault_name in ("first", "second"):
        remove_agent(harness, agents, fault_name).kill()
    wait_for_adopted_commit(harness)
    finish_job(harness, agents)


def test_reelected_coordinator_adopts_the_generation_of_its_successor(harness, etcd):
    agents = start_agents(harness, etcd)
    harness.wait_for_event("step_committed", step=4)
    with contextlib.closing(EtcdStore(etcd.urls)) as store:
        key = JobMetadata(store, JOB_ID).state_prefix + "coordinator"
        record, first = store.get(key).value, agents[harness.get_coordinator_name()]
        first.process.send_signal(signal.SIGSTOP)
        successor = agents.pop(wait_for_adopted_commit(harness)["host"])
        successor.kill()
        store.transact({}, {key: record})  # As if it had continued, and won the election at once.
    first.process.send_signal(signal.SIGCONT)
    wait_until(
        lambda: (
            len(harness.read_events("generation_adopted")) == 2
            or harness.read_events("training_paused")
        ),
        "the second adoption",
    )
    finish_job(harness, agents)


def test_successor_stores_the_end_reason_of_a_stop_for_the_deadline(harness, etcd):
    deadline = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=1)
    training = {"deadline": str(deadline), "stop_at_deadline": True, "deadline_reserve_seconds": 5}
    faults, point = harness.faults, "metadata.before_write"
    faults.add_rule("step", "cluster.step", "delay", step=6)
    faults.add_rule("deadline", "cluster.control_loop", "reach_deadline", after_rule="step")
    faults.add_rule("fault", point, "kill", operation="head", after_rule="deadline")
    # The successor requests its stop after it has written the manifest, before it stores the head.
    for action in ("reach_deadline", "delay"):
        faults.add_rule(action, point, action, operation="head", after_rule="fault")
    agents = start_agents(harness, etcd, training=training, commit={"interval_steps": 1000})
    remove_agent(harness, agents, "fault").kill()
    assert {agent.get_summary()["stop_reason"] for agent in agents.values()} == {"deadline"}
    with open_commit([str(harness.state_directory / name) for name in agents]) as commit:
        assert decode_cluster_state(commit.manifest).provenance.end_reason == "deadline"


def test_member_that_is_lost_during_an_adoption_causes_a_recovery(harness, etcd):
    point, context = COMMIT_POINTS["after the head"]
    harness.faults.add_rule("first", point, "kill", **context)
    harness.faults.add_rule("barrier", "cluster.adoption", "block", stage="fenced")
    agents = start_agents(harness, etcd, coordinator_host_count=3)
    remove_agent(harness, agents, "first").kill()
    harness.wait_for_fault("barrier")
    agents.pop(harness.wait_for_event("training_started", host_index=1)["host"]).kill()
    harness.faults.release("barrier")
    wait_until(lambda: len(harness.read_events("training_started")) > 3, "the next generation")
    finish_job(harness, agents, generation_count=2)
    assert not harness.read_events("generation_adopted")


def test_dedicated_coordinator_leaves_on_sigterm_without_a_pause(harness, etcd):
    agents = start_agents(harness, etcd)
    harness.wait_for_event("step_committed", step=4)
    coordinator = agents.pop(harness.get_coordinator_name())
    coordinator.process.terminate()
    coordinator.wait_for_exit(75)
    wait_for_adopted_commit(harness)
    finish_job(harness, agents)
