"""The encoding of remote calls. A request or reply is an envelope and a bulk payload."""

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
from shardembed.transport.streams import Stream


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
    """Sends and receives on an authenticated stream. Errors are OSErrors."""

    def __init__(self, stream: Stream, job_id: str) -> None:
        self.stream = stream
        self._stream_id = compute_stream_id(job_id, "")
        self._reader = MessageReader(stream, self._stream_id)

    async def send(self, envelope: Envelope, payload: Buffer) -> None:
        messages = [msgspec.msgpack.encode(envelope), payload]
        await send_messages(self.stream, self._stream_id, messages)

    async def receive_envelope(self) -> Envelope:
        try:
            return msgspec.msgpack.decode(await self._reader.read_message(0), type=Envelope)
        except (ValueError, msgspec.DecodeError) as error:
            raise ProtocolError(f"the envelope of a call is invalid: {error}") from error

    async def receive_payload(self) -> memoryview:
        return await self._reader.read_message(1)
