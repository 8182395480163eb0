"""Adds dense gradients at the relays of the grid, so that the second hop has one sum per relay.

A host sends the rows of each column's owners to its relay for that column. The relay adds them to
its own dense sums, and sends those to the owners like any host. Sums are exact, so their grouping
changes no bit. See journal/grid-relays.md.
"""

import functools

import numpy as np
from numpy.typing import NDArray

from shardembed.config.host_grid import HostGrid
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.engine.graph import Argument, Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.exchange import row_tasks
from shardembed.exchange.graph import (
    ExchangeGraph,
    Peers,
    Priorities,
    Transfer,
    build_message_error,
    set_vector_lists,
)
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester import create_outgoing
from shardembed.exchange.sums import HEADER_BITS
from shardembed.numerics.codec import FLOAT64_HEADER

ROW_BYTES = 8 * DENSE_ROW_WIDTH


class DenseRelays:
    """Its lists have one group per host for the first hop, and then one for the relay's sums."""

    def __init__(
        self, graph: ExchangeGraph, dense_sums: NDArray[np.float64], requester: Node
    ) -> None:
        """The result of `requester` is the step's `RequesterIndex`."""
        routing, scope = graph.routing, graph.scope
        grid, host = HostGrid(routing.host_count), routing.host_index
        self._requester, self._argument = requester, graph.create_argument()
        self._first_hop = Peers(grid.get_relays(host), grid.get_sources(host)).exclude_host(host)
        column = grid.get_column_hosts(host)
        self._second_hop = Peers(column, column).exclude_host(host)
        table = routing.plan.dense_table
        owners = np.repeat(table.hosts, np.diff(table.position_boundaries))[: len(dense_sums)]
        relays = np.array(grid.get_relays(host))[owners % grid.width]
        # The reference of an absent vector, which is what a host without samples sends.
        zeros = scope.arena.get_offset(scope.create_zeros(np.float64, DENSE_ROW_WIDTH))
        self._zero_reference = zeros << HEADER_BITS | FLOAT64_HEADER
        incoming_counts = np.zeros(routing.host_count + 1, np.int64)
        incoming_counts[1:][list(self._first_hop.sources)] = np.count_nonzero(relays == host)
        self._incoming_starts = scope.copy_array(incoming_counts.cumsum())
        offsets = scope.arena.get_offset(dense_sums) + ROW_BYTES * np.arange(len(dense_sums))
        self._lists = {
            has_samples: self._build_lists(graph, offsets, relays, has_samples)
            for has_samples in (False, True)
        }

    def add_hops(
        self,
        graph: ExchangeGraph,
        gradients: Argument,
        priorities: Priorities,
        started: Node,
        summed: Node,
    ) -> Transfer:
        """Do as `add_all_to_all` for the dense round of the requested `gradients`."""
        listed = graph.add_node("list_relayed_gradients", [started], self._list_gradients)
        lists = ("unreduced_gradients", self._argument, 0, 0, priorities)
        first = graph.add_all_to_all(*lists, listed, [summed], peers=self._first_hop, is_dense=True)
        group = graph.routing.host_count
        action = TaskKernel(
            row_tasks.reduce_dense_group,
            row_tasks.count_row_tasks,
            create_record(graph.scope, row_tasks.ROW_GROUP, argument=self._argument, group=group),
            functools.partial(build_message_error, "vectors"),
        )
        reduced = graph.add_node(
            "reduce_dense_gradients", [first.received, summed], action, priority=priorities.task
        )
        lists = ("dense_gradients", gradients, graph.routing.round_count, 0, priorities)
        second = graph.add_all_to_all(
            *lists, started, [reduced], peers=self._second_hop, is_dense=True
        )
        return Transfer(
            graph.add_node("dense_gradients_sent", [first.sent, second.sent]),
            graph.add_node("dense_gradients_received", [reduced, second.received]),
        )

    def _build_lists(
        self,
        graph: ExchangeGraph,
        offsets: NDArray[np.int64],
        relays: NDArray[np.int64],
        has_samples: bool,
    ) -> Outgoing:
        """`offsets` and `relays` have one element per dense row. Stale sums are never read."""
        host, host_count = graph.routing.host_index, graph.routing.host_count
        groups = np.where(relays == host, host_count, relays)
        offsets = offsets[np.argsort(groups, kind="stable")]
        references = offsets << HEADER_BITS | FLOAT64_HEADER
        sent_count = np.count_nonzero(relays != host)
        own_count, peer_count = len(offsets) - sent_count, len(self._first_hop.sources)
        addends = ~(np.arange(own_count)[:, None] + own_count * np.arange(peer_count))
        # A sum is written in place, so the relay's own addend is read first.
        own_addends = np.where(has_samples, references[sent_count:], self._zero_reference)
        addends = np.column_stack([own_addends, addends])
        sources = np.append(references[: sent_count * has_samples], addends)
        source_counts = np.repeat([int(has_samples), addends.shape[1]], [sent_count, own_count])
        lists = create_outgoing(graph.scope, host_count + 1, len(offsets), len(sources))
        lists.sums.starts[:] = np.append(0, source_counts.cumsum())
        lists.sums.sources[:], lists.sums.widths[:] = sources, DENSE_ROW_WIDTH
        # A sent sum needs its own target and the next, so that of a relay's sum is one later.
        sent_words = ROW_BYTES // 4 * np.arange(sent_count + 1)
        lists.sums.targets[:] = np.append(sent_words, offsets[sent_count:])
        lists.group_starts[1:] = np.bincount(groups, minlength=host_count + 1).cumsum()
        return lists

    def _list_gradients(self, task: Task) -> None:
        count = int(self._incoming_starts[-1])
        references = task.scope.create_array(np.int64, count)
        widths = task.scope.create_array(np.int16, count)
        references[:], widths[:] = self._zero_reference, -DENSE_ROW_WIDTH
        outgoing = self._lists[bool(task.get_result(self._requester).micro_batches)]
        incoming = Incoming(references, widths, self._incoming_starts)
        set_vector_lists(task, self._argument, outgoing, incoming)
