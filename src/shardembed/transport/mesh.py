"""Asynchronous all-to-all exchanges between the hosts of one generation."""

import functools
import socket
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
from shardembed.transport.grid import Bundle, GridRelay, Messages
from shardembed.transport.io_loop import IoLoop, ReceiveLoop, SendLoop, load_socket_kernels
from shardembed.transport.server import Server
from shardembed.transport.transfers import (
    MAX_MESSAGE_BYTES,
    Allocator,
    Extent,
    Transfer,
    TransferTable,
)
from shardembed.transport.tuning import MeshTuning, tune_connection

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
    payloads: Messages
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
        load_socket_kernels()
        self.host_index = host_index
        self.host_count = len(addresses)
        self._generation = generation
        self._stream_id = compute_stream_id(server.job_id, generation)
        self._worker_count = worker_count
        self._tuning = tuning
        # Each host starts with its successor, so that the hosts do not all send to the same peer.
        self._other_hosts = [*range(host_index + 1, self.host_count), *range(host_index)]
        self._relay = GridRelay(host_index, self.host_count, allocator.memory)
        is_grid_only = set(routes) == {"grid"}
        self._peers = self._relay.peers if is_grid_only else set(self._other_hosts)
        self._lock = threading.Lock()
        self._loops: list[IoLoop] = []
        self._running_loop_count = 0
        self._sockets: list[socket.socket] = []
        self._senders: dict[int, SendLoop] = {}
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
        peers = [peer for peer in self._other_hosts if peer in sockets]
        for connection in sockets.values():
            connection.setblocking(False)
            tune_connection(connection, self._tuning)
        loop_count = min(len(sockets), -(-self._worker_count // self._tuning.workers_per_thread))
        arguments = (self._stream_id, self._table, self._tuning, self._record_loop_exit)
        with self._lock:
            self._sockets += sockets.values()
            for index in range(loop_count):
                connections = {peer: sockets[peer] for peer in peers[index::loop_count]}
                sender = SendLoop(connections, *arguments)
                self._senders |= dict.fromkeys(connections, sender)
                for loop in (sender, ReceiveLoop(connections, *arguments)):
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
        pending_sends: list[Future[None]] | None = None,
    ) -> Future[Received]:
        """Send the concatenation of `payloads[h]` to each other host `h`, without blocking.

        All hosts call this with the same `route` and `tag`: three 32-bit values, unique in the
        generation. If `sources` is given, a None payload is not sent and only `sources` are
        awaited. On each connection, the message with the lowest `priority` value goes first.

        The buffers must not change until the future has a result, or until `close` returns. The
        future's callbacks run in an I/O thread and must not block.

        With `pending_sends`, the result may be ready before this host's messages are sent. The
        buffers must then not change until the futures that are appended to that list are done.
        """
        if len(payloads) != self.host_count or not all(0 <= value < 2**32 for value in tag):
            raise ValueError(f"{len(payloads)} payloads for {self.host_count} hosts, tag {tag}")
        required_count = len(self._peers) if route == "grid" else self.host_count - 1
        if len(self._senders) < required_count and self._table.failure is None:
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
            on_sent = None
            if pending_sends is not None and views:
                pending_sends.append(sent := self._table.create_future())
                on_sent = functools.partial(self._table.complete_future, sent, None, [])
            self._start_transfer(
                (*tag, ONLY_HOP),
                priority,
                views,
                source_set,
                functools.partial(self._complete_only_hop, exchange),
                part_count=self._worker_count**2 if route == "direct" else 1,
                on_sent=on_sent,
            )
        return exchange.future

    def get_counters(self) -> MeshCounters:
        with self._lock:
            senders = set(self._senders.values())
        return MeshCounters(
            sum(sender.count_sent_bytes() for sender in senders),
            sum(sender.sent_message_count for sender in senders),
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
                for connection in self._sockets:
                    connection.close()
                self._table.free_blocks()

    def _start_transfer(
        self,
        key: MessageKey,
        priority: int,
        messages: Messages,
        sources: Iterable[int],
        on_complete: Callable[[dict[int, Extent]], None],
        part_count: int = 1,
        on_sent: Callable[[], None] | None = None,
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
        awaited_peers = set(sources) - {self.host_index}
        if self._table.add_transfer(
            Transfer(key, set(messages), awaited_peers, on_complete, on_sent)
        ):
            for peer, message in outgoing.items():
                self._senders[peer].add_message(peer, priority, message)
            for sender in {self._senders[peer] for peer in outgoing}:
                sender.wake()

    def _complete_exchange(
        self,
        exchange: Exchange,
        offsets: NDArray[np.int64],
        lengths: NDArray[np.int64],
        messages: Iterable[Extent],
    ) -> None:
        blocks = [offset for offset, length in messages if length]
        self._table.complete_future(exchange.future, Received(offsets, lengths, blocks), blocks)

    def _complete_only_hop(self, exchange: Exchange, messages: dict[int, Extent]) -> None:
        offsets, lengths = extents = np.zeros((2, self.host_count), np.int64)
        if messages:
            extents[:, list(messages)] = tuple(zip(*messages.values(), strict=True))
        self._complete_exchange(exchange, offsets, lengths, messages.values())

    def _start_row_hop(self, exchange: Exchange) -> None:
        self._start_transfer(
            (*exchange.tag, ROW_HOP),
            exchange.priority,
            self._relay.encode_row_messages(exchange.payloads),
            self._relay.row_sources,
            functools.partial(self._start_column_hop, exchange),
        )

    def _start_column_hop(self, exchange: Exchange, row_messages: dict[int, Extent]) -> None:
        relay = self._relay
        if (row_bundles := self._decode_bundles(row_messages, relay.decode_row_message)) is None:
            return

        def complete_column_hop(column_messages: dict[int, Extent]) -> None:
            column_bundles = self._decode_bundles(column_messages, relay.decode_column_message)
            if column_bundles is not None:
                offsets, lengths = relay.locate_payloads(row_bundles, column_bundles)
                if len(exchange.sources) < self.host_count - 1:
                    lengths[list(set(self._other_hosts) - exchange.sources)] = 0
                messages = [*row_messages.values(), *column_messages.values()]
                self._complete_exchange(exchange, offsets, lengths, messages)

        self._start_transfer(
            (*exchange.tag, COLUMN_HOP),
            exchange.priority,
            relay.encode_column_messages(exchange.payloads, row_bundles),
            relay.column_hosts,
            complete_column_hop,
        )

    def _decode_bundles(
        self, messages: dict[int, Extent], decode_message: Callable[[int, Extent], Bundle]
    ) -> dict[int, Bundle] | None:
        """Return None, and fail the mesh, if a bundle is invalid."""
        bundles = {}
        for peer, extent in messages.items():
            try:
                bundles[peer] = decode_message(peer, extent)
            except ProtocolError as error:
                self._table.fail(self._table.describe_peer_error(peer, error))
                return None
        return bundles
