"""The types through which table rows enter and leave an export."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.numerics.rows import initialize_rows, permute_rows

Rows = NDArray[np.float32]


class Region(Protocol):
    """A rectangle of a table, such as `storage.plan.Shard`.

    Row `r` has the position `r * row_multiplier % row_count`.
    """

    @property
    def table_index(self) -> int: ...
    @property
    def position_start(self) -> int: ...
    @property
    def position_stop(self) -> int: ...
    @property
    def column_start(self) -> int: ...
    @property
    def column_stop(self) -> int: ...
    @property
    def row_multiplier(self) -> int: ...


class TableRegion(NamedTuple):
    """A `Region` for callers that have no plan."""

    table_index: int
    position_start: int
    position_stop: int
    column_start: int
    column_stop: int
    row_multiplier: int = 1


class RowChunk(NamedTuple):
    """Distinct rows of one table, in any order. The arrays are C-contiguous."""

    table_index: int
    column_start: int
    row_ids: NDArray[np.int64]
    weights: Rows  # [len(row_ids), column_count]
    state: Rows  # [len(row_ids), layout.get_state_width(column_count)]


class RowSource(NamedTuple):
    """The contents of a region.

    `read_range(start, stop)` returns the weights and the optimizer state of the positions
    `[region.position_start + start, region.position_start + stop)`. Several threads call it at
    once, each for a few megabytes.
    """

    region: Region
    read_range: Callable[[int, int], tuple[Rows, Rows]]


def get_table_region(table_index: int, layout: TableLayout) -> TableRegion:
    """Return the whole table, in the order of its row IDs."""
    return TableRegion(table_index, 0, layout.row_count, 0, layout.width)


def select_rows(
    region: Region, layout: TableLayout, row_ids: NDArray[np.int64]
) -> NDArray[np.bool_]:
    """Return which of `row_ids` are in `region`. A negative one is in none."""
    positions = permute_rows(row_ids, region.row_multiplier, layout.row_count)
    return (
        (positions >= region.position_start) & (positions < region.position_stop) & (row_ids >= 0)
    )


def list_region_rows(region: Region, layout: TableLayout) -> NDArray[np.int64]:
    positions = np.arange(region.position_start, region.position_stop)
    return permute_rows(
        positions, pow(region.row_multiplier, -1, layout.row_count), layout.row_count
    )


def build_array_source(region: Region, weights: Rows, state: Rows) -> RowSource:
    """Return a source that reads from arrays with one row per position, without a copy."""
    return RowSource(region, lambda start, stop: (weights[start:stop], state[start:stop]))


def build_sparse_source(layout: TableLayout, chunk: RowChunk) -> RowSource:
    """Return a source for a whole table whose rows outside `chunk` have their seeded values."""
    order = np.argsort(chunk.row_ids)
    sorted_ids = chunk.row_ids[order]

    def read_range(start: int, stop: int) -> tuple[Rows, Rows]:
        weights = np.empty((stop - start, layout.width), np.float32)
        state = np.zeros((stop - start, layout.get_state_width(layout.width)), np.float32)
        initialize_rows(layout, np.arange(start, stop), 0, weights)
        stored = order[slice(*np.searchsorted(sorted_ids, [start, stop]))]
        weights[chunk.row_ids[stored] - start] = chunk.weights[stored]
        state[chunk.row_ids[stored] - start] = chunk.state[stored]
        return weights, state

    return RowSource(get_table_region(chunk.table_index, layout), read_range)
