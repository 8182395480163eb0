"""Adds the nodes of all-to-alls, row updates and replicas to a task graph."""

import functools
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Route
from shardembed.config.tables import BLOCK16_HEADER
from shardembed.engine.graph import Argument, Dependency, Graph, Messages, Node, TaskKernel
from shardembed.engine.task import Task, create_record
from shardembed.errors import InvalidMessageError
from shardembed.exchange import relay_parts, replica_tasks, row_tasks, run_sums, vector_tasks
from shardembed.exchange.owner import check_messages
from shardembed.exchange.replicas import CopyList
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums.messages import Encoding
from shardembed.exchange.task_arguments import COPY_LIST, VECTOR_LISTS
from shardembed.numerics.codec import MIN_BIT_COUNT
from shardembed.system.arena import Scope
from shardembed.transport.mesh import Mesh

Dependencies = Sequence[Node | Dependency]

# A frame stays in a core's L2 cache from its encoding to its system call.
FRAME_BYTES = 2**18
# A relay chooses a part only after it has sent its own first hop of every round.
PART_PRIORITY_INCREMENT = 16


class Priorities(NamedTuple):
    """Of the tasks that produce a message, and of its frames on a connection."""

    task: int
    frame: int
    is_background: bool = False  # As in `Messages`.


class Transfer(NamedTuple):
    sent: Node  # Its sources are no longer read.
    received: Node


class Peers(NamedTuple):
    """The hosts with which this one exchanges messages. Each is this host, or one hop away."""

    destinations: Sequence[int]
    sources: Sequence[int]


class RelayLists(NamedTuple):
    """The lists with which a relay receives vectors and sends their sums."""

    argument: Argument
    indexed: Node  # It sets the argument.


class HopEnd(NamedTuple):
    """The vectors that a hop sends or receives."""

    argument: Argument
    first_group: int  # That of host 0.
    dependencies: Dependencies
    part: int = relay_parts.LAST_PART  # Of a sender.
    coverage: int = vector_tasks.ALL_VECTORS  # Of a receiver.


class Hop(NamedTuple):
    """How vectors are sent. Without `peers`, to all other hosts along `route`."""

    route: Route
    encoding: Encoding
    priorities: Priorities
    peers: Peers | None = None


def build_message_error(contents: str, iteration: int, host: int) -> Exception:
    return InvalidMessageError(f"host {host} sent {contents} that do not match the plan", host)


def create_vector_lists(
    scope: Scope, outgoing: Outgoing, incoming: Incoming, **parts: NDArray
) -> NDArray[Any]:
    return create_record(
        scope,
        VECTOR_LISTS,
        **outgoing.sums._asdict(),
        group_starts=outgoing.group_starts,
        references=incoming.references,
        incoming_widths=incoming.widths,
        incoming_group_starts=incoming.group_starts,
        **parts,
    )


