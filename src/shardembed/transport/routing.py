"""Calls that reach their destination through a third host if the direct link is broken.

A call whose packets get no acknowledgement is also sent through intermediaries, and the destination
runs it once. Doing so for every late reply would multiply the load of an overloaded destination.
See journal/design/control-plane.md.
"""

import asyncio
import contextlib
import itertools
import random
import secrets
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

import msgspec

from shardembed.errors import AbortedError, PeerError
from shardembed.transport.calls import Envelope, decode_error
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.frames import Buffer
from shardembed.transport.handlers import MethodTable, Reply
from shardembed.transport.rpc import RpcClient, UnreachableError
from shardembed.transport.streams import Stream

DELIVER_METHOD = "routing.deliver"
FORWARD_METHOD = "routing.forward"
# A call without a reply after this time is also sent through another host.
DETOUR_DELAY_SECONDS = 1.0
INTERMEDIARY_COUNT = 3
# A call with this timeout has time for more routes. Between two racks, most of them are broken too.
LONG_CALL_SECONDS = 20.0
LONG_CALL_INTERMEDIARY_COUNT = 16
# A link can also break after it has delivered a request, and then only the reply is missing.
LOST_REPLY_SECONDS = 15.0


class RoutedCall(msgspec.Struct, frozen=True, array_like=True):
    sender_id: str
    index: int
    # The sender no longer waits for any of its calls of this destination with a lower index.
    first_open_index: int
    destination: str
    timeout: float
    request: Envelope


@dataclass
class SenderRecord:
    first_open_index: int = 0
    replies: dict[int, asyncio.Task[tuple[Envelope, Buffer]]] = field(default_factory=dict)


