"""The settings that determine the trained model. Resuming with other values is refused."""

import functools
import os
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec

from shardembed.config.job import Job, TableConfig
from shardembed.config.optimizers import list_schedules
from shardembed.config.redaction import QUERY_SECRET_PATTERN, redact_argument_parameter, redact_text
from shardembed.errors import InvalidJobError

# Every other setting counts, so a new one is checked unless it is listed here. The listing
# identifies the input files, and `cluster.resume` checks the warm start and the step count.
IGNORED_SETTINGS = frozenset(
    {
        "base_directory",
        "commit",
        "data.allow_repeated_files",
        "data.cell_rules",  # A resumed job takes it over. See `id_rules`.
        "data.check_quotes",
        "data.column_defaults",  # The listing has those that apply.
        "data.directory_format",
        "data.eval",
        "data.id_notations",  # A resumed job takes it over. See `id_rules`.
        "data.list_columns",  # It follows from the listing.
        "data.max_invalid_rows",
        "data.sequence_nulls",  # It counts only for a job with sequences.
        "data.train",
        "evaluation",
        "export",
        "model.exact_buffers",  # The model fingerprint covers it.
        "model.execution",
        "model.ignored_constants",
        "model.raw_outputs",
        "plan",
        "tables",
        "tracking",
        "training.deadline",
        "training.deadline_reserve_seconds",
        "training.epochs",
        "training.max_steps",
        "training.run_name",
        "training.stop_at_deadline",
        "warm_start",
    }
)
# Any other setting is described only if it has another value than its default. A new one thus
# changes no stored run key, and no rollback marker.
ALWAYS_DESCRIBED_SETTINGS = frozenset(
    f"{section}{name}"
    for section, names in {
        "": "seed tables",
        "data.": "label sample_weight dense_features dense_transform eval_fraction shuffle "
        "shuffle_buffer_size format delimiter header quoting backslash_escapes column_names "
        "list_separator na_is_null",
        "training.": "batch_size micro_batch_size micro_batch_order warmup_steps lr_schedule "
        "max_gradient_norm portable_arithmetic exchange_bits",
        "model.": "name factory kwargs loss group_count hidden_sizes bottom_sizes "
        "cross_layer_count cross_rank",
        "optimizer.sparse.": "name lr eps betas weight_decay",
        "optimizer.dense.": "name lr eps betas weight_decay",
    }.items()
    for name in names.split()
)
IGNORED_TABLE_SETTINGS = frozenset({"name", "sharding", "scheme", "route", "hot_rows"})
TABLE_FIELDS = [
    field
    for field in msgspec.structs.fields(TableConfig)
    if field.name not in IGNORED_TABLE_SETTINGS
]
get_fields = functools.cache(msgspec.structs.fields)
MAX_SHOWN_VALUE_LENGTH = 200
UNRECORDED_VALUES = {"data.na_is_null": '"unrecorded"', "data.sequence_nulls": "unset"}


def format_value(value: Any) -> str:
    return msgspec.json.encode(value, order="sorted").decode()


def iterate_settings(section: msgspec.Struct, prefix: str) -> Iterator[tuple[str, str]]:
    for field in get_fields(type(section)):
        key, value = prefix + field.name, getattr(section, field.name)
        if key in IGNORED_SETTINGS:
            continue
        if isinstance(value, msgspec.Struct):
            yield from iterate_settings(value, f"{key}.")
        elif key in ALWAYS_DESCRIBED_SETTINGS or value not in (field.default, {}):
            yield key, format_value(value)


def describe_arithmetic(job: Job) -> dict[str, str]:
    """Return the settings that change the arithmetic or the data, as JSON text by dotted key."""
    settings = dict(iterate_settings(job, ""))
    settings["data.label"] = format_value(job.data.label_names)
    # A schedule ends at the last step.
    if any(schedule.lr_schedule != "constant" for schedule in list_schedules(job)):
        settings["training.epochs"] = format_value(job.training.epochs)
        settings["training.max_steps"] = format_value(job.training.max_steps)
    has_sequences = any(feature.pooling == "none" for feature in job.features)
    if has_sequences and job.data.sequence_nulls != "unrecorded":
        settings["data.sequence_nulls"] = format_value(job.data.sequence_nulls or "keep")
    settings["tables"] = format_value([table.name for table in job.tables])
    for table in job.tables:
        values = msgspec.structs.asdict(table)
        values["feature_names"] = table.feature_names or (table.name,)
        # One entry per table keeps the description of 600 tables small.
        settings[f"tables.{table.name}"] = format_value(
            {
                field.name: values[field.name]
                for field in TABLE_FIELDS
                if values[field.name] not in (field.default, {})
            }
        )
    return settings


def get_warm_start_paths(job: Job) -> tuple[str, str]:
    """Return `warm_start.path`, both absolute and relative to the job file."""
    path = redact_text(job.warm_start.path) if job.warm_start else "unset"
    return path, os.path.relpath(path, job.base_directory) if os.path.isabs(path) else path


def check_same_hashed_parameters(stored: str, current: str) -> None:
    """Name the parameter, because messages show each of its values as REDACTED."""
    if redact_text(stored) != redact_text(current):
        return
    for old, new in zip(*map(QUERY_SECRET_PATTERN.finditer, (stored, current)), strict=True):
        if old[0] != new[0]:
            raise InvalidJobError(
                f"The URL parameter {new[1][1:-1]!r} in model.kwargs differs from the one that the "
                "job was started with. Restore it, or use a new state directory. If it is a "
                "credential, restore it and let the factory read the new one from the environment."
            )


def check_same_arithmetic(stored: Mapping[str, str], current: Mapping[str, str]) -> None:
    """Raise InvalidJobError with the first setting that differs between two descriptions."""
    for key in {**stored, **current}:
        old, new = stored.get(key, "unset"), current.get(key, "unset")
        if key == "model.kwargs":  # A commit omits the credentials in its URLs.
            old, new = (redact_text(text, redact_argument_parameter) for text in (old, new))
            check_same_hashed_parameters(old, new)
        # A resumed job takes over an unrecorded value. See `id_rules`.
        if old == new or UNRECORDED_VALUES.get(key) == old:
            continue
        if key.startswith("tables.") and key in stored and key in current:
            old_table, new_table = msgspec.json.decode(old), msgspec.json.decode(new)
            defaults: dict[str, Any] = {field.name: field.default for field in TABLE_FIELDS} | {
                "features": {}
            }
            old_table, new_table = defaults | old_table, defaults | new_table
            if old_table["verbatim_ids"] == "unrecorded":
                old_table["verbatim_ids"] = new_table["verbatim_ids"]
            if old_table == new_table:
                continue
            name = next(name for name in old_table if old_table[name] != new_table.get(name))
            key = f"{key}.{name}"
            old, new = format_value(old_table[name]), format_value(new_table.get(name))
        raise InvalidJobError(
            f"{key} is {new[:MAX_SHOWN_VALUE_LENGTH]}, but the job was started with "
            f"{old[:MAX_SHOWN_VALUE_LENGTH]}. This setting changes the arithmetic or the data. "
            "Restore it, or use a new state directory."
        )
