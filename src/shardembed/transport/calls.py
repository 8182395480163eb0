"""The encoding of remote calls. A request or reply is an envelope and a bulk payload."""

import socket
from collections.abc import Iterator

import msgspec

from shardembed.errors import ShardembedError
from shardembed.system.buffers import acquire_buffer
from shardembed.transport.frames import (
    MAX_FRAME_BYTES,
    Buffer,
    MessageKey,
    MessageReader,
    OutgoingMessage,
    ProtocolError,
    compute_stream_id,
    get_byte_views,
    skip_sent_bytes,
)

MAX_CALL_BYTES = 2**32


class RemoteError(msgspec.Struct):
    # The names of the exception's class and its base classes, most specific first.
    class_names: list[str]
    message: str
    attributes: dict[str, int | float | str | None]


class Envelope(msgspec.Struct):
    method: str = ""
    header: bytes = b""
    error: RemoteError | None = None


def get_class_name(error_class: type) -> str:
    return f"{error_class.__module__}.{error_class.__qualname__}"


def iterate_error_classes(base: type[ShardembedError]) -> Iterator[type[ShardembedError]]:
    yield base
    for subclass in base.__subclasses__():
        yield from iterate_error_classes(subclass)


def encode_error(error: ShardembedError) -> RemoteError:
    attributes = {
        name: value
        for name, value in vars(error).items()
        if value is None or type(value) in (int, float, str)
    }
    return RemoteError([*map(get_class_name, type(error).__mro__)], str(error), attributes)


def decode_error(remote: RemoteError) -> ShardembedError:
    """Rebuild the error as the most specific ShardembedError that this process has imported."""
    classes = {get_class_name(entry): entry for entry in iterate_error_classes(ShardembedError)}
    error_class = next((classes[n] for n in remote.class_names if n in classes), ShardembedError)
    # A subclass's __init__ may have other parameters than the message.
    error = error_class.__new__(error_class, remote.message)
    vars(error).update(remote.attributes)
    return error


class CallChannel:
    """Sends and receives on an authenticated, blocking connection. Errors are OSErrors.

    Each frame takes one system call, so that a bulk transfer rarely acquires the GIL.
    """

    def __init__(self, connection: socket.socket, job_id: str) -> None:
        self.connection = connection
        self.transferred_bytes = 0
        self._stream_id = compute_stream_id(job_id, "")
        self._reader = MessageReader(self._stream_id, self._allocate_part, self._count_part)
        self._parts: list[memoryview] = []
        self._complete_part_count = 0

    def send(self, envelope: Envelope, payload: Buffer) -> None:
        parts = [get_byte_views([part]) for part in (msgspec.msgpack.encode(envelope), payload)]
        if (byte_count := max(sum(map(len, views)) for views in parts)) > MAX_CALL_BYTES:
            raise ShardembedError(f"a call has {byte_count} bytes; the limit is {MAX_CALL_BYTES}")
        envelope_message, payload_message = (
            OutgoingMessage((0, 0, index, 0), views) for index, views in enumerate(parts)
        )
        buffers = []
        while not envelope_message.is_encoded:
            buffers += envelope_message.encode_frame(self._stream_id, MAX_FRAME_BYTES)
        while not payload_message.is_encoded:
            buffers += payload_message.encode_frame(self._stream_id, MAX_FRAME_BYTES)
            while buffers:
                sent_bytes = self.connection.sendmsg(buffers, (), socket.MSG_NOSIGNAL)
                self.transferred_bytes += sent_bytes
                buffers = skip_sent_bytes(buffers, sent_bytes)

    def receive(self) -> tuple[Envelope, memoryview]:
        while self._complete_part_count < 2:
            self.transferred_bytes += self._reader.receive(self.connection)
        envelope, payload = self._parts
        self._parts, self._complete_part_count = [], 0
        try:
            return msgspec.msgpack.decode(envelope, type=Envelope), payload
        except (ValueError, msgspec.DecodeError) as error:
            raise ProtocolError(f"the envelope of a call is invalid: {error}") from error

    def _allocate_part(self, key: MessageKey, byte_count: int) -> memoryview:
        index = len(self._parts)
        if index > 1 or key != (0, 0, index, 0) or byte_count > MAX_CALL_BYTES:
            raise ProtocolError(f"a call has the unexpected message {key} of {byte_count} bytes")
        try:
            self._parts.append(acquire_buffer(byte_count).data)
        except (MemoryError, OSError) as error:
            raise ProtocolError(f"cannot allocate {byte_count} bytes for a call") from error
        return self._parts[-1]

    def _count_part(self, key: MessageKey) -> None:
        self._complete_part_count += 1
