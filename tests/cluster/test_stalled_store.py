"""Leaving hosts copy their files while the metadata store renews leases but applies no update."""

from types import SimpleNamespace

import pytest

from shardembed.cluster.common.job_metadata import GenerationRecord, JobState, MemberRecord
from shardembed.cluster.common.messages import Heartbeat
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.observer import ClusterObserver
from shardembed.cluster.coordinator.rules.copies import build_cluster_event
from shardembed.cluster.coordinator.state import CoordinatorState, GenerationChanged
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from tests.cluster.test_decisions import POLICY

GENERATION = GenerationRecord(1, "nonce", 3, 0)


def build_heartbeat(name, **fields):
    member = MemberRecord(name, f"{name}:1", name, name)
    return Heartbeat(member=member, **{"worker_count": 1} | fields)


@pytest.mark.parametrize(("generation", "expected_head"), [(None, "pending"), (GENERATION, None)])
def test_decommission_gets_the_pending_head_until_a_generation_has_fenced_it(
    generation, expected_head
):
    state = CoordinatorState(AgentRegistry(None), 0.0, 0.0)
    for changed in (
        GenerationState(generation=GENERATION, proposed_head="pending"),
        GenerationState(generation=generation),
    ):
        state.last_monitor = SimpleNamespace(driver=object(), state=GenerationState())
        state.apply_event(GenerationChanged(state.last_monitor.driver, changed), 0.0)
    state.snapshot = StoreSnapshot(JobState(None, None, None, None, {"stop": 0}), frozenset())
    state.last_monitor = None
    event = build_cluster_event(state.observe_cluster("a", 0.0), POLICY, ())
    assert event.proposed_head == expected_head


@pytest.mark.parametrize(
    ("fields", "is_resigning"),
    [
        ({"can_read_store": False}, False),
        ({"can_read_store": True, "worker_count": 0}, False),
        ({"can_read_store": True}, True),
    ],
)
def test_coordinator_resigns_only_if_a_successor_can_read_the_store(fields, is_resigning):
    connected = [build_heartbeat("a"), build_heartbeat("b", **fields)]
    observer = SimpleNamespace(
        _state=SimpleNamespace(store_read_time=0.0),
        _term=SimpleNamespace(membership=SimpleNamespace(has_lease=True), tick_time=17.0),
        _host=SimpleNamespace(member=connected[0].member),
    )
    is_unreadable = ClusterObserver._is_store_unreadable(observer, POLICY, connected)
    assert is_unreadable == is_resigning
