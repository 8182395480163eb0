"""When two exports are the same model. Retention, rollbacks and lineage all decide by it."""

from typing import NamedTuple

import msgspec

from shardembed.config.identity import describe_arithmetic
from shardembed.config.job import Job
from shardembed.config.redaction import redact_exported_job
from shardembed.export.index import ExportIndex, compute_checksum
from shardembed.export.provenance import Provenance, hash_document
from shardembed.models.layout import DenseLayout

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


def hash_definition(job: Job, dense_layout: DenseLayout) -> str:
    """Cover the input and model settings, the dense tensors, the code and its constants."""
    settings = describe_arithmetic(redact_exported_job(job))
    layout = msgspec.to_builtins(dense_layout)
    if code := dense_layout.code:  # Comments and formatting change no score.
        layout["code"]["sources"] = {name: each.syntax_hash for name, each in code.sources.items()}
    scoring = {k: text for k, text in settings.items() if not k.startswith(TRAINING_ONLY_SETTINGS)}
    # `settings` lacks these two, because a resumed job may change them or take them over.
    return hash_document((scoring, job.model.raw_outputs, job.data.id_notations, layout))


def identify_model(digest: str, job: Job, dense_layout: DenseLayout) -> ModelIdentity:
    return ModelIdentity(digest, hash_definition(job, dense_layout))


def identify_export(index: ExportIndex) -> ModelIdentity:
    return identify_model(index.model_digest, index.job, index.dense_layout)


def get_job_marker_name(digest: str, provenance: Provenance) -> str:
    """For a model that 0.4.0 withdrew. Its rerun records more constants than that release did."""
    return get_marker_name(f"{digest}/job/{provenance.training_hash}")


def get_legacy_marker_name(digest: str, job: Job, dense_layout: DenseLayout) -> str:
    """Return the marker with which 0.4.0 withdrew a model that had its predecessor's weights."""
    definition = msgspec.to_builtins((job.model, dense_layout))
    definition_hash = compute_checksum(msgspec.json.encode(definition, order="sorted"))
    return get_marker_name(f"{digest}/{definition_hash}")
