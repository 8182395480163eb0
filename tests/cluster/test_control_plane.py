"""Broadcast, probes, backoff, heartbeat relays and deadlines."""

import collections
import datetime
import itertools
import types

import pytest

from shardembed.cluster.agent.heartbeat_relay import HeartbeatRelay
from shardembed.cluster.common.job_metadata import GenerationRecord, MemberRecord
from shardembed.cluster.common.messages import (
    CommandHeader,
    Export,
    Failure,
    Heartbeat,
    HeartbeatResponse,
)
from shardembed.cluster.common.rpc import BROADCAST_FANOUT
from shardembed.cluster.coordinator.hosts.agent_registry import AgentRegistry
from shardembed.cluster.coordinator.hosts.probes import MAX_PROBE_TARGET_COUNT, probe_agents
from shardembed.cluster.coordinator.hosts.responses import assign_relays
from shardembed.config.deadline import parse_deadline
from shardembed.errors import InvalidJobError, PeerError
from tests.support.control_network import InMemoryNetwork


def create_heartbeat(address, **fields):
    member = MemberRecord(address, address, f"disk-{address}", address)
    return Heartbeat(member=member, worker_count=1, **fields)


@pytest.mark.parametrize("broken_pairs", [set(), {("500", "0"), ("1", "17"), ("17", "273")}])
def test_command_reaches_1000_hosts_once_with_a_bounded_fanout(broken_pairs):
    network, received = InMemoryNetwork(1000), []
    network.blocked_pairs |= broken_pairs
    for address, control_rpc in network.control_clients.items():
        control_rpc.register_command_handler(
            lambda *message, address=address: received.append((address, *message)), 60
        )
    addresses = tuple(network.control_clients)
    network.control_clients["500"].broadcast_command(
        CommandHeader("id", addresses), Export("out", "location"), 60
    )
    assert sorted(received) == sorted(
        (address, "id", Export("out", "location")) for address in addresses
    )
    assert max(map(len, network.destinations.values())) <= 2 * BROADCAST_FANOUT
    assert network.dropped_pairs == broken_pairs


def probe_network(network, suspected_addresses, *options):
    ids_by_address = {address: address for address in network.control_clients}
    control_rpc = network.control_clients["0"]
    return probe_agents(control_rpc, ids_by_address, suspected_addresses, 60, *options)


def test_probes_of_1000_hosts_are_bounded_and_include_reported_pairs():
    network = InMemoryNetwork(1000, is_silent=False)
    registry = AgentRegistry(types.SimpleNamespace(get_time=lambda: 0.0))
    for address in network.control_clients:
        registry.record_heartbeat(create_heartbeat(address), 0)
    network.blocked_pairs |= {("700", "30"), *((a, "999") for a in network.control_clients)}
    failure = Failure(kind="peer", message="timeout", peer_address="700")
    registry.record_heartbeat(create_heartbeat("30", failure=failure), 0)
    result = probe_network(network, registry.suspected_addresses, {("700", "30")})
    assert ("700", "30") in result.broken_pairs
    assert result.failed_ids == {"999"}
    assert max(network.ping_counts.values()) <= 54  # The most targets of one host in this grid.
    assert sum(network.ping_counts.values()) <= 1000 * 1.1 * MAX_PROBE_TARGET_COUNT


def test_grid_is_probed_again_without_excluded_hosts_and_never_all_pairs():
    network = InMemoryNetwork(400, is_silent=False)
    # Hosts 100 and 221 share a column only after host 150 has been excluded.
    links = {frozenset(pair) for pair in [("150", "30"), ("150", "50"), ("100", "221")]}
    unused_link = frozenset(("5", "252"))
    for link in (*links, unused_link):
        network.blocked_pairs.update(itertools.permutations(link))
    result = probe_network(network, {}, (), False)
    assert set(map(frozenset, result.broken_pairs)) == links
    assert max(network.ping_counts.values()) < 400 / 3


