"""The state of the replication state machine. `apply_event` modifies only a copy of it."""

import copy
import math
from dataclasses import dataclass, field
from typing import Literal, NamedTuple

from shardembed.checkpoint.format.records import CommitHead, Inventory
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest, PieceCopy
from shardembed.replication.commands import Command
from shardembed.replication.events import (
    ClusterObserved,
    GenerationFenced,
    ManifestRead,
    RepairRequested,
)

# Consecutive suspended requests that move their copies to another receiver, which discards the
# unfinished pieces. Then all receivers may be equally slow.
MAX_RECEIVER_CHANGE_COUNT = 3


class Goal(NamedTuple):
    """A condition on the files of `head`, which `plan_copies` establishes.

    readable:   the remaining hosts list and retain pieces that give every file.
    verified:   they have also verified the checksums of those pieces.
    tolerant:   each file with a piece on a leaving host survives one more loss, if possible.
    all_pieces: they have every piece of the leaving hosts from commit `min_sequence` on.
    repaired:   the hosts at `addresses` give each file its full loss tolerance, if possible.
    """

    kind: Literal["readable", "verified", "tolerant", "all_pieces", "repaired"]
    head: CommitHead | None
    addresses: tuple[str, ...] = ()
    min_sequence: int = 0
    repair: RepairRequested | None = None  # Set if a commit waits for the goal.

    @property
    def is_urgent(self) -> bool:
        """Whether the end of a notice loses data until the goal is satisfied."""
        return self.kind in ("readable", "all_pieces")


class RunningRequest(NamedTuple):
    request_id: int
    goal: Goal
    request: CopyRequest
    start_time: float
    source_addresses: frozenset[str]  # The locations that its plan could read.
    is_overdue: bool = False  # It continues, but other receivers repeat its copies.


class CopyRound(NamedTuple):
    """The requests of one plan."""

    goal: Goal
    start_time: float
    measured_addresses: frozenset[str]  # The receivers whose copies suffice to show their rate.
    total_bytes: int
    finished_bytes: int = 0
    finished_seconds: float = 0.0


@dataclass
class HostRecord:
    """What is known about the disk of one agent, or about `commit.url`."""

    agent_id: str
    instance_id: str | None = None
    inventory: Inventory | None = None  # None while it is outdated.
    needs_inventory: bool = True
    inventory_request_id: int | None = None
    inventory_request_time: float = 0.0
    is_inventory_overdue: bool = False
    running: RunningRequest | None = None
    # The last successful request and its copies, which count once an inventory lists them.
    unconfirmed: tuple[CopyRequest, tuple[PieceCopy, ...]] | None = None
    retained_sequence: int = -1  # It deletes no piece until a later commit is confirmed.
    verified_pieces: frozenset[PieceCopy] = frozenset()
    unreadable_pieces: frozenset[PieceCopy] = frozenset()
    replaced_pieces: frozenset[PieceCopy] = frozenset()  # Unreadable, and then written again.
    receiver_error: str | None = None  # Why it gets no more copies.
    source_error: str | None = None  # Why no piece is read from it.
    is_source_only: bool = False  # Whether it is leaving, or has failed to confirm a retention.
    slow_request_count: int = 0  # Overdue or suspended ones, since it last finished one in time.
    slow_sources: frozenset[str] = frozenset()  # Of its suspended requests.
    partial_bytes: dict[str, int] = field(default_factory=dict)  # Of those. Never modified.
    failed_request_count: int = 0
    failure_time: float = 0.0  # Of its latest error, or of that error's expiry.
    refusal_request_id: int | None = None  # Of the fence of the attempt that refused the disk.


@dataclass(frozen=True)
class DecommissionState:
    """The latest attempt to make the commit independent of the agents `leaving_ids`."""

    leaving_ids: frozenset[str]
    remaining_ids: frozenset[str]
    is_running: bool = False
    error_message: str | None = None
    is_retry_due: bool = False
    # Whether it failed although the remaining hosts have every intact piece of the leaving ones.
    has_copied_all: bool = False

    def is_current(self, leaving_ids: frozenset[str], remaining_ids: frozenset[str]) -> bool:
        """Return False if another host is leaving now, or a remaining one has been lost."""
        return leaving_ids <= self.leaving_ids and self.remaining_ids <= remaining_ids


@dataclass
class ReplicationState:
    """Callers read the first group of fields, and change none."""

    cluster: ClusterObserved = field(default_factory=ClusterObserved)
    decommission: DecommissionState | None = None
    # Whether the members must send no stripe, because the copies of `head` need their links.
    is_commit_suspended: bool = False
    # Whether the hosts that are not leaving have been found to restore `head`.
    is_restorable: bool = False
    # Why the pending head will not be published. The caller must end the generation.
    pending_error: str | None = None
    repaired_addresses: tuple[str, ...] = ()  # `cluster.repair_addresses`, once that has ended.

    head: CommitHead | None = None  # The one that a restore would select.
    records: dict[str, HostRecord] = field(default_factory=dict)  # By address.
    manifests: dict[CommitHead, ManifestRead | None] = field(default_factory=dict)
    copy_round: CopyRound | None = None
    repair: RepairRequested | None = None
    fence_request_id: int | None = None
    fence: GenerationFenced | None = None
    fence_generation_number: int = -1  # Known before the request, so no later coordinator's.
    # Of the latest successful fence: the stored head, and the number of the fenced generation.
    final_head: tuple[CommitHead, int] | None = None
    # The generation whose heads wait for copies, even after its leaving hosts have disappeared.
    protected_generation_key: int | None = None
    has_member_left: bool = False  # Of that generation.
    published_head: CommitHead | None = None
    scope: tuple[object, ...] = ()  # Inventories, errors and checksums expire when it changes.
    failure_count: int = 0
    # Since the hosts last changed. Concurrent requests count once.
    suspension_count: int = 0
    first_suspension_time: float = math.inf
    last_suspension_time: float = -math.inf
    retry_time: float = math.inf
    decommission_time: float = 0.0  # Of the start of the running attempt, or else of its end.
    copied_bytes: int = 0  # From leaving hosts, since the last `LogDecommission`.
    has_new_copies: bool = False  # Since the last `RecordLocations`.
    last_request_id: int = 0
    commands: list[Command] = field(default_factory=list)  # Of the running `apply_event`.

    def create_successor(self) -> "ReplicationState":
        state = copy.copy(self)
        state.records = {address: copy.copy(record) for address, record in self.records.items()}
        state.manifests, state.commands = dict(self.manifests), []
        return state

    def create_request_id(self) -> int:
        self.last_request_id += 1
        return self.last_request_id
