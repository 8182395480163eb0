"""When two exports are the same model. Retention, rollbacks and lineage all decide by it."""

from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.redaction import redact_exported_job, redact_job
from shardembed.export_format.index import ExportIndex, compute_checksum
from shardembed.export_format.provenance import hash_document
from shardembed.models.layout import DenseLayout

# These change a score only through the weights. Every other setting counts, so a new one is safe.
TRAINING_ONLY_SETTINGS = (
    "optimizer.",
    "data.eval_fraction",
    "data.eval_negative_sampling_rate",
    "data.negative_sampling_rate",
    "data.sample_weight",
    "data.shuffle",
    "model.precision",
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


def describe_layout(dense_layout: DenseLayout) -> dict[str, Any]:
    """Return the dense tensors, the code and its constants, without what changes no score."""
    # Late ties and retained tensors follow from the code, and earlier releases lack them.
    layout = msgspec.to_builtins(
        replace(
            dense_layout,
            late_ties=(),
            retained_hashes={},
            external_inputs=dense_layout.external_inputs or None,
        )
    )
    layout.pop("input_details", None)
    if code := dense_layout.code:  # Comments and formatting change no score.
        layout["code"]["sources"] = {name: each.syntax_hash for name, each in code.sources.items()}
        for field_name in ("varying_numbers", "boundary_logits"):
            (layout["code"]["constants"] or {}).pop(field_name, None)
    if dense_layout.graphs:
        layout["graphs"] = dense_layout.graphs.scoring_hash
    return layout


def hash_definition(job: Job, dense_layout: DenseLayout) -> str:
    """Cover the input and model settings, the dense tensors, the code and its constants."""
    # A graph has the effects of `model.kwargs`, and keeps the hash that earlier releases gave it.
    redacted = redact_job(job) if dense_layout.graphs else redact_exported_job(job)
    settings, layout = describe_arithmetic(redacted), describe_layout(dense_layout)
    scoring = {k: text for k, text in settings.items() if not k.startswith(TRAINING_ONLY_SETTINGS)}
    # `settings` lacks `raw_outputs`, because a resumed job may change it. `data.id_notations` does
    # not count: a warm start inherits it, so only a retry has equal weights and another value.
    return hash_document((scoring, job.model.raw_outputs, layout))


def has_same_constants(layout: DenseLayout, stored: DenseLayout) -> bool:
    """A constant that only one record has counts as changed."""
    if layout.graphs and stored.graphs:
        has_same_hash = layout.graphs.scoring_hash == stored.graphs.scoring_hash
        return has_same_hash or layout.graphs.is_equivalent(stored.graphs)
    constants, stored_constants = (each.code and each.code.constants for each in (layout, stored))
    if layout.graphs or stored.graphs or not (constants and stored_constants):
        return False
    has_same_paths = constants.get_paths() == stored_constants.get_paths()
    return has_same_paths and stored_constants.find_difference(constants) is None


def has_same_definition(job: Job, dense_layout: DenseLayout, index: ExportIndex) -> bool:
    """Unlike their hashes, records of equal constants match between releases and CPU types."""
    code, stored = dense_layout.code, index.dense_layout
    if code and stored.code and has_same_constants(dense_layout, stored):
        code = replace(code, constants=stored.code.constants)
        dense_layout = replace(dense_layout, code=code, graphs=stored.graphs)
    return hash_definition(job, dense_layout) == hash_definition(index.job, stored)


def has_other_id_notations(job: Job, other: Job) -> bool:
    """Equal weights then give other scores for some IDs, so neither export replaces the other."""
    is_hashed = any(table.has_keys for table in job.tables)
    has_cell_rules = job.data.transforms or job.data.column_defaults or job.data.sequences
    if has_cell_rules and job.data.cell_rules != other.data.cell_rules:
        return True
    return is_hashed and job.data.id_notations != other.data.id_notations


def is_same_model(digest: str, job: Job, dense_layout: DenseLayout, index: ExportIndex) -> bool:
    return digest == index.model_digest and has_same_definition(job, dense_layout, index)


def identify_model(digest: str, job: Job, dense_layout: DenseLayout) -> ModelIdentity:
    return ModelIdentity(digest, hash_definition(job, dense_layout))


def identify_export(index: ExportIndex) -> ModelIdentity:
    return identify_model(index.model_digest, index.job, index.dense_layout)
