"""The input and the output of `predict`, for loaded models and serving exports alike."""

import contextlib
import datetime
import decimal
import functools
import itertools
import math
import re
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from types import NoneType
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.config.job import Job, TableConfig
from shardembed.config.transform_uses import CROSS_TABLE
from shardembed.data.batch import SampleBatch
from shardembed.data.decoding import columns
from shardembed.data.decoding.decode import SampleDecoder, check_columns
from shardembed.data.decoding.ids import convert_ids, has_current_notations
from shardembed.data.decoding.list_text import split_text
from shardembed.data.decoding.nested import get_vector_name
from shardembed.data.decoding.null_cells import list_group_sources, replace_null_markers
from shardembed.errors import InvalidInputError
from shardembed.export.inference.field_names import check_field_names

# The rows that are decoded or copied at once, which bounds the memory used besides the result.
CHUNK_ROW_COUNT = 8192
CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, ValueError)
LIST_TYPES = (list, tuple, set, np.ndarray)
PLAIN_TYPES: dict[frozenset[type], pa.DataType] = {
    frozenset(): pa.null(),
    frozenset([int]): pa.int64(),
    frozenset([float]): pa.float64(),
    frozenset([str]): pa.string(),
}
# As `iterate_value_types` yields them.
INTEGER_TYPES = {int, *(np.dtype(code).str for code in np.typecodes["AllInteger"])}
FLOAT_TYPES = {float, *(np.dtype(code).str for code in np.typecodes["Float"])}
# Arrow converts a subclass like its base class. A datetime is also a date, so it comes first.
BASE_TYPES = (str, bytes, dict, datetime.datetime, datetime.date, decimal.Decimal)
HASHED_TABLE = TableConfig(name="ids", num_embeddings=1, embedding_dim=1, hash=True)

Splitter = Callable[[pa.Array], pa.Array]


@dataclass
class ColumnRules:
    """How to convert the Python values of a column or a struct field that the job reads."""

    name: str = ""
    split: Splitter | None = None
    # Set if a null marker is a null list, where that differs from a list of one null.
    replace_markers: Callable[[pa.Array], pa.Array] | None = None
    fields: dict[str, "ColumnRules"] = field(default_factory=dict)

    @functools.cached_property
    def element_rules(self) -> "ColumnRules":
        """In a list of structs, each value of a field is one element, and is not split."""
        return ColumnRules(self.name, fields={x: y.element_rules for x, y in self.fields.items()})