@pytest.mark.parametrize(("host_count", "suspected"), [(100, {}), (260, {"3": {"53"}}), (260, {})])
def test_one_probe_finds_all_broken_links(host_count, suspected):
    network = InMemoryNetwork(host_count, is_silent=False)
    links = {frozenset(pair) for pair in [("1", "2"), ("3", "53"), ("99", "7")]}
    network.blocked_pairs |= {pair for link in links for pair in itertools.permutations(link)}
    result = probe_network(network, suspected)
    assert (set(map(frozenset, result.broken_pairs)), result.failed_ids) == (links, set())


def test_backoff_doubles_and_is_bounded():
    clock = types.SimpleNamespace(get_time=lambda: clock.time, time=0.0)
    registry = AgentRegistry(clock)
    registry.record_heartbeat(create_heartbeat("a"), 0)
    durations = []
    for _ in range(8):
        start_time = clock.time
        registry.count_failure("a", tolerated_failure_count=1)
        while registry.build_views((), {}, clock.time)[0].is_backing_off:
            clock.time += 1
        durations.append(clock.time - start_time)
    assert durations == [0, 1, 2, 4, 8, 16, 30, 30]


def test_heartbeat_tree_of_1000_hosts_has_a_bounded_fanin():
    generation = GenerationRecord(1, "nonce", 999, 0)
    heartbeats = [create_heartbeat(str(index), generation=generation) for index in range(1000)]
    relays = assign_relays(heartbeats, "0")
    assert not set(relays.values()) & {"0", *relays}
    assert max(1000 - len(relays), *collections.Counter(relays.values()).values()) <= 34


def test_relay_reports_the_age_of_heartbeats_and_serves_no_stale_response():
    clock = types.SimpleNamespace(get_time=lambda: clock.time, time=0.0)
    relay, response, heartbeat = (
        HeartbeatRelay(clock),
        HeartbeatResponse(status=None),
        create_heartbeat("a"),
    )
    relay.set_response("coordinator", response, 1)
    assert relay.handle_heartbeat("coordinator", heartbeat) == response
    with pytest.raises(PeerError):
        relay.handle_heartbeat("successor", heartbeat)
    clock.time = 2
    with pytest.raises(PeerError):
        relay.handle_heartbeat("coordinator", heartbeat)
    assert relay.take_heartbeats() == [(heartbeat, 2)]
    assert relay.take_heartbeats() == []


def test_late_relayed_heartbeat_does_not_replace_a_newer_one():
    registry = AgentRegistry(None)
    registry.record_heartbeat(create_heartbeat("a", sequence=2, is_leaving=True), 1)
    assert not registry.record_heartbeat(create_heartbeat("a", sequence=1), 0)
    assert registry.get_heartbeat("a").is_leaving


def test_deadline_formats():
    now = datetime.datetime(2030, 1, 31, 22, tzinfo=datetime.UTC)
    for text in ("2030-02-01T06:00:00Z", "2030-02-01 07:00+01:00", "06:00Z", "07:00:00+01:00"):
        assert parse_deadline(text, now) == now.timestamp() + 8 * 3600
    with pytest.raises(InvalidJobError, match=r"training\.deadline"):
        parse_deadline("tomorrow", now)


def test_live_state_is_assumed_although_the_other_heartbeats_precede_the_fault():
    registry, generation = (
        AgentRegistry(types.SimpleNamespace()),
        GenerationRecord(1, "nonce", 2, 0),
    )
    registry.record_heartbeat(create_heartbeat("a", generation=generation, host_index=1), 0)
    registry.record_heartbeat(create_heartbeat("b", generation=generation), 0)
    assert registry.list_live_ids() == ()
    heartbeat = create_heartbeat("b", generation=generation, has_live_state=True, sequence=1)
    registry.record_heartbeat(heartbeat, 0)
    assert registry.list_live_ids() == ("b", "a")
