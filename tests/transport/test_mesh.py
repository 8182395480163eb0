import contextlib
import math
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from shardembed.config.host_grid import HostGrid
from shardembed.errors import AbortedError, PeerError
from shardembed.transport import server as server_module
from shardembed.transport.mesh import Mesh
from shardembed.transport.server import Server
from tests.support.mesh import (
    JOB_ID,
    TIMEOUT_SECONDS,
    TOKEN,
    start_servers,
)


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


@pytest.mark.parametrize("host_count", [9, 14, 23, 481])
def test_excluded_relays_forward_only_their_own_messages(host_count):
    excluded = (0, 1, host_count // 2 + 1, host_count - 1)
    grid, hosts = HostGrid(host_count, excluded), range(host_count)
    for host in hosts:
        relays = grid.get_relays(host)
        assert sorted(h for relay in relays for h in grid.get_column_hosts(relay)) == list(hosts)
        assert all(grid.get_sources(relay).count(host) == 1 for relay in relays)
    assert sum(len(grid.get_sources(host)) for host in hosts) == host_count * grid.width
    assert [grid.get_sources(host) for host in excluded] == [[host] for host in excluded]


def test_peer_may_connect_before_the_local_mesh_exists(monkeypatch):
    monkeypatch.setattr(server_module, "GENERATION_WAIT_SECONDS", 0.01)
    with start_servers(2) as servers, ThreadPoolExecutor(1) as executor:
        addresses = [server.address for server in servers]
        was_dialed = threading.Event()
        validate_hello = servers[1]._validate_hello
        servers[1]._validate_hello = lambda *arguments: (
            validate_hello(*arguments),
            was_dialed.set(),
        )[0]
        first = Mesh(servers[0], "2", 0, addresses, {"host"})
        connecting = executor.submit(first.connect, TIMEOUT_SECONDS)
        assert was_dialed.wait(TIMEOUT_SECONDS)
        second = Mesh(servers[1], "2", 1, addresses, {"host"})
        with contextlib.closing(first), contextlib.closing(second):
            second.connect(TIMEOUT_SECONDS)
            connecting.result()
            assert (list(first.get_descriptors()), list(second.get_descriptors())) == ([1], [0])


def test_mesh_of_another_generation_never_connects():
    with start_servers(2) as servers:
        addresses = [server.address for server in servers]
        stale = Mesh(servers[0], "1", 0, addresses, {"host"})
        current = Mesh(servers[1], "2", 1, addresses, {"host"})
        with pytest.raises(PeerError, match="no connection to host 1"):
            stale.connect(0.3)
        assert current.get_unconnected_peers() == [0]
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
def test_mismatched_peer_is_refused(job_id, token, host_count, reason):
    with (
        start_servers(1) as (server,),
        contextlib.closing(Server("127.0.0.1:0", job_id, token)) as other,
    ):
        addresses = [server.address, other.address, other.address]
        Mesh(other, "1", 1, addresses[:host_count], {"host"})
        with pytest.raises(PeerError, match=reason):
            Mesh(server, "1", 0, addresses[:2], {"host"}).connect(TIMEOUT_SECONDS)


def test_dialer_decides_the_connection_count_and_each_end_prefers_another_connection():
    with start_servers(2) as servers, ThreadPoolExecutor(2) as executor:
        addresses = [server.address for server in servers]
        meshes = [
            Mesh(servers[index], "1", index, addresses, {"host"}, worker_count=worker_count)
            for index, worker_count in enumerate([2, 1])
        ]
        with contextlib.closing(meshes[0]), contextlib.closing(meshes[1]):
            list(executor.map(lambda mesh: mesh.connect(TIMEOUT_SECONDS), meshes))
            for index, descriptor in enumerate(meshes[0].get_descriptors()[1]):
                os.write(descriptor, bytes([index]))
            descriptors = meshes[1].get_descriptors()[0]
            for descriptor in descriptors:
                os.set_blocking(descriptor, True)
            assert [os.read(descriptor, 1)[0] for descriptor in descriptors] == [3, 2, 1, 0]
