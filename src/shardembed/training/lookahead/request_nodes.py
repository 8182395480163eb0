"""The nodes that carry request messages to the owners, on the grid through a relay's index."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Argument, Messages, Node
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task
from shardembed.exchange.graph import ExchangeGraph, RelayLists, create_vector_lists
from shardembed.exchange.relay import build_relay_index
from shardembed.exchange.relay_parts import create_relay_parts
from shardembed.exchange.request_messages import MESSAGE_HEADER_BYTES
from shardembed.training import priorities


class RequestHop:
    """One request message from each of `sources`, and to each of `destinations`."""

    def __init__(
        self, graph: ExchangeGraph, sources: Sequence[int], destinations: Sequence[int]
    ) -> None:
        hosts, priority = np.arange(graph.routing.host_count), priorities.REQUESTS.frame
        self._is_source = np.isin(hosts, sources)
        self._is_destination = np.isin(hosts, destinations)
        empty_message = graph.scope.create_zeros(np.uint8, MESSAGE_HEADER_BYTES)
        self._empty_offset = graph.scope.arena.get_offset(empty_message)
        messages = Messages(len(sources), "host", priority, sources=sources)
        self.received = graph.add_node("receive_requests", messages=messages)

    def send_messages(self, task: Task, ranges: NDArray[np.int64]) -> None:
        """`ranges` has the start and the stop of the message for each host."""
        lengths = np.where(self._is_destination, ranges[:, 1] - ranges[:, 0], NO_MESSAGE)
        task.send_messages(self.received, Ranges(ranges[:, 0].copy(), lengths))

    def get_messages(self, task: Task) -> Ranges:
        """Return a message from each host. That of a host which is no source lists no request."""
        offsets, lengths = task.get_messages(self.received)
        return Ranges(
            np.where(self._is_source, offsets, self._empty_offset),
            np.where(self._is_source, lengths, MESSAGE_HEADER_BYTES),
        )


class RequestNodes:
    """`replies` and `gradients` are the arguments of the owners' and the requesters' lists."""

    def __init__(self, graph: ExchangeGraph, replies: Argument, gradients: Argument) -> None:
        routing = self._routing = graph.routing
        hosts = range(routing.host_count)
        self._first_hops, self._last_hops = [], []
        for route in routing.route_names:
            if route == "grid" and (relay := routing.relay):
                first = self._to_relays = RequestHop(graph, relay.column_hosts, relay.column_hosts)
                relayed: Node = graph.add_node(
                    "index_relayed_requests",
                    [first.received],
                    self._index_relayed_requests,
                    priority=priorities.REQUESTS.task,
                )
                last = self._to_owners = RequestHop(graph, relay.owner_relays, relay.served_owners)
                self._replies, self._gradients = graph.create_argument(), graph.create_argument()
                for ends, own in ((replies, self._replies), (gradients, self._gradients)):
                    graph.relay_lists[ends] = RelayLists(own, relayed)
            else:
                first = last = RequestHop(graph, hosts, hosts)
            self._first_hops.append(first)
            self._last_hops.append(last)
        self.received = [hop.received for hop in self._last_hops]

    def send_requests(self, task: Task, message_ranges: NDArray[np.int64]) -> None:
        for index, hop in enumerate(self._first_hops):
            start = index * self._routing.host_count
            hop.send_messages(task, message_ranges[start : start + self._routing.host_count])

    def get_requests(self, task: Task) -> Ranges:
        """Return the message of each channel."""
        return Ranges(*np.hstack([hop.get_messages(task) for hop in self._last_hops]))

    def _index_relayed_requests(self, task: Task) -> None:
        routing, messages = self._routing, self._to_relays.get_messages(task)
        assert routing.relay
        index = build_relay_index(routing.relay, routing.round_count, *messages, task.scope)
        self._to_owners.send_messages(task, index.message_ranges)
        for argument, outgoing, incoming in (
            (self._replies, index.replies, index.owner_replies),
            (self._gradients, index.gradients, index.requester_gradients),
        ):
            parts = create_relay_parts(task.scope, routing.round_count, outgoing.group_starts[-1])
            lists = create_vector_lists(task.scope, outgoing, incoming, **parts._asdict())
            task.set_argument(argument, lists)
