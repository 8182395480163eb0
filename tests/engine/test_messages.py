"""Messages between the engines of several hosts."""

import os
import random
import signal
import socket

import pytest

from shardembed.engine import task as task_module
from shardembed.errors import AbortedError, InvalidJobError, PeerError, WorkerError
from shardembed.transport import tuning
from tests.support.clusters import wait_until
from tests.support.engines import MessageGraph, start_engines


def draw_payload(generator):
    length = generator.choice([None, 0, 1, 7, 8, 100, generator.randrange(300_000)])
    return None if length is None else generator.randbytes(length)


def set_small_buffers(connection, queued_bytes):
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)


@pytest.mark.parametrize("has_small_buffers", [False, True])
@pytest.mark.parametrize("route", ["host", "grid", "direct"])
@pytest.mark.parametrize("host_count", [1, 2, 3, 5, 7, 10])
def test_overlapping_exchanges_deliver_every_payload(
    monkeypatch, host_count, route, has_small_buffers
):
    if has_small_buffers:
        monkeypatch.setattr(tuning, "limit_send_buffer", set_small_buffers)
    generator, hosts = random.Random(f"{route}{host_count}"), range(host_count)
    exchanges = [[[draw_payload(generator) for _ in hosts] for _ in hosts] for _ in range(6)]
    graphs = [MessageGraph(route) for _ in hosts]
    with start_engines(graphs, routes={route}) as (engines, _, _):
        for host in generator.sample(hosts, host_count):
            for payloads in exchanges:
                source_count = sum(row[host] is not None for row in payloads)
                graphs[host].start_exchange(engines[host], payloads[host], source_count)
        for payloads in exchanges:
            for host in hosts:
                expected = [row[host] or b"" for row in payloads]
                assert graphs[host].finish_exchange(engines[host]) == expected


@pytest.mark.parametrize("host_count", [4, 7, 9])
def test_a_grid_all_to_all_of_small_frames_takes_one_message_per_peer_and_hop(host_count):
    """The iterations reuse the slots, and with them the counters of the relays."""
    hosts, iteration_count = range(host_count), 70
    graphs = [MessageGraph("grid", is_all_to_all=True) for _ in hosts]
    with start_engines(graphs, worker_count=1, routes={"grid"}) as (engines, meshes, _):
        for iteration in range(iteration_count):
            for source in random.Random(iteration).sample(hosts, host_count):
                payloads = [bytes([iteration, source, host]) for host in hosts]
                graphs[source].start_exchange(engines[source], payloads, host_count)
            for host in hosts:
                expected = [bytes([iteration, source, host]) for source in hosts]
                assert graphs[host].finish_exchange(engines[host]) == expected
        for host, grid in enumerate(mesh.grid for mesh in meshes):
            peer_count = len(grid.get_relays(host)) + len(grid.get_column_hosts(host)) - 2
            message_count = engines[host].monitor.get_counters().sent_message_count
            assert message_count == iteration_count * peer_count


@pytest.mark.parametrize(("route", "message_count"), [("host", 8), ("grid", 4), ("direct", 8)])
def test_message_count_of_one_frame_per_host_pair(route, message_count):
    graphs = [MessageGraph(route, is_all_to_all=True) for _ in range(9)]
    with start_engines(graphs, worker_count=1, routes={route}) as (engines, _, _):
        for graph, engine in zip(graphs, engines, strict=True):
            graph.start_exchange(engine, [b"abc"] * 9, 9)
        assert list(map(MessageGraph.finish_exchange, graphs, engines)) == [[b"abc"] * 9] * 9
        counts = {engine.monitor.get_counters().sent_message_count for engine in engines}
    assert counts == {message_count}


def test_slots_and_memory_are_reused():
    graphs, heap_cursors = [MessageGraph(), MessageGraph()], []
    with start_engines(graphs) as (engines, _, _):
        for iteration in range(200):
            payloads = [bytes([iteration]) * 100_000] * 2
            for graph, engine in zip(graphs, engines, strict=True):
                graph.start_exchange(engine, payloads, 2)
            assert list(map(MessageGraph.finish_exchange, graphs, engines)) == [payloads] * 2
            heap_cursors.append(engines[0]._layout.engine["heap_cursor"].item())
    assert heap_cursors[-1] - heap_cursors[0] < 3_000_000


@pytest.mark.parametrize("route", ["host", "grid", "direct"])
def test_abort_ends_the_local_engine_and_fails_its_peers(route):
    graphs = [MessageGraph(route) for _ in range(4)]
    with start_engines(graphs, routes={route}) as (engines, meshes, _):
        for host in range(3):
            graphs[host].start_exchange(engines[host], [bytes(10**6)] * 4, 4)
        wait_until(lambda: engines[2].monitor.list_pending_peers() == [3], "the messages")
        meshes[2].abort()
        with pytest.raises(AbortedError):
            graphs[2].finish_exchange(engines[2])
        with pytest.raises(PeerError) as raised:
            graphs[0].finish_exchange(engines[0])
        meshes[3].abort()  # On the grid, host 1 has no connection to host 2.
        with pytest.raises(PeerError):
            graphs[1].finish_exchange(engines[1])
        with pytest.raises(PeerError):
            graphs[0].start_exchange(engines[0], [b""] * 4, 4)
    assert raised.value.host_index == 2


def test_killed_worker_fails_the_engine_and_a_suspended_one_is_visible():
    graph = MessageGraph()
    with start_engines([graph]) as ((engine,), _, (pool,)):
        os.kill(pool.get_worker_pids()[1], signal.SIGSTOP)
        wait_until(lambda: engine.monitor.get_longest_task_seconds() > 0.5, "the suspension")
        os.kill(pool.get_worker_pids()[1], signal.SIGKILL)
        with pytest.raises(
            WorkerError, match=f"process {pool.get_worker_pids()[1]} ended with signal 9"
        ):
            graph.finish_exchange(engine)


def test_oversized_message_ends_the_job_at_the_sender(monkeypatch):
    monkeypatch.setattr(task_module, "MAX_PAYLOAD_BYTES", 100)
    graph = MessageGraph()
    with start_engines([graph]) as ((engine,), _, _):
        graph.start_exchange(engine, [bytes(101)], 1)
        with pytest.raises(InvalidJobError, match=r"101 bytes.*limit is 100\. Add hosts"):
            graph.finish_exchange(engine)


@pytest.mark.parametrize("has_small_buffers", [False, True])
def test_other_connections_carry_the_frames_while_a_worker_sends_on_the_first(
    monkeypatch, has_small_buffers
):
    if has_small_buffers:
        monkeypatch.setattr(tuning, "limit_send_buffer", set_small_buffers)
    generator, graphs = random.Random(1), [MessageGraph(), MessageGraph()]
    with start_engines(graphs) as (engines, _, _):
        connections = engines[0]._layout.connections
        connections["send_request_count"][0] = 1  # As during a call that does not return.
        payloads = [generator.randbytes(generator.randrange(70_000, 900_000)) for _ in range(20)]
        for payload in payloads:
            graphs[0].start_exchange(engines[0], [None, payload], 0)
            graphs[1].start_exchange(engines[1], [None, None], 1)
            graphs[0].finish_exchange(engines[0])
            assert graphs[1].finish_exchange(engines[1])[0] == payload
        assert connections["sent_bytes"][0] == 0
