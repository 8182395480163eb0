"""Escaping of CSV fields that a spreadsheet would evaluate as formulas."""

import pyarrow as pa
import pyarrow.compute as pc

from shardembed.export.inference.kept_columns import cast_array

FORMULA_PATTERN = r"^(\s*[=+\-@]|[\t\r\n])"
# Kept columns of text input are strings, and a signed number among them is not a formula.
NUMBER_PATTERN = r"^\s*[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$"


def escape_column(column: pa.ChunkedArray) -> pa.ChunkedArray:
    if pa.types.is_dictionary(column.type):
        column = column.cast(column.type.value_type)
    if isinstance(column.type, pa.UuidType):
        return pa.chunked_array([cast_array(x, pa.string()) for x in column.chunks], pa.string())
    if pa.types.is_primitive(column.type) or pa.types.is_decimal(column.type):
        return column
    text = column.cast(pa.string())
    if not pc.any(pc.match_substring_regex(text, FORMULA_PATTERN)).as_py():
        return text
    escaped = pc.replace_substring_regex(text, f"(?s){FORMULA_PATTERN}(.*)", r"'\1\2")
    return pc.if_else(pc.match_substring_regex(text, NUMBER_PATTERN), text, escaped)


def escape_formulas(table: pa.Table) -> pa.Table:
    """Prefix an apostrophe to each such value and column name. CSV quotes do not prevent it."""
    names = escape_column(pa.chunked_array([table.column_names])).to_pylist()
    return pa.table([escape_column(column) for column in table.columns], names=names)
