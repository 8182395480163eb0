"""Which run, data and earlier models a model came from. Every commit and export stores it."""

from typing import Literal

import msgspec
import xxhash
from msgspec import Struct

from shardembed.config.run_record import RunIdentity
from shardembed.config.table_source import TableSelection
from shardembed.data.statistics.records import InputStatistics

EndReason = Literal["completed", "deadline"]


class Ancestor(Struct, frozen=True, array_like=True):
    """An export in a lineage. `migration` derives the keys of those before release 0.5.0."""

    model_digest: str
    training_hash: str | None
    definition_hash: str | None = None  # See `model_identity`. None before release 0.4.1.
    exported_step: int | None = None  # Set if `shardembed export` wrote it before its run's end.
    export_id: str | None = None
    run_key: str | None = None  # None for an import, and before release 0.4.0.
    run_name: str | None = None
    result_key: str = ""  # See `compute_result_key`. Each unfinished export has a key of its own.
    stop_reason: str | None = None  # That of its summary. None before release 0.5.1.


class TrainedFiles(Struct, frozen=True):
    """The training files of one run with steps, as 8 bytes each. Empty if they are unknown."""

    column_names: tuple[str, ...] = ()
    footer_hashes: bytes = b""  # Of a Parquet file's size and footer, or of a whole text file.
    # Of that, and of the bytes and partition values of `column_names`.
    content_hashes: bytes = msgspec.field(default=b"", name="file_hashes")
    run_name: str | None = None
    table_selections: tuple[TableSelection, ...] = ()  # A compaction does not change them.
    sample_sketch: bytes = b""  # See `compress_sample_sketch`. Set when the run is exported.
    # See `compress_subset`. The threshold is 0 without one. A commit omits the subset itself.
    subset_threshold: int = 0
    sample_subset: bytes | None = None


class OutputRecord(Struct, frozen=True):
    """What a run has seen in its output, and expects there when it publishes."""

    url_hash: str
    location_id: str
    published_key: str | None  # The `result_key` of the export to replace. None if it had none.
    earlier_export_ids: tuple[str, ...] = ()  # Those that a rollback can publish instead.
    mount_depth: int = 0  # See `measure_mount_depth`. 0 before release 0.5.1.


class Provenance(Struct, frozen=True, omit_defaults=True):
    # Of the settings that change the model, the model's sources and the training files.
    training_hash: str
    # Of the contents of the evaluation files. None if they are the training files.
    evaluation_hash: str | None
    # The Unix time of the first generation. It identifies a chain of commits, and orders nothing.
    start_time: float
    # The warm start, then its warm start, and so on.
    ancestors: tuple[Ancestor, ...] = ()
    run_key: str | None = None  # See `run_key`. None before release 0.5.0.
    work_key: str | None = None  # Like `run_key`, but without the model's code.
    run_name: str | None = None
    end_reason: EndReason | None = None  # Set in the commit with which training ends.
    output: OutputRecord | None = None
    # Whether the warm start was the oldest export of its location, which no rollback withdraws.
    has_oldest_warm_start: bool = False
    initial_values_hash: str | None = None  # Of the dense tensors of a factory's cold start.
    input_statistics: InputStatistics | None = None  # None if the run began before release 0.5.0.
    # The hashes of the model code of the last ancestor before release 0.5.0, and the
    # `training_hash` that this run would have had with that code.
    released_source_hashes: dict[str, str] = {}
    released_training_hash: str | None = None
    # The `run_key` of the same run without its name, unless it declares a repetition.
    unnamed_run_key: str | None = None
    # The key of the same run without the credentials that 0.5.0 hashed, if `run_key` covers them.
    redacted_run_key: str | None = None
    # The keys of a named job before its settings changed, as by more steps. Empty before 0.5.1.
    earlier_run_keys: tuple[str, ...] = ()
    # Only in commits. An export has both in its lineage file.
    own_files: TrainedFiles | None = None
    inherited_files: tuple[TrainedFiles, ...] = ()
    has_all_inherited_files: bool = True  # Otherwise the warm start's lineage file has more.
    # Only release 0.4.1 wrote these, and only `migration` reads them.
    settings_hash: str | None = None
    file_hashes: bytes = b""
    footer_hashes: bytes = b""
    inherited_window: TrainedFiles | None = None

    def list_run_keys(self) -> list[str]:
        """Return `run_key`, and the keys that the same run had before release 0.5.0."""
        released_keys = filter(None, (self.training_hash, self.released_training_hash))
        return [str(self.run_key), *(released_keys if self.run_name is None else ())]

    def list_result_keys(self) -> list[str]:
        return [compute_result_key(key, self.ancestors) for key in self.list_run_keys()]

    def get_identity(self) -> RunIdentity:
        run_keys = tuple(self.list_run_keys())
        work_keys = (str(self.work_key), *run_keys[1:])
        return RunIdentity(tuple(self.list_result_keys()), run_keys, work_keys, self.run_name)


class ProvenanceSection(Struct, frozen=True):
    """Decodes only the provenance of the cluster state of a commit."""

    provenance: Provenance | None = None


def decode_provenance(cluster_state: bytes) -> Provenance | None:
    """A commit can be exported whatever its cluster state contains."""
    try:
        return msgspec.msgpack.decode(cluster_state, type=ProvenanceSection).provenance
    except msgspec.DecodeError:
        return None


def hash_document(value: object) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(value, order="sorted"))


def compute_result_key(run_key: str, ancestors: tuple[Ancestor, ...]) -> str:
    """Return a key that all finished attempts of one run from the same weights share."""
    return hash_document((run_key, [ancestor.model_digest for ancestor in ancestors[:1]]))
