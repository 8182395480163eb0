"""Checks of a job file that the schema types cannot express, and readable schema errors."""

import datetime
import functools
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import msgspec
from msgspec import inspect

from shardembed.config.deadline import parse_deadline
from shardembed.config.gate_metrics import validate_gate_metrics
from shardembed.config.job import (
    FUNCTION_PATTERN,
    DataConfig,
    EvaluationConfig,
    Job,
    ModelConfig,
    TableConfig,
)
from shardembed.config.optimizers import validate_optimizers
from shardembed.config.round_trip import find_round_trip_error
from shardembed.config.sequence_groups import validate_sequence_groups
from shardembed.config.suggestions import suggest_name
from shardembed.config.table_source import TableSource, list_sources, validate_table_source
from shardembed.config.tables import DENSE_TABLE_NAME, KEY_TABLE_NAME
from shardembed.config.transform_uses import validate_transforms
from shardembed.errors import InvalidJobError

# SampleBatch.offsets has one int32 entry per feature and sample.
MAX_BAGS_PER_BATCH = 2**31 - 2
MAX_LAYER_SIZE = 2**20
MAX_LAYER_COUNT = 256

get_type_info = functools.cache(inspect.type_info)


def check_keys(document: dict[str, Any], schema: type, extra_keys: Mapping[str, type]) -> None:
    """Raise InvalidJobError for a key that is neither in `schema` nor in `extra_keys`."""
    fields = get_field_types(get_type_info(schema))
    fields |= {key: get_type_info(key_type) for key, key_type in extra_keys.items()}
    check_section_keys(document, fields, "")


def get_field_types(struct_type: Any) -> dict[str, inspect.Type]:
    return {field.name: field.type for field in struct_type.fields}


def check_section_keys(section: dict[str, Any], fields: dict[str, inspect.Type], path: str) -> None:
    for key, value in section.items():
        if key not in fields:
            raise InvalidJobError(f"Unknown key {path}{key}. {suggest_name(key, fields)}")
        check_nested_keys(value, fields[key], f"{path}{key}")


def check_nested_keys(value: Any, value_type: inspect.Type, path: str) -> None:
    if isinstance(value_type, inspect.UnionType):
        for member_type in value_type.types:
            check_nested_keys(value, member_type, path)
    elif isinstance(value_type, inspect.StructType) and isinstance(value, dict):
        check_section_keys(value, get_field_types(value_type), f"{path}.")
    elif isinstance(value_type, inspect.DictType) and isinstance(value, dict):
        for key, item in value.items():
            check_nested_keys(item, value_type.value_type, f"{path}.{key}")
    elif isinstance(value_type, inspect.VarTupleType) and isinstance(value, list):
        for index, item in enumerate(value):
            if isinstance(item, dict):
                check_nested_keys(item, value_type.item_type, f"{path}.{item.get('name', index)}")


def describe_schema_error(error: msgspec.ValidationError, document: dict[str, Any]) -> str:
    """Rewrite an error with the key as in the job file, its value and the valid choices."""
    problem, _, location = str(error).partition(" - at `$")
    value: Any = document
    value_type: Any = get_type_info(Job)
    names = []
    for key, index in re.findall(r"\.(\w+)|\[(\d+|\.\.\.)\]", location):
        if index == "...":
            break
        value = value[key or int(index)]
        names.append(key or (str(value.get("name", index)) if isinstance(value, dict) else index))
        value_type = get_member_type(value_type, key)
    problem = problem.replace("`", "").replace(" | null", "").replace("Object missing", "Missing")
    problem = problem.replace("field", "key").replace("object", "section")
    if problem.startswith("Invalid enum") and (choices := list(iterate_choices(value_type))):
        problem = f"Invalid choice. {suggest_name(str(value), choices)}".removesuffix(".")
    setting = ".".join(names) + ("" if isinstance(value, dict | list) else f" = {value!r}")
    return f"{setting}{': ' if setting else ''}{problem}{'' if problem.endswith('?') else '.'}"


def get_member_type(value_type: Any, key: str) -> inspect.Type | None:
    """Return the type of field `key` of a section, or of the items of an array."""
    for member_type in getattr(value_type, "types", [value_type]):
        if isinstance(member_type, inspect.StructType):
            return get_field_types(member_type).get(key)
        if isinstance(member_type, inspect.VarTupleType):
            return member_type.item_type
    return None


