"""A socket with one interface for the event loop and for a thread that blocks on it."""

import asyncio
import errno
import os
import socket
import struct
from typing import Any

from shardembed.transport.sockets import configure_socket

TCP_ESTABLISHED = 1


def resolve_future(future: asyncio.Future[bool], is_ready: bool) -> None:
    if not future.done():
        future.set_result(is_ready)


class Stream:
    """A method raises TimeoutError if no byte moves for the timeout of `set_mode`.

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

    def set_mode(self, is_blocking: bool, timeout: float | None) -> None:
        self.unregister()
        self._timeout = timeout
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
        connection = self.connection
        configure_socket(connection)
        if connection.getblocking():
            connection.settimeout(self._timeout)
            connection.connect(socket_address)
            connection.setblocking(True)
            return
        if (code := connection.connect_ex(socket_address)) == errno.EINPROGRESS:
            await self._wait_until_writable()
            code = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if code:
            raise OSError(code, os.strerror(code))

    async def send_buffers(self, buffers: list[Any]) -> int:
        """Return the number of bytes that were sent, which is positive."""
        while True:
            try:
                byte_count = self.connection.sendmsg(buffers, (), socket.MSG_NOSIGNAL)
            except BlockingIOError:
                await self._wait_until_writable()
                continue
            Stream.total_bytes += byte_count
            return byte_count

    async def receive_into(self, target: memoryview, flags: int = 0) -> int:
        """Return the number of bytes that were received, which is positive."""
        while True:
            if self._is_drained:
                await self._wait_until_readable()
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

    async def _wait_until_readable(self) -> None:
        self._readable = future = self._create_future()
        if self._loop is None:
            self._loop = future.get_loop()
            self._loop.add_reader(self.connection.fileno(), self._handle_readable)
        try:
            await self._wait_for_future(future)
        finally:
            self._readable = None

    def _handle_readable(self) -> None:
        if self._readable:
            resolve_future(self._readable, True)
        else:
            self.unregister()

    async def _wait_until_writable(self) -> None:
        future, descriptor = self._create_future(), self.connection.fileno()
        future.get_loop().add_writer(descriptor, resolve_future, future, True)
        try:
            await self._wait_for_future(future)
        finally:
            future.get_loop().remove_writer(descriptor)

    def _create_future(self) -> asyncio.Future[bool]:
        if self.connection.getblocking():
            raise TimeoutError("timed out")  # The kernel has already waited.
        return asyncio.get_running_loop().create_future()

    async def _wait_for_future(self, future: asyncio.Future[bool]) -> None:
        """The loop handles ready sockets before due timers, so its own delay is no timeout."""
        timer = None
        if self._timeout is not None:
            timer = future.get_loop().call_later(self._timeout, resolve_future, future, False)
        try:
            if not await future:
                raise TimeoutError("timed out")
        finally:
            if timer:
                timer.cancel()
