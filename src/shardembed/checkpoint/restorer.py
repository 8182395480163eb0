"""Loads a commit or a local snapshot into a host's shards."""

from collections.abc import Callable, Collection, Iterable, Sequence

from shardembed.checkpoint.assignment import drop_absent_pieces
from shardembed.checkpoint.commit_loader import CommitLoader
from shardembed.checkpoint.errors import (
    CommitUnavailableError,
    CorruptFileError,
    DigestMismatchError,
    LocalSnapshotError,
)
from shardembed.checkpoint.files import Bytes
from shardembed.checkpoint.format.records import (
    HostView,
    Segment,
    get_next_sequence,
)
from shardembed.checkpoint.host_files import HostFiles
from shardembed.checkpoint.kernel_loading import load_checkpoint_kernels
from shardembed.checkpoint.local_snapshots import (
    LocalSnapshot,
    get_model_id,
)
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.relocation.all_to_all import AllToAll, MessageHeader
from shardembed.checkpoint.relocation.slot_assignment import start_reassignment
from shardembed.checkpoint.relocation.slot_map import PendingSlotMap, read_own_slot_map
from shardembed.checkpoint.retained_state import RetainedState
from shardembed.checkpoint.snapshot.buffer_sizes import get_resident_bytes
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.checkpoint.tracked_rows import TrackedRows
from shardembed.errors import AbortedError
from shardembed.outages import is_process_error
from shardembed.storage.commit_sizes import (
    MIN_SNAPSHOT_BYTES,
    RESTORED_SLOT_BYTES,
    get_snapshot_budget,
)
from shardembed.storage.plan import Plan
from shardembed.storage.shards import ShardStore, count_shard_bytes
from shardembed.storage.slots import SlotChanges, SlotLayout, has_relocation
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread


