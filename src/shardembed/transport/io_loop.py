"""The threads that move the frames of a mesh."""

import collections
import functools
import heapq
import itertools
import os
import select
import socket
import threading
from collections.abc import Callable

from shardembed.transport.frames import Buffer, MessageReader, OutgoingMessage, skip_sent_bytes
from shardembed.transport.transfers import TransferTable
from shardembed.transport.tuning import MeshTuning, set_niceness, tune_connection


class PeerConnection:
    """The send queue and the reader of one non-blocking socket. One thread uses it."""

    def __init__(
        self,
        peer: int,
        connection: socket.socket,
        stream_id: int,
        table: TransferTable,
        tuning: MeshTuning,
    ) -> None:
        connection.setblocking(False)
        tune_connection(connection, tuning)
        self.peer = peer
        self.socket = connection
        self.sent_bytes = 0
        self.sent_message_count = 0
        self.is_awaiting_write = False
        self._stream_id = stream_id
        self._table = table
        self._tuning = tuning
        self._reader = MessageReader(
            stream_id,
            functools.partial(table.allocate_message, peer),
            functools.partial(table.record_received_message, peer),
        )
        self._receive_low_water_bytes = 1
        self._queue: list[tuple[int, int, OutgoingMessage]] = []
        self._sequence = itertools.count()
        self._unsent_buffers: list[Buffer] = []
        self._current_message: OutgoingMessage

    def add_message(self, priority: int, message: OutgoingMessage) -> None:
        heapq.heappush(self._queue, (priority, next(self._sequence), message))

    def send_frames(self) -> bool:
        """Send about one full frame, so that peers progress evenly. Return whether more remains."""
        stop_bytes = self.sent_bytes + self._tuning.frame_bytes
        while (self._unsent_buffers or self._queue) and self.sent_bytes < stop_bytes:
            if not self._unsent_buffers:
                message = self._current_message = self._queue[0][2]
                frame_bytes = self._tuning.frame_bytes
                self._unsent_buffers = message.encode_frame(self._stream_id, frame_bytes)
                if message.is_encoded:
                    heapq.heappop(self._queue)
            try:
                byte_count = self.socket.sendmsg(self._unsent_buffers, (), socket.MSG_NOSIGNAL)
            except BlockingIOError:
                break
            self.sent_bytes += byte_count
            self._unsent_buffers = skip_sent_bytes(self._unsent_buffers, byte_count)
            if self._unsent_buffers:
                break
            if self._current_message.is_encoded:
                self.sent_message_count += self._current_message.part_count
                self._table.record_sent_message(self.peer, self._current_message.key)
        return bool(self._unsent_buffers or self._queue)

    def receive_frames(self) -> None:
        try:
            self._reader.receive(self.socket)
        except BlockingIOError:
            return
        low_water_bytes = max(1, self._reader.missing_bytes)
        if self._tuning.wait_for_whole_frames and low_water_bytes != self._receive_low_water_bytes:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_bytes)
            self._receive_low_water_bytes = low_water_bytes


class IoLoop:
    """Serves `connections` in one thread until `table` fails, and then closes them."""

    def __init__(
        self,
        connections: list[PeerConnection],
        table: TransferTable,
        tuning: MeshTuning,
        on_exit: Callable[[], None],
    ) -> None:
        self._tuning = tuning
        self._table = table
        self._on_exit = on_exit
        self._connections = {connection.socket.fileno(): connection for connection in connections}
        self._inbox: collections.deque[tuple[PeerConnection, int, OutgoingMessage]]
        self._inbox = collections.deque()
        # The file object closes the descriptor when no thread can write to it any more.
        self._wake_file = open(os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC), "r+b", buffering=0)  # noqa: SIM115
        self._wake_lock = threading.Lock()
        self._poller = select.epoll()
        for descriptor in (self._wake_file.fileno(), *self._connections):
            self._poller.register(descriptor, select.EPOLLIN)
        self.thread = threading.Thread(target=self._run_loop, name="mesh", daemon=True)

    def add_message(
        self, connection: PeerConnection, priority: int, message: OutgoingMessage
    ) -> None:
        """Thread-safe. The message is sent after the next call of `wake`."""
        self._inbox.append((connection, priority, message))

    def wake(self) -> None:
        with self._wake_lock:
            if not self._wake_file.closed:
                os.eventfd_write(self._wake_file.fileno(), 1)

    def _run_loop(self) -> None:
        try:
            set_niceness(self._tuning.thread_nice)
            while self._table.failure is None:
                for descriptor, events in self._poller.poll():
                    if connection := self._connections.get(descriptor):
                        self._serve_connection(connection, events)
                    elif descriptor == self._wake_file.fileno():
                        os.eventfd_read(descriptor)
                        self._start_messages()
        except BaseException as error:
            self._table.fail(error)
        finally:
            with self._wake_lock:
                self._wake_file.close()
            self._poller.close()
            self._inbox.clear()
            for connection in self._connections.values():
                connection.socket.close()
            self._on_exit()

    def _start_messages(self) -> None:
        connections = {}
        while self._inbox:
            connection, priority, message = self._inbox.popleft()
            connection.add_message(priority, message)
            connections[connection.peer] = connection
        for connection in connections.values():
            if not connection.is_awaiting_write and connection.socket.fileno() >= 0:
                self._serve_connection(connection, select.EPOLLOUT)

    def _serve_connection(self, connection: PeerConnection, events: int) -> None:
        try:
            if events & ~select.EPOLLOUT:
                connection.receive_frames()
            if events & select.EPOLLOUT:
                has_unsent_frames = connection.send_frames()
                if has_unsent_frames != connection.is_awaiting_write:
                    connection.is_awaiting_write = has_unsent_frames
                    mask = select.EPOLLIN | (select.EPOLLOUT if has_unsent_frames else 0)
                    self._poller.modify(connection.socket, mask)
        except OSError as error:
            self._poller.unregister(connection.socket)
            del self._connections[connection.socket.fileno()]
            connection.socket.close()
            self._table.record_disconnect(connection.peer, error)
