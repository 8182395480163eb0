"""The wire format of calls. A message is a sequence of frames."""

import socket
import struct
from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

from xxhash import xxh3_64, xxh3_64_intdigest

# Any C-contiguous object with the buffer protocol. collections.abc.Buffer needs Python 3.12.
Buffer: TypeAlias = Any
MessageKey: TypeAlias = tuple[int, int, int, int]

# Stream ID, message key, is_last, frame length, message length, offset.
HEADER_FIELDS = struct.Struct("<QIIIH?xIQQ")
# The checksums of those fields and of the payload.
CHECKSUMS = struct.Struct("<IQ")
HEADER_BYTES = HEADER_FIELDS.size + CHECKSUMS.size
MAX_FRAME_BYTES = 2**22
# Frames of short buffers are joined: one copy is faster than a hash call and an iovec for each.
MIN_MEAN_BUFFER_BYTES = 2**13
STAGING_BYTES = 2**14


class ProtocolError(ConnectionError):
    """The peer sent bytes that violate the protocol. The connection is unusable."""


def compute_stream_id(job_id: str, generation: str) -> int:
    return xxh3_64_intdigest(f"{len(job_id)}:{job_id}{generation}".encode())


def get_byte_views(buffers: Iterable[Buffer]) -> list[memoryview]:
    """Return a flat view of each non-empty buffer."""
    views = []
    for buffer in buffers:
        view = memoryview(buffer)
        if view.nbytes:
            views.append(view.cast("B"))
    return views


def encode_header(*fields: int) -> bytearray:
    """`fields` are HEADER_FIELDS and the payload's checksum."""
    header = bytearray(HEADER_FIELDS.pack(*fields[:-1]))
    return header + CHECKSUMS.pack(xxh3_64_intdigest(header) & 0xFFFFFFFF, fields[-1])


def skip_sent_bytes(buffers: list[Buffer], byte_count: int) -> list[Buffer]:
    """Return the part of the flat `buffers` that follows their first `byte_count` bytes."""
    for index, buffer in enumerate(buffers):
        if byte_count < len(buffer):
            return [memoryview(buffer)[byte_count:], *buffers[index + 1 :]]
        byte_count -= len(buffer)
    return []


class OutgoingMessage:
    """Cuts the concatenation of `views` into frames."""

    __slots__ = ("_offset", "_views", "byte_count", "is_encoded", "key")

    def __init__(self, key: MessageKey, views: list[memoryview]) -> None:
        self.key = key
        self._views = views[::-1]
        self.byte_count = sum(map(len, views))
        self._offset = 0
        self.is_encoded = False

    def encode_frame(self, stream_id: int, max_frame_bytes: int) -> list[Buffer]:
        """Call `cut_frame`, and write the payload's XXH3 to the header."""
        header, *buffers = self.cut_frame(stream_id, max_frame_bytes)
        hasher = xxh3_64()
        for buffer in buffers:
            hasher.update(buffer)
        header[-hasher.digest_size :] = hasher.intdigest().to_bytes(hasher.digest_size, "little")
        return [header, *buffers]

    def cut_frame(self, stream_id: int, max_frame_bytes: int) -> list[Buffer]:
        """Return the next frame's header, without the payload's checksum, and payload buffers."""
        offset = self._offset
        frame_bytes = min(max_frame_bytes, self.byte_count - offset)
        self._offset += frame_bytes
        self.is_encoded = self._offset == self.byte_count

        buffers: list[Buffer] = []
        missing_bytes = frame_bytes
        if self._offset == self.byte_count:
            buffers, self._views, missing_bytes = self._views[::-1], [], 0
        while missing_bytes:
            view = self._views.pop()
            if len(view) > missing_bytes:
                self._views.append(view[missing_bytes:])
                view = view[:missing_bytes]
            buffers.append(view)
            missing_bytes -= len(view)
        if len(buffers) > 1 and frame_bytes < len(buffers) * MIN_MEAN_BUFFER_BYTES:
            buffers = [b"".join(buffers)]
        lengths = (frame_bytes, self.byte_count, offset)
        return [encode_header(stream_id, *self.key, self.is_encoded, *lengths, 0), *buffers]


