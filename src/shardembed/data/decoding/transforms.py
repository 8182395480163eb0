"""Computes the columns of `[[data.transforms]]`, in training, evaluation and serving alike."""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from shardembed.config.job import MAX_BAG_LENGTH, Job, TableConfig
from shardembed.config.transform_uses import CROSS_TABLE, find_transform_uses, has_id_input
from shardembed.config.transforms import Transform, resolve_transforms
from shardembed.data.decoding import columns
from shardembed.data.decoding.columns import InvalidValueError
from shardembed.data.decoding.ids import convert_ids, has_current_notations
from shardembed.data.decoding.list_text import split_text
from shardembed.data.decoding.null_cells import (
    find_valid_cells,
    list_group_sources,
    replace_null_markers,
)
from shardembed.data.kernels.keys import apply_signed_log1p
from shardembed.data.kernels.transforms import combine_keys, find_buckets
from shardembed.errors import InvalidJobError

# Of the crosses of lists in one batch. A pair takes about 50 bytes until `max_length` applies.
MAX_PAIR_COUNT = 2**21

RowFlags = dict[str, NDArray[np.bool_]]  # By column.


class TransformError(Exception):
    def __init__(self, column_name: str, error: InvalidValueError) -> None:
        super().__init__(str(error))
        self.column_name, self.index = column_name, error.index


class Cells(NamedTuple):
    """The values of a column, or the elements of its lists."""

    values: NDArray
    is_null: NDArray[np.bool_]
    lengths: NDArray[np.int64] | None = None  # None for a column of scalars.
    unfilled: "Cells | None" = None  # The cells before `fill_nulls`.

    def get_lengths(self) -> NDArray[np.int64]:
        return np.ones(len(self.values), np.int64) if self.lengths is None else self.lengths

    def fill_nulls(self, default: np.generic, keeps_lengths: bool) -> "Cells":
        """Without `keeps_lengths`, an empty list gets one element: in text it equals a null."""
        values, lengths = np.where(self.is_null, default, self.values), self.lengths
        if lengths is not None and not keeps_lengths:
            values = np.insert(values, np.cumsum(lengths)[lengths == 0], default)
            lengths = np.maximum(lengths, 1)
        return Cells(values, np.zeros(len(values), bool), lengths, self)

    def find_defaulted_rows(self) -> NDArray[np.bool_]:
        """Return which rows have elements, all of which `fill_nulls` has supplied."""
        assert self.unfilled
        if (lengths := self.unfilled.lengths) is None:
            return self.unfilled.is_null
        null_counts, stops = np.append(0, np.cumsum(self.unfilled.is_null)), np.cumsum(lengths)
        is_null = null_counts[stops] - null_counts[stops - lengths] == lengths
        return is_null & (self.get_lengths() > 0)

    def convert_to_lists(self) -> "Cells":
        """A scalar is a list of one element, and a null scalar is an empty list."""
        if self.lengths is not None:
            return self
        is_valid = ~self.is_null
        return Cells(self.values[is_valid], self.is_null[is_valid], is_valid.astype(np.int64))

    def insert_nulls(self, is_selected: NDArray[np.bool_]) -> "Cells":
        """Give each selected list, which must be empty, one null element."""
        lengths = self.get_lengths()
        indices = np.cumsum(lengths)[is_selected]
        values, is_null = np.insert(self.values, indices, 0), np.insert(self.is_null, indices, True)
        if values.dtype.kind == "f":
            values[is_null] = np.nan
        return Cells(values, is_null, lengths + is_selected)

    def convert_to_scalars(self) -> pa.Array:
        """Text is split into lists. One of a single null becomes a null, as in typed input."""
        if self.lengths is None or (self.lengths == 1).all():
            return self._replace(lengths=None).convert_to_arrow()
        is_null_cell = self.lengths == 1
        is_null_cell[is_null_cell] = self.is_null[np.cumsum(self.lengths)[is_null_cell] - 1]
        return pc.if_else(pa.array(is_null_cell), None, self.convert_to_arrow())

    def convert_to_arrow(self) -> pa.Array:
        values = pa.array(self.values, mask=self.is_null if self.is_null.any() else None)
        if self.lengths is None:
            return values
        return pa.LargeListArray.from_arrays(np.append(0, np.cumsum(self.lengths)), values)


