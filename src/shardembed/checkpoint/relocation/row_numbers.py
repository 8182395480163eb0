"""Numbers of relocated rows that are the same under two plans."""

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.storage.slots import SlotLayout


class RowNumbering:
    """A row's number is its position plus the row counts of all earlier tables."""

    def __init__(self, layout: SlotLayout) -> None:
        self.layout = layout
        self.table_starts = np.cumsum([0, *(table.row_count for table in layout.table_layouts)])
        shards = [item.shard for item in layout.ranges]
        self._first_numbers = np.array(
            [self.table_starts[shard.table_index] + shard.position_start for shard in shards]
        )
        self._is_pool = np.array([item.is_pool for item in layout.ranges])
        order = np.argsort(self._first_numbers)
        self._shard_ranges = order[~self._is_pool[order]]
        # By index, the `row_multiplier` of each relocated table.
        self.multipliers = {
            item.shard.table_index: item.shard.row_multiplier
            for item in layout.ranges
            if not item.is_pool
        }

    def get_row_numbers(self, owner_slots: NDArray[np.int64]) -> NDArray[np.int64]:
        arrays = self.layout.arrays
        ranges = arrays.range_starts[:-1].searchsorted(owner_slots, "right") - 1
        is_invalid = (ranges < 0) | (owner_slots >= arrays.range_stops[ranges])
        if (is_invalid := is_invalid | self._is_pool[ranges]).any():
            slot = owner_slots[is_invalid][0]
            raise CorruptFileError(f"a slot map has the owner slot {slot}, which no row has")
        return owner_slots + (self._first_numbers - arrays.range_starts[:-1])[ranges]

    def get_owner_slots(self, row_numbers: NDArray[np.int64]) -> NDArray[np.int64]:
        """The rows must be of relocated tables."""
        first_numbers = self._first_numbers[self._shard_ranges]
        shifts = self.layout.arrays.range_starts[self._shard_ranges] - first_numbers
        return row_numbers + shifts[first_numbers.searchsorted(row_numbers, "right") - 1]
