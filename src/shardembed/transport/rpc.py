"""The client of the methods that a Server registers."""

import select
import socket
import struct
import threading
from collections import defaultdict

from shardembed.errors import AbortedError, PeerError
from shardembed.transport.calls import CallChannel, Envelope, decode_error
from shardembed.transport.frames import Buffer
from shardembed.transport.handshake import Handshake, Hello
from shardembed.transport.sockets import configure_socket, interrupt_socket, resolve_address
from shardembed.transport.tuning import limit_send_buffer

MAX_IDLE_CONNECTIONS_PER_ADDRESS = 4


def is_readable(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLIN)
    return bool(poller.poll(0))


def set_kernel_timeout(connection: socket.socket, timeout: float) -> None:
    """Make a blocking call return its partial count after `timeout`, or raise BlockingIOError.

    With `settimeout`, Python would make a system call for each packet.
    """
    time_value = struct.pack("ll", *divmod(max(1, round(timeout * 10**6)), 10**6))
    for option in (socket.SO_SNDTIMEO, socket.SO_RCVTIMEO):
        connection.setsockopt(socket.SOL_SOCKET, option, time_value)


class RpcClient:
    """Thread-safe. Each concurrent call has its own connection, which later calls reuse."""

    def __init__(self, job_id: str, token: str | None) -> None:
        self._job_id = job_id
        self._token = token
        self._lock = threading.Lock()
        self._idle_channels: defaultdict[str, list[CallChannel]] = defaultdict(list)
        self._active_channels: set[CallChannel] = set()
        self._is_closed = False

    def call(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]:
        """Return the handler's header and payload, or raise its ShardembedError.

        PeerError is raised if the connection fails or no byte moves for `timeout` seconds (up to
        twice that inside a frame). The handler may then have run, or may still run.
        A call is never repeated automatically.
        """
        channel, reply = None, None
        try:
            if (channel := self._take_idle_channel(address)) is None:
                family, socket_address = resolve_address(address)
                channel = CallChannel(socket.socket(family), self._job_id)
                self._connect_channel(channel, socket_address, timeout)
            set_kernel_timeout(channel.connection, timeout)
            channel.send(Envelope(method, header), payload)
            reply, reply_payload = channel.receive()
        except OSError as error:
            if self._is_closed:
                raise AbortedError(f"the call of {method} on {address} was canceled") from error
            is_timeout = isinstance(error, TimeoutError | BlockingIOError)
            reason = f"no progress for {timeout:g} s" if is_timeout else error
            raise PeerError(f"the call of {method} on {address} failed: {reason}") from error
        finally:
            if channel:
                self._release_channel(address, channel, is_reusable=reply is not None)
        if reply.error:
            raise decode_error(reply.error)
        return reply.header, reply_payload

    def close(self) -> None:
        """Fail current and later calls with AbortedError."""
        with self._lock:
            self._is_closed = True
            for channel in self._active_channels:
                interrupt_socket(channel.connection)
            for address in list(self._idle_channels):
                self._close_idle_channels(address)

    def _take_idle_channel(self, address: str) -> CallChannel | None:
        with self._lock:
            while self._idle_channels[address]:
                channel = self._idle_channels[address].pop()
                if not is_readable(channel.connection):  # It is readable if the server closed it.
                    self._active_channels.add(channel)
                    return channel
                channel.connection.close()
        return None

    def _connect_channel(self, channel: CallChannel, socket_address: tuple, timeout: float) -> None:
        connection = channel.connection
        with self._lock:
            if self._is_closed:
                raise ConnectionAbortedError
            self._active_channels.add(channel)
        configure_socket(connection)
        connection.settimeout(timeout)
        connection.connect(socket_address)
        if self._is_closed:  # An interruption before connect() has no effect.
            raise ConnectionAbortedError
        Handshake(connection, self._token, timeout).request_connection(Hello(self._job_id))
        limit_send_buffer(connection)  # Bulk calls share the link's queue with the mesh.
        connection.settimeout(None)

    def _release_channel(self, address: str, channel: CallChannel, is_reusable: bool) -> None:
        with self._lock:
            self._active_channels.discard(channel)
            idle_channels = self._idle_channels[address]
            is_full = len(idle_channels) >= MAX_IDLE_CONNECTIONS_PER_ADDRESS
            if is_reusable and not is_full and not self._is_closed:
                idle_channels.append(channel)
                return
            channel.connection.close()
            if not is_reusable:
                # If the host has rebooted, each of its idle connections would fail one more call.
                self._close_idle_channels(address)

    def _close_idle_channels(self, address: str) -> None:
        for channel in self._idle_channels.pop(address):
            channel.connection.close()
