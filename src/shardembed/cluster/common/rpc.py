"""Typed calls between agents."""

from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from shardembed.cluster.common.messages import Command, CommandHeader
from shardembed.errors import PeerError
from shardembed.system.threads import map_in_threads
from shardembed.transport import methods
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

# A command reaches 1,000 hosts in three hops, and no host sends it more than this many times.
BROADCAST_FANOUT = 16
MAX_CONCURRENT_CALLS = 128
METHOD_PREFIX = "cluster."


def call_control_method(
    client: RpcClient, address: str, name: str, request: object, reply_type: Any, timeout: float
) -> Any:
    return methods.call_method(client, address, METHOD_PREFIX + name, request, reply_type, timeout)


class ControlRpcClient:
    def __init__(self, server: Server, client: RpcClient) -> None:
        self._server = server
        self._client = client
        self.register_method("ping", type(None), lambda _: None)
        self.register_method("probe", tuple[list[str], float], self._handle_probe)

    def register_method(self, name: str, request_type: Any, handler: Callable[[Any], Any]) -> None:
        methods.register_method(self._server, METHOD_PREFIX + name, request_type, handler)

    def call(
        self, address: str, name: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        return call_control_method(self._client, address, name, request, reply_type, timeout)

    def register_command_handler(
        self, handler: Callable[[str, Command], None], timeout: float
    ) -> None:
        def handle_command(request: tuple[CommandHeader, msgspec.Raw]) -> None:
            header, encoded_command = request
            handler(header.generation_id, msgspec.msgpack.decode(encoded_command, type=Command))
            self._forward_command(header, encoded_command, timeout)

        self.register_method("command", tuple[CommandHeader, msgspec.Raw], handle_command)

    def broadcast_command(self, header: CommandHeader, command: Command, timeout: float) -> None:
        """Return when every address of `header` has queued `command`."""
        self._forward_command(header, msgspec.Raw(msgspec.msgpack.encode(command)), timeout)

    def find_unreachable(self, addresses: Sequence[str], timeout: float) -> list[str]:
        def is_reachable(address: str) -> bool:
            try:
                self.call(address, "ping", None, None, timeout)
            except PeerError:
                return False
            return True

        results = map_in_threads(is_reachable, addresses, MAX_CONCURRENT_CALLS)
        return [address for address, result in zip(addresses, results, strict=True) if not result]

    def _handle_probe(self, request: tuple[list[str], float]) -> list[str]:
        return self.find_unreachable(*request)

    def _forward_command(self, header: CommandHeader, command: msgspec.Raw, timeout: float) -> None:
        def send_to_subtree(index: int) -> None:
            root, *others = header.addresses[index::BROADCAST_FANOUT]
            request = (CommandHeader(header.generation_id, tuple(others)), command)
            self.call(root, "command", request, None, timeout)

        map_in_threads(
            send_to_subtree,
            range(min(len(header.addresses), BROADCAST_FANOUT)),
            MAX_CONCURRENT_CALLS,
        )
