"""Survivors seed and decode rows with the default timeouts, while they serve each other."""

import shutil

from shardembed.cluster.common.settings import DEFAULT_TIMEOUTS
from tests.support.clusters import HIGH_PRIORITY_PREFIX

TABLES = [
    {"name": name, "num_embeddings": 3_000_000, "embedding_dim": 128, "weight_dtype": "block16"}
    for name in ("user", "item")
]


def test_no_survivor_is_declared_lost_during_a_restore_from_stripes(harness, etcd):
    harness.write_job(12, tables=TABLES, max_bag_length=2000)
    harness.add_step_barrier(10)
    options = ("--host-timeout", DEFAULT_TIMEOUTS.host_seconds)
    agents = {
        name: harness.start_agent(name, etcd, 6, *options, command_prefix=HIGH_PRIORITY_PREFIX)
        for name in "abcdef"
    }
    harness.wait_for_event("step_committed", step=8)
    harness.wait_for_fault("barrier")
    lost_names = sorted(agents.keys() - {harness.get_coordinator_name()})[:2]
    for name in lost_names:
        agents.pop(name).kill()
        shutil.rmtree(harness.state_directory / name)
    harness.faults.release("barrier")
    for agent in agents.values():
        harness.check_result(agent)
    last_start = harness.read_events("training_started")[-1]
    assert (last_start["host_count"], last_start["step"]) == (4, 8)
    reasons = {event["reason"] for event in harness.read_events("training_paused")}
    assert not [each for each in reasons for name in agents if f"no heartbeat from {name}" in each]
    assert len(harness.read_events("coordinator_elected")) == 1
