"""Broadcast, probes, backoff, commit intervals and deadlines."""

import collections
import datetime
import types

import pytest

from shardembed.cluster.common import commit_interval
from shardembed.cluster.common.commit_interval import DurationStatistics
from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.common.messages import Envelope, Export, Failure, Heartbeat
from shardembed.cluster.common.rpc import BROADCAST_FANOUT, ControlRpcClient
from shardembed.cluster.coordinator.agent_registry import MAX_PROBE_TARGET_COUNT, AgentRegistry
from shardembed.config.deadline import parse_deadline
from shardembed.errors import InvalidJobError, PeerError


class InMemoryNetwork:
    """Delivers RPCs by calling their handlers, and counts the calls of each host."""

    def __init__(self, host_count):
        self.handlers, self.blocked_pairs = {}, set()
        self.calls = collections.defaultdict(list)
        self.control_clients = {
            address: self._create_control_rpc(address) for address in map(str, range(host_count))
        }

    def _create_control_rpc(self, source):
        def register_method(name, handler):
            self.handlers[source, name] = handler

        def call(target, name, header, payload, timeout):
            self.calls[source].append(name)
            if (source, target) in self.blocked_pairs:
                raise PeerError("timeout")
            return self.handlers[target, name](header, memoryview(payload))

        endpoint = types.SimpleNamespace(register_method=register_method, call=call)
        return ControlRpcClient(endpoint, endpoint)


def create_heartbeat(address, **fields):
    member = MemberRecord(address, address, f"disk-{address}", address)
    return Heartbeat(member=member, worker_count=1, **fields)


def test_command_reaches_1000_hosts_with_a_bounded_fanout():
    network, received = InMemoryNetwork(1000), []
    for address, control_rpc in network.control_clients.items():
        control_rpc.register_command_handler(
            lambda *message, address=address: received.append((address, *message)), 1
        )
    addresses = tuple(network.control_clients)
    network.control_clients["500"].broadcast_command(Envelope("id", addresses), Export("out"), 1)
    assert sorted(received) == sorted((address, "id", Export("out")) for address in addresses)
    assert max(map(len, network.calls.values())) <= 2 * BROADCAST_FANOUT


def test_probes_of_1000_hosts_are_bounded_and_include_reported_pairs():
    network = InMemoryNetwork(1000)
    registry = AgentRegistry(
        types.SimpleNamespace(get_time=lambda: 0.0), network.control_clients["0"]
    )
    for address in network.control_clients:
        registry.record_heartbeat(create_heartbeat(address))
    network.blocked_pairs |= {("700", "30"), ("0", "999")}
    failure = Failure(kind="peer", message="timeout", peer_address="700")
    registry.record_heartbeat(create_heartbeat("30", failure=failure))
    result = registry.probe_agents(list(network.control_clients), 1)
    assert ("700", "30") in result.broken_pairs
    assert result.failed_ids == {"999"}
    assert all(
        calls.count("cluster.ping") <= MAX_PROBE_TARGET_COUNT for calls in network.calls.values()
    )


def test_backoff_doubles_and_is_bounded():
    clock = types.SimpleNamespace(get_time=lambda: clock.time, time=0.0)
    registry = AgentRegistry(clock, None)
    registry.record_heartbeat(create_heartbeat("a"))
    durations = []
    for _ in range(8):
        start_time = clock.time
        registry.count_failure("a", tolerated_failure_count=1)
        while registry.build_views(())[0].is_backing_off:
            clock.time += 1
        durations.append(clock.time - start_time)
    assert durations == [0, 1, 2, 4, 8, 16, 30, 30]


@pytest.mark.parametrize(("cost_seconds", "expected"), [(0.01, 10), (2, 50), (100, 600)])
@pytest.mark.parametrize("interval_seconds", [10, 600])
def test_interval_converges_to_the_shortest_that_costs_under_5_percent(
    interval_seconds, cost_seconds, expected
):
    for _ in range(20):
        interval_seconds = commit_interval.adapt_interval(interval_seconds, cost_seconds)
    assert interval_seconds == pytest.approx(expected)


def test_commit_cost_includes_slower_steps_but_not_noise():
    def collect(durations):
        statistics = DurationStatistics()
        for seconds in durations:
            statistics.add(seconds)
        return statistics

    idle = collect([0.09, 0.11] * 50)
    estimate = commit_interval.estimate_commit_cost
    assert estimate(collect([0.12] * 100), idle, 0.1) == pytest.approx(2, rel=0.1)
    assert estimate(collect([0.101] * 100), idle, 0.05) == 0.05


def test_deadline_formats():
    now = datetime.datetime(2030, 1, 31, 22, tzinfo=datetime.UTC)
    for text in ("2030-02-01T06:00:00Z", "2030-02-01 07:00+01:00", "06:00Z", "07:00:00+01:00"):
        assert parse_deadline(text, now) == now.timestamp() + 8 * 3600
    with pytest.raises(InvalidJobError, match=r"training\.deadline"):
        parse_deadline("tomorrow", now)
