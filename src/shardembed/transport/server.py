"""The listening port of an agent, for remote calls and for the connections of its meshes."""

import asyncio
import contextlib
import ipaddress
import logging
import socket
import threading
from typing import Protocol

from shardembed.errors import InvalidJobError
from shardembed.system.linux import raise_open_file_limit
from shardembed.transport.calls import CallChannel, Envelope
from shardembed.transport.event_loop import (
    ACCEPT_LOOP,
    BULK_LOOP,
    CONTROL_LOOP,
    get_event_loop,
    run_blocking,
    start_coroutine,
)
from shardembed.transport.handlers import Handler, MethodTable, ThreadPool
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
    is_machine_name,
    is_readable,
    parse_address,
    resolve_address,
)
from shardembed.transport.streams import Stream
from shardembed.transport.tuning import limit_send_buffer

LISTEN_BACKLOG = 4096
MAX_HANDSHAKE_COUNT = 4096
# How long a peer's connection waits for the local mesh of its generation before it must retry.
GENERATION_WAIT_SECONDS = 1.0
ACCEPT_RETRY_SECONDS = 0.05
# A bulk call whose peer moves no byte for this long loses its thread and its connection.
BULK_TIMEOUT_SECONDS = 120.0
# A thread waits this long for the next bulk call of its connection, unless more threads are in use.
BULK_IDLE_SECONDS, MAX_WAITING_THREAD_COUNT = 1.0, 32

logger = logging.getLogger(__name__)


class MeshListener(Protocol):
    def validate_hello(self, hello: Hello) -> HandshakeResponse: ...

    def add_connection(self, peer: int, hello: Hello, connection: socket.socket) -> None:
        """Take ownership of `connection`."""


def create_listener(address: str, token: str | None) -> tuple[socket.socket, str]:
    """Return the listener, and the address at which other hosts reach it."""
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
        if ip_address.version == 6 and ip_address.is_link_local:
            raise InvalidJobError(
                f"other hosts cannot connect to the link-local address {address}, whose zone is "
                "valid only on this machine: use a global or unique local address"
            )
        host, port = parse_address(address)
        is_dual_stack = False
        if token and ip_address.is_loopback and is_machine_name(host):
            # Debian maps a machine's name to 127.0.1.1. Only the other hosts know its interface,
            # and whether they reach it by IPv4 or IPv6.
            socket_address, is_dual_stack = ("", port), socket.has_dualstack_ipv6()
            family = socket.AF_INET6 if is_dual_stack else family
        else:
            host = socket_address[0]
        listener = socket.create_server(
            socket_address, family=family, backlog=LISTEN_BACKLOG, dualstack_ipv6=is_dual_stack
        )
        return listener, format_address(host, listener.getsockname()[1])
    except (OSError, UnicodeError) as error:
        raise InvalidJobError(f"cannot listen on the address {address}: {error}") from error


