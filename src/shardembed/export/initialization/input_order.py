"""Refuses a warm start whose dense tensors would be applied to other features or labels."""

from collections.abc import Collection, Sequence

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.specification import ModelSpec

SPARSE_FEATURES = "the sparse features"


def describe_columns(job: Job, shared_tables: set[str]) -> dict[str, list[str]]:
    """Return the inputs and outputs of the dense model in order, by setting.

    A table that is not in `shared_tables` is not named, so it can be renamed to retrain it.
    """
    sparse_features = []
    for feature in job.features:
        table_name = job.tables[feature.table_index].name
        suffix = f" of table {table_name!r}" if table_name in shared_tables else ""
        # A sequence takes no columns of the padded tensor.
        shape = "a sequence" if feature.pooling == "none" else f"width {feature.embedding_dim}"
        sparse_features.append(f"{feature.name!r}{suffix} ({shape})")
    return {
        "data.label": list(map(repr, job.data.label_names)),
        "data.dense_features": list(map(repr, job.data.dense_features)),
        SPARSE_FEATURES: sparse_features,
        **{
            f"data.sequences.{group.name}.{key}": list(map(repr, getattr(group, key)))
            for group in job.data.sequences
            for key in ("features", "dense_features")
        },
    }


def has_dependent_tensor(job: Job, setting: str, tensor_names: Collection[str]) -> bool:
    """Return whether one of the tensors can be indexed by the columns of `setting`."""
    if job.model.factory is not None:
        return bool(tensor_names)
    if setting == "data.label":
        prefixes = [f"mlp.{2 * len(job.model.hidden_sizes)}."]
    elif job.model.name == "dlrm" and setting != SPARSE_FEATURES:
        prefixes = ["bottom.0.weight"]
    else:
        prefixes = ["mlp.0.weight", "cross_layers."]
    return any(name.startswith(tuple(prefixes)) for name in tensor_names)


def find_moved_column(setting: str, columns: Sequence[str], stored: Sequence[str]) -> str | None:
    for index, (column, stored_column) in enumerate(zip(columns, stored, strict=False)):
        if column != stored_column:
            return f"index {index} of {setting} is {column}, but {stored_column} in the export"
    return None


def check_input_order(job: Job, stored_job: Job, loaded_tensor_names: Collection[str]) -> None:
    shared_tables = {table.name for table in job.tables} & {t.name for t in stored_job.tables}
    current, stored = (describe_columns(item, shared_tables) for item in (job, stored_job))
    settings = [name for name in current if has_dependent_tensor(job, name, loaded_tensor_names)]
    reasons = [find_moved_column(name, current[name], stored.get(name, ())) for name in settings]
    # A concatenation of both kinds of input keeps its shape if their widths change oppositely.
    spec, stored_spec = ModelSpec(job), ModelSpec(stored_job)
    shift = spec.padded_width - stored_spec.padded_width
    is_shifted = shift != 0 and shift == stored_spec.dense_feature_count - spec.dense_feature_count
    if is_shifted and SPARSE_FEATURES in settings:
        reasons.append(f"{abs(shift)} input columns moved between sparse and dense features")
    if reason := next(filter(None, reasons), None):
        raise build_order_error(reason)


def build_order_error(reason: str) -> InvalidJobError:
    return InvalidJobError(
        f"warm_start: {reason}, so the dense weights would be applied to other columns. "
        "Restore the order of the export and append new entries, or set warm_start."
        'dense_tensors to "initialize" (load only the tables) or "load" (if a column was only '
        "renamed, or the model selects its columns by name)."
    )
