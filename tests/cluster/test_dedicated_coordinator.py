"""The coordinator of a large cluster, on few hosts: no shards, relays and a planner process."""

import pytest


def start_agents(harness, etcd, names, coordinator_host_count):
    harness.write_job(300)
    harness.add_step_delay()
    harness.faults.add_rule(
        "large", "cluster.control_loop", "use_large_cluster_paths", is_repeated=True
    )
    options = ("--coordinator-hosts", coordinator_host_count, "--host-timeout", 4)
    return {name: harness.start_agent(name, etcd, len(names), *options) for name in names}


def wait_for_members(harness, previous_generation):
    """Return the next generation that commits a step, and the names of its members."""
    start = harness.wait_for_event(
        "training_started", lambda event: event["generation"] > previous_generation
    )
    harness.wait_for_event("step_committed", lambda event: event["step"] > start["step"])
    starts = harness.read_events("training_started", generation=start["generation"])
    return start["generation"], {event["host"] for event in starts}


def finish_job(harness, agents):
    harness.faults.release("delay")
    summaries = [harness.check_result(agent) for agent in agents.values()]
    return summaries[0]


def test_coordinator_is_replaced_by_its_standby_and_then_by_a_member(harness, etcd):
    agents = start_agents(harness, etcd, "abcdef", 2)
    generation, members = wait_for_members(harness, 0)
    agents.pop(harness.get_coordinator_name()).kill()
    (standby,) = agents.keys() - members
    generation, next_members = wait_for_members(harness, generation)
    assert (harness.get_coordinator_name(), next_members) == (standby, members)
    agents.pop(standby).kill()
    _, next_members = wait_for_members(harness, generation)
    assert members - next_members == {harness.get_coordinator_name()}
    assert finish_job(harness, agents)["recovery_count"] == 2


@pytest.mark.parametrize(
    ("point", "action", "is_repeated"),
    [("cluster.relay", "block", True), ("cluster.plan_search", "kill", False)],
)
def test_hung_relay_or_killed_planner_causes_no_recovery(harness, etcd, point, action, is_repeated):
    harness.faults.add_rule("fault", point, action, is_repeated=is_repeated)
    agents = start_agents(harness, etcd, "abcde", 1)
    harness.wait_for_fault("fault")
    harness.wait_for_event("step_committed", step=12)  # Later than the host timeout.
    assert finish_job(harness, agents)["recovery_count"] == 0
