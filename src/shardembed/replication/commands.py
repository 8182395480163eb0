"""The outputs of `apply_event`. The caller executes them concurrently."""

from dataclasses import dataclass

from shardembed.checkpoint.format.records import CommitHead, StoredFile
from shardembed.checkpoint.redundancy.piece_copier import CopyRequest
from shardembed.replication.events import RepairRequested


@dataclass(frozen=True)
class FenceGeneration:
    """Prevent every earlier generation from replacing the stored head, and read that head."""

    request_id: int


@dataclass(frozen=True)
class FetchInventory:
    """List the files of an agent, or those of `commit.url` if `address` is SHARED_ADDRESS."""

    request_id: int
    address: str


@dataclass(frozen=True)
class ReadManifest:
    head: CommitHead
    located_file: StoredFile  # `head.manifest`, with the addresses that list its pieces.


@dataclass(frozen=True)
class CopyPieces:
    """Send `request` to the agent at `address`, which cancels its previous one."""

    request_id: int
    address: str
    request: CopyRequest


@dataclass(frozen=True)
class StopCopies:
    """Cancel the running request of the agent at `address`. It keeps the finished pieces."""

    address: str


@dataclass(frozen=True)
class RefuseDisk:
    """Make the agent at `address` exit, because its disk has the commits of another run."""

    address: str
    message: str


@dataclass(frozen=True)
class PublishHead:
    """Compare and swap the pending head, report it, and then delete its predecessor's files."""

    head: CommitHead


@dataclass(frozen=True)
class CompleteRepair:
    """`files` are those of `request`, with the addresses of their intact pieces on members."""

    request: RepairRequested
    files: tuple[StoredFile, ...]


@dataclass(frozen=True)
class RecordLocations:
    """Copies have changed the addresses of `files`, from which `status` computes the tolerance."""

    head: CommitHead
    files: tuple[StoredFile, ...]


@dataclass(frozen=True)
class LogDecommission:
    leaving_ids: frozenset[str]
    copied_bytes: int
    seconds: float


Command = (
    FenceGeneration
    | FetchInventory
    | ReadManifest
    | CopyPieces
    | StopCopies
    | RefuseDisk
    | PublishHead
    | CompleteRepair
    | RecordLocations
    | LogDecommission
)
