"""Column names that select part of a column: a struct field `a.b` or a vector element `a[0]`.

A column whose own name has one of these forms takes precedence.
"""

import itertools
import re
from collections.abc import Collection, Iterable, Iterator, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from shardembed.data.decoding import columns
from shardembed.data.decoding.list_text import split_text

ELEMENT_NAME_PATTERN = re.compile(r"(.+)\[(0|[1-9]\d{0,4})\]")


def select_nested_names(names: Iterable[str]) -> list[str]:
    return [name for name in names if "." in name or "[" in name]


def get_vector_name(name: str) -> str:
    """Return `name` without its element index, if it has one."""
    return match[1] if (match := ELEMENT_NAME_PATTERN.fullmatch(name)) else name


def find_vector_elements(names: Iterable[str], available: Collection[str]) -> dict[str, list[int]]:
    """Return the element indices that `names` select, by the name of an available column."""
    indices: dict[str, list[int]] = {}
    for name in names:
        match = ELEMENT_NAME_PATTERN.fullmatch(name)
        if match and name not in available and match[1] in available:
            indices.setdefault(match[1], []).append(int(match[2]))
    return indices


def select_source_names(names: Iterable[str], available: Iterable[str]) -> list[str]:
    """Return the distinct columns to read for `names`: for a vector element, its vector."""
    available = set(available)
    return list(
        dict.fromkeys(
            name
            if name in available or get_vector_name(name) not in available
            else get_vector_name(name)
            for name in names
        )
    )


def iterate_leaf_paths(data_type: pa.DataType, path: tuple[str, ...] = ()) -> Iterator[list[str]]:
    """Yield the field names above each leaf, in the order of Parquet's columns. Lists add none."""
    data_type = getattr(data_type, "storage_type", data_type)
    if not data_type.num_fields:
        yield list(path)
    for field in map(data_type.field, range(data_type.num_fields)):
        is_struct = pa.types.is_struct(data_type)
        yield from iterate_leaf_paths(field.type, (*path, field.name) if is_struct else path)


def list_leaf_paths(schema: pa.Schema) -> list[list[str]]:
    return list(iterate_leaf_paths(pa.struct(schema)))


def list_prefixes(path: Sequence[str]) -> list[str]:
    return list(itertools.accumulate(path, "{}.{}".format))


def select_leaves(names: Iterable[str], paths: Iterable[Sequence[str]]) -> list[int]:
    """Return the indices of the Parquet column `paths` that hold the values of `names`."""
    prefixes = list(map(list_prefixes, paths))
    source_names = set(select_source_names(names, itertools.chain.from_iterable(prefixes)))
    return [index for index, item in enumerate(prefixes) if not source_names.isdisjoint(item)]


def select_parent_leaves(
    names: Iterable[str], paths: Sequence[Sequence[str]], read_leaves: Collection[int]
) -> set[int]:
    """Return a leaf of the innermost stored struct above each of `names` that is not stored.

    It is one of `read_leaves` if possible, and then that with the shortest path.
    """
    leaves: dict[str, int] = {}
    read_leaves = set(read_leaves)
    for index in sorted(range(len(paths)), key=lambda x: (x not in read_leaves, len(paths[x]))):
        for prefix in list_prefixes(paths[index]):
            leaves.setdefault(prefix, index)
    missing_names = (name for name in names if get_vector_name(name) not in leaves)
    parents = (find_parent_name(name, leaves) for name in missing_names if name not in leaves)
    return {leaves[parent] for parent in parents if parent}


def find_parent_name(name: str, available: Collection[str]) -> str | None:
    """Return the innermost of the `available` columns of which `name` would be a field."""
    prefixes = reversed(list_prefixes(name.split("."))[:-1])
    return next((prefix for prefix in prefixes if prefix in available), None)


def may_be_struct(data_type: pa.DataType) -> bool:
    """Arrow infers the null type for structs that are all null."""
    return bool(pa.types.is_struct(data_type) or pa.types.is_null(data_type))


def repeat_where(value: pa.Scalar, is_valid: pa.BooleanArray) -> pa.Array:
    return pa.repeat(value, 1).take(pc.if_else(is_valid, 0, None))