class ShardRestorer:
    """A restore within a generation ends by giving `rows` the committer of that generation."""

    def __init__(
        self,
        files: HostFiles,
        rows: TrackedRows,
        all_to_all: AllToAll,
        buffer_fraction: float,
        get_view: Callable[[], HostView | None],
    ) -> None:
        self._files = files
        self._rows = rows
        self._all_to_all = all_to_all
        self._buffer_fraction = buffer_fraction
        self._get_view = get_view
        # The rows in memory while `rows` has no committer.
        self._retained_state: RetainedState | None = None
        self._latest_tracker: RowTracker | None = None  # Also that of a load that failed.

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
        view, cancellation = self._begin_restore(generation), self._rows.cancellation
        reader, slot_map = self._files.create_reader(), None
        if wait_for_preload:
            if has_relocation(plan) and not is_full:
                slots = SlotLayout(plan, store.layouts, host_index)
                slot_map = self._find_slot_map(view, slots, reader, cancellation)
            wait_for_preload()
        sequence = get_next_sequence(view.head) - 1
        self._retain_rows(sequence)
        if is_full:
            self._retained_state = None
        spare_bytes = self._get_spare_bytes(store, plan, host_index) if self._retained_state else 0
        store.assign_shards(plan, host_index, spare_bytes)
        if not is_full and not wait_for_preload:
            slot_map = self._find_slot_map(view, store.slots, reader, cancellation)
        on_allocated(slot_map)
        tracker = self._load_shards(
            store, view.segments, sequence, slot_map, reader, cancellation, on_replicable
        )
        self._retained_state = None
        self._rows.create_committer(tracker, view, host_index)
        return tracker.digest

    def restore_local_snapshot(
        self, generation: int, store: ShardStore, plan: Plan, snapshot: LocalSnapshot
    ) -> int:
        """Like `restore_shards`, for the state of `snapshot`, which the next commit makes durable.

        If the rows cannot be read or have another digest, all local snapshots are deleted.
        """
        view, cancellation = self._begin_restore(generation), self._rows.cancellation
        assert view.head and snapshot.base_id == get_model_id(view.head)
        self._files.local_snapshots.record_attempt()
        segments, host_index = snapshot.append_segments(view), snapshot.context.host_index
        local_segments = segments[len(view.segments) :]
        self._retain_rows(sequence := view.head.sequence)
        store.assign_shards(plan, host_index)
        reader = self._files.create_reader()
        try:
            slot_map = read_own_slot_map(reader, segments, store.slots) if store.slots else None
            if store.slots and slot_map is None:
                raise CorruptFileError("it has no slot map for this plan")
            if (state := self._retained_state) and state.sequence == sequence:
                # A tracker that has a segment of the chain also has the changes of earlier ones.
                sequences = [
                    each.sequence for each in local_segments if state.has_segment(each.name)
                ]
                self._retained_state = state._replace(sequence=max([sequence, *sequences]))
            tracker = self._load_shards(store, segments, sequence, slot_map, reader, cancellation)
            self._retained_state = None
            if tracker.digest != snapshot.digest:
                raise DigestMismatchError(f"the digest is {tracker.digest}, not {snapshot.digest}")
        except (CommitUnavailableError, CorruptFileError, DigestMismatchError) as error:
            if is_process_error(error):
                raise
            self._files.local_snapshots.delete_snapshots()
            raise LocalSnapshotError(
                f"cannot load the local snapshot of step {snapshot.context.progress.step}: {error}"
            ) from error
        self._rows.create_committer(tracker, view, host_index, local_segments)
        return tracker.digest

    def resume_rows(self, host_index: int, undone_moves: Iterable[SlotChanges]) -> int:
        """Instead of `restore_shards`, keep all rows, with their changes since the head.

        Return their digest as of the latest snapshot, if that was written completely.
        """
        view, previous = self._get_view(), self._rows.get_committer().tracker
        assert view
        segment_names = {segment.name for segment in view.segments}
        tracker = previous.create_successor(self._rows.cancellation, segment_names, undone_moves)
        self._latest_tracker = tracker
        self._rows.create_committer(tracker, view, host_index)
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
        self._retain_rows(sequence)
        reader = self._files.create_reader()
        for address in absent_addresses:
            segments = [drop_absent_pieces(segment, address, ()) for segment in segments]
        store.assign_shards(plan, host_index)
        slot_map = read_own_slot_map(reader, segments, store.slots) if store.slots else None
        self._load_shards(store, segments, sequence, slot_map, reader, cancellation)

    def return_rows(self, store: ShardStore, segments: Sequence[Segment], sequence: int) -> int:
        """After the last commit, `sequence`, return relocated rows to their shards.

        Return the digest of the rows.
        """
        reader, cancellation = self._files.create_reader(), self._rows.cancellation
        self._retain_rows(sequence)
        return self._load_shards(store, segments, sequence, None, reader, cancellation).digest

    def discard_rows(self) -> None:
        """Make the next restore load every row, since any may be corrupt. Call between restores."""
        self._retained_state = self._rows.committer = None
        self._files.local_snapshots.delete_snapshots()

    def _begin_restore(self, generation: int) -> HostView:
        view = self._get_view()
        load_checkpoint_kernels()
        self._rows.cancellation.raise_if_canceled()
        if view is None or view.generation != generation:
            raise AbortedError(f"generation {generation} is not current on this host")
        return view

    def _retain_rows(self, sequence: int) -> None:
        """Keep the rows in memory, if the commit `sequence` can be loaded on top of them."""
        state, committer = self._retained_state, self._rows.committer
        if committer:
            state = RetainedState(committer.tracker, get_next_sequence(committer.view.head) - 1)
        self._rows.committer = None
        self._retained_state = state if state and state.sequence <= sequence else None

    def _get_snapshot_budget(self, store: ShardStore) -> int:
        fraction = store.limit_buffer_fraction(self._buffer_fraction)
        return get_snapshot_budget(count_shard_bytes(store.shards), fraction)

    def _get_spare_bytes(self, store: ShardStore, plan: Plan, host_index: int) -> int:
        """Return the planned memory that this restore does not use, of the snapshot buffer."""
        budget = self._get_snapshot_budget(store)
        slot_count = sum(
            shard.row_count
            for owner, shard in plan.iterate_shards()
            if owner == host_index and plan.tables[shard.table_index].is_relocated
        )
        used_bytes = get_resident_bytes(budget) + RESTORED_SLOT_BYTES * slot_count
        return max(budget - used_bytes, MIN_SNAPSHOT_BYTES)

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
            self._files.activity.count_block()
            return self._all_to_all.exchange_messages(
                header, view.member_addresses, messages, cancellation
            )

        own_map = read_own_slot_map(reader, view.segments, slots)
        return own_map or start_reassignment(view, slots, reader, exchange_messages)

    def _load_shards(
        self,
        store: ShardStore,
        segments: Sequence[Segment],
        sequence: int,
        slot_map: PendingSlotMap | None,
        reader: FileReader,
        cancellation: Cancellation,
        on_replicable: Callable[[], None] = lambda: None,
    ) -> RowTracker:
        """Load the commit `sequence` on top of the retained rows, which it then replaces.

        If it fails, the next load continues it. Two trackers together never use more memory than
        the plan has for one.
        """
        retained_state, self._retained_state = self._retained_state, None
        if previous := self._latest_tracker:
            previous.release_snapshot_pages()
        names = [segment.name for segment in segments]
        tracker = RowTracker(store.shards, names, cancellation, store.slots, store.relocation_pools)
        budget = self._get_snapshot_budget(store)
        tracker.allocate_buffer(budget, previous.buffer if previous else None)
        self._latest_tracker = tracker
        population = None if previous else start_thread("commit-prepare", tracker.populate_pages)
        count_block = self._files.activity.count_block
        loader = CommitLoader(
            tracker, store, slot_map, retained_state, reader, cancellation, count_block
        )
        try:
            loader.load_commit(segments, on_replicable)
            self._retained_state = RetainedState(tracker, sequence)
        except Exception:
            self._retained_state = loader.save_progress(sequence)
            raise
        finally:
            loader.close()
            if previous:
                previous.release_row_pages()
        cancellation.get_result(
            population or start_thread("commit-prepare", tracker.populate_pages)
        )
        return tracker
