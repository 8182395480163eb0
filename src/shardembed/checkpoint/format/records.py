"""The records in commit files and in messages between hosts. See docs/commit-format.md."""

import functools
from collections.abc import Iterable, Sequence
from typing import Annotated, Any, Literal, TypeVar

import msgspec
import xxhash
from msgspec import Meta, Struct, field

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.format.ancestry import Ancestry
from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress, migrate_progress
from shardembed.config.run_record import RunRecord
from shardembed.config.stored_job import migrate_job
from shardembed.config.table_source import SnapshotPin
from shardembed.models.layout import DenseLayout
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.storage.plan import Plan
from shardembed.system.compression import FRAME_MAGIC, compress_bytes, decompress_bytes

Count = Annotated[int, Meta(ge=0)]
Record = TypeVar("Record")

# The address of a piece that is stored at `commit.url`.
SHARED_ADDRESS = "commit.url"
# A larger manifest is stored as a Zstandard frame.
MAX_PLAIN_MANIFEST_BYTES = 2**20


class Piece(Struct, frozen=True, gc=False):
    """One physical file."""

    name: str
    # Where it was written, or last found. Readers locate pieces by name, in inventories.
    address: str
    is_missing: bool = False
    # The other hosts that have it, after a repair or a hand-over.
    copy_addresses: tuple[str, ...] = ()

    @property
    def addresses(self) -> tuple[str, ...]:
        return () if self.is_missing else (self.address, *self.copy_addresses)

    def move_to(self, addresses: Sequence[str]) -> "Piece":
        """Return the same piece at `addresses`. Without any, it is missing."""
        address, *copy_addresses = addresses or (self.address,)
        return Piece(self.name, address, not addresses, tuple(copy_addresses))


class StoredFile(Struct, frozen=True, dict=True):
    """A sequence of bytes with its redundancy.

    `pieces` has a full copy, then `data_stripe_count` data stripes, then any parity stripes.
    With one data stripe, all pieces have the same payload.
    """

    byte_count: Count
    checksum: Count
    data_stripe_count: Count
    pieces: tuple[Piece, ...] = field(name="pieces")  # The name in commit format 1.
    # Of the parity stripes. The commit formats 1 and 2 have only "xor", with at most one of them.
    code: Literal["cauchy", "xor"] = "xor"

    def __post_init__(self) -> None:
        parity_count = len(self.pieces) - 1 - self.data_stripe_count
        if parity_count < 0 or (parity_count > 1 and self.code == "xor"):
            raise ValueError(f"{len(self.pieces)} pieces for {self.data_stripe_count} data stripes")

    @property
    def name(self) -> str:
        return self.pieces[0].name

    @functools.cached_property
    def piece_addresses(self) -> tuple[tuple[str, ...], ...]:
        return tuple(piece.addresses for piece in self.pieces)


class SlotMapInfo(Struct, frozen=True):
    """The slot map of a segment, which ends at the index."""

    offset: Count
    checksum: Count
    layout_checksum: Count


class Segment(Struct, frozen=True):
    """The rows that one host wrote in one commit: chunks, followed by their index."""

    file: StoredFile
    sequence: Count
    # The segment has rows of the shards of `host_index` in `Manifest.plans[generation]`.
    generation: Count
    host_index: Count
    index_offset: Count
    index_checksum: Count
    # The unpacked size of all its rows, and of those that no later segment replaces.
    row_bytes: Count
    live_bytes: Count
    # Only in the segments of the latest commit, if its plan relocates rows.
    slot_map: SlotMapInfo | None = None

    @property
    def name(self) -> str:
        return self.file.name


class Manifest(Struct, frozen=True, kw_only=True):
    """Everything needed to continue a job from one commit."""

    # Version 2 adds slot maps, and segments without a chunk. Version 3 adds `StoredFile.code`.
    # Version 4 adds chunks with a header, and compressed slot maps.
    version: Literal[1, 2, 3, 4]
    generation: Count
    job: Job
    dense_layout: DenseLayout
    progress: TrainingProgress
    plans: dict[int, Plan]
    segments: tuple[Segment, ...]
    # An encoded `ClusterState`. `name` is that of commit format 1.
    cluster_state: bytes = msgspec.field(name="attachment")
    failure_domains: dict[str, str] = {}  # By address, of the agents that declare one.
    redundancy_groups: tuple[RedundancyGroup, ...] = ()  # Those of its latest segments.
    # A Zstandard frame with the input files that `cluster_state` omits, if they are many. The
    # commits of one generation share it. `listing` is its contents, and is not stored.
    listing_file: StoredFile | None = None
    listing: bytes = b""

    def __post_init__(self) -> None:
        generations = {self.generation, *(segment.generation for segment in self.segments)}
        if missing := generations - self.plans.keys():
            raise ValueError(f"no plan for the generations {sorted(missing)}")

    @property
    def plan(self) -> Plan:
        return self.plans[self.generation]

    def list_files(self) -> list[StoredFile]:
        return [*filter(None, [self.listing_file]), *(segment.file for segment in self.segments)]


