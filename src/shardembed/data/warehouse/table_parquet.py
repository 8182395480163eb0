"""A Parquet file as its table defines it: with the table's column names, and only current rows."""

import contextlib
import functools
import itertools
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import pyarrow as pa
import xxhash
from numpy.typing import NDArray

from shardembed.config.job import DataConfig
from shardembed.data.decoding import nested
from shardembed.data.decoding.columns import (
    get_element_type,
    is_any_list,
    is_any_string,
    is_list,
    normalize_text,
)
from shardembed.data.decoding.decode import RawRows
from shardembed.data.decoding.list_text import split_text
from shardembed.data.decoding.partitions import format_constant
from shardembed.data.formats.parquet import ParquetLayout, ParquetSource
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.warehouse.filters import RowFilter
from shardembed.data.warehouse.snapshot import TableColumn, TableFile, TableSchema
from shardembed.errors import InvalidInputError

FIELD_ID_KEY = b"PARQUET:field_id"


def find_column(field: pa.Field, columns: Iterable[TableColumn]) -> TableColumn | None:
    field_id = (field.metadata or {}).get(FIELD_ID_KEY)
    for column in columns:
        if field_id is not None and column.field_id is not None:
            if int(field_id) == column.field_id:
                return column
        elif field.name in column.stored_names:
            return column
    return None


def rename_type(data_type: pa.DataType, columns: Sequence[TableColumn]) -> pa.DataType:
    if pa.types.is_struct(data_type):
        return pa.struct([rename_field(field, columns) for field in data_type])
    if columns and (pa.types.is_list(data_type) or pa.types.is_large_list(data_type)):
        element = data_type.value_field.with_type(rename_type(data_type.value_type, columns))
        return pa.list_(element) if pa.types.is_list(data_type) else pa.large_list(element)
    return data_type


def rename_field(field: pa.Field, columns: Sequence[TableColumn]) -> pa.Field:
    if (column := find_column(field, columns)) is None:  # A later column may have its name.
        return field.with_name(f"(dropped) {field.name}")
    return field.with_name(column.name).with_type(rename_type(field.type, column.children))


def iterate_defaults(columns: Iterable[TableColumn], prefix: str = "") -> Iterator[tuple[str, Any]]:
    for column in columns:
        yield prefix + column.name, column.default
        yield from iterate_defaults(column.children, f"{prefix}{column.name}.")


def convert_constant(value: Any, data_type: pa.DataType) -> pa.Scalar:
    if isinstance(value, str) and not is_any_string(data_type):
        return normalize_text(pa.array([value]))[0].cast(data_type)
    return pa.scalar(value, data_type)


def convert_default(data: DataConfig, name: str, data_type: pa.DataType) -> pa.Scalar:
    """Return the entry `name` of `data.column_defaults`, in `data_type` if that holds its value."""
    value = data.column_defaults[name]
    values, element_type = pa.array([format_constant(value)]), get_element_type(data_type)
    if is_any_list(data_type):
        indices = nested.find_vector_elements(data.dense_features, [name]).get(name)
        if indices:
            values = pa.repeat(values[0], max(indices) + 1)
        elif data.list_separator:
            values = split_text(values, data.list_separator).flatten()
    if not is_any_string(element_type):
        values = normalize_text(values)
    if isinstance(value, float) and pa.types.is_integer(element_type):
        values = pa.repeat(value, len(values))  # Arrow does not read "2.0" as an integer.
    with contextlib.suppress(pa.ArrowException):  # `--keep-type` can reconcile another type.
        values = values.cast(element_type)
    if not is_any_list(data_type):
        return values[0]
    is_null = values.null_count == len(values)
    return pa.ListArray.from_arrays([0, len(values)], values, mask=pa.array([is_null]))[0]


