"""Agents of one job with different values of `--host-timeout`."""

from dataclasses import replace

import pytest

from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.observation import select_connected
from tests.cluster.test_decisions import POLICY, observe


@pytest.mark.parametrize("host_seconds", [4, 60, 120, 3600])
def test_agent_with_a_longer_timeout_stays_connected_between_its_heartbeats(host_seconds):
    interval_seconds = Timeouts(host_seconds=host_seconds).get_heartbeat_interval(4)
    observation = observe(changes={"b": {"heartbeat_age_seconds": 3 * interval_seconds}})
    assert select_connected(observation, POLICY) == list(observation.agents)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An agent does not know the coordinator's timeout"
)
def test_agent_stays_connected_to_a_coordinator_with_a_timeout_below_its_interval():
    policy = replace(POLICY, timeouts=Timeouts(host_seconds=0.5))
    interval_seconds = Timeouts(host_seconds=120).get_heartbeat_interval(4)
    observation = observe(changes={"b": {"heartbeat_age_seconds": interval_seconds}})
    assert select_connected(observation, policy) == list(observation.agents)
