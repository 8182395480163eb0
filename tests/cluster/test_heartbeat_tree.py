"""The heartbeat tree must not multiply the calls of a coordinator that is already late."""

import collections
import random
import types

import pytest

from shardembed.cluster.agent.heartbeat_relay import (
    HeartbeatRelay,
    HeartbeatSender,
    LateCoordinatorError,
)
from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.messages import Heartbeat, HeartbeatResponse
from shardembed.cluster.coordinator.hosts.responses import assign_relays
from shardembed.errors import PeerError
from shardembed.transport.calls import decode_error, encode_error

HEARTBEATS = [
    Heartbeat(
        member=MemberRecord(name, name, f"disk-{name}", name),
        worker_count=1,
        generation=GenerationRecord(1, "nonce", 499, 0),
    )
    for name in map(str, range(500))
]
RESPONSE = HeartbeatResponse(status=None)


def count_direct_senders(relays, connected):
    return sum(beat.member.agent_id not in relays for beat in connected)


def select_heartbeats(indices):
    return [HEARTBEATS[index] for index in sorted(indices)]


@pytest.mark.parametrize("connected_count", [5, 63, 216])
def test_tree_remains_while_most_heartbeats_are_late(connected_count):
    relays = assign_relays(HEARTBEATS, "0")
    generator = random.Random(connected_count)
    for _ in range(10):
        connected = select_heartbeats(generator.sample(range(500), connected_count))
        relays = assign_relays(connected, "0", relays)
        assert count_direct_senders(relays, HEARTBEATS) < 80
    relays = assign_relays(HEARTBEATS, "0", relays)
    assert count_direct_senders(relays, HEARTBEATS) < 80
    assert not set(relays.values()) & {"0", *relays}


@pytest.mark.parametrize("seed", range(5))
def test_agents_that_arrive_in_any_order_replace_no_relay(seed):
    order, relays = random.Random(seed).sample(range(500), 500), {}
    for count in range(10, 501, 10):
        previous, relays = relays, assign_relays(select_heartbeats(order[:count]), "0", relays)
        assert set(relays.values()) >= set(previous.values())
    assert count_direct_senders(relays, HEARTBEATS) <= 2 * 22
    assert max(collections.Counter(relays.values()).values()) <= 2 * 22
    assert all(0 < int(key) - int(address) <= 2 * 22 for key, address in relays.items())


def test_agents_of_a_disconnected_relay_get_another():
    relays = assign_relays(HEARTBEATS, "0")
    lost_address = relays["250"]
    connected = [beat for beat in HEARTBEATS if beat.member.address != lost_address]
    assert lost_address not in assign_relays(connected, "0", relays).values()


class Leaf:
    """One agent, whose relay's response has expired."""

    def __init__(self, is_coordinator_late):
        clock = types.SimpleNamespace(get_time=lambda: clock.time, time=0.0)
        self.relay = HeartbeatRelay(clock, lambda: is_coordinator_late)
        self.relay.set_response("coordinator", RESPONSE, 1)
        clock.time = 2
        self.sender, self.direct_count, self.is_answered = HeartbeatSender(), 0, True

    def call_relay(self):
        try:
            return self.relay.handle_heartbeat("coordinator", HEARTBEATS[1])
        except PeerError as error:
            raise decode_error(encode_error(error)) from None

    def call_coordinator(self):
        self.direct_count += 1
        if not self.is_answered:
            raise PeerError("timeout")
        return RESPONSE

    def send_heartbeat(self):
        return self.sender.send_heartbeat(self.call_relay, self.call_coordinator)


def test_late_coordinator_gets_the_heartbeat_only_through_the_relay():
    leaf = Leaf(is_coordinator_late=True)
    with pytest.raises(LateCoordinatorError):
        leaf.send_heartbeat()
    assert leaf.direct_count == 0
    assert leaf.relay.take_heartbeats() == [(HEARTBEATS[1], 0)]


def test_relay_with_a_broken_link_is_bypassed():
    leaf = Leaf(is_coordinator_late=False)
    assert (leaf.send_heartbeat(), leaf.direct_count) == (RESPONSE, 1)


def test_late_relay_is_bypassed_while_the_coordinator_answers_directly():
    leaf = Leaf(is_coordinator_late=True)
    leaf.sender.send_heartbeat(None, leaf.call_coordinator)
    assert [leaf.send_heartbeat() for _ in range(2)] == [RESPONSE] * 2
    leaf.is_answered = False
    for _ in range(3):
        with pytest.raises(PeerError):
            leaf.send_heartbeat()
    assert leaf.direct_count == 4
