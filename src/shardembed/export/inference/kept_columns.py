"""The types of the columns that `predict` copies from input files whose types may differ."""

from collections.abc import Mapping, Sequence

import pyarrow as pa
import pyarrow.compute as pc

from shardembed.data.decoding.columns import is_any_list
from shardembed.data.decoding.ids import format_uuids
from shardembed.errors import InvalidInputError, InvalidJobError

CAST_ERRORS = (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError)
DECLARABLE_TYPES = ("int32", "int64", "uint64", "float32", "float64", "string")


def parse_kept_types(options: Sequence[str]) -> dict[str, pa.DataType]:
    types = {}
    for option in options:
        path, _, name = option.rpartition("=")
        if not path or name not in DECLARABLE_TYPES:
            raise InvalidJobError(
                f"--keep-type {option!r} must be FIELD=TYPE, with one of these types: "
                f"{', '.join(DECLARABLE_TYPES)}."
            )
        types[path] = pa.type_for_alias(name)
    return types


def has_conflicting_numbers(types: Sequence[pa.DataType]) -> bool:
    """Return whether all `types` are numbers, and only their values could select a common one."""
    kinds = (pa.types.is_integer, pa.types.is_floating, pa.types.is_decimal)
    counts = [sum(map(is_kind, types)) for is_kind in kinds]
    has_both_signs = pa.uint64() in types and any(map(pa.types.is_signed_integer, types))
    return sum(counts) == len(types) and (max(counts) < len(types) or has_both_signs)


def find_common_type(path: str, types: Sequence[pa.DataType]) -> pa.DataType:
    """Return a type that holds the values of all `types`. Text holds what no other does."""
    if has_conflicting_numbers(types):
        raise InvalidInputError(
            f"--keep: {path!r} has the types {' and '.join(map(str, dict.fromkeys(types)))} in "
            f"different files. Add `--keep-type {path}=int64`, or uint64, float64 or string."
        )
    schemas = [pa.schema({"value": each}) for each in (pa.null(), *types)]
    try:
        return pa.unify_schemas(schemas, promote_options="permissive").types[0]
    except CAST_ERRORS:
        return pa.string()


def build_kept_schema(
    schemas: Sequence[pa.Schema], declared_types: Mapping[str, pa.DataType]
) -> pa.Schema:
    """All `schemas` have the same names. A struct's field has the path `column.field`."""
    unused_types = dict(declared_types)

    def unify_types(path: str, types: list[pa.DataType]) -> pa.DataType:
        is_declared = any(f"{each}.".startswith(f"{path}.") for each in unused_types)
        if len(set(types)) == 1 and not is_declared:
            return types[0]
        types = [each.value_type if pa.types.is_dictionary(each) else each for each in types]
        types = [each for each in types if not pa.types.is_null(each)]
        if types and all(map(is_any_list, types)):
            return pa.large_list(unify_types(path, [each.value_type for each in types]))
        if types and all(map(pa.types.is_struct, types)):
            fields: dict[str, list[pa.DataType]] = {}
            for field in (field for each in types for field in each):
                fields.setdefault(field.name, []).append(field.type)
            return pa.struct({name: unify_types(f"{path}.{name}", fields[name]) for name in fields})
        return unused_types.pop(path) if path in unused_types else find_common_type(path, types)

    schema = pa.schema(
        (name, unify_types(name, [each.field(name).type for each in schemas]))
        for name in schemas[0].names
    )
    for path in unused_types:
        raise InvalidJobError(
            f"--keep-type: {path!r} is neither a column of --keep nor COLUMN.FIELD of one, or it "
            "is a struct."
        )
    return schema


def format_floats(array: pa.Array) -> pa.Array:
    """Return the shortest text of each fraction, and all digits of each whole number."""
    values = array.cast(pa.float64())
    is_whole = pc.and_(pc.equal(pc.floor(values), values), pc.less(pc.abs(values), 2.0**63))
    integers = pc.if_else(is_whole, values, 0.0).cast(pa.int64())
    return pc.if_else(is_whole, integers.cast(pa.string()), array.cast(pa.string()))


def cast_scalars(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    if isinstance(array.type, pa.UuidType) and data_type == pa.string():
        return format_uuids(array).cast(data_type)
    # A direct cast gives 0.10000000149011612 for the float32 0.1, and 2e+13 as the text of an ID.
    if pa.types.is_floating(array.type) and data_type in (pa.float64(), pa.string()):
        return format_floats(array).cast(data_type)
    result = array.cast(data_type)
    # Arrow accepts a cast that rounds to a float, or drops the zeros of "007". It checks one from
    # a decimal to an integer, whose inverse it may refuse.
    is_unchecked_integer = pa.types.is_integer(data_type) and not pa.types.is_decimal(array.type)
    if pa.types.is_floating(data_type) or is_unchecked_integer:
        is_changed = pc.and_not(pc.not_equal(result.cast(array.type), array), pc.is_nan(result))
        if len(changed := array.filter(is_changed)):
            raise pa.ArrowInvalid(f"the value {changed[0]} would change")
    return result


def cast_array(array: pa.Array, data_type: pa.DataType) -> pa.Array:
    if array.type == data_type:
        return array
    if array.null_count == len(array):
        return pa.nulls(len(array), data_type)
    if pa.types.is_dictionary(array.type):
        return cast_array(array.dictionary_decode(), data_type)
    if pa.types.is_struct(data_type):
        fields = dict(zip(array.type.names, array.flatten(), strict=True))
        arrays = [cast_array(fields.get(x.name, pa.nulls(len(array))), x.type) for x in data_type]
        return pa.StructArray.from_arrays(arrays, fields=list(data_type), mask=array.is_null())
    if pa.types.is_large_list(data_type):
        lengths = pc.list_value_length(array).fill_null(0).cast(pa.int64())
        offsets = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)])
        values = cast_array(array.flatten(), data_type.value_type)
        return pa.LargeListArray.from_arrays(offsets, values, mask=array.is_null())
    return cast_scalars(array, data_type)


def cast_columns(table: pa.Table, schema: pa.Schema) -> pa.Table:
    columns = []
    for field in schema:
        try:
            chunks = [cast_array(chunk, field.type) for chunk in table[field.name].chunks]
        except CAST_ERRORS as error:
            raise InvalidInputError(
                f"--keep {field.name}: the type {field.type} does not hold the values of all "
                f"files: {error}. Choose another with --keep-type, or use one type in all files."
            ) from error
        columns.append(pa.chunked_array(chunks, field.type))
    return pa.table(columns, schema=schema)
