"""The coordinator's side of commits and restores, for one generation."""

import contextlib
import secrets
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardembed.checkpoint.assignment import (
    assign_segments,
    build_piece_index,
    merge_segments,
)
from shardembed.checkpoint.degraded_files import DegradedFiles, RepairFunction
from shardembed.checkpoint.errors import (
    CommitUnavailableError,
    CommitWriteError,
    DigestMismatchError,
)
from shardembed.checkpoint.fencing import RunFence
from shardembed.checkpoint.format.ancestry import extend_ancestry, is_conflicting
from shardembed.checkpoint.format.names import (
    HEAD_LABEL,
    LISTING_LABEL,
    MANIFEST_LABEL,
    FileName,
    get_move_marker_name,
)
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    GenerationStart,
    HostCommit,
    HostView,
    Inventory,
    Manifest,
    Segment,
    StoredFile,
    encode_manifest,
    get_next_sequence,
)
from shardembed.checkpoint.host import HEAD_METHOD, START_METHOD, VIEW_METHOD, HostCheckpointer
from shardembed.checkpoint.reader import check_readable, read_listing, read_manifest
from shardembed.checkpoint.redundancy.remote import WRITE_TIMEOUT_SECONDS, DiskResult
from shardembed.checkpoint.redundancy.retention import (
    delete_abandoned_files,
    get_proven_sequence,
    select_job_files,
    write_head,
)
from shardembed.checkpoint.referenced_pieces import ReferencedPieces
from shardembed.checkpoint.shared_location import check_mount, find_mount, list_absent_files
from shardembed.config.job import Job
from shardembed.config.redaction import redact_committed_job
from shardembed.config.snapshot_pins import get_snapshot_pins
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point
from shardembed.models.layout import DenseLayout
from shardembed.numerics.digest import format_digest
from shardembed.redundancy.groups import assign_groups
from shardembed.redundancy.regrouping import update_groups
from shardembed.storage.plan import Plan
from shardembed.storage.slots import has_relocation
from shardembed.system.cancellation import Cancellation
from shardembed.system.compression import compress_bytes
from shardembed.system.threads import start_thread
from shardembed.transport.call_tree import Call

# A spare that does not reply in this time is left out for the rest of the generation.
SPARE_TIMEOUT_SECONDS = 3
# A smaller manifest is stored as copies, which need fewer fsyncs and are readable from one disk.
MAX_COPIED_MANIFEST_BYTES = 2**20


