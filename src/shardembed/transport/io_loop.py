"""The threads that move the frames of a mesh: each connection has a sender and a receiver.

They run in kernels, and take the GIL only to begin a message or to process a received frame.
"""

import collections
import functools
import heapq
import itertools
import os
import socket
import threading
from collections.abc import Callable
from typing import Any

import numpy as np

from shardembed.jit.addresses import get_array_address
from shardembed.transport import socket_kernels
from shardembed.transport.frame_checksum import hash_bytes
from shardembed.transport.frames import Buffer, MessageReader, OutgoingMessage
from shardembed.transport.transfers import TransferTable
from shardembed.transport.tuning import MeshTuning, set_niceness


def get_buffer_address(buffer: Buffer) -> int:
    return get_array_address(np.frombuffer(buffer, np.uint8))


def hash_payload(payload: Buffer) -> int:
    return int(hash_bytes(np.frombuffer(payload, np.uint8)))


def create_socket_error(code: int) -> OSError:
    if code == socket_kernels.END_OF_STREAM:
        return ConnectionResetError("the peer closed the connection")
    return OSError(code, os.strerror(code))


def load_socket_kernels() -> None:
    """Compile or load the kernels, so that no timeout of a mesh covers the delay."""
    with open(os.eventfd(1), "rb", buffering=0) as file:
        polls = np.array([(file.fileno(), socket_kernels.POLLIN, 0)], socket_kernels.POLL)
        words = np.zeros(socket_kernels.MESSAGE_WORD_COUNT, np.int64)
        socket_kernels.send_frames(np.empty(0, socket_kernels.SEND_STATE), polls, words)
        socket_kernels.signal_event(file.fileno())
        socket_kernels.receive_frames(
            np.empty(0, socket_kernels.RECEIVE_STATE), polls, False, words
        )
    for buffer in (bytes(1), bytearray(1)):
        get_buffer_address(buffer)
    hash_payload(bytearray(1))


