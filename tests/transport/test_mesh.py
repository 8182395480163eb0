import contextlib
import math
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from shardembed.errors import AbortedError, PeerError
from shardembed.transport import server as server_module
from shardembed.transport import tuning as tuning_module
from shardembed.transport.grid import HostGrid
from shardembed.transport.mesh import Mesh
from shardembed.transport.server import Server
from shardembed.transport.tuning import MeshTuning
from tests.support.mesh import (
    JOB_ID,
    TIMEOUT_SECONDS,
    TOKEN,
    CountingArena,
    connect_meshes,
    read_payloads,
    start_servers,
)

ROUTES = ["host", "grid", "direct"]


@pytest.fixture(scope="module")
def shared_arena():
    return CountingArena()


@pytest.fixture
def arena(shared_arena):
    yield shared_arena
    leaked_blocks, shared_arena.live_blocks = shared_arena.live_blocks, set()
    assert not leaked_blocks


def draw_buffers(generator, max_bytes):
    lengths = [0, 1, 7, 8, 100, generator.randrange(max_bytes)]
    return [generator.randbytes(generator.choice(lengths)) for _ in range(generator.randrange(4))]


@pytest.mark.parametrize("route", ROUTES)
@pytest.mark.parametrize("host_count", [1, 2, 3, 5, 7, 10])
def test_overlapping_exchanges_deliver_every_payload(arena, route, host_count):
    generator = random.Random(f"{route}{host_count}")
    hosts, steps = range(host_count), range(6)
    payloads = [[[draw_buffers(generator, 90_000) for _ in hosts] for _ in hosts] for _ in steps]
    for step in steps[::2]:
        for row in payloads[step]:
            row[:] = [generator.choice([buffers, None]) for buffers in row]
    calls = [(step, host) for step in steps for host in hosts]
    generator.shuffle(calls)
    tuning = MeshTuning(frame_bytes=20_000, workers_per_thread=2)
    with connect_meshes([arena] * host_count, {route}, 3, tuning=tuning) as meshes:
        futures = {}
        for step, host in calls:
            sources = [source for source in hosts if payloads[step][source][host] is not None]
            futures[step, host] = meshes[host].exchange(
                (step, 2**32 - 1, 0),
                route,
                payloads[step][host],
                generator.randrange(3),
                None if step % 2 else sources,
            )
        for (step, host), future in futures.items():
            expected = [b"".join(payloads[step][source][host] or []) for source in hosts]
            expected[host] = b""
            assert read_payloads(arena, future) == expected
        assert not any(mesh.get_pending_peers() for mesh in meshes)


@pytest.mark.parametrize("route", ROUTES)
def test_partly_sent_frames_with_empty_segments_arrive_whole(arena, monkeypatch, route):
    def set_small_send_buffer(connection, queued_bytes):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)

    monkeypatch.setattr(tuning_module, "limit_send_buffer", set_small_send_buffer)
    generator, hosts = random.Random(0), range(4)
    segment_lengths = [(300_000, 0), (0,), (0, 300_000), (), (150_000, 0, 150_000, 0, 0)]
    with connect_meshes([arena] * len(hosts), {route}, 2) as meshes:
        for step in range(4):
            payloads = [
                [list(map(generator.randbytes, generator.choice(segment_lengths))) for _ in hosts]
                for _ in hosts
            ]
            futures = [
                meshes[host].exchange((step, 0, 0), route, payloads[host], 0) for host in hosts
            ]
            for host, future in enumerate(futures):
                expected = [b"".join(payloads[source][host]) for source in hosts]
                expected[host] = b""
                assert read_payloads(arena, future) == expected


def test_arrays_and_thousands_of_buffers_are_concatenated(arena):
    arrays = [np.arange(6_000_000, dtype=np.float32).reshape(-1, 3), np.empty((0, 4), np.int64)]
    arrays += [np.full(3, index, np.int16) for index in range(5000)]
    with connect_meshes([arena] * 2) as meshes:
        futures = [mesh.exchange((0, 0, 0), "host", [arrays] * 2, 0) for mesh in meshes]
        expected = b"".join(array.tobytes() for array in arrays)
        assert read_payloads(arena, futures[0]) == [b"", expected]
        assert read_payloads(arena, futures[1]) == [expected, b""]


