"""Reads ranges of a stored file from whichever of its pieces are intact and fast."""

import itertools
import threading
import time
from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, FIRST_EXCEPTION, Future, wait
from contextlib import nullcontext
from typing import NamedTuple

import numpy as np

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import (
    STORE_ERRORS,
    ByteArray,
    ByteRange,
    FileStore,
    compute_checksum,
    verify_file,
)
from shardembed.checkpoint.format.records import SHARED_ADDRESS, StoredFile
from shardembed.checkpoint.redundancy.read_queue import ReadQueue
from shardembed.checkpoint.redundancy.remote import RemoteDirectory
from shardembed.checkpoint.redundancy.stripes import (
    MAX_TRANSFER_BYTES,
    assemble_range,
    get_piece_size,
    locate_range,
    locate_rows,
)
from shardembed.checkpoint.redundancy.tolerance import describe_missing_pieces
from shardembed.errors import PeerError
from shardembed.outages import is_outage, is_process_error, is_transient_error
from shardembed.system.buffers import acquire_buffer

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
# Of files without a full copy. Each has a buffer for every stripe until it is decoded.
MAX_STRIPED_READ_COUNT = 6
# Within the loss tolerance, a few suffice. The others try pieces that are corrupt elsewhere.
MAX_DECODING_COUNT = 512


class FastReadError(PeerError):
    """A host did not reply within the short timeout."""


class PieceSource(NamedTuple):
    piece_index: int
    address: str


def split_transfers(ranges: Sequence[ByteRange]) -> Iterator[list[ByteRange]]:
    """Divide `ranges`, in their order, among calls of at most MAX_TRANSFER_BYTES."""
    transfer: list[ByteRange] = []
    transfer_bytes = 0
    for start, byte_count in ranges:
        for offset in range(start, start + byte_count, MAX_TRANSFER_BYTES):
            count = min(MAX_TRANSFER_BYTES, start + byte_count - offset)
            if transfer_bytes + count > MAX_TRANSFER_BYTES:
                yield transfer
                transfer, transfer_bytes = [], 0
            transfer.append((offset, count))
            transfer_bytes += count
    if transfer:
        yield transfer


