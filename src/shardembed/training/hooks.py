"""The calls that the step pipeline makes to its host's agent."""

from typing import Protocol

from msgspec import Struct

from shardembed.config.progress import TrainingProgress
from shardembed.storage.row_keys import RowKeys
from shardembed.storage.slots import SlotChanges


class CommitFlags(Struct, frozen=True):
    """A host's requests. Each field is combined over all hosts with a logical OR in every step.

    A snapshot follows the step if `requires_stop`, or `requests_commit and not is_commit_running`,
    or `commit.interval_steps` divides the step count, or the step is the last. Otherwise a local
    snapshot follows if `requests_local_snapshot and not is_commit_running`.
    """

    requests_commit: bool = False
    is_commit_running: bool = False  # Or a local snapshot.
    requires_stop: bool = False
    requests_local_snapshot: bool = False


class StepReport(Struct, frozen=True):
    """One host's measurements of one step."""

    progress: TrainingProgress
    sample_count: int  # Of the global batch.
    step_seconds: float
    read_wait_seconds: float  # Time that the step waited for decoded samples.
    compute_seconds: float  # Time in tasks, averaged over this host's workers.
    exchange_wait_seconds: float  # Idle time of workers that was not spent waiting for samples.
    commit_wait_seconds: float
    lookup_count: int  # IDs in this host's samples.
    request_count: int  # Vectors that this host requested, from itself too.
    served_row_count: int  # Rows that this host read for all requests.
    updated_row_count: int  # Distinct rows that this host updated.
    is_commit_running: bool = False  # The combined field of `CommitFlags`.
    # The IDs of samples that other hosts passed to this one, less those that it passed on.
    passed_lookup_count: int = 0


class StepHooks(Protocol):
    """`prepare_update` and `take_snapshot` run one at a time in a helper thread, and may block."""

    def get_commit_flags(self) -> CommitFlags:
        """Return this host's requests without blocking."""

    def record_moves(self, changes: SlotChanges) -> None:
        """Precede a step's `prepare_update`. No vacated slot is overwritten before this returns."""

    def prepare_update(self, row_keys: RowKeys) -> None:
        """Mark rows dirty and copy those that a running snapshot has not read.

        A key is `local_shard_index << ROW_KEY_BITS | local_row`, where `local_shard_index` indexes
        `ShardStore.held_shards`. Keys are distinct. No row is updated before this call returns.
        """

    def take_snapshot(self, progress: TrainingProgress) -> None:
        """Begin a commit of the state after `progress.step` steps. All hosts get the same call.

        The replica checksums have been verified, and no row is being written.
        """

    def take_local_snapshot(self, progress: TrainingProgress) -> None:
        """Like `take_snapshot`, for a snapshot that is only written to the local disk."""

    def report_step(self, report: StepReport) -> None:
        """Record a finished step without blocking."""