def iterate_choices(value_type: Any) -> Iterator[str]:
    for member_type in getattr(value_type, "types", [value_type]):
        yield from getattr(member_type, "values", ())


def require(condition: object, message: str) -> None:
    if not condition:
        raise InvalidJobError(message)


def require_unique(names: Iterable[str], setting: str) -> None:
    for name, count in Counter(names).items():
        require(name, f"{setting} contains an empty name.")
        require(count == 1, f"{setting} contains {name!r} {count} times.")


def require_finite(value: Any, path: str) -> None:
    if isinstance(value, float):
        require(math.isfinite(value), f"{path} = {value} must be finite.")
    elif isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            require_finite(getattr(value, name), f"{path}.{name}".lstrip("."))


def validate_job(job: Job) -> None:
    """Raise InvalidJobError if settings of `job` contradict each other."""
    require_finite(job, "")
    validate_data(job.data)
    require(job.tables, "The job needs at least one [[tables]] section.")
    require_unique((table.name for table in job.tables), "tables.name")
    for table in job.tables:
        validate_table(table)
    for name in job.export.unchecked_columns:
        require(
            name in job.get_model_column_names(),
            f"export.unchecked_columns has {name!r}, which is no label or feature of the job.",
        )
    require(
        job.data.eval or job.data.eval_fraction or job.evaluation == EvaluationConfig(),
        "[evaluation] requires data.eval or data.eval_fraction.",
    )
    require(
        job.plan.relocation is not True or job.plan.route != "direct",
        'plan.relocation = true cannot be combined with plan.route = "direct".',
    )
    validate_columns(job)
    validate_sequence_groups(job)
    validate_transforms(job)
    validate_training(job)
    for index, group in enumerate(job.optimizer.dense.groups):
        require_finite(group, f"optimizer.dense.groups.{index}")
    validate_optimizers(job)
    validate_gate_metrics(job)
    validate_model_sizes(job.model)


def check_round_trip(job: Job) -> None:
    """Hosts receive the job as JSON, and exports store it so."""
    error = find_round_trip_error(job)
    require(error is None, f"The job cannot be stored as JSON: {error}.")


def validate_data(data: DataConfig) -> None:
    for key in ("train", "eval"):
        sources = list_sources(value := getattr(data, key))
        require(value is None or (sources and all(sources)), f"data.{key} must not be empty.")
        for source in sources:
            if isinstance(source, TableSource):
                validate_table_source(source, f"data.{key}")
    require(data.label_names, "data.label must name at least one column.")
    require_unique(data.label_names, "data.label")
    require_unique(data.dense_features, "data.dense_features")
    require_unique(data.column_names, "data.column_names")
    require(
        data.eval is None or data.eval_fraction is None,
        "Set only one of data.eval and data.eval_fraction.",
    )
    require(
        data.eval_negative_sampling_rate == 1 or data.eval_fraction is None,
        "data.eval_negative_sampling_rate does not apply to data.eval_fraction, whose rows have "
        "data.negative_sampling_rate.",
    )
    require(data.has_header or data.column_names, "data.header = false requires data.column_names.")
    for key in ("delimiter", "list_separator"):
        value = getattr(data, key)
        require(
            value is None or (len(value) == 1 and value.isascii() and value not in '\0\r\n"'),
            f"data.{key} = {value!r} must be one ASCII character other than a quote or a line "
            'break. Write a tab as "\\t", in double quotes.',
        )
    require(
        data.format not in ("parquet", "orc") or not (data.delimiter or data.column_names),
        f'data.delimiter and data.column_names do not apply to data.format = "{data.format}".',
    )


