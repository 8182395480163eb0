"""When two exports are the same model. Retention, rollbacks and lineage all decide by it."""

from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.redaction import redact_exported_job
from shardembed.export.index import ExportIndex, compute_checksum
from shardembed.export.provenance import Provenance, hash_document
from shardembed.models.layout import LEGACY_PROBE_COUNT, DenseLayout

# These change a score only through the weights. Every other setting counts, so a new one is safe.
TRAINING_ONLY_SETTINGS = (
    "optimizer.",
    "data.eval_fraction",
    "data.sample_weight",
    "data.shuffle",
    "training.epochs",
    "training.lr_schedule",
    "training.max_",
    "training.portable_arithmetic",
    "training.warmup_steps",
)


class ModelIdentity(NamedTuple):
    """Equal only for exports that give the same scores."""

    digest: str
    # Of all that gives the weights their meaning. None for an ancestor that 0.4.0 recorded.
    definition_hash: str | None

    def matches(self, other: "ModelIdentity") -> bool:
        """An unknown definition matches every definition."""
        is_unknown = None in (self.definition_hash, other.definition_hash)
        return self == other or (is_unknown and self.digest == other.digest)

    def get_marker_names(self) -> tuple[str, str]:
        """Return the names of the markers for these weights, and for them with this definition."""
        key = f"{self.digest}/{self.definition_hash}"
        return get_marker_name(self.digest), get_marker_name(key)


def get_marker_name(key: str) -> str:
    """Return the name under which a rollback of the model with this key is recorded."""
    return f"model-{compute_checksum(key.encode())}.rolled-back"


def remove_late_ties(dense_layout: DenseLayout) -> DenseLayout:
    """They follow from the code, and the same model of release 0.4.0 lacks them."""
    return replace(dense_layout, late_ties=())


def hash_definition(job: Job, dense_layout: DenseLayout) -> str:
    """Cover the input and model settings, the dense tensors, the code and its constants."""
    settings = describe_arithmetic(redact_exported_job(job))
    layout = msgspec.to_builtins(remove_late_ties(dense_layout))
    if code := dense_layout.code:  # Comments and formatting change no score.
        layout["code"]["sources"] = {name: each.syntax_hash for name, each in code.sources.items()}
        for field_name in ("varying_numbers", "boundary_logits"):
            (layout["code"]["constants"] or {}).pop(field_name, None)
    scoring = {k: text for k, text in settings.items() if not k.startswith(TRAINING_ONLY_SETTINGS)}
    # `settings` lacks `raw_outputs`, because a resumed job may change it. `data.id_notations` does
    # not count: a warm start inherits it, so only a retry has equal weights and another value.
    return hash_document((scoring, job.model.raw_outputs, layout))


def has_same_constants(layout: DenseLayout, stored: DenseLayout) -> bool:
    """A constant that only one record has counts as changed, unless 0.4.0 did not record it."""
    constants, stored_constants = (each.code and each.code.constants for each in (layout, stored))
    if not (constants and stored_constants):
        return False
    paths, stored_paths = constants.get_paths(), stored_constants.get_paths()
    if len(stored_constants.probe_logits) == LEGACY_PROBE_COUNT:
        # That release also recorded the arrays that the code does not read.
        paths = {path for path in stored_paths if path in paths or constants.is_unread(path)}
    return paths == stored_paths and stored_constants.find_difference(constants) is None


def has_same_definition(job: Job, dense_layout: DenseLayout, index: ExportIndex) -> bool:
    """Unlike their hashes, records of equal constants match between releases and CPU types."""
    code, stored = dense_layout.code, index.dense_layout
    if code and stored.code and has_same_constants(dense_layout, stored):
        dense_layout = replace(dense_layout, code=replace(code, constants=stored.code.constants))
    return hash_definition(job, dense_layout) == hash_definition(index.job, stored)


def has_other_id_notations(job: Job, other: Job) -> bool:
    """Equal weights then give other scores for some IDs, so neither export replaces the other."""
    is_hashed = any(table.hash for table in job.tables)
    return is_hashed and job.data.id_notations != other.data.id_notations


def is_same_model(digest: str, job: Job, dense_layout: DenseLayout, index: ExportIndex) -> bool:
    return digest == index.model_digest and has_same_definition(job, dense_layout, index)


def identify_model(digest: str, job: Job, dense_layout: DenseLayout) -> ModelIdentity:
    return ModelIdentity(digest, hash_definition(job, dense_layout))


def identify_export(index: ExportIndex) -> ModelIdentity:
    return identify_model(index.model_digest, index.job, index.dense_layout)


def get_job_marker_name(digest: str, provenance: Provenance) -> str:
    """For a model that 0.4.0 withdrew. Its rerun records more constants than that release did."""
    return get_marker_name(f"{digest}/job/{provenance.training_hash}")


def get_portable_marker_name(
    digest: str, job: Job, dense_layout: DenseLayout, provenance: Provenance
) -> str:
    """Return a marker of only those parts of a definition that release 0.4.0 recorded alike."""
    constants = dense_layout.code.constants if dense_layout.code else None
    probe_logits = constants.probe_logits[:LEGACY_PROBE_COUNT] if constants else ()
    definition = (provenance.training_hash, job.model.raw_outputs, probe_logits)
    return get_marker_name(f"{digest}/portable/{hash_document(definition)}")


def list_portable_marker_names(index: ExportIndex) -> list[str]:
    """Only an export of release 0.4.0 needs one: its rerun has another `definition_hash`."""
    if index.provenance is None or index.provenance.settings_hash is not None:
        return []
    model = (index.model_digest, index.job, index.dense_layout)
    return [get_portable_marker_name(*model, index.provenance)]


def list_retry_keys(
    job: Job, identity: ModelIdentity, provenance: Provenance, is_stopped: bool
) -> list[str]:
    """Return keys that a retry without the job's state shares, although it ends at another step.

    `is_stopped` says that the deadline has ended the run. The first key is the one to store. The
    last covers only what release 0.4.0 recorded alike, so that its rollbacks hold too.
    """
    if not job.training.stop_at_deadline:
        return []
    warm_start = [ancestor.model_digest for ancestor in provenance.ancestors[:1]]
    initializes = job.warm_start is not None and job.warm_start.dense_tensors == "initialize"
    settings = (job.training.deadline, job.model.raw_outputs, initializes)
    key = hash_document((provenance.training_hash, settings, warm_start, is_stopped))
    if provenance.initial_values_hash is None:
        return [key]
    values = (identity.definition_hash, provenance.initial_values_hash, provenance.loss_values)
    return [hash_document((key, values)), key]


def get_legacy_marker_name(digest: str, job: Job, dense_layout: DenseLayout) -> str:
    """Return the marker with which 0.4.0 withdrew a model that had its predecessor's weights."""
    definition = msgspec.to_builtins((job.model, remove_late_ties(dense_layout)))
    definition_hash = compute_checksum(msgspec.json.encode(definition, order="sorted"))
    return get_marker_name(f"{digest}/{definition_hash}")
