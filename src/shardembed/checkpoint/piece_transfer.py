"""Makes other agents copy pieces, and confirms each copy in their inventories."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from msgspec.structs import replace

from shardembed.checkpoint.assignment import PieceIndex
from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, Inventory, StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner, get_piece_key
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    INVENTORY_METHOD,
    CopyRequest,
    CopyResult,
    PieceCopy,
)
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point
from shardembed.replication.heads import is_conflicting
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread
from shardembed.transport.methods import call_method

THREAD_COUNT = 128
# A receiver ends its copies by itself if they stall.
COPY_TIMEOUT_SECONDS = 1800
POLL_SECONDS = 0.25


class PieceTransfer:
    """The agents at `remaining_addresses` receive pieces, also from those at `leaving_addresses`.

    Call `collect_inventories` first. `timeout` is that of an inventory. A piece is intact or
    corrupt at one address: a report of its name only makes each holder verify its own copy.
    """

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        remaining_addresses: Sequence[str],
        leaving_addresses: Collection[str],
        timeout: float,
        cancellation: Cancellation,
        includes_leaving: bool = False,
    ) -> None:
        self._includes_leaving = includes_leaving  # See `CopyRequest`.
        self._checkpointer = checkpointer
        self.remaining_addresses = remaining_addresses
        self._leaving_addresses = set(leaving_addresses)
        self._timeout = timeout
        self._cancellation = cancellation
        self._verified_copies: set[PieceCopy] = set()
        self._unreadable_copies: set[PieceCopy] = set()
        # Those that were unreadable, and have been written again at the same address.
        self._replaced_copies: set[PieceCopy] = set()
        # Why each of these leaving addresses cannot be read.
        self._source_errors: dict[str, str] = {}
        self._busy_addresses: list[str] = []
        self._blocked_addresses: Collection[str] = ()
        self._slow_addresses: Collection[str] = ()
        self._overdue_addresses: set[str] = set()  # The slow ones that `_send_requests` has found.
        self._only_receiver: str | None = None
        self.inventories: dict[str, Inventory] = {}
        # Why each of these addresses can receive no more copies.
        self.receiver_errors: dict[str, str] = {}
        self.copied_bytes = 0

    def avoid_receivers(
        self, blocked_addresses: Collection[str], slow_addresses: Collection[str]
    ) -> None:
        """Call it from any thread. It has no effect on a receiver that no other can replace.

        A receiver whose disk is blocked fails at once. A slow one gets only redundant copies.
        """
        self._blocked_addresses, self._slow_addresses = blocked_addresses, slow_addresses

    def uses_receiver(self, address: str) -> bool:
        """Return whether a copy request to `address` could cancel one of this transfer."""
        return address in self._receivers or address in self._busy_addresses

    def collect_inventories(self) -> None:
        def fetch_inventory(address: str) -> Inventory | None:
            if address in self.receiver_errors and self._is_abandoned(address):
                return self.inventories.get(address)
            try:
                return self._call_agent(address, INVENTORY_METHOD, None, Inventory, self._timeout)
            except PeerError as error:
                self.receiver_errors.setdefault(address, str(error))
                return None

        addresses = dict.fromkeys([*self.remaining_addresses, *sorted(self._leaving_addresses)])
        replies = map_in_threads(fetch_inventory, addresses, THREAD_COUNT, self._cancellation)
        self.inventories = {inventory.address: inventory for inventory in filter(None, replies)}

    def retain_files(self, sequence: int) -> None:
        """Make `inventories` show only what the remaining hosts keep until a later commit."""
        self._send_requests(dict.fromkeys(self._receivers, CopyRequest([], [], None, sequence)))
        # A host that has not confirmed it may still delete files, so it is only a source.
        self._leaving_addresses.update(self.receiver_errors)

    def protect_files(
        self,
        files: Sequence[StoredFile],
        tolerates_loss: bool,
        head: CommitHead | None,
        sequence: int,
    ) -> bool:
        """Return whether the remaining hosts have verified pieces that give all `files`.

        The copies precede the checks, since the notice may end. See `CopyPlanner.protect_files`.
        """
        while True:
            planner = self._create_planner(head, is_urgent=not tolerates_loss)
            is_readable = planner.protect_files(files, tolerates_loss)
            if self._send_copies(planner, head, sequence, is_urgent=not tolerates_loss):
                continue
            if not is_readable:
                return False
            checks = planner.list_checks(files, self._verified_copies)
            if not self._send_checks([*checks, *self._list_suspects(files, ())], sequence):
                return True

    def copy_files(
        self, files: Sequence[StoredFile], address: str, head: CommitHead, sequence: int
    ) -> bool:
        """Return whether the remaining hosts list pieces that give all `files`.

        Only `address` gets copy requests, and no existing piece is verified.
        """
        self._only_receiver = address
        while self._receivers:
            planner = self._create_planner(head)
            is_readable = planner.protect_files(files, tolerates_loss=False)
            if not self._send_copies(planner, head, sequence):
                return is_readable
        return False

    def copy_all_pieces(
        self, head: CommitHead | None, sequence: int, min_sequence: int = 0
    ) -> bool:
        """Return whether the remaining hosts have every intact piece of the leaving ones.

        The pieces of commits before `min_sequence` are omitted.
        """
        while True:
            planner = self._create_planner(head, is_urgent=True)
            is_complete = planner.protect_all_pieces(min_sequence)
            if not self._send_copies(planner, head, sequence, is_urgent=True):
                sources = self.inventories.keys() - self._source_errors.keys()
                return is_complete and sources >= self._leaving_addresses

    def repair_files(
        self, files: Sequence[StoredFile], head: CommitHead, corrupt_names: Collection[str] = ()
    ) -> list[StoredFile]:
        """Make `files` satisfy the loss policy as far as possible. Return them, located."""
        while True:
            self._send_checks(self._list_suspects(files, corrupt_names), head.sequence)
            planner = self._create_planner(head)
            for file in sorted(files, key=lambda file: -file.byte_count):
                planner.repair_file(file)
            if not self._send_copies(planner, head, head.sequence):
                break
            reach_fault_point("commit.pieces_copied")
        keys = list_piece_keys(files)  # A truncated piece has another size.
        index = PieceIndex(
            (address, dict(sizes.items() & keys))
            for address, sizes in self._list_intact_pieces(head).items()
        )
        return list(map(index.locate_file, files))

    def describe_errors(self) -> str:
        errors = [*self.receiver_errors.values(), *self._source_errors.values()]
        return "; ".join(errors) or "pieces are corrupt"

    def stop_receivers(self) -> None:
        """End the copies that are still running after a cancellation."""

        def stop_receiver(address: str) -> None:
            request = CopyRequest([], [], None, 0)
            with contextlib.suppress(PeerError):
                self._call_agent(address, COPY_METHOD, request, CopyResult, self._timeout)

        map_in_threads(stop_receiver, self._busy_addresses, THREAD_COUNT)

    @property
    def _receivers(self) -> list[str]:
        addresses = (a for a in self.remaining_addresses if self._only_receiver in (None, a))
        return [address for address in addresses if address not in self.receiver_errors]

    def _is_abandoned(self, address: str) -> bool:
        blocked = self._blocked_addresses
        is_blocked = address in blocked and address in self.remaining_addresses
        return is_blocked and any(each not in blocked for each in self._receivers)

    def _create_planner(self, head: CommitHead | None, is_urgent: bool = False) -> CopyPlanner:
        slow_addresses = self._overdue_addresses.union(self._slow_addresses)
        fast_receivers = [a for a in self._receivers if a not in slow_addresses]
        receivers = fast_receivers if is_urgent and fast_receivers else self._receivers
        listings = self._list_intact_pieces(head)
        domains = {address: each.failure_domain for address, each in self.inventories.items()}
        return CopyPlanner(listings, self._leaving_addresses, receivers, domains)

    def _send_copies(
        self, planner: CopyPlanner, head: CommitHead | None, sequence: int, is_urgent: bool = False
    ) -> bool:
        """Return whether anything was to be done. `inventories` then show the result.

        If stripes must be rebuilt, only that is done, and the next plan copies them.
        """
        rebuilds = planner.rebuilds
        copies = {} if rebuilds else planner.copies
        requests = {
            address: CopyRequest(copies.get(address, []), rebuilds.get(address, []), head, sequence)
            for address in self._receivers
            if address in copies
            or address in rebuilds
            or head not in (None, self.inventories[address].head)
        }
        return self._send_requests(requests, is_urgent)

    def _send_checks(self, pieces: Iterable[PieceCopy], sequence: int) -> bool:
        """Return whether there are `pieces`. Each is then either verified or unreadable."""
        checks: defaultdict[str, list[PieceCopy]] = defaultdict(list)
        for piece in dict.fromkeys(pieces):
            checks[piece.source_address].append(piece)
        return self._send_requests(
            {address: CopyRequest([], [], None, sequence, checks[address]) for address in checks}
        )

    def _send_requests(self, requests: dict[str, CopyRequest], is_urgent: bool = False) -> bool:
        """With `is_urgent`, an overdue receiver is not awaited, and the next plan omits it."""
        start_time = time.monotonic()
        sizes = {a: sum(copy.size for copy in request.copies) for a, request in requests.items()}
        total_bytes = sum(sizes.values())
        completions: list[tuple[int, float]] = []  # The bytes and seconds of successful requests.

        def is_overdue() -> bool:
            """Return whether the receivers that have finished could have made all copies by now."""
            if not (is_urgent and (byte_count := sum(size for size, _ in completions))):
                return False
            expected_seconds = completions[-1][1] * total_bytes / byte_count
            return time.monotonic() - start_time > expected_seconds + self._timeout / 2

        def call_receiver(address: str) -> CopyResult | None:
            request = replace(requests[address], includes_leaving=self._includes_leaving)
            arguments = (request, CopyResult, COPY_TIMEOUT_SECONDS)
            call = start_thread("piece-request", self._call_agent, address, COPY_METHOD, *arguments)
            call.add_done_callback(lambda _: self._cancellation.notify())
            while not call.done():
                if self._is_abandoned(address):
                    message = f"{address}: writes to its state directory block"
                    return CopyResult(error_message=message)
                if is_overdue():
                    return None
                self._cancellation.wait_until(call.done, POLL_SECONDS)
            try:
                result: CopyResult = call.result()
            except PeerError as error:
                return CopyResult(error_message=str(error))
            if result == CopyResult() and sizes[address]:
                completions.append((sizes[address], time.monotonic() - start_time))
            return result

        if not requests:
            return False
        self._cancellation.raise_if_canceled()
        self._busy_addresses = list(requests)
        results = map_in_threads(call_receiver, requests, THREAD_COUNT, self._cancellation)
        self._busy_addresses = []
        self.collect_inventories()
        for result in results:
            self._unreadable_copies.update(result.unreadable_copies if result else ())
        for (address, request), result in zip(requests.items(), results, strict=True):
            if result is None:
                self._overdue_addresses.add(address)
            else:
                self._check_result(address, request, result)
        return True

    def _call_agent(
        self, address: str, method: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        router = self._checkpointer.locations.router
        return call_method(router, address, method, request, reply_type, timeout)

    def _list_suspects(
        self, files: Iterable[StoredFile], corrupt_names: Collection[str]
    ) -> list[PieceCopy]:
        """Return the unverified pieces of remaining hosts whose names were reported as corrupt."""
        names = set(corrupt_names).union(*(i.corrupt_files for i in self.inventories.values()))
        names.update(copy.name for copy in self._replaced_copies)
        keys = {key for key in list_piece_keys(files) if key[0] in names}
        pieces = {
            PieceCopy(name, size, address)
            for address, inventory in self.inventories.items()
            if address not in self._leaving_addresses
            for name, size in inventory.files.items() & keys
        }
        return list(pieces - self._verified_copies - self._unreadable_copies)

    def _list_intact_pieces(self, head: CommitHead | None) -> dict[str, dict[str, int]]:
        """Omit other runs: on a receiver, their sequences would make `head` look outdated."""
        listings = {
            address: {
                name: size
                for name, size in inventory.files.items()
                if PieceCopy(name, size, address) not in self._unreadable_copies
            }
            for address, inventory in self.inventories.items()
            if address not in self._source_errors and not is_conflicting(inventory.head, head)
        }
        return listings | {SHARED_ADDRESS: self._checkpointer.list_shared_files()}

    def _check_result(self, address: str, request: CopyRequest, result: CopyResult) -> None:
        """After a failure, the next plan has a piece, a source or a receiver fewer."""
        self._verified_copies.difference_update(result.unreadable_copies)
        if not result.error_message:
            self._verified_copies.update(set(request.checks) - self._unreadable_copies)
        elif result.is_leaving and self._leaving_addresses:  # A hand-over includes it from now on.
            self._leaving_addresses.add(address)
        else:
            self._unreadable_copies.update(request.checks)
        for source, message in result.source_errors.items():
            if source in self._leaving_addresses:
                self._source_errors[source] = message
            elif source in self.inventories:
                self.receiver_errors.setdefault(address, message)
        copies = [
            PieceCopy(copy.name, copy.size, address)
            for copy in set(request.copies).difference(result.unreadable_copies)
            if copy.source_address not in result.source_errors
        ]
        written = [*copies, *(each.build_copy(address) for each in request.rebuilds)]
        inventory = self.inventories.get(address)
        if (
            inventory
            and not result.error_message
            and request.head in (None, inventory.head)
            and all(inventory.files.get(copy.name) == copy.size for copy in written)
        ):
            self.copied_bytes += sum(copy.size for copy in copies)
            for copy in written:
                self._record_copy(copy)
        else:
            message = result.error_message or f"{address} does not list its copies"
            self.receiver_errors.setdefault(address, message)

    def _record_copy(self, copy: PieceCopy) -> None:
        """A copy is verified as it is written. A disk that has had an error must read it back."""
        if copy not in self._unreadable_copies:
            if all(each.source_address != copy.source_address for each in self._unreadable_copies):
                self._verified_copies.add(copy)
        elif copy in self._replaced_copies:
            message = f"{copy.source_address}: {copy.name} is corrupt again after a copy"
            self.receiver_errors.setdefault(copy.source_address, message)
        else:
            self._unreadable_copies.remove(copy)
            self._replaced_copies.add(copy)


def list_piece_keys(files: Iterable[StoredFile]) -> set[tuple[str, int]]:
    return {get_piece_key(file, index) for file in files for index in range(len(file.pieces))}
