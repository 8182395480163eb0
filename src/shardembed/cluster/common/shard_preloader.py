"""Loads a host's shards outside a generation. See journal/design/recovery-time.md."""

import threading
import time
from collections.abc import Iterable
from concurrent.futures import Future
from typing import NamedTuple

from msgspec import Struct

from shardembed.checkpoint.assignment import drop_absent_pieces
from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.prefaulting import get_max_early_bytes
from shardembed.cluster.common.rpc import ControlRpcClient
from shardembed.cluster.common.settings import AgentSettings, Timeouts
from shardembed.cluster.common.workers import Workers
from shardembed.config.job import Job
from shardembed.config.tables import TableLayout, build_table_layouts
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point
from shardembed.storage.plan import Plan, Shard
from shardembed.storage.shards import ShardStore
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import set_niceness, start_thread
from shardembed.telemetry.events import EventLog, ShardsPreloadedEvent

PRELOAD_METHOD, CANCEL_METHOD = "preload", "cancel_preload"
# While the workers start, which takes longer and cannot use several cores.
STARTUP_NICENESS = 12


class PreloadRequest(Struct, frozen=True):
    """Asks an agent outside a running generation to load its shards of the next one."""

    plan: Plan
    host_index: int
    segments: tuple[Segment, ...]
    sequence: int  # Of the head. `segments` are its own, or those of its unconfirmed successor.
    generation: int  # The latest one. A host that has begun a later one refuses the request.
    # They let a host load its shards before its workers have described the model.
    dense_row_count: int
    layout_hash: str
    absent_addresses: tuple[str, ...] = ()  # Their pieces are not read.


class RunningPreload(NamedTuple):
    request: PreloadRequest
    cancellation: Cancellation
    ended: Future[None]
    has_retained_rows: bool


def list_shards(plan: Plan, host_index: int) -> set[Shard]:
    return {shard for owner, shard in plan.iterate_shards() if owner == host_index}


def count_values(shards: Iterable[Shard]) -> int:
    return sum(shard.row_count * shard.column_count for shard in shards)


class ShardPreloader:
    """Creates the host's `ShardStore`, for a preload or the prepared job, whichever comes first."""

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        control_rpc: ControlRpcClient,
        events: EventLog,
        settings: AgentSettings,
        timeouts: Timeouts,
    ) -> None:
        self._checkpointer, self._events = checkpointer, events
        self._settings, self._timeouts = settings, timeouts
        # Held by the one thread that may change the shards, such as that of a generation.
        self.shard_lock = threading.Lock()
        self._store_lock = threading.Lock()
        self._store: ShardStore | None = None
        self._startup: Future[tuple[Job, Workers]] = Future()
        self._is_prepared = False
        self._preload: RunningPreload | None = None
        control_rpc.register_method(PRELOAD_METHOD, PreloadRequest, self.preload_shards)
        control_rpc.register_method(CANCEL_METHOD, type(None), lambda _: self.cancel_preload())

    @property
    def is_loading(self) -> bool:
        return self._preload is not None and not self._preload.ended.done()

    def allow_preloads(self, job: Job, workers: Workers) -> None:
        self._startup.set_result((job, workers))

    def open_store(self, layouts: tuple[TableLayout, ...]) -> ShardStore:
        """Return the store for the model that the workers have described."""
        with self._store_lock:
            self._is_prepared = True
            if self._store and self._store.layouts != layouts:
                self.cancel_preload()
                self.release_shards()
                self._store = None
            return self._get_store(layouts)

    def preload_shards(self, request: PreloadRequest) -> None:
        """A generation that begins meanwhile calls `finish_preload`."""
        store = self._find_store(request)
        self.finish_preload(request.plan, request.host_index, Cancellation())
        if not self.shard_lock.acquire(timeout=self._timeouts.probe_seconds):
            raise PeerError(f"the shards of {self._settings.address} are in use")
        preload = RunningPreload(request, Cancellation(), Future(), bool(store.shards))
        self._preload = preload
        try:
            start_thread("preload", self._load_shards, store, preload).result()
        finally:
            preload.cancellation.fence_accessors()
            self.shard_lock.release()
            preload.ended.set_result(None)

    def cancel_preload(self) -> None:
        """The next load keeps the rows that the preload has loaded."""
        if preload := self._preload:
            preload.cancellation.cancel()
            reach_fault_point("cluster.preload_canceled")

    def finish_preload(self, plan: Plan, host_index: int, caller: Cancellation) -> None:
        """Wait for a running preload whose rows are of use in `plan`, and cancel any other."""
        if (preload := self._preload) and not preload.ended.done():
            loaded = list_shards(preload.request.plan, preload.request.host_index)
            kept = loaded & list_shards(plan, host_index)
            is_useful = preload.has_retained_rows or 2 * count_values(kept) >= count_values(loaded)
            if is_useful and not preload.cancellation.canceled.is_set():
                reach_fault_point("cluster.preload_wait")
                caller.get_result(preload.ended)
            preload.cancellation.cancel()

    def release_shards(self) -> None:
        """Free the memory of a former member, unless its generation does not end in time."""
        if (store := self._store) and self.shard_lock.acquire(timeout=self._timeouts.host_seconds):
            try:
                empty_plan = Plan(host_count=1, tables=())
                self._checkpointer.restorer.preload_shards(
                    store, empty_plan, 0, (), -1, Cancellation()
                )
                store.arena.release_free_memory()
            finally:
                self.shard_lock.release()

    def _get_store(self, layouts: tuple[TableLayout, ...]) -> ShardStore:
        workers = self._startup.result()[1]
        self._store = self._store or ShardStore(workers.arena, layouts, workers.prefaulted)
        return self._store

    def _find_store(self, request: PreloadRequest) -> ShardStore:
        """Raise PeerError unless this host has the job of `request`, and the memory for it."""
        address = self._settings.address
        try:
            job = self._startup.result(self._timeouts.probe_seconds)[0]
        except TimeoutError:
            raise PeerError(f"{address} has not started its workers") from None
        with self._store_lock:
            store = self._store
            layouts = store.layouts if store else build_table_layouts(job, request.dense_row_count)
            if hash_value(layouts) != request.layout_hash:
                raise PeerError(f"{address} has other tables than the commit")
            byte_count = sum(
                shard.row_count * layouts[shard.table_index].get_row_bytes(shard.column_count)
                for shard in list_shards(request.plan, request.host_index)
            )
            # No plan has been checked against the memory of a host that is still starting.
            if not self._is_prepared and byte_count > get_max_early_bytes(self._settings):
                raise PeerError(f"{address} may lack the memory for {byte_count} bytes of shards")
            return self._get_store(layouts)

    def _load_shards(self, store: ShardStore, preload: RunningPreload) -> None:
        start_time, request, checkpointer = time.monotonic(), preload.request, self._checkpointer
        load_checkpoint_kernels()
        if not self._is_prepared:
            set_niceness(STARTUP_NICENESS)  # The threads that it starts inherit this.
        inventory = checkpointer.get_inventory()
        if inventory.generation > request.generation or store is not self._store:
            raise PeerError(f"a preload after generation {request.generation} is obsolete")
        reach_fault_point("cluster.preload")
        # A predecessor with another disk had this address. A failed read counts as corruption.
        location = (inventory.address, inventory.files)
        checkpointer.restorer.preload_shards(
            store,
            request.plan,
            request.host_index,
            [drop_absent_pieces(segment, *location) for segment in request.segments],
            request.sequence,
            preload.cancellation,
            request.absent_addresses,
        )
        self._events.append(ShardsPreloadedEvent(load_seconds=time.monotonic() - start_time))
