"""Columns that a file lacks, and whose value its partition or `data.column_defaults` gives."""

from collections.abc import Collection, Mapping
from typing import Any
from urllib.parse import unquote

import pyarrow as pa

from shardembed.data.decoding.nested import get_vector_name, repeat_value

NULL_PARTITION_VALUES = ("__HIVE_DEFAULT_PARTITION__", "")


def parse_hive_partitions(path: str) -> dict[str, str | None]:
    """Return the values in directory names such as `day=2024-03-01`."""
    components = (component.partition("=") for component in path.split("/")[:-1])
    return {
        unquote(name): None if value in NULL_PARTITION_VALUES else unquote(value)
        for name, separator, value in components
        if separator
    }


def select_path_constants(
    path: str, names: Collection[str], defaults: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the values of `names` that apply to the file at `path` unless it stores them."""
    values = {**defaults, **parse_hive_partitions(path)}
    selected = {name: value for name, value in values.items() if name in names}
    for name in names if values else ():  # The value of a vector applies to each element.
        if (vector_name := get_vector_name(name)) in values:
            selected.setdefault(name, values[vector_name])
    return selected


def format_constant(value: Any) -> str | None:
    """The decoder reads this text as it does the value in a typed column."""
    if isinstance(value, bool):
        return str(int(value))
    if isinstance(value, bytes):
        return value.decode()
    return None if value is None else str(value)


def format_constants(values: Mapping[str, Any]) -> tuple[tuple[str, str | None], ...]:
    return tuple((name, format_constant(value)) for name, value in values.items())


def append_constant_columns(
    batch: pa.RecordBatch, values: Mapping[str, str | pa.Scalar | None], follows_structs: bool
) -> pa.RecordBatch:
    """Without `follows_structs`, a field has its value once in each row, as in release 0.5.0."""
    parents = batch if follows_structs else batch.select([])
    for name, value in values.items():
        scalar = value if isinstance(value, pa.Scalar) else pa.scalar(value, pa.string())
        batch = batch.append_column(name, repeat_value(parents, name, scalar))
    return batch
