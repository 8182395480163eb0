"""The input and the output of `predict`, for loaded models and serving exports alike."""

import datetime
import decimal
import itertools
import math
import re
import uuid
from collections.abc import Iterator, Mapping, Sequence
from types import NoneType
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data import columns
from shardembed.data.batch import SampleBatch
from shardembed.data.decode import SampleDecoder
from shardembed.data.list_text import split_text
from shardembed.errors import InvalidInputError

# The rows that are decoded or copied at once, which bounds the memory used besides the result.
CHUNK_ROW_COUNT = 8192
CONVERSION_ERRORS = (pa.ArrowException, OverflowError, TypeError, ValueError)
LIST_TYPES = (list, tuple, np.ndarray)
PLAIN_TYPES: dict[frozenset[type], pa.DataType] = {
    frozenset(): pa.null(),
    frozenset([int]): pa.int64(),
    frozenset([float]): pa.float64(),
    frozenset([str]): pa.string(),
}


class RequestDecoder:
    """Keeps its analysis of the last schema, which is slower than a few rows. Not thread-safe."""

    def __init__(self, job: Job) -> None:
        self._decoder = SampleDecoder(job, has_labels=False, skips_unseen_ids=True)
        self._separator = job.data.list_separator
        # The job's columns, and the structs and vectors that may contain them.
        self._source_names = {
            name[: match.start()]
            for name in job.get_column_names(has_labels=False)
            for match in re.finditer(r"[.\[]|$", name)
        }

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
        if not isinstance(request, Mapping):
            try:
                return pa.table(request)
            except CONVERSION_ERRORS as error:
                if not hasattr(request, "items"):
                    raise InvalidInputError(f"The input is not a table: {error}") from None
            request = dict(request.items())  # A data frame with a column of mixed types.
        arrays = {
            name: convert_column(name, values, self._separator)
            for name, values in request.items()
            if name in self._source_names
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
        return pa.table({str(name): arrays.get(name, unused) for name in request})


def convert_column(name: str, values: Any, separator: str | None) -> pa.Array | pa.ChunkedArray:
    if isinstance(values, pa.Array | pa.ChunkedArray):
        return values
    try:
        if isinstance(values, str | bytes | Mapping):
            raise TypeError(f"expected a sequence of values, found {type(values).__name__}")
        if hasattr(values, "__dlpack__"):  # A tensor or a NumPy array.
            values = np.asanyarray(values)
            if values.ndim == 2:
                elements = convert_column(name, values.reshape(-1), None)
                offsets = np.arange(len(values) + 1) * values.shape[1]
                return pa.LargeListArray.from_arrays(offsets, elements)
        return convert_values(values, separator)
    except (*CONVERSION_ERRORS, columns.InvalidValueError) as error:
        raise InvalidInputError(f"The input, column {name!r}: {error}.") from None


def convert_values(values: Any, separator: str | None) -> pa.Array | pa.ChunkedArray:
    """Values that have no common Arrow type are converted to text, which has the same meaning."""
    try:
        array = pa.array(values, find_plain_type(values))
        # Arrow converts strings among bytes to bytes, which are decoded by other rules.
        if not columns.is_binary(columns.get_element_type(array.type)) or not has_string(values):
            return array
    except CONVERSION_ERRORS:
        pass
    cells = [np.asarray(cell) if hasattr(cell, "__dlpack__") else cell for cell in values]
    cells = [cell[()] if isinstance(cell, np.ndarray) else cell for cell in cells]
    if not any(isinstance(cell, LIST_TYPES) for cell in cells):
        return pa.array(map(format_scalar, cells), pa.string())
    return pa.array([format_list(cell, separator) for cell in cells], pa.list_(pa.string()))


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


def has_string(values: Any) -> bool:
    return any(
        has_string(value) if isinstance(value, LIST_TYPES) else isinstance(value, str)
        for value in values
    )


def format_list(cell: Any, separator: str | None) -> list[str | None] | None:
    if isinstance(cell, LIST_TYPES):
        return list(map(format_scalar, cell))
    if (text := format_scalar(cell)) is None:
        return None
    return split_text(pa.array([text]), separator)[0].as_py() if separator else [text]


def format_scalar(value: Any) -> str | None:
    if value is None or (isinstance(value, float | np.floating) and math.isnan(value)):
        return None
    if isinstance(value, int | np.integer | np.bool_):
        return str(int(value))
    if isinstance(value, bytes):
        return value.decode()
    is_date = type(value) is datetime.date
    if is_date or isinstance(value, str | float | decimal.Decimal | uuid.UUID):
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
