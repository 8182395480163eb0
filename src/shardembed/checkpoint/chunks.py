"""The chunks of a segment and their index. See docs/commit-format.md."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import BLOCK_BYTES, compute_checksum
from shardembed.config.tables import TableLayout
from shardembed.kernels.row_packing import pack_rows, unpack_rows
from shardembed.kernels.simd import LANE_COUNT
from shardembed.storage.plan import Shard

# The unpacked size of a chunk's rows, and the number of positions that it spans, are at most this.
MAX_CHUNK_BYTES = BLOCK_BYTES
MAX_CHUNK_SPAN = 2**20
# With 4 bytes of position and 2 of header for each row of at least 4 bytes.
MAX_ENCODED_BYTES = 3 * MAX_CHUNK_BYTES


class ChunkEntry(NamedTuple):
    """An entry of the index. The first six fields are those of the `Shard` that the chunk spans."""

    table_index: int
    position_start: int
    position_stop: int
    column_start: int
    column_stop: int
    row_multiplier: int
    row_count: int
    offset: int
    byte_count: int
    checksum: int

    @property
    def region(self) -> Shard:
        return Shard(*self[:6])


class ChunkRows(NamedTuple):
    positions: NDArray[np.int64]  # Strictly increasing.
    weights: NDArray[np.float32]
    state: NDArray[np.float32]


def get_row_bytes(layout: TableLayout, column_count: int) -> int:
    return 4 * (column_count + layout.get_state_width(column_count))


def get_position_bytes(span: int, row_count: int) -> tuple[bool, int]:
    """Return whether positions are stored as a bitmap rather than as uint32, and their size."""
    bitmap_bytes = -(-span // 32) * 4
    return bitmap_bytes < 4 * row_count, min(bitmap_bytes, 4 * row_count)


def is_packed(layout: TableLayout, column_count: int) -> bool:
    return layout.weight_grid > 0 and column_count >= LANE_COUNT


def encode_chunk(
    layout: TableLayout, shard: Shard, rows: ChunkRows, offset: int
) -> tuple[ChunkEntry, memoryview]:
    """Encode the positions, state and weights of `rows` as the chunk at `offset` of a segment."""
    buffer = np.empty(rows.weights.nbytes + rows.state.nbytes + 6 * len(rows.positions), np.uint8)
    start, stop = int(rows.positions[0]), int(rows.positions[-1]) + 1
    is_bitmap, size = get_position_bytes(stop - start, len(rows.positions))
    if is_bitmap:
        is_present = np.zeros(8 * size, np.bool_)
        is_present[rows.positions - start] = True
        buffer[:size] = np.packbits(is_present, bitorder="little")
    else:
        buffer[:size].view("<u4")[:] = rows.positions - start
    buffer[size : size + rows.state.nbytes].view("<f4")[:] = rows.state.reshape(-1)
    size += rows.state.nbytes
    if is_packed(layout, shard.column_count):
        size += pack_rows(rows.weights, buffer[size:])
    else:
        buffer[size : size + rows.weights.nbytes].view("<f4")[:] = rows.weights.reshape(-1)
        size += rows.weights.nbytes
    entry = ChunkEntry(
        shard.table_index,
        start,
        stop,
        shard.column_start,
        shard.column_stop,
        shard.row_multiplier,
        len(rows.positions),
        offset,
        size,
        compute_checksum(buffer[:size].data),
    )
    return entry, buffer[:size].data


def decode_chunk(
    layout: TableLayout, entry: ChunkEntry, content: memoryview, file_name: str
) -> ChunkRows:
    """Decode the chunk of an `entry` that `decode_index` returned."""
    encoded = np.require(np.frombuffer(content, np.uint8), requirements="W")
    span, column_count = entry.region.row_count, entry.region.column_count
    is_bitmap, position_bytes = get_position_bytes(span, entry.row_count)
    weights = np.empty((entry.row_count, column_count), np.float32)
    state = np.empty((entry.row_count, layout.get_state_width(column_count)), np.float32)
    weight_offset = position_bytes + state.nbytes
    error = CorruptFileError(f"the chunk at byte {entry.offset} of {file_name} is invalid")
    if weight_offset > len(encoded):
        raise error
    if is_bitmap:
        is_present = np.unpackbits(encoded[:position_bytes], bitorder="little").view(np.bool_)
        offsets = np.flatnonzero(is_present)
    else:
        offsets = encoded[:position_bytes].view("<u4").astype(np.int64)
    if len(offsets) != entry.row_count or offsets[-1] >= span or (np.diff(offsets) <= 0).any():
        raise error
    state.reshape(-1)[:] = encoded[position_bytes:weight_offset].view("<f4")
    if is_packed(layout, column_count):
        if not unpack_rows(encoded[weight_offset:], weights):
            raise error
    elif len(encoded) == weight_offset + weights.nbytes:
        weights.reshape(-1)[:] = encoded[weight_offset:].view("<f4")
    else:
        raise error
    return ChunkRows(offsets + entry.position_start, weights, state)


def encode_index(entries: Sequence[ChunkEntry]) -> bytes:
    return np.array(entries, "<u8").tobytes()


def is_entry_valid(entry: ChunkEntry, layouts: Sequence[TableLayout], data_bytes: int) -> bool:
    if entry.table_index >= len(layouts):
        return False
    layout, region = layouts[entry.table_index], entry.region
    return (
        entry.position_start < entry.position_stop <= layout.row_count
        and entry.column_start < entry.column_stop <= layout.width
        and 0 < entry.row_multiplier <= layout.row_count
        and np.gcd(entry.row_multiplier, layout.row_count) == 1
        and 0 < entry.row_count <= region.row_count <= MAX_CHUNK_SPAN
        and entry.row_count * get_row_bytes(layout, region.column_count) <= MAX_CHUNK_BYTES
        and 0 < entry.byte_count <= min(MAX_ENCODED_BYTES, data_bytes - entry.offset)
    )


def decode_index(
    content: memoryview, file_name: str, data_bytes: int, layouts: Sequence[TableLayout]
) -> list[ChunkEntry]:
    field_count = len(ChunkEntry._fields)
    if len(content) % (8 * field_count):
        raise CorruptFileError(f"the index of {file_name} has {len(content)} bytes")
    fields = np.frombuffer(content, "<u8").reshape(-1, field_count)
    entries = [ChunkEntry(*values) for values in fields.tolist()]
    for entry in entries:
        if not is_entry_valid(entry, layouts, data_bytes):
            raise CorruptFileError(f"the index of {file_name} has an invalid entry: {entry}")
    return entries
