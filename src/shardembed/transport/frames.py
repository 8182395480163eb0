"""The wire format of calls. A call is a few messages, and a message is a sequence of frames."""

import struct
from collections.abc import Iterator, Sequence
from typing import Any, TypeAlias

from xxhash import xxh3_64_intdigest

from shardembed.errors import ShardembedError
from shardembed.system.buffers import acquire_buffer
from shardembed.transport.streams import Stream

# Any C-contiguous object with the buffer protocol. collections.abc.Buffer needs Python 3.12.
Buffer: TypeAlias = Any

# Stream ID, message index, is_last, frame length, message length, offset.
HEADER_FIELDS = struct.Struct("<Q8xI2x?xIQQ")
# The checksums of those fields and of the payload.
CHECKSUMS = struct.Struct("<IQ")
HEADER_BYTES = HEADER_FIELDS.size + CHECKSUMS.size
MAX_FRAME_BYTES = 2**22
MAX_MESSAGE_BYTES = 2**32
STAGING_BYTES = 2**14


class ProtocolError(ConnectionError):
    """The peer sent bytes that violate the protocol. The connection is unusable."""


def compute_stream_id(job_id: str, generation: str) -> int:
    return xxh3_64_intdigest(f"{len(job_id)}:{job_id}{generation}".encode())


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


def iterate_frames(stream_id: int, index: int, message: memoryview) -> Iterator[list[Buffer]]:
    """Yield the header and the payload of each frame of the message `index`."""
    for offset in range(0, len(message) or 1, MAX_FRAME_BYTES):
        payload = message[offset : offset + MAX_FRAME_BYTES]
        is_last = offset + len(payload) == len(message)
        fields = (stream_id, index, is_last, len(payload), len(message), offset)
        yield [encode_header(*fields, xxh3_64_intdigest(payload)), payload]


async def send_messages(stream: Stream, stream_id: int, messages: Sequence[Buffer]) -> None:
    """Make one system call for each frame of the last message. The others join its first frame."""
    views = [memoryview(message) for message in messages]
    views = [view.cast("B") if view.nbytes else memoryview(b"") for view in views]
    if (byte_count := max(map(len, views))) > MAX_MESSAGE_BYTES:
        raise ShardembedError(f"a call has {byte_count} bytes; the limit is {MAX_MESSAGE_BYTES}")
    buffers: list[Buffer] = []
    for index, view in enumerate(views):
        for frame in iterate_frames(stream_id, index, view):
            buffers += frame
            while buffers and index == len(views) - 1:
                buffers = skip_sent_bytes(buffers, await stream.send_buffers(buffers))


class MessageReader:
    """Reassembles and verifies the messages of one connection."""

    def __init__(self, stream: Stream, stream_id: int) -> None:
        self._stream = stream
        self._stream_id = stream_id
        self._staging = memoryview(bytearray(STAGING_BYTES))
        self._staged = self._staging[:0]  # Received, but not yet read.

    async def read_message(self, index: int) -> memoryview:
        """Return the next message, which must have `index`."""
        message, offset = None, 0
        while message is None or offset < len(message):
            stop, message_bytes, checksum = await self._read_header(index, offset)
            if message is None:
                message = allocate_message(message_bytes)
            if len(message) != message_bytes:
                raise ProtocolError(f"message {index} has {len(message)} and {message_bytes} bytes")
            await self._read_into(message[offset:stop])
            if xxh3_64_intdigest(message[offset:stop]) != checksum:
                raise ProtocolError(f"the checksum of a frame of message {index} is wrong")
            offset = stop
        return message

    async def _read_header(self, expected_index: int, expected_offset: int) -> tuple[int, int, int]:
        """Return the next frame's end in its message, the message's length, and the checksum."""
        header = memoryview(bytearray(HEADER_BYTES))
        await self._read_into(header)
        header_checksum, checksum = CHECKSUMS.unpack_from(header, HEADER_FIELDS.size)
        if xxh3_64_intdigest(header[: HEADER_FIELDS.size]) & 0xFFFFFFFF != header_checksum:
            raise ProtocolError("the checksum of a frame header is wrong")
        fields = HEADER_FIELDS.unpack_from(header)
        stream_id, index, is_last, frame_bytes, message_bytes, offset = fields
        if stream_id != self._stream_id:
            raise ProtocolError(f"a frame of message {index} is from another job")
        stop = offset + frame_bytes
        if (
            (index, offset) != (expected_index, expected_offset)
            or frame_bytes > MAX_FRAME_BYTES
            or not stop <= message_bytes <= MAX_MESSAGE_BYTES
            or is_last != (stop == message_bytes)
        ):
            raise ProtocolError(
                f"a frame of message {index} has the range [{offset}, {stop}) of {message_bytes} "
                f"bytes; expected the offset {expected_offset} of message {expected_index}"
            )
        return stop, message_bytes, checksum

    async def _read_into(self, target: memoryview) -> None:
        while target:
            if count := min(len(target), len(self._staged)):
                target[:count] = self._staged[:count]
                self._staged = self._staged[count:]
            elif len(target) >= STAGING_BYTES:
                count = await self._stream.receive_prefix(target)
            else:
                self._staged = self._staging[: await self._stream.receive_into(self._staging)]
            target = target[count:]


def allocate_message(byte_count: int) -> memoryview:
    try:
        return acquire_buffer(byte_count).data
    except (MemoryError, OSError) as error:
        raise ProtocolError(f"cannot allocate {byte_count} bytes for a call") from error
