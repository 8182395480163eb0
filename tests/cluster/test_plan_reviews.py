"""A running job changes its plan after a review."""


def start_agents(harness, etcd, *actions):
    harness.write_job(60)
    harness.add_step_delay()
    for action in actions:
        harness.faults.add_rule(action, "cluster.control_loop", action, is_repeated=True)
    return [harness.start_agent(name, etcd, 3) for name in "abc"]


def finish_job(harness, agents):
    """Return the control route of each generation."""
    harness.faults.release("delay")
    assert [harness.check_result(agent)["recovery_count"] for agent in agents] == [0] * 3
    return [event["control_route"] for event in harness.read_events("plan_chosen")]


def test_a_trial_and_the_return_from_it_keep_the_digest(harness, etcd):
    agents = start_agents(harness, etcd, "try_grid_route")
    harness.wait_for_event("training_started", generation=3)
    assert finish_job(harness, agents) == ["host", "grid", "host"]
    assert [event["is_changed"] for event in harness.read_events("plan_reviewed")] == [True] * 2
    events = harness.read_events("shards_restored")  # Another route moves no shard.
    assert [event["is_resumed"] for event in events] == [False] * 3 + [True] * 6
