"""Adds the nodes of all-to-alls, row updates and replicas to a task graph."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Route
from shardembed.engine.graph import Argument, Dependency, Graph, Messages, Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.errors import InvalidMessageError
from shardembed.exchange import replica_tasks, row_tasks, vector_tasks
from shardembed.exchange.owner import check_messages
from shardembed.exchange.replicas import CopyList
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.routing import Routing
from shardembed.exchange.task_arguments import COPY_LIST, VECTOR_LISTS
from shardembed.numerics.codec import ABSENT_HEADER, MIN_BIT_COUNT
from shardembed.system.arena import Scope
from shardembed.transport.mesh import Mesh

Dependencies = Sequence[Node | Dependency]

# A frame stays in a core's L2 cache from its encoding to its system call.
FRAME_BYTES = 2**18
# Up to a fifth of the dense gradients' rows are zero, since they belong to inactive units.
MIN_DENSE_BIT_COUNT = ABSENT_HEADER + 1


class Priorities(NamedTuple):
    """Of the tasks that produce a message, and of its frames on a connection."""

    task: int
    frame: int
    is_background: bool = False  # As in `Messages`.


class Transfer(NamedTuple):
    sent: Node  # Its sources are no longer read.
    received: Node


class Peers(NamedTuple):
    """The hosts with which this one exchanges messages, if not all do. Each is one hop away."""

    destinations: Sequence[int]
    sources: Sequence[int]

    def exclude_host(self, host_index: int) -> "Peers":
        """Order the other hosts from the successor of `host_index`, like those of an all-to-all."""
        destinations, sources = (
            sorted(set(hosts) - {host_index}, key=lambda host: (host < host_index, host))
            for hosts in self
        )
        return Peers(destinations, sources)


def build_message_error(contents: str, iteration: int, host: int) -> Exception:
    return InvalidMessageError(f"host {host} sent {contents} that do not match the plan", host)


def set_vector_lists(
    task: Task, argument: Argument, outgoing: Outgoing, incoming: Incoming
) -> None:
    record = create_record(
        task.scope,
        VECTOR_LISTS,
        **outgoing.sums._asdict(),
        group_starts=outgoing.group_starts,
        references=incoming.references,
        incoming_widths=incoming.widths,
        incoming_group_starts=incoming.group_starts,
    )
    task.set_argument(argument, record)


def set_copy_list(task: Task, argument: Argument, rows: CopyList) -> None:
    record = create_record(task.scope, COPY_LIST, **rows._asdict(), copy_count=len(rows.copies))
    task.set_argument(argument, record)


def gather_words(task: Task, node: Node, word_count: int, contents: str) -> NDArray[np.int64]:
    """Return one row per host with the 8-byte words that it has broadcast to `node`."""
    offsets, lengths = task.get_messages(node)
    check_messages(lengths != 8 * word_count, contents)
    return task.arena.read_words(offsets, word_count)


class ExchangeGraph(Graph):
    """A graph of one host under one plan. The settings of its nodes belong to `scope`."""

    def __init__(
        self,
        open_iteration_count: int,
        routing: Routing,
        mesh: Mesh,
        worker_count: int,
        scope: Scope,
    ) -> None:
        super().__init__(open_iteration_count)
        self.routing, self.worker_count, self.scope = routing, worker_count, scope
        self._peers = {route: self._order_peers(mesh, route) for route in routing.route_names}

    def expect_all_hosts(self, priority: int, is_deferred: bool = False) -> Messages:
        """Describe one message from each host, this one too, on the control route."""
        host_count, route = self.routing.host_count, self.routing.plan.control_route
        return Messages(host_count, route, priority, is_deferred, is_all_to_all=True)

    def add_all_to_all(
        self,
        name: str,
        argument: Argument,
        round_index: int,
        route_index: int,
        priorities: Priorities,
        indexed: Node,
        sendable: Dependencies,
        is_reply: bool = False,
        peers: Peers | None = None,
        is_dense: bool = False,
    ) -> Transfer:
        """Exchange the vectors of one round and route. `indexed` sets their lists.

        `training.exchange_bits` rounds the rows of a reply. Other vectors are sent as they are.
        """
        routing, route = self.routing, self.routing.route_names[route_index]
        if routing.host_count == 1:
            return Transfer(self.add_node(f"send_{name}", [indexed, *sendable]), indexed)
        min_bit_count = routing.features.row_bit_count or MIN_BIT_COUNT
        destinations = self._peers[route]
        if peers:
            destinations = self.scope.copy_array(np.array(peers.destinations, np.int64))
        settings = create_record(
            self.scope,
            vector_tasks.ALL_TO_ALL,
            argument=argument,
            first_group=round_index * routing.channel_count + route_index * routing.host_count,
            peers=destinations,
            peer_count=len(destinations),
            frame_bytes=FRAME_BYTES,
            # The baseline route emulates one message per pair of workers.
            min_frame_count=self.worker_count**2 if route == "direct" else 1,
            is_packed=routing.plan.is_packed,
            min_bit_count=MIN_DENSE_BIT_COUNT if is_dense else min_bit_count,
            row_bit_count=routing.features.row_bit_count * is_reply,
        )
        rest = (settings, functools.partial(build_message_error, "vectors"))
        send = TaskKernel(
            vector_tasks.send_vectors, vector_tasks.count_send_tasks, *rest, batches_frames=True
        )
        receive = TaskKernel(vector_tasks.receive_vectors, vector_tasks.count_single_task, *rest)
        messages = Messages(
            len(peers.sources) if peers else routing.host_count - 1,
            route,
            priorities.frame,
            is_all_to_all=not peers,
            is_background=priorities.is_background,
            sources=peers.sources if peers else (),
        )
        return Transfer(
            self.add_node(f"send_{name}", [indexed, *sendable], send, priority=priorities.task),
            self.add_node(f"receive_{name}", [indexed], receive, messages=messages),
        )

    def add_round(
        self,
        name: str,
        argument: Argument,
        round_index: int,
        priorities: Priorities,
        indexed: Node,
        sendable: Dependencies,
        earlier: Sequence[Transfer],
        is_reply: bool = False,
    ) -> Transfer:
        """Exchange one round on the tables' routes. The result also waits for `earlier` rounds."""
        priorities = priorities._replace(
            task=priorities.task + round_index, frame=priorities.frame + round_index
        )
        transfers = [
            self.add_all_to_all(
                name, argument, round_index, index, priorities, indexed, sendable, is_reply
            )
            for index, route in enumerate(self.routing.route_names)
            if any(table.route == route for table in self.routing.plan.embedding_tables)
        ]
        sent, received = zip(*transfers, *earlier[-1:], strict=True)
        return Transfer(
            self.add_node(f"{name}_sent", sent), self.add_node(f"{name}_received", received)
        )

    def add_row_updates(
        self,
        argument: Argument,
        group: int,
        rules: NDArray[Any],
        scales: NDArray[np.float64],
        build_error: Callable[[int, int], Exception],
        priority: int,
        dependencies: Dependencies,
    ) -> Node:
        settings = create_record(
            self.scope,
            row_tasks.ROW_GROUP,
            argument=argument,
            group=group,
            rules=rules,
            scales=scales,
            pre_images=self.routing.store.pre_images.offset,
        )
        action = TaskKernel(
            row_tasks.update_row_group,
            row_tasks.count_row_tasks,
            settings,
            build_error,
            batches_frames=True,
        )
        return self.add_node("update_rows", dependencies, action, priority=priority)

    def add_row_installs(
        self, argument: Argument, priority: int, dependencies: Dependencies
    ) -> Node:
        """Copy the vectors of a list with one group to their rows."""
        settings = create_record(self.scope, row_tasks.ROW_GROUP, argument=argument)
        build_error = functools.partial(build_message_error, "rows")
        action = TaskKernel(
            row_tasks.install_row_group, row_tasks.count_row_tasks, settings, build_error
        )
        return self.add_node("install_rows", dependencies, action, priority=priority)

    def add_publication(
        self, argument: Argument, priorities: Priorities, readable: Dependencies, writable: Node
    ) -> Node:
        """Copy the rows of a copy list to all replicas. Return the node that installs them.

        `readable` must follow the previous install, whose values are the base of the differences.
        """
        settings = create_record(
            self.scope,
            replica_tasks.PUBLICATION,
            argument=argument,
            replicas=self.routing.replicas,
            replica_float_count=len(self.routing.replicas),
            running_checksum=self.routing.running_checksum,
            has_differences=self.routing.plan.is_packed and self.routing.host_count > 1,
        )
        rest = (settings, functools.partial(build_message_error, "replica rows"))
        publish = TaskKernel(
            replica_tasks.publish_replicas, replica_tasks.count_publish_tasks, *rest
        )
        install = TaskKernel(
            replica_tasks.install_replicas, replica_tasks.count_install_tasks, *rest
        )
        messages = self.expect_all_hosts(priorities.frame)
        sent = self.add_node("publish_replicas", readable, publish, priority=priorities.task)
        return self.add_node(
            "install_replicas",
            [writable, sent],
            install,
            priority=priorities.task,
            messages=messages,
        )

    def _order_peers(self, mesh: Mesh, route: Route) -> NDArray[np.int64]:
        """Each host starts with its successor, so that they do not all send to the same peer."""
        hops, host = mesh.list_next_hops(route), mesh.host_index
        peers = sorted(range(len(hops)), key=lambda peer: (hops[peer] - host) % len(hops))
        return self.scope.copy_array(np.array(peers[1:], np.int64))