class RequestDecoder:
    """Keeps its analysis of the last schema, which is slower than a few rows. Not thread-safe."""

    def __init__(self, job: Job) -> None:
        self._decoder = SampleDecoder(job, has_labels=False, skips_unseen_ids=True)
        split: Splitter | None = None
        sequence_splitters: dict[str | None, Splitter] = {}
        if separator := job.data.list_separator:
            split = functools.partial(
                split_text, separator=separator, reads_objects=has_current_notations(job.data)
            )
            sequences = filter(job.has_mask, job.features)
            names = [name for each in sequences for name in (each.name, each.weight_column)]
            sequence_splitters = dict.fromkeys(
                [*names, *job.data.dense_sequence_names, *self._decoder.text_names],
                functools.partial(split, keeps_indices=True),
            )
        marker_tables: dict[str, TableConfig | None] = dict.fromkeys(
            (job.data.list_columns or ()) if job.data.has_current_cell_rules else (), CROSS_TABLE
        )
        for group in job.data.sequences:
            marker_tables |= {x.name: x.table for x in list_group_sources(job, group)}
        # The job's columns, and the structs and vectors that may contain them.
        source_names = {
            name[: match.start()]
            for name in job.get_column_names(has_labels=False)
            for match in re.finditer(r"[.\[]|$", name)
        }
        self._rules = {x: ColumnRules(x, sequence_splitters.get(x, split)) for x in source_names}
        for name, rules in self._rules.items():
            if name in marker_tables:
                table = marker_tables[name]
                rules.replace_markers = functools.partial(replace_null_markers, job.data, table)
            if "." in name and get_vector_name(name) == name:
                parent_name, _, key = name.rpartition(".")
                self._rules[parent_name].fields[key] = rules

    @property
    def unseen_id_count(self) -> int:
        return self._decoder.unseen_id_count

    def decode_request(self, request: Any) -> Iterator[SampleBatch]:
        """Yield at least one batch. `request` maps names to columns, or converts to a table."""
        table = self._convert_request(request)
        for start in range(0, max(1, table.num_rows), CHUNK_ROW_COUNT):
            # With 600 columns, even a slice that copies no value takes milliseconds.
            rows = table.slice(start, CHUNK_ROW_COUNT) if len(table) > CHUNK_ROW_COUNT else table
            yield self._decoder.decode_table(rows, first_row=start)

    def _convert_request(self, request: Any) -> pa.Table | pa.RecordBatch:
        if isinstance(request, pa.Table | pa.RecordBatch):
            return request
        # The Arrow stream of a Polars frame has the addresses of Python objects as their values.
        schema = getattr(request, "schema", None)
        if isinstance(schema, Mapping) and any(
            name in self._rules and str(dtype) == "Object" for name, dtype in schema.items()
        ):
            request = request.to_dict()
        # The conversion of a pandas frame would infer types, and include the unused columns.
        if not hasattr(request, "items"):
            try:
                return pa.table(request)
            except CONVERSION_ERRORS as error:
                raise InvalidInputError(f"The input is not a table: {error}") from None
        items = list_columns(request)
        names = [name for name, _ in items]
        check_columns(list(self._rules.keys() & names), names, "The input")
        arrays = {
            name: convert_column(name, values, self._rules[name])
            for name, values in items
            if name in self._rules
        }
        row_count = len(next(iter(arrays.values()), ()))
        for name, values in arrays.items():
            if len(values) != row_count:
                raise InvalidInputError(
                    f"The input's columns have different lengths: {name!r} has {len(values)} "
                    f"values, and {next(iter(arrays))!r} has {row_count}."
                )
        # The message about a missing column suggests the name of an unused one.
        unused = pa.nulls(row_count)
        return pa.table({name: arrays.get(name, unused) for name in names})


def list_columns(request: Any) -> list[tuple[str, Any]]:
    """Return the columns of a mapping or a pandas frame, named as Parquet would store them."""
    items = [(str(name), values) for name, values in request.items()]
    index = getattr(request, "index", None)
    for level, name in enumerate(getattr(index, "names", ())):
        if index is not None and name is not None and name not in request:
            items.append((str(name), index.get_level_values(level)))
    return items


def convert_column(name: str, values: Any, rules: ColumnRules) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    try:
        if isinstance(values, str | bytes | Mapping):
            raise TypeError(f"expected a sequence of values, found {type(values).__name__}")
        if hasattr(values, "__dlpack__"):  # A tensor or a NumPy array.
            values = convert_array(values)
            if values.ndim == 2:
                elements = convert_column(name, values.reshape(-1), ColumnRules())
                offsets = np.arange(len(values) + 1) * values.shape[1]
                return pa.LargeListArray.from_arrays(offsets, elements)
        return convert_values(values, rules)
    except (*CONVERSION_ERRORS, columns.InvalidValueError) as error:
        raise InvalidInputError(f"The input, column {name!r}: {error}.") from None


def convert_array(values: Any) -> NDArray:
    """NumPy refuses a tensor that requires a gradient."""
    return np.asanyarray(values.detach() if hasattr(values, "detach") else values)


def replace_markers(values: Any, rules: ColumnRules) -> Any:
    """Replace the null markers among lists, which would each become a list of one element."""
    if rules.replace_markers is None or not isinstance(values, Collection):
        return values
    types = set(map(type, values)) if has_python_objects(values) else set()
    if not any(issubclass(each, str) for each in types) or types.isdisjoint(LIST_TYPES):
        return values
    texts = pa.array([each if isinstance(each, str) else "0" for each in values], pa.string())
    texts = rules.replace_markers(texts)
    return [each if text.is_valid else None for each, text in zip(values, texts, strict=True)]


