"""Opens the authenticated connections to the peers of a mesh."""

import collections
import functools
import socket
import threading
import time
from collections.abc import Collection, Sequence

from shardembed.errors import AbortedError, PeerError
from shardembed.transport.event_loop import run_blocking
from shardembed.transport.handshake import Handshake, HandshakeResponse, Hello, RefusedError
from shardembed.transport.server import Server
from shardembed.transport.sockets import resolve_address
from shardembed.transport.streams import Stream
from shardembed.transport.tuning import MAX_CONNECTION_COUNT

DIAL_THREAD_COUNT = 32
# A lost SYN is sent again by a new attempt, instead of after the kernel's exponential backoff.
TCP_CONNECT_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 0.05


def is_dialer(host_index: int, peer: int) -> bool:
    """Exactly one host of each pair dials, and each host dials about half of its peers."""
    return (host_index < peer) == bool((host_index - peer) % 2)


class Connector:
    """Accepts connections from construction on, and dials in `connect`.

    The dialer of a pair decides its number of connections: this host opens `connection_count`.
    """

    def __init__(
        self,
        server: Server,
        generation: str,
        host_index: int,
        addresses: Sequence[str],
        peers: Collection[int],
        connection_count: int,
    ) -> None:
        self._server = server
        self._generation = generation
        self._host_index = host_index
        self._addresses = addresses
        self._condition = threading.Condition()
        self._missing_peers = set(peers)
        self._connection_count = connection_count
        self._connections: dict[int, dict[int, socket.socket]] = collections.defaultdict(dict)
        self._dial_errors: dict[int, OSError] = {}
        self._refusing_peer: int | None = None
        self._closed_event = threading.Event()
        server.register_mesh(generation, self)

    def connect(self, timeout: float) -> dict[int, list[socket.socket]]:
        """Return the connections of each peer, in the same order as it. The caller owns them."""
        deadline = time.monotonic() + timeout
        # Each host starts after its own index, so that the hosts do not all dial the same peer.
        peers = sorted(self.get_missing_peers(), key=lambda peer: (peer < self._host_index, peer))
        pair = functools.partial(Hello, self._server.job_id, self._generation, self._host_index)
        queue = collections.deque(
            pair(peer, len(self._addresses), index, self._connection_count)
            for peer in peers
            if is_dialer(self._host_index, peer)
            for index in range(self._connection_count)
        )
        for _ in range(min(len(queue), DIAL_THREAD_COUNT)):
            threading.Thread(
                target=self._dial_peers, args=(queue, deadline), name="dial", daemon=True
            ).start()
        with self._condition:
            self._condition.wait_for(
                lambda: (
                    not self._missing_peers
                    or self._refusing_peer is not None
                    or self._closed_event.is_set()
                ),
                timeout,
            )
            if self._closed_event.is_set():
                raise AbortedError(f"the mesh of generation {self._generation} was closed")
            if not self._missing_peers:
                connections, self._connections = self._connections, {}
                return {
                    peer: [sockets[index] for index in range(len(sockets))]
                    for peer, sockets in connections.items()
                }
            peer = min(self._missing_peers) if self._refusing_peer is None else self._refusing_peer
            reason = self._dial_errors.get(peer, f"no handshake within {timeout:g} s")
            raise PeerError(
                f"no connection to host {peer} at {self._addresses[peer]}: {reason} "
                f"(unconnected peers: {len(self._missing_peers)})",
                peer,
            )

    def get_missing_peers(self) -> list[int]:
        with self._condition:
            return sorted(self._missing_peers)

    def validate_hello(self, hello: Hello) -> HandshakeResponse:
        with self._condition:
            is_expected = (
                self._is_missing(hello.source_index, hello)
                and hello.destination_index == self._host_index
                and hello.host_count == len(self._addresses)
            )
        if is_expected:
            return HandshakeResponse("accepted")
        return HandshakeResponse(
            "refused",
            f"host {self._host_index} of {len(self._addresses)} expects no connection from host "
            f"{hello.source_index} to host {hello.destination_index} of {hello.host_count}",
        )

    def add_connection(self, peer: int, hello: Hello, connection: socket.socket) -> None:
        with self._condition:
            if self._closed_event.is_set() or not self._is_missing(peer, hello):
                connection.close()
                return
            self._connections[peer][hello.connection_index] = connection
            if self._connections[peer].keys() == set(range(hello.connection_count)):
                self._missing_peers.remove(peer)
            if not self._missing_peers:
                self._condition.notify_all()

    def close(self) -> None:
        self._server.unregister_mesh(self._generation, self)
        with self._condition:
            self._closed_event.set()
            self._condition.notify_all()
            while self._connections:
                for connection in self._connections.popitem()[1].values():
                    connection.close()

    def _is_missing(self, peer: int, hello: Hello) -> bool:
        return (
            peer in self._missing_peers
            and 0 <= hello.connection_index < hello.connection_count <= MAX_CONNECTION_COUNT
            and hello.connection_index not in self._connections.get(peer, ())
        )

    def _dial_peers(self, queue: collections.deque[Hello], deadline: float) -> None:
        while not self._closed_event.is_set() and time.monotonic() < deadline:
            try:
                hello = queue.popleft()
            except IndexError:
                return
            peer = hello.destination_index
            try:
                self.add_connection(peer, hello, self._dial_peer(hello, deadline))
            except RefusedError as error:
                with self._condition:
                    self._dial_errors[peer] = error
                    self._refusing_peer = peer
                    self._condition.notify_all()
            except OSError as error:
                self._dial_errors[peer] = error
                queue.append(hello)
                self._closed_event.wait(RETRY_SECONDS)

    def _dial_peer(self, hello: Hello, deadline: float) -> socket.socket:
        server = self._server
        family, socket_address = resolve_address(self._addresses[hello.destination_index])
        connection = socket.socket(family)
        try:
            stream = Stream(connection)
            stream.set_timeout(TCP_CONNECT_TIMEOUT_SECONDS)
            run_blocking(stream.connect(socket_address))
            # No shorter timeout applies: a slow peer may already have accepted this connection.
            timeout = deadline - time.monotonic()
            run_blocking(Handshake(stream, server.token, timeout).request_connection(hello))
        except OSError:
            connection.close()
            raise
        return connection
