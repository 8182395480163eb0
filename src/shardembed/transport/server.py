"""The listening port of an agent, for remote calls and for the connections of its meshes."""

import ipaddress
import logging
import socket
import threading
import time
from collections.abc import Callable
from typing import Protocol

from shardembed.errors import InvalidJobError, PeerError, ShardembedError
from shardembed.system.linux import raise_open_file_limit
from shardembed.transport.calls import CallChannel, Envelope, encode_error
from shardembed.transport.frames import Buffer
from shardembed.transport.handshake import (
    HANDSHAKE_TIMEOUT_SECONDS,
    Handshake,
    HandshakeResponse,
    Hello,
)
from shardembed.transport.sockets import (
    configure_socket,
    format_address,
    interrupt_socket,
    resolve_address,
)
from shardembed.transport.tuning import limit_send_buffer

LISTEN_BACKLOG = 4096
MAX_HANDSHAKE_COUNT = 1024
# How long a peer's connection waits for the local mesh of its generation before it must retry.
GENERATION_WAIT_SECONDS = 1.0
ACCEPT_RETRY_SECONDS = 0.05

Handler = Callable[[bytes, memoryview], tuple[bytes, Buffer]]

logger = logging.getLogger(__name__)


class MeshListener(Protocol):
    def validate_hello(self, hello: Hello) -> HandshakeResponse: ...

    def add_connection(self, peer: int, connection: socket.socket) -> None:
        """Take ownership of `connection`."""


def create_listener(address: str, token: str | None) -> socket.socket:
    try:
        family, socket_address = resolve_address(address)
        ip_address = ipaddress.ip_address(socket_address[0])
        if not ip_address.is_loopback and not token:
            raise InvalidJobError(
                f"the address {address} is not a loopback address, so a token is required: "
                "set SHARDEMBED_TOKEN to the same secret on all hosts"
            )
        if ip_address.is_unspecified:
            raise InvalidJobError(
                f"other hosts cannot connect to the address {address}: "
                "use the host name or IP address of this machine"
            )
        return socket.create_server(socket_address, family=family, backlog=LISTEN_BACKLOG)
    except (OSError, UnicodeError) as error:
        raise InvalidJobError(f"cannot listen on the address {address}: {error}") from error


class Server:
    """Each connection has a thread until its handshake ends; an RPC connection keeps it."""

    def __init__(self, address: str, job_id: str, token: str | None) -> None:
        raise_open_file_limit()
        self.job_id = job_id
        self.token = token
        self._listener = create_listener(address, token)
        configure_socket(self._listener)
        self.address = format_address(*self._listener.getsockname()[:2])
        self._condition = threading.Condition()
        self._handlers: dict[str, Handler] = {}
        self._meshes: dict[str, MeshListener] = {}
        self._connections: set[socket.socket] = set()
        # The connections that are not yet authenticated, oldest first.
        self._unauthenticated_connections: dict[socket.socket, None] = {}
        self._is_closed = False
        self._thread = threading.Thread(target=self._accept_connections, name="accept", daemon=True)
        self._thread.start()

    def register_method(self, name: str, handler: Handler) -> None:
        """`handler(header, payload)` runs in concurrent threads and may keep `payload`."""
        self._handlers[name] = handler

    def register_mesh(self, generation: str, mesh: MeshListener) -> None:
        with self._condition:
            if self._meshes.setdefault(generation, mesh) is not mesh:
                raise ValueError(f"generation {generation!r} already has a mesh")
            self._condition.notify_all()

    def unregister_mesh(self, generation: str, mesh: MeshListener) -> None:
        with self._condition:
            if self._meshes.get(generation) is mesh:
                del self._meshes[generation]

    def close(self) -> None:
        """Close the port and all RPC connections. Running handlers are not awaited."""
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
            for connection in (self._listener, *self._connections):
                interrupt_socket(connection)
        self._thread.join()
        self._listener.close()

    def _accept_connections(self) -> None:
        while not self._is_closed:
            connection = None
            try:
                connection = self._listener.accept()[0]
                self._track_connection(connection)
                threading.Thread(
                    target=self._serve_connection, args=(connection,), name="rpc", daemon=True
                ).start()
            except (OSError, RuntimeError) as error:  # No descriptor or thread is available.
                if connection:
                    self._close_connection(connection)
                if not self._is_closed:
                    logger.warning("cannot accept a connection on %s: %s", self.address, error)
                    time.sleep(ACCEPT_RETRY_SECONDS)

    def _track_connection(self, connection: socket.socket) -> None:
        with self._condition:
            if self._is_closed:
                raise ConnectionAbortedError
            self._connections.add(connection)
            self._unauthenticated_connections[connection] = None
            if len(self._unauthenticated_connections) > MAX_HANDSHAKE_COUNT:
                oldest_connection = next(iter(self._unauthenticated_connections))
                del self._unauthenticated_connections[oldest_connection]
                interrupt_socket(oldest_connection)

    def _close_connection(self, connection: socket.socket) -> None:
        with self._condition:
            self._connections.discard(connection)
            self._unauthenticated_connections.pop(connection, None)
            connection.close()

    def _serve_connection(self, connection: socket.socket) -> None:
        try:
            handshake = Handshake(connection, self.token, HANDSHAKE_TIMEOUT_SECONDS)
            hello = handshake.answer_request(lambda hello: self._validate_hello(connection, hello))
            if hello is None:
                return
            if hello.generation is None:
                connection.settimeout(None)
                limit_send_buffer(connection)
                channel = CallChannel(connection, self.job_id)
                while True:
                    channel.send(*self._run_handler(*channel.receive()))
            with self._condition:
                if mesh := self._meshes.get(hello.generation):
                    mesh.add_connection(
                        hello.source_index, socket.socket(fileno=connection.detach())
                    )
        except OSError as error:
            logger.debug("a connection to %s ended: %s", self.address, error)
        finally:
            self._close_connection(connection)

    def _validate_hello(self, connection: socket.socket, hello: Hello) -> HandshakeResponse:
        with self._condition:
            self._unauthenticated_connections.pop(connection, None)
            if hello.job_id != self.job_id:
                return HandshakeResponse(
                    "refused", f"the peer runs job {self.job_id}, not {hello.job_id}"
                )
            if hello.generation is None:
                return HandshakeResponse("accepted")
            self._condition.wait_for(
                lambda: self._is_closed or hello.generation in self._meshes, GENERATION_WAIT_SECONDS
            )
            if mesh := self._meshes.get(hello.generation):
                return mesh.validate_hello(hello)
        return HandshakeResponse("retry", f"the peer is not in generation {hello.generation}")

    def _run_handler(self, request: Envelope, payload: memoryview) -> tuple[Envelope, Buffer]:
        try:
            if (handler := self._handlers.get(request.method)) is None:
                raise PeerError(f"{self.address} has no method {request.method}")
            header, reply_payload = handler(request.header, payload)
            return Envelope(header=header), reply_payload
        except ShardembedError as error:
            return Envelope(error=encode_error(error)), b""
        except Exception as error:
            logger.exception("the handler of %s failed", request.method)
            failure = PeerError(f"the handler of {request.method} on {self.address}: {error!r}")
            return Envelope(error=encode_error(failure)), b""
