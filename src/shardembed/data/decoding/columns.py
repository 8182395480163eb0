"""Conversion of input columns to the few Arrow types that the decoder reads."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray
from pyarrow import types

from shardembed.config.null_markers import NULL_TEXTS

NULL_MARKERS = pa.array([None, "", *NULL_TEXTS], pa.large_string())
UNWRAPPED_TYPES = (pa.JsonType, pa.FixedShapeTensorType)
VIEW_REPLACEMENTS = {pa.string_view(): pa.large_string(), pa.binary_view(): pa.large_binary()}
MAX_SHOWN_VALUE_LENGTH = 100
DENSE_VECTOR_HINT = 'For a vector of 8 numbers, name the dense feature "{name}[{{0..7}}]"'


class InvalidValueError(Exception):
    """The value of a column in row `index` cannot be converted."""

    def __init__(self, index: int, problem: str) -> None:
        super().__init__(problem)
        self.index = index


def format_value(value: object) -> str:
    if isinstance(value, bytes):
        value = value.decode(errors="replace")
    text = "null" if value is None else repr(value)
    return text if len(text) <= MAX_SHOWN_VALUE_LENGTH else f"{text[:MAX_SHOWN_VALUE_LENGTH]}..."


def format_element(values: pa.Array, index: int) -> str:
    try:
        return format_value(values[index].as_py())
    except UnicodeDecodeError as error:
        return format_value(error.object)


def reject_values(values: pa.Array, is_invalid: pa.BooleanArray, problem: str) -> None:
    """Raise InvalidValueError for the first of `values` that `is_invalid` selects."""
    if is_invalid.true_count:
        index = pc.index(is_invalid, True).as_py()
        raise InvalidValueError(index, f"{format_element(values, index)} {problem}")


def is_list(data_type: pa.DataType) -> bool:
    return types.is_list(data_type) or types.is_large_list(data_type)


def is_any_list(data_type: pa.DataType) -> bool:
    return is_list(data_type) or types.is_fixed_size_list(data_type)


def is_binary(data_type: pa.DataType) -> bool:
    variable_size_types = (pa.binary(), pa.large_binary(), pa.binary_view())
    return data_type in variable_size_types or types.is_fixed_size_binary(data_type)


def is_any_string(data_type: pa.DataType) -> bool:
    return data_type in (pa.string(), pa.large_string(), pa.string_view()) or is_binary(data_type)


def is_native_number(data_type: pa.DataType) -> bool:
    return types.is_integer(data_type) or data_type in (pa.float32(), pa.float64())


def get_element_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if is_any_list(data_type) else data_type


def is_numeric(data_type: pa.DataType) -> bool:
    """Whether `convert_numbers` accepts scalars of this type."""
    data_type = unwrap_type(data_type)
    checks = (types.is_integer, types.is_floating, types.is_decimal, types.is_boolean)
    return any(check(data_type) for check in (*checks, types.is_null, is_any_string))


def is_id_type(data_type: pa.DataType) -> bool:
    """Whether `ids.convert_ids` accepts scalars of this type."""
    data_type = unwrap_type(data_type)
    return is_numeric(data_type) or types.is_date(data_type) or isinstance(data_type, pa.UuidType)


def cast_values(values: pa.Array, data_type: pa.DataType, problem: str) -> pa.Array:
    """Cast `values`, or raise InvalidValueError for the first one that cannot be cast."""
    try:
        return values.cast(data_type)
    except pa.ArrowInvalid:
        start, stop = 0, len(values)
    while stop - start > 1:
        middle = (start + stop) // 2
        try:
            values[start:middle].cast(data_type)
            start = middle
        except pa.ArrowInvalid:
            stop = middle
    raise InvalidValueError(start, f"{format_element(values, start)} {problem}")


def convert_text(values: pa.Array) -> pa.Array:
    return cast_values(values, pa.large_string(), "is not UTF-8 text. Save the file as UTF-8")


def trim_text(text: pa.Array) -> pa.Array:
    """Remove surrounding whitespace, also from strings that are not UTF-8.

    Parquet writers do not validate strings. The kernels hash such a string as its bytes when they
    read it in place, so rejecting it here would make the result depend on the other rows.
    """
    try:
        return pc.utf8_trim_whitespace(text)
    except pa.ArrowInvalid:
        codec = ("utf-8", "surrogateescape")
        values = text.cast(pa.large_binary()).to_pylist()
        values = [value and value.decode(*codec).strip().encode(*codec) for value in values]
        return pa.array(values, pa.large_binary()).view(pa.large_string())


def normalize_text(values: pa.Array) -> pa.Array:
    """Remove surrounding whitespace, and replace null markers by null."""
    text = trim_text(convert_text(values))
    return pc.if_else(pc.is_in(text, NULL_MARKERS), None, text)


def unwrap_type(data_type: pa.DataType) -> pa.DataType:
    """Return the value type of a dictionary, or the storage type of JSON or a tensor."""
    if types.is_dictionary(data_type):
        return data_type.value_type
    return data_type.storage_type if isinstance(data_type, UNWRAPPED_TYPES) else data_type


def unwrap_values(values: pa.Array) -> pa.Array:
    """Convert `values` to the type that `unwrap_type` returns, or to one without views."""
    if types.is_dictionary(values.type):
        # Arrow cannot take from views, which Polars uses for its categories.
        dictionary = values.dictionary
        if types.is_string_view(dictionary.type) or types.is_binary_view(dictionary.type):
            dictionary = dictionary.cast(VIEW_REPLACEMENTS[dictionary.type])
        return dictionary.take(values.indices)
    return values.storage if isinstance(values.type, UNWRAPPED_TYPES) else values


def replace_nans(values: pa.Array) -> pa.Array:
    """Return `values` with a null for each NaN, which pandas also writes for a list or a struct."""
    if not types.is_floating(values.type):
        return values
    is_nan = pc.is_nan(values)
    return pc.if_else(is_nan, None, values) if is_nan.true_count else values


def convert_numbers(values: pa.Array) -> pa.Array:
    """Return scalar `values` as float64."""
    values = unwrap_values(values)
    if not is_any_string(values.type):
        return values.cast(pa.float64(), safe=False)
    text = normalize_text(values)
    try:
        return text.cast(pa.float64())
    except pa.ArrowInvalid:
        digits = pc.index_in(pc.ascii_lower(text), pa.array(["false", "true"], text.type))
    text = pc.coalesce(digits.cast(text.type), text)
    problem = "is not a number such as -1234.5"
    if pc.starts_with(text, "[").true_count:
        problem += f". {DENSE_VECTOR_HINT.format(name='NAME')}"
    return cast_values(text, pa.float64(), problem)


def convert_elements(values: pa.Array, convert: Callable[[pa.Array], pa.Array]) -> pa.Array:
    """Apply `convert` to a scalar column, or to the elements of a list column."""
    if not is_any_list(values.type):
        return convert(values)
    try:
        elements = convert(values.flatten())
    except InvalidValueError as error:
        lengths = pc.list_value_length(values).fill_null(0)
        index = pc.index(pc.greater(pc.cumulative_sum(lengths), error.index), True).as_py()
        raise InvalidValueError(index, str(error)) from None
    return pa.LargeListArray.from_arrays(compute_list_offsets(values), elements)


def replace_elements(lists: pa.Array, elements: pa.Array) -> pa.Array:
    """Return `lists` with `elements` instead of `lists.flatten()`. A null list remains null."""
    mask = lists.is_null() if lists.null_count else None
    return pa.LargeListArray.from_arrays(compute_list_offsets(lists), elements, mask=mask)


def count_list_elements(values: pa.Array) -> NDArray[np.int64]:
    """Return the length of each list. A scalar counts as 1, and null as 0."""
    counts = pc.list_value_length(values) if is_any_list(values.type) else values.is_valid()
    return counts.cast(pa.int64()).fill_null(0).to_numpy()


def compute_list_offsets(lists: pa.Array) -> pa.Array:
    """Return the offsets into `lists.flatten()`. A null list is empty."""
    lengths = pc.list_value_length(lists).fill_null(0).cast(pa.int64())
    return pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)])
