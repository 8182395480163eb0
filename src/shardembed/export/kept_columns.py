"""The types of the columns that `predict` copies from input files whose types may differ."""

import functools
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.compute as pc

from shardembed.data.columns import is_any_list
from shardembed.data.ids import format_uuids
from shardembed.errors import InvalidInputError

CAST_ERRORS = (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError)
NUMBER_KINDS = (
    pa.types.is_signed_integer,
    pa.types.is_unsigned_integer,
    pa.types.is_floating,
    pa.types.is_decimal,
)
MAX_DECIMAL_PRECISION = 38

# The possible types of each column, in order of preference.
CandidateTypes = dict[str, list[pa.DataType]]


def find_common_type(types: Sequence[pa.DataType]) -> pa.DataType:
    """Return a type that holds the values of all `types`. Text holds what no other does."""
    if len(set(types)) == 1:
        return types[0]
    value_types = (each.value_type if pa.types.is_dictionary(each) else each for each in types)
    schemas = [pa.schema({"value": each}) for each in value_types]
    try:
        return pa.unify_schemas(schemas, promote_options="permissive").types[0]
    except CAST_ERRORS:
        return pa.string()


def get_leaf_type(data_type: pa.DataType) -> pa.DataType:
    while hasattr(data_type, "value_type"):  # A list or a dictionary.
        data_type = data_type.value_type
    return data_type


def restore_integer_types(common_type: pa.DataType, file_type: pa.DataType) -> pa.DataType:
    """Return `common_type` with 64-bit integers for the floats that are integers in `file_type`."""
    if pa.types.is_floating(common_type) and pa.types.is_integer(file_type):
        return pa.uint64() if file_type == pa.uint64() else pa.int64()
    if pa.types.is_struct(common_type) and pa.types.is_struct(file_type):
        field_types = {field.name: field.type for field in file_type}
        return pa.struct(
            each.with_type(restore_integer_types(each.type, field_types.get(each.name, pa.null())))
            for each in common_type
        )
    if is_any_list(common_type) and is_any_list(file_type):
        value_type = restore_integer_types(common_type.value_type, file_type.value_type)
        return common_type if value_type == common_type.value_type else pa.large_list(value_type)
    return common_type


def list_column_types(types: Sequence[pa.DataType]) -> list[pa.DataType]:
    """Between kinds of numbers the values decide, since pandas stores nullable IDs as floats."""
    common_type = find_common_type(types)
    leaves = [leaf for leaf in map(get_leaf_type, types) if not pa.types.is_null(leaf)]
    kinds = {next(filter(lambda is_kind: is_kind(leaf), NUMBER_KINDS), None) for leaf in leaves}
    if None in kinds or len(kinds) < 2:
        # Only the fields of a struct can still have several kinds.
        integer_type = functools.reduce(restore_integer_types, types, common_type)
        file_types = [restore_integer_types(common_type, each) for each in types]
        candidates = dict.fromkeys([integer_type, *file_types])
        return [*(each for each in candidates if each != common_type), common_type]
    exact_types = [each for each in types if not pa.types.is_floating(get_leaf_type(each))]
    scales = [leaf.scale for leaf in leaves if pa.types.is_decimal(leaf)]
    decimal_types = [pa.decimal128(MAX_DECIMAL_PRECISION, max(scales))] if scales else []
    return [*exact_types, pa.int64(), pa.uint64(), *decimal_types, common_type, pa.string()]


def list_candidate_types(schemas: Sequence[pa.Schema]) -> CandidateTypes:
    """All of `schemas` have the same names."""
    return {
        name: list_column_types([schema.field(name).type for schema in schemas])
        for name in schemas[0].names
    }


def is_cast_exact(column: pa.ChunkedArray, data_type: pa.DataType) -> bool:
    """Arrow refuses a cast that rounds an integer, but not one between floats and decimals."""
    leaves = get_leaf_type(column.type), get_leaf_type(data_type)
    try:
        result = column.cast(data_type)
        if not any(map(pa.types.is_decimal, leaves)) or not any(map(pa.types.is_floating, leaves)):
            return True
        return bool(result.cast(column.type).equals(column))
    except CAST_ERRORS:
        return False


def select_exact_types(table: pa.Table, candidates: CandidateTypes) -> CandidateTypes:
    """Return the candidates that hold the values of `table`, and the last of each column."""
    return {
        name: [*(each for each in types[:-1] if is_cast_exact(table[name], each)), types[-1]]
        for name, types in candidates.items()
    }


def format_floats(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return the shortest text of each fraction, and all digits of each whole number."""
    values = column.cast(pa.float64())
    is_whole = pc.and_(pc.equal(pc.floor(values), values), pc.less(pc.abs(values), 2.0**63))
    integers = pc.if_else(is_whole, values, 0.0).cast(pa.int64())
    return pc.if_else(is_whole, integers.cast(pa.string()), column.cast(pa.string()))


def cast_column(column: pa.ChunkedArray, data_type: pa.DataType) -> pa.ChunkedArray:
    # A direct cast gives 0.10000000149011612 for the float32 0.1, and 2e+13 as the text of an ID.
    is_formatted = data_type != column.type and data_type in (pa.float64(), pa.string())
    if is_formatted and pa.types.is_floating(column.type):
        column = format_floats(column)
    elif is_formatted and isinstance(column.type, pa.UuidType) and len(column):
        column = pa.chunked_array([format_uuids(column.combine_chunks())])
    return column.cast(data_type)


def cast_columns(table: pa.Table, schema: pa.Schema) -> pa.Table:
    try:
        columns = [cast_column(table[field.name], field.type) for field in schema]
        return pa.table(columns, schema=schema)
    except CAST_ERRORS as error:
        raise InvalidInputError(
            f"the columns {schema.names} of --keep have no type that holds the values of all "
            f"files: {error}. Give each one type in all files."
        ) from error
