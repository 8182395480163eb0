"""The inputs of `apply_event`. A reply may be delayed, reordered or duplicated."""

from dataclasses import dataclass
from functools import cached_property

from shardembed.checkpoint.format.records import CommitHead, Inventory, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import CopyResult
from shardembed.redundancy.groups import RedundancyGroup

# Of the host timeout. The copies wait this long for `commit.url`, or for a write of a receiver.
STORAGE_TIMEOUT_COUNT = 2


@dataclass(frozen=True)
class HostStatus:
    """A connected agent. One that exits without waiting for a release is omitted."""

    agent_id: str
    address: str
    is_leaving: bool = False
    # For a leaving host: whether the commit is at `commit.url`, or its disk outlives the agent.
    is_disk_expendable: bool = False
    # While another receiver exists, a blocked disk gets no copy, and a slow host no urgent one.
    is_disk_blocked: bool = False
    is_slow: bool = False


@dataclass(frozen=True)
class GenerationStatus:
    key: int  # Differs between the generations of one coordinator.
    member_ids: frozenset[str]
    # Whether the members alone give the confirmed commit its full loss tolerance.
    is_redundant: bool = True
    # Of the commit after `ClusterObserved.head`, once all of its files are written.
    pending_head: CommitHead | None = None


@dataclass(frozen=True)
class ClusterObserved:
    """Sent in every pass of the control loop, so it also drives the timeouts."""

    hosts: tuple[HostStatus, ...] = ()  # Of two with one address, the later one is running.
    head: CommitHead | None = None  # The latest one that is known to have been stored.
    # The head of a compare-and-swap that has timed out, and that the store may still apply.
    proposed_head: CommitHead | None = None
    generation: GenerationStatus | None = None
    generation_number: int = -1  # The highest that is known to have been stored.
    # Hosts with idle links, which restore the loss tolerance of the head among themselves.
    repair_addresses: tuple[str, ...] = ()
    checks_restorability: bool = False  # Whether to compute `ReplicationState.is_restorable`.
    is_coordinator: bool = True  # If False, the same copies are made, but no host is removable.
    awaits_peer_copies: bool = False  # See `PeerCopies`.
    has_shared_storage: bool = False
    timeout_seconds: float = 4.0  # The host timeout.
    transfer_seconds: float = 0.0  # The predicted time to transfer one host's committed rows.
    link_bytes_per_second: float = 0.0  # 0 if no generation has measured it.

    @cached_property
    def hosts_by_address(self) -> dict[str, HostStatus]:
        return {host.address: host for host in self.hosts}

    @cached_property
    def leaving_ids(self) -> frozenset[str]:
        return frozenset(host.agent_id for host in self.hosts if host.is_leaving)

    @cached_property
    def remaining_ids(self) -> frozenset[str]:
        return frozenset(host.agent_id for host in self.hosts if not host.is_leaving)


@dataclass(frozen=True)
class DecommissionRequested:
    """Starts an attempt to make the leaving hosts removable. No generation may be running."""


@dataclass(frozen=True)
class RepairRequested:
    """The generation's next manifest waits until `files` of `head` have their loss tolerance."""

    generation_key: int
    head: CommitHead
    files: tuple[StoredFile, ...]
    member_addresses: tuple[str, ...]
    corrupt_names: frozenset[str] = frozenset()  # Each holder verifies its piece of these names.
    groups: tuple[RedundancyGroup, ...] = ()  # Those of the members.


@dataclass(frozen=True)
class GenerationFenced:
    """The reply to `FenceGeneration`."""

    request_id: int
    stored_head: CommitHead | None = None
    error_message: str | None = None


@dataclass(frozen=True)
class InventoryReceived:
    """The reply to `FetchInventory`."""

    request_id: int
    address: str
    inventory: Inventory | None = None
    error_message: str | None = None


@dataclass(frozen=True)
class ManifestRead:
    """The reply to `ReadManifest`. `files` include the manifest itself."""

    head: CommitHead
    files: tuple[StoredFile, ...] = ()
    error_message: str | None = None


@dataclass(frozen=True)
class CopyFinished:
    """The reply to `CopyPieces`. A call that fails has `result.error_message`."""

    request_id: int
    address: str
    result: CopyResult


Event = (
    ClusterObserved
    | DecommissionRequested
    | RepairRequested
    | GenerationFenced
    | InventoryReceived
    | ManifestRead
    | CopyFinished
)
