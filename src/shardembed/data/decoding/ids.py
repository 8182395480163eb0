"""Conversion of IDs of any type to integer keys.

A key depends only on the value and the table, never on the file format or on other rows, so that
training, evaluation and serving select the same row. See journal/design/id-decoding.md.
"""

import contextlib
import logging
import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from pyarrow import types

from shardembed.config.job import DataConfig, TableConfig
from shardembed.config.null_markers import NULL_TEXTS
from shardembed.data.decoding import columns
from shardembed.data.decoding.columns import InvalidValueError, format_value, reject_values
from shardembed.data.decoding.list_text import CURRENT_LIST_PATTERN, LIST_PATTERN
from shardembed.data.kernels import id_strings
from shardembed.errors import InvalidJobError

HASHED_NULL_MARKERS = pa.array([None, "", *set(NULL_TEXTS) - {"NA"}], pa.large_string())
SIGNIFICAND_BIT_COUNTS = {16: 11, 32: 24, 64: 53}
UUID_HYPHEN_INDICES = (8, 12, 16, 20)
UUID_TEXT_LENGTH = 36
# Arrow, Python and Java print a decimal zero with a scale above 6 with an exponent, as in `0E-10`.
ZERO_PATTERN = r"^(?:-0(?:\.0+)?|-?0E-(?:[7-9]|[1-9]\d))$"
ROUNDING_REMEDY = "Write the IDs from their source as integers or strings, never through a float"
# The first pattern that matches a value selects the advice. Hashing would accept all these values,
# and turn each into one ID.
NON_INTEGER_REMEDIES = {
    r"-?\d{1,3}([,.' ]\d{3})+": "Remove the thousands separators, or set data.list_separator",
    r"[-+]?(\d+|\d*\.\d*([eE][-+]?\d+)?|inf)": "Write IDs as whole numbers without a plus sign",
    r"\W+": "Write a missing ID as an empty field",
    r".*[,;|].*|-?\d+([\s:^\x02]+-?\d+)+": "If it is a list, set data.list_separator",
    r".*": "Set hash = true if the IDs are strings, or dynamic = true",
}


def convert_ids(
    values: pa.Array, table: TableConfig, na_is_null: bool, uses_current_notations: bool = False
) -> pa.Array:
    """Return the integer keys of scalar `values`. Null means no lookup."""
    values = columns.unwrap_values(values)
    if types.is_integer(values.type):
        return values
    if types.is_floating(values.type):
        return convert_float_ids(values)
    if types.is_boolean(values.type):
        return values.cast(pa.int64())
    if values.null_count == len(values):
        return pa.nulls(len(values), pa.int64())
    if types.is_decimal(values.type):
        with contextlib.suppress(pa.ArrowInvalid):
            return values.cast(pa.int64())
        values = pc.replace_substring_regex(values.cast(pa.string()), r"\.0+$|^(0)E-\d+$", r"\1")
    elif isinstance(values.type, pa.UuidType):
        values = format_uuids(values)
    elif columns.is_binary(values.type):
        values = values.cast(pa.large_binary())
        return parse_strings(values, pc.equal(pc.binary_length(values), 0), table.has_keys, True)
    text = columns.trim_text(columns.convert_text(values))
    is_verbatim = table.has_keys and bool(table.verbatim_ids)
    is_null = find_null_texts(text, table, na_is_null)
    if uses_current_notations and not is_verbatim:
        text = normalize_zeros(text)
    list_pattern = CURRENT_LIST_PATTERN if uses_current_notations else LIST_PATTERN
    return parse_strings(text, is_null, table.has_keys, is_verbatim, list_pattern)


def find_null_texts(text: pa.Array, table: TableConfig, na_is_null: bool) -> pa.BooleanArray:
    """`text` must be trimmed."""
    if table.has_keys and table.verbatim_ids:
        return pc.equal(text, "")
    has_na_id = table.has_keys and not na_is_null
    return pc.is_in(text, HASHED_NULL_MARKERS if has_na_id else columns.NULL_MARKERS)


def normalize_zeros(text: pa.Array) -> pa.Array:
    if any(pc.starts_with(text, prefix).true_count for prefix in ("-0", "0E-")):
        return pc.replace_substring_regex(text, ZERO_PATTERN, "0")
    return text


def has_current_notations(data: DataConfig) -> bool:
    return data.id_notations != "unrecorded"


def has_unrecorded_rules(table: TableConfig) -> bool:
    """Whether the table was trained before 0.3.0. Without `hash`, the same IDs are valid today."""
    return table.has_keys and table.verbatim_ids == "unrecorded"


def convert_unrecorded_ids(values: pa.Array, table: TableConfig, is_text: bool) -> pa.Array:
    """Before 0.3.0, only delimited text was trimmed, and elsewhere the empty string was an ID."""
    values = columns.unwrap_values(values)
    if isinstance(values.type, pa.UuidType):
        values = values.storage
    if not columns.is_any_string(values.type) or values.null_count == len(values):
        return convert_ids(values, table, True)
    if is_text:
        return convert_ids(columns.convert_text(values), table, True)
    return parse_strings(values.cast(pa.large_binary()), values.is_null(), True, True)


