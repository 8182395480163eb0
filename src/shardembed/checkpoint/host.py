"""The checkpointer of one agent."""

import contextlib
import copy
import functools
import secrets
import threading
from collections.abc import Callable, Collection, Iterable, Sequence
from concurrent.futures import Future
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.assignment import drop_absent_pieces
from shardembed.checkpoint.committer import HostCommitter
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.early_segments import CommitRequest, EarlySegment
from shardembed.checkpoint.errors import (
    CommitUnavailableError,
    CorruptFileError,
    DigestMismatchError,
    LocalSnapshotError,
)
from shardembed.checkpoint.files import Bytes, FileStore, ManagedFileStore
from shardembed.checkpoint.format.ancestry import (
    build_run_record,
    is_conflicting,
    is_location_usable,
    select_latest_head,
)
from shardembed.checkpoint.format.names import FileName, get_job_tag
from shardembed.checkpoint.format.records import (
    CommitHead,
    GenerationStart,
    HostCommit,
    HostView,
    Inventory,
    Segment,
    get_next_sequence,
)
from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.checkpoint.local_snapshots import (
    SNAPSHOT_ADDRESS,
    LocalSnapshot,
    LocalSnapshotStore,
    SnapshotContext,
    get_model_id,
)
from shardembed.checkpoint.object_store import open_store
from shardembed.checkpoint.pacing import CommitPace, CommitPacer
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from shardembed.checkpoint.redundancy.piece_copier import (
    COPY_METHOD,
    INVENTORY_METHOD,
    CopyRequest,
    CopyResult,
    PieceCopier,
)
from shardembed.checkpoint.redundancy.remote import (
    FAST_READ_TIMEOUT_SECONDS,
    FILE_METHOD,
    READ_TIMEOUT_SECONDS,
    DiskResult,
    FileRequest,
    FileService,
)
from shardembed.checkpoint.redundancy.retention import (
    delete_abandoned_files,
    read_heads,
    select_job_files,
    write_head,
)
from shardembed.checkpoint.redundancy.suspension import CommitSuspension
from shardembed.checkpoint.redundancy.tolerance_tracker import ToleranceTracker
from shardembed.checkpoint.redundancy.writer import RedundantWriter
from shardembed.checkpoint.relocation.all_to_all import AllToAll, MessageHeader
from shardembed.checkpoint.relocation.slot_assignment import start_reassignment
from shardembed.checkpoint.relocation.slot_loader import load_commit
from shardembed.checkpoint.relocation.slot_map import PendingSlotMap, read_own_slot_map
from shardembed.checkpoint.restore import RetainedState
from shardembed.checkpoint.shared_location import check_separate_location
from shardembed.checkpoint.snapshot.buffer_sizes import get_resident_bytes
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.job import CommitConfig
from shardembed.config.progress import TrainingProgress
from shardembed.config.run_record import RunRecord
from shardembed.config.tables import DENSE_TABLE_NAME
from shardembed.errors import AbortedError, PeerError
from shardembed.export_format.rows import RowChunk
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.storage.commit_sizes import (
    MIN_SNAPSHOT_BYTES,
    get_snapshot_budget,
)
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME
from shardembed.storage.plan import Plan
from shardembed.storage.row_keys import RowKeys, build_row_keys
from shardembed.storage.shards import LocalShard, ShardStore, count_shard_bytes
from shardembed.storage.slots import SlotChanges, SlotLayout, has_relocation
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.transport.call_tree import TreeRouter
from shardembed.transport.methods import (
    register_bulk_method,
    register_method,
)
from shardembed.transport.rpc import RpcClient
from shardembed.transport.server import Server

START_METHOD = "checkpoint.start"
HEAD_METHOD = "checkpoint.head"
VIEW_METHOD = "checkpoint.view"


