"""The commits and local snapshots of one host in one generation."""

import functools
import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Future

from msgspec.structs import replace

from shardembed.checkpoint.compaction import (
    MAX_UNCHANGED_SEGMENT_COUNT,
    SegmentUsage,
    select_retired_segments,
)
from shardembed.checkpoint.early_segments import CommitRequest, EarlySegment
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.format.records import (
    HostCommit,
    HostView,
    Segment,
    StoredFile,
    get_next_sequence,
)
from shardembed.checkpoint.local_snapshots import (
    LocalSnapshot,
    LocalSnapshotStore,
    SnapshotContext,
    SnapshotFileWriter,
    get_model_id,
)
from shardembed.checkpoint.pacing import CommitPacer
from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from shardembed.checkpoint.redundancy.writer import RedundantWriter
from shardembed.checkpoint.segment_sweep import SegmentSweep
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.progress import TrainingProgress
from shardembed.errors import PeerError
from shardembed.faults import reach_fault_point
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.slots import SlotChanges
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


class HostCommitter:
    """At most one commit or local snapshot runs. A commit that fails cancels the generation.

    `local_segments` are those of a local snapshot that `tracker` has loaded. The next commit
    rewrites the rows of all local segments from memory.
    """

    def __init__(
        self,
        tracker: RowTracker,
        view: HostView,
        host_index: int,
        job_tag: str,
        create_writer: Callable[[FileName, CommitPacer], RedundantWriter],
        maintainer: FileMaintainer,
        cancellation: Cancellation,
        local_snapshots: LocalSnapshotStore,
        local_segments: Sequence[Segment] = (),
    ) -> None:
        self.tracker = tracker
        self.view = view
        self.pacer = CommitPacer(cancellation)
        self.snapshot_bytes = 0  # Of the rows that the latest commit or local snapshot writes.
        self.is_commit_running = self.is_local_snapshot_running = False
        self._local_snapshots = local_snapshots
        self._local_segments = list(local_segments)
        self._generation = view.generation
        self._host_index = host_index
        self._job_tag = job_tag
        self._create_writer = create_writer
        self._maintainer = maintainer
        self._cancellation = cancellation
        self._writer: RedundantWriter | None = None
        self._written_commit: HostCommit | None = None
        self._requests: dict[int, CommitRequest] = {}  # By sequence.
        self._early_segment = EarlySegment(-1, None)
        self._confirmation_time = 0.0
        # False once a rewrite has left no copy either, as with a quota or a failed disk.
        self._can_cache = True
        # This host's part of `Segment.live_bytes` in the confirmed commit.
        _, self._committed_live_bytes = tracker.get_live_bytes()

    @property
    def is_degraded(self) -> bool:
        return self.view.is_degraded

    @property
    def request(self) -> CommitRequest | None:
        """The request for the running commit, or else for the next one."""
        return self._requests.get(get_next_sequence(self.view.head))

    def get_uncommitted_bytes(self) -> int:
        """Return the size of the rows that have changed since the latest commit's snapshot."""
        dirty_bytes, live_bytes = self.tracker.get_live_bytes()
        return dirty_bytes + sum(live_bytes.get(each.name, 0) for each in self._local_segments)

    def get_unsent_bytes(self) -> float:
        """Return the size of the running commit's rows that have not been passed to a link."""
        if not self.is_commit_running or self._written_commit:
            return 0
        # A single host sends nothing.
        return max(0, self.snapshot_bytes - (self.pacer.sent_row_bytes or self.tracker.swept_bytes))

    def get_step_delay(self) -> float:
        """Return how long a step waits: during a requested commit, and until the next request."""
        if request := self.request:
            return request.step_delay_seconds * self.is_commit_running
        if previous := self._requests.get(get_next_sequence(self.view.head) - 1):
            return max(
                0.0, self._confirmation_time + previous.step_delay_seconds - time.monotonic()
            )
        return 0.0

    def request_commit(self, request: CommitRequest) -> EarlySegment:
        """Wait until other hosts can read this host's part of the commit."""
        if request.generation != self._generation:
            raise PeerError(f"{request} is not of the generation {self._generation}")
        self._requests[request.sequence] = request
        self.pacer.remove_limits()
        self._cancellation.wait_until(lambda: self._early_segment.sequence >= request.sequence)
        if (part := self._early_segment).sequence != request.sequence:
            raise PeerError(f"commit {part.sequence} has followed commit {request.sequence}")
        reach_fault_point("commit.early_segment", host_index=self._host_index)
        return part

    def list_commit_ids(self) -> list[tuple[int, int]]:
        """Return the generation and sequence of the confirmed commit and of the running one."""
        head = self.view.head
        commit_ids = [(head.generation, head.sequence)] if head else []
        return commit_ids + [(self._generation, get_next_sequence(head))] * self.is_commit_running

    def record_moves(self, changes: SlotChanges) -> None:
        self._decouple_sweep()
        self.tracker.record_moves(changes)

    def prepare_update(self, row_keys: RowKeys) -> None:
        self._decouple_sweep()
        self.tracker.mark_rows(row_keys)

    def take_snapshot(
        self, progress: TrainingProgress, context: SnapshotContext | None, helper_count: int
    ) -> Future[HostCommit]:
        """With `context`, the local copy is also a local snapshot while its stripes are sent."""
        self._wait_until_idle()
        self.is_commit_running = True
        self._maintainer.check_sizes()
        changed_bytes, (_, live_bytes) = self.get_uncommitted_bytes(), self.tracker.get_live_bytes()
        local_names = live_bytes.keys() & {segment.name for segment in self._local_segments}
        is_deferred = get_next_sequence(self.view.head) - 1 in self._requests
        uncached_names = self._select_uncached_segments(live_bytes, changed_bytes)
        usages = self._get_usages(live_bytes, uncached_names)
        retired = local_names | select_retired_segments(usages, changed_bytes, is_deferred)
        sweep, self._local_segments = self._begin_sweep(retired), []
        writer = self._writer = self._create_writer(sweep.name, self.pacer)
        produce = functools.partial(sweep.write_contents, helper_count=helper_count)

        def publish_segment(segment: Segment | None) -> None:
            self._early_segment = EarlySegment(sweep.name.sequence, segment)
            self._cancellation.notify()

        def link_copy(file: StoredFile) -> None:
            publish_segment(segment := sweep.build_segment(file))
            has_copy = not file.pieces[0].is_missing
            if context and has_copy and (linked := self._local_snapshots.link_segment(segment)):
                self._store_local_snapshot(context, [linked])

        def write_commit() -> HostCommit:
            segment = None
            try:
                self._local_snapshots.reserve_commit_space(sweep.row_bytes)
                if sweep.is_empty:
                    publish_segment(None)
                else:
                    segment = sweep.build_segment(writer.write_file(produce, link_copy))
                    if uncached_names and segment.file.pieces[0].is_missing:
                        self._can_cache = False
            except BaseException as error:
                self._cancellation.cancel(error)
                raise
            self._written_commit = HostCommit(
                generation=self._generation,
                sequence=sweep.name.sequence,
                progress=progress,
                digest=self.tracker.digest,
                segment=segment,
                live_bytes=sweep.live_bytes,
                corrupt_files=self._maintainer.collect_corruption(),
            )
            return self._written_commit

        return start_thread("commit", write_commit)

    def take_local_snapshot(self, context: SnapshotContext) -> Future[LocalSnapshot | None]:
        """The result is None if the snapshot was not stored. Only corrupt rows are an error."""
        self._wait_until_idle()
        self.is_local_snapshot_running = True
        dirty_bytes, live_bytes = self.tracker.get_live_bytes()
        retired = select_retired_segments(self._get_local_usages(live_bytes), dirty_bytes)
        row_bytes = dirty_bytes + sum(map(live_bytes.pop, retired))
        is_possible = self.view.head and len(live_bytes) <= MAX_UNCHANGED_SEGMENT_COUNT
        has_space = self._local_snapshots.has_space(row_bytes)
        sweep = self._begin_sweep(retired) if is_possible and has_space else None

        def write_snapshot() -> LocalSnapshot | None:
            try:
                if not (snapshot := self._write_local_snapshot(context, sweep) if sweep else None):
                    self._local_snapshots.delete_snapshots()  # The next one rewrites their rows.
                return snapshot
            except BaseException as error:
                self._cancellation.cancel(error)
                raise
            finally:
                self.is_local_snapshot_running = False
                self._cancellation.notify()

        return start_thread("snapshot", write_snapshot)

    def confirm_commit(self, view: HostView) -> None:
        """Apply the view of the commit that this host has written. Ignore any other."""
        commit = self._written_commit
        if not (commit and view.head):
            return
        if (view.head.generation, view.head.sequence) != (commit.generation, commit.sequence):
            return
        segment_name = commit.segment.name if commit.segment else None
        self.tracker.confirm_snapshot(segment_name, commit.live_bytes)
        self._committed_live_bytes = dict(commit.live_bytes)
        if commit.segment:
            self._committed_live_bytes[commit.segment.name] = commit.segment.row_bytes
        self._confirmation_time = time.monotonic()
        self.view, self._written_commit = view, None
        self.is_commit_running = False
        self._cancellation.notify()

    def _write_local_snapshot(
        self, context: SnapshotContext, sweep: SegmentSweep
    ) -> LocalSnapshot | None:
        store, segment = self._local_snapshots, None
        store.delete_older_snapshots()
        if not sweep.is_empty:
            writer = SnapshotFileWriter(
                store, sweep.name.extend_uniquely("full"), self._cancellation
            )
            segment = sweep.build_segment(writer.write_file(sweep.write_contents))
        self.tracker.confirm_snapshot(segment.name if segment else None, sweep.live_bytes)
        kept = [item for item in self._local_segments if item.name in sweep.live_bytes]
        self._local_segments = [*kept, *filter(None, [segment])]
        if segment and segment.file.pieces[0].is_missing:
            return None
        return self._store_local_snapshot(context, self._local_segments)

    def _store_local_snapshot(
        self, context: SnapshotContext, segments: Sequence[Segment]
    ) -> LocalSnapshot | None:
        head = self.view.head
        assert head
        # `context` may have been built before `head` was confirmed.
        samples = tuple(each for each in context.skipped_samples if each.step >= head.step)
        snapshot = LocalSnapshot(
            base_id=get_model_id(head),
            context=replace(context, skipped_samples=samples),
            generation=self._generation,
            digest=self.tracker.digest,
            segments=tuple(segments),
        )
        self._cancellation.raise_if_canceled()
        if not self._local_snapshots.add_snapshot(snapshot):
            return None
        step = context.progress.step
        reach_fault_point("local_snapshot.stored", step=step, host_index=self._host_index)
        return snapshot

    def _wait_until_idle(self) -> None:
        self.pacer.remove_limits()
        self._cancellation.wait_until(
            lambda: not (self.is_commit_running or self.is_local_snapshot_running)
        )

    def _begin_sweep(self, retired_names: Collection[str]) -> SegmentSweep:
        sequence = get_next_sequence(self.view.head)
        name = FileName(self._job_tag, sequence, self._generation, f"h{self._host_index}")
        sweep = SegmentSweep(self.tracker, retired_names, name, self._host_index, self.pacer)
        self.snapshot_bytes, self.pacer.sent_row_bytes = sweep.row_bytes, 0
        return sweep

    def _get_local_usages(self, live_bytes: dict[str, int]) -> list[SegmentUsage]:
        sizes = self._local_snapshots.list_files()
        return [
            SegmentUsage(item.name, own_bytes, own_bytes / item.row_bytes, item.name not in sizes)
            for item in self._local_segments
            if (own_bytes := live_bytes.get(item.name))
        ]

    def _decouple_sweep(self) -> None:
        """Marking rows may wait for the sweep, which must then not wait for the link."""
        if self._writer:
            self._writer.byte_queue.close()

    def _select_uncached_segments(self, live_bytes: dict[str, int], changed_bytes: int) -> set[str]:
        """Return the segments to rewrite for a copy on this disk, if it has space for them."""
        names = live_bytes.keys() & self.view.uncached_segments
        row_bytes = changed_bytes + sum(live_bytes[name] for name in names)
        is_useful = names and self._can_cache and self._local_snapshots.has_space(row_bytes)
        return names if is_useful else set()

    def _get_usages(
        self, live_bytes: dict[str, int], uncached_names: Collection[str]
    ) -> list[SegmentUsage]:
        corrupt_files = self._maintainer.corrupt_files
        usages = []
        for segment in self.view.segments:
            if own_bytes := live_bytes.get(segment.name):
                other_bytes = max(0, segment.live_bytes - self._committed_live_bytes[segment.name])
                live_fraction = min(1.0, (own_bytes + other_bytes) / segment.row_bytes)
                is_degraded = segment.name in self.view.degraded_segments or any(
                    piece.name in corrupt_files for piece in segment.file.pieces
                )
                is_degraded |= segment.name in uncached_names
                usages.append(SegmentUsage(segment.name, own_bytes, live_fraction, is_degraded))
        return usages
