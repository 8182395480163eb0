"""The division of a host's regions into parts, and the streaming of one part to safetensors."""

import contextlib
import json
import math
import struct
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

from shardembed.config.tables import TableLayout
from shardembed.export_format.directory import ExportDirectory, OutputFile
from shardembed.export_format.index import (
    VALUE_BYTES,
    FileInfo,
    PartInfo,
    StoredTensor,
    TensorSlice,
    compute_checksum,
)
from shardembed.export_format.rows import Rows, RowSource

# The unit of writing, checksumming and reading. A block stays in the CPU cache between the three.
BLOCK_BYTES = 2**22
# The weights of one part. Hosts write several parts at once, and read each back after its fsync.
PART_BYTES = 2**28
TENSOR_ALIGNMENT_BYTES = 4096


class RowRange(NamedTuple):
    """The rows `[start, stop)` of a source, which become one tensor slice."""

    source: RowSource
    layout: TableLayout
    start: int
    stop: int

    @property
    def column_count(self) -> int:
        return self.source.region.column_stop - self.source.region.column_start

    @property
    def tensor_name(self) -> str:
        region = self.source.region
        first, last = region.position_start + self.start, region.position_start + self.stop
        return f"{self.layout.name}[{first}:{last},{region.column_start}:{region.column_stop}]"


def get_block_row_count(layout: TableLayout) -> int:
    """The result depends only on the table, so that the blocks of column shards are aligned."""
    return max(1, BLOCK_BYTES // (VALUE_BYTES * max(layout.width, 8)))


def divide_sources(
    layouts: Sequence[TableLayout], sources: Sequence[RowSource]
) -> list[list[RowRange]]:
    """Return the row ranges of each part. Sources are cut only at block boundaries."""
    parts: list[list[RowRange]] = []
    free_bytes = 0
    for source in sources:
        region, layout = source.region, layouts[source.region.table_index]
        row_bytes = (region.column_stop - region.column_start) * VALUE_BYTES
        block_row_count = get_block_row_count(layout)
        start, row_count = 0, region.position_stop - region.position_start
        while start < row_count:
            if free_bytes <= 0:
                parts.append([])
                free_bytes = PART_BYTES
            block_count = -(-free_bytes // (row_bytes * block_row_count))
            stop = min(row_count, start + block_count * block_row_count)
            parts[-1].append(RowRange(source, layout, start, stop))
            free_bytes -= (stop - start) * row_bytes
            start = stop
    return parts


def encode_header(
    tensors: Mapping[str, tuple[DTypeLike, tuple[int, ...]]], alignment: int
) -> bytes:
    """Return the beginning of a safetensors file, which the values of `tensors` follow in order.

    The safetensors library needs all tensors in memory, and copies each twice with the GIL held.
    """
    entries, offset = {}, 0
    for name, (value_type, shape) in tensors.items():
        dtype = np.dtype(value_type)
        stop = offset + math.prod(shape) * dtype.itemsize
        type_name = f"{dtype.kind.upper()}{8 * dtype.itemsize}"
        entries[name] = {"dtype": type_name, "shape": shape, "data_offsets": [offset, stop]}
        offset = stop
    text = json.dumps(entries, separators=(",", ":")).encode()
    text += b" " * (-(8 + len(text)) % alignment)
    return struct.pack("<Q", len(text)) + text


class TensorStream:
    """A safetensors file of float32 matrices, written block by block in the order of `shapes`."""

    def __init__(self, file: OutputFile, shapes: dict[str, tuple[int, int]]) -> None:
        tensors = {name: (np.float32, shape) for name, shape in shapes.items()}
        file.write(header := encode_header(tensors, TENSOR_ALIGNMENT_BYTES))
        byte_count = len(header) + VALUE_BYTES * sum(map(math.prod, shapes.values()))
        self.info = FileInfo(file.name, byte_count, len(header), compute_checksum(header))
        self._file = file
        self._tensor_offset = file.byte_count
        self._checksums: list[str] = []

    def write_block(self, rows: Rows) -> None:
        content = np.ascontiguousarray(rows, "<f4").data.cast("B")
        self._checksums.append(compute_checksum(content))
        self._file.write(content)

    def finish_tensor(self, name: str) -> StoredTensor:
        tensor = StoredTensor(name, self._tensor_offset, tuple(self._checksums))
        self._tensor_offset, self._checksums = self._file.byte_count, []
        return tensor


def write_row_ranges(
    directory: ExportDirectory,
    file_stem: str,
    row_ranges: Sequence[RowRange],
    on_progress: Callable[[int], None],
) -> PartInfo:
    """Write the files of one part durably."""
    weight_shapes, state_shapes = {}, {}
    for row_range in row_ranges:
        row_count = row_range.stop - row_range.start
        weight_shapes[row_range.tensor_name] = (row_count, row_range.column_count)
        if state_width := row_range.layout.get_state_width(row_range.column_count):
            state_shapes[row_range.tensor_name] = (row_count, state_width)
    with contextlib.ExitStack() as stack:

        def create_stream(kind: str, shapes: dict[str, tuple[int, int]]) -> TensorStream:
            file = stack.enter_context(directory.create_file(f"{file_stem}.{kind}.safetensors"))
            return TensorStream(file, shapes)

        weights = create_stream("weights", weight_shapes)
        state = create_stream("state", state_shapes) if state_shapes else None
        tensor_slices = tuple(
            write_row_range(
                row_range,
                weights,
                state if row_range.tensor_name in state_shapes else None,
                on_progress,
            )
            for row_range in row_ranges
        )
    return PartInfo(weights.info, state.info if state else None, tensor_slices)


def write_row_range(
    row_range: RowRange,
    weight_stream: TensorStream,
    state_stream: TensorStream | None,
    on_progress: Callable[[int], None],
) -> TensorSlice:
    block_row_count = get_block_row_count(row_range.layout)
    for start in range(row_range.start, row_range.stop, block_row_count):
        weights, state = row_range.source.read_range(
            start, min(start + block_row_count, row_range.stop)
        )
        weight_stream.write_block(weights)
        if state_stream:
            state_stream.write_block(state)
        on_progress(weights.nbytes + state.nbytes)
    region = row_range.source.region
    return TensorSlice(
        region.table_index,
        region.position_start + row_range.start,
        region.position_start + row_range.stop,
        region.column_start,
        region.column_stop,
        region.row_multiplier,
        block_row_count,
        weight_stream.finish_tensor(row_range.tensor_name),
        state_stream.finish_tensor(row_range.tensor_name) if state_stream else None,
    )