class Server:
    """The event loops serve all connections. A thread takes one only for its bulk calls."""

    def __init__(self, address: str, job_id: str, token: str | None) -> None:
        self._descriptor_limit = raise_open_file_limit()
        self.job_id = job_id
        self.token = token
        self._listener, self.address = create_listener(address, token)
        configure_socket(self._listener)
        self._listener.setblocking(False)
        self.methods = MethodTable(self.address)
        self._lock = threading.Lock()
        self._meshes: dict[str, MeshListener] = {}
        self._loop, *_ = map(get_event_loop, (ACCEPT_LOOP, CONTROL_LOOP, BULK_LOOP))
        # Only that loop accesses the following.
        self._mesh_added = asyncio.Event()
        self._tasks: dict[socket.socket, asyncio.Task[None]] = {}
        # The connections that are not yet authenticated, oldest first.
        self._unauthenticated_connections: dict[socket.socket, None] = {}
        self._is_closed = False
        self._loop.call_soon_threadsafe(self._start_accepting)

    def register_method(self, name: str, handler: Handler, is_bulk: bool = False) -> None:
        self.methods.register_method(name, handler, is_bulk)

    def register_mesh(self, generation: str, mesh: MeshListener) -> None:
        with self._lock:
            if self._meshes.setdefault(generation, mesh) is not mesh:
                raise ValueError(f"generation {generation!r} already has a mesh")
        self._loop.call_soon_threadsafe(self._wake_handshakes)

    def unregister_mesh(self, generation: str, mesh: MeshListener) -> None:
        with self._lock:
            if self._meshes.get(generation) is mesh:
                del self._meshes[generation]

    def close(self) -> None:
        """Close the port and all RPC connections. Running handlers are not awaited."""
        start_coroutine(self._close_sockets(), ACCEPT_LOOP).result()

    async def _close_sockets(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._listener.fileno())
            interrupt_socket(self._listener)  # A forked process may share it.
            self._listener.close()
            for connection in self._tasks:
                interrupt_socket(connection)

    def _wake_handshakes(self) -> None:
        self._mesh_added.set()
        self._mesh_added = asyncio.Event()

    def _start_accepting(self) -> None:
        if not self._is_closed:
            self._loop.add_reader(self._listener.fileno(), self._accept_connections)

    def _accept_connections(self) -> None:
        # Clients without the token must leave descriptors for the job.
        max_count = min(MAX_HANDSHAKE_COUNT, self._descriptor_limit // 4)
        for _ in range(LISTEN_BACKLOG):
            try:
                connection = self._listener.accept()[0]
            except BlockingIOError:
                return
            except OSError as error:  # No descriptor is available.
                logger.warning("cannot accept a connection on %s: %s", self.address, error)
                self._loop.remove_reader(self._listener.fileno())
                self._loop.call_later(ACCEPT_RETRY_SECONDS, self._start_accepting)
                return
            self._tasks[connection] = asyncio.create_task(self._serve_connection(connection))
            self._unauthenticated_connections[connection] = None
            if len(self._unauthenticated_connections) > max_count:
                oldest_connection = next(iter(self._unauthenticated_connections))
                del self._unauthenticated_connections[oldest_connection]
                interrupt_socket(oldest_connection)
                return  # Its task closes it before more descriptors are taken.

    async def _serve_connection(self, connection: socket.socket) -> None:
        stream = Stream(connection)
        try:
            stream.set_mode(is_blocking=False, timeout=None)
            handshake = Handshake(stream, self.token, HANDSHAKE_TIMEOUT_SECONDS)
            hello = await handshake.answer_request(
                lambda hello: self._validate_hello(connection, hello)
            )
            if hello and hello.generation is None:
                await self._serve_calls(CallChannel(stream, self.job_id))
            elif hello and hello.generation and (mesh := self._meshes.get(hello.generation)):
                stream.unregister()
                detached = socket.socket(fileno=connection.detach())
                mesh.add_connection(hello.source_index, hello, detached)
        except OSError as error:
            logger.debug("a connection to %s ended: %s", self.address, error)
        finally:
            del self._tasks[connection]
            self._unauthenticated_connections.pop(connection, None)
            stream.unregister()
            connection.close()

    async def _serve_calls(self, channel: CallChannel) -> None:
        stream = channel.stream
        stream.set_timeout(None)
        limit_send_buffer(stream.connection)
        request = await channel.receive_envelope()
        stream.unregister()
        while True:
            is_bulk = self.methods.get_bulk_pool(request.method) is not None
            calls = self._answer_calls(channel, request, is_bulk)
            task = start_coroutine(calls, BULK_LOOP if is_bulk else CONTROL_LOOP)
            request = await asyncio.wrap_future(task)

    async def _answer_calls(
        self, channel: CallChannel, request: Envelope, is_bulk: bool
    ) -> Envelope:
        """Answer `request` and the next calls of its kind. Return the first of the other kind."""
        stream = channel.stream
        try:
            while bool(pool := self.methods.get_bulk_pool(request.method)) == is_bulk:
                next_request = None
                if pool:
                    stream.set_mode(is_blocking=True, timeout=BULK_TIMEOUT_SECONDS)
                    calls = self._answer_bulk_calls(channel, request, pool)
                    next_request = await pool.run_function(run_blocking, calls)
                    stream.set_mode(is_blocking=False, timeout=None)
                else:
                    await self._answer_call(channel, request, False)
                request = next_request or await channel.receive_envelope()
            return request
        finally:
            stream.unregister()

    async def _answer_bulk_calls(
        self, channel: CallChannel, request: Envelope, pool: ThreadPool
    ) -> Envelope | None:
        """Answer consecutive calls of one method without switching to the event loop and back.

        Return the first request of another method, or None if the connection has become idle.
        """
        method = request.method
        while request.method == method:
            limit_send_buffer(channel.stream.connection)
            await self._answer_call(channel, request, True)
            may_wait = pool.unfinished_count <= MAX_WAITING_THREAD_COUNT
            if not (may_wait and is_readable(channel.stream.connection, BULK_IDLE_SECONDS)):
                return None
            request = await channel.receive_envelope()
        return request

    async def _answer_call(self, channel: CallChannel, request: Envelope, may_block: bool) -> None:
        payload = await channel.receive_payload()
        await channel.send(*await self.methods.run_handler(request, payload, may_block))

    async def _validate_hello(self, connection: socket.socket, hello: Hello) -> HandshakeResponse:
        self._unauthenticated_connections.pop(connection, None)
        if hello.job_id != self.job_id:
            return HandshakeResponse(
                "refused", f"the peer runs job {self.job_id}, not {hello.job_id}"
            )
        if hello.generation is None:
            return HandshakeResponse("accepted")
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(GENERATION_WAIT_SECONDS):
                while (mesh := self._meshes.get(hello.generation)) is None:
                    await self._mesh_added.wait()
            return mesh.validate_hello(hello)
        return HandshakeResponse("retry", f"the peer is not in generation {hello.generation}")