def set_vector_lists(
    task: Task, argument: Argument, outgoing: Outgoing, incoming: Incoming
) -> None:
    task.set_argument(argument, create_vector_lists(task.scope, outgoing, incoming))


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
        self._grid_width = mesh.grid.width
        self._peers = {route: self._order_peers(mesh, route) for route in routing.route_names}
        # The vectors of these arguments are summed by the relays of the grid, not forwarded.
        self.relay_lists: dict[Argument, RelayLists] = {}
        # The argument whose message has some of the vectors of another, and precedes it.
        self.early_arguments: dict[Argument, Argument] = {}
        # By that argument and the first group, its receiving node and the end of a relay's choice.
        self._early_nodes: dict[tuple[Argument | None, int], tuple[list[Node], list[Node]]] = {}
        # By name, the nodes at which this host receives the rounds that it relays.
        self._first_hops: dict[str, list[Node]] = {}
        self.second_hops: set[Node] = set()

    def expect_all_hosts(self, priority: int) -> Messages:
        """Describe one message from each host, this one too, on the control route."""
        host_count, route = self.routing.host_count, self.routing.plan.control_route
        return Messages(host_count, route, priority, is_all_to_all=True)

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
        is_gradient: bool = False,
    ) -> Transfer:
        """Exchange the vectors of one round and route. `indexed` sets their lists.

        `training.exchange_bits` rounds the rows of a reply. Other vectors are sent as they are.
        """
        routing, route = self.routing, self.routing.route_names[route_index]
        if routing.host_count == 1:
            return Transfer(self.add_node(f"send_{name}", [indexed, *sendable]), indexed)
        min_bit_count = routing.features.row_bit_count or MIN_BIT_COUNT
        if is_reply and any(layout.is_block16 for layout in routing.store.layouts):
            min_bit_count = min(min_bit_count, BLOCK16_HEADER)
        encoding = Encoding(
            routing.plan.is_packed,
            min_bit_count,
            routing.features.row_bit_count * is_reply,
            is_gradient,
        )
        hop = Hop(route, encoding, priorities)
        first_group = round_index * routing.channel_count + route_index * routing.host_count
        early_key = (self.early_arguments.get(argument), first_group)
        early_received, early_chosen = self._early_nodes.get(early_key, ([], []))
        is_early = argument in self.early_arguments.values()
        coverage = vector_tasks.SOME_VECTORS if is_early else vector_tasks.REMAINING_VECTORS
        sender = HopEnd(argument, first_group, [indexed, *sendable])
        receiver = HopEnd(argument, first_group, [indexed, *early_received])
        if is_early or early_received:
            receiver = receiver._replace(coverage=coverage)
        relay, lists = routing.relay, self.relay_lists.get(argument)
        if not (route == "grid" and relay and lists):
            transfer = self.add_hop(name, hop, sender, receiver)
            self._early_nodes[argument, first_group] = [transfer.received], []
            return transfer
        first_peers = second_peers = Peers(relay.column_hosts, relay.column_hosts)
        if is_reply:
            first_peers = Peers(relay.owner_relays, relay.served_owners)
        else:
            second_peers = Peers(relay.served_owners, relay.owner_relays)
        dependencies = [lists.indexed, *early_chosen]
        relay_end = HopEnd(lists.argument, round_index * routing.host_count, dependencies)
        first = self.add_hop(
            name, hop._replace(peers=first_peers), sender, relay_end._replace(coverage=coverage)
        )
        # A sum can have addends of earlier rounds.
        earlier = self._first_hops[name] if round_index else []
        hops = self._first_hops[name] = [*earlier, first.received]
        hop = hop._replace(peers=second_peers)
        if is_early:
            relay_end = relay_end._replace(dependencies=hops, part=relay_parts.EARLY_PART)
            chosen = [self._add_part_choice(name, hop, relay_end, first.received)]
        else:
            chosen = self._add_optional_parts(name, hop, relay_end, first.received)
        relay_end = relay_end._replace(dependencies=[*hops, *chosen])
        second = self.add_hop(f"relayed_{name}", hop, relay_end, receiver)
        self.second_hops.add(second.received)
        self._early_nodes[argument, first_group] = [second.received], chosen
        return Transfer(first.sent, self.add_node(f"{name}_relayed", [first.received, *second]))

    def _add_optional_parts(self, name: str, hop: Hop, end: HopEnd, received: Node) -> list[Node]:
        """Return the nodes that choose them. The second hop must be the next two nodes."""
        assert received.messages
        chosen, source_count = list[Node](), received.messages.source_count
        missing_counts = relay_parts.list_missing_counts(self._grid_width)
        priorities = hop.priorities._replace(task=hop.priorities.task + PART_PRIORITY_INCREMENT)
        hop = hop._replace(priorities=priorities)
        for index, missing_count in enumerate(missing_counts):
            dependencies = [*end.dependencies, *chosen]
            if source_count:
                dependencies.append(received.get_arrivals(max(source_count - missing_count, 1)))
            part = relay_parts.FIRST_OPTIONAL_PART + index
            part_end = end._replace(dependencies=dependencies, part=part)
            chosen.append(self._add_part_choice(name, hop, part_end, received))
            part_end, distance = (
                part_end._replace(dependencies=chosen[-1:]),
                2 * (len(missing_counts) - index),
            )
            self._add_sender(f"complete_{name}", hop, part_end, distance)
        return chosen

    def _add_part_choice(self, name: str, hop: Hop, end: HopEnd, received: Node) -> Node:
        assert hop.peers
        is_optional = end.part != relay_parts.EARLY_PART
        action = self._create_kernel(
            (vector_tasks.choose_part, vector_tasks.count_part_choices),
            end,
            hop.encoding,
            receiver_distance=self.nodes.index(received) - len(self.nodes),
            min_part_bytes=relay_parts.MIN_PART_BYTES * len(hop.peers.destinations) * is_optional,
        )
        priority = hop.priorities.task
        return self.add_node(f"choose_{name}", end.dependencies, action, priority=priority)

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
        rest = (priorities, indexed, sendable, is_reply)
        transfers = [
            self.add_all_to_all(name, argument, round_index, index, *rest, is_gradient=not is_reply)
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
        failure: NDArray[np.int64] | int = 0,
    ) -> Node:
        """With a `failure`, only the node of `add_failure_report` raises a task's error."""
        settings = create_record(
            self.scope,
            row_tasks.ROW_GROUP,
            failure=failure,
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

    def add_run_sums(
        self, argument: Argument, round_index: int, priority: int, dependencies: Dependencies
    ) -> Node:
        """Add up the gradients of each run of repeated bags in one round."""
        settings = create_record(
            self.scope,
            run_sums.RUN_GROUP,
            argument=argument,
            group=round_index,
            is_packed=self.routing.plan.is_packed and self.routing.host_count > 1,
            min_bit_count=self.routing.features.row_bit_count or MIN_BIT_COUNT,
        )
        build_error = functools.partial(build_message_error, "gradients")
        action = TaskKernel(
            run_sums.sum_run_gradients, row_tasks.count_row_tasks, settings, build_error
        )
        return self.add_node("sum_run_gradients", dependencies, action, priority=priority)

    def add_failure_report(
        self,
        failure: NDArray[np.int64],
        build_error: Callable[[int, int], Exception],
        dependencies: Dependencies,
    ) -> Node:
        settings = create_record(self.scope, row_tasks.ROW_GROUP, failure=failure)
        kernels = (row_tasks.report_failure, row_tasks.count_failures)
        return self.add_node(
            "check_updates", dependencies, TaskKernel(*kernels, settings, build_error)
        )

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

    def add_hop(self, name: str, hop: Hop, sender: HopEnd, receiver: HopEnd) -> Transfer:
        peers = hop.peers
        messages = Messages(
            len(peers.sources) if peers else self.routing.host_count - 1,
            "host" if peers else hop.route,
            hop.priorities.frame,
            is_all_to_all=not peers,
            is_background=hop.priorities.is_background,
            sources=peers.sources if peers else (),
        )
        sent = self._add_sender(name, hop, sender, receiver_distance=1)
        return Transfer(sent, self.add_receiver(name, receiver, hop.encoding, messages))

    def add_receiver(self, name: str, end: HopEnd, encoding: Encoding, messages: Messages) -> Node:
        """Add the node that validates the frames of the previous node and locates their vectors."""
        kernels = (vector_tasks.receive_vectors, vector_tasks.count_single_task)
        receive = self._create_kernel(kernels, end, encoding)
        return self.add_node(f"receive_{name}", end.dependencies, receive, messages=messages)

    def _add_sender(self, name: str, hop: Hop, end: HopEnd, receiver_distance: int) -> Node:
        host_index, destinations = self.routing.host_index, self._peers[hop.route]
        if hop.peers:
            hosts = sorted(hop.peers.destinations, key=lambda host: (host <= host_index, host))
            destinations = self.scope.copy_array(np.array(hosts, np.int64))
        relay_arguments = {lists.argument for lists in self.relay_lists.values()}
        send = self._create_kernel(
            (vector_tasks.send_vectors, vector_tasks.count_send_tasks),
            end,
            hop.encoding,
            peers=destinations,
            peer_count=len(destinations),
            # The targets of a relay's sums allow for float64, which few of them need.
            frame_bytes=FRAME_BYTES * (2 if end.argument in relay_arguments else 1),
            # The baseline route emulates one message per pair of workers.
            min_frame_count=self.worker_count**2 if hop.route == "direct" else 1,
            receiver_distance=receiver_distance,
        )._replace(batches_frames=True)
        return self.add_node(f"send_{name}", end.dependencies, send, priority=hop.priorities.task)

    def _create_kernel(
        self, kernels: tuple[Callable, Callable], end: HopEnd, encoding: Encoding, **fields: Any
    ) -> TaskKernel:
        settings = create_record(
            self.scope,
            vector_tasks.ALL_TO_ALL,
            argument=end.argument,
            first_group=end.first_group,
            part=end.part,
            coverage=end.coverage,
            **encoding._asdict(),
            **fields,
        )
        return TaskKernel(*kernels, settings, functools.partial(build_message_error, "vectors"))

    def _order_peers(self, mesh: Mesh, route: Route) -> NDArray[np.int64]:
        """Each host starts with its successor, so that they do not all send to the same peer."""
        hops, host = mesh.list_next_hops(route), mesh.host_index
        peers = sorted(range(len(hops)), key=lambda peer: (hops[peer] - host) % len(hops))
        return self.scope.copy_array(np.array(peers[1:], np.int64))
