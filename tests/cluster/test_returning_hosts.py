"""Members that are suspended or restarted, in a job whose shards are expensive to move."""

import json
import signal

import pytest

from tests.support.clusters import wait_until

OPTIONS = ("--host-timeout", 4, "--max-hosts", 4)


def start_job(harness, etcd, names):
    harness.write_job(300)
    harness.add_step_delay()
    harness.faults.add_rule(
        "cost", "cluster.control_loop", "predict_slow_transfers", is_repeated=True
    )
    agents = {name: harness.start_agent(name, etcd, 4, *OPTIONS) for name in names}
    harness.wait_for_event("step_committed", step=4)
    return agents


def get_host_indices(harness):
    generation = harness.read_events("training_started")[-1]["generation"]
    events = harness.read_events("training_started", generation=generation)
    return {event["host"]: event["host_index"] for event in events}


def choose_member(harness):
    return min(get_host_indices(harness).keys() - {harness.get_coordinator_name()})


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
    harness.wait_for_event("shards_preloaded", host=spare)  # Later than the host timeout.
    assert not harness.read_events("training_paused")
    if is_resumed:
        agents[name].process.send_signal(signal.SIGCONT)
    else:
        agents.pop(name).kill()
        indices[spare] = indices.pop(name)
    assert finish_job(harness, agents)["recovery_count"] == (not is_resumed)
    assert get_host_indices(harness) == indices


def test_successor_waits_for_a_suspended_coordinator_and_continues_its_generation(harness, etcd):
    agents = start_job(harness, etcd, "abcd")
    harness.wait_for_event("step_committed", step=8)
    name = harness.get_coordinator_name()
    agents[name].process.send_signal(signal.SIGSTOP)
    waiting = harness.wait_for_event("waiting", lambda e: "running generation" in e["reason"])
    status_path = harness.state_directory / waiting["host"] / "status.json"
    wait_until(
        lambda: json.loads(status_path.read_text())["time"] > waiting["time"] + 9,
        "more than two host timeouts",
    )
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
