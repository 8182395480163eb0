"""Makes other agents copy pieces, and confirms each copy in their inventories."""

import contextlib
from collections.abc import Collection, Sequence
from typing import Any

from shardembed.checkpoint.assignment import PieceIndex
from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, Inventory, StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    INVENTORY_METHOD,
    CopyRequest,
    CopyResult,
    PieceCopy,
)
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads
from shardembed.transport.methods import call_method

THREAD_COUNT = 128
# A receiver ends its copies by itself if they stall.
COPY_TIMEOUT_SECONDS = 1800


class PieceTransfer:
    """The agents at `remaining_addresses` receive pieces, also from those at `leaving_addresses`.

    Call `collect_inventories` first. `timeout` is that of an inventory.
    """

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        remaining_addresses: Sequence[str],
        leaving_addresses: Collection[str],
        timeout: float,
        cancellation: Cancellation,
    ) -> None:
        self._checkpointer = checkpointer
        self._remaining_addresses = remaining_addresses
        self._leaving_addresses = leaving_addresses
        self._timeout = timeout
        self._cancellation = cancellation
        self._unreadable_copies: set[PieceCopy] = set()
        self._busy_addresses: list[str] = []
        self.inventories: dict[str, Inventory] = {}
        # Why each of these addresses can receive no more copies.
        self.receiver_errors: dict[str, str] = {}
        self.copied_bytes = 0

    def collect_inventories(self) -> None:
        def fetch_inventory(address: str) -> Inventory | None:
            try:
                return self._call_agent(address, INVENTORY_METHOD, None, Inventory, self._timeout)
            except PeerError as error:
                self.receiver_errors.setdefault(address, str(error))
                return None

        addresses = [*self._remaining_addresses, *self._leaving_addresses]
        replies = map_in_threads(fetch_inventory, addresses, THREAD_COUNT, self._cancellation)
        self.inventories = {inventory.address: inventory for inventory in filter(None, replies)}

    def create_planner(self) -> CopyPlanner:
        return CopyPlanner(self._list_intact_pieces(), self._leaving_addresses, self._receivers)

    def repair_files(self, files: Sequence[StoredFile], head: CommitHead) -> list[StoredFile]:
        """Make `files` survive two lost hosts, as far as possible. Return them, located again."""
        while True:
            planner = self.create_planner()
            for file in sorted(files, key=lambda file: -file.byte_count):
                planner.repair_file(file)
            if not self.send_copies(planner, head, head.sequence):
                break
            reach_fault_point("commit.pieces_copied")
        return list(map(PieceIndex(self._list_intact_pieces().items()).locate_file, files))

    def send_copies(self, planner: CopyPlanner, head: CommitHead | None, sequence: int) -> bool:
        """Return whether anything was to be done. `inventories` then show the result.

        If stripes must be rebuilt, only that is done, and the next plan copies them.
        """
        rebuilds = planner.rebuilds
        copies = {} if rebuilds else planner.copies
        requests = {
            address: CopyRequest(copies.get(address, []), rebuilds.get(address, []), head, sequence)
            for address in self._receivers
            if address in copies or address in rebuilds or self.inventories[address].head != head
        }

        def call_receiver(address: str) -> CopyResult:
            arguments = (requests[address], CopyResult, COPY_TIMEOUT_SECONDS)
            try:
                return self._call_agent(address, COPY_METHOD, *arguments)
            except PeerError as error:
                return CopyResult(error_message=str(error))

        if not requests:
            return False
        self._cancellation.raise_if_canceled()
        self._busy_addresses = list(requests)
        results = map_in_threads(call_receiver, requests, THREAD_COUNT, self._cancellation)
        self._busy_addresses = []
        self.collect_inventories()
        for (address, request), result in zip(requests.items(), results, strict=True):
            self._check_result(address, request, result)
        return True

    def stop_receivers(self) -> None:
        """End the copies that are still running after a cancellation."""

        def stop_receiver(address: str) -> None:
            request = CopyRequest([], [], None, 0)
            with contextlib.suppress(PeerError):
                self._call_agent(address, COPY_METHOD, request, CopyResult, self._timeout)

        map_in_threads(stop_receiver, self._busy_addresses, THREAD_COUNT)

    @property
    def _receivers(self) -> list[str]:
        return [a for a in self._remaining_addresses if a not in self.receiver_errors]

    def _call_agent(
        self, address: str, method: str, request: object, reply_type: Any, timeout: float
    ) -> Any:
        router = self._checkpointer.locations.router
        return call_method(router, address, method, request, reply_type, timeout)

    def _list_intact_pieces(self) -> dict[str, dict[str, int]]:
        corrupt_names = set().union(*(item.corrupt_files for item in self.inventories.values()))
        listings = {
            address: {
                name: size
                for name, size in inventory.files.items()
                if name not in corrupt_names
                and PieceCopy(name, size, address) not in self._unreadable_copies
            }
            for address, inventory in self.inventories.items()
        }
        return listings | {SHARED_ADDRESS: self._checkpointer.list_shared_files()}

    def _check_result(self, address: str, request: CopyRequest, result: CopyResult) -> None:
        """After a failure, the next plan has a source or a receiver fewer."""
        for copy in result.unreadable_copies:
            self._unreadable_copies.add(copy)
            self.receiver_errors.setdefault(copy.source_address, f"{copy.name} is corrupt")
        copies = set(request.copies) - self._unreadable_copies
        stripes = [each.build_copy(address) for each in request.rebuilds]
        inventory = self.inventories.get(address)
        if (
            inventory
            and not result.error_message
            and inventory.head == request.head
            and all(inventory.files.get(copy.name) == copy.size for copy in (*copies, *stripes))
        ):
            self.copied_bytes += sum(copy.size for copy in copies)
        elif all(copy.source_address in self.inventories for copy in copies):
            message = result.error_message or f"{address} does not list its copies"
            self.receiver_errors.setdefault(address, message)
