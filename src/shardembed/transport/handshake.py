"""Mutual authentication by challenge and response. The token is never sent.

server: MAGIC, nonce
client: MAGIC, nonce, signed Hello
server: signed HandshakeResponse
"""

import hmac
import secrets
import struct
import time
from collections.abc import Awaitable, Callable
from typing import Literal, TypeVar

import msgspec

from shardembed.transport.frames import ProtocolError
from shardembed.transport.streams import Stream

MAGIC = b"shardembed/8\n"
NONCE_BYTES = 32
# The length and the HMAC-SHA256 of the record that follows.
RECORD_PREFIX = struct.Struct("<H32s")
HANDSHAKE_TIMEOUT_SECONDS = 20.0

Record = TypeVar("Record")


class RefusedError(ProtocolError):
    """The peer has another token, job or protocol version. A retry cannot succeed."""


class Hello(msgspec.Struct, frozen=True):
    job_id: str
    # None opens an RPC connection. The other fields apply only to a mesh connection.
    generation: str | None = None
    source_index: int = 0
    destination_index: int = 0
    host_count: int = 0
    connection_index: int = 0
    connection_count: int = 1  # Between these two hosts.


class HandshakeResponse(msgspec.Struct, frozen=True):
    status: Literal["accepted", "retry", "refused"]
    reason: str = ""


class Handshake:
    """One side of the handshake on `stream`. All receive calls share one deadline."""

    def __init__(self, stream: Stream, token: str | None, timeout: float) -> None:
        self._stream = stream
        self._key = (token or "").encode()
        self._deadline = time.monotonic() + timeout
        self._nonces = b""

    async def request_connection(self, hello: Hello) -> None:
        """Run the client's side. Raise RefusedError, or another OSError if a retry may succeed."""
        client_nonce = secrets.token_bytes(NONCE_BYTES)
        self._nonces = await self._receive_nonce() + client_nonce
        self._stream.connection.sendall(
            MAGIC + client_nonce + self._encode_record(b"client", hello)
        )
        response = await self._receive_record(b"server", HandshakeResponse)
        if response.status != "accepted":
            raise (ConnectionError if response.status == "retry" else RefusedError)(response.reason)

    async def answer_request(
        self, validate_hello: Callable[[Hello], Awaitable[HandshakeResponse]]
    ) -> Hello | None:
        """Run the server's side. Return the authenticated Hello if `validate_hello` accepts it."""
        server_nonce = secrets.token_bytes(NONCE_BYTES)
        self._stream.connection.sendall(MAGIC + server_nonce)
        self._nonces = server_nonce + await self._receive_nonce()
        try:
            hello = await self._receive_record(b"client", Hello)
        except RefusedError:
            # A real signature would let an unauthenticated client test guessed tokens offline.
            self._stream.connection.sendall(bytes(RECORD_PREFIX.size))
            raise
        response = await validate_hello(hello)
        self._stream.connection.sendall(self._encode_record(b"server", response))
        return hello if response.status == "accepted" else None

    def _compute_signature(self, role: bytes, record: bytes) -> bytes:
        return hmac.digest(self._key, role + self._nonces + record, "sha256")

    def _encode_record(self, role: bytes, value: msgspec.Struct) -> bytes:
        record = msgspec.msgpack.encode(value)
        return RECORD_PREFIX.pack(len(record), self._compute_signature(role, record)) + record

    async def _receive_record(self, role: bytes, record_type: type[Record]) -> Record:
        length, signature = RECORD_PREFIX.unpack(await self._receive_bytes(RECORD_PREFIX.size))
        record = await self._receive_bytes(length)
        if not hmac.compare_digest(signature, self._compute_signature(role, record)):
            raise RefusedError("authentication failed: the two hosts have different tokens")
        try:
            return msgspec.msgpack.decode(record, type=record_type)
        except (ValueError, msgspec.DecodeError) as error:
            raise RefusedError(f"the handshake record is invalid: {error}") from error

    async def _receive_nonce(self) -> bytes:
        if await self._receive_bytes(len(MAGIC)) != MAGIC:
            raise RefusedError("the peer is not a shardembed agent with the same protocol version")
        return await self._receive_bytes(NONCE_BYTES)

    async def _receive_bytes(self, byte_count: int) -> bytes:
        data, offset = bytearray(byte_count), 0
        while offset < byte_count:
            if (remaining_seconds := self._deadline - time.monotonic()) <= 0:
                raise TimeoutError("the handshake timed out")
            self._stream.set_timeout(remaining_seconds)
            offset += await self._stream.receive_into(memoryview(data)[offset:])
        return bytes(data)