class Router:
    """Has the `call` and `call_async` of an RpcClient. Only the event loop changes its state."""

    def __init__(
        self, methods: MethodTable, client: RpcClient, delay_seconds: float = DETOUR_DELAY_SECONDS
    ) -> None:
        """`delay_seconds` is the time after which a call may also be sent on the next route."""
        self._methods, self._client, self._delay_seconds = methods, client, delay_seconds
        self._sender_id = secrets.token_hex(8)
        self._indices = itertools.count()
        self._open_indices: defaultdict[str, set[int]] = defaultdict(set)
        # By destination, the intermediary whose reply arrived first in the last call.
        self._detours: dict[str, str | None] = {}
        # The destinations whose kernel has acknowledged a call that has no reply in time.
        self.late_addresses: set[str] = set()
        self._senders: defaultdict[tuple[str, str], SenderRecord] = defaultdict(SenderRecord)
        self._decoder = msgspec.msgpack.Decoder(RoutedCall)
        # The addresses of agents that are probably alive. Any thread may replace it.
        self.intermediaries: Sequence[str] = ()
        self.recent_peers: Sequence[str] = ()  # More of them, known without a coordinator or etcd.
        methods.register_method(DELIVER_METHOD, self._deliver_call)
        methods.register_method(FORWARD_METHOD, self._forward_call)

    def call(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]:
        return start_coroutine(self.call_async(address, method, header, payload, timeout)).result()

    async def call_async(
        self, address: str, method: str, header: bytes, payload: Buffer = b"", timeout: float = 30.0
    ) -> tuple[bytes, memoryview]:
        with self.open_call(address, method, header, timeout) as call:
            return await self.send_call(call, payload)

    @contextlib.contextmanager
    def open_call(
        self, address: str, method: str, header: bytes, timeout: float
    ) -> Iterator[RoutedCall]:
        """Until the context ends, the destination answers each copy of the call with one reply."""
        index, open_indices = next(self._indices), self._open_indices[address]
        open_indices.add(index)
        request = Envelope(method, header)
        try:
            yield RoutedCall(self._sender_id, index, min(open_indices), address, timeout, request)
        finally:
            open_indices.remove(index)

    async def send_call(self, call: RoutedCall, payload: Buffer) -> tuple[bytes, memoryview]:
        attempts: dict[asyncio.Task[tuple[bytes, memoryview]], str | None] = {}
        try:
            return await self._try_routes(call, payload, attempts)
        finally:
            for attempt in attempts:
                attempt.cancel()

    def has_detour(self, address: str) -> bool:
        return self._detours.get(address) is not None

    def suggest_detours(self, address: str, intermediaries: Sequence[str]) -> None:
        """Send the next call to `address` also through one of these, which have reached it."""

        async def set_detour() -> None:
            for intermediary in intermediaries:
                if intermediary != self._methods.address and not self._detours.get(intermediary):
                    self._detours[address] = intermediary
                    return

        start_coroutine(set_detour()).result()

    async def _try_routes(
        self, call: RoutedCall, payload: Buffer, attempts: dict[asyncio.Task, str | None]
    ) -> tuple[bytes, memoryview]:
        """Add running tasks to `attempts`, each with its intermediary, until one has a reply."""
        address, header = call.destination, msgspec.msgpack.encode(call)

        streams: list[Stream] = []
        lost_reply_time = time.monotonic() + LOST_REPLY_SECONDS

        def start_attempt(intermediary: str | None) -> None:
            method = FORWARD_METHOD if intermediary else DELIVER_METHOD
            arguments = (intermediary or address, method, header, payload, call.timeout)
            attempt = asyncio.create_task(
                self._client.call_async(
                    *arguments, on_stream=None if intermediary else streams.append
                )
            )
            attempt.add_done_callback(lambda task: task.cancelled() or task.exception())
            attempts[attempt] = intermediary

        start_attempt(None)
        (direct_attempt,) = attempts
        if detour := self._detours.get(address):
            start_attempt(detour)
        candidates, delay_seconds = None, min(self._delay_seconds, call.timeout / 4)
        while attempts:
            done, _ = await asyncio.wait(
                attempts,
                timeout=None if candidates == [] else delay_seconds,
                return_when=asyncio.FIRST_COMPLETED,
            )
            for attempt in [each for each in attempts if each in done]:
                intermediary = attempts.pop(attempt)
                if not isinstance(error := attempt.exception(), UnreachableError):
                    self._detours[address] = intermediary
                    self.late_addresses.discard(address)
                    return attempt.result()
                if self._detours.get(address) == intermediary:
                    self._detours[address] = None
                if attempt is direct_attempt and isinstance(error.__cause__, TimeoutError):
                    raise error
            is_delivered = not direct_attempt.done() and any(map(Stream.is_link_working, streams))
            if is_delivered and time.monotonic() < lost_reply_time:
                self.late_addresses.add(address)
                continue
            self.late_addresses.discard(address)
            if candidates is None:
                candidates = self._choose_intermediaries(call.timeout, address, detour)
            if candidates:
                start_attempt(candidates.pop())
        return direct_attempt.result()

    def _choose_intermediaries(self, timeout: float, *omitted_addresses: str | None) -> list[str]:
        known_addresses = {*self.intermediaries, *self.recent_peers}
        addresses = list(known_addresses - {self._methods.address, *omitted_addresses})
        count = INTERMEDIARY_COUNT if timeout < LONG_CALL_SECONDS else LONG_CALL_INTERMEDIARY_COUNT
        return random.sample(addresses, min(len(addresses), count))

    async def _forward_call(self, header: bytes, payload: memoryview) -> Reply:
        call = self._decoder.decode(header)
        arguments = (call.destination, DELIVER_METHOD, header, payload, call.timeout)
        try:
            return await self._client.call_async(*arguments)
        except AbortedError as error:
            if self._client.is_closed:
                raise UnreachableError(f"{self._methods.address} is exiting") from error
            raise

    async def _deliver_call(self, header: bytes, payload: memoryview) -> Reply:
        call = self._decoder.decode(header)
        sender = self._senders[call.sender_id, call.destination]
        sender.first_open_index = max(sender.first_open_index, call.first_open_index)
        for index in [index for index in sender.replies if index < sender.first_open_index]:
            del sender.replies[index]
        if call.index < sender.first_open_index:
            raise PeerError(f"the call of {call.request.method} has already ended")
        if call.index not in sender.replies:
            handler = self._methods.run_handler(call.request, payload)
            sender.replies[call.index] = asyncio.create_task(handler)
        reply, reply_payload = await sender.replies[call.index]
        if reply.error:
            raise decode_error(reply.error)
        return reply.header, reply_payload