def read_ranges(store: FileStore, name: str, ranges: Sequence[ByteRange]) -> ByteArray:
    """Return the concatenation of `ranges`."""
    transfers = split_transfers(ranges)
    if isinstance(store, CommitDirectory | RemoteDirectory):
        parts = [store.read_ranges(name, transfer) for transfer in transfers]
    else:
        parts = [store.read_range(name, *each) for each in itertools.chain(*transfers)]
    return np.frombuffer(parts[0] if len(parts) == 1 else b"".join(parts), np.uint8)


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
        report_url_outage: Callable[[int], object] = lambda byte_count: None,
    ) -> None:
        self._report_url_outage = report_url_outage
        self._get_store = get_store
        self._get_fast_store = get_fast_store or get_store
        self._local_address = local_address
        self._report_corruption = report_corruption
        self._non_member_addresses = non_member_addresses
        self._unreachable_addresses: set[str] = set()
        self._mean_read_seconds = 0.0
        self._striped_reads = threading.Semaphore(MAX_STRIPED_READ_COUNT)
        self._verifications: dict[tuple[str, str], Future[bool]] = {}  # By name and address.
        self.queue = ReadQueue()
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
        """Like `read_verified`, for a range whose checksums `is_valid` compares."""
        ranges = [(offset, byte_count)]
        return self.read_valid_ranges(file, ranges, lambda contents: is_valid(contents[0]))[0]

    def read_valid_ranges(
        self,
        file: StoredFile,
        ranges: Sequence[ByteRange],
        is_valid: Callable[[list[memoryview]], bool],
    ) -> list[memoryview]:
        """Like `read_valid_range`, with one call per piece for all of the increasing `ranges`."""
        read = RangeRead(self, file, ranges)
        with self._striped_reads if file.pieces[0].is_missing else nullcontext():
            try:
                return self._search_valid_contents(file, read, is_valid)
            finally:
                read.cancel_reads()

    def _search_valid_contents(
        self, file: StoredFile, read: "RangeRead", is_valid: Callable[[list[memoryview]], bool]
    ) -> list[memoryview]:
        """A wrong checksum of a range does not identify a stripe, but each piece has its own.

        All pieces that fail it are excluded at once. If too few remain, a breadth-first search
        tries them too, since they may be corrupt only outside the ranges.
        """
        exclusions, visited = deque([frozenset[PieceSource]()]), set[frozenset[PieceSource]]()
        suspect_names: set[str] = set()
        decoding_count = 0
        while exclusions and decoding_count < MAX_DECODING_COUNT:
            excluded = exclusions.popleft()
            if not (sources := read.fetch_parts(excluded)):
                continue
            decoding_count += 1
            if is_valid(contents := read.assemble_contents(sources)):
                for index, address in excluded:
                    self._record_corruption(file.pieces[index].name, address)
                return contents
            suspect_names.update(file.pieces[source.piece_index].name for source in sources)
            corrupt = sources if len(sources) == 1 else self._find_corrupt_sources(file, sources)
            if (without_corrupt := excluded.union(corrupt)) not in visited and corrupt:
                visited.add(without_corrupt)
                exclusions.appendleft(without_corrupt)
            successors = {excluded | {source} for source in corrupt or sources} - visited
            visited |= successors
            exclusions += successors
        failures = dict.fromkeys(map(str, read.errors.values()))
        if suspect_names:
            failures[f"wrong checksum in {' or '.join(sorted(suspect_names))}"] = None
        if any(piece.is_missing for piece in file.pieces):
            failures[describe_missing_pieces(file)] = None
        raise CommitUnavailableError(
            f"cannot read bytes {read.ranges[0][0]} to {sum(read.ranges[-1])} of the commit file "
            f"{file.name}: " + "; ".join(failures)
        ) from next(filter(is_transient_error, read.errors.values()), None)

    def _record_corruption(self, name: str, address: str) -> None:
        self.corrupt_pieces.add((name, address))
        self._report_corruption(name)

    def _find_corrupt_sources(
        self, file: StoredFile, sources: Sequence[PieceSource]
    ) -> list[PieceSource]:
        """Verify each piece once, on its own host."""

        def start_verification(source: PieceSource) -> Future[bool]:
            key = file.pieces[source.piece_index].name, source.address
            if key not in self._verifications:
                size = get_piece_size(file, source.piece_index)
                self._verifications[key] = self.queue.submit_read(
                    source.address, lambda: self._is_corrupt(*key, size)
                )
            return self._verifications[key]

        results = list(map(start_verification, sources))
        return [source for source, result in zip(sources, results, strict=True) if result.result()]

    def _is_corrupt(self, name: str, address: str, size: int) -> bool:
        """A piece whose host does not answer is not known to be corrupt."""
        try:
            if isinstance(store := self._get_store(address), RemoteDirectory):
                store.verify_file(name, size)
            else:
                verify_file(store, name, size, lambda block: None)
        except PeerError:
            return False
        except STORE_ERRORS as error:
            if is_process_error(error):
                return False
            self._record_corruption(name, address)
            return True
        return False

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

    def read_piece(self, name: str, address: str, ranges: Sequence[ByteRange]) -> ByteArray:
        has_failed, start_time = address in self._unreachable_addresses, time.monotonic()
        store = (self._get_store if has_failed else self._get_fast_store)(address)
        try:
            content = read_ranges(store, name, ranges)
        except PeerError as error:
            if has_failed:
                raise
            self._unreachable_addresses.add(address)
            raise FastReadError(str(error)) from error
        except STORE_ERRORS as error:
            if address == SHARED_ADDRESS and is_outage(error):
                self._report_url_outage(max(byte_count for _, byte_count in ranges))
            elif not is_process_error(error):
                self._report_corruption(name)
            raise
        if isinstance(store, RemoteDirectory):
            seconds = time.monotonic() - start_time
            if seconds < self.hedge_seconds:
                self.slow_addresses.discard(address)
            self._mean_read_seconds += SMOOTHING_FACTOR * (seconds - self._mean_read_seconds)
        return content


