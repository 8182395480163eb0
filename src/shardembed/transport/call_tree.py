"""Calls of many hosts at once. The sender calls one relay per group of about sqrt(N) hosts.

A relay forwards `RoutedCall`s, which their destinations run once. So the sender repeats on its own
routes each call that a relay has not answered, and a failed relay costs only time.
See journal/design/control-plane.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterable, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple

import msgspec

from shardembed.errors import PeerError, ShardembedError
from shardembed.faults import reach_fault_point
from shardembed.system.cancellation import Cancellation
from shardembed.system.compression import compress_bytes, decompress_bytes
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.handlers import MethodTable, Reply
from shardembed.transport.routing import DELIVER_METHOD, RoutedCall, Router
from shardembed.transport.rpc import RpcClient

RELAY_METHOD = "routing.relay"
# Fewer hosts are called directly.
MIN_TREE_HOST_COUNT = 32
# A relay returns the replies that it has after this time. The sender waits one second longer.
RELAY_SECONDS = 1.5


class Call(NamedTuple):
    address: str
    request: object
    timeout: float


class TreeRouter(Router):
    def __init__(self, methods: MethodTable, client: RpcClient) -> None:
        super().__init__(methods, client)
        methods.register_method(RELAY_METHOD, self._relay_calls)

    def start_calls(
        self, method: str, calls: Iterable[Call], reply_type: Any
    ) -> dict[str, Future[Any]]:
        """Return the reply of each address. The earliest address of each group is its relay.

        The handler of `method` should take less than RELAY_SECONDS.
        """
        encoded = [call._replace(request=msgspec.msgpack.encode(call.request)) for call in calls]
        futures: dict[str, Future[Any]] = {call.address: Future() for call in encoded}
        size = math.isqrt(len(encoded)) if len(encoded) >= MIN_TREE_HOST_COUNT else 1
        decoder = msgspec.msgpack.Decoder(reply_type)

        async def finish_call(call: RoutedCall, payload: bytes, reply: bytes | None) -> None:
            try:
                content = reply or (await self.send_call(call, payload))[1]
                futures[call.destination].set_result(decoder.decode(content))
            except Exception as error:
                futures[call.destination].set_exception(error)

        async def call_group(group: Sequence[Any]) -> None:
            with contextlib.ExitStack() as stack:
                requests = [
                    (stack.enter_context(self.open_call(address, method, b"", timeout)), payload)
                    for address, payload, timeout in group
                ]
                replies = await self._call_relay(requests) if len(requests) > 1 else {}
                await asyncio.gather(
                    *(
                        finish_call(c, payload, replies.get(c.destination))
                        for c, payload in requests
                    )
                )

        for start in range(0, len(encoded), size):
            start_coroutine(call_group(encoded[start : start + size]))
        return futures

    def gather_replies(
        self,
        method: str,
        required: Sequence[Call],
        optional: Sequence[Call],
        reply_type: Any,
        cancellation: Cancellation,
    ) -> dict[str, Any]:
        """Raise the error of a `required` call, and omit each `optional` one with a PeerError."""
        futures, replies = self.start_calls(method, [*required, *optional], reply_type), {}
        for call in required:
            replies[call.address] = cancellation.get_result(futures[call.address])
        for call in optional:
            with contextlib.suppress(PeerError):
                replies[call.address] = cancellation.get_result(futures[call.address])
        return replies

    async def _call_relay(self, requests: Sequence[tuple[RoutedCall, bytes]]) -> dict[str, bytes]:
        address, content = requests[0][0].destination, msgspec.msgpack.encode(requests)
        try:
            _, reply = await self._client.call_async(
                address, RELAY_METHOD, b"", compress_bytes(content), RELAY_SECONDS + 1
            )
        except ShardembedError:
            return {}
        return msgspec.msgpack.decode(decompress_bytes(reply), type=dict[str, bytes])

    async def _relay_calls(self, _: bytes, payload: memoryview) -> Reply:
        """Omit the errors too. A destination repeats its handler's error to the sender."""
        replies: dict[str, memoryview] = {}

        async def forward_call(call: RoutedCall, request: bytes) -> None:
            arguments = DELIVER_METHOD, msgspec.msgpack.encode(call), request, call.timeout
            with contextlib.suppress(ShardembedError):
                _, replies[call.destination] = await self._client.call_async(
                    call.destination, *arguments
                )

        try:
            requests = msgspec.msgpack.decode(
                decompress_bytes(payload), type=list[tuple[RoutedCall, bytes]]
            )
        except (OSError, msgspec.DecodeError) as error:
            raise PeerError(f"a request for {RELAY_METHOD} is invalid: {error}") from error
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(RELAY_SECONDS):
                await asyncio.gather(*(forward_call(*request) for request in requests))
        reach_fault_point("routing.relayed")
        return b"", compress_bytes(msgspec.msgpack.encode(replies))
