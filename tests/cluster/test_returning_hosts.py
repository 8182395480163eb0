"""Members that are suspended or restarted, in a job whose shards are expensive to move."""

import json
import signal

import pytest

from tests.support.clusters import wait_until

OPTIONS = ("--host-timeout", 4, "--max-hosts", 4)


def start_job(harness, etcd, names, interval_steps=4, committed_step=4):
    harness.write_job(300, commit={"interval_steps": interval_steps})
    harness.add_step_delay()
    harness.faults.add_rule(
        "cost", "cluster.control_loop", "predict_slow_transfers", is_repeated=True
    )
    agents = {name: harness.start_agent(name, etcd, 4, *OPTIONS) for name in names}
    harness.wait_for_event("step_committed", step=committed_step)
    return agents


def get_host_indices(harness):
    generation = harness.read_events("training_started")[-1]["generation"]
    events = harness.read_events("training_started", generation=generation)
    return {event["host"]: event["host_index"] for event in events}


def choose_member(harness):
    return min(get_host_indices(harness).keys() - {harness.get_coordinator_name()})


def wait_for_status_time(harness, name, time):
    path = harness.state_directory / name / "status.json"
    wait_until(lambda: json.loads(path.read_text())["time"] > time, f"a status after {time}")


def finish_job(harness, agents):
    harness.faults.release("delay")
    summaries = [harness.check_result(agent) for agent in agents.values()]
    return summaries[0]


@pytest.mark.parametrize("is_resumed", [True, False])
def test_generation_waits_for_a_suspended_member_while_a_spare_preloads(harness, etcd, is_resumed):
    agents = start_job(harness, etcd, "abcde")
    name, indices = choose_member(harness), get_host_indices(harness)
    (spare,) = agents.keys() - indices.keys()
    agents[name].process.send_signal(signal.SIGSTOP)
    preload = harness.wait_for_event("shards_preloaded", host=spare)
    wait_for_status_time(harness, spare, preload["time"] + 4)  # Later than the host timeout.
    assert not harness.read_events("training_paused")
    if is_resumed:
        agents[name].process.send_signal(signal.SIGCONT)
    else:
        agents.pop(name).kill()
        indices[spare] = indices.pop(name)
    assert finish_job(harness, agents)["recovery_count"] == (not is_resumed)
    assert get_host_indices(harness) == indices


def test_spare_preloads_for_a_member_that_is_suspended_before_its_confirmation(harness, etcd):
    harness.faults.add_rule("views", "commit.confirmation", "block", skip_count=1)
    agents = start_job(harness, etcd, "abcde", committed_step=0)
    harness.wait_for_fault("views")
    name, indices = choose_member(harness), get_host_indices(harness)
    (spare,) = agents.keys() - indices.keys()
    agents[name].process.send_signal(signal.SIGSTOP)
    harness.faults.release("views")
    wait_until(
        lambda: harness.read_events("shards_preloaded") or harness.read_events("training_paused"),
        "the preload",
    )
    assert harness.read_events("shards_preloaded", host=spare)
    agents[name].process.send_signal(signal.SIGCONT)
    assert finish_job(harness, agents)["recovery_count"] == 0


def test_successor_waits_for_a_suspended_coordinator_and_continues_its_generation(harness, etcd):
    agents = start_job(harness, etcd, "abcd")
    harness.wait_for_event("step_committed", step=8)
    name = harness.get_coordinator_name()
    agents[name].process.send_signal(signal.SIGSTOP)
    waiting = harness.wait_for_event("waiting", lambda e: "running generation" in e["reason"])
    wait_for_status_time(harness, waiting["host"], waiting["time"] + 9)  # Two host timeouts.
    agents[name].process.send_signal(signal.SIGCONT)
    assert finish_job(harness, agents)["recovery_count"] == 0
    assert not harness.read_events("training_paused")


def test_restarted_member_ends_the_recovery_without_it_and_keeps_its_index(harness, etcd):
    harness.faults.add_rule("restore", "cluster.command", "block", command="Restore", skip_count=1)
    agents = start_job(harness, etcd, "abcd")
    name, indices = choose_member(harness), get_host_indices(harness)
    agents[name].kill()
    harness.wait_for_fault("restore")
    agents[name] = harness.start_agent(name, etcd, 4, *OPTIONS)

    def has_generation_ended():
        reasons = [event["reason"] for event in harness.read_events("waiting")]
        is_waiting = any("restarted hosts" in reason for reason in reasons)
        return is_waiting or len(harness.read_events("phase_started", phase="planning")) > 2

    wait_until(has_generation_ended, "the end of the generation without the restarted host")
    harness.faults.release("restore")
    finish_job(harness, agents)
    assert {event["host_count"] for event in harness.read_events("training_started")} == {4}
    assert get_host_indices(harness) == indices


def test_return_of_a_suspended_member_cancels_the_preload_of_the_spare(harness, etcd):
    harness.faults.add_rule("preload", "cluster.preload", "block")
    harness.faults.add_rule("cancel", "cluster.preload_canceled", "delay")
    agents = start_job(harness, etcd, "abcde")
    process = agents[choose_member(harness)].process
    process.send_signal(signal.SIGSTOP)
    harness.wait_for_fault("preload")
    process.send_signal(signal.SIGCONT)
    assert harness.wait_for_fault("cancel") == harness.faults.get_pid("preload")
    harness.faults.release("preload")
    assert finish_job(harness, agents)["recovery_count"] == 0
    assert not harness.read_events("shards_preloaded")


def test_members_go_back_from_training_and_preload_while_restarted_workers_start(harness, etcd):
    rules = harness.faults
    rules.add_rule("paused", "cluster.pause", "delay")
    rules.add_rule("commit", "commit.write", "delay_commit_1", is_repeated=True)
    rules.add_rule("workers", "agent.model_described", "block", after_rule="paused")
    agents = start_job(harness, etcd, "abcd", interval_steps=300, committed_step=0)
    name, indices = choose_member(harness), get_host_indices(harness)
    agents[name].kill()
    start = harness.wait_for_event("training_started", host_count=3)
    harness.wait_for_event("first_step_finished", lambda event: event["time"] > start["time"])
    agents[name] = harness.start_agent(name, etcd, 4, *OPTIONS)
    wait_until(lambda: len(harness.read_events("shards_preloaded")) == 4, "all preloads")
    assert harness.wait_for_fault("workers") == harness.get_agent_pid(name)
    rules.release("workers")
    rules.release("commit")
    finish_job(harness, agents)
    starts = {e["generation"]: e["host_count"] for e in harness.read_events("training_started")}
    assert list(starts.values()) == [4, 3, 4] and get_host_indices(harness) == indices
    assert not harness.read_events("stop_requested")
