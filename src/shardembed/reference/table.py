"""An embedding table of the reference. It allocates only the rows that were looked up."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.export_format.rows import RowChunk
from shardembed.numerics.rows import initialize_rows
from shardembed.reference.kernels import EMPTY, assign_slots


class SparseTable:
    """Slot `i` of `weights` and `state` stores the row `row_ids[i]`, for `i < slot_count`."""

    def __init__(self, table_index: int, layout: TableLayout) -> None:
        self.table_index = table_index
        self.layout = layout
        self.slot_count = 0
        self.row_ids = np.empty(0, np.int64)
        self.weights = np.empty((0, layout.width), np.float32)
        self.state = np.empty((0, layout.get_state_width(layout.width)), np.float32)
        self._reserve_rows(1)

    def find_slots(self, row_ids: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the slot of each row. New rows get seeded values, and may move the arrays."""
        required_count = min(self.slot_count + len(row_ids), self.layout.row_count)
        if required_count > len(self.row_ids):
            self._reserve_rows(min(2 * required_count, self.layout.row_count))
        slots = np.empty(len(row_ids), np.int64)
        start = self.slot_count
        self.slot_count = assign_slots(self._buckets, self.row_ids, start, row_ids, slots)
        if self.slot_count > start:
            created = slice(start, self.slot_count)
            initialize_rows(self.layout, self.row_ids[created], 0, self.weights[created])
        return slots

    def get_addresses(self, slots: NDArray[np.int64]) -> NDArray[np.int64]:
        return self.weights.ctypes.data + slots * (4 * self.layout.width)

    def read_rows(self, row_ids: NDArray[np.int64]) -> NDArray[np.float32]:
        row_ids = np.ascontiguousarray(row_ids, np.int64)
        if ((row_ids < 0) | (row_ids >= self.layout.row_count)).any():
            raise IndexError(f"row_ids must be in [0, {self.layout.row_count})")
        slots = self.find_slots(row_ids)
        return self.weights[slots]

    def write_chunk(self, chunk: RowChunk) -> None:
        slots = self.find_slots(chunk.row_ids)
        self.weights[slots], self.state[slots] = chunk.weights, chunk.state

    def reset_rows(self, row_ids: NDArray[np.int64]) -> None:
        """Restore the seeded values and zero optimizer state."""
        slots = self.find_slots(row_ids)
        weights = np.empty((len(slots), self.layout.width), np.float32)
        initialize_rows(self.layout, row_ids, 0, weights)
        self.weights[slots], self.state[slots] = weights, 0

    def get_chunk(self) -> RowChunk:
        """Return views of all allocated rows."""
        used = slice(self.slot_count)
        return RowChunk(
            self.table_index, 0, self.row_ids[used], self.weights[used], self.state[used]
        )

    def _reserve_rows(self, capacity: int) -> None:
        """Move the rows to larger arrays. Unused slots occupy no physical memory."""
        _, _, row_ids, weights, state = self.get_chunk()
        self.row_ids = np.empty(capacity, np.int64)
        self.weights = np.empty((capacity, weights.shape[1]), np.float32)
        self.state = np.zeros((capacity, state.shape[1]), np.float32)
        self.weights[: self.slot_count], self.state[: self.slot_count] = weights, state
        self.sum_indices = np.full(capacity, EMPTY, np.int32)
        self._buckets = np.full((1 << (capacity * 3 // 2).bit_length(), 2), EMPTY, np.int64)
        assign_slots(self._buckets, self.row_ids, 0, row_ids, np.empty_like(row_ids))
