"""Cuts the trained dense rows into the ranges of a host's tasks, and those into frames."""

import bisect
import collections
import itertools
import math
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.exchange.dense.frames import DENSE_FRAME
from shardembed.exchange.dense.routing import DenseBlock
from shardembed.models.layout import DenseTensor

# At about 5 bytes per value, a frame stays in a core's L2 cache until its system call.
FRAME_ROW_COUNT = 384
# Each range of a matrix reads all of the layer's stored inputs, which fewer rows would not repay.
MATRIX_ROW_UNIT, PREFERRED_MATRIX_ROW_COUNT = 48, 192
MIN_RANGE_VALUE_COUNT, MAX_RANGE_VALUE_COUNT = 2**18, 2**20
RANGES_PER_WORKER = 4


class DenseRange(NamedTuple):
    rows: range
    tensor_index: int | None = None  # If the rows are of a deferred weight gradient.


def intersect_ranges(first: range, second: range) -> range:
    return range(max(first.start, second.start), min(first.stop, second.stop))


def cut_for_frames(rows: range) -> Iterator[range]:
    count = -(-len(rows) // FRAME_ROW_COUNT)
    for part in range(count):
        yield rows[len(rows) * part // count : len(rows) * (part + 1) // count]


def get_matrix_rows(tensor: DenseTensor, rows: range) -> range:
    """Return the rows of the matrices in `tensor` that have a value in the dense `rows`."""
    start, stop = (DENSE_ROW_WIDTH * (row - tensor.row_start) for row in (rows.start, rows.stop))
    *row_counts, width = tensor.shape
    return range(start // width, min(-(-stop // width), math.prod(row_counts)))


def cut_matrix(tensor: DenseTensor, max_value_count: int) -> Iterator[range]:
    """Yield ranges of dense rows, of which most cover a multiple of MATRIX_ROW_UNIT matrix rows."""
    rows, width = range(tensor.row_start, tensor.row_stop), tensor.shape[-1]
    value_count = max(PREFERRED_MATRIX_ROW_COUNT * width, MIN_RANGE_VALUE_COUNT)
    max_unit_count = max(1, min(value_count, max_value_count) // (MATRIX_ROW_UNIT * width))
    while rows:
        covered = get_matrix_rows(tensor, rows)
        unit_count = -(-len(covered) // MATRIX_ROW_UNIT)
        range_count = -(-unit_count // max_unit_count)
        matrix_stop = covered.start + MATRIX_ROW_UNIT * -(-unit_count // range_count)
        stop = max(tensor.row_start + matrix_stop * width // DENSE_ROW_WIDTH, rows.start + 1)
        stop = rows.stop if range_count == 1 else stop
        yield range(rows.start, stop)
        rows = range(stop, rows.stop)


class DenseSchedule:
    """The `shared` ranges of the host's sums, and the `deferred` ones of `tensors`, in task order.

    Each range has rows of one or more `blocks`. For one part after the other, a host serves the
    hosts after it in turn, so that not all send to the same peer, and itself last.
    """

    def __init__(
        self,
        blocks: Sequence[DenseBlock],
        tensors: dict[int, DenseTensor],
        host_index: int,
        worker_count: int,
    ) -> None:
        self._blocks, self._host_index = sorted(blocks, key=lambda b: b.rows.start), host_index
        self._block_starts = [block.rows.start for block in self._blocks]
        value_count = DENSE_ROW_WIDTH * sum(t.row_stop - t.row_start for t in tensors.values())
        limit = min(value_count // (RANGES_PER_WORKER * worker_count), MAX_RANGE_VALUE_COUNT)
        deferred = [
            DenseRange(rows, index)
            for index, tensor in tensors.items()
            for rows in cut_matrix(tensor, limit)
        ]
        bounds = sorted(row for t in tensors.values() for row in (t.row_start, t.row_stop))
        bounds = [0, *bounds, self._blocks[-1].rows.stop if blocks else 0]
        shared = [
            DenseRange(rows)
            for gap in map(range, bounds[::2], bounds[1::2])
            for block in self._select_blocks(gap)
            for rows in cut_for_frames(intersect_ranges(gap, block.rows))
        ]
        self.shared = sorted(shared, key=self._get_position)
        self.deferred = sorted(deferred, key=self._get_position)

    def list_shared_task_starts(self) -> NDArray[np.int64]:
        """Return the first of `shared` in each task, and then their count. Each is one frame."""
        row_stops = np.cumsum([len(item.rows) for item in self.shared], dtype=np.int64)
        is_last = np.diff((row_stops - 1) // FRAME_ROW_COUNT, append=-1) != 0
        return np.append(0, np.flatnonzero(is_last) + 1)

    def list_frames(self) -> tuple[NDArray[Any], list[int]]:
        """Return the DENSE_FRAME of all ranges, and the bounds of those of each deferred one."""
        records, bounds, counts = [], [0], collections.Counter[tuple[int, int]]()
        for item in itertools.chain(self.shared, self.deferred):
            for _, block_rows, hop, first_item, part in self._select_blocks(item.rows):
                for rows in cut_for_frames(intersect_ranges(item.rows, block_rows)):
                    position, index = first_item + rows.start - block_rows.start, counts[hop, part]
                    records.append((rows.start, rows.stop, hop, part, position, index, 0))
                    counts[hop, part] += 1
            bounds.append(len(records))
        frames = np.array(records, DENSE_FRAME)
        frames["count"] = [counts[key] for key in frames[["destination", "part"]].tolist()]
        return frames, bounds[len(self.shared) :]

    def _select_blocks(self, rows: range) -> list[DenseBlock]:
        start = bisect.bisect_right(self._block_starts, rows.start) - 1
        return self._blocks[start : bisect.bisect_left(self._block_starts, rows.stop)]

    def _get_position(self, item: DenseRange) -> tuple[int, bool, int, bool, int]:
        blocks = self._select_blocks(item.rows)
        block = blocks[len(blocks) // 2]
        is_local = all(each.first_hop == self._host_index for each in blocks)
        position = max(0, block.first_item + item.rows.start - block.rows.start)
        part = min(each.part for each in blocks)
        return part, is_local, position, block.first_hop < self._host_index, block.first_hop