class RangeRead:
    """The reads of pieces for some ranges. A slow read continues while others replace it."""

    def __init__(self, reader: FileReader, file: StoredFile, ranges: Sequence[ByteRange]) -> None:
        self._reader, self._file, self.ranges = reader, file, ranges
        stripes = [locate_range(file, *each) for each in ranges if file.data_stripe_count]
        self._data_indices = {index for each in stripes for index in each.piece_indices}
        self._stripe_ranges = [(each.start, each.stop - each.start) for each in stripes]
        self._byte_counts = [sum(n for _, n in each) for each in (ranges, self._stripe_ranges)]
        self._parts: dict[PieceSource, ByteArray] = {}
        self._pending: dict[PieceSource, Future[ByteArray]] = {}
        self._overdue: set[PieceSource] = set()  # Of the pending reads.
        self.errors: dict[PieceSource, Exception] = {}

    def fetch_parts(self, excluded: Collection[PieceSource]) -> list[PieceSource]:
        """Return sources that have been read and give the ranges, or none if too few remain."""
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
                self._wait_for_reads([each for each in sources if each in self._pending])

    def assemble_contents(self, sources: Collection[PieceSource]) -> list[memoryview]:
        parts = {source.piece_index: self._parts[source] for source in sources}
        file, ranges = self._file, self._get_ranges(min(parts))
        stops = list(itertools.accumulate(byte_count for _, byte_count in ranges))
        slices = list(map(slice, [0, *stops], stops))
        if 0 in parts or file.data_stripe_count == 1:
            return [parts[min(parts)][each].data for each in slices]
        sizes = [file.data_stripe_count * len(locate_rows(file, at, at + n)) for at, n in ranges]
        buffers = np.split(acquire_buffer(sum(sizes)), np.cumsum(sizes[:-1], dtype=np.int64))
        return [
            assemble_range(file, *each, {i: part[span] for i, part in parts.items()}, buffer).data
            for each, span, buffer in zip(self.ranges, slices, buffers, strict=True)
        ]

    def cancel_reads(self) -> None:
        """Remove the reads that have not started from the queue."""
        for future in self._pending.values():
            future.cancel()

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
        if self._stripe_ranges:
            if cheapest.keys() >= self._data_indices:
                options.append([cheapest[index] for index in self._data_indices])
            if len(cheapest) >= self._file.data_stripe_count:
                options.append(list(cheapest.values())[: self._file.data_stripe_count])
        return min(options, key=lambda sources: sum(costs[each] for each in sources), default=[])

    def _get_ranges(self, piece_index: int) -> Sequence[ByteRange]:
        return self._stripe_ranges if piece_index else self.ranges

    def _get_cost(self, source: PieceSource) -> float:
        if source in self._parts:
            return 0.0
        byte_count = self._byte_counts[source.piece_index > 0]
        cost = self._reader.get_address_cost(source.address) * (byte_count + CALL_BYTES)
        name = self._file.pieces[source.piece_index].name
        if (name, source.address) in self._reader.corrupt_pieces:
            cost *= SLOW_COST
        if source in self._pending:
            cost *= OVERDUE_FACTOR if source in self._overdue else PENDING_FACTOR
        return cost if source.piece_index else cost * FULL_COPY_FACTOR

    def _start_read(self, source: PieceSource) -> None:
        def read_part() -> ByteArray:
            index, address = source
            name = self._file.pieces[index].name
            return self._reader.read_piece(name, address, self._get_ranges(index))

        if self._reader.is_peer(source.address):
            self._pending[source] = self._reader.queue.submit_read(source.address, read_part)
        else:
            self._store_result(source, read_part)

    def _store_result(self, source: PieceSource, get_part: Callable[[], ByteArray]) -> None:
        try:
            self._parts[source] = get_part()
        except FastReadError:
            pass  # The source now has the highest cost, and the long timeout.
        except STORE_ERRORS as error:
            self.errors[source] = error

    def _wait_for_reads(self, sources: Collection[PieceSource]) -> None:
        """Return when the reads of `sources` have ended, or one has failed or become overdue.

        A read is overdue once any read from its host is. The wait for a thread does not count.
        """
        reader, timely = self._reader, self._pending.keys() - self._overdue
        busy_seconds = [reader.queue.get_busy_seconds(source.address) for source in timely]
        timeout = max(0.0, reader.hedge_seconds - max(busy_seconds, default=0.0))
        timeout = min(MIN_HEDGE_SECONDS, timeout)
        if len(sources) < len(self._pending):  # A replaced read may still end first.
            wait(self._pending.values(), timeout, FIRST_COMPLETED)
        else:
            wait(self._pending.values(), timeout, FIRST_EXCEPTION)
        for source, future in list(self._pending.items()):
            if future.done():
                del self._pending[source]
                self._overdue.discard(source)
                self._store_result(source, future.result)
            elif (
                source in timely
                and reader.queue.get_busy_seconds(source.address) >= reader.hedge_seconds
            ):
                self._overdue.add(source)
                reader.slow_addresses.add(source.address)
