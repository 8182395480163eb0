"""A member's rows during a generation: their changes, commits and local snapshots."""

from collections.abc import Iterable, Sequence
from concurrent.futures import Future

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.committer import HostCommitter
from shardembed.checkpoint.early_segments import CommitRequest, EarlySegment
from shardembed.checkpoint.format.records import (
    HostCommit,
    HostView,
    Segment,
)
from shardembed.checkpoint.host_files import HostFiles
from shardembed.checkpoint.local_snapshots import (
    LocalSnapshot,
    SnapshotContext,
)
from shardembed.checkpoint.pacing import CommitPace
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import DENSE_TABLE_NAME
from shardembed.errors import AbortedError
from shardembed.export_format.rows import RowChunk
from shardembed.storage.row_keys import RowKeys, build_row_keys
from shardembed.storage.shards import LocalShard
from shardembed.storage.slots import SlotChanges
from shardembed.system.cancellation import Cancellation


class TrackedRows:
    """Training may call it between a restore and `fence_generation`."""

    def __init__(self, files: HostFiles) -> None:
        self.cancellation = Cancellation()
        self.committer: HostCommitter | None = None
        self._files = files

    @property
    def has_head(self) -> bool:
        return bool((committer := self.committer) and committer.view.head)

    @property
    def is_commit_running(self) -> bool:
        """Whether a snapshot has been taken and its commit is not yet confirmed."""
        return bool((committer := self.committer) and committer.is_commit_running)

    @property
    def is_commit_requested(self) -> bool:
        """Whether the coordinator waits for a commit that has not begun."""
        committer = self.committer
        return bool(committer and committer.request and not committer.is_commit_running)

    @property
    def is_local_snapshot_running(self) -> bool:
        return bool((committer := self.committer) and committer.is_local_snapshot_running)

    @property
    def needs_commit(self) -> bool:
        """Whether a file has lost redundancy, which the next commit restores."""
        committer = self.committer
        return bool(
            committer
            and (committer.is_degraded or self._files.maintainer.has_unreported_corruption)
        )

    def create_committer(
        self,
        tracker: RowTracker,
        view: HostView,
        host_index: int,
        local_segments: Sequence[Segment] = (),
    ) -> None:
        cancellation, group = self.cancellation, view.redundancy_group
        assert group
        self.committer = HostCommitter(
            tracker,
            view,
            host_index,
            self._files.job_tag,
            lambda name, pacer: self._files.create_writer(name, group, cancellation, pacer=pacer),
            self._files.maintainer,
            cancellation,
            self._files.local_snapshots,
            local_segments,
        )

    def get_committer(self) -> HostCommitter:
        if (committer := self.committer) is None:
            raise AbortedError("this host has not restored a commit")
        return committer

    def get_dirty_bytes(self) -> int:
        """Return the size of the rows that changed since the last commit or local snapshot."""
        return self.get_committer().tracker.get_live_bytes()[0]

    def get_uncommitted_bytes(self) -> int:
        committer = self.committer
        return committer.get_uncommitted_bytes() if committer else 0

    def get_snapshot_bytes(self) -> int:
        """Return the size of the rows that the latest commit or local snapshot writes."""
        return self.get_committer().snapshot_bytes

    def get_unsent_bytes(self) -> float:
        return self.get_committer().get_unsent_bytes()

    def get_paced_seconds(self) -> float:
        """Return for how long the pace has delayed the stripes of this generation."""
        committer = self.committer
        return committer.pacer.send_wait_seconds if committer else 0.0

    def set_pace(self, pace: CommitPace) -> None:
        """It has no effect while the coordinator waits for a commit, or redundancy is degraded."""
        committer = self.get_committer()
        committer.pacer.pace = CommitPace() if committer.request or self.needs_commit else pace

    def list_resumable_commits(self) -> tuple[tuple[int, int], ...]:
        """Return the generation and sequence of each head from which the rows can be resumed."""
        committer = self.committer
        if committer is None or committer.tracker.has_corrupt_row:
            return ()
        return tuple(committer.list_commit_ids())

    def mark_loaded_rows(self, local: LocalShard, rows: NDArray[np.int64]) -> None:
        """Call it, from any thread, before overwriting local rows of one of the store's shards."""
        tracker = self.get_committer().tracker
        tracker.mark_rows(build_row_keys(tracker.shard_indices[local], rows))
        self._files.activity.count_block()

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
        for local in self.get_committer().tracker.shards:
            if local.layout.name == DENSE_TABLE_NAME:
                row_ids = local.get_row_ids(np.arange(local.shard.row_count))
                state = np.zeros_like(local.state)
                chunk = RowChunk(local.shard.table_index, 0, row_ids, values[row_ids], state)
                self.load_rows(local, [chunk])

    def list_slot_entries(self) -> NDArray[np.int32] | None:
        return self.get_committer().tracker.list_slot_entries()

    def record_moves(self, changes: SlotChanges) -> None:
        self.get_committer().record_moves(changes)

    def prepare_update(self, row_keys: RowKeys) -> None:
        """See `training.hooks.StepHooks`. Raises the error of a commit that has failed."""
        self.get_committer().prepare_update(row_keys)

    def take_snapshot(
        self,
        progress: TrainingProgress,
        context: SnapshotContext | None = None,
        helper_count: int = 0,
    ) -> Future[HostCommit]:
        """Begin to write the current rows, after the previous commit has been confirmed.

        No row may be written during this call. The sweep uses `helper_count` further threads.
        """
        return self.get_committer().take_snapshot(progress, context, helper_count)

    def get_step_delay(self) -> float:
        return self.get_committer().get_step_delay()

    def request_commit(self, request: CommitRequest) -> EarlySegment:
        return self.get_committer().request_commit(request)

    def take_local_snapshot(self, context: SnapshotContext) -> Future[LocalSnapshot | None]:
        """Like `take_snapshot`, but only to this host's disk."""
        return self.get_committer().take_local_snapshot(context)

    def abort(self) -> None:
        """Make running calls, and later calls until `fence_generation`, raise AbortedError."""
        self.cancellation.cancel()

    def fence_generation(self) -> None:
        """Abort, and return when no thread of this generation accesses rows or will do so."""
        self.cancellation.fence_accessors()
        self.cancellation = Cancellation()
