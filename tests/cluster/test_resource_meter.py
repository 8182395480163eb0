"""The rates of a host's connections."""

from types import SimpleNamespace

import pytest

from shardembed.cluster.agent import resource_meter
from shardembed.transport.send_counters import SendCounters

IDLE, HEALTHY, STALLED = (0, 0, 0, 0), (0.5, 10**7, 200, 0), (1.0, 0, 0, 0)


def measure_connections(monkeypatch, increases, agent_bytes=0):
    """Return the usage after one second in which the counters rose by `increases`."""
    clock = SimpleNamespace(monotonic=iter([0.0, 1.0]).__next__, process_time=lambda: 0.0)
    monkeypatch.setattr(resource_meter, "time", clock)
    samples = iter([[IDLE] * len(increases), increases])
    mesh = SimpleNamespace(
        read_send_counters=lambda _: {i: SendCounters(*x) for i, x in enumerate(next(samples))},
        get_descriptors=lambda: increases,
    )
    monkeypatch.setattr(resource_meter, "Stream", SimpleNamespace(total_bytes=0))
    meter = resource_meter.ResourceMeter(mesh, 1)
    resource_meter.Stream.total_bytes += agent_bytes
    return meter.measure_usage(0.0)


@pytest.mark.parametrize(("agent_bytes", "is_transfer"), [(2 * 10**6, False), (4 * 10**6, True)])
def test_a_transfer_has_a_tenth_of_the_bytes_of_the_steps(monkeypatch, agent_bytes, is_transfer):
    assert measure_connections(monkeypatch, [HEALTHY] * 3, agent_bytes).has_transfers == is_transfer


def test_idle_connections_are_not_slow(monkeypatch):
    usage = measure_connections(monkeypatch, [IDLE, HEALTHY, IDLE, IDLE, HEALTHY])
    assert usage.median_bytes_per_second == usage.slowest_bytes_per_second == pytest.approx(2e7)
    assert (usage.peers, usage.peer_count, usage.connection_count) == ((1, 4), 2, 2)


def test_a_stalled_connection_is_the_slowest(monkeypatch):
    usage = measure_connections(monkeypatch, [IDLE, HEALTHY, STALLED, HEALTHY])
    assert (usage.slowest_peer, usage.slowest_bytes_per_second) == (2, 0)


def test_a_host_that_sends_nothing_has_no_busy_link(monkeypatch):
    assert measure_connections(monkeypatch, [IDLE] * 3).link_fraction == 0


def test_connections_that_carry_only_summaries_have_no_rate(monkeypatch):
    """As measured on a host of an incomplete grid row. Their busy time is the round trip's."""
    summaries, vectors = (0.04, 660, 9, 1), (0.11, 14000, 9, 0)
    usage = measure_connections(monkeypatch, [summaries] * 4 + [vectors] * 3)
    assert usage.median_bytes_per_second == usage.slowest_bytes_per_second == 14000 / 0.11
    assert measure_connections(monkeypatch, [summaries] * 4).connection_count == 4
