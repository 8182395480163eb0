"""Executes the commands of the replication state machine. No call waits in a thread."""

import functools
import queue
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from typing import Any

from msgspec.structs import replace

from shardembed.checkpoint.format.records import SHARED_ADDRESS, CommitHead, Inventory, StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.optional_store import OptionalStore
from shardembed.checkpoint.reader import read_manifest
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    INVENTORY_METHOD,
    CopyRequest,
    CopyResult,
)
from shardembed.checkpoint.redundancy.remote import WRITE_TIMEOUT_SECONDS
from shardembed.errors import PeerError, RecoverableError
from shardembed.faults import reach_fault_point
from shardembed.replication import commands, events
from shardembed.replication.machine import apply_events
from shardembed.replication.state import ReplicationState
from shardembed.system.threads import start_thread
from shardembed.transport.call_tree import Call

# A receiver ends its copies by itself if they stall.
COPY_TIMEOUT_SECONDS = 1800


def build_inventory_event(
    command: commands.FetchInventory, get_inventory: Callable[[], Inventory]
) -> events.InventoryReceived:
    try:
        return events.InventoryReceived(command.request_id, command.address, get_inventory())
    except RecoverableError as error:
        return events.InventoryReceived(command.request_id, command.address, None, str(error))


def build_copy_event(
    command: commands.CopyPieces, get_result: Callable[[], CopyResult]
) -> events.CopyFinished:
    try:
        result = get_result()
    except PeerError as error:
        result = CopyResult(error_message=str(error))
    if command.request.copies or command.request.rebuilds:
        reach_fault_point("commit.pieces_copied", is_rebuild=bool(command.request.rebuilds))
    return events.CopyFinished(command.request_id, command.address, result)


class Replicator:
    """One thread calls `advance`: periodically, and after each call of `on_event`.

    `fence_generation` returns the stored head. It must not write once its argument is set.
    """

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        on_event: Callable[[], object],
        fence_generation: Callable[[threading.Event], CommitHead | None] | None = None,
    ) -> None:
        self.state = ReplicationState()
        self._checkpointer = checkpointer
        self._reading_files = checkpointer.files  # Its reads of `commit.url` have a timeout.
        self._on_event = on_event
        self._fence_generation = fence_generation
        self._fence_canceled = threading.Event()
        self._replies: queue.SimpleQueue[Future[events.Event]] = queue.SimpleQueue()
        self._repairs: dict[int, Future[tuple[StoredFile, ...]]] = {}  # By generation key.

    def advance(self, event: events.Event, now: float) -> list[commands.Command]:
        """Apply `event` and the queued replies. Return the commands that concern the caller."""
        replies = [self._replies.get().result() for _ in range(self._replies.qsize())]
        self.state, results = apply_events(self.state, [event, *replies], now)
        self._fetch_inventories(results)
        return [command for command in results if not self._execute_command(command)]

    def request_repair(self, request: events.RepairRequested) -> Future[tuple[StoredFile, ...]]:
        """Call it from any thread. The result is never set if the generation ends first."""
        result: Future[tuple[StoredFile, ...]] = Future()
        self._repairs[request.generation_key] = result
        self._start_call(lambda: request)
        return result

    def stop_copies(self) -> None:
        """Cancel the running requests. Another caller can resume their unfinished pieces."""
        for address, record in self.state.records.items():
            if record.running:
                self._execute_command(commands.StopCopies(address))

    def cancel_fence(self) -> None:
        """Call it before a generation starts, which a delayed fence would end."""
        self._fence_canceled.set()

    def _execute_command(self, command: commands.Command) -> bool:
        match command:
            case commands.FenceGeneration(request_id):
                self.cancel_fence()
                canceled = self._fence_canceled = threading.Event()
                self._start_call(lambda: self._call_fence(request_id, canceled))
            case commands.FetchInventory(_, address):
                if address == SHARED_ADDRESS:
                    self._start_call(
                        lambda: build_inventory_event(command, self._list_shared_store)
                    )
            case commands.ReadManifest():
                self._start_call(lambda: self._read_manifest(command))
            case commands.CopyPieces(_, address, request):
                reply = self._send_request(address, request)
                self._follow_reply(reply, functools.partial(build_copy_event, command))
            case commands.StopCopies(address):
                self._send_request(address, CopyRequest([], [], None, 0))
            case commands.CompleteRepair(request, files):
                self._repairs.pop(request.generation_key).set_result(files)
            case commands.RecordLocations(head, files):
                records = self.state.records
                instance_ids = {address: each.instance_id for address, each in records.items()}
                self._checkpointer.tolerance_tracker.record_files(head, files, (), instance_ids)
            case _:
                return False
        return True

    def _start_call(self, function: Callable[[], events.Event]) -> None:
        def queue_reply(reply: Future[events.Event]) -> None:
            self._replies.put(reply)
            self._on_event()

        start_thread("replication", function).add_done_callback(queue_reply)

    def _call_fence(self, request_id: int, canceled: threading.Event) -> events.GenerationFenced:
        assert self._fence_generation
        try:
            reach_fault_point("cluster.decommission")
            return events.GenerationFenced(request_id, self._fence_generation(canceled))
        except RecoverableError as error:
            return events.GenerationFenced(request_id, error_message=str(error))

    def _follow_reply(
        self, reply: Future[Any], build_event: Callable[[Callable[[], Any]], events.Event]
    ) -> None:
        reply.add_done_callback(lambda _: self._start_call(lambda: build_event(reply.result)))

    def _fetch_inventories(self, results: Sequence[commands.Command]) -> None:
        fetches = [
            each
            for each in results
            if isinstance(each, commands.FetchInventory) and each.address != SHARED_ADDRESS
        ]
        addresses = dict.fromkeys(each.address for each in fetches)
        calls = [Call(address, None, WRITE_TIMEOUT_SECONDS) for address in addresses]
        replies = self._checkpointer.call_tree.start_calls(INVENTORY_METHOD, calls, Inventory)
        for each in fetches:
            self._follow_reply(
                replies[each.address], functools.partial(build_inventory_event, each)
            )

    def _list_shared_store(self) -> Inventory:
        assert self._checkpointer.locations.shared_store
        timeout = events.STORAGE_TIMEOUT_COUNT * self.state.cluster.timeout_seconds
        store = OptionalStore(self._checkpointer.locations.shared_store, timeout)
        files = self._reading_files = self._checkpointer.files.replace_shared_store(store)
        head, sizes = files.read_shared_head(), files.list_shared_files()
        if store.error:
            raise PeerError(f"cannot read commit.url: {store.error}")
        return Inventory(
            address=SHARED_ADDRESS,
            instance_id="",
            generation=-1,
            head=head,
            files=sizes,
            corrupt_files=frozenset(),
        )

    def _read_manifest(self, command: commands.ReadManifest) -> events.ManifestRead:
        head, reader = command.head, self._reading_files.create_reader()
        try:
            manifest = read_manifest(reader, head, command.located_file)
        except RecoverableError as error:
            return events.ManifestRead(head, error_message=str(error))
        return events.ManifestRead(head, (head.manifest, *manifest.list_files()))

    def _send_request(self, address: str, request: CopyRequest) -> Future[CopyResult]:
        request = replace(request, is_from_peer=not self.state.cluster.is_coordinator)
        calls = [Call(address, request, COPY_TIMEOUT_SECONDS)]
        return self._checkpointer.call_tree.start_calls(COPY_METHOD, calls, CopyResult)[address]
