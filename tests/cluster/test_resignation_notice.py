"""The agents learn that a minority elects first before their coordinator resigns for it."""

from shardembed.cluster.coordinator.decisions import Resign, Wait
from shardembed.cluster.coordinator.observation import Policy
from shardembed.cluster.coordinator.rules.resignation import announce_resignation


def test_resignation_for_a_minority_waits_for_several_heartbeats():
    policy, resignation = Policy(), Resign("cause")
    interval_seconds = policy.timeouts.heartbeat_interval_seconds
    assert announce_resignation(resignation, 3 * interval_seconds, policy) == Wait("cause")
    assert announce_resignation(resignation, policy.timeouts.probe_seconds, policy) == resignation
