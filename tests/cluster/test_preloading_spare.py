"""The choice between spares, after one of them has begun to preload."""

from types import SimpleNamespace

import pytest

from shardembed.cluster.common.job_metadata import JobState
from shardembed.cluster.coordinator.decision_executor import DecisionExecutor
from shardembed.cluster.coordinator.decisions import Preload
from shardembed.cluster.coordinator.observation import Policy
from shardembed.cluster.coordinator.rules.members import select_members
from shardembed.cluster.coordinator.state import CoordinatorState
from shardembed.cluster.coordinator.store_watcher import StoreSnapshot
from tests.cluster.test_member_choice import build_heartbeat, build_registry


@pytest.mark.parametrize(("preloads", "expected"), [(True, "abcd"), (False, "abce")])
def test_steal_time_of_a_preload_does_not_select_an_idle_spare(preloads, expected):
    registry, _ = build_registry("")
    state, policy = CoordinatorState(registry, 0.0, 0.0), Policy(max_host_count=4)
    state.snapshot = StoreSnapshot(JobState(None, None, None, None, {}), frozenset("abcde"))
    state.committed_disk_ids = ("a", "b", "c", "lost")
    if preloads:
        state.monitor = SimpleNamespace(advance_preload=lambda agent_ids: None)
        executor = DecisionExecutor(SimpleNamespace(host=None, state=state), None)
        executor.apply_decision(Preload(tuple("abcd")), (), policy)
        state.monitor = None  # The silent member is declared lost.
    for name in "abcde":
        seconds = 2.0 if name == "d" else 1.0
        heartbeat = build_heartbeat(name, fingerprint="job", cpu_probe_seconds=seconds)
        registry.record_heartbeat(heartbeat, 0.0)
    observation = state.observe_cluster("a", 0.0)
    assert select_members(observation, policy, observation.agents) == tuple(expected)
