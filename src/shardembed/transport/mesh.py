"""Asynchronous all-to-all exchanges between the hosts of one generation."""

import functools
import threading
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import Future
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Route
from shardembed.errors import AbortedError, PeerError, ShardembedError
from shardembed.transport.connector import Connector
from shardembed.transport.frames import (
    Buffer,
    MessageKey,
    OutgoingMessage,
    ProtocolError,
    compute_stream_id,
    get_byte_views,
)
from shardembed.transport.grid import HostGrid, decode_bundle, encode_bundle
from shardembed.transport.io_loop import IoLoop, PeerConnection
from shardembed.transport.server import Server
from shardembed.transport.transfers import (
    MAX_MESSAGE_BYTES,
    Allocator,
    Extent,
    Transfer,
    TransferTable,
)
from shardembed.transport.tuning import MeshTuning

Tag = tuple[int, int, int]

ONLY_HOP, ROW_HOP, COLUMN_HOP = range(3)
DEFAULT_TUNING = MeshTuning()


class Received(NamedTuple):
    # Per source host: the 8-byte-aligned arena offset and the length of its payload.
    offsets: NDArray[np.int64]
    lengths: NDArray[np.int64]
    # The arena blocks that contain the payloads. The caller frees them.
    blocks: list[int]


class MeshCounters(NamedTuple):
    # Frame headers and relayed payloads are included.
    sent_bytes: int
    sent_message_count: int


class Exchange(NamedTuple):
    tag: Tag
    priority: int
    # The non-empty buffers for each destination that gets a message.
    payloads: dict[int, list[memoryview]]
    sources: set[int]
    future: Future[Received]


