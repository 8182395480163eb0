"""The connections between the hosts of one generation."""

import contextlib
import itertools
import random
import socket
import threading
from collections.abc import Collection, Iterable, Sequence
from concurrent.futures import Future

from shardembed.config.host_grid import HostGrid
from shardembed.config.job import Route
from shardembed.errors import AbortedError
from shardembed.transport.connector import Connector
from shardembed.transport.frames import compute_stream_id
from shardembed.transport.lost_connections import LossDetector, read_tcp_state
from shardembed.transport.send_counters import SendCounters, sum_send_counters
from shardembed.transport.server import Server
from shardembed.transport.sockets import interrupt_socket, resolve_address
from shardembed.transport.tuning import MeshTuning, count_connections, tune_connection

DEFAULT_TUNING = MeshTuning()
MAX_CHECKED_CONNECTION_COUNT = 32  # Each check opens a connection.


class Mesh:
    """Authenticated TCP connections to the peers that `routes` need. An engine uses them."""

    def __init__(
        self,
        server: Server,
        generation: str,
        host_index: int,
        addresses: Sequence[str],
        routes: Collection[Route],
        tuning: MeshTuning = DEFAULT_TUNING,
        worker_count: int = 1,
        excluded_relays: Collection[int] = (),
    ) -> None:
        self.host_index, self.host_count = host_index, len(addresses)
        self.addresses = list(addresses)
        self.stream_id = compute_stream_id(server.job_id, generation)
        self.tuning, self.grid = tuning, HostGrid(self.host_count, excluded_relays)
        peers = set(range(self.host_count)) - {host_index}
        peers = self.grid.get_peers(host_index) if set(routes) == {"grid"} else peers
        self._lock = threading.Lock()
        self.aborted: Future[None] = Future()
        self._sockets: dict[int, list[socket.socket]] = {}
        self._detectors: dict[socket.socket, LossDetector] = {}
        count = tuning.connection_count or count_connections(worker_count, len(peers))
        self._connector = Connector(server, generation, host_index, addresses, peers, count)

    def connect(self, timeout: float) -> None:
        """Wait for a connection to each peer. Raise PeerError, or AbortedError after `abort`."""
        try:
            sockets = self._connector.connect(timeout)
        finally:
            self._connector.close()
        with self._lock:
            self._sockets = sockets
            if self.aborted.done():
                raise AbortedError("the mesh was closed")
        for connection in itertools.chain(*sockets.values()):
            connection.setblocking(False)
            tune_connection(connection, self.tuning)

    def get_descriptors(self) -> dict[int, list[int]]:
        """Return each peer's sockets in this host's order of preference, the reverse of its own."""
        return {
            peer: [each.fileno() for each in (sockets if peer > self.host_index else sockets[::-1])]
            for peer, sockets in self._sockets.items()
        }

    def read_send_counters(self, max_count: int) -> dict[int, SendCounters]:
        """Return the counters of the first `max_count` connected peers after this host."""
        with self._lock:
            peers = sorted(self._sockets, key=lambda peer: (peer < self.host_index, peer))
            return {peer: sum_send_counters(self._sockets[peer]) for peer in peers[:max_count]}

    def list_lost_peers(self) -> list[int]:
        """Return the peers with a lost connection. Call this periodically during a stall."""
        with self._lock:
            suspects = {
                connection: peer
                for peer, sockets in self._sockets.items()
                for connection in sockets
                if read_tcp_state(connection).timeout_count
            }
        suspects = dict(itertools.islice(suspects.items(), MAX_CHECKED_CONNECTION_COUNT))
        addresses = {}
        for connection in suspects.keys() - self._detectors.keys():
            with contextlib.suppress(OSError):  # The next call asks the name server again.
                addresses[connection] = resolve_address(self.addresses[suspects[connection]])[1]
        with self._lock:
            self._close_detectors(self._detectors.keys() - suspects.keys())
            if self.aborted.done():
                return []
            self._detectors |= {each: LossDetector(each, addresses[each]) for each in addresses}
            return [suspects[each] for each in self._detectors if self._detectors[each].is_lost()]

    def get_unconnected_peers(self) -> list[int]:
        return self._connector.get_missing_peers()

    def list_next_hops(self, route: Route) -> list[int]:
        """Return the peer to which this host sends a frame for each destination."""
        if route != "grid":
            return list(range(self.host_count))
        relays = self.grid.get_relays(self.host_index)
        hops = (relays[host % len(relays)] for host in range(self.host_count))
        return [host if hop == self.host_index else hop for host, hop in enumerate(hops)]

    def list_detours(self, detour_index: int) -> list[int]:
        """Return a pseudorandom relay for each destination. The mesh must connect all hosts."""
        hosts = range(self.host_count)
        relays = random.Random(f"{self.host_index}-{detour_index}").sample(hosts, len(hosts))
        return [host if relay == self.host_index else relay for host, relay in enumerate(relays)]

    def abort(self) -> None:
        """End all connections, for the workers and the peers too. Any thread may call this."""
        self._connector.close()
        with self._lock:
            self.aborted.cancel()
            for connection in itertools.chain(*self._sockets.values()):
                interrupt_socket(connection)

    def close(self) -> None:
        self.abort()
        with self._lock:
            self._close_detectors(list(self._detectors))
            while self._sockets:
                for connection in self._sockets.popitem()[1]:
                    connection.close()

    def _close_detectors(self, connections: Iterable[socket.socket]) -> None:
        for connection in connections:
            self._detectors.pop(connection).close()