def split_lists(values: pa.Array) -> tuple[pa.Array, NDArray[np.int64] | None]:
    if not columns.is_any_list(values.type):
        return values, None
    return values.flatten(), pc.list_value_length(values).fill_null(0).to_numpy().astype(np.int64)


def read_numbers(values: pa.Array) -> Cells:
    """Values are rounded to float32, so a Python float in a request equals a stored one."""
    if not columns.is_native_number(columns.get_element_type(values.type)):
        values = columns.convert_elements(values, columns.convert_numbers)
    elements, lengths = split_lists(values)
    with np.errstate(over="ignore"):
        numbers = elements.to_numpy(zero_copy_only=False).astype(np.float32)
    return Cells(numbers, np.isnan(numbers), lengths)


def read_keys(values: pa.Array, convert: Callable[[pa.Array], pa.Array]) -> Cells:
    elements, lengths = split_lists(columns.convert_elements(values, convert))
    if not elements.null_count:
        return Cells(elements.to_numpy().astype(np.int64), np.zeros(len(elements), bool), lengths)
    is_null = elements.is_null().to_numpy(zero_copy_only=False)
    return Cells(elements.fill_null(0).to_numpy().astype(np.int64), is_null, lengths)


class CrossSizeError(Exception):
    """The crosses of several rows have more than MAX_PAIR_COUNT pairs. Decode fewer at once."""


def cross_cells(left: Cells, right: Cells, max_pair_count: int) -> Cells:
    """Pair each element of `left` with each of `right`. A pair with a null is null."""
    if left.lengths is None and right.lengths is None:
        return Cells(combine_keys(left.values, right.values), left.is_null | right.is_null)
    left_lengths, right_lengths = left.get_lengths(), right.get_lengths()
    lengths = left_lengths * right_lengths
    if len(too_long := np.flatnonzero(lengths > MAX_BAG_LENGTH)):
        problem = f"the cross has {lengths[too_long[0]]} IDs, above the limit of {MAX_BAG_LENGTH}"
        raise InvalidValueError(int(too_long[0]), problem)
    if len(lengths) > 1 and lengths.sum() > max_pair_count:
        raise CrossSizeError
    rows = np.repeat(np.arange(len(lengths)), lengths)
    pair_indices = np.arange(len(rows)) - (np.cumsum(lengths) - lengths)[rows]
    left_indices, right_indices = np.divmod(pair_indices, right_lengths[rows])
    left_indices += (np.cumsum(left_lengths) - left_lengths)[rows]
    right_indices += (np.cumsum(right_lengths) - right_lengths)[rows]
    keys = combine_keys(left.values[left_indices], right.values[right_indices])
    return Cells(keys, left.is_null[left_indices] | right.is_null[right_indices], lengths)


def transform_numbers(transform: Transform, cells: Cells, keeps_lengths: bool) -> Cells:
    with np.errstate(over="ignore"):
        if transform.default is not None:
            cells = cells.fill_nulls(np.float32(transform.default), keeps_lengths)
        values = cells.values
        if transform.normalizer == "signed_log1p":
            logarithms = np.where(is_finite := np.isfinite(values), values, np.float32(0))
            apply_signed_log1p(logarithms)
            values = np.where(is_finite, logarithms, values)
        if (transform.mean, transform.std) != (0, 1):
            values = (values - np.float32(transform.mean)) / np.float32(transform.std)
    if transform.boundaries:
        values = find_buckets(values, np.array(transform.boundaries, np.float32))
    return cells._replace(values=values)


def find_list_flags(job: Job) -> dict[str, dict[str, bool]]:
    """Return whether each input is a list, for each transform of the columns that crosses need."""
    data = job.data
    if data.list_columns is None or not data.has_current_cell_rules:
        return {}
    sources = (each for group in data.sequences for each in list_group_sources(job, group))
    list_names = {*data.list_columns, *(each.name for each in sources if each.has_group_length)}
    cross_names = [each.name for each in data.transforms if each.cross]
    is_list = {x: x in list_names for x in resolve_transforms(data.transforms, cross_names)[1]}
    flags = {}
    for transform in data.transforms:
        if is_list.keys() >= set(transform.input_names):
            flags[transform.name] = {name: is_list[name] for name in transform.input_names}
            is_list[transform.name] = any(flags[transform.name].values())
        else:
            is_list.pop(transform.name, None)
    return flags


