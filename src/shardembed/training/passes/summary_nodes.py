"""The nodes that give every host the summary of a whole step.

On the grid, each host merges the summaries of its column and sends the result along its row. These
are the connections of the dense gradients, with whose first hop a summary can share a system call.

With a load balancer, a message also has the delay that its sender saw from its receiver, and the
own delays of all hosts that it covers.
"""

from collections.abc import Callable, Sequence
from typing import Generic, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Messages, Node, Result
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task
from shardembed.exchange.graph import Dependencies, ExchangeGraph, Peers
from shardembed.exchange.owner import check_messages
from shardembed.training import priorities
from shardembed.training.balancing.load_balancing import Delays, LoadBalancer
from shardembed.training.passes.summary import StepSummary, encode_summary, merge_summaries

HopResult = TypeVar("HopResult")


class SummaryHop:
    """The messages of `node`. Each has `word_count` words that begin with a summary."""

    def __init__(self, node: Node, peers: Peers, host_count: int, word_count: int) -> None:
        self.node, self._word_count = node, word_count
        self.sources, self._destinations = np.array(peers.sources), np.array(peers.destinations)
        self._host_count = host_count

    def send_words(self, task: Task, summary: StepSummary, delays: Delays | None) -> None:
        words, length = encode_summary(summary), self._word_count
        messages = task.scope.create_array(np.float64, len(self._destinations), length)
        messages[:, : len(words)], messages[:, len(words) :] = words, 0
        if delays:
            messages[:, len(words)] = delays.seen[self._destinations]
            messages[:, len(words) + 1 :][:, : len(delays.own)] = delays.own
        ranges = Ranges(*np.full((2, self._host_count), NO_MESSAGE))
        starts = messages.strides[0] * np.arange(len(messages))
        ranges.offsets[self._destinations] = task.arena.get_offset(messages) + starts
        ranges.lengths[self._destinations] = 8 * length
        task.send_messages(self.node, ranges)

    def get_words(self, task: Task) -> NDArray[np.float64]:
        """Return one row per source."""
        offsets, lengths = task.get_messages(self.node)
        is_invalid = np.zeros(self._host_count, bool)
        is_invalid[self.sources] = lengths[self.sources] != 8 * self._word_count
        check_messages(is_invalid, "summaries")
        return task.arena.read_words(offsets[self.sources], self._word_count).view(np.float64)

    def merge_messages(self, task: Task, summary_word_count: int) -> StepSummary:
        return merge_summaries(self.get_words(task)[:, :summary_word_count])


class SummaryNodes(Generic[Result]):
    """`summarize` returns this host's summary of `word_count` words. `decide` is the last task.

    `precedes_frames` says that a frame follows `sent` on each connection of the first hop.
    """

    def __init__(
        self,
        graph: ExchangeGraph,
        dependencies: Dependencies,
        word_count: int,
        summarize: Callable[[Task], StepSummary],
        decide: Callable[[Task], Result],
        balancer: LoadBalancer | None,
        precedes_frames: bool,
    ) -> None:
        routing, priority = graph.routing, priorities.SUMMARY.frame
        self._summarize, self._balancer, self._word_count = summarize, balancer, word_count
        self._host_count, self._hops = routing.host_count, list[SummaryHop]()

        def add_hop(
            name: str, action: Callable[[Task], HopResult], peers: Peers, covered_count: int
        ) -> Node[HopResult]:
            previous = self._hops[-1].node if self._hops else self.sent
            is_deferred, sources = precedes_frames and not self._hops, peers.sources
            messages = Messages(len(sources), "host", priority, is_deferred, sources=sources)
            node = graph.add_node(name, [previous], action, messages=messages)
            count = word_count + (1 + covered_count) * bool(balancer)
            self._hops.append(SummaryHop(node, peers, routing.host_count, count))
            return node

        self.sent = graph.add_node("send_summary", dependencies, self._send_summary)
        hosts: Sequence[int] = range(routing.host_count)
        peers, covered_count = Peers(hosts, hosts), 1
        if routing.plan.control_route == "grid" and (relay := routing.relay):
            column = Peers(relay.column_hosts, relay.column_hosts)
            add_hop("relay_summaries", self._relay_summaries, column, 1)
            peers = Peers(relay.served_owners, relay.owner_relays)
            covered_count = -(-routing.host_count // len(relay.owner_relays))
        self.decided = add_hop("decide_step", decide, peers, covered_count)

    def get_summary(self, task: Task) -> StepSummary:
        return self._hops[-1].merge_messages(task, self._word_count)

    def get_delays(self, task: Task) -> Delays:
        """Return the delay that each host saw from this one, or NaN, and that of each host."""
        seen = np.full(self._host_count, np.nan)
        for hop in self._hops:
            words = hop.get_words(task)[:, self._word_count :]
            seen[hop.sources] = words[:, 0]
        return Delays(seen, words[:, 1:].T.ravel()[: self._host_count])

    def _send_summary(self, task: Task) -> None:
        delays = self._balancer.get_delays() if self._balancer else None
        self._hops[0].send_words(task, self._summarize(task), delays)

    def _relay_summaries(self, task: Task) -> None:
        first_hop, delays = self._hops[0], None
        if self._balancer:
            delays = self._balancer.get_delays()._replace(own=first_hop.get_words(task)[:, -1])
        self._hops[1].send_words(task, first_hop.merge_messages(task, self._word_count), delays)
