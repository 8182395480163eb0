"""The coordinator of a large cluster, on few hosts: no shards, relays and a planner process."""

import pytest

from tests.support.clusters import wait_until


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


def kill_coordinator(harness, agents):
    """Return the name of the successor, once it has committed a step."""
    previous_name = harness.get_coordinator_name()
    adoption_count = len(harness.read_events("generation_adopted"))
    agents.pop(previous_name).kill()
    (adoption,) = wait_until(
        lambda: harness.read_events("generation_adopted")[adoption_count:], "the adoption"
    )
    step = harness.read_events("step_committed")[-1]["step"]
    harness.wait_for_event("step_committed", lambda event: event["step"] > step)
    return adoption["host"]


def test_coordinator_is_replaced_by_its_standby_and_then_by_a_member(harness, etcd):
    agents = start_agents(harness, etcd, "abcdefg", 2)
    generation, members = wait_for_members(harness, 0)
    assert kill_coordinator(harness, agents) not in members
    coordinator_name = kill_coordinator(harness, agents)
    assert coordinator_name in members
    assert {event["generation"] for event in harness.read_events("training_started")} == {
        generation
    }
    lost_name = min(members - {coordinator_name})
    agents.pop(lost_name).kill()
    _, next_members = wait_for_members(harness, generation)
    assert members - next_members == {coordinator_name, lost_name}
    assert finish_job(harness, agents)["recovery_count"] == 1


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