class CommitCoordinator:
    """Only this object has the manifest. Each agent receives the part that concerns it.

    `cancellation` ends its calls. `on_stored` gets each head that has become durable without the
    metadata store, before any agent reports it. With `has_rows_in_memory`, the members restore
    nothing, and their next commit rewrites the rows of any unreadable segment.
    """

    def __init__(
        self,
        checkpointer: HostCheckpointer,
        head: CommitHead | None,
        inventories: Sequence[Inventory],
        fence: RunFence | None = None,
        cancellation: Cancellation | None = None,
        on_stored: Callable[[CommitHead], object] = lambda head: None,
        repair_files: RepairFunction = lambda head, files, corrupt_names: (),
        has_rows_in_memory: bool = False,
    ) -> None:
        """Read the manifest of `head`, and check that all of its files can be read."""
        self.head = head
        self.manifest: Manifest | None = None
        # Whether the members alone give every file of `head` its full redundancy.
        self.is_redundant = False
        self._checkpointer = checkpointer
        self._fence = fence
        self._nonce = secrets.token_hex(8)  # In the ancestry of its commits.
        self._on_stored = on_stored
        self._repair_files = repair_files
        # False while `commit.url` lacks a file of `head`, which only the next commit puts there.
        self._is_head_stored = False
        self._logged_step = max((each.logged_step for each in inventories), default=-1)
        inventories = [
            replace(each, files={}) if is_conflicting(each.head, head) else each
            for each in inventories
        ]
        self._cancellation = cancellation or Cancellation()
        # A superseded run can still write a head, which must then be restorable.
        self._other_generations = fence.other_generations if fence else frozenset()
        self._shared_store = checkpointer.locations.shared_store
        self._inventories = {inventory.address: inventory for inventory in inventories}
        self._domains = {i.address: i.failure_domain for i in inventories if i.failure_domain}
        listings = {inventory.address: inventory.files for inventory in inventories}
        listings[SHARED_ADDRESS] = self._shared_names = checkpointer.files.list_shared_files()
        self._check_head_is_latest(listings)
        if head is None and (
            errors := [item.read_error for item in inventories if item.may_hide_commit]
        ):
            raise CommitUnavailableError(
                f"found no commit, but a state directory is unreadable: {errors[0]}"
            )
        self._corrupt_files = set().union(*(item.corrupt_files for item in inventories))
        self._manifest_file: StoredFile | None = None
        self._referenced = ReferencedPieces()
        self._proposal: tuple[CommitHead, Manifest, list[list[Segment]]] | None = None
        if head:
            index = build_piece_index(inventories, self._shared_names)
            file = self._manifest_file = index.locate_file(head.manifest)
            reader = checkpointer.files.create_reader()

            def read_files(head: CommitHead) -> Manifest:
                manifest = index.locate_segments(read_manifest(reader, head, file))
                return read_listing(reader, head, manifest)

            future = start_thread("commit-manifest", read_files, head)
            self.manifest = self._cancellation.get_result(future)
            self._corrupt_files |= index.find_truncated_pieces(self.list_files())
            self._record_locations(head)
            if not has_rows_in_memory:
                self._check_readable(head, self.manifest.job.commit.url)
            self._corrupt_files |= checkpointer.maintainer.corrupt_files

    def begin_generation(
        self, generation: int, plan: Plan, member_addresses: Sequence[str]
    ) -> None:
        """Fence earlier generations, confirm the head, and send each member its segments."""
        check_mount(self._shared_store, self._shared_names, self.head)
        self._set_members(generation, plan, member_addresses)
        if self.manifest:
            self.manifest = self._repair.drop_surplus_copies(self.manifest)
        failures = self._call_agents(
            START_METHOD,
            lambda address: GenerationStart(
                instance_id=self._inventories[address].instance_id,
                generation=generation,
                head=self.head,
            ),
        )
        reach_fault_point("commit.generation_started")
        if self._shared_store:
            job_tag, sequence = self._checkpointer.job_tag, get_next_sequence(self.head)
            with contextlib.suppress(OSError):  # The next confirmed commit deletes them too.
                delete_abandoned_files(
                    self._shared_store, job_tag, sequence, generation, self._other_generations
                )
            if self.head and not select_job_files(self._shared_names, job_tag):
                with contextlib.suppress(OSError):  # The commit reports an unwritable URL.
                    self._shared_store.publish_file(get_move_marker_name(job_tag), b"")
        if self.head:
            self._complete_head(self.head, failures)
        no_segments: list[list[Segment]] = [[] for _ in self._members]
        self._send_views(
            assign_segments(self.manifest, plan) if self.manifest else no_segments, True
        )

    def adopt_generation(
        self,
        generation: int,
        plan: Plan,
        member_addresses: Sequence[str],
        commits: Sequence[HostCommit],
    ) -> None:
        """Continue a generation that another coordinator has begun.

        If the head is of this generation, `commits` are its parts. Its confirmation is then
        repeated, which has no effect on the agents that have received it.
        """
        self._set_members(generation, plan, member_addresses)
        head, manifest = self.head, self.manifest
        is_own_head = head and head.generation == generation
        expected = [(generation, head.sequence)] * plan.host_count if head and is_own_head else []
        if [(commit.generation, commit.sequence) for commit in commits] != expected:
            raise PeerError("the members' latest parts are not those of the head")
        if head and manifest and is_own_head:
            self._corrupt_files.update(*(commit.corrupt_files for commit in commits))
            self._complete_head(head, self._call_agents(HEAD_METHOD, lambda address: head))
            self._send_views(merge_segments(manifest.segments, commits)[1])

    def check_digests(self, digests: Sequence[int]) -> None:
        """Compare the members' results of `restore_shards` with the head."""
        expected = self.head.model_digest if self.head else format_digest(0)
        if (actual := format_digest(sum(digests))) != expected:
            raise DigestMismatchError(f"the restored model has the digest {actual}, not {expected}")

    def repair_head(self) -> None:
        """Make the copies that `write_manifest` would wait for, while the members train."""
        assert self.manifest and self.head
        self._repair.repair_kept_segments(self.manifest, self.head)

    def write_manifest(
        self,
        commits: Sequence[HostCommit],
        job: Job,
        dense_layout: DenseLayout,
        cluster_state: bytes,
        run_id: str,
        listing: bytes = b"",
    ) -> CommitHead:
        """Store the manifest of the members' `commits`. Return the head to compare and swap."""
        sequence, progress = get_next_sequence(self.head), commits[0].progress
        expected = (self._generation, sequence, progress)
        actual = [(commit.generation, commit.sequence, commit.progress) for commit in commits]
        if actual != [expected] * len(self._members):
            raise CommitWriteError(f"the parts of commit {sequence} are not all of one step")
        previous = self.manifest
        segments, assignments = merge_segments(previous.segments if previous else (), commits)
        self._corrupt_files.update(*(commit.corrupt_files for commit in commits))
        is_first = self.head and self.head.generation != self._generation
        if self.head and (self._corrupt_files or not self.is_redundant or is_first):
            repaired = self._repair.repair_segments(segments, self.head)
            segments, assignments = merge_segments(repaired, commits)
        plans = (previous.plans if previous else {}) | {self._generation: self._plan}
        generations = {self._generation, *(segment.generation for segment in segments)}
        shared_sizes = self._check_shared_segments(segments)
        manifest = Manifest(
            version=4,
            generation=self._generation,
            job=redact_committed_job(job),
            dense_layout=dense_layout.remove_large_graph(),
            progress=progress,
            plans={generation: plans[generation] for generation in sorted(generations)},
            segments=tuple(segments),
            cluster_state=cluster_state,
            failure_domains=self._domains,
            redundancy_groups=self.groups,
            listing_file=self._store_listing(sequence, listing, shared_sizes) if listing else None,
            listing=listing,
        )
        head = CommitHead(
            job_id=self._checkpointer.job_id,
            sequence=sequence,
            generation=self._generation,
            step=progress.step,
            sample_count=progress.sample_count,
            model_digest=format_digest(sum(commit.digest for commit in commits)),
            time=time.time(),
            manifest=self._write_file(sequence, MANIFEST_LABEL, encode_manifest(manifest)),
            host_count=len(self._members),
            run_id=run_id,
            ancestry=extend_ancestry(self.head, self._nonce),
            shared_mount=find_mount(self._shared_store),
            commit_url=manifest.job.commit.url,
            input_snapshots=tuple(get_snapshot_pins(job).items()),
        )
        self._proposal = head, manifest, assignments
        return head

    def confirm_commit(self, head: CommitHead, on_durable: Callable[[], object] = bool) -> None:
        """After the compare-and-swap: store `head` on all agents, then release its predecessor.

        `on_durable` precedes the release, which a silent member can delay while the others delete.
        """
        if self._proposal is None or self._proposal[0] != head:
            raise ValueError("head is not the last result of write_manifest")
        self.head, self.manifest, assignments = self._proposal
        self._manifest_file = head.manifest
        self._complete_head(head, self._call_agents(HEAD_METHOD, lambda address: head))
        on_durable()
        reach_fault_point("commit.confirmation")
        self._send_views(assignments)

    def list_files(self) -> list[StoredFile]:
        """Return the files of `head`, its manifest first."""
        if self.manifest is None or self._manifest_file is None:
            return []
        return [self._manifest_file, *self.manifest.list_files()]

    def _set_members(self, generation: int, plan: Plan, member_addresses: Sequence[str]) -> None:
        self._generation = generation
        self._plan = plan
        self._members = list(member_addresses)
        self._member_set = set(member_addresses)
        if len(self._member_set) != plan.host_count or self._member_set - self._inventories.keys():
            raise ValueError(
                f"the plan needs the inventories of {plan.host_count} distinct members"
            )
        previous_groups = self.manifest.redundancy_groups if self.manifest else ()
        self.groups = tuple(update_groups(self._members, self._domains, previous_groups))
        self._host_groups = assign_groups(self.groups)
        self._repair = DegradedFiles(
            self._checkpointer,
            self._members,
            self._domains,
            self._corrupt_files,
            self._repair_files,
            self.groups,
        )

    def _check_readable(self, head: CommitHead, written_url: str | None) -> None:
        try:
            check_readable(head, self.list_files())
        except CommitUnavailableError as error:
            if not written_url:
                raise
            raise CommitUnavailableError(
                f"{error}. Its commit.url was {written_url}: if that has changed, resume with "
                "that URL, or copy its files to the new one"
            ) from None

    def _check_head_is_latest(self, listings: dict[str, dict[str, int]]) -> None:
        for address, sizes in listings.items():
            # One file per sequence suffices, besides the heads. `sizes` has only the job's files.
            samples = {(name.partition("-g")[0], name.endswith(HEAD_LABEL)): name for name in sizes}
            names = select_job_files(samples.values(), self._checkpointer.job_tag).values()
            if (sequence := get_proven_sequence(names)) >= get_next_sequence(self.head):
                head_text = f"commit {self.head.sequence}" if self.head else "no commit"
                raise CommitUnavailableError(
                    f"the latest readable head is {head_text}, but the files at {address} show "
                    f"that commit {sequence} was made; refusing to restore an older state"
                )

    def _check_shared_segments(self, segments: Sequence[Segment]) -> dict[str, int]:
        """Return the files at `commit.url`. Raise CommitWriteError if a segment is missing."""
        if (store := self._shared_store) is None:
            return {}
        sizes = self._checkpointer.files.list_shared_files()
        self._check_head_is_latest({SHARED_ADDRESS: sizes})  # Another run may use the URL.
        check_mount(store, sizes, self.head)
        files = [segment.file for segment in segments]
        lost = [*filter(self._repair.is_degraded, files), *list_absent_files(store, sizes, files)]
        if lost:
            raise CommitWriteError(
                f"{len(set(lost))} commit files are missing or corrupt at commit.url "
                f"{store.location}, such as that of {lost[0].pieces[0].address}: "
                f"{lost[0].pieces[-1].name}. The URL must be the same location on that host and "
                f"on {self._checkpointer.locations.address}"
            )
        return sizes

    def _store_listing(
        self, sequence: int, listing: bytes, shared_sizes: dict[str, int]
    ) -> StoredFile:
        """Reuse this generation's file of `listing`, unless it has lost redundancy."""
        previous, store = self.manifest, self._shared_store
        if (
            previous
            and (file := previous.listing_file)
            and (previous.generation, previous.listing) == (self._generation, listing)
            and not self._repair.is_degraded(file)
            and not (store and list_absent_files(store, shared_sizes, [file]))
        ):
            return file
        return self._write_file(sequence, LISTING_LABEL, compress_bytes(listing))

    def _write_file(self, sequence: int, label: str, content: bytes) -> StoredFile:
        checkpointer = self._checkpointer
        name = FileName(checkpointer.job_tag, sequence, self._generation, label)
        address = checkpointer.locations.address
        group = self._host_groups.get(address, self._host_groups[self._members[0]])
        is_striped = len(content) > MAX_COPIED_MANIFEST_BYTES
        writer = checkpointer.files.create_writer(name, group, self._cancellation, is_striped)
        return writer.write_file(lambda stream: stream.append(content))

    def _record_locations(self, head: CommitHead) -> None:
        instance_ids = {address: each.instance_id for address, each in self._inventories.items()}
        tracker = self._checkpointer.tolerance_tracker
        tracker.record_files(head, self.list_files(), self._corrupt_files, instance_ids)

    def _complete_head(self, head: CommitHead, failures: dict[str, str]) -> None:
        """Make `head` as durable as its files, given the agents that could not store it."""
        self._is_head_stored = False
        self._record_locations(head)
        if self._shared_store:
            if any(map(self._repair.is_degraded, self.list_files())):
                return
            try:
                write_head(self._shared_store, head)
            except OSError as error:
                message = f"cannot write the head to {self._shared_store.location}: {error}"
                raise CommitWriteError(message) from error
            if self._fence:
                self._fence.check_token()
        elif len(self._member_set - failures.keys()) <= self._repair.policy.loss_count:
            message = f"cannot write the head: {'; '.join(failures.values())}"
            raise CommitWriteError(message, min(self._member_set & failures.keys()))
        self._on_stored(head)
        self._is_head_stored = True

    def _is_head_logged(self) -> bool:
        """A restored head that needs other disks than the members' is not logged a second time."""
        if self.head is None or not self._is_head_stored:
            return False
        is_new = self.head.generation == self._generation or self.head.step > self._logged_step
        return is_new or self.is_redundant

    def _send_views(self, assignments: Sequence[Sequence[Segment]], is_first: bool = False) -> None:
        files = self.list_files()
        self._referenced.set_files(files)
        referenced, piece_names = self._referenced.sizes, set()
        if is_first or self._corrupt_files:
            piece_names = {piece.name for file in files for piece in file.pieces}
            self._corrupt_files &= piece_names
        degraded = {file.name for file in files if self._repair.is_degraded(file)}
        self.is_redundant = not degraded
        rewritten: set[str] = set()
        if degraded and self.manifest and self.head:
            rewritten = self._repair.select_rewritten_segments(self.manifest, self.head)
        allows_deletion = not any(
            piece.is_missing for file in files if file.name in degraded for piece in file.pieces
        )
        has_slots = is_first and has_relocation(self._plan)
        non_member_addresses = frozenset(
            address for address, sizes in referenced.items() if sizes and address != SHARED_ADDRESS
        ).difference(self._member_set)
        host_indices = {address: index for index, address in enumerate(self._members)}

        def build_view(address: str) -> HostView:
            index = host_indices.get(address)
            segments = () if index is None else tuple(assignments[index])
            return HostView(
                generation=self._generation,
                head=self.head,
                referenced_files=referenced.get(address, {}),
                allows_deletion=allows_deletion,
                logs_head=self._is_head_logged(),
                obsolete_files=frozenset(self._inventories[address].files.keys() - piece_names)
                if is_first
                else frozenset(),
                segments=segments,
                degraded_segments=frozenset(rewritten.intersection(item.name for item in segments)),
                uncached_segments=self._repair.select_uncached_segments(segments),
                is_degraded=bool(degraded),
                redundancy_group=self._host_groups.get(address),
                non_member_addresses=frozenset() if index is None else non_member_addresses,
                committed_plan=self.manifest.plan if self.manifest and has_slots else None,
                member_addresses=tuple(self._members) if has_slots else (),
            )

        is_own_head = self.head and self.head.generation not in self._other_generations
        allows_shared_deletion = is_own_head and allows_deletion and self._is_head_stored
        if self._shared_store and self.head and allows_shared_deletion:
            names = frozenset(referenced[SHARED_ADDRESS])
            self._checkpointer.maintainer.schedule_deletion(self._shared_store, self.head, names)
        self._call_agents(VIEW_METHOD, build_view)

    def _call_agents(self, method: str, build_request: Callable[[str], object]) -> dict[str, str]:
        """Send a request to every agent. Return the error messages of their disks."""
        members = [Call(a, build_request(a), WRITE_TIMEOUT_SECONDS) for a in self._members]
        spare_addresses = (a for a in self._inventories if a not in self._member_set)
        spares = [Call(a, build_request(a), SPARE_TIMEOUT_SECONDS) for a in spare_addresses]
        replies = self._checkpointer.call_tree.gather_replies(
            method, members, spares, DiskResult, self._cancellation
        )
        self._inventories = {a: each for a, each in self._inventories.items() if a in replies}
        return {a: reply.error_message for a, reply in replies.items() if reply.error_message}
