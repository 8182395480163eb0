"""The chunks of a segment and their index. See docs/commit-format.md."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import compute_checksum
from shardembed.checkpoint.format.chunk_kernels import (
    ChunkRows,
    SeededValues,
    ShardTarget,
    decode_rows,
    select_positions,
)
from shardembed.config.tables import TableLayout
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics import codec
from shardembed.numerics.digest import create_row_hasher
from shardembed.storage.plan import Shard

# The unpacked size of a chunk's rows, and the number of positions that it spans, are at most this.
MAX_CHUNK_BYTES = 2**21
MAX_CHUNK_SPAN = 2**20
# With up to 4 bytes of position for each row of at least 4 bytes.
MAX_ENCODED_BYTES = 3 * MAX_CHUNK_BYTES


class ChunkEntry(NamedTuple):
    """An entry of the index. It is stored as the fields of `region`, followed by the others."""

    region: Shard
    row_count: int
    offset: int
    byte_count: int
    checksum: int


REGION_FIELD_COUNT = len(Shard.__struct_fields__)
ENTRY_FIELD_COUNT = REGION_FIELD_COUNT + len(ChunkEntry._fields) - 1


def is_packed(layout: TableLayout, column_count: int) -> bool:
    return layout.weight_quantization_step > 0 and column_count >= LANE_COUNT


def choose_difference_unit(layout: TableLayout, column_count: int) -> tuple[int, int]:
    """Return the exponent of `format.differences`, and the size up to which a row uses them."""
    step = layout.seeded_quantization_step
    exponent = math.frexp(step)[1] - 1
    if not is_packed(layout, column_count) or abs(exponent) > codec.MAX_FLOAT32_EXPONENT:
        return 0, 0
    # The codec needs a sign and the bits of the largest value, which is about a seeded one.
    bit_count = max(math.frexp(layout.initializer_scale / step)[1] + 1, codec.MIN_BIT_COUNT)
    codec_bytes = 2 * bit_count * -(-column_count // LANE_COUNT)
    return exponent, min(codec_bytes, 4 * layout.get_weight_words(column_count) - 3)


def build_entry(
    shard: Shard, local_rows: NDArray[np.integer], offset: int, content: memoryview
) -> ChunkEntry:
    """Describe the chunk that has `local_rows` of `shard` and begins at `offset` of a segment."""
    region = structs.replace(
        shard,
        position_start=shard.position_start + int(local_rows[0]),
        position_stop=shard.position_start + int(local_rows[-1]) + 1,
    )
    return ChunkEntry(region, len(local_rows), offset, len(content), compute_checksum(content))


def decode_chunk(
    layout: TableLayout,
    entry: ChunkEntry,
    content: memoryview,
    file_name: str,
    positions: NDArray[np.int64] | None = None,
) -> ChunkRows:
    """Decode all rows, or those at `positions`, of an `entry` that `decode_index` returned."""
    encoded = np.require(np.frombuffer(content, np.uint8), requirements=["W"])
    region, width = entry.region, entry.region.column_count
    positions = np.full(entry.row_count, -1) if positions is None else positions
    rows = ChunkRows(
        positions,
        np.empty((len(positions), width), np.float32),
        np.empty((len(positions), layout.get_state_width(width)), np.float32),
    )
    scratch = np.empty(width + LANE_COUNT, np.float64)
    shape = (region.position_start, region.row_count, entry.row_count, is_packed(layout, width))
    hasher = create_row_hasher(layout, region.table_index, region.column_start, width)
    inverse = pow(region.row_multiplier, -1, layout.row_count)
    initializer = (region.column_start, *hasher.initializer)
    seeded = SeededValues(inverse, layout.row_count, initializer, hasher.seeded_weights)
    if not decode_rows(encoded, *shape, scratch, seeded, rows):
        raise CorruptFileError(f"the chunk at byte {entry.offset} of {file_name} is invalid")
    return rows


def list_needed_positions(
    entry: ChunkEntry,
    content: memoryview,
    file_name: str,
    target: ShardTarget,
    only_stale: bool,
    keeps_loaded_rows: bool,
) -> NDArray[np.int64]:
    encoded = np.require(np.frombuffer(content, np.uint8), requirements=["W"])
    region, positions = entry.region, np.empty(entry.row_count, np.int64)
    arguments = (target, only_stale, keeps_loaded_rows, positions)
    count = select_positions(encoded, region.position_start, region.row_count, *arguments)
    if count < 0:
        raise CorruptFileError(f"the chunk at byte {entry.offset} of {file_name} is invalid")
    return positions[:count]


def encode_index(entries: Sequence[ChunkEntry]) -> bytes:
    return np.array(
        [(*structs.astuple(region), *rest) for region, *rest in entries], "<u8"
    ).tobytes()


def is_entry_valid(entry: ChunkEntry, layouts: Sequence[TableLayout], data_bytes: int) -> bool:
    region = entry.region
    if region.table_index >= len(layouts):
        return False
    layout = layouts[region.table_index]
    return (
        region.position_start < region.position_stop <= layout.row_count
        and region.column_start < region.column_stop <= layout.width
        and 0 < region.row_multiplier <= layout.row_count
        and math.gcd(region.row_multiplier, layout.row_count) == 1
        and 0 < entry.row_count <= region.row_count <= MAX_CHUNK_SPAN
        and entry.row_count * layout.get_row_bytes(region.column_count) <= MAX_CHUNK_BYTES
        and 0 < entry.byte_count <= min(MAX_ENCODED_BYTES, data_bytes - entry.offset)
    )


def select_entries(fields: NDArray[np.uint64], shards: Sequence[Shard]) -> NDArray[np.uint64]:
    """Return the encoded index entries that can have a row of `shards`."""
    own = np.array(sorted(map(structs.astuple, shards)), np.uint64).reshape(-1, REGION_FIELD_COUNT)
    first_shards = own[:, 0].searchsorted(fields[:, 0])
    shard_counts = own[:, 0].searchsorted(fields[:, 0], "right") - first_shards
    is_selected = np.zeros(len(fields), np.bool_)
    for rank in range(shard_counts.max(initial=0)):  # Of a shard among those of its table.
        indices = np.flatnonzero(shard_counts > rank)
        _, starts, stops, _, _, multipliers = fields[indices, :REGION_FIELD_COUNT].T
        _, own_starts, own_stops, _, _, own_multipliers = own[first_shards[indices] + rank].T
        overlaps = (starts < own_stops) & (own_starts < stops)
        is_selected[indices] |= (multipliers != own_multipliers) | overlaps
    return fields[is_selected]


def decode_index(
    content: memoryview,
    file_name: str,
    data_bytes: int,
    layouts: Sequence[TableLayout],
    shards: Sequence[Shard] | None = None,
) -> list[ChunkEntry]:
    """Return all entries, or those for `shards`. A segment can have rows of every host's shards."""
    if len(content) % (8 * ENTRY_FIELD_COUNT):
        raise CorruptFileError(f"the index of {file_name} has {len(content)} bytes")
    fields = np.frombuffer(content, "<u8").reshape(-1, ENTRY_FIELD_COUNT)
    if shards is not None:
        fields = select_entries(fields, shards)
    entries = [
        ChunkEntry(Shard(*values[:REGION_FIELD_COUNT]), *values[REGION_FIELD_COUNT:])
        for values in fields.tolist()
    ]
    for entry in entries:
        if not is_entry_valid(entry, layouts, data_bytes):
            raise CorruptFileError(f"the index of {file_name} has an invalid entry: {entry}")
    return entries