class SchemaMapping:
    """The renaming of stored schemas, which consecutive files and batches have in common."""

    def __init__(self, schema: TableSchema) -> None:
        self._columns = schema.columns
        self.defaults = dict(iterate_defaults(schema.columns))
        self.top_level_names = {column.name for column in schema.columns}
        self._arrow_schema = schema.arrow_schema
        self.decimal_names = {x.name for x in schema.arrow_schema if "decimal" in str(x.type)}
        self._schemas: dict[bytes, pa.Schema] = {}

    @functools.cached_property
    def column_types(self) -> dict[str, pa.DataType]:
        batch = nested.append_struct_fields(nested.create_empty_record_batch(self._arrow_schema))
        return {field.name: field.type for field in batch.schema}

    def widen_decimals(self, name: str, stored: pa.DataType) -> pa.DataType:
        """Give each decimal the table's scale, which is part of the text of an ID."""
        if pa.types.is_struct(stored):
            return pa.struct(
                [x.with_type(self.widen_decimals(f"{name}.{x.name}", x.type)) for x in stored]
            )
        if is_list(stored):
            element = stored.value_field.with_type(self.widen_decimals(name, stored.value_type))
            return pa.list_(element) if pa.types.is_list(stored) else pa.large_list(element)
        current = get_element_type(self.column_types.get(name, stored))
        are_decimals = pa.types.is_decimal(stored) and pa.types.is_decimal(current)
        return current if are_decimals and current.scale > stored.scale else stored

    def rename_schema(self, stored: pa.Schema) -> pa.Schema:
        # Arrow's equality ignores field IDs.
        key = xxhash.xxh3_128_digest(stored.remove_metadata().serialize())
        if key not in self._schemas:
            self._schemas[key] = pa.schema([rename_field(each, self._columns) for each in stored])
        return self._schemas[key]


get_schema_mapping = functools.lru_cache(16)(SchemaMapping)