def convert_values(values: Any, rules: ColumnRules) -> pa.Array | pa.ChunkedArray:
    """Values of several types are converted to text, which has the same meaning.

    Arrow would convert them to one type, such as -1 to a date, and can crash while it does.
    """
    values, split = replace_markers(values, rules), rules.split
    plain_type = find_plain_type(values)
    value_types = set[Any]()
    if plain_type is None and has_python_objects(values):
        if str(getattr(values, "dtype", "")) != "category":
            values = [None if is_missing(value) else replace_masked(value) for value in values]
        value_types = set(iterate_value_types(values))
    if value_types == {dict}:
        return convert_structs(list(values), rules)
    if len(value_types) > 1 and set() < value_types - INTEGER_TYPES <= FLOAT_TYPES:
        has_lists = any(isinstance(cell, LIST_TYPES) for cell in values)
        plain_type = pa.list_(pa.float64()) if has_lists else pa.float64()
    # Arrow gives all decimals one scale, which is part of the text of an ID.
    if plain_type is not None or (len(value_types) < 2 and decimal.Decimal not in value_types):
        with contextlib.suppress(*CONVERSION_ERRORS):
            return pa.array(values, plain_type, from_pandas=True if value_types else None)
    if hasattr(values, "__arrow_c_stream__") and not has_python_objects(values):
        with contextlib.suppress(*CONVERSION_ERRORS):  # Arrow rejects a sparse pandas series.
            return pa.chunked_array(values)  # Polars iterates over lists as series.
    cells = [
        np.asarray(convert_array(cell)) if hasattr(cell, "__dlpack__") else cell for cell in values
    ]
    cells = [cell[()] if isinstance(cell, np.ndarray) else cell for cell in cells]
    if not any(isinstance(cell, LIST_TYPES) for cell in cells):
        strings = list(map(format_scalar, cells))
        # With `data.list_separator`, a binary column is text too.
        return pa.array(strings, pa.string() if split else select_string_type(strings))
    lists = [format_list(cell, split) for cell in cells]
    elements = list(itertools.chain.from_iterable(filter(None, lists)))
    return pa.array(lists, pa.list_(select_string_type(elements)))


def select_string_type(values: Sequence[str | bytes | None]) -> pa.DataType:
    """Return a type in which each value keeps its key: bytes are verbatim, and text is parsed."""
    binary_values = [value for value in values if isinstance(value, bytes)]
    if not binary_values or has_type_independent_keys(binary_values):
        return pa.string()
    if has_type_independent_keys([value for value in values if isinstance(value, str)]):
        return pa.binary()
    raise TypeError(
        "some bytes would be other IDs as strings, and some strings as bytes. "
        "Give all values one type"
    )


def has_type_independent_keys(values: Sequence[str | bytes]) -> bool:
    try:
        text_keys, binary_keys = (
            convert_ids(pa.array(values, data_type), HASHED_TABLE, True, True)
            for data_type in (pa.string(), pa.binary())
        )
    except (*CONVERSION_ERRORS, columns.InvalidValueError):
        return False
    return bool(text_keys.equals(binary_keys))


def replace_masked(value: Any) -> Any:
    """Replace masked elements by None. Arrow ignores the mask of an array inside a list."""
    if isinstance(value, np.ndarray):
        if value.shape == (0,):  # Its type is that of no value.
            return []
        if not np.ma.is_masked(value):
            return np.asarray(value)
        return list(map(replace_masked, value)) if value.ndim else None
    return list(map(replace_masked, value)) if isinstance(value, list | tuple) else value


def convert_structs(cells: list[Any], rules: ColumnRules) -> pa.Array:
    """A field that a dictionary omits, as JSON does with nulls, is null."""
    if not all(isinstance(cell, dict) or is_missing(cell) for cell in cells):
        if any(isinstance(cell, dict) for cell in cells):
            raise TypeError("some values are dictionaries, and others are lists of them")
        lists = [[] if is_missing(cell) else list(cell) for cell in cells]
        elements = convert_structs(list(itertools.chain.from_iterable(lists)), rules.element_rules)
        offsets, mask = (
            np.cumsum([0, *map(len, lists)]),
            pa.array(list(map(is_missing, cells)), pa.bool_()),
        )
        return pa.LargeListArray.from_arrays(offsets, elements, mask=mask)
    cells = [cell if isinstance(cell, dict) else {} for cell in cells]
    fields = {}
    keys = dict.fromkeys(itertools.chain.from_iterable(cells))
    check_field_names(rules.name, rules.fields.keys(), keys, cells)
    for key in keys:
        values = [cell.get(key) for cell in cells]
        field_rules = rules.fields.get(str(key)) or ColumnRules()
        # An unused field may have any type. A used one that is left out is reported as missing.
        with contextlib.suppress(*CONVERSION_ERRORS):
            fields[str(key)] = convert_values(values, field_rules)
    for name in rules.fields.keys() - map(str, keys):
        fields[name] = pa.nulls(len(cells))
    if not fields:
        return pa.array([{}] * len(cells), pa.struct([]))
    return pa.StructArray.from_arrays(list(fields.values()), list(fields))


