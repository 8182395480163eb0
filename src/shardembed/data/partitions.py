"""Hive partition columns, whose values are in directory names such as `day=2024-03-01`."""

from collections.abc import Collection, Mapping
from urllib.parse import unquote

import pyarrow as pa

from shardembed.data.decode import RawRows
from shardembed.data.parquet import ParquetSource
from shardembed.data.text import TextSource

NULL_PARTITION_VALUES = ("__HIVE_DEFAULT_PARTITION__", "")


def find_partition_values(
    source: ParquetSource | TextSource, column_names: Collection[str]
) -> tuple[tuple[str, str | None], ...]:
    """Return those of `column_names` that are in the path of `source` but not in the file."""
    values: dict[str, str | None] = {}
    for component in source.path.split("/")[:-1]:
        name, separator, value = component.partition("=")
        if separator and unquote(name) in column_names:
            values[unquote(name)] = None if value in NULL_PARTITION_VALUES else unquote(value)
    stored_names = source.read_column_names() if values else []
    return tuple(item for item in values.items() if item[0] not in stored_names)


def append_partition_columns(rows: RawRows, values: Mapping[str, str | None]) -> RawRows:
    batch = rows.batch
    for name, value in values.items():
        batch = batch.append_column(name, pa.repeat(pa.scalar(value, pa.string()), batch.num_rows))
    return rows._replace(batch=batch)
