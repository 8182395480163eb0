"""What the cluster stores in each manifest, for the next coordinator."""

from msgspec import Struct
from msgspec.structs import replace

from shardembed.checkpoint.format.records import Manifest, decode_record, encode_record
from shardembed.cluster.common.identity import JobIdentity
from shardembed.config.deadline import Deadline
from shardembed.config.identity import describe_arithmetic
from shardembed.config.redaction import redact_committed_job, redact_text
from shardembed.data.input_files.files import InputFile
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.export.gate.baseline import Baseline
from shardembed.export_format.provenance import Provenance
from shardembed.planner.cluster import KernelTimes, LinkDescription
from shardembed.planner.correction import Correction
from shardembed.planner.statistics import Statistics
from shardembed.telemetry.dynamic_tables import DynamicTables

# A longer listing is a file of its own. Each entry has about 130 bytes.
MAX_INLINE_FILE_COUNT = 1000


class ClusterState(Struct, frozen=True):
    """Stored in every manifest, so that a new coordinator needs no state of its own."""

    identity: JobIdentity
    statistics: Statistics
    link: LinkDescription | None
    plan_settings: str
    # In the order of the host indices of the manifest's plan.
    disk_ids: tuple[str, ...]
    warm_start_report: tuple[str, ...]
    kernel_times: dict[str, KernelTimes] = {}  # By disk ID.
    warm_start_id: str | None = None  # The `export_id` of the export that step 0 loaded.
    skipped_rows: SkippedRows = SkippedRows()
    baseline: Baseline | None = None
    correction: Correction = Correction()
    provenance: Provenance | None = None
    deadline: Deadline | None = None
    dynamic_tables: DynamicTables = {}


def encode_cluster_state(cluster_state: ClusterState) -> tuple[bytes, bytes]:
    """Return `Manifest.cluster_state` and `Manifest.listing`."""
    listing = cluster_state.identity.listing
    if len(listing.files) <= MAX_INLINE_FILE_COUNT:
        return encode_record(cluster_state), b""
    identity = replace(cluster_state.identity, listing=replace(listing, files=()))
    return encode_record(replace(cluster_state, identity=identity)), encode_record(listing.files)


def decode_cluster_state(manifest: Manifest) -> ClusterState:
    """Decode the cluster state, and rebuild `identity.arithmetic` from the migrated job."""
    cluster_state = decode_record(
        manifest.cluster_state, ClusterState, "the manifest's cluster state"
    )
    arithmetic = describe_arithmetic(redact_committed_job(manifest.job))
    identity = replace(cluster_state.identity, arithmetic=arithmetic)
    if manifest.listing_file:
        files = decode_record(manifest.listing, tuple[InputFile, ...], manifest.listing_file.name)
        identity = replace(identity, listing=replace(identity.listing, files=files))
    # Releases before 0.4.1 stored the URL of the warm start with its credentials.
    report = tuple(map(redact_text, cluster_state.warm_start_report))
    return replace(cluster_state, identity=identity, warm_start_report=report)
