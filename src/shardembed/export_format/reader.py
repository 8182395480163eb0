"""Checksummed reads of table rows from the parts of an export, in bounded memory."""

import bisect
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import VALUE_BYTES, PartInfo, TensorSlice, group_tensor_slices
from shardembed.export_format.rows import Rows
from shardembed.numerics.rows import permute_rows


def read_block(
    directory: ExportDirectory,
    layout: TableLayout,
    part: PartInfo,
    tensor_slice: TensorSlice,
    block_index: int,
    is_state: bool,
) -> Rows:
    """Return one block of the weights or the optimizer state of `tensor_slice`."""
    start = block_index * tensor_slice.block_row_count
    row_count = min(tensor_slice.block_row_count, tensor_slice.row_count - start)
    width = (
        layout.get_state_width(tensor_slice.column_count) if is_state else tensor_slice.column_count
    )
    file, tensor = (
        (part.state_file, tensor_slice.state)
        if is_state
        else (part.weight_file, tensor_slice.weights)
    )
    if file is None or tensor is None:
        return np.empty((row_count, 0), np.float32)
    content = directory.read_verified(
        file.name,
        tensor.offset + start * width * VALUE_BYTES,
        row_count * width * VALUE_BYTES,
        tensor.checksums[block_index],
    )
    return np.frombuffer(content, np.float32).reshape(row_count, width)


class TableReader:
    """One table of an export, addressed by position. Thread-safe."""

    def __init__(
        self,
        directory: ExportDirectory,
        layout: TableLayout,
        tensor_slices: list[tuple[PartInfo, TensorSlice]],
    ) -> None:
        self.directory = directory
        self.layout = layout
        self.row_multiplier = tensor_slices[0][1].row_multiplier
        # The tensor slices of each range of columns, ordered by position.
        self.column_groups: dict[tuple[int, int], list[tuple[PartInfo, TensorSlice]]] = {}
        for part, tensor_slice in tensor_slices:
            columns = (tensor_slice.column_start, tensor_slice.column_stop)
            self.column_groups.setdefault(columns, []).append((part, tensor_slice))

    def iterate_block_ranges(self) -> Iterator[tuple[int, int]]:
        """Yield the ranges of positions that `read_range` reads most efficiently."""
        for _, tensor_slice in next(iter(self.column_groups.values())):
            for start in range(
                tensor_slice.position_start,
                tensor_slice.position_stop,
                tensor_slice.block_row_count,
            ):
                yield start, min(start + tensor_slice.block_row_count, tensor_slice.position_stop)

    def get_row_ids(self, start: int, stop: int) -> NDArray[np.int64]:
        inverse = pow(self.row_multiplier, -1, self.layout.row_count)
        return permute_rows(np.arange(start, stop), inverse, self.layout.row_count)

    def read_range(
        self,
        start: int,
        stop: int,
        column_start: int,
        column_stop: int,
        is_state: bool = False,
        allows_view: bool = False,
    ) -> Rows:
        """Return the weights or the optimizer state of the positions `[start, stop)`.

        With `allows_view`, a range within one block is not copied, and may be read-only.
        """
        column_count = column_stop - column_start
        slot_count = self.layout.get_state_width(1) if is_state else 1
        is_row_wise = is_state and self.layout.optimizer.name == "rowwise_adagrad"
        # Adam and FTRL have two slots per column. Row-wise Adagrad has one value for all columns.
        shape = (stop - start, slot_count, 1 if is_row_wise else column_count)
        output = np.empty(shape, np.float32)
        for (group_start, group_stop), tensor_slices in self.column_groups.items():
            first, last = max(column_start, group_start), min(column_stop, group_stop)
            if first >= last or slot_count == 0:
                continue
            source = slice(first - group_start, last - group_start)
            target = slice(first - column_start, last - column_start)
            if is_row_wise:
                source = target = slice(None)
            for position, rows in self._iterate_blocks(tensor_slices, start, stop, is_state):
                is_whole = (group_start, group_stop) == (column_start, column_stop)
                if allows_view and is_whole and len(rows) == len(output):
                    return rows
                values = rows.reshape(len(rows), slot_count, -1)[:, :, source]
                output[position - start : position - start + len(rows), :, target] = values
        return output.reshape(shape[0], shape[1] * shape[2])

    def read_table(self, is_state: bool = False) -> Rows:
        """Return all rows in the order of their IDs. The table must fit in memory."""
        rows = self.read_range(0, self.layout.row_count, 0, self.layout.width, is_state)
        if self.row_multiplier == 1:
            return rows
        return rows[np.argsort(self.get_row_ids(0, self.layout.row_count))]

    def _iterate_blocks(
        self,
        tensor_slices: list[tuple[PartInfo, TensorSlice]],
        start: int,
        stop: int,
        is_state: bool,
    ) -> Iterator[tuple[int, Rows]]:
        """Yield the first position and the values of consecutive runs that cover the range."""
        while start < stop:
            index = bisect.bisect_right(
                tensor_slices, start, key=lambda item: item[1].position_start
            )
            part, tensor_slice = tensor_slices[index - 1]
            block_index, first_row = divmod(
                start - tensor_slice.position_start, tensor_slice.block_row_count
            )
            block = read_block(
                self.directory, self.layout, part, tensor_slice, block_index, is_state
            )
            rows = block[first_row : first_row + stop - start]
            yield start, rows
            start += len(rows)


def create_table_readers(
    directory: ExportDirectory, layouts: Sequence[TableLayout], parts: Sequence[PartInfo]
) -> list[TableReader]:
    return [
        TableReader(directory, layout, tensor_slices)
        for layout, tensor_slices in zip(
            layouts, group_tensor_slices(parts, len(layouts)), strict=True
        )
    ]


def verify_part(
    directory: ExportDirectory,
    layouts: Sequence[TableLayout],
    part: PartInfo,
    includes_state: bool = True,
) -> Iterator[int]:
    """Verify the checksums of every byte of `part`, and yield the size of each verified block."""
    for file, is_state in ((part.weight_file, False), (part.state_file, True)):
        if file is None or (is_state and not includes_state):
            continue
        yield len(
            directory.read_verified(file.name, 0, file.prefix_byte_count, file.prefix_checksum)
        )
        for tensor_slice in part.tensor_slices:
            layout = layouts[tensor_slice.table_index]
            for block_index in range(len(tensor_slice.weights.checksums)):
                yield read_block(
                    directory, layout, part, tensor_slice, block_index, is_state
                ).nbytes
