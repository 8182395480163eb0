"""Reads ranges of a stored file from whichever of its pieces are intact and fast."""

import math
import time
from collections import deque
from collections.abc import Callable, Collection
from concurrent.futures import FIRST_COMPLETED, Future, wait
from typing import NamedTuple

import numpy as np

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import STORE_ERRORS, ByteArray, FileStore, compute_checksum
from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile
from shardembed.checkpoint.redundancy.remote import RemoteDirectory
from shardembed.checkpoint.redundancy.stripes import (
    MAX_TRANSFER_BYTES,
    assemble_range,
    locate_range,
)
from shardembed.checkpoint.redundancy.tolerance import describe_missing_pieces
from shardembed.errors import PeerError
from shardembed.outages import is_outage
from shardembed.system.threads import start_thread

# A read from a peer is hedged after this multiple of the mean duration of such reads.
HEDGE_FACTOR = 4
MIN_HEDGE_SECONDS = 1.0
SMOOTHING_FACTOR = 0.2
# The cost of a read is that of its address, times the sum of its size and CALL_BYTES.
CALL_BYTES = 2**16
LOCAL_COST, PEER_COST, NON_MEMBER_COST, SLOW_COST, UNREACHABLE_COST = 0.1, 1.0, 1e2, 1e4, 1e6
# A few stripes precede a peer's full copy, since they use several links.
FULL_COPY_FACTOR = 1.05
PENDING_FACTOR, OVERDUE_FACTOR = 0.5, 100.0


class FastReadError(PeerError):
    """A host did not reply within the short timeout."""


class PieceSource(NamedTuple):
    piece_index: int
    address: str


class FileReader:
    """Reads checksummed ranges of stored files. Thread-safe.

    A host is read through `get_fast_store`, which has a short timeout, until a read from it fails.
    From then on it is used only where no other piece can replace it, through `get_store`. The hosts
    `non_member_addresses` may be gone at any time, so they are read only if the members' pieces do
    not suffice.
    """

    def __init__(
        self,
        get_store: Callable[[str], FileStore],
        local_address: str = "",
        report_corruption: Callable[[str], object] = lambda name: None,
        get_fast_store: Callable[[str], FileStore] | None = None,
        non_member_addresses: Collection[str] = (),
    ) -> None:
        self._get_store = get_store
        self._get_fast_store = get_fast_store or get_store
        self._local_address = local_address
        self._report_corruption = report_corruption
        self._non_member_addresses = non_member_addresses
        self._unreachable_addresses: set[str] = set()
        self._mean_read_seconds = 0.0
        self.slow_addresses: set[str] = set()
        self.corrupt_pieces: set[tuple[str, str]] = set()  # Names and addresses.

    @property
    def hedge_seconds(self) -> float:
        return max(MIN_HEDGE_SECONDS, HEDGE_FACTOR * self._mean_read_seconds)

    def read_verified(
        self, file: StoredFile, offset: int, byte_count: int, checksum: int
    ) -> memoryview:
        """Return a range that has `checksum`, or raise CommitUnavailableError."""
        return self.read_valid_range(
            file, offset, byte_count, lambda content: compute_checksum(content) == checksum
        )

    def read_valid_range(
        self, file: StoredFile, offset: int, byte_count: int, is_valid: Callable[[memoryview], bool]
    ) -> memoryview:
        """Like `read_verified`, for a range whose checksums `is_valid` compares.

        A wrong checksum does not identify a stripe, so a breadth-first search finds the fewest
        pieces without which the range is valid.
        """
        read = RangeRead(self, file, offset, byte_count)
        exclusions, visited = deque([frozenset[PieceSource]()]), set[frozenset[PieceSource]]()
        suspect_names: set[str] = set()
        while exclusions:
            excluded = exclusions.popleft()
            if not (sources := read.fetch_parts(excluded)):
                continue
            if is_valid(content := read.assemble_content(sources)):
                for index, address in excluded:
                    self.corrupt_pieces.add((file.pieces[index].name, address))
                    self._report_corruption(file.pieces[index].name)
                return content
            suspect_names.update(file.pieces[source.piece_index].name for source in sources)
            successors = {excluded | {source} for source in sources} - visited
            visited |= successors
            exclusions += successors
        failures = dict.fromkeys(map(str, read.errors.values()))
        if suspect_names:
            failures[f"wrong checksum in {' or '.join(sorted(suspect_names))}"] = None
        if any(piece.is_missing for piece in file.pieces):
            failures[describe_missing_pieces(file)] = None
        raise CommitUnavailableError(
            f"cannot read bytes {offset} to {offset + byte_count} of the commit file {file.name}: "
            + "; ".join(failures)
        ) from next(filter(is_outage, read.errors.values()), None)

    def get_address_cost(self, address: str) -> float:
        if address == self._local_address:
            return LOCAL_COST
        if address in self._unreachable_addresses:
            return UNREACHABLE_COST
        if address in self.slow_addresses:
            return SLOW_COST
        return NON_MEMBER_COST if address in self._non_member_addresses else PEER_COST

    def is_peer(self, address: str) -> bool:
        return isinstance(self._get_fast_store(address), RemoteDirectory)

    def read_piece(self, name: str, address: str, start: int, stop: int) -> ByteArray:
        has_failed, start_time = address in self._unreachable_addresses, time.monotonic()
        store = (self._get_store if has_failed else self._get_fast_store)(address)
        try:
            parts = [
                store.read_range(name, offset, min(MAX_TRANSFER_BYTES, stop - offset))
                for offset in range(start, stop, MAX_TRANSFER_BYTES)
            ]
        except PeerError as error:
            if has_failed:
                raise
            self._unreachable_addresses.add(address)
            raise FastReadError(str(error)) from error
        except STORE_ERRORS as error:
            if not (address == SHARED_ADDRESS and is_outage(error)):
                self._report_corruption(name)
            raise
        if isinstance(store, RemoteDirectory):
            seconds = time.monotonic() - start_time
            if seconds < self.hedge_seconds:
                self.slow_addresses.discard(address)
            self._mean_read_seconds += SMOOTHING_FACTOR * (seconds - self._mean_read_seconds)
        return np.frombuffer(parts[0] if len(parts) == 1 else b"".join(parts), np.uint8)


