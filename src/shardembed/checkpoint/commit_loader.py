"""Loads all rows of a host, and keeps those that it has loaded if it is interrupted."""

from collections.abc import Callable, Sequence

from shardembed.checkpoint.format.records import Segment
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.relocation.slot_loader import SlotLoader
from shardembed.checkpoint.relocation.slot_map import PendingSlotMap
from shardembed.checkpoint.restore import RowLoader
from shardembed.checkpoint.retained_state import LoadProgress, RetainedState
from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.storage.shards import LocalShard, ShardStore
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import map_in_threads


class CommitLoader:
    """Loads the rows of `slot_map` into their slots, and meanwhile all others into their shards."""

    def __init__(
        self,
        tracker: RowTracker,
        store: ShardStore,
        slot_map: PendingSlotMap | None,
        retained_state: RetainedState | None,
        reader: FileReader,
        cancellation: Cancellation,
        report_activity: Callable[[], object],
    ) -> None:
        self._tracker, self._store, self._slot_map = tracker, store, slot_map
        self._retained_state, self._reader = retained_state, reader
        self._cancellation = cancellation
        progress = (retained_state and retained_state.progress) or LoadProgress()
        self._seeded_starts = {
            local: progress.seeded_starts.get(local, set()) for local in tracker.held_shards
        }
        self._slot_loader = slot_map and SlotLoader(
            tracker,
            store,
            slot_map.table_indices,
            retained_state,
            cancellation,
            self._initialize_range,
            report_activity,
        )
        self._row_loader = RowLoader(
            tracker,
            store.layouts,
            reader,
            cancellation,
            self._initialize_range,
            retained_state,
            report_activity,
            self._slot_loader.slot_ranges if self._slot_loader else (),
        )

    def load_commit(
        self, segments: Sequence[Segment], on_shards_loaded: Callable[[], None]
    ) -> None:
        slot_loader, slot_map = self._slot_loader, self._slot_map

        def load_shards() -> None:
            self._row_loader.load_segments(segments)
            on_shards_loaded()

        loads = [load_shards]
        if slot_loader and slot_map:
            loads.append(lambda: slot_loader.load_rows(slot_map.task, segments, self._reader))

        def run_load(load: Callable[[], None]) -> None:
            try:
                load()
            except BaseException as error:
                self._cancellation.cancel(error)  # Ends the other load.
                raise

        map_in_threads(run_load, loads, len(loads))
        if slot_loader:
            slot_loader.add_totals()
        self._store.free_dropped_shards()

    def save_progress(self, sequence: int) -> RetainedState:
        """Return the rows in memory, after the load of the commit `sequence` has failed."""
        self._cancellation.fence_accessors()
        progress = LoadProgress()
        unloaded_shards = self._row_loader.save_progress(progress)
        if self._slot_loader:
            unloaded_shards += self._slot_loader.save_progress(progress)
        progress.seeded_starts = {local: self._seeded_starts[local] for local in unloaded_shards}
        if self._retained_state:  # Its rows may still lack the values of later segments.
            sequence = min(sequence, self._retained_state.sequence)
        return RetainedState(self._tracker, sequence, progress)

    def close(self) -> None:
        """Free the loaders' arrays, which a reference cycle would keep until a full collection."""
        del self._slot_loader, self._row_loader, self._slot_map, self._retained_state

    def _initialize_range(self, local: LocalShard, start: int, stop: int) -> None:
        if start not in self._seeded_starts[local]:
            self._store.initialize_range(local, start, stop)
            self._seeded_starts[local].add(start)
