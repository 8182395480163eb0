"""The encoding of remote calls. A request or reply is an envelope and a bulk payload."""

import socket
from collections.abc import Iterator

import msgspec

from shardembed.errors import ShardembedError
from shardembed.transport.frames import (
    Buffer,
    MessageReader,
    ProtocolError,
    compute_stream_id,
    send_messages,
)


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
        self._stream_id = compute_stream_id(job_id, "")
        self._reader = MessageReader(connection, self._stream_id)

    def send(self, envelope: Envelope, payload: Buffer) -> None:
        send_messages(self.connection, self._stream_id, [msgspec.msgpack.encode(envelope), payload])

    def receive(self) -> tuple[Envelope, memoryview]:
        envelope, payload = self._reader.read_message(0), self._reader.read_message(1)
        try:
            return msgspec.msgpack.decode(envelope, type=Envelope), payload
        except (ValueError, msgspec.DecodeError) as error:
            raise ProtocolError(f"the envelope of a call is invalid: {error}") from error
