"""The rows that a host has in memory between two loads. See journal/design/restore-at-scale.md."""

from dataclasses import dataclass, field
from typing import NamedTuple

from shardembed.checkpoint.snapshot.tracker import RowTracker
from shardembed.storage.shards import LocalShard


@dataclass
class LoadProgress:
    """What an interrupted load has achieved, besides the versions and hashes of its tracker."""

    # The new shards that have no loaded row, and that the tracker does not describe. Each has the
    # starts of its ranges that have their seeded values.
    seeded_starts: dict[LocalShard, set[int]] = field(default_factory=dict)
    # The shards in which a row that has its seeded value may also have a stored one.
    incomplete_shards: set[LocalShard] = field(default_factory=set)
    # The segment name and offset of each chunk that has no further row for a shard.
    loaded_chunks: dict[LocalShard, set[tuple[str, int]]] = field(default_factory=dict)


class RetainedState(NamedTuple):
    """The state that a surviving host has in memory: the commit `sequence` and later changes."""

    tracker: RowTracker
    sequence: int
    progress: LoadProgress | None = None  # Set if the load of `tracker` was interrupted.

    def list_shards(self) -> set[LocalShard]:
        """Return the shards and pools whose rows have the versions in `tracker`."""
        unloaded_shards = self.progress.seeded_starts if self.progress else ()
        return set(self.tracker.held_shards).difference(unloaded_shards)

    def has_segment(self, name: str) -> bool:
        """Return whether all rows of a segment that is later than `sequence` have been loaded."""
        return self.progress is None and name in self.tracker.segment_versions