class MessageReader:
    """Reassembles and verifies the messages of one connection.

    `allocate(key, byte_count)` returns the memory of a new message, or raises ProtocolError if the
    message is not acceptable. `deliver(key)` is called when all of its frames have been verified.
    """

    def __init__(
        self,
        stream_id: int,
        allocate: Callable[[MessageKey, int], memoryview],
        deliver: Callable[[MessageKey], None],
    ) -> None:
        self._stream_id = stream_id
        self._allocate = allocate
        self._deliver = deliver
        self._staging = memoryview(bytearray(STAGING_BYTES))
        self._staged_bytes = 0
        # The memory and the next offset of each incomplete message.
        self._messages: dict[MessageKey, tuple[memoryview, int]] = {}
        # The key, payload, checksum and is_last of the frame whose payload is incomplete.
        self._frame: tuple[MessageKey, memoryview, int, bool]
        self.missing_bytes = 0

    def get_buffers(self) -> tuple[memoryview, memoryview]:
        """Return where the next bytes go: the rest of the current payload, then a staging area."""
        if self.missing_bytes:
            return self._frame[1][-self.missing_bytes :], self._staging[:HEADER_BYTES]
        return self._staging[:0], self._staging[self._staged_bytes :]

    def process_bytes(self, byte_count: int) -> None:
        """Process the first `byte_count` bytes of the buffers of `get_buffers`."""
        payload_bytes = min(byte_count, self.missing_bytes)
        self._staged_bytes += byte_count - payload_bytes
        self.missing_bytes -= payload_bytes
        if payload_bytes and not self.missing_bytes:
            self._finish_frame()
        if self._staged_bytes >= HEADER_BYTES:
            self._parse_staged_bytes()

    def receive(self, connection: socket.socket) -> int:
        """Wait for a whole payload, or any other bytes. Return their count, or raise at EOF."""
        payload, staging = self.get_buffers()
        flags = socket.MSG_WAITALL if payload else 0
        if not (byte_count := connection.recv_into(payload or staging, 0, flags)):
            raise ConnectionResetError("the peer closed the connection")
        self.process_bytes(byte_count)
        return byte_count

    def _parse_staged_bytes(self) -> None:
        staged = self._staging[: self._staged_bytes]
        while len(staged) >= HEADER_BYTES:
            payload = self._start_frame(staged)
            prefix = staged[HEADER_BYTES : HEADER_BYTES + len(payload)]
            payload[: len(prefix)] = prefix
            staged = staged[HEADER_BYTES + len(prefix) :]
            self.missing_bytes = len(payload) - len(prefix)
            if not self.missing_bytes:
                self._finish_frame()
        self._staged_bytes = len(staged)
        if staged:
            self._staging[: len(staged)] = staged

    def _start_frame(self, header: memoryview) -> memoryview:
        header_checksum = xxh3_64_intdigest(header[: HEADER_FIELDS.size]) & 0xFFFFFFFF
        expected_checksum, checksum = CHECKSUMS.unpack_from(header, HEADER_FIELDS.size)
        if header_checksum != expected_checksum:
            raise ProtocolError("the checksum of a frame header is wrong")
        fields = HEADER_FIELDS.unpack_from(header)
        key: Any = fields[1:5]
        is_last, frame_bytes, message_bytes, offset = fields[5:]
        if fields[0] != self._stream_id:
            raise ProtocolError(f"a frame of message {key} is from another job or generation")
        stop = offset + frame_bytes
        memory, expected_offset = self._messages.pop(key, (None, 0))
        if (
            frame_bytes > MAX_FRAME_BYTES
            or offset != expected_offset
            or stop > message_bytes
            or (is_last and stop != message_bytes)
            or (memory is not None and len(memory) != message_bytes)
        ):
            raise ProtocolError(
                f"a frame of message {key} has the invalid range [{offset}, {stop}) of "
                f"{message_bytes} bytes; the expected offset is {expected_offset}"
            )
        if memory is None:
            memory = self._allocate(key, message_bytes)
        if not is_last:
            self._messages[key] = (memory, stop)
        payload = memory[offset:stop]
        self._frame = (key, payload, checksum, is_last)
        return payload

    def _finish_frame(self) -> None:
        key, payload, checksum, is_last = self._frame
        del self._frame
        if xxh3_64_intdigest(payload) != checksum:
            raise ProtocolError(f"the checksum of a frame of message {key} is wrong")
        if is_last:
            self._deliver(key)
