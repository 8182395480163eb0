"""Conversion of input columns to the few Arrow types that the decoder reads."""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

MISSING_NUMBERS = ("", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "NULL", "null", "None", "\\N")
MAX_SHOWN_VALUE_LENGTH = 100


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


def is_list(data_type: pa.DataType) -> bool:
    return types.is_list(data_type) or types.is_large_list(data_type)


def is_any_list(data_type: pa.DataType) -> bool:
    return is_list(data_type) or types.is_fixed_size_list(data_type)


def is_string(data_type: pa.DataType) -> bool:
    return data_type in (pa.string(), pa.large_string(), pa.binary(), pa.large_binary())


def is_any_string(data_type: pa.DataType) -> bool:
    return (
        is_string(data_type)
        or types.is_fixed_size_binary(data_type)
        or data_type in (pa.string_view(), pa.binary_view())
    )


def is_native_number(data_type: pa.DataType) -> bool:
    return types.is_integer(data_type) or data_type in (pa.float32(), pa.float64())


def get_element_type(data_type: pa.DataType) -> pa.DataType:
    return data_type.value_type if is_any_list(data_type) else data_type


def is_convertible(data_type: pa.DataType) -> bool:
    """Whether `convert_numbers` and `convert_ids` accept scalars of this type."""
    if types.is_dictionary(data_type):
        return is_convertible(data_type.value_type)
    checks = (types.is_integer, types.is_floating, types.is_decimal, types.is_boolean)
    return any(check(data_type) for check in (*checks, types.is_null, is_any_string))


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
    raise InvalidValueError(start, f"{format_value(values[start].as_py())} {problem}")


def convert_text(values: pa.Array) -> pa.Array:
    return cast_values(values, pa.large_string(), "is not UTF-8 text. Save the file as UTF-8")


def trim_text(values: pa.Array, missing_values: tuple[str, ...]) -> pa.Array:
    """Remove surrounding whitespace, and replace `missing_values` by null."""
    text = pc.utf8_trim_whitespace(convert_text(values))
    return pc.if_else(pc.is_in(text, pa.array(missing_values, text.type)), None, text)


def decode_dictionary(values: pa.Array) -> pa.Array:
    return values.dictionary_decode() if types.is_dictionary(values.type) else values


def convert_numbers(values: pa.Array) -> pa.Array:
    """Return scalar `values` as float64."""
    values = decode_dictionary(values)
    if not is_any_string(values.type):
        return values.cast(pa.float64(), safe=False)
    text = trim_text(values, MISSING_NUMBERS)
    try:
        return text.cast(pa.float64())
    except pa.ArrowInvalid:
        digits = pc.index_in(pc.ascii_lower(text), pa.array(["false", "true"], text.type))
    text = pc.coalesce(digits.cast(text.type), text)
    return cast_values(text, pa.float64(), "is not a number such as -1234.5")


def convert_ids(values: pa.Array, is_text: bool, is_hashed: bool) -> pa.Array:
    """Return scalar `values` as integers or strings."""
    values = decode_dictionary(values)
    if is_any_string(values.type):
        if is_text:
            return trim_text(values, ("",) if is_hashed else MISSING_NUMBERS)
        return values if is_string(values.type) else values.cast(pa.large_binary())
    if types.is_integer(values.type):
        return values
    if types.is_floating(values.type):  # pandas stores integers with missing values as floats.
        values = values.cast(pa.float64())
        values = pc.if_else(pc.is_nan(values), None, values)
    return cast_values(values, pa.int64(), "is not an integer")


def split_text(values: pa.Array, separator: str | None) -> pa.Array:
    """Split a string column such as `1|2` or `[1, 2]` into lists. Other types are unchanged."""
    values = decode_dictionary(values)
    if separator is None or not is_any_string(values.type):
        return values
    text = pc.ascii_trim(convert_text(values), "[] ")
    return pc.split_pattern(pc.if_else(pc.equal(text, ""), None, text), separator)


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
    lengths = pc.list_value_length(values).fill_null(0).cast(pa.int64())
    offsets = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)])
    return pa.LargeListArray.from_arrays(offsets, elements)
