"""Decoding of the `ids` argument of `read_rows`, with the decoder that training uses."""

from typing import Any

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job, TableConfig
from shardembed.data.decoding.columns import format_value
from shardembed.data.decoding.decode import decode_table
from shardembed.errors import InvalidInputError
from shardembed.export.inference.requests import (
    CONVERSION_ERRORS,
    ColumnRules,
    convert_values,
    is_missing,
)


def convert_to_arrow(ids: Any) -> tuple[pa.Array | pa.ChunkedArray, int]:
    """Also return the number of nulls in `ids`."""
    if isinstance(ids, pa.Array | pa.ChunkedArray):
        return ids, ids.null_count
    if isinstance(ids, str | bytes):
        raise InvalidInputError(f"ids must be a sequence of IDs, such as [{format_value(ids)}]")
    try:
        ids = np.asanyarray(ids) if hasattr(ids, "__array__") else list(ids)
        values = convert_values(ids, ColumnRules())
    except CONVERSION_ERRORS as error:
        raise InvalidInputError(f"ids must be a sequence of IDs: {error}") from None
    # NaN selects no row, but beside other types of values it has become a null.
    if null_count := values.null_count:
        null_count -= sum(
            isinstance(each, float | np.floating) and is_missing(each) for each in ids
        )
    return values, null_count


def decode_row_ids(
    job: Job, table: TableConfig, ids: Any, hash_ids: bool
) -> tuple[NDArray[np.int64], NDArray[np.intp], int]:
    """Return the rows of the IDs that have a lookup, their indices in `ids`, and `len(ids)`.

    With `hash_ids`, those of a dynamic table are keys instead of rows.
    """
    values, null_count = convert_to_arrow(ids)
    if null_count or pa.types.is_nested(values.type):
        raise InvalidInputError(
            f"ids must be a flat sequence without nulls, but has the type {values.type} and "
            f"{null_count} nulls"
        )
    table = replace(table, feature_names=("ids",), features={}, pooling="sum", max_length=None)
    if not hash_ids:
        table = replace(
            table, num_embeddings=table.row_count, hash=False, dynamic=False, padding_idx=None
        )
    data = replace(job.data, dense_features=(), sequences=(), transforms=(), column_defaults={})
    batch = decode_table(
        Job(data=data, tables=(table,)), pa.table({"ids": values}), "read_rows", has_labels=False
    )
    id_counts = np.diff(batch.offsets)
    if len(list_indices := np.flatnonzero(id_counts > 1)):
        value = format_value(values[int(list_indices[0])].as_py())
        raise InvalidInputError(
            f"ids must be single IDs, but {value} is a list with data.list_separator = "
            f"{data.list_separator!r}"
        )
    return batch.ids, np.flatnonzero(id_counts), len(values)
