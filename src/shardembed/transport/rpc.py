"""The client of the methods that a Server registers."""

import select
import socket
import threading
from collections import defaultdict
from collections.abc import Callable
from typing import Protocol

from shardembed.errors import AbortedError, PeerError
from shardembed.transport.calls import CallChannel, Envelope, decode_error
from shardembed.transport.event_loop import run_blocking
from shardembed.transport.frames import Buffer
from shardembed.transport.handshake import Handshake, Hello
from shardembed.transport.sockets import interrupt_socket, resolve_address, resolve_in_event_loop
from shardembed.transport.streams import Stream
from shardembed.transport.tuning import limit_send_buffer

MAX_IDLE_CONNECTIONS_PER_ADDRESS = 4


def is_readable(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


class UnreachableError(PeerError):
    """A call has no reply. Its handler may have run, or may still run."""


class Caller(Protocol):
    def call(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]: ...


class RpcClient:
    """Thread-safe. Each concurrent call has its own connection, which later calls reuse."""

    def __init__(self, job_id: str, token: str | None) -> None:
        self._job_id = job_id
        self._token = token
        self._lock = threading.Lock()
        self._idle_channels: defaultdict[str, list[CallChannel]] = defaultdict(list)
        self._active_channels: set[CallChannel] = set()
        self.is_closed = False

    def call(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]:
        """Return the handler's header and payload, or raise its ShardembedError.

        UnreachableError is raised if the connection fails or no byte moves for `timeout` seconds
        (up to twice that inside a frame). A call is never repeated automatically.
        """
        request = Envelope(method, header)
        return run_blocking(self._run_call(address, request, payload, timeout, is_blocking=True))

    async def call_async(
        self,
        address: str,
        method: str,
        header: bytes,
        payload: Buffer = b"",
        timeout: float = 30.0,
        is_pooled: bool = True,
        on_stream: Callable[[Stream], object] | None = None,
    ) -> tuple[bytes, memoryview]:
        """Like `call`, in the event loop. Unless `is_pooled`, it opens and closes a connection."""
        request = Envelope(method, header)
        return await self._run_call(address, request, payload, timeout, False, is_pooled, on_stream)

    def close(self) -> None:
        """Fail current and later calls with AbortedError."""
        with self._lock:
            self.is_closed = True
            for channel in self._active_channels:
                interrupt_socket(channel.stream.connection)
            for address in list(self._idle_channels):
                self._close_idle_channels(address)

    async def _run_call(
        self,
        address: str,
        request: Envelope,
        payload: Buffer,
        timeout: float,
        is_blocking: bool,
        is_pooled: bool = True,
        on_stream: Callable[[Stream], object] | None = None,
    ) -> tuple[bytes, memoryview]:
        channel, is_reusable = None, False
        try:
            channel = idle_channel = self._take_idle_channel(address) if is_pooled else None
            if channel is None:
                family, socket_address = (
                    resolve_address(address)
                    if is_blocking
                    else await resolve_in_event_loop(address)
                )
                channel = CallChannel(Stream(socket.socket(family)), self._job_id)
            channel.stream.set_mode(is_blocking, timeout)
            if on_stream:
                on_stream(channel.stream)
            if idle_channel is None:
                await self._connect_channel(channel, socket_address, timeout)
            await channel.send(request, payload)
            reply, reply_payload = await channel.receive_envelope(), await channel.receive_payload()
            is_reusable = is_pooled
        except OSError as error:
            description = f"the call of {request.method} on {address}"
            if self.is_closed:
                raise AbortedError(f"{description} was canceled") from error
            # If the host has rebooted, each of its idle connections would fail one more call.
            with self._lock:
                self._close_idle_channels(address)
            reason = f"no progress for {timeout:g} s" if isinstance(error, TimeoutError) else error
            raise UnreachableError(f"{description} failed: {reason}") from error
        finally:
            if channel:
                self._release_channel(address, channel, is_reusable)
        if reply.error:
            raise decode_error(reply.error)
        return reply.header, reply_payload

    def _take_idle_channel(self, address: str) -> CallChannel | None:
        with self._lock:
            while self._idle_channels[address]:
                channel = self._idle_channels[address].pop()
                if not is_readable(channel.stream.connection):  # The server may have closed it.
                    self._active_channels.add(channel)
                    return channel
                channel.stream.connection.close()
        return None

    async def _connect_channel(
        self, channel: CallChannel, socket_address: tuple, timeout: float
    ) -> None:
        stream = channel.stream
        with self._lock:
            if self.is_closed:
                raise ConnectionAbortedError
            self._active_channels.add(channel)
        await stream.connect(socket_address)
        if self.is_closed:  # An interruption before connect() has no effect.
            raise ConnectionAbortedError
        await Handshake(stream, self._token, timeout).request_connection(Hello(self._job_id))
        limit_send_buffer(stream.connection)  # Bulk calls share the link's queue with the mesh.
        stream.set_timeout(timeout)

    def _release_channel(self, address: str, channel: CallChannel, is_reusable: bool) -> None:
        channel.stream.unregister()
        with self._lock:
            self._active_channels.discard(channel)
            idle_channels = self._idle_channels[address]
            is_full = len(idle_channels) >= MAX_IDLE_CONNECTIONS_PER_ADDRESS
            if is_reusable and not is_full and not self.is_closed:
                idle_channels.append(channel)
            else:
                channel.stream.connection.close()

    def _close_idle_channels(self, address: str) -> None:
        for channel in self._idle_channels.pop(address, ()):
            channel.stream.connection.close()
