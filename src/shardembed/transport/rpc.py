"""The client of the methods that a Server registers."""

import socket
import threading
from collections.abc import Callable
from typing import Protocol

from shardembed.errors import AbortedError, PeerError
from shardembed.transport.calls import CallChannel, Envelope, decode_error
from shardembed.transport.event_loop import run_blocking
from shardembed.transport.frames import Buffer
from shardembed.transport.handshake import Handshake, Hello
from shardembed.transport.sockets import (
    interrupt_socket,
    is_readable,
    resolve_address,
    resolve_in_event_loop,
)
from shardembed.transport.streams import Stream
from shardembed.transport.tuning import limit_request_buffer

MAX_IDLE_CONNECTIONS_PER_ADDRESS = 4


class UnreachableError(PeerError):
    """A call has no reply. Its handler may have run, or may still run."""


class Caller(Protocol):
    def call(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]: ...


class ChannelPool:
    """The connections of one client to one address. Thread-safe."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self.idle_channels: list[CallChannel] = []
        self._active_channels: set[CallChannel] = set()

    def take_idle_channel(self) -> CallChannel | None:
        with self._lock:
            while self.idle_channels:
                channel = self.idle_channels.pop()
                if not is_readable(channel.stream.connection):  # The server may have closed it.
                    self._active_channels.add(channel)
                    return channel
                channel.stream.connection.close()
        return None

    def add_active_channel(self, channel: CallChannel) -> None:
        with self._lock:
            self._active_channels.add(channel)

    def release_channel(self, channel: CallChannel, is_reusable: bool) -> None:
        channel.stream.unregister()
        with self._lock:
            self._active_channels.discard(channel)
            if is_reusable and len(self.idle_channels) < MAX_IDLE_CONNECTIONS_PER_ADDRESS:
                self.idle_channels.append(channel)
                return
        channel.stream.connection.close()

    def close_idle_channels(self) -> None:
        with self._lock:
            channels, self.idle_channels = self.idle_channels, []
        for channel in channels:
            channel.stream.connection.close()

    def interrupt_calls(self) -> None:
        with self._lock:
            for channel in self._active_channels:
                interrupt_socket(channel.stream.connection)


class RpcClient:
    """Thread-safe. Each concurrent call has its own connection, which later calls reuse.

    The blocking calls of each method have their own pool, so that a transfer shares neither a lock
    nor a connection with the event loop's calls, such as heartbeats.
    """

    def __init__(self, job_id: str, token: str | None) -> None:
        self._job_id = job_id
        self._token = token
        # By address and method. That of the event loop's calls is "".
        self._pools: dict[str, dict[str, ChannelPool]] = {}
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
        self.is_closed = True
        for pools in list(self._pools.values()):
            for pool in list(pools.values()):
                pool.interrupt_calls()
                pool.close_idle_channels()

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
        pools = self._pools.setdefault(address, {})
        pool = pools.setdefault(request.method if is_blocking else "", ChannelPool())
        try:
            channel = idle_channel = pool.take_idle_channel() if is_pooled else None
            if channel is None:
                family, socket_address = (
                    resolve_address(address)
                    if is_blocking
                    else await resolve_in_event_loop(address)
                )
                channel = CallChannel(Stream(socket.socket(family)), self._job_id)
                pool.add_active_channel(channel)
            if self.is_closed:
                raise ConnectionAbortedError
            channel.stream.set_mode(is_blocking, timeout)
            if on_stream:
                on_stream(channel.stream)
            if idle_channel is None:
                await self._connect_channel(channel, socket_address, timeout)
            elif is_blocking:
                limit_request_buffer(channel.stream.connection)
            await channel.send(request, payload)
            reply, reply_payload = await channel.receive_envelope(), await channel.receive_payload()
            is_reusable = is_pooled
        except OSError as error:
            description = f"the call of {request.method} on {address}"
            if self.is_closed:
                raise AbortedError(f"{description} was canceled") from error
            # If the host has rebooted, each of its idle connections would fail one more call.
            for each in list(pools.values()):
                each.close_idle_channels()
            reason = f"no progress for {timeout:g} s" if isinstance(error, TimeoutError) else error
            raise UnreachableError(f"{description} failed: {reason}") from error
        finally:
            if channel:
                pool.release_channel(channel, is_reusable and not self.is_closed)
        if reply.error:
            raise decode_error(reply.error)
        return reply.header, reply_payload

    async def _connect_channel(
        self, channel: CallChannel, socket_address: tuple, timeout: float
    ) -> None:
        stream = channel.stream
        await stream.connect(socket_address)
        if self.is_closed:  # An interruption before connect() has no effect.
            raise ConnectionAbortedError
        await Handshake(stream, self._token, timeout).request_connection(Hello(self._job_id))
        limit_request_buffer(stream.connection)  # Bulk calls share the link's queue with the mesh.
        stream.set_timeout(timeout)