class TableParquetSource(ParquetSource):
    """Row numbers count only the selected rows, except in `group_starts` and its users."""

    int96_unit = "us"  # That of both formats. Spark writes INT96, also for the year 9999.

    def __init__(self, handle: InputHandle, file: TableFile, row_count: int | None = None) -> None:
        """If the listed `row_count` shows that all rows are selected, none is tested again."""
        super().__init__(handle.url, handle)
        self._file, self._mapping = file, get_schema_mapping(file.schema)
        _, parquet_schema, stored = self.layout
        if not (renamed := self._mapping.rename_schema(stored)).equals(stored):
            if all(find_column(field, file.schema.columns) is None for field in stored):
                raise InvalidInputError(
                    f"{self.url} has none of the columns of its table, by field ID or by name."
                )
            self.layout = ParquetLayout(nested.list_leaf_paths(renamed), parquet_schema, renamed)
        self._has_stored_names = self.layout.arrow_schema is stored
        self._widened_names = {
            name
            for name in self._mapping.decimal_names.intersection(renamed.names)
            if self._mapping.widen_decimals(name, renamed.field(name).type)
            != renamed.field(name).type
        }
        if row_count != self.group_starts[-1] and not (is_selected := self._select_rows()).all():
            self.selected_rows = is_selected
            self.checksum = xxhash.xxh3_64_intdigest(np.packbits(is_selected).data, self.checksum)
            counts = (is_selected[a:b].sum() for a, b in itertools.pairwise(self.group_starts))
            self._selected_starts = np.cumsum([0, *counts])

    def rename_columns(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        batch = batch if self._has_stored_names else self._rename_batch(batch)
        for name in self._widened_names.intersection(
            batch.schema.names if self.widens_decimals else ()
        ):
            index = batch.schema.get_field_index(name)
            data_type = self._mapping.widen_decimals(name, batch[index].type)
            batch = batch.set_column(index, name, batch[index].cast(data_type))
        return batch

    def _rename_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        schema = self._mapping.rename_schema(batch.schema)
        arrays = [
            array if array.type == field.type else array.view(field.type)
            for array, field in zip(batch.columns, schema, strict=True)
        ]
        return pa.record_batch(arrays, schema=schema)

    def find_constants(self, names: Collection[str], defaults: Mapping[str, Any]) -> dict[str, Any]:
        values = {**self._mapping.defaults, **defaults, **self._file.constants}
        return {
            name: values[name if name in values else nested.get_vector_name(name)]
            for name in self.select_missing_names(names)
            if name in values or nested.get_vector_name(name) in values
        }

    def list_null_fields(self, names: Collection[str], defaults: Mapping[str, Any]) -> list[str]:
        """The initial default of a field does not fill a null struct."""
        names = (self._mapping.defaults.keys() & names).difference(defaults, self._file.constants)
        return [name for name in self.select_missing_names(names) if not self._has_parent(name)]

    def _has_parent(self, name: str) -> bool:
        """Return False for a field of a struct that is null in all rows of this file."""
        if name in self._mapping.top_level_names:
            return True
        parent_name = nested.find_parent_name(name, self._mapping.defaults)
        if parent_name is None or parent_name in self._stored_names:
            return True
        return self._mapping.defaults[parent_name] is not None and self._has_parent(parent_name)

    def find_typed_constants(
        self, names: Collection[str], data: DataConfig | None
    ) -> dict[str, pa.Scalar]:
        """Without `data`, only the table gives values."""
        scalars, types = {}, self._mapping.column_types
        defaults = data.column_defaults if data else {}
        values = self.find_constants(types.keys() & names, defaults)
        values |= dict.fromkeys(self.list_null_fields(values, defaults))
        for name, value in values.items():
            data_type = types[name]
            parent_name = nested.find_parent_name(name, self._stored_names)
            if parent_name and is_any_list(types[parent_name]):  # `repeat_value` adds the lists.
                data_type = data_type.value_type
            if data and name in defaults and name not in self._file.constants:
                scalars[name] = convert_default(data, name, data_type)
            else:
                with contextlib.suppress(pa.ArrowException):
                    scalars[name] = convert_constant(value, data_type)
        return scalars

    def get_extent_row_counts(self) -> list[int]:
        row_counts = super().get_extent_row_counts()
        if self.selected_rows is None:
            return row_counts
        bounds = itertools.pairwise(itertools.accumulate(row_counts, initial=0))
        counts = (int(self.selected_rows[start:stop].sum()) for start, stop in bounds)
        return list(filter(None, counts))

    def read_rows(
        self, leaves: list[int], start: int, stop: int, uses_threads: bool
    ) -> Iterator[RawRows]:
        if self.selected_rows is None:
            yield from super().read_rows(leaves, start, stop, uses_threads)
            return
        first, last = self._find_stored_row(start), self._find_stored_row(stop - 1)
        for batch, url, row, *_ in super().read_rows(leaves, first, last + 1, uses_threads):
            is_selected = self.selected_rows[row : row + batch.num_rows]
            if (batch := batch.filter(pa.array(is_selected))).num_rows:
                yield RawRows(batch, url, start, stored_indices=row + np.flatnonzero(is_selected))
                start += batch.num_rows

    def _find_stored_row(self, index: int) -> int:
        assert self.selected_rows is not None
        group = int(self._selected_starts.searchsorted(index, "right")) - 1
        start, stop = self.group_starts[group : group + 2]
        indices = np.flatnonzero(self.selected_rows[start:stop])
        return start + int(indices[index - self._selected_starts[group]])

    def _select_rows(self) -> NDArray[np.bool_]:
        is_selected = np.ones(self.group_starts[-1], bool)
        if len(is_selected) and (row_filter := self._file.schema.row_filter):
            is_selected &= self._evaluate_filter(row_filter)
        if self._file.read_deleted_rows:
            deleted_rows = self._file.read_deleted_rows()
            if len(deleted_rows) and deleted_rows.max() >= len(is_selected):
                raise InvalidInputError(
                    f"{self.url} has {len(is_selected)} rows, but its table deletes row "
                    f"{deleted_rows.max()} of it."
                )
            is_selected[deleted_rows] = False
        return is_selected

    def _evaluate_filter(self, row_filter: RowFilter) -> NDArray[np.bool_]:
        """The result has one element if the partition determines all columns of the filter."""
        types = row_filter.column_types
        names = types.keys() - self._file.constants.keys()
        scalars = self.find_typed_constants(names, None)
        scalars |= {x: pa.scalar(self._file.constants[x], types[x]) for x in types.keys() - names}
        paths = self.layout.column_paths
        leaves = nested.select_parent_leaves(scalars.keys() & names, paths, ())
        leaves.update(nested.select_leaves(names - scalars.keys(), paths))

        def select_rows(batch: pa.RecordBatch) -> NDArray[np.bool_]:
            fields = nested.append_struct_fields(batch)
            columns = dict(zip(fields.schema.names, fields.columns, strict=True))
            columns |= {name: nested.repeat_value(batch, name, scalars[name]) for name in scalars}
            return row_filter.select_rows(columns).to_numpy(zero_copy_only=False)

        if not leaves:
            return select_rows(pa.record_batch({"": pa.nulls(1)}))
        batches = super().read_rows(sorted(leaves), 0, self.group_starts[-1], False)
        results = [select_rows(rows.batch) for rows in batches]
        return np.concatenate(results)