def repeat_value(batch: pa.RecordBatch, name: str, value: pa.Scalar) -> pa.Array:
    """Return the column `name`, which `batch` lacks. A field has `value` once in each struct."""
    if "." in name:
        pairs = zip(batch.schema.names, batch.columns, strict=True)
        fields = dict(field for pair in pairs for field in iterate_fields(*pair))
        parent = fields.get(find_parent_name(name, fields) or "")
        if parent is not None and may_be_struct(columns.get_element_type(parent.type)):
            if not columns.is_any_list(parent.type):
                return repeat_where(value, parent.is_valid())
            if get_vector_name(name) != name:  # The list is the vector, and this is one element.
                return repeat_where(value, pc.greater(pc.list_value_length(parent), 0))
            values = repeat_where(value, parent.flatten().is_valid())
            return columns.replace_elements(parent, values)
    return pa.repeat(value, batch.num_rows)


def create_empty_record_batch(schema: pa.Schema) -> pa.RecordBatch:
    return pa.record_batch([pa.nulls(0, field.type) for field in schema], schema.names)


def iterate_fields(name: str, values: pa.Array) -> Iterator[tuple[str, pa.Array]]:
    """Yield a column and its struct fields at any depth. The fields of a null struct are null.

    A field of a list of structs is a list with the same elements.
    """
    yield name, values
    if pa.types.is_struct(values.type):
        for field, child in zip(values.type, values.flatten(), strict=True):
            yield from iterate_fields(f"{name}.{field.name}", child)
    elif columns.is_any_list(values.type) and pa.types.is_struct(values.type.value_type):
        offsets = columns.compute_list_offsets(values)
        mask = values.is_null() if values.null_count else None
        for field_name, elements in itertools.islice(
            iterate_fields(name, values.flatten()), 1, None
        ):
            yield field_name, pa.LargeListArray.from_arrays(offsets, elements, mask=mask)


def append_struct_fields(batch: pa.RecordBatch) -> pa.RecordBatch:
    names = batch.schema.names
    existing_names = set(names)
    fields = {
        name: values
        for column in zip(names, batch.columns, strict=True)
        for name, values in iterate_fields(*column)
        if name not in existing_names
    }
    return pa.record_batch([*batch.columns, *fields.values()], [*names, *fields])


def find_null_fields(names: Iterable[str], batch: pa.RecordBatch) -> dict[str, pa.Array]:
    """Return those of `names` that are fields of a column with only nulls or empty lists.

    The type of such a column of a request is inferred, and so has no fields.
    """
    available, fields = set(batch.schema.names), {}
    for name in names:
        if name not in available and (parent_name := find_parent_name(name, available)):
            values = batch.column(batch.schema.names.index(parent_name))
            elements = values.flatten() if columns.is_any_list(values.type) else values
            is_untyped = len(values) and not pa.types.is_struct(elements.type)
            if pa.types.is_null(elements.type) or (
                is_untyped and columns.replace_nans(elements).null_count == len(elements)
            ):
                fields[name] = values
    return fields


def convert_vectors(values: pa.Array, width: int, separator: str | None) -> NDArray[np.float64]:
    """Return lists of `width` numbers as [width, len(values)]. A null or empty list gives NaN."""
    if columns.is_any_string(values.type):
        values = columns.normalize_text(values)
    lists = split_text(values := columns.replace_nans(values), separator or ",")
    matrix = np.full((width, len(lists)), np.nan)
    if not columns.is_any_list(lists.type) or not columns.is_numeric(lists.type.value_type):
        columns.reject_values(values, values.is_valid(), "is not a list of numbers")
        return matrix
    lengths = pc.list_value_length(lists).fill_null(0).to_numpy()
    columns.reject_values(
        values,
        pa.array((lengths != width) & (lengths > 0)),
        f"does not have the {width} elements of this dense vector",
    )
    elements = columns.convert_elements(lists, columns.convert_numbers).flatten()
    matrix.T[lengths > 0] = elements.to_numpy(zero_copy_only=False).reshape(-1, width)
    return matrix
