"""Typed remote methods. Requests and replies are MessagePack, validated against their types.

A bulk method also has a payload in each direction, which is neither encoded nor copied.
"""

import inspect
from collections.abc import Callable
from typing import Any

import msgspec

from shardembed.errors import PeerError
from shardembed.transport.frames import Buffer
from shardembed.transport.rpc import Caller
from shardembed.transport.server import Server


def register_bulk_method(
    server: Server,
    name: str,
    request_type: Any,
    handler: Callable[[Any, memoryview], tuple[object, Buffer]],
) -> None:
    decoder = msgspec.msgpack.Decoder(request_type)

    def handle_request(header: bytes, payload: memoryview) -> tuple[bytes, Buffer]:
        reply, reply_payload = handler(decode_request(decoder, name, header), payload)
        return msgspec.msgpack.encode(reply), reply_payload

    server.register_method(name, handle_request, is_bulk=True)


def call_bulk_method(
    client: Caller,
    address: str,
    name: str,
    request: object,
    payload: Buffer,
    reply_type: Any,
    timeout: float,
) -> tuple[Any, memoryview]:
    header = msgspec.msgpack.encode(request)
    reply, reply_payload = client.call(address, name, header, payload, timeout=timeout)
    return msgspec.msgpack.decode(reply, type=reply_type), reply_payload


def register_method(
    server: Server, name: str, request_type: Any, handler: Callable[[Any], Any]
) -> None:
    """A coroutine function runs in the event loop, and another `handler` in a thread."""
    decoder = msgspec.msgpack.Decoder(request_type)

    def handle_request(_: bytes, payload: memoryview) -> tuple[bytes, bytes]:
        return b"", msgspec.msgpack.encode(handler(decode_request(decoder, name, payload)))

    async def await_request(_: bytes, payload: memoryview) -> tuple[bytes, bytes]:
        return b"", msgspec.msgpack.encode(await handler(decode_request(decoder, name, payload)))

    is_async = inspect.iscoroutinefunction(handler)
    server.register_method(name, await_request if is_async else handle_request)


def call_method(
    client: Caller, address: str, name: str, request: object, reply_type: Any, timeout: float
) -> Any:
    _, reply = client.call(address, name, b"", msgspec.msgpack.encode(request), timeout=timeout)
    return msgspec.msgpack.decode(reply, type=reply_type)


def decode_request(decoder: msgspec.msgpack.Decoder, method: str, content: Buffer) -> Any:
    try:
        return decoder.decode(content)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise PeerError(f"a request for {method} is invalid: {error}") from error