class ColumnTransformer:
    def __init__(self, job: Job, has_labels: bool) -> None:
        self._data, names = job.data, job.get_model_column_names(has_labels)
        self.transforms = resolve_transforms(job.data.transforms, names)[0]
        result_names = [each.name for each in self.transforms]
        self.source_names = resolve_transforms(self.transforms, result_names)[1]
        self._uses = find_transform_uses(job) if self.transforms else {}
        self._default_keys = {
            each.name: self._convert_default(each, self._uses[each.name].tables[0])
            for each in self.transforms
            if each.default is not None and has_id_input(each, self._uses[each.name])
        }
        self._list_flags = find_list_flags(job) if self.transforms else {}

    def transform_batch(
        self, batch: pa.RecordBatch, defaulted_rows: RowFlags | None = None
    ) -> pa.RecordBatch:
        """Return `batch` with the results, which replace the columns of the same name.

        `defaulted_rows` receives the rows in which a default has supplied a result or its input.
        """
        results: dict[str, pa.Array] = {}
        max_count = MAX_PAIR_COUNT
        for transform in self.transforms:
            cells = None
            list_flags = self._list_flags.get(transform.name, {})
            for name in transform.input_names:
                try:
                    values = results[name] if name in results else batch[name]
                    next_cells = self._read_input(transform, values, list_flags.get(name))
                    cells = (
                        next_cells if cells is None else cross_cells(cells, next_cells, max_count)
                    )
                except InvalidValueError as error:
                    raise TransformError(name, error) from None
            assert cells is not None
            if defaulted_rows is not None:
                flags = [defaulted_rows[x] for x in transform.input_names if x in defaulted_rows]
                if flags := flags + ([cells.find_defaulted_rows()] if cells.unfilled else []):
                    defaulted_rows[transform.name] = np.logical_or.reduce(flags)
            if transform.cross and cells.lengths is not None:
                max_count -= len(cells.values)
            is_scalar = list_flags and not any(list_flags.values())
            results[transform.name] = (
                cells.convert_to_scalars() if is_scalar else cells.convert_to_arrow()
            )
        kept = [index for index, name in enumerate(batch.schema.names) if name not in results]
        batch = batch.select(kept) if len(kept) < batch.num_columns else batch
        return pa.record_batch([*batch.columns, *results.values()], [*batch.schema.names, *results])

    def _convert_ids(self, values: pa.Array, table: TableConfig) -> pa.Array:
        data = self._data
        return convert_ids(values, table, bool(data.na_is_null), has_current_notations(data))

    def _convert_default(self, transform: Transform, table: TableConfig) -> np.int64:
        try:
            key = self._convert_ids(pa.array([str(transform.default)]), table)[0].as_py()
        except InvalidValueError as error:
            raise InvalidJobError(f"data.transforms.{transform.name}.default: {error}.") from None
        if key is None:
            raise InvalidJobError(
                f"data.transforms.{transform.name}.default = {transform.default!r} means null."
            )
        return np.int64(key)

    def _read_input(self, transform: Transform, values: pa.Array, is_list: bool | None) -> Cells:
        """`is_list` says what a null cell is. With None, the type of `values` does."""
        use, data = self._uses[transform.name], self._data
        is_id = has_id_input(transform, use)
        element_type = columns.get_element_type(values.type)
        if not (columns.is_id_type(element_type) if is_id else columns.is_numeric(element_type)):
            expected = "IDs" if is_id else "numbers"
            raise InvalidValueError(-1, f"has type {values.type}, but must hold {expected}")
        table = (CROSS_TABLE if transform.cross else use.tables[0]) if is_id else None
        if not use.scalar_users:
            values = replace_null_markers(data, table, values) if is_list else values
            values = split_text(values, data.list_separator, has_current_notations(data), True)
        elif columns.is_any_list(values.type):
            raise InvalidValueError(-1, f"has lists, but {use.scalar_users[0]} needs one number")
        if table is None:
            cells = read_numbers(values)
        else:
            cells = read_keys(values, partial(self._convert_ids, table=table))
        if is_list and not use.scalar_users:
            cells = cells.convert_to_lists()
        elif is_list is False and cells.lengths is not None and values.null_count:
            cells = cells.insert_nulls(~find_valid_cells(values))
        keeps_lengths = bool(use.sequence_groups)
        if not is_id:
            return transform_numbers(transform, cells, keeps_lengths)
        if transform.cross:
            return cells
        return cells.fill_nulls(self._default_keys[transform.name], keeps_lengths)
