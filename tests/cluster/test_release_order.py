"""A leaving agent that reaches the coordinator only through others gets its release first."""

from dataclasses import replace

import pytest

from shardembed.replication.state import DecommissionState
from tests.cluster.test_decisions import list_released, observe_leaving
from tests.cluster.test_member_choice import build_heartbeat, build_registry


@pytest.mark.parametrize(
    ("changes", "expected_names"),
    [
        ({}, "e"),
        ({"is_registered": False}, "cde"),  # It has exited.
        ({"heartbeat_age_seconds": 100.0}, "cd"),  # It was killed.
    ],
)
def test_intermediaries_are_released_after_an_agent_with_a_detour(changes, expected_names):
    registry, _ = build_registry("")
    registry.record_heartbeat(build_heartbeat("e", has_detour=True), 0.0)
    (view,) = registry.build_views("e", {}, 0.0)
    finished = DecommissionState(frozenset("cde"), frozenset("ab"))
    observation = observe_leaving("cde", decommission=finished)
    *others, last = observation.agents
    agents = (*others, replace(last, has_detour=view.has_detour, **changes))
    assert list_released(replace(observation, agents=agents)) == expected_names