class CommitHead(Struct, frozen=True, kw_only=True):
    """The record whose compare-and-swap in the metadata store is the commit point."""

    job_id: str
    sequence: Count  # 0 for a job's first commit. Two commits can have the same step.
    generation: Count
    step: Count
    sample_count: Count
    model_digest: str
    time: float
    manifest: StoredFile
    host_count: Count = 0  # The members that made the commit. 0 before release 0.4.0.
    run_id: str = field(default="", name="history_id")  # Empty if the run began before 0.4.1.
    ancestry: Ancestry = ()  # It ends with this commit. Empty before release 0.5.0.
    # If `commit.url` is a directory: its path, and the mount point that it had on the coordinator.
    shared_mount: tuple[str, str] | None = None
    # `commit.url` as in the manifest, which may be only there. None before release 0.4.1.
    commit_url: str | None = None
    input_snapshots: tuple[tuple[str, SnapshotPin], ...] = ()  # Of Iceberg and Delta tables.
    # Only release 0.4.1 has set these two.
    start_time: float | None = None
    settings_hash: str = ""

    @property
    def commit_id(self) -> str:
        """The name of a manifest is unique, in every release."""
        return xxhash.xxh3_64_hexdigest(self.manifest.name.encode())[:12]


class Inventory(Struct, frozen=True, kw_only=True):
    """The commit files of one agent."""

    address: str
    instance_id: str  # Differs after a restart, when another disk may be at the same address.
    generation: int  # The highest that the agent or its directory has seen, or -1.
    head: CommitHead | None
    files: dict[str, int]  # Sizes by name.
    corrupt_files: frozenset[str]
    read_error: str | None = None  # Why `files` or `head` is incomplete.
    # Whether the agent has read the directory without a head, and has received none since.
    is_known_empty: bool = False
    failure_domain: str | None = None
    # The highest step that the agent has seen reported, and that it has logged itself, or -1.
    reported_step: int = -1
    logged_step: int = -1
    reported_run_id: str = ""  # The run of `reported_step`.
    run: RunRecord | None = None  # The one that the agent's process has read or received.

    @property
    def may_hide_commit(self) -> bool:
        return self.read_error is not None and not self.is_known_empty

    @property
    def max_reported_step(self) -> int:
        """A host stores `head` before its report, and may never learn or durably log that report.

        Only a head that needs `commit.url` for its report is known to be abandoned without it.
        """
        return self.head.step if self.head and not self.head.commit_url else self.logged_step


class HostCommit(Struct, frozen=True, kw_only=True):
    """One host's durable part of a commit."""

    generation: int
    sequence: int
    progress: TrainingProgress
    digest: int
    segment: Segment | None  # None if the host had no row and no slot map to write.
    live_bytes: dict[str, int]  # Of each earlier segment that still has rows of this host.
    corrupt_files: frozenset[str]


class GenerationStart(Struct, frozen=True, kw_only=True):
    """Tells an agent to refuse earlier generations and to delete their abandoned commit."""

    instance_id: str
    generation: int
    head: CommitHead | None


class HostView(Struct, frozen=True, kw_only=True):
    """The part of the confirmed commit that concerns one agent."""

    generation: int
    head: CommitHead | None
    referenced_files: dict[str, int]  # The size of each of the agent's own pieces.
    # False while a referenced piece has not been found: a host may have it without listing it.
    allows_deletion: bool
    logs_head: bool = True  # Whether the agent logs `head` as a commit, unless it has done so.
    # In a generation's first view: the files that `head` does not name. They are always deleted.
    obsolete_files: frozenset[str] = frozenset()
    # The other fields are empty for an agent that is not a member.
    segments: tuple[Segment, ...] = ()  # Those with rows of this host, oldest first.
    # The next commit must rewrite these. It makes copies of the pieces of other degraded files.
    degraded_segments: frozenset[str] = frozenset()
    # Those at `commit.url` without a copy on any member. It rewrites them if its disk has space.
    uncached_segments: frozenset[str] = frozenset()
    is_degraded: bool = False  # Whether any file of `head` has lost redundancy.
    # This host, then the members on which it may store pieces, in the order of preference.
    redundancy_group: RedundancyGroup | None = None
    non_member_addresses: frozenset[str] = frozenset()  # Of the other agents that have pieces.
    # Only at the start of a generation: the plan of `head`, and the members by host index.
    committed_plan: Plan | None = None
    member_addresses: tuple[str, ...] = ()


def get_next_sequence(head: CommitHead | None) -> int:
    return head.sequence + 1 if head else 0


def collect_reported_steps(
    inventories: Iterable[Inventory], shared_head: CommitHead | None
) -> dict[CommitHead, int]:
    """Return, by head, the highest step that one of its locations may have reported."""
    steps = {shared_head: shared_head.step} if shared_head else {}
    for inventory in inventories:
        if head := inventory.head:
            steps[head] = max(steps.get(head, -1), inventory.max_reported_step)
    return steps


def encode_record(record: object) -> bytes:
    return msgspec.msgpack.encode(record)


def encode_manifest(manifest: Manifest) -> bytes:
    content = encode_record(msgspec.structs.replace(manifest, listing=b""))
    return compress_bytes(content) if len(content) > MAX_PLAIN_MANIFEST_BYTES else content


def migrate_manifest(content: bytes | memoryview) -> bytes:
    if bytes(content[: len(FRAME_MAGIC)]) == FRAME_MAGIC:
        content = decompress_bytes(content)
    fields: dict[str, Any] = msgspec.msgpack.decode(content, type=dict[str, msgspec.Raw])
    if "job" in fields:
        fields["job"] = msgspec.msgpack.decode(fields["job"])
        migrate_job(fields)
    if "progress" in fields:
        fields["progress"] = msgspec.msgpack.decode(fields["progress"])
        migrate_progress(fields)
    return encode_record(fields)


def decode_record(content: bytes | memoryview, record_type: type[Record], source: str) -> Record:
    try:
        if record_type is Manifest:
            content = migrate_manifest(content)
        return msgspec.msgpack.decode(content, type=record_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError, TypeError, OSError) as error:
        # msgspec raises TypeError for an unhashable key in an untyped map.
        raise CorruptFileError(f"{source} is not a valid record: {error}") from error
