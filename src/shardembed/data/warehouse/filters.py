"""The `filter` of a table: a SQL condition that compares columns with literals.

The libraries use it only to skip files. Rows are selected here, so both formats agree on nulls.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc
import sqlglot
from sqlglot import exp

from shardembed.config.suggestions import suggest_name
from shardembed.data.nested import append_struct_fields, create_empty_record_batch
from shardembed.errors import InvalidJobError

COMPARISONS: dict[type, Callable[..., pa.Array]] = {
    exp.EQ: pc.equal,
    exp.NEQ: pc.not_equal,
    exp.LT: pc.less,
    exp.LTE: pc.less_equal,
    exp.GT: pc.greater,
    exp.GTE: pc.greater_equal,
}
CONNECTIVES: dict[type, Callable[..., pa.Array]] = {exp.And: pc.and_kleene, exp.Or: pc.or_kleene}
SYNTAX = (
    "compare a column with literals by =, !=, <, <=, >, >=, IN, BETWEEN or IS NULL, and combine "
    "those with AND, OR and NOT"
)

Condition = Callable[[Mapping[str, pa.Array]], pa.Array]


class RowFilter(NamedTuple):
    column_types: dict[str, pa.DataType]
    condition: Condition

    def select_rows(self, columns: Mapping[str, pa.Array]) -> pa.Array:
        """As in SQL, a row whose condition is null is not selected."""
        typed = {name: columns[name].cast(each) for name, each in self.column_types.items()}
        return self.condition(typed).fill_null(False)


class FilterCompiler:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = append_struct_fields(create_empty_record_batch(schema)).schema
        self.column_types: dict[str, pa.DataType] = {}

    def compile_condition(self, node: exp.Expr) -> Condition:
        node = node.unnest()
        if connective := CONNECTIVES.get(type(node)):
            left, right = map(self.compile_condition, (node.this, node.expression))
            return lambda columns: connective(left(columns), right(columns))
        if isinstance(node, exp.Not):
            operand = self.compile_condition(node.this)
            return lambda columns: pc.invert(operand(columns))
        if isinstance(node, exp.Is) and isinstance(node.expression, exp.Null):
            name = self._add_column(node.this)
            test = pc.is_valid if node.args.get("negate") else pc.is_null
            return lambda columns: test(columns[name])
        if isinstance(node, exp.Between):
            low, high = (node.this >= node.args["low"]), (node.this <= node.args["high"])
            return self.compile_condition(exp.And(this=low, expression=high))
        if isinstance(node, exp.In) and node.expressions:
            name = self._add_column(node.this)
            values = pa.array([self._convert_literal(each, name) for each in node.expressions])
            return lambda columns: pc.if_else(
                columns[name].is_valid(), pc.is_in(columns[name], values), None
            )
        if comparison := COMPARISONS.get(type(node)):
            name = self._add_column(node.this)
            value = self._convert_literal(node.expression, name)
            return lambda columns: comparison(columns[name], value)
        raise ValueError(f"{node.sql()} is not supported: {SYNTAX}")

    def _add_column(self, node: exp.Expr) -> str:
        if not isinstance(node, exp.Column):
            raise ValueError(f"{node.sql()} is not a column: {SYNTAX}")
        if (name := ".".join(part.name for part in node.parts)) not in self._schema.names:
            hint = suggest_name(name, self._schema.names).removesuffix(".")
            raise ValueError(f"the table has no column {name!r}. {hint}")
        self.column_types[name] = self._schema.field(name).type
        return name

    def _convert_literal(self, node: exp.Expr, name: str) -> pa.Scalar:
        if not (node.is_number or node.is_string or isinstance(node, exp.Boolean)):
            raise ValueError(
                f"{node.sql()} is not a number, a boolean or a string in single quotes"
            )
        data_type = self.column_types[name]
        try:
            return pa.scalar(node.name if node.is_string else node.sql()).cast(data_type)
        except pa.ArrowException as error:
            raise ValueError(
                f"{node.sql()} is not a value of column {name!r}, of type {data_type}: {error}"
            ) from None


def parse_filter(text: str) -> exp.Expr:
    try:
        return sqlglot.parse_one(text, into=exp.Condition)
    except sqlglot.errors.SqlglotError:
        raise ValueError(f"it is not a SQL condition: {SYNTAX}") from None


def remove_nested_conditions(text: str | None) -> str | None:
    """Return a condition without struct fields that holds for all rows that match `text`."""
    if text is None:
        return None
    node = parse_filter(text).unnest()
    terms = node.flatten() if isinstance(node, exp.And) else [node]
    kept = [term for term in terms if not any(each.table for each in term.find_all(exp.Column))]
    return " AND ".join(f"({term.sql()})" for term in kept) or None


def compile_filter(text: str | None, schema: pa.Schema) -> RowFilter | None:
    if text is None:
        return None
    compiler = FilterCompiler(schema)
    try:
        return RowFilter(compiler.column_types, compiler.compile_condition(parse_filter(text)))
    except ValueError as error:
        raise InvalidJobError(f"Invalid filter {text!r}: {error}".rstrip(".") + ".") from None
