"""Decides whether a null cell of a sequence group is a null list or a list of one null.

Text, scalar columns and requests have one notation for both. The cell is one null element if the
longest other list of its group has one element, and otherwise has none.
See journal/design/sequence-groups.md.
"""

from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from shardembed.config.job import DataConfig, Job, SequenceGroup, TableConfig
from shardembed.config.transform_uses import CROSS_TABLE
from shardembed.data.decoding import columns
from shardembed.data.decoding.columns import is_any_list
from shardembed.data.decoding.ids import find_null_texts, has_current_notations
from shardembed.data.decoding.list_text import split_text

# Applies a conversion to the column of a name, and names the row of an invalid value.
ColumnConverter = Callable[[str, Callable[[pa.Array], pa.Array]], pa.Array]


class GroupSource(NamedTuple):
    """An input column from which a list of a group is computed."""

    name: str
    table: TableConfig | None  # By whose rules it is read. None for numbers.
    has_group_length: bool = True  # False for an input of a cross, which may be a scalar.


def list_group_sources(job: Job, group: SequenceGroup) -> list[GroupSource]:
    tables = {x.name: job.tables[x.table_index] for x in job.features if job.has_mask(x)}
    sources = [GroupSource(name, tables.get(name)) for name in group.features]
    sources += [GroupSource(name, None) for name in group.dense_features]
    for transform in reversed(job.data.transforms):
        results = [each for each in sources if each.name == transform.name]
        sources = [each for each in sources if each.name != transform.name]
        for result in results:
            table = CROSS_TABLE if transform.cross else result.table
            table = None if transform.boundaries else table
            has_group_length = result.has_group_length and not transform.cross
            sources += [GroupSource(x, table, has_group_length) for x in transform.input_names]
    return sources


class NullCellResolver:
    def __init__(self, job: Job, group: SequenceGroup) -> None:
        self._data, self._sources = job.data, list_group_sources(job, group)

    def resolve_cells(self, batch: pa.RecordBatch, convert: ColumnConverter) -> pa.RecordBatch:
        """A column that is missing or has an invalid type is left to the decoder's checks."""
        sources = [
            each
            for each in self._sources
            if batch.schema.get_field_index(each.name) >= 0
            and columns.is_id_type(columns.get_element_type(batch[each.name].type))
        ]
        cells = {
            x.name: convert(x.name, partial(replace_null_markers, self._data, x.table))
            for x in sources
        }
        names = [each.name for each in sources if each.has_group_length]
        null_names = [name for name in names if self._may_be_element(cells[name])]
        if null_names and have_same_null_lists([cells[name] for name in names]):
            null_names = []
        lists = {name: convert(name, self._split_cells) for name in names if null_names}
        max_lengths = np.zeros(batch.num_rows, np.int64)
        for name, values in lists.items():
            lengths = columns.count_list_elements(values) * find_valid_cells(cells[name])
            np.maximum(max_lengths, lengths, out=max_lengths)
        for name in dict.fromkeys(null_names):
            is_element = ~find_valid_cells(cells[name]) & (max_lengths == 1)
            # A transform's default would turn a null scalar into an element.
            if is_element.any() or not is_any_list(lists[name].type):
                cells[name] = insert_null_elements(self._split_cells(cells[name]), is_element)
        for name, values in cells.items():
            if name in null_names or not is_any_list(values.type):
                batch = batch.set_column(batch.schema.get_field_index(name), name, values)
        return batch

    def _may_be_element(self, cells: pa.Array) -> bool:
        """In a request, the type of a null depends on the other rows, so it must not matter."""
        is_eligible = self._data.has_current_cell_rules or not is_any_list(cells.type)
        return is_eligible and cells.null_count > 0

    def _split_cells(self, cells: pa.Array) -> pa.Array:
        return split_text(cells, self._data.list_separator, has_current_notations(self._data), True)


def replace_null_markers(data: DataConfig, table: TableConfig | None, cells: pa.Array) -> pa.Array:
    """Return `cells` with a null for each cell that is NaN or only a null marker of `table`."""
    if is_any_list(cells.type):
        return cells
    values = columns.unwrap_values(cells)
    if not columns.is_any_string(values.type):
        return columns.replace_nans(values) if columns.is_numeric(values.type) else cells
    if columns.is_binary(values.type) and data.list_separator is None:
        return cells
    text = columns.trim_text(raw_text := columns.convert_text(values))
    if table is None:
        is_null = pc.is_in(text, columns.NULL_MARKERS)
    else:
        is_null = find_null_texts(text, table, bool(data.na_is_null))
    if separator := data.list_separator:  # A tab alone is between two null elements.
        has_separator = pc.match_substring(raw_text, separator)
        is_null = pc.and_not(is_null, has_separator) if separator != " " else is_null
    return pc.if_else(is_null, None, raw_text)


def have_same_null_lists(arrays: list[pa.Array]) -> bool:
    """The fields of a list of structs do, so none of their nulls is beside an element."""
    if not all(is_any_list(each.type) for each in arrays):
        return False
    is_valid = arrays[0].is_valid()
    return all(each.is_valid().equals(is_valid) for each in arrays[1:])


def find_valid_cells(cells: pa.Array) -> NDArray[np.bool_]:
    return cells.is_valid().to_numpy(zero_copy_only=False)


def insert_null_elements(values: pa.Array, is_selected: NDArray[np.bool_]) -> pa.Array:
    """Return lists, with one null element in the selected cells, which must be null."""
    lengths = columns.count_list_elements(values)
    elements = values.flatten() if is_any_list(values.type) else values.drop_null()
    elements = elements.cast(columns.VIEW_REPLACEMENTS.get(elements.type, elements.type))
    is_inserted = np.repeat(is_selected, lengths + is_selected)
    indices = pa.array(np.cumsum(~is_inserted) - 1, mask=is_inserted)
    offsets = np.append(0, np.cumsum(lengths + is_selected))
    return pa.LargeListArray.from_arrays(offsets, elements.take(indices))