class Mesh:
    """One TCP connection per peer. The first failure fails all current and later exchanges."""

    def __init__(
        self,
        server: Server,
        generation: str,
        host_index: int,
        addresses: Sequence[str],
        routes: Collection[Route],
        worker_count: int,
        allocator: Allocator,
        tuning: MeshTuning = DEFAULT_TUNING,
    ) -> None:
        self.host_index = host_index
        self.host_count = len(addresses)
        self._generation = generation
        self._stream_id = compute_stream_id(server.job_id, generation)
        self._worker_count = worker_count
        self._memory = allocator.memory
        self._tuning = tuning
        # Each host starts with its successor, so that the hosts do not all send to the same peer.
        self._other_hosts = [*range(host_index + 1, self.host_count), *range(host_index)]
        self._grid = HostGrid(self.host_count)
        is_grid_only = set(routes) == {"grid"}
        self._peers = self._grid.get_peers(host_index) if is_grid_only else set(self._other_hosts)
        self._lock = threading.Lock()
        self._loops: list[IoLoop] = []
        self._running_loop_count = 0
        self._connections: dict[int, tuple[PeerConnection, IoLoop]] = {}
        self._table = TransferTable(allocator, list(addresses), self._wake_loops)
        self._connector = Connector(server, generation, host_index, addresses, self._peers)

    def connect(self, timeout: float) -> None:
        """Wait for a connection to each peer. Raise PeerError, or AbortedError after `close`."""
        try:
            sockets = self._connector.connect(timeout)
        except PeerError as error:
            self._table.fail(error)
            raise
        finally:
            self._connector.close()
        connections = [
            PeerConnection(peer, sockets[peer], self._stream_id, self._table, self._tuning)
            for peer in self._other_hosts
            if peer in sockets
        ]
        loop_count = min(len(sockets), -(-self._worker_count // self._tuning.workers_per_thread))
        with self._lock:
            for index in range(loop_count):
                loop_connections = connections[index::loop_count]
                loop = IoLoop(loop_connections, self._table, self._record_loop_exit)
                self._connections |= {entry.peer: (entry, loop) for entry in loop_connections}
                self._loops.append(loop)
                self._running_loop_count += 1
                loop.thread.start()

    def exchange(
        self,
        tag: Tag,
        route: Route,
        payloads: Sequence[Sequence[Buffer] | None],
        priority: int,
        sources: Collection[int] | None = None,
    ) -> Future[Received]:
        """Send the concatenation of `payloads[h]` to each other host `h`, without blocking.

        All hosts call this with the same `route` and `tag`: three 32-bit values, unique in the
        generation. If `sources` is given, a None payload is not sent and only `sources` are
        awaited. On each connection, the message with the lowest `priority` value goes first.

        The buffers must not change until the future has a result, or until `close` returns. The
        future's callbacks run in an I/O thread and must not block.
        """
        if len(payloads) != self.host_count or not all(0 <= value < 2**32 for value in tag):
            raise ValueError(f"{len(payloads)} payloads for {self.host_count} hosts, tag {tag}")
        required_count = len(self._peers) if route == "grid" else self.host_count - 1
        if len(self._connections) < required_count and self._table.failure is None:
            raise ValueError(f"the mesh is not connected for the route {route}")
        views = {
            host: get_byte_views(buffers or ())
            for host in self._other_hosts
            if (buffers := payloads[host]) is not None or sources is None
        }
        source_set = set(self._other_hosts if sources is None else map(int, sources))
        source_set.discard(self.host_index)
        exchange = Exchange(tag, priority, views, source_set, self._table.create_future())
        if route == "grid":
            self._start_row_hop(exchange)
        else:
            self._start_transfer(
                (*tag, ONLY_HOP),
                priority,
                views,
                source_set,
                lambda extents: self._complete_exchange(exchange, extents, extents.values()),
                part_count=self._worker_count**2 if route == "direct" else 1,
            )
        return exchange.future

    def get_counters(self) -> MeshCounters:
        with self._lock:
            connections = [connection for connection, _ in self._connections.values()]
        return MeshCounters(
            sum(connection.sent_bytes for connection in connections),
            sum(connection.sent_message_count for connection in connections),
        )

    def get_pending_peers(self) -> list[int]:
        """Return the peers whose connection, message or receive window this host waits for."""
        return self._connector.get_missing_peers() or self._table.get_pending_peers()

    def close(self) -> None:
        """Fail pending exchanges, stop the I/O threads and free all undelivered blocks."""
        self._table.fail(AbortedError(f"the mesh of generation {self._generation} was closed"))
        self._connector.close()
        with self._lock:
            threads = [loop.thread for loop in self._loops]
        if threading.current_thread() not in threads:
            for thread in threads:
                thread.join()

    def _wake_loops(self) -> None:
        for loop in self._loops:
            loop.wake()

    def _record_loop_exit(self) -> None:
        with self._lock:
            self._running_loop_count -= 1
            if not self._running_loop_count:
                self._table.free_blocks()

    def _start_transfer(
        self,
        key: MessageKey,
        priority: int,
        messages: dict[int, list[memoryview]],
        sources: Iterable[int],
        on_complete: Callable[[dict[int, Extent]], None],
        part_count: int = 1,
    ) -> None:
        outgoing = {
            peer: OutgoingMessage(key, views, part_count) for peer, views in messages.items()
        }
        byte_count = max((message.byte_count for message in outgoing.values()), default=0)
        if byte_count > MAX_MESSAGE_BYTES:
            self._table.fail(
                ShardembedError(
                    f"a message between two hosts has {byte_count} bytes and the limit is "
                    f"{MAX_MESSAGE_BYTES}: reduce training.batch_size"
                )
            )
        transfer = Transfer(key, set(messages), set(sources) - {self.host_index}, on_complete)
        if self._table.add_transfer(transfer) and messages:
            for peer, message in outgoing.items():
                connection, loop = self._connections[peer]
                loop.add_message(connection, priority, message)
            self._wake_loops()

    def _complete_exchange(
        self, exchange: Exchange, payloads: dict[int, Extent], messages: Iterable[Extent]
    ) -> None:
        offsets, lengths = [0] * self.host_count, [0] * self.host_count
        for source in exchange.sources:
            offsets[source], lengths[source] = payloads[source]
        blocks = [offset for offset, length in messages if length]
        received = Received(np.array(offsets, np.int64), np.array(lengths, np.int64), blocks)
        self._table.complete_future(exchange.future, received, blocks)

    def _start_row_hop(self, exchange: Exchange) -> None:
        grid = self._grid
        bundles = {
            relay: encode_bundle(
                [exchange.payloads.get(h, []) for h in grid.get_column_hosts(relay)]
            )
            for relay in grid.get_relays(self.host_index)
            if relay != self.host_index
        }
        sources = grid.get_sources(self.host_index)
        on_complete = functools.partial(self._start_column_hop, exchange)
        key = (*exchange.tag, ROW_HOP)
        self._start_transfer(key, exchange.priority, bundles, sources, on_complete)

    def _start_column_hop(self, exchange: Exchange, row_messages: dict[int, Extent]) -> None:
        grid, memory = self._grid, self._memory
        column_hosts = grid.get_column_hosts(self.host_index)
        relayed = self._decode_bundles(row_messages, lambda _: len(column_hosts))
        if relayed is None:
            return
        sources = grid.get_sources(self.host_index)
        bundles = {}
        for index, destination in enumerate(column_hosts):
            if destination != self.host_index:
                payloads = []
                for source in sources:
                    if source == self.host_index:
                        payloads.append(exchange.payloads.get(destination, []))
                    else:
                        offset, length = relayed[source][index]
                        payloads.append([memory[offset : offset + length]] if length else [])
                bundles[destination] = encode_bundle(payloads)

        def complete_column_hop(column_messages: dict[int, Extent]) -> None:
            decoded = self._decode_bundles(column_messages, lambda h: len(grid.get_sources(h)))
            if decoded is None:
                return
            row = column_hosts.index(self.host_index)
            extents = {source: entries[row] for source, entries in relayed.items()}
            for relay, entries in decoded.items():
                extents.update(zip(grid.get_sources(relay), entries, strict=True))
            messages = [*row_messages.values(), *column_messages.values()]
            self._complete_exchange(exchange, extents, messages)

        key = (*exchange.tag, COLUMN_HOP)
        self._start_transfer(key, exchange.priority, bundles, column_hosts, complete_column_hop)

    def _decode_bundles(
        self, messages: dict[int, Extent], get_payload_count: Callable[[int], int]
    ) -> dict[int, list[Extent]] | None:
        """Return None, and fail the mesh, if a bundle is invalid."""
        bundles = {}
        for peer, extent in messages.items():
            try:
                bundles[peer] = decode_bundle(self._memory, extent, get_payload_count(peer))
            except ProtocolError as error:
                self._table.fail(self._table.describe_peer_error(peer, error))
                return None
        return bundles