def validate_table(table: TableConfig) -> None:
    path = f"tables.{table.name}"
    require_finite(table, path)
    require(
        table.name not in (DENSE_TABLE_NAME, KEY_TABLE_NAME),
        f"The table name {table.name!r} is reserved.",
    )
    require_unique(table.feature_names, f"{path}.feature_names")
    feature_names = table.feature_names or (table.name,)
    for name in table.features:
        if name not in feature_names:
            hint = suggest_name(name, feature_names)
            raise InvalidJobError(f"{path}.features.{name} is not a feature of the table. {hint}")
    require(
        table.initializer == "constant" or table.initializer_scale >= 0,
        f"{path}.initializer_scale = {table.initializer_scale} must not be negative.",
    )
    require(
        not (table.dynamic and table.hash),
        f"{path} has both dynamic = true and hash = true. A dynamic table accepts the same IDs: "
        "add `hash = false` to the table.",
    )
    defaults = TableConfig(name="", num_embeddings=1, embedding_dim=1)
    for key in ("admission_threshold", "eviction_policy", "ttl_steps"):
        require(
            table.dynamic or getattr(table, key) == getattr(defaults, key),
            f"{path}.{key} applies only to a dynamic table. Add `dynamic = true` to the table.",
        )


def validate_columns(job: Job) -> None:
    inputs = {*job.data.dense_features, *(feature.name for feature in job.features)}
    inputs.update(job.data.dense_sequence_names)
    for label in job.data.label_names:
        require(label not in inputs, f"The column {label!r} is both a label and a feature.")


def validate_model_sizes(model: ModelConfig) -> None:
    for subject, value, limit in (
        ("The largest of model.hidden_sizes", max(model.hidden_sizes, default=0), MAX_LAYER_SIZE),
        ("The largest of model.bottom_sizes", max(model.bottom_sizes, default=0), MAX_LAYER_SIZE),
        ("model.group_count", model.group_count, MAX_LAYER_SIZE),
        ("model.cross_rank", model.cross_rank, MAX_LAYER_SIZE),
        ("The length of model.hidden_sizes", len(model.hidden_sizes), MAX_LAYER_COUNT),
        ("The length of model.bottom_sizes", len(model.bottom_sizes), MAX_LAYER_COUNT),
        ("model.cross_layer_count", model.cross_layer_count, MAX_LAYER_COUNT),
    ):
        require(value <= limit, f"{subject} is {value}, above the limit of {limit}.")


def validate_training(job: Job) -> None:
    training, model = job.training, job.model
    require(
        training.batch_size * len(job.features) <= MAX_BAGS_PER_BATCH,
        f"training.batch_size = {training.batch_size} times {len(job.features)} features exceeds "
        f"the limit of {MAX_BAGS_PER_BATCH} bags per batch.",
    )
    require(
        training.deadline or not training.stop_at_deadline,
        "training.stop_at_deadline requires training.deadline.",
    )
    require(
        training.deadline_reserve_seconds is not None or not training.stop_at_deadline,
        "training.stop_at_deadline requires training.deadline_reserve_seconds: the time for the "
        "last commit, the evaluation and the export. Add `deadline_reserve_seconds = 600` to "
        "[training], and adjust it to deadline_reserve_used_seconds in the summary.",
    )
    require(
        training.run_name or not job.data.allow_repeated_files,
        "data.allow_repeated_files requires training.run_name, by which a retry is recognized. Add "
        'run_name = "NEW_NAME" to [training], with one name for each run, such as its date.',
    )
    parse_deadline(training.deadline, datetime.datetime.now())
    require(not (model.name and model.factory), "Set only one of model.name and model.factory.")
    require(model.factory or not model.kwargs, "model.kwargs requires model.factory.")
    require(model.loss or not model.raw_outputs, "model.raw_outputs requires model.loss.")
    for name in model.raw_outputs or ():
        require(name in job.data.label_names, f"model.raw_outputs: {name!r} is not in data.label.")
    for key in ("factory", "loss"):
        reference = getattr(model, key)
        require(
            reference is None or re.fullmatch(FUNCTION_PATTERN, reference),
            f'model.{key} = {reference!r} must have the form "package.module:function".',
        )
    require(
        model.precision == "float32" or (model.may_compile and not training.portable_arithmetic),
        f'model.precision = "{model.precision}" requires compiled execution of dlrm, dcn_v2 or '
        'model.factory, without training.portable_arithmetic. Set `precision = "float32"` in '
        '[model], or `execution = "compiled"` for such a model.',
    )
    require(
        model.loss is None or model.raw_outputs is not None,
        "model.loss requires model.raw_outputs: the labels whose output is not a logit, such as a "
        "duration or a probability, and is served without a sigmoid. Add `raw_outputs = []` to "
        f'[model] if all outputs are logits, or else `raw_outputs = ["{job.data.label_names[-1]}"]`'
        " with each such label.",
    )
