"""The checkpointer of one agent."""

import contextlib
import logging
import secrets
import threading
from collections.abc import Callable
from concurrent.futures import wait
from pathlib import Path

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.failure_domains import store_domain_record
from shardembed.checkpoint.format.ancestry import (
    build_run_record,
    is_conflicting,
    is_location_usable,
    select_latest_head,
)
from shardembed.checkpoint.format.names import get_job_tag
from shardembed.checkpoint.format.records import (
    CommitHead,
    GenerationStart,
    HostView,
    Inventory,
    get_next_sequence,
)
from shardembed.checkpoint.host_files import HostFiles
from shardembed.checkpoint.local_snapshots import (
    LocalSnapshotStore,
)
from shardembed.checkpoint.object_store import open_store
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
    FILE_METHOD,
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
from shardembed.checkpoint.relocation.all_to_all import AllToAll
from shardembed.checkpoint.restorer import ShardRestorer
from shardembed.checkpoint.shared_location import check_separate_location
from shardembed.checkpoint.tolerance_tracker import ToleranceTracker
from shardembed.checkpoint.tracked_rows import TrackedRows
from shardembed.config.job import CommitConfig
from shardembed.config.run_record import RunRecord
from shardembed.errors import PeerError
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME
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
DELETION_TIMEOUT_SECONDS = 10

logger = logging.getLogger(__name__)


class HostCheckpointer:
    """Serves and maintains the agent's commit files, and answers `CommitCoordinator`.

    On a member, a generation is one restore by `restorer`, followed by the updates and snapshots
    of `rows`, until its `fence_generation`.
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
        self.local_snapshots = LocalSnapshotStore(
            Path(state_directory), self.job_tag, sharing_host_count
        )
        self._directory = CommitDirectory(
            Path(state_directory) / COMMIT_DIRECTORY_NAME, self.local_snapshots.release_space
        )
        store_domain_record(Path(state_directory), failure_domain)
        shared_store = open_store(config.url) if config.url else None
        if shared_store:
            check_separate_location(shared_store, Path(state_directory))
        self.locations = Locations(server.address, self._directory, shared_store, client)
        self.call_tree = router or TreeRouter(server.methods, client)
        self.locations.router = router or client
        self.maintainer = FileMaintainer(self._directory)
        is_striped = config.redundancy != "copies"
        self.files = HostFiles(
            self.job_tag, self.locations, self.maintainer, self.local_snapshots, is_striped
        )
        self.rows = TrackedRows(self.files)
        self.tolerance_tracker = ToleranceTracker()
        self._failure_domain = failure_domain
        self._on_confirmed = on_confirmed
        self._instance_id = instance_id or secrets.token_hex(8)
        self._lock = threading.Lock()
        self._generation = -1
        self._may_have_head: bool | None = None  # None until the directory has been read.
        self._view: HostView | None = None
        count_block = self.files.activity.count_block
        self._service = FileService(self._directory, self.job_tag, count_block)
        self._all_to_all = AllToAll(server, self.locations)
        self.restorer = ShardRestorer(
            self.files, self.rows, self._all_to_all, config.buffer_fraction, lambda: self._view
        )
        self.piece_copier = PieceCopier(self.job_tag, self.locations, self.maintainer, count_block)
        register_method(server, COPY_METHOD, CopyRequest, self._handle_copy)
        register_method(server, INVENTORY_METHOD, type(None), lambda _: self.get_inventory())
        register_bulk_method(server, FILE_METHOD, FileRequest, self._service.handle_request)
        register_method(server, START_METHOD, GenerationStart, self._handle_start)
        register_method(server, HEAD_METHOD, CommitHead, self._handle_head)
        register_method(server, VIEW_METHOD, HostView, self._handle_view)

    def get_inventory(self) -> Inventory:
        sizes, head, read_error = {}, None, None
        try:
            sizes = self.maintainer.list_kept_files()
            head = select_latest_head(read_heads(self._directory, sizes, self.job_tag))
            if self._may_have_head is None:
                self._may_have_head = head is not None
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
            is_known_empty=self._may_have_head is False,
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

    def close(self) -> None:
        """Abort, and finish deleting obsolete files unless that stalls. The next commit would."""
        self.rows.cancellation.fence_accessors()
        self.piece_copier.close()
        task, deletion_count = start_thread("commit-close", self._finish_deletions), -1
        while deletion_count < (deletion_count := self.maintainer.deletion_count):
            if wait([task], DELETION_TIMEOUT_SECONDS).done:
                return task.result()
        logger.warning("No obsolete file was deleted for %g s.", DELETION_TIMEOUT_SECONDS)

    def _finish_deletions(self) -> None:
        self._service.set_generation(-1)
        self.maintainer.close()
        self.local_snapshots.close()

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
            self.files.non_member_addresses = ()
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
            self._may_have_head = True
            run = self.run or build_run_record(head)
            own = self.get_inventory()
            if not is_location_usable(own.head, own.max_reported_step, run, head):
                message = f"{self.locations.address} has the commits of another run"
                return CopyResult(error_message=message)
        self.before_accepting_files()
        return self.piece_copier.handle_request(request)

    def _handle_head(self, head: CommitHead) -> DiskResult:
        self._check_generation(head.generation)
        return self._store_head(head)

    def _store_head(self, head: CommitHead | None) -> DiskResult:
        if head:
            self._may_have_head = True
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
            self._view, self.files.non_member_addresses = view, view.non_member_addresses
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
        if committer := self.rows.committer:
            committer.confirm_commit(view)
        return DiskResult()

    def _check_generation(self, generation: int) -> None:
        if generation != self._generation:
            raise PeerError(
                f"{self.locations.address} is in generation {self._generation}, not {generation}"
            )
