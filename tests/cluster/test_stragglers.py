"""A running cluster moves work away from a degraded host, and still reaches the reference."""

import pytest

from tests.support.clusters import HIGH_PRIORITY_PREFIX


def get_faulty_host(harness):
    pid = harness.wait_for_fault("slow")
    events = harness.read_events("worker_started") + harness.read_events("agent_started")
    return next(event["host"] for event in events if event["pid"] == pid)


def wait_for_next_members(harness, resource):
    """Return the hosts of the generation after the faulty host's penalty."""
    penalty = harness.wait_for_event("straggler_found", lambda event: event["expiry_time"])
    assert (penalty["name"], penalty["resource"]) == (get_faulty_host(harness), resource)
    start = harness.wait_for_event("training_started", lambda e: e["time"] > penalty["time"])
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    starts = harness.read_events("training_started", generation=start["generation"])
    return {event["host"] for event in starts}


def test_a_slow_cpu_gets_no_micro_batches_while_its_host_is_needed(harness):
    harness.write_job(300, commit={"interval_steps": 50})
    harness.faults.add_rule("slow", "worker.gradients", "delay", is_repeated="process")
    command = harness.start_train(3, command_prefix=HIGH_PRIORITY_PREFIX)
    assert len(wait_for_next_members(harness, "cpu")) == 3
    summary = harness.check_result(command)
    assert summary["recovery_count"] == 0
    assert summary["step_seconds_p50"] < 0.5  # The delay of one micro-batch.


@pytest.mark.parametrize("member_count", [3, 4])
def test_a_slow_disk_is_replaced_by_the_spare_or_removed(harness, etcd, member_count):
    harness.write_job(160)
    # Only members write this often.
    harness.faults.add_rule("slow", "commit.write", "delay", skip_count=20, is_repeated="process")
    agents = [
        harness.start_agent(name, etcd, member_count, "--max-hosts", member_count)
        for name in "abcd"
    ]
    assert wait_for_next_members(harness, "disk") == set("abcd") - {get_faulty_host(harness)}
    for agent in agents:
        harness.check_result(agent)


def test_the_spare_loads_the_shards_of_a_slow_cpu_before_training_stops(harness, etcd):
    harness.write_job(300, commit={"interval_steps": 10})
    harness.faults.add_rule("slow", "worker.gradients", "delay", is_repeated="process")
    agents = [harness.start_agent(name, etcd, 3, "--max-hosts", 3) for name in "abcd"]
    assert wait_for_next_members(harness, "cpu") == set("abcd") - {get_faulty_host(harness)}
    stop_time = harness.read_events("stop_requested")[0]["time"]
    assert harness.read_events("shards_preloaded")[0]["time"] < stop_time
    for agent in agents:
        assert harness.check_result(agent)["recovery_count"] == 0
