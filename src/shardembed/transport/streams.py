"""A socket with one interface for the event loop and for a thread that blocks on it."""

import asyncio
import errno
import math
import os
import socket
import struct
from collections.abc import Awaitable, Callable
from typing import Any

from shardembed.transport.lost_connections import TCP_ESTABLISHED, LossDetector
from shardembed.transport.sockets import configure_socket, set_keepalive

LOSS_CHECK_SECONDS = 1
# A shorter timeout expires before a lost connection is detected.
MIN_CHECKED_TIMEOUT_SECONDS = 10.0
MAX_KEEPALIVE_COUNT = 127  # The kernel's limit.
WAKE_UP_BYTES = 2**18
PENDING_ERROR_NUMBERS = (errno.EINPROGRESS, errno.EALREADY)  # Of `connect`.


def resolve_future(future: asyncio.Future[bool], is_ready: bool) -> None:
    if not future.done():
        future.set_result(is_ready)


class Stream:
    """A method raises TimeoutError if no byte moves for the timeout of `set_mode`.

    On the side that connects, it raises ConnectionError earlier if the connection is lost.

    Each system call releases the GIL, which a busy thread then keeps for a switch interval. So a
    blocking stream moves a frame in one call, and another stays registered between its reads.
    """

    # Sent and received by all streams of this process. A rare lost update does not matter.
    total_bytes = 0

    def __init__(self, connection: socket.socket) -> None:
        self.connection = connection
        self._timeout: float | None = None
        self._loop: asyncio.AbstractEventLoop | None = None  # Set while it is registered.
        self._readable: asyncio.Future[bool] | None = None
        self._is_drained = False
        self._socket_address: Any = None  # Set on the side that connects.
        # Of the running stall. The timeout consists of `_count_waits()` waits.
        self._expired_wait_count = 0
        self._detector: LossDetector | None = None

    def set_mode(self, is_blocking: bool, timeout: float | None) -> None:
        self.unregister()
        self._timeout = timeout
        timeout = self._get_wait_seconds()
        self.connection.setblocking(is_blocking)
        if is_blocking:  # With `settimeout`, Python would make a system call for each packet.
            microseconds = 0 if timeout is None else max(1, round(timeout * 10**6))
            time_value = struct.pack("ll", *divmod(microseconds, 10**6))
            for option in (socket.SO_SNDTIMEO, socket.SO_RCVTIMEO):
                self.connection.setsockopt(socket.SOL_SOCKET, option, time_value)

    def set_timeout(self, timeout: float | None) -> None:
        if self.connection.getblocking():
            self.set_mode(True, timeout)
        self._timeout = timeout

    def is_link_working(self) -> bool:
        """Return whether the peer's kernel has acknowledged in time what was sent to it."""
        if self.connection.fileno() < 0:
            return False
        state, _, timeout_count = self.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 3)
        return state == TCP_ESTABLISHED and not timeout_count

    def unregister(self) -> None:
        """Call this in the event loop, before the socket is closed or passed to another thread."""
        if self._loop:
            self._loop.remove_reader(self.connection.fileno())
        self._loop, self._is_drained = None, False

    async def connect(self, socket_address: Any) -> None:
        configure_socket(self.connection)
        self._socket_address = socket_address
        self.set_timeout(self._timeout)
        try:
            while (code := self.connection.connect_ex(socket_address)) in PENDING_ERROR_NUMBERS:
                await self._wait_for_socket(self._wait_until_writable)
        finally:
            self._end_stall()
        if code:
            raise OSError(code, os.strerror(code))

    async def send_buffers(self, buffers: list[Any]) -> int:
        """Return the number of bytes that were sent, which is positive."""
        try:
            while True:
                try:
                    byte_count = self.connection.sendmsg(buffers, (), socket.MSG_NOSIGNAL)
                except BlockingIOError:
                    await self._wait_for_socket(self._wait_until_writable)
                    continue
                Stream.total_bytes += byte_count
                return byte_count
        finally:
            if self._expired_wait_count:
                self._end_stall()

    async def receive_into(self, target: memoryview, flags: int = 0) -> int:
        """Return the number of bytes that were received, which is positive."""
        try:
            while True:
                if self._is_drained:
                    await self._wait_for_socket(self._wait_until_readable)
                try:
                    byte_count = self.connection.recv_into(target, 0, flags)
                except BlockingIOError:
                    self._is_drained = True
                    continue
                if not byte_count:
                    raise ConnectionResetError("the peer closed the connection")
                self._is_drained = byte_count < len(target) and not self.connection.getblocking()
                Stream.total_bytes += byte_count
                return byte_count
        finally:
            if self._expired_wait_count:
                self._end_stall()

    async def receive_prefix(self, target: memoryview) -> int:
        """Like `receive_into`, for bytes that the peer is known to send. It waits for most of them.

        A blocked thread is woken once per WAKE_UP_BYTES instead of for each packet. That could
        leave it waiting for the last bytes of `target`, so those need a later call.
        """
        if len(target) < 2 * WAKE_UP_BYTES or not self.connection.getblocking():
            return await self.receive_into(target, socket.MSG_WAITALL)
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, WAKE_UP_BYTES)
        try:
            return await self.receive_into(target[:-WAKE_UP_BYTES], socket.MSG_WAITALL)
        finally:
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 1)

    def _count_waits(self) -> int:
        timeout = self._timeout or 0.0
        is_checked = self._socket_address and timeout >= MIN_CHECKED_TIMEOUT_SECONDS
        return math.ceil(timeout / LOSS_CHECK_SECONDS) if is_checked else 1

    def _get_wait_seconds(self) -> float | None:
        return None if self._timeout is None else self._timeout / self._count_waits()

    async def _wait_for_socket(self, wait_once: Callable[[], Awaitable[bool]]) -> None:
        """Return when the system call is worth repeating. If it blocks, it has already waited."""
        if not self.connection.getblocking() and await wait_once():
            return
        self._expired_wait_count += 1
        if self._expired_wait_count >= self._count_waits():
            raise TimeoutError("timed out")
        if self._detector is None:
            self._detector = LossDetector(self.connection, self._socket_address)
            # While it awaits a reply, this side has nothing else to retransmit.
            set_keepalive(self.connection, LOSS_CHECK_SECONDS, MAX_KEEPALIVE_COUNT)
        if self._detector.is_lost():
            raise ConnectionError("the connection drops its packets, although new ones work")

    def _end_stall(self) -> None:
        detector, self._detector, self._expired_wait_count = self._detector, None, 0
        if detector:
            detector.close()
            set_keepalive(self.connection)

    async def _wait_until_readable(self) -> bool:
        self._readable = future = asyncio.get_running_loop().create_future()
        if self._loop is None:
            self._loop = future.get_loop()
            self._loop.add_reader(self.connection.fileno(), self._handle_readable)
        try:
            return await self._wait_for_future(future)
        finally:
            self._readable = None

    def _handle_readable(self) -> None:
        if self._readable:
            resolve_future(self._readable, True)
        else:
            self.unregister()

    async def _wait_until_writable(self) -> bool:
        future, descriptor = asyncio.get_running_loop().create_future(), self.connection.fileno()
        future.get_loop().add_writer(descriptor, resolve_future, future, True)
        try:
            return await self._wait_for_future(future)
        finally:
            future.get_loop().remove_writer(descriptor)

    async def _wait_for_future(self, future: asyncio.Future[bool]) -> bool:
        """The loop handles ready sockets before due timers, so its own delay is no timeout."""
        timer = None
        if (seconds := self._get_wait_seconds()) is not None:
            timer = future.get_loop().call_later(seconds, resolve_future, future, False)
        try:
            return await future
        finally:
            if timer:
                timer.cancel()
