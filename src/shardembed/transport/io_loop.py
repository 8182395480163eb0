"""The threads that move the frames of a mesh: each connection has a sender and a receiver."""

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
    """The send queue and the reader of one non-blocking socket. One thread uses each."""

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

    @property
    def has_messages(self) -> bool:
        return bool(self._unsent_buffers or self._queue)

    def add_message(self, priority: int, message: OutgoingMessage) -> None:
        heapq.heappush(self._queue, (priority, next(self._sequence), message))

    def send_frame(self) -> bool:
        """Send at most one frame, so that peers progress evenly. Return whether it fitted."""
        if not self._unsent_buffers:
            message = self._current_message = self._queue[0][2]
            self._unsent_buffers = message.encode_frame(self._stream_id, self._tuning.frame_bytes)
            if message.is_encoded:
                heapq.heappop(self._queue)
        try:
            byte_count = self.socket.sendmsg(self._unsent_buffers, (), socket.MSG_NOSIGNAL)
        except BlockingIOError:
            return False
        self.sent_bytes += byte_count
        self._unsent_buffers = skip_sent_bytes(self._unsent_buffers, byte_count)
        if not self._unsent_buffers and self._current_message.is_encoded:
            self.sent_message_count += self._current_message.part_count
            self._table.record_sent_message(self.peer, self._current_message.key)
        return not self._unsent_buffers

    def receive_frames(self) -> None:
        try:
            self._reader.receive(self.socket)
            if self._reader.missing_bytes:  # The payload usually arrives with its header.
                self._reader.receive(self.socket)
        except BlockingIOError:
            pass
        low_water_bytes = max(1, self._reader.missing_bytes)
        if self._tuning.wait_for_whole_frames and low_water_bytes != self._receive_low_water_bytes:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, low_water_bytes)
            self._receive_low_water_bytes = low_water_bytes


class IoLoop:
    """Serves one direction of `connections` in a thread, until `table` fails."""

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
        self.thread = threading.Thread(target=self._run_thread, name="mesh", daemon=True)

    def wake(self) -> None:
        with self._wake_lock:
            if not self._wake_file.closed:
                os.eventfd_write(self._wake_file.fileno(), 1)

    def _run_thread(self) -> None:
        try:
            set_niceness(self._tuning.thread_nice)
            self._serve_connections()
        except BaseException as error:
            self._table.fail(error)
        finally:
            with self._wake_lock:
                self._wake_file.close()
            self._inbox.clear()
            self._on_exit()

    def _serve_connections(self) -> None:
        raise NotImplementedError


class ReceiveLoop(IoLoop):
    def _serve_connections(self) -> None:
        with select.epoll() as poller:
            for descriptor in (self._wake_file.fileno(), *self._connections):
                poller.register(descriptor, select.EPOLLIN)
            while self._table.failure is None:
                for descriptor, _ in poller.poll():
                    if connection := self._connections.get(descriptor):
                        try:
                            connection.receive_frames()
                        except OSError as error:
                            poller.unregister(descriptor)
                            self._table.record_receive_error(connection.peer, error)


class SendLoop(IoLoop):
    def add_message(
        self, connection: PeerConnection, priority: int, message: OutgoingMessage
    ) -> None:
        """Thread-safe. The message is sent after the next call of `wake` at the latest."""
        self._inbox.append((connection, priority, message))

    def _serve_connections(self) -> None:
        poller = select.poll()  # Unlike epoll, it changes its descriptors without a system call.
        poller.register(self._wake_file, select.POLLIN)
        writable: dict[PeerConnection, None] = {}  # In the order of their turns.
        blocked_count = 0
        while self._table.failure is None:
            if blocked_count or not writable:
                for descriptor, _ in poller.poll(0 if writable else None):
                    if descriptor in self._connections:
                        poller.unregister(descriptor)
                        writable[self._connections[descriptor]] = None
                        blocked_count -= 1
                    else:
                        os.eventfd_read(descriptor)
            while self._inbox:
                connection, priority, message = self._inbox.popleft()
                if not connection.has_messages:
                    writable[connection] = None
                connection.add_message(priority, message)
            for connection in list(writable):
                del writable[connection]
                try:
                    if not connection.send_frame():
                        poller.register(connection.socket, select.POLLOUT)
                        blocked_count += 1
                    elif connection.has_messages:
                        writable[connection] = None
                except OSError as error:
                    self._table.fail(self._table.describe_peer_error(connection.peer, error))