class HostCheckpointer:
    """Serves and maintains the agent's commit files; on a member, also commits and restores.

    A generation is `restore_shards` or `resume_rows`, any number of `prepare_update` and
    `take_snapshot` calls, `abort` and `fence_generation`. `CommitCoordinator` begins generations
    and confirms commits.
    """

    def __init__(
        self,
        job_id: str,
        config: CommitConfig,
        state_directory: Path,
        server: Server,
        client: RpcClient,
        on_confirmed: Callable[[CommitHead], object] = lambda head: None,
        sharing_host_count: int = 1,
        failure_domain: str | None = None,
        instance_id: str | None = None,
        router: TreeRouter | None = None,
    ) -> None:
        self.job_id = job_id
        self.job_tag = get_job_tag(job_id)
        self.confirmed_head: CommitHead | None = None
        self.unrepairable_head: CommitHead | None = None  # See `DegradedFiles.repair_segments`.
        # See `Inventory`.
        self.run: RunRecord | None = None
        self.reported_run_id = ""
        self.reported_step = self.logged_step = -1
        self.before_accepting_files: Callable[[], None] = lambda: None
        self.cancellation = Cancellation()
        self._directory = CommitDirectory(Path(state_directory) / COMMIT_DIRECTORY_NAME)
        shared_store = open_store(config.url) if config.url else None
        if shared_store:
            check_separate_location(shared_store, Path(state_directory))
        self.locations = Locations(server.address, self._directory, shared_store, client)
        self.call_tree = router or TreeRouter(server.methods, client)
        self.locations.router = router or client
        self.suspension = CommitSuspension()
        self.maintainer = FileMaintainer(self._directory)
        self.local_snapshots = LocalSnapshotStore(
            Path(state_directory), self.job_tag, sharing_host_count
        )
        self._buffer_fraction = config.buffer_fraction
        self.is_striped = config.redundancy != "copies"
        self.tolerance_tracker = ToleranceTracker()
        self._failure_domain = failure_domain
        self._on_confirmed = on_confirmed
        self._instance_id = instance_id or secrets.token_hex(8)
        self._lock = threading.Lock()
        self._generation = -1
        self._view: HostView | None = None
        self._committer: HostCommitter | None = None
        self._preloaded: RetainedState | None = None
        self._latest_tracker: RowTracker | None = None  # Also that of a load that failed.
        self._activity_counter = 0
        self._sent_bytes = 0
        self._service = FileService(self._directory, self.job_tag, self._count_activity)
        self._all_to_all = AllToAll(server, self.locations)
        self.piece_copier = PieceCopier(
            self.job_tag, self.locations, self.maintainer, self._count_activity
        )
        register_method(server, COPY_METHOD, CopyRequest, self._handle_copy)
        register_method(server, INVENTORY_METHOD, type(None), lambda _: self.get_inventory())
        register_bulk_method(server, FILE_METHOD, FileRequest, self._service.handle_request)
        register_method(server, START_METHOD, GenerationStart, self._handle_start)
        register_method(server, HEAD_METHOD, CommitHead, self._handle_head)
        register_method(server, VIEW_METHOD, HostView, self._handle_view)

    @property
    def is_commit_running(self) -> bool:
        """Whether a snapshot has been taken and its commit is not yet confirmed."""
        return bool((committer := self._committer) and committer.is_commit_running)

    @property
    def is_commit_requested(self) -> bool:
        """Whether the coordinator waits for a commit that has not begun."""
        committer = self._committer
        return bool(committer and committer.request and not committer.is_commit_running)

    @property
    def is_local_snapshot_running(self) -> bool:
        return bool((committer := self._committer) and committer.is_local_snapshot_running)

    @property
    def needs_commit(self) -> bool:
        """Whether a file has lost redundancy, which the next commit restores."""
        committer = self._committer
        return bool(
            committer and (committer.is_degraded or self.maintainer.has_unreported_corruption)
        )

    def get_activity_counter(self) -> int:
        """Return a number that rises with each block that is read, written or served."""
        return self._activity_counter

    def get_sent_bytes(self) -> int:
        """Return the bytes of commit files that this host has sent to others."""
        return self._sent_bytes

    def get_dirty_bytes(self) -> int:
        """Return the size of the rows that changed since the last commit or local snapshot."""
        return self._get_committer().tracker.get_live_bytes()[0]

    def get_uncommitted_bytes(self) -> int:
        committer = self._committer
        return committer.get_uncommitted_bytes() if committer else 0

    def get_snapshot_bytes(self) -> int:
        """Return the size of the rows that the latest commit or local snapshot writes."""
        return self._get_committer().snapshot_bytes

    def get_paced_seconds(self) -> float:
        """Return for how long the pace has delayed the stripes of this generation."""
        committer = self._committer
        return committer.pacer.send_wait_seconds if committer else 0.0

    def set_pace(self, pace: CommitPace) -> None:
        """It has no effect while the coordinator waits for a commit, or redundancy is degraded."""
        committer = self._get_committer()
        committer.pacer.pace = CommitPace() if committer.request or self.needs_commit else pace

    def get_inventory(self) -> Inventory:
        sizes, head, read_error = {}, None, None
        try:
            sizes = self.maintainer.list_kept_files()
            head = select_latest_head(read_heads(self._directory, sizes, self.job_tag))
        except OSError as error:
            read_error = f"{self.locations.address}: {error}"
        names = select_job_files(sizes, self.job_tag)
        return Inventory(
            address=self.locations.address,
            instance_id=self._instance_id,
            generation=max([self._generation, *(name.generation for name in names.values())]),
            head=head,
            files={name: sizes[name] for name in names},
            corrupt_files=self.maintainer.corrupt_files,
            read_error=read_error,
            failure_domain=self._failure_domain,
            reported_step=max(self.reported_step, self.logged_step),
            logged_step=self.logged_step,
            reported_run_id=self.reported_run_id,
            run=self.run,
        )

    def join_run(self, run: RunRecord, reported_step: int = -1) -> None:
        """The reported steps of another run are no lower bound for `run`."""
        if run.run_id != self.reported_run_id:
            self.reported_step, self.reported_run_id = -1, run.run_id
        self.run, self.reported_step = run, max(self.reported_step, reported_step)

    def replace_shared_store(self, store: ManagedFileStore) -> "HostCheckpointer":
        """Return a copy for reads of commits, which reads `commit.url` through `store`."""
        checkpointer = copy.copy(self)
        checkpointer.locations = copy.copy(self.locations)
        checkpointer.locations.shared_store = store
        return checkpointer

    def list_shared_files(self) -> dict[str, int]:
        """Return the sizes of this job's files at `commit.url`, if that is set."""
        if (store := self.locations.shared_store) is None:
            return {}
        try:
            sizes = store.list_files()
        except OSError as error:
            raise CommitUnavailableError(f"cannot list {store.location}: {error}") from error
        return {name: sizes[name] for name in select_job_files(sizes, self.job_tag)}

    def find_latest_head(self, inventories: Iterable[Inventory]) -> CommitHead | None:
        """Return the newest head on these agents or at `commit.url`, without the metadata store."""
        return select_latest_head([*(each.head for each in inventories), self.read_shared_head()])

    def read_shared_head(self) -> CommitHead | None:
        """Return the newest head at `commit.url`, if that is set."""
        if (store := self.locations.shared_store) is None:
            return None
        try:
            return select_latest_head(read_heads(store, self.list_shared_files(), self.job_tag))
        except OSError as error:
            message = f"cannot read a head at {store.location}: {error}"
            raise CommitUnavailableError(message) from error

    def restore_shards(
        self,
        generation: int,
        store: ShardStore,
        plan: Plan,
        host_index: int,
        is_full: bool = False,
        on_allocated: Callable[[PendingSlotMap | None], None] = lambda slot_map: None,
        on_replicable: Callable[[], None] = lambda: None,
        wait_for_preload: Callable[[], None] | None = None,
    ) -> int:
        """Make `store` hold this host's shards of `plan` as of the head. Return their digest.

        Shards that the host already has keep their unchanged rows, and relocated rows their hosts.
        With `is_full`, neither the memory nor a slot map is trusted. With relocation, all members
        must call this at the same time. `on_allocated` is called before any row is loaded, and
        `on_replicable` once only relocated rows are missing, which have no replicas. The other
        members do not wait for `wait_for_preload`, which precedes any change of `store`.
        """
        view, cancellation = self._begin_restore(generation), self.cancellation
        reader, slot_map = self.create_reader(), None
        if wait_for_preload:
            if has_relocation(plan) and not is_full:
                slots = SlotLayout(plan, store.layouts, host_index)
                slot_map = self._find_slot_map(view, slots, reader, cancellation)
            wait_for_preload()
        retained_state = self._take_retained_state(get_next_sequence(view.head) - 1)
        spare_bytes = self._get_spare_bytes(store) if retained_state else 0
        store.assign_shards(plan, host_index, spare_bytes)
        if is_full:
            retained_state = None
        elif not wait_for_preload:
            slot_map = self._find_slot_map(view, store.slots, reader, cancellation)
        on_allocated(slot_map)
        tracker = self._load_shards(
            store, view.segments, slot_map, retained_state, reader, cancellation, on_replicable
        )
        self._create_committer(tracker, view, host_index)
        return tracker.digest

    def restore_local_snapshot(
        self, generation: int, store: ShardStore, plan: Plan, snapshot: LocalSnapshot
    ) -> int:
        """Like `restore_shards`, for the state of `snapshot`, which the next commit makes durable.

        If the rows cannot be read or have another digest, all local snapshots are deleted.
        """
        view, cancellation = self._begin_restore(generation), self.cancellation
        assert view.head and snapshot.base_id == get_model_id(view.head)
        self.local_snapshots.record_attempt()
        segments, host_index = snapshot.append_segments(view), snapshot.context.host_index
        local_segments = segments[len(view.segments) :]
        retained_state = self._take_retained_state(view.head.sequence)
        if retained_state and retained_state.sequence == view.head.sequence:
            # A tracker that has a segment of the chain also has the changes of the earlier ones.
            versions = retained_state.tracker.segment_versions
            sequences = [item.sequence for item in local_segments if item.name in versions]
            retained_state = retained_state._replace(sequence=max([view.head.sequence, *sequences]))
        store.assign_shards(plan, host_index)
        reader = self.create_reader()
        try:
            slot_map = read_own_slot_map(reader, segments, store.slots) if store.slots else None
            if store.slots and slot_map is None:
                raise CorruptFileError("it has no slot map for this plan")
            tracker = self._load_shards(
                store, segments, slot_map, retained_state, reader, cancellation
            )
            if tracker.digest != snapshot.digest:
                raise DigestMismatchError(f"the digest is {tracker.digest}, not {snapshot.digest}")
        except (CommitUnavailableError, CorruptFileError, DigestMismatchError) as error:
            self.local_snapshots.delete_snapshots()
            raise LocalSnapshotError(
                f"cannot load the local snapshot of step {snapshot.context.progress.step}: {error}"
            ) from error
        self._create_committer(tracker, view, host_index, local_segments)
        return tracker.digest

    def list_resumable_commits(self) -> tuple[tuple[int, int], ...]:
        """Return the generation and sequence of each head from which `resume_rows` can continue."""
        committer = self._committer
        if committer is None or committer.tracker.has_corrupt_row:
            return ()
        return tuple(committer.list_commit_ids())

    def resume_rows(self, host_index: int, undone_moves: Iterable[SlotChanges]) -> int:
        """Instead of `restore_shards`, keep all rows, with their changes since the head.

        Return their digest as of the latest snapshot, if that was written completely.
        """
        view, previous = self._view, self._get_committer().tracker
        assert view
        segment_names = {segment.name for segment in view.segments}
        tracker = previous.create_successor(self.cancellation, segment_names, undone_moves)
        self._latest_tracker = tracker
        self._create_committer(tracker, view, host_index)
        return tracker.digest

    def preload_shards(
        self,
        store: ShardStore,
        plan: Plan,
        host_index: int,
        segments: Sequence[Segment],
        sequence: int,
        cancellation: Cancellation,
        absent_addresses: Collection[str] = (),
    ) -> None:
        """Outside a generation, load commit `sequence`, or its unconfirmed successor.

        A restore then reads only later ones. It waits for this load, which therefore fails instead
        of waiting for a piece at `absent_addresses`.
        """
        retained_state = self._take_retained_state(sequence)
        reader = self.create_reader()
        for address in absent_addresses:
            segments = [drop_absent_pieces(segment, address, ()) for segment in segments]
        store.assign_shards(plan, host_index)
        slot_map = read_own_slot_map(reader, segments, store.slots) if store.slots else None
        tracker = self._load_shards(store, segments, slot_map, retained_state, reader, cancellation)
        self._preloaded = RetainedState(tracker, sequence)

    def return_rows(self, store: ShardStore, segments: Sequence[Segment]) -> int:
        """After the last commit, reload relocated rows into their shards. Return their digest."""
        assert self.confirmed_head
        sequence, reader = self.confirmed_head.sequence, self.create_reader()
        retained_state = self._take_retained_state(sequence)
        tracker = self._load_shards(
            store, segments, None, retained_state, reader, self.cancellation
        )
        self._preloaded = RetainedState(tracker, sequence)
        return tracker.digest

    def mark_loaded_rows(self, local: LocalShard, rows: NDArray[np.int64]) -> None:
        """Call it, from any thread, before overwriting local rows of one of the store's shards."""
        tracker = self._get_committer().tracker
        tracker.mark_rows(build_row_keys(tracker.shards.index(local), rows))
        self._count_activity()

    def load_rows(self, local: LocalShard, chunks: Iterable[RowChunk]) -> None:
        """Overwrite rows of one of the store's shards, as changes for the next commit."""
        for chunk in chunks:
            rows = local.get_local_rows(chunk.row_ids)
            if ((rows < 0) | (rows >= local.shard.row_count)).any():
                raise ValueError(f"a row of the chunk is outside {local.shard}")
            self.mark_loaded_rows(local, rows)
            local.write_weights(rows, chunk.weights)
            local.state[rows] = chunk.state

    def load_dense_values(self, values: NDArray[np.float32]) -> None:
        """Overwrite this host's rows of the dense table, and reset their optimizer state."""
        for local in self._get_committer().tracker.shards:
            if local.layout.name == DENSE_TABLE_NAME:
                row_ids = local.get_row_ids(np.arange(local.shard.row_count))
                state = np.zeros_like(local.state)
                chunk = RowChunk(local.shard.table_index, 0, row_ids, values[row_ids], state)
                self.load_rows(local, [chunk])

    def list_slot_entries(self) -> NDArray[np.int32] | None:
        return self._get_committer().tracker.list_slot_entries()

    def discard_rows(self) -> None:
        """Make the next restore load every row, since any may be corrupt. Call between restores."""
        self._preloaded = self._committer = None
        self.local_snapshots.delete_snapshots()

    def record_moves(self, changes: SlotChanges) -> None:
        self._get_committer().record_moves(changes)

    def prepare_update(self, row_keys: RowKeys) -> None:
        """See `training.hooks.StepHooks`. Raises the error of a commit that has failed."""
        self._get_committer().prepare_update(row_keys)

    def take_snapshot(
        self,
        progress: TrainingProgress,
        context: SnapshotContext | None = None,
        helper_count: int = 0,
    ) -> Future[HostCommit]:
        """Begin to write the current rows, after the previous commit has been confirmed.

        No row may be written during this call. The sweep uses `helper_count` further threads.
        """
        return self._get_committer().take_snapshot(progress, context, helper_count)

    def get_step_delay(self) -> float:
        return self._get_committer().get_step_delay()

    def request_commit(self, request: CommitRequest) -> EarlySegment:
        return self._get_committer().request_commit(request)

    def take_local_snapshot(self, context: SnapshotContext) -> Future[LocalSnapshot | None]:
        """Like `take_snapshot`, but only to this host's disk."""
        return self._get_committer().take_local_snapshot(context)

    def abort(self) -> None:
        """Make running calls, and later calls until `fence_generation`, raise AbortedError."""
        self.cancellation.cancel()

    def fence_generation(self) -> None:
        """Abort, and return when no thread of this generation accesses rows or will do so."""
        self.cancellation.fence_accessors()
        self.cancellation = Cancellation()

    def close(self) -> None:
        """Abort, and finish deleting obsolete files."""
        self.cancellation.fence_accessors()
        self._service.set_generation(-1)
        self.piece_copier.close()
        self.maintainer.close()
        self.local_snapshots.close()

    def create_reader(self) -> FileReader:
        """A host that fails a direct read is then read on any route, as a last resort."""

        def get_store(locations: Locations, read_timeout: float, address: str) -> FileStore:
            if address == SNAPSHOT_ADDRESS:
                return self.local_snapshots.directory
            return locations.get_store(address, read_timeout)

        return FileReader(
            functools.partial(get_store, self.locations.route_calls(), READ_TIMEOUT_SECONDS),
            self.locations.address,
            self.maintainer.report_corruption,
            functools.partial(get_store, self.locations, FAST_READ_TIMEOUT_SECONDS),
            view.non_member_addresses if (view := self._view) else (),
        )

    def create_writer(
        self,
        name: FileName,
        group: RedundancyGroup,
        cancellation: Cancellation,
        is_striped: bool = True,
        pacer: CommitPacer | None = None,
    ) -> RedundantWriter:
        is_striped &= self.is_striped
        return RedundantWriter(
            self.locations,
            group,
            is_striped,
            name,
            cancellation,
            self._count_activity,
            self.suspension,
            pacer or CommitPacer(cancellation),
        )

    def _begin_restore(self, generation: int) -> HostView:
        view = self._view
        load_checkpoint_kernels()
        self.cancellation.raise_if_canceled()
        if view is None or view.generation != generation:
            raise AbortedError(f"generation {generation} is not current on this host")
        return view

    def _take_retained_state(self, sequence: int) -> RetainedState | None:
        """Return the rows in memory, if the commit `sequence` can be loaded on top of them.

        If the caller's load fails, no row is known to be intact, and the next one loads all.
        """
        state, committer = self._preloaded, self._committer
        self._preloaded = self._committer = None
        if committer:
            state = RetainedState(committer.tracker, get_next_sequence(committer.view.head) - 1)
        return state if state and state.sequence <= sequence else None

    def _get_snapshot_budget(self, store: ShardStore) -> int:
        fraction = store.limit_buffer_fraction(self._buffer_fraction)
        return get_snapshot_budget(count_shard_bytes(store.shards), fraction)

    def _get_spare_bytes(self, store: ShardStore) -> int:
        """Return the planned memory that no restore uses: most of the snapshot buffer."""
        budget = self._get_snapshot_budget(store)
        return max(budget - get_resident_bytes(budget), MIN_SNAPSHOT_BYTES)

    def _find_slot_map(
        self,
        view: HostView,
        slots: SlotLayout | None,
        reader: FileReader,
        cancellation: Cancellation,
    ) -> PendingSlotMap | None:
        if slots is None or not any(segment.slot_map for segment in view.segments):
            return None

        def exchange_messages(name: str, messages: Sequence[Bytes]) -> list[Bytes]:
            header = MessageHeader(view.generation, name, slots.host_index)
            self._count_activity()
            return self._all_to_all.exchange_messages(
                header, view.member_addresses, messages, cancellation
            )

        own_map = read_own_slot_map(reader, view.segments, slots)
        return own_map or start_reassignment(view, slots, reader, exchange_messages)

    def _load_shards(
        self,
        store: ShardStore,
        segments: Sequence[Segment],
        slot_map: PendingSlotMap | None,
        retained_state: RetainedState | None,
        reader: FileReader,
        cancellation: Cancellation,
        on_replicable: Callable[[], None] = lambda: None,
    ) -> RowTracker:
        """Two trackers together never use more memory than the plan has for one."""
        if previous := self._latest_tracker:
            previous.release_snapshot_pages()
        names = [segment.name for segment in segments]
        tracker = RowTracker(store.shards, names, cancellation, store.slots, store.relocation_pools)
        budget = self._get_snapshot_budget(store)
        tracker.allocate_buffer(budget, previous.buffer if previous else None)
        self._latest_tracker = tracker
        population = None if previous else start_thread("commit-prepare", tracker.populate_pages)
        try:
            load_commit(
                tracker,
                store,
                segments,
                slot_map,
                retained_state,
                reader,
                cancellation,
                self._count_activity,
                on_replicable,
            )
        finally:
            if previous:
                previous.release_row_pages()
        cancellation.get_result(
            population or start_thread("commit-prepare", tracker.populate_pages)
        )
        return tracker

    def _create_committer(
        self,
        tracker: RowTracker,
        view: HostView,
        host_index: int,
        local_segments: Sequence[Segment] = (),
    ) -> None:
        cancellation, group = self.cancellation, view.redundancy_group
        assert group
        self._committer = HostCommitter(
            tracker,
            view,
            host_index,
            self.job_tag,
            lambda name, pacer: self.create_writer(name, group, cancellation, pacer=pacer),
            self.maintainer,
            cancellation,
            self.local_snapshots,
            local_segments,
        )

    def _get_committer(self) -> HostCommitter:
        if (committer := self._committer) is None:
            raise AbortedError("this host has not restored a commit")
        return committer

    def _count_activity(self, sent_bytes: int = 0) -> None:
        with self._lock:
            self._activity_counter += 1
            self._sent_bytes += sent_bytes

    def _handle_start(self, start: GenerationStart) -> DiskResult:
        own_head = self.get_inventory().head
        if is_conflicting(own_head, start.head):
            raise PeerError(f"{self.locations.address} has the commits of another run")
        self.before_accepting_files()
        with self._lock:
            if start.instance_id != self._instance_id:
                raise PeerError(f"the agent at {self.locations.address} has been restarted")
            if start.generation < self._generation:
                raise PeerError(f"generation {start.generation} is older than {self._generation}")
            self._generation, self._view = start.generation, None
        self._service.set_generation(start.generation)
        self._all_to_all.set_generation(start.generation)
        with contextlib.suppress(OSError):  # The next confirmed commit deletes them too.
            sequence = get_next_sequence(start.head)
            delete_abandoned_files(self._directory, self.job_tag, sequence, start.generation)
        had_head = start.head == own_head  # Then a full disk is no obstacle.
        result = self._store_head(start.head)
        return DiskResult() if had_head else result

    def _handle_copy(self, request: CopyRequest) -> CopyResult:
        if head := request.head:
            run = self.run or build_run_record(head)
            if not is_location_usable(self.get_inventory().head, self.logged_step, run, head):
                message = f"{self.locations.address} has the commits of another run"
                return CopyResult(error_message=message)
        self.before_accepting_files()
        return self.piece_copier.handle_request(request)

    def _handle_head(self, head: CommitHead) -> DiskResult:
        self._check_generation(head.generation)
        return self._store_head(head)

    def _store_head(self, head: CommitHead | None) -> DiskResult:
        if head:
            try:
                write_head(self._directory, head)
            except OSError as error:
                return DiskResult(f"{self.locations.address}: {error}")
        return DiskResult()

    def _handle_view(self, view: HostView) -> DiskResult:
        with self._lock:
            self._check_generation(view.generation)
            previous = self._view
            if previous and get_next_sequence(view.head) <= get_next_sequence(previous.head):
                return DiskResult()
            self._view = view
        self.maintainer.set_referenced_files(view.referenced_files, previous is not None)
        if view.head:
            self.local_snapshots.delete_obsolete_snapshots(view.head)
            is_unrestricted = view.allows_deletion and not self.maintainer.is_retaining(view.head)
            candidates = None if is_unrestricted else view.obsolete_files
            self.maintainer.schedule_deletion(
                self._directory, view.head, view.referenced_files, candidates
            )
            previous_head, self.confirmed_head = self.confirmed_head, view.head
            if view.logs_head and view.head != previous_head:
                self.logged_step = max(self.logged_step, view.head.step)
                self._on_confirmed(view.head)
        if committer := self._committer:
            committer.confirm_commit(view)
        return DiskResult()

    def _check_generation(self, generation: int) -> None:
        if generation != self._generation:
            raise PeerError(
                f"{self.locations.address} is in generation {self._generation}, not {generation}"
            )