def split_unrecorded_text(values: pa.Array, separator: str | None) -> pa.Array:
    """Before 0.3.0, only square brackets were removed, so quotes were part of the IDs."""
    values = columns.unwrap_values(values)
    if separator is None or not columns.is_any_string(values.type):
        return values
    text = pc.ascii_trim(columns.convert_text(values), "[] ")
    return pc.split_pattern(pc.if_else(pc.equal(text, ""), None, text), separator)


def convert_float_ids(values: pa.Array) -> pa.Array:
    """pandas stores integers with missing values as floats, which rounds large ones."""
    bit_width = values.type.bit_width
    bit_count = SIGNIFICAND_BIT_COUNTS[bit_width]
    values = values.cast(pa.float64())
    reject_values(
        values,
        pc.greater_equal(pc.abs(values), 2.0**bit_count),
        f"may be a rounded ID: float{bit_width} is exact only below 2^{bit_count}. "
        + ROUNDING_REMEDY,
    )
    values = pc.if_else(pc.is_nan(values), None, values)
    return columns.cast_values(values, pa.int64(), "is not an integer")


def format_uuids(values: pa.UuidArray) -> pa.Array:
    """Return the canonical text of each UUID: lowercase, with hyphens."""
    storage = values.storage
    content = storage.buffers()[1].slice(16 * storage.offset, 16 * len(storage))
    digits = np.frombuffer(content.hex().lower(), np.uint8).reshape(len(storage), -1)
    characters = np.insert(digits, UUID_HYPHEN_INDICES, ord("-"), axis=1)
    buffers = [None, pa.py_buffer(characters.tobytes())]
    text = pa.Array.from_buffers(pa.binary(UUID_TEXT_LENGTH), len(storage), buffers)
    return pc.if_else(storage.is_valid(), text.cast(pa.large_binary()), None)


def parse_strings(
    text: pa.Array,
    is_null: pa.BooleanArray,
    is_hashed: bool,
    is_verbatim: bool,
    list_pattern: str = LIST_PATTERN,
) -> pa.Array:
    """Return the keys of `text`, a large_string or large_binary array."""
    _, offset_buffer, character_buffer = text.buffers()
    keys, kinds = np.empty(len(text), np.int64), np.empty(len(text), np.uint8)
    id_strings.parse_id_strings(
        offset_buffer.address + 8 * text.offset,
        character_buffer.address,
        not is_hashed,
        is_verbatim,
        keys,
        kinds,
    )
    is_valid = pc.invert(is_null.fill_null(True))
    if kinds.max() > (id_strings.TEXT if is_hashed else id_strings.INTEGER):
        kinds[~is_valid.to_numpy(zero_copy_only=False)] = id_strings.INTEGER
        check_strings(text, kinds, is_hashed, list_pattern)
    return pa.Array.from_buffers(pa.int64(), len(keys), [is_valid.buffers()[1], pa.py_buffer(keys)])


def check_strings(text: pa.Array, kinds: np.ndarray, is_hashed: bool, list_pattern: str) -> None:
    """Raise InvalidValueError for a string that does not identify exactly one row."""
    reject_values(
        text,
        pa.array(kinds == id_strings.INEXACT_FLOAT),
        f"is a float that may be a rounded ID. {ROUNDING_REMEDY}",
    )
    if (kinds == id_strings.BRACKETED).any():
        reject_values(
            text,
            pc.match_substring_regex(text, list_pattern),
            "is a list where one ID is expected. Set data.list_separator for a column of lists"
            + (", or verbatim_ids = true for the table if this is one ID" if is_hashed else ""),
        )
    if not is_hashed and len(indices := np.flatnonzero(kinds != id_strings.INTEGER)):
        value = text.cast(pa.large_binary())[indices[0]].as_py().decode(errors="replace")
        remedy = next(
            remedy
            for pattern, remedy in NON_INTEGER_REMEDIES.items()
            if re.fullmatch(pattern, value[: columns.MAX_SHOWN_VALUE_LENGTH].strip(), re.DOTALL)
        )
        raise InvalidValueError(
            int(indices[0]), f"{format_value(value)} is not an integer. {remedy}"
        )


def compute_padding_key(table: TableConfig, data: DataConfig) -> int | None:
    if table.padding_idx is None:
        return None
    try:
        text = pa.array([str(table.padding_idx)])
        keys = convert_ids(text, table, bool(data.na_is_null), has_current_notations(data))
        return keys[0].as_py()
    except InvalidValueError as error:
        raise InvalidJobError(f"tables.{table.name}.padding_idx: {error}.") from None


def log_unseen_ids(unseen_id_count: int) -> None:
    if unseen_id_count:
        logging.getLogger("shardembed").warning(
            "IDs outside [0, num_embeddings) or the keys of their tables, scored as null: %d",
            unseen_id_count,
        )


def describe_out_of_range_id(value: int, table: TableConfig) -> str:
    remedy = f"If it is padding or marks a missing ID, set padding_idx = {value}"
    if value >= 0:
        remedy += ". Otherwise raise num_embeddings or set hash = true or dynamic = true"
    return (
        f"ID {value} is outside the range [0, {table.num_embeddings}) of table {table.name!r}. "
        + remedy
    )