def has_python_objects(values: Any) -> bool:
    if hasattr(values, "dtype"):
        return str(values.dtype) in ("object", "Object", "category")
    return not hasattr(values, "__arrow_c_array__") and not hasattr(values, "__arrow_c_stream__")


def iterate_value_types(values: Iterable[Any]) -> Iterator[Any]:
    """Yield the type of each value that is not missing, at any depth of lists."""
    for value in values:
        if is_missing(value):
            continue
        if isinstance(value, np.ndarray | np.generic) and value.dtype.kind != "O":
            yield {"S": bytes, "U": str}.get(value.dtype.kind, value.dtype.str)
        elif isinstance(value, LIST_TYPES):
            yield from iterate_value_types(value)
        elif isinstance(value, bytearray | memoryview):
            yield bytes
        else:
            yield next((base for base in BASE_TYPES if isinstance(value, base)), type(value))


def is_missing(value: Any) -> bool:
    """pandas, which is no dependency, has its own types for missing values, and also uses NaN."""
    if isinstance(value, float | np.floating):
        return math.isnan(value)
    return value is None or type(value).__name__ in ("NAType", "NaTType")


def find_plain_type(values: Any) -> pa.DataType | None:
    """Arrow's inference takes longer than converting a short list. None leaves it to Arrow."""
    if not isinstance(values, list):
        return None
    types = frozenset(map(type, values)) - {NoneType}
    if types != {list}:
        return PLAIN_TYPES.get(types)
    elements = itertools.chain.from_iterable(filter(None, values))
    element_type = PLAIN_TYPES.get(frozenset(map(type, elements)) - {NoneType} or frozenset([int]))
    return None if element_type is None else pa.list_(element_type)


def format_list(cell: Any, split: Splitter | None) -> list[str | bytes | None] | None:
    if isinstance(cell, LIST_TYPES):
        return list(map(format_scalar, cell))
    if (text := format_scalar(cell)) is None:
        return None
    return split(pa.array([text]))[0].as_py() if split else [text]


def format_scalar(value: Any) -> str | bytes | None:
    if isinstance(value, np.datetime64) and (np.isnat(value) or value.dtype == "datetime64[D]"):
        value = value.item()
    if is_missing(value) or (isinstance(value, decimal.Decimal) and value.is_nan()):
        return None
    # As text, a narrow float that may be a rounded ID would be accepted.
    is_exact = isinstance(value, np.floating) and abs(np.spacing(value)) <= 1
    if isinstance(value, float) or is_exact:
        return str(float(value) + 0.0)  # The sum is not -0.0.
    if isinstance(value, decimal.Decimal) and value.is_finite() and value == int(value):
        value = int(value)
    if isinstance(value, int | np.integer | np.bool_):
        return str(int(value))
    if isinstance(value, bytes | bytearray | memoryview):
        return bytes(value)
    if isinstance(value, str):
        return str.__str__(value)  # `str` returns the name of a member of an Enum.
    is_date = type(value) is datetime.date
    if is_date or isinstance(value, decimal.Decimal | uuid.UUID):
        return str(value)
    raise TypeError(
        f"{columns.format_value(value)} of type {type(value).__name__} cannot be converted "
        "together with the other values. Give all values one type"
    )


def compute_predictions(
    outputs: NDArray[np.float32], label_names: Sequence[str], raw_labels: Sequence[str]
) -> NDArray[np.float32]:
    """Apply the sigmoid to each column of `outputs` that is not one of `raw_labels`."""
    probabilities = np.exp(-np.logaddexp(0, -outputs.astype(np.float64))).astype(np.float32)
    return np.where([name in raw_labels for name in label_names], outputs, probabilities)
