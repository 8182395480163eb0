"""The control calls of many hosts in one process, without sockets."""

import asyncio
import collections
import types

import msgspec

from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.transport.calls import Envelope, decode_error
from shardembed.transport.handlers import MethodTable
from shardembed.transport.routing import DELIVER_METHOD, RoutedCall
from shardembed.transport.rpc import UnreachableError


class InMemoryNetwork:
    """A call over one of `blocked_pairs` times out if `is_silent`, and otherwise fails at once."""

    def __init__(self, host_count, is_silent=True):
        self._is_silent = is_silent
        self.tables = {address: MethodTable(address) for address in map(str, range(host_count))}
        self.blocked_pairs, self.dropped_pairs = set(), set()
        # By source, the destinations of its own routed calls.
        self.destinations = collections.defaultdict(list)
        self.ping_counts = collections.Counter()
        self._sources_by_id = {}
        self.control_clients = {address: self._create_client(address) for address in self.tables}

    def _create_client(self, source):
        async def call_async(target, method, header, payload, timeout, is_pooled=True, **_):
            self.ping_counts[source] += method == "cluster.ping"
            if method == DELIVER_METHOD:
                sender_id = msgspec.msgpack.decode(header, type=RoutedCall).sender_id
                if self._sources_by_id.setdefault(sender_id, source) == source:
                    self.destinations[source].append(target)
            if (source, target) in self.blocked_pairs:
                self.dropped_pairs.add((source, target))
                await asyncio.sleep(timeout * self._is_silent)
                raise UnreachableError("timeout")
            reply, content = await self.tables[target].run_handler(
                Envelope(method, header), memoryview(payload)
            )
            if reply.error:
                raise decode_error(reply.error)
            return reply.header, content

        table = self.tables[source]
        server = types.SimpleNamespace(methods=table, register_method=table.register_method)
        control_rpc = ControlRpcClient(server, types.SimpleNamespace(call_async=call_async))
        control_rpc.router.intermediaries = list(self.tables)[-16:]
        return control_rpc
