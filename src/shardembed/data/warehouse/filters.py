"""The `filter` of a table: a SQL condition that compares columns with literals.

It is parsed and typed only here, so both formats agree on its syntax, literals and nulls. The
libraries get a condition that is derived from the result, and use it only to skip files.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple, TypeVar

import pyarrow as pa
import pyarrow.compute as pc
import sqlglot
from sqlglot import exp

from shardembed.config.suggestions import suggest_name
from shardembed.data.decoding.columns import is_any_string
from shardembed.data.decoding.nested import append_struct_fields, create_empty_record_batch
from shardembed.errors import InvalidJobError

OPERATORS: dict[type, str] = {
    exp.EQ: "=",
    exp.NEQ: "!=",
    exp.LT: "<",
    exp.LTE: "<=",
    exp.GT: ">",
    exp.GTE: ">=",
}
COMPARISONS = {
    "=": pc.equal,
    "!=": pc.not_equal,
    "<": pc.less,
    "<=": pc.less_equal,
    ">": pc.greater,
    ">=": pc.greater_equal,
}
NEGATIONS = {"=": "!=", "<": ">=", "<=": ">", "IN": "NOT IN", "IS NULL": "IS NOT NULL"}
NEGATIONS |= {negation: operator for operator, negation in NEGATIONS.items()}
SYNTAX = (
    "compare a column with literals by =, !=, <, <=, >, >=, IN, BETWEEN or IS NULL, and combine "
    "those with AND, OR and NOT"
)

T = TypeVar("T")


class Predicate(NamedTuple):
    column_name: str
    operator: str  # A key of COMPARISONS, "IN" or "IS NULL".
    values: pa.Array  # The literals, in the column's type.
    is_negated: bool

    def evaluate_rows(self, columns: Mapping[str, pa.Array]) -> pa.Array:
        column = columns[self.column_name].cast(self.values.type)
        if self.operator == "IS NULL":
            result = column.is_null()
        elif self.operator == "IN":
            values = self.values
            if pa.types.is_floating(values.type):  # `is_in` compares bits, but -0.0 equals 0.0.
                column, values = (pc.add(x, pa.scalar(0, x.type)) for x in (column, values))
            result = pc.if_else(column.is_valid(), pc.is_in(column, values), None)
        else:
            result = COMPARISONS[self.operator](column, self.values[0])
        return pc.invert(result) if self.is_negated else result

    @property
    def effective_operator(self) -> str:
        """A key of NEGATIONS. It is equivalent only with `has_ordered_type`."""
        return NEGATIONS[self.operator] if self.is_negated else self.operator

    @property
    def has_ordered_type(self) -> bool:
        """Whether the bounds of a file cover all its values. Those of floats omit NaN."""
        tests = (pa.types.is_integer, pa.types.is_decimal, pa.types.is_boolean, pa.types.is_date)
        data_type = self.values.type
        if pa.types.is_timestamp(data_type):
            return bool(data_type.unit == "us")
        return is_any_string(data_type) or any(test(data_type) for test in tests)


class Junction(NamedTuple):
    operator: str  # "AND" or "OR".
    left: "Condition"
    right: "Condition"

    def evaluate_rows(self, columns: Mapping[str, pa.Array]) -> pa.Array:
        combine = pc.and_kleene if self.operator == "AND" else pc.or_kleene
        return combine(self.left.evaluate_rows(columns), self.right.evaluate_rows(columns))


Condition = Predicate | Junction


class RowFilter(NamedTuple):
    column_types: dict[str, pa.DataType]
    condition: Condition

    def select_rows(self, columns: Mapping[str, pa.Array]) -> pa.Array:
        """As in SQL, a row whose condition is null is not selected."""
        return self.condition.evaluate_rows(columns).fill_null(False)


def convert_for_pruning(
    condition: Condition,
    convert_predicate: Callable[[Predicate], T | None],
    join_terms: Callable[[str, T, T], T],
) -> T | None:
    """Return a term that holds for all rows that match. None holds for all files."""
    if isinstance(condition, Predicate):
        return convert_predicate(condition)
    left = convert_for_pruning(condition.left, convert_predicate, join_terms)
    right = convert_for_pruning(condition.right, convert_predicate, join_terms)
    if left is not None and right is not None:
        return join_terms(condition.operator, left, right)
    if condition.operator == "OR":
        return None
    return right if left is None else left


class FilterCompiler:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = append_struct_fields(create_empty_record_batch(schema)).schema
        self.column_types: dict[str, pa.DataType] = {}

    def compile_condition(self, node: exp.Expr, is_negated: bool = False) -> Condition:
        """De Morgan's laws, which also hold with nulls, move each NOT to a predicate."""
        node = node.unnest()
        if isinstance(node, exp.And | exp.Or):
            return Junction(
                "AND" if isinstance(node, exp.And) != is_negated else "OR",
                self.compile_condition(node.this, is_negated),
                self.compile_condition(node.expression, is_negated),
            )
        if isinstance(node, exp.Not):
            return self.compile_condition(node.this, not is_negated)
        if isinstance(node, exp.Between) and not node.args.get("symmetric"):
            low, high = (node.this >= node.args["low"]), (node.this <= node.args["high"])
            return self.compile_condition(exp.And(this=low, expression=high), is_negated)
        if isinstance(node, exp.Is) and isinstance(node.expression, exp.Null):
            operator, literals = "IS NULL", []
            is_negated ^= bool(node.args.get("negate"))
        elif isinstance(node, exp.In) and node.expressions:
            operator, literals = "IN", node.expressions
        elif type(node) in OPERATORS:
            operator, literals = OPERATORS[type(node)], [node.expression]
        else:
            raise ValueError(f"{node.sql()} is not supported: {SYNTAX}")
        name = self._add_column(node.this)
        values = [self._convert_literal(each, name) for each in literals]
        return Predicate(name, operator, pa.array(values, self.column_types[name]), is_negated)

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
        if is_any_string(data_type) and not node.is_string:  # SQL engines compare numbers.
            raise ValueError(
                f"column {name!r} holds strings, which are compared as text: write '{node.sql()}'"
            )
        try:
            return pa.scalar(node.name if node.is_string else node.sql()).cast(data_type)
        except pa.ArrowException as error:
            reason = str(error)
            if pa.types.is_timestamp(data_type):
                offset, suffix = ("with", "Z") if data_type.tz else ("without", "")
                reason = f"write a time {offset} an offset, as in '2027-01-08T00:00:00{suffix}'"
            raise ValueError(
                f"{node.sql()} is not a value of column {name!r}, of type {data_type}: {reason}"
            ) from None


def parse_filter(text: str) -> exp.Expr:
    try:
        return sqlglot.parse_one(text, into=exp.Condition)
    except sqlglot.errors.SqlglotError:
        raise ValueError(f"it is not a SQL condition: {SYNTAX}") from None


def compile_filter(text: str | None, schema: pa.Schema) -> RowFilter | None:
    if text is None:
        return None
    compiler = FilterCompiler(schema)
    try:
        return RowFilter(compiler.column_types, compiler.compile_condition(parse_filter(text)))
    except ValueError as error:
        raise InvalidJobError(f"Invalid filter {text!r}: {error}".rstrip(".") + ".") from None
