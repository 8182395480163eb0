"""Typed calls between agents. No call takes a thread, and all but pings avoid broken links."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Future
from typing import Any

import msgspec

from shardembed.cluster.common.messages import Command, CommandHeader
from shardembed.errors import PeerError
from shardembed.transport import methods
from shardembed.transport.call_tree import TreeRouter
from shardembed.transport.event_loop import start_coroutine
from shardembed.transport.handlers import ThreadPool
from shardembed.transport.rpc import Caller, RpcClient
from shardembed.transport.server import Server
from shardembed.transport.sockets import build_ping_payload

# A command reaches 1,000 hosts in three hops, and no host sends it more than this many times.
BROADCAST_FANOUT = 16
MAX_CONCURRENT_CALLS = 128
# More pings would wait for each other, and time out although their links work.
MAX_CONCURRENT_PINGS = 32
METHOD_PREFIX = "cluster."


def call_control_method(
    client: Caller, address: str, name: str, request: object, reply_type: Any, timeout: float
) -> Any:
    return methods.call_method(client, address, METHOD_PREFIX + name, request, reply_type, timeout)


def count_hops(host_count: int) -> int:
    """Return the height of the tree in which `host_count` hosts forward a command."""
    return 1 + count_hops(-(-(host_count - 1) // BROADCAST_FANOUT)) if host_count else 0


class ControlRpcClient:
    def __init__(self, server: Server, client: RpcClient) -> None:
        self._server = server
        self._client = client
        self._ping_payload = build_ping_payload()
        self.router = TreeRouter(server.methods, client)
        self.register_method("ping", bytes | None, self._handle_ping)
        self.register_method("probe", dict[str, float], self._handle_probe)

    def register_method(self, name: str, request_type: Any, handler: Callable[[Any], Any]) -> None:
        methods.register_method(self._server, METHOD_PREFIX + name, request_type, handler)

    def call(
        self, address: str, name: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        return call_control_method(self.router, address, name, request, reply_type, timeout)

    def call_directly(
        self, address: str, name: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        return call_control_method(self._client, address, name, request, reply_type, timeout)

    async def call_async(
        self, address: str, name: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        content = msgspec.msgpack.encode(request)
        _, reply = await self.router.call_async(
            address, METHOD_PREFIX + name, b"", content, timeout
        )
        return msgspec.msgpack.decode(reply, type=reply_type)

    def start_calls(
        self, name: str, requests: Mapping[str, object], reply_type: Any, timeout: float
    ) -> Future[dict[str, Any]]:
        """Call all addresses of `requests` at once. Each has its reply, or its PeerError."""

        async def call_address(address: str) -> Any:
            try:
                return await self.call_async(address, name, requests[address], reply_type, timeout)
            except PeerError as error:
                return error

        async def gather_replies() -> dict[str, Any]:
            replies = await asyncio.gather(*map(call_address, requests))
            return dict(zip(requests, replies, strict=True))

        return start_coroutine(gather_replies())

    def register_command_handler(
        self, handler: Callable[[str, Command], None], timeout: float
    ) -> None:
        pool = ThreadPool("command")

        def run_handler(header: CommandHeader, encoded_command: msgspec.Raw) -> None:
            handler(header.generation_id, msgspec.msgpack.decode(encoded_command, type=Command))

        async def handle_command(request: tuple[CommandHeader, msgspec.Raw]) -> None:
            await asyncio.gather(
                self._forward_command(*request, timeout), pool.run_function(run_handler, *request)
            )

        self.register_method("command", tuple[CommandHeader, msgspec.Raw], handle_command)

    def broadcast_command(self, header: CommandHeader, command: Command, timeout: float) -> None:
        """Return when every address of `header` has queued `command`. `timeout` is per hop."""
        encoded_command = msgspec.Raw(msgspec.msgpack.encode(command))
        start_coroutine(self._forward_command(header, encoded_command, timeout)).result()

    def find_unreachable(self, addresses: Sequence[str], timeout: float) -> list[str]:
        return start_coroutine(self._handle_probe(dict.fromkeys(addresses, timeout))).result()

    async def is_reachable(self, address: str, timeout: float) -> bool:
        """Return whether a new, direct connection to `address` works."""
        method, content = METHOD_PREFIX + "ping", msgspec.msgpack.encode(self._ping_payload)
        try:
            await self._client.call_async(address, method, b"", content, timeout, is_pooled=False)
        except PeerError:
            return False
        return True

    async def is_reached_by(self, address: str, own_address: str, timeout: float) -> bool:
        """Return whether new connections to and from `address` work."""
        method, content = METHOD_PREFIX + "probe", msgspec.msgpack.encode({own_address: timeout})
        try:
            _, reply = await self._client.call_async(address, method, b"", content, timeout, False)
        except PeerError:
            return False
        return not msgspec.msgpack.decode(reply)

    async def _handle_ping(self, request: bytes | None) -> bytes | None:
        return request

    async def _handle_probe(self, timeouts: Mapping[str, float]) -> list[str]:
        """Return the addresses in `timeouts` that do not answer a ping in time."""
        semaphore = asyncio.Semaphore(MAX_CONCURRENT_PINGS)

        async def ping_address(address: str) -> bool:
            async with semaphore:
                return await self.is_reachable(address, timeouts[address])

        results = await asyncio.gather(*map(ping_address, timeouts))
        return [address for address, result in zip(timeouts, results, strict=True) if not result]

    async def _forward_command(
        self, header: CommandHeader, command: msgspec.Raw, timeout: float
    ) -> None:
        async def send_to_subtree(index: int) -> None:
            root, *others = subtree = header.addresses[index::BROADCAST_FANOUT]
            request = (msgspec.structs.replace(header, addresses=tuple(others)), command)
            await self.call_async(
                root, "command", request, None, timeout * count_hops(len(subtree))
            )

        subtree_count = min(len(header.addresses), BROADCAST_FANOUT)
        await asyncio.gather(*map(send_to_subtree, range(subtree_count)))