@pytest.mark.parametrize(("route", "message_count"), [("host", 8), ("grid", 4), ("direct", 32)])
def test_message_count_depends_on_the_route(arena, route, message_count):
    with connect_meshes([arena] * 9, ROUTES, worker_count=2) as meshes:
        futures = [mesh.exchange((0, 0, 0), route, [[b"abc"]] * 9, 0) for mesh in meshes]
        for future in futures:
            read_payloads(arena, future)
        assert {mesh.get_counters().sent_message_count for mesh in meshes} == {message_count}


@pytest.mark.parametrize("host_count", [*range(1, 70), 257, 1000])
def test_grid_connects_every_pair_through_few_peers(host_count):
    grid = HostGrid(host_count)
    hosts = range(host_count)
    peers = [grid.get_peers(host) for host in hosts]
    for host in hosts:
        assert len(peers[host]) <= 2 * math.sqrt(host_count) + 1
        assert all(host in peers[peer] for peer in peers[host])
        relays = grid.get_relays(host)
        assert sorted(h for relay in relays for h in grid.get_column_hosts(relay)) == list(hosts)
        assert all(grid.get_sources(relay).count(host) == 1 for relay in relays)
    assert sum(len(grid.get_sources(host)) for host in hosts) == host_count * grid.width


def test_urgent_message_overtakes_a_partly_sent_message(arena):
    with connect_meshes([arena] * 2) as (sender, receiver):
        # A blocking callback suspends the receiver, so that the large message cannot complete.
        is_suspended, may_resume = threading.Event(), threading.Event()
        order = []
        futures = [receiver.exchange((i, 0, 0), "host", [None] * 2, 0, [0]) for i in range(3)]
        futures[0].add_done_callback(lambda _: (is_suspended.set(), may_resume.wait()))
        futures[1].add_done_callback(lambda _: order.append("large"))
        futures[2].add_done_callback(lambda _: order.append("urgent"))
        sender.exchange((0, 0, 0), "host", [None, []], 0, [])
        assert is_suspended.wait(TIMEOUT_SECONDS)
        sender.exchange((1, 0, 0), "host", [None, [bytes(2**26)]], 5, [])
        while sender.get_counters().sent_bytes < 1000:
            may_resume.wait(0.001)
        sender.exchange((2, 0, 0), "host", [None, [b"urgent"]], 1, [])
        may_resume.set()
        assert [len(read_payloads(arena, future)[0]) for future in futures] == [0, 2**26, 6]
    assert order == ["urgent", "large"]


@pytest.mark.parametrize("route", ROUTES)
def test_close_aborts_locally_fails_peers_and_frees_blocks(arena, route):
    with connect_meshes([arena] * 4, {route}) as meshes:
        futures = [mesh.exchange((0, 0, 0), route, [[bytes(10**6)]] * 4, 0) for mesh in meshes[:3]]
        assert 3 in meshes[2].get_pending_peers()
        meshes[2].close()
        assert isinstance(futures[2].exception(0), AbortedError)
        meshes[3].close()
        assert all(isinstance(f.exception(TIMEOUT_SECONDS), PeerError) for f in futures[:2])
        assert isinstance(meshes[0].exchange((1, 0, 0), route, [[]] * 4, 0).exception(0), PeerError)


def test_peer_that_has_finished_may_disconnect(arena):
    with connect_meshes([arena] * 3) as meshes:
        meshes[0].exchange((0, 0, 0), "host", [None, [b"last"], None], 0, []).result()
        meshes[0].close()
        future = meshes[1].exchange((0, 0, 0), "host", [None] * 3, 0, [0, 2])
        meshes[2].exchange((0, 0, 0), "host", [None, [b"late"], None], 0, [])
        assert read_payloads(arena, future) == [b"last", b"", b"late"]
        error = meshes[1].exchange((1, 0, 0), "host", [None] * 3, 0, [0]).exception(TIMEOUT_SECONDS)
        assert error.host_index == 0


