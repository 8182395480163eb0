"""Matches the messages of a mesh with the transfers that await them, and owns their memory."""

import dataclasses
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Protocol

from shardembed.errors import PeerError
from shardembed.transport.frames import MessageKey, ProtocolError

MAX_MESSAGE_BYTES = 2**32
# Per peer: messages that are incomplete, or that arrived before the local call.
MAX_UNCLAIMED_MESSAGE_COUNT = 4096

# The offset and the length of a received message. An empty message has no block.
Extent = tuple[int, int]


class Allocator(Protocol):
    memory: memoryview

    def allocate(self, byte_count: int, /) -> int: ...

    def free(self, offset: int, /) -> None: ...


@dataclasses.dataclass(slots=True)
class Transfer:
    """One hop of an exchange: at most one message to and from each connected peer."""

    key: MessageKey
    unsent_peers: set[int]
    awaited_peers: set[int]
    on_complete: Callable[[dict[int, Extent]], None] | None
    # If this is set, `on_complete` does not wait for `unsent_peers`.
    on_sent: Callable[[], None] | None = None
    extents: dict[int, Extent] = dataclasses.field(default_factory=dict)


class TransferTable:
    """Thread-safe. Callbacks run without the lock. The first failure is final."""

    def __init__(self, allocator: Allocator, addresses: list[str], on_failure: Callable[[], None]):
        self._allocator = allocator
        self._addresses = addresses
        self._on_failure = on_failure
        self._lock = threading.Lock()
        self._transfers: dict[MessageKey, Transfer] = {}
        self._futures: set[Future[Any]] = set()
        self._incomplete_messages: list[dict[MessageKey, Extent]] = [{} for _ in addresses]
        self._early_messages: dict[MessageKey, dict[int, Extent]] = {}
        self._unclaimed_counts = [0] * len(addresses)
        self._blocks: set[int] = set()
        self._disconnect_reasons: dict[int, OSError] = {}
        self.failure: BaseException | None = None

    def create_future(self) -> Future[Any]:
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()
        with self._lock:
            if self.failure is None:
                self._futures.add(future)
                return future
        future.set_exception(self.failure)
        return future

    def complete_future(self, future: Future[Any], result: object, blocks: list[int]) -> None:
        """Pass the ownership of `blocks` to the receiver of `result`, unless the mesh failed."""
        with self._lock:
            if self.failure is not None:
                return
            self._futures.remove(future)
            self._blocks.difference_update(blocks)
        future.set_result(result)

    def add_transfer(self, transfer: Transfer) -> bool:
        """Return whether the caller must send the messages of `transfer`."""
        with self._lock:
            if self.failure is not None:
                return False
            if transfer.key in self._transfers:
                raise ValueError(f"the tag {transfer.key[:3]} is already in use")
            self._transfers[transfer.key] = transfer
            for peer, extent in self._early_messages.pop(transfer.key, {}).items():
                self._claim_message(peer, transfer.key, extent)
            failure = self._find_disconnected_peer(transfer.awaited_peers | transfer.unsent_peers)
        if failure:
            self.fail(failure)
        else:
            self._run_callbacks(transfer)
        return not failure

    def allocate_message(self, peer: int, key: MessageKey, byte_count: int) -> memoryview:
        if byte_count > MAX_MESSAGE_BYTES:
            raise ProtocolError(
                f"message {key} has {byte_count} bytes; the limit is {MAX_MESSAGE_BYTES}"
            )
        with self._lock:
            if self._unclaimed_counts[peer] >= MAX_UNCLAIMED_MESSAGE_COUNT:
                raise ProtocolError(f"over {MAX_UNCLAIMED_MESSAGE_COUNT} messages are unclaimed")
            transfer = self._transfers.get(key)
            if peer in self._early_messages.get(key, ()) or (transfer and peer in transfer.extents):
                raise ProtocolError(f"message {key} arrived twice")
            offset = 0
            if byte_count:
                offset = self._allocator.allocate(byte_count)
                self._blocks.add(offset)
            self._unclaimed_counts[peer] += 1
            self._incomplete_messages[peer][key] = (offset, byte_count)
        if len(memory := self._allocator.memory[offset : offset + byte_count]) != byte_count:
            raise ProtocolError(f"message {key} of {byte_count} bytes does not fit in memory")
        return memory

    def record_received_message(self, peer: int, key: MessageKey) -> None:
        with self._lock:
            transfer = self._claim_message(peer, key, self._incomplete_messages[peer].pop(key))
        if transfer is not None and not transfer.awaited_peers:
            self._run_callbacks(transfer)

    def record_sent_message(self, peer: int, key: MessageKey) -> None:
        with self._lock:
            transfer = self._transfers[key]
            transfer.unsent_peers.remove(peer)
        if not transfer.unsent_peers:
            self._run_callbacks(transfer)

    def record_receive_error(self, peer: int, reason: OSError) -> None:
        """A peer that has finished may disconnect. That fails only a transfer that awaits it.

        Its last message from this host may not be recorded as sent yet, so a transfer that only
        sends to it fails when the sender gets an error.
        """
        with self._lock:
            self._disconnect_reasons[peer] = reason
            is_awaited = any(peer in each.awaited_peers for each in self._transfers.values())
        if is_awaited or isinstance(reason, ProtocolError):
            self.fail(self.describe_peer_error(peer, reason))

    def describe_peer_error(self, peer: int, reason: object) -> PeerError:
        return PeerError(f"host {peer} at {self._addresses[peer]}: {reason}", peer)

    def fail(self, error: BaseException) -> None:
        with self._lock:
            if self.failure is not None:
                return
            self.failure = error
            futures, self._futures = self._futures, set()
        self._on_failure()
        for future in futures:
            future.set_exception(error)

    def get_pending_peers(self) -> list[int]:
        with self._lock:
            peer_sets = [t.awaited_peers | t.unsent_peers for t in self._transfers.values()]
        return sorted(set().union(*peer_sets))

    def free_blocks(self) -> None:
        """Call this after the failure, when no thread receives any more."""
        with self._lock:
            while self._blocks:
                self._allocator.free(self._blocks.pop())

    def _claim_message(self, peer: int, key: MessageKey, extent: Extent) -> Transfer | None:
        transfer = self._transfers.get(key)
        if transfer is None or peer not in transfer.awaited_peers:
            self._early_messages.setdefault(key, {})[peer] = extent
            return None
        transfer.awaited_peers.remove(peer)
        transfer.extents[peer] = extent
        self._unclaimed_counts[peer] -= 1
        return transfer

    def _run_callbacks(self, transfer: Transfer) -> None:
        """Call each callback once, when its condition holds. Several threads may call this."""
        on_complete = on_sent = None
        with self._lock:
            if not transfer.awaited_peers and (transfer.on_sent or not transfer.unsent_peers):
                on_complete, transfer.on_complete = transfer.on_complete, None
            if not transfer.unsent_peers:
                on_sent, transfer.on_sent = transfer.on_sent, None
                if not transfer.awaited_peers:
                    self._transfers.pop(transfer.key, None)
        if on_sent:
            on_sent()
        if on_complete:
            on_complete(transfer.extents)

    def _find_disconnected_peer(self, peers: set[int]) -> PeerError | None:
        for peer, reason in self._disconnect_reasons.items():
            if peer in peers:
                return self.describe_peer_error(peer, reason)
        return None