class FrameTable:
    """The frames of one message, as `socket_kernels.send_frames` reads them."""

    def __init__(self, message: OutgoingMessage, stream_id: int, frame_bytes: int) -> None:
        self.message = message
        self._buffers: list[Buffer] = []  # They own the memory that the table refers to.
        words: list[int] = []
        while not message.is_encoded:
            buffers = message.cut_frame(stream_id, frame_bytes)
            self._buffers += buffers
            words += len(buffers), False
            for buffer in buffers:
                words += get_buffer_address(buffer), len(buffer)
        self._words = np.array(words, np.int64)
        self._start = self.frame = get_buffer_address(self._words)
        self.stop = self._start + self._words.nbytes

    def get_frame_stop(self, frame: int) -> int:
        """Return the address after the frame at the address `frame`."""
        return frame + socket_kernels.PAIR_BYTES * (
            1 + int(self._words[(frame - self._start) // 8])
        )


class IoLoop:
    """Serves one direction of `connections`, by peer, in a thread until `table` fails."""

    def __init__(
        self,
        connections: dict[int, socket.socket],
        stream_id: int,
        table: TransferTable,
        tuning: MeshTuning,
        on_exit: Callable[[], None],
    ) -> None:
        self._stream_id, self._table, self._tuning = stream_id, table, tuning
        self._on_exit = on_exit
        self._peers = list(connections)
        self._descriptors = [connection.fileno() for connection in connections.values()]
        # The file object closes the descriptor when no thread can write to it any more.
        self._wake_file = open(os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC), "r+b", buffering=0)  # noqa: SIM115
        self._wake_lock = threading.Lock()
        self._polls = np.zeros(len(connections) + 1, socket_kernels.POLL)
        self._polls[-1] = self._wake_file.fileno(), socket_kernels.POLLIN, 0
        self.thread = threading.Thread(target=self._run_thread, name="mesh", daemon=True)

    def wake(self) -> None:
        with self._wake_lock:
            if not self._wake_file.closed:
                socket_kernels.signal_event(self._wake_file.fileno())

    def _run_thread(self) -> None:
        try:
            set_niceness(self._tuning.thread_nice)
            self._serve_connections()
        except BaseException as error:
            self._table.fail(error)
        finally:
            with self._wake_lock:
                self._wake_file.close()
            self._on_exit()

    def _serve_connections(self) -> None:
        raise NotImplementedError


class ReceiveLoop(IoLoop):
    def _serve_connections(self) -> None:
        table, polls = self._table, self._polls
        polls["descriptor"][:-1], polls["events"] = self._descriptors, socket_kernels.POLLIN
        readers = [
            MessageReader(
                self._stream_id,
                functools.partial(table.allocate_message, peer),
                functools.partial(table.record_received_message, peer),
                hash_payload,
            )
            for peer in self._peers
        ]
        states = np.zeros(len(readers), socket_kernels.RECEIVE_STATE)
        finished, count = np.arange(len(readers) + 1), len(readers)
        while table.failure is None:
            for index in finished[:count].tolist():
                *_, byte_count, low_water, error_code = states.item(index)
                try:
                    if error_code:
                        raise create_socket_error(error_code)
                    if byte_count:
                        readers[index].process_bytes(byte_count)
                except OSError as error:
                    polls["descriptor"][index] = -1
                    table.record_receive_error(self._peers[index], error)
                payload, staging = readers[index].get_buffers()
                payload_segment = get_buffer_address(payload), len(payload)
                staging_segment = get_buffer_address(staging), len(staging)
                states[index] = *payload_segment, *staging_segment, 0, low_water, 0
            if table.failure is None:
                waits_for_frames = self._tuning.wait_for_whole_frames
                count = socket_kernels.receive_frames(states, polls, waits_for_frames, finished)


class SendLoop(IoLoop):
    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.sent_message_count = 0
        self._indices = {peer: index for index, peer in enumerate(self._peers)}
        self._inbox: collections.deque[tuple[int, int, OutgoingMessage]] = collections.deque()
        self._states = np.zeros(len(self._peers), socket_kernels.SEND_STATE)
        self._states["descriptor"] = self._descriptors
        self._polls[:-1] = -1, socket_kernels.POLLOUT, 0

    def add_message(self, peer: int, priority: int, message: OutgoingMessage) -> None:
        """Thread-safe. The message is sent after the next call of `wake` at the latest."""
        self._inbox.append((self._indices[peer], priority, message))

    def count_sent_bytes(self) -> int:
        return int(self._states["sent_bytes"].sum())

    def _serve_connections(self) -> None:
        frames, stops, errors = (self._states[name] for name in ("frame", "stop", "error"))
        queues: list[list[tuple[int, int, FrameTable]]] = [[] for _ in self._peers]
        # The entry of `queues` that each busy connection has taken.
        current: dict[int, tuple[int, int, FrameTable]] = {}
        sequence, scratch = itertools.count(), np.zeros(socket_kernels.MESSAGE_WORD_COUNT, np.int64)
        while self._table.failure is None:
            idle = []
            for index, entry in list(current.items()):
                if errors[index]:
                    error = create_socket_error(int(errors[index]))
                    raise self._table.describe_peer_error(self._peers[index], error)
                if frames[index] == stops[index]:
                    table = current.pop(index)[-1]
                    table.frame = int(frames[index])
                    idle.append(index)
                    if table.frame == table.stop:
                        self.sent_message_count += table.message.part_count
                        self._table.record_sent_message(self._peers[index], table.message.key)
                    else:
                        heapq.heappush(queues[index], entry)
            while self._inbox:
                index, priority, message = self._inbox.popleft()
                table = FrameTable(message, self._stream_id, self._tuning.frame_bytes)
                heapq.heappush(queues[index], (priority, next(sequence), table))
                if index not in current:
                    idle.append(index)
                elif priority < current[index][0]:
                    stops[index] = current[index][-1].get_frame_stop(int(frames[index]))
            for index in idle:
                if queues[index] and index not in current:
                    *_, table = current[index] = heapq.heappop(queues[index])
                    frames[index], stops[index] = table.frame, table.stop
            if self._table.failure is None:
                socket_kernels.send_frames(self._states, self._polls, scratch)
