"""The types of the columns that `predict` copies from input files whose types may differ."""

from collections.abc import Sequence

import pyarrow as pa

from shardembed.errors import InvalidInputError

CAST_ERRORS = (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError)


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


def find_common_schema(schemas: Sequence[pa.Schema]) -> pa.Schema:
    """All of `schemas` have the same names."""
    return pa.schema(
        (name, find_common_type([schema.field(name).type for schema in schemas]))
        for name in schemas[0].names
    )


def cast_columns(table: pa.Table, schema: pa.Schema) -> pa.Table:
    """Arrow refuses a cast that would round an integer."""
    try:
        return table.cast(schema)
    except CAST_ERRORS as error:
        raise InvalidInputError(
            f"the columns {schema.names} of --keep have no type that holds the values of all "
            f"files: {error}. Give each one type in all files."
        ) from error