def test_callback_may_close_the_mesh(arena):
    with connect_meshes([arena] * 2, worker_count=8) as meshes:
        first, second = (meshes[0].exchange((i, 0, 0), "host", [[]] * 2, 0) for i in range(2))
        first.add_done_callback(lambda _: meshes[0].close())
        meshes[1].exchange((0, 0, 0), "host", [[]] * 2, 0)
        assert isinstance(second.exception(TIMEOUT_SECONDS), AbortedError)


def test_invalid_calls_are_refused(arena):
    with connect_meshes([arena] * 4, {"grid"}) as meshes:
        with pytest.raises(ValueError, match="route host"):
            meshes[0].exchange((0, 0, 0), "host", [[]] * 4, 0)
        with pytest.raises(ValueError, match="tag"):
            meshes[0].exchange((-1, 0, 0), "grid", [[]] * 4, 0)
        meshes[0].exchange((0, 0, 0), "grid", [[]] * 4, 0)
        with pytest.raises(ValueError, match="already in use"):
            meshes[0].exchange((0, 0, 0), "grid", [[]] * 4, 0)


def test_peer_may_connect_before_the_local_mesh_exists(arena, monkeypatch):
    monkeypatch.setattr(server_module, "GENERATION_WAIT_SECONDS", 0.01)
    with start_servers(2) as servers, ThreadPoolExecutor(1) as executor:
        addresses = [server.address for server in servers]
        was_dialed = threading.Event()
        judge_hello = servers[1]._judge_hello
        servers[1]._judge_hello = lambda *arguments: (judge_hello(*arguments), was_dialed.set())[0]
        first = Mesh(servers[0], "2", 0, addresses, {"host"}, 1, arena)
        connecting = executor.submit(first.connect, TIMEOUT_SECONDS)
        assert was_dialed.wait(TIMEOUT_SECONDS)
        second = Mesh(servers[1], "2", 1, addresses, {"host"}, 1, arena)
        with contextlib.closing(first), contextlib.closing(second):
            second.connect(TIMEOUT_SECONDS)
            connecting.result()
            first.exchange((0, 0, 0), "host", [[b"a"]] * 2, 0, [])
            future = second.exchange((0, 0, 0), "host", [None] * 2, 0, [0])
            assert read_payloads(arena, future) == [b"a", b""]


def test_mesh_of_another_generation_never_connects(arena):
    with start_servers(2) as servers:
        addresses = [server.address for server in servers]
        stale = Mesh(servers[0], "1", 0, addresses, {"host"}, 1, arena)
        current = Mesh(servers[1], "2", 1, addresses, {"host"}, 1, arena)
        with pytest.raises(PeerError, match="no connection to host 1"):
            stale.connect(0.3)
        assert current.get_pending_peers() == [0]
        threading.Timer(0.05, current.close).start()
        with pytest.raises(AbortedError):
            current.connect(TIMEOUT_SECONDS)


@pytest.mark.parametrize(
    ("job_id", "token", "host_count", "reason"),
    [
        (JOB_ID, "other", 2, "different tokens"),
        ("other", TOKEN, 2, "runs job other"),
        (JOB_ID, TOKEN, 3, "expects no connection"),
    ],
)
def test_mismatched_peer_is_refused(arena, job_id, token, host_count, reason):
    with (
        start_servers(1) as (server,),
        contextlib.closing(Server("127.0.0.1:0", job_id, token)) as other,
    ):
        addresses = [server.address, other.address, other.address]
        Mesh(other, "1", 1, addresses[:host_count], {"host"}, 1, arena)
        with pytest.raises(PeerError, match=reason):
            Mesh(server, "1", 0, addresses[:2], {"host"}, 1, arena).connect(TIMEOUT_SECONDS)
