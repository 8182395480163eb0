"""Agents of one job with different values of `--host-timeout`."""

from dataclasses import replace
from unittest.mock import Mock

import pytest

from shardembed.cluster.agent.heartbeat_client import HeartbeatClient
from shardembed.cluster.common.settings import Timeouts
from shardembed.cluster.coordinator.observation import select_connected
from tests.cluster.test_decisions import POLICY, observe


@pytest.mark.parametrize("host_seconds", [4, 60, 120, 3600])
def test_agent_with_a_longer_timeout_stays_connected_between_its_heartbeats(host_seconds):
    interval_seconds = Timeouts(host_seconds=host_seconds).get_heartbeat_interval(4)
    observation = observe(changes={"b": {"heartbeat_age_seconds": 3 * interval_seconds}})
    assert select_connected(observation, POLICY) == list(observation.agents)


def test_agent_stays_connected_to_a_coordinator_with_a_timeout_below_its_interval():
    policy = replace(POLICY, timeouts=Timeouts(host_seconds=0.5))
    client = Mock(heartbeat_response=None)
    client._host.settings = Mock(timeouts=Timeouts(host_seconds=120), min_host_count=4)
    client._relay.take_heartbeats.return_value = []
    client._send_heartbeat.return_value = Mock(
        has_relays=False, max_interval_seconds=2 * policy.timeouts.get_heartbeat_interval(4)
    )
    due = client._heartbeat_due
    due.wait.side_effect = lambda _: setattr(client, "_heartbeat_due", None)
    HeartbeatClient._send_heartbeats(client, Mock(), due)
    (interval_seconds,) = due.wait.call_args.args
    observation = observe(changes={"b": {"heartbeat_age_seconds": 3 * interval_seconds}})
    assert select_connected(observation, policy) == list(observation.agents)
