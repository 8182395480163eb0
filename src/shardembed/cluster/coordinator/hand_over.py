"""Makes the latest commit independent of the hosts that are leaving. See journal/hand-over.md."""

import contextlib
import math
import time
from collections.abc import Callable, Sequence

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Inventory,
    StoredFile,
    get_next_sequence,
    select_latest_head,
)
from shardembed.checkpoint.redundancy.copy_planning import CopyPlanner
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, CopyResult, PieceCopy
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata, MemberRecord
from shardembed.cluster.common.rpc import MAX_CONCURRENT_CALLS
from shardembed.cluster.coordinator.observation import HandOverView
from shardembed.errors import PeerError, RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.metadata.store import MetadataUnavailableError
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads, start_thread
from shardembed.telemetry.events import FilesHandedOverEvent


class HandOver:
    """One attempt, in its own thread, while no generation runs.

    It succeeds only if the inventories of the remaining hosts show that they can restore the head,
    and no earlier generation can replace that head any more. `proposed_head` is the last one that
    this coordinator tried to store.
    """

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        leaving: Sequence[MemberRecord],
        remaining: Sequence[MemberRecord],
        proposed_head: CommitHead | None,
        on_end: Callable[[], None],
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._leaving, self._remaining = leaving, remaining
        self._proposed_head = proposed_head
        self._cancellation = Cancellation()
        self._inventories: list[Inventory] = []
        # Why each of these addresses can receive no more copies.
        self._receiver_errors: dict[str, str] = {}
        self._unreadable_copies: set[PieceCopy] = set()
        self._copied_bytes = 0
        self._end_time = math.inf
        self._on_end = on_end
        self._task = start_thread("hand-over", self._run)
        self._task.add_done_callback(self._record_end)

    def cancel(self) -> None:
        self._cancellation.cancel()

    def build_view(self) -> HandOverView:
        """Raises an error of the attempt that is not recoverable."""
        is_running, error_message = not self._task.done(), None
        try:
            if not is_running:
                self._task.result()
        except RecoverableError as error:
            error_message = str(error)
        return HandOverView(
            leaving_ids=frozenset(member.agent_id for member in self._leaving),
            remaining_ids=frozenset(member.agent_id for member in self._remaining),
            is_running=is_running,
            error_message=error_message,
            ended_seconds=max(0.0, self._host.clock.get_time() - self._end_time),
        )

    def _record_end(self, _: object) -> None:
        self._end_time = self._host.clock.get_time()
        self._on_end()

    def _run(self) -> None:
        host, start_time = self._host, time.monotonic()
        reach_fault_point("cluster.hand_over")
        try:
            stored_head = self._metadata.fence_generation(host.member, self._cancellation.canceled)
        except MetadataUnavailableError:
            # The notice is running. Either head can be the stored one when the store returns.
            self._protect_commits(None, self._proposed_head)
            raise
        self._protect_commits(stored_head, None)
        names = [member.name for member in self._leaving]
        seconds = time.monotonic() - start_time
        host.events.append(FilesHandedOverEvent(names, self._copied_bytes, seconds))

    def _protect_commits(
        self, stored_head: CommitHead | None, proposed_head: CommitHead | None
    ) -> None:
        """Make the commits readable first, in case the notice ends, and then redundant."""
        self._collect_inventories()
        known_head = self._host.checkpointer.find_latest_head(self._inventories)
        head = select_latest_head([stored_head, known_head])
        sequence = get_next_sequence(select_latest_head([head, proposed_head])) - 1
        try:
            files = self._list_files(head)
        except CommitUnavailableError:
            # The absent hosts may return, and their pieces may then suffice only with these.
            planner = self._create_planner()
            planner.protect_all_pieces()
            self._send_copies(planner, head, max(0, sequence))
            raise
        if proposed_head and proposed_head.sequence == get_next_sequence(head):
            with contextlib.suppress(CommitUnavailableError):
                files = list({*files, *self._list_files(proposed_head)})
        for tolerates_loss in (False, True) if files else ():
            while True:
                planner = self._create_planner()
                is_readable = planner.protect_files(files, tolerates_loss)
                if not self._send_copies(planner, head, sequence):
                    break
            if not is_readable or (head and not self._has_remaining_head(head)):
                errors = "; ".join(self._receiver_errors.values()) or "pieces are corrupt"
                raise CommitUnavailableError(f"the remaining hosts lack commit files: {errors}")

    def _list_files(self, head: CommitHead | None) -> list[StoredFile]:
        checkpointer, cancellation = self._host.checkpointer, self._cancellation
        return CommitCoordinator(
            checkpointer, head, self._inventories, None, cancellation
        ).list_files()

    def _collect_inventories(self) -> None:
        def fetch_inventory(member: MemberRecord) -> Inventory | None:
            call, timeout = self._host.control_rpc.call, self._host.timeouts.host_seconds
            try:
                return call(member.address, "inventory", None, Inventory, timeout)
            except PeerError as error:
                self._receiver_errors.setdefault(member.address, str(error))
                return None

        members = [*self._remaining, *self._leaving]
        replies = map_in_threads(fetch_inventory, members, MAX_CONCURRENT_CALLS, self._cancellation)
        self._inventories = list(filter(None, replies))

    def _list_receivers(self) -> list[str]:
        return [m.address for m in self._remaining if m.address not in self._receiver_errors]

    def _has_remaining_head(self, head: CommitHead) -> bool:
        leaving_addresses = {member.address for member in self._leaving}
        remaining = [item for item in self._inventories if item.address not in leaving_addresses]
        return self._host.checkpointer.find_latest_head(remaining) == head

    def _create_planner(self) -> CopyPlanner:
        corrupt_names = set().union(*(item.corrupt_files for item in self._inventories))
        listings = {
            item.address: {
                name: size
                for name, size in item.files.items()
                if name not in corrupt_names
                and PieceCopy(name, size, item.address) not in self._unreadable_copies
            }
            for item in self._inventories
        }
        listings[SHARED_ADDRESS] = self._host.checkpointer.list_shared_files()
        leaving_addresses = [member.address for member in self._leaving]
        return CopyPlanner(listings, leaving_addresses, self._list_receivers())

    def _send_copies(self, planner: CopyPlanner, head: CommitHead | None, sequence: int) -> bool:
        """Return whether anything was to be copied. The inventories then show the result."""

        def call_receiver(address: str) -> CopyResult:
            call, timeout = self._host.control_rpc.call, self._host.timeouts.wait_seconds
            request = CopyRequest(planner.copies[address], head, sequence)
            try:
                return call(address, "copy_pieces", request, CopyResult, timeout)
            except PeerError as error:
                return CopyResult(error_message=str(error))

        heads = {inventory.address: inventory.head for inventory in self._inventories}
        addresses = [a for a in self._list_receivers() if planner.copies[a] or heads[a] != head]
        if not addresses:
            return False
        results = map_in_threads(call_receiver, addresses, MAX_CONCURRENT_CALLS, self._cancellation)
        self._collect_inventories()
        inventories = {inventory.address: inventory for inventory in self._inventories}
        for address, result in zip(addresses, results, strict=True):
            for copy in result.unreadable_copies:
                self._unreadable_copies.add(copy)
                self._receiver_errors.setdefault(copy.source_address, f"{copy.name} is corrupt")
            copies = set(planner.copies[address]) - self._unreadable_copies
            inventory = inventories.get(address)
            if (
                inventory
                and not result.error_message
                and inventory.head == head
                and all(inventory.files.get(copy.name) == copy.size for copy in copies)
            ):
                self._copied_bytes += sum(copy.size for copy in copies)
            elif all(copy.source_address in inventories for copy in copies):
                message = result.error_message or f"{address} does not list its copies"
                self._receiver_errors.setdefault(address, message)
        return True