class RangeRead:
    """The reads of pieces for one range. A slow read continues while others replace it."""

    def __init__(self, reader: FileReader, file: StoredFile, offset: int, byte_count: int) -> None:
        self._reader, self._file = reader, file
        self._offset, self._byte_count = offset, byte_count
        self._stripes = locate_range(file, offset, byte_count) if file.data_stripe_count else None
        self._parts: dict[PieceSource, ByteArray] = {}
        self._pending: dict[PieceSource, Future[ByteArray]] = {}
        self._start_times: dict[PieceSource, float] = {}  # Of pending reads that are not overdue.
        self.errors: dict[PieceSource, Exception] = {}

    def fetch_parts(self, excluded: Collection[PieceSource]) -> list[PieceSource]:
        """Return sources that have been read and give the range, or none if too few remain."""
        while True:
            sources = self._choose_sources(excluded)
            if all(source in self._parts for source in sources):
                return sources
            unread = [
                each for each in sources if not (each in self._parts or each in self._pending)
            ]
            for source in sorted(unread, key=lambda each: not self._reader.is_peer(each.address)):
                self._start_read(source)
            if not unread:
                self._wait_for_read()

    def assemble_content(self, sources: Collection[PieceSource]) -> memoryview:
        parts = {source.piece_index: self._parts[source] for source in sources}
        if 0 in parts:
            return parts[0].data
        return assemble_range(self._file, self._offset, self._byte_count, parts).data

    def _choose_sources(self, excluded: Collection[PieceSource]) -> list[PieceSource]:
        """Return the cheapest of the full copy, the range's data stripes, and stripes to decode."""
        costs = {
            source: self._get_cost(source)
            for index, piece in enumerate(self._file.pieces)
            for address in piece.addresses
            if (source := PieceSource(index, address)) not in self.errors and source not in excluded
        }
        cheapest: dict[int, PieceSource] = {}
        for source in sorted(costs, key=costs.__getitem__):
            cheapest.setdefault(source.piece_index, source)
        options = [[cheapest.pop(0)]] if 0 in cheapest else []
        if self._stripes:
            if cheapest.keys() >= set(self._stripes.piece_indices):
                options.append([cheapest[index] for index in self._stripes.piece_indices])
            if len(cheapest) >= self._file.data_stripe_count:
                options.append(list(cheapest.values())[: self._file.data_stripe_count])
        return min(options, key=lambda sources: sum(costs[each] for each in sources), default=[])

    def _get_offsets(self, piece_index: int) -> tuple[int, int]:
        if piece_index and self._stripes:
            return self._stripes.start, self._stripes.stop
        return self._offset, self._offset + self._byte_count

    def _get_cost(self, source: PieceSource) -> float:
        if source in self._parts:
            return 0.0
        start, stop = self._get_offsets(source.piece_index)
        cost = self._reader.get_address_cost(source.address) * (stop - start + CALL_BYTES)
        name = self._file.pieces[source.piece_index].name
        if (name, source.address) in self._reader.corrupt_pieces:
            cost *= SLOW_COST
        if source in self._pending:
            cost *= PENDING_FACTOR if source in self._start_times else OVERDUE_FACTOR
        return cost if source.piece_index else cost * FULL_COPY_FACTOR

    def _start_read(self, source: PieceSource) -> None:
        def read_part() -> ByteArray:
            index, address = source
            name = self._file.pieces[index].name
            return self._reader.read_piece(name, address, *self._get_offsets(index))

        if self._reader.is_peer(source.address):
            self._start_times[source] = time.monotonic()
            self._pending[source] = start_thread("commit-read", read_part)
        else:
            self._store_result(source, read_part)

    def _store_result(self, source: PieceSource, get_part: Callable[[], ByteArray]) -> None:
        try:
            self._parts[source] = get_part()
        except FastReadError:
            pass  # The source now has the highest cost, and the long timeout.
        except STORE_ERRORS as error:
            self.errors[source] = error

    def _wait_for_read(self) -> None:
        """Return when a pending read has ended or become overdue."""
        timeout = min(self._start_times.values(), default=math.inf) - time.monotonic()
        timeout = min(MIN_HEDGE_SECONDS, max(0.0, timeout + self._reader.hedge_seconds))
        wait(self._pending.values(), timeout, FIRST_COMPLETED)
        overdue_time = time.monotonic() - self._reader.hedge_seconds
        for source, future in list(self._pending.items()):
            if future.done():
                del self._pending[source]
                self._start_times.pop(source, None)
                self._store_result(source, future.result)
            elif self._start_times.get(source, math.inf) <= overdue_time:
                del self._start_times[source]
                self._reader.slow_addresses.add(source.address)
