"""The plan as arrays, and the kernels that find a row's shard or replica in them."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import find_interval
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.rows import multiply_modulo

MAX_SCANNED_BLOCK_COUNT = 16

TABLE_DESCRIPTOR = np.dtype(
    [
        (name, np.int64)
        for name in (
            "row_count",
            "width",
            "row_multiplier",
            "feature_start",
            "feature_stop",
            "boundary_start",  # Ranges of Routes.positions.
            "hot_start",
            "hot_stop",
            "row_block_count",
            "column_block_count",
            "shard_start",
            "replica",  # The arena offset of the replica, or -1.
            "is_replicated",
            "is_pooled",
            "is_per_worker",  # The direct route deduplicates within each worker's samples.
            "is_frozen",
            "is_relocated",
        )
    ]
)

SHARD_DESCRIPTOR = np.dtype(
    [
        (name, np.int64)
        for name in (
            "channel",  # The index of the route times the host count, plus the owner or relay.
            "local_index",  # Among the shards of the owning host.
            "message_index",  # It names the shard in a request: its local index, or "group_shard".
            # The first shard of its group, and its first row there. See relay_routing.py.
            "group_shard",
            "group_row",
            "column_start",
            "column_count",
            "weights",  # The arena offset if this host reads the rows in place, or -1.
            "weight_bytes",  # Per row.
            "weight_header",  # Of `numerics.codec`.
            "first_slot",  # Of a relocated shard or a pool. See storage/slots.py.
        )
    ]
)


class Routes(NamedTuple):
    """The plan as arrays, for one host."""

    tables: NDArray[Any]  # TABLE_DESCRIPTOR
    # SHARD_DESCRIPTOR, as in `Plan.iterate_shards`, then any relocation pools.
    shards: NDArray[Any]
    positions: NDArray[np.int64]  # Each table's row block boundaries and sorted hot positions.


@inline_kernel
def locate_row(table: Any, positions: NDArray[np.int64], row_id: int) -> tuple[int, int, int]:
    """Return a row's position, the shard that has its first columns, and its local row there."""
    position = multiply_modulo(row_id, table.row_multiplier, table.row_count)
    start = table.boundary_start
    boundary = find_interval(positions, start, start + table.row_block_count, position)
    shard = table.shard_start + (boundary - start) * table.column_block_count
    return position, shard, position - positions[boundary]


@inline_kernel
def find_replica_row(table: Any, positions: NDArray[np.int64], position: int) -> int:
    """Return the arena offset of the replica of the row at `position`, or -1."""
    if table.is_replicated:
        return table.replica + 4 * position * table.width
    index = find_interval(positions, table.hot_start, table.hot_stop, position)
    if positions[index] != position:
        return -1
    return table.replica + 4 * (index - table.hot_start) * table.width


@kernel
def locate_lookups(
    table: Any, positions: NDArray[np.int64], ids: NDArray[np.int64], keys: NDArray[np.int64]
) -> None:
    """Write `shard << ROW_KEY_BITS | row` for each of `ids`, as `locate_row` finds them."""
    multiplier, row_count = table.row_multiplier, table.row_count
    first_key = table.shard_start << ROW_KEY_BITS
    for index in range(len(ids)):
        keys[index] = first_key + multiply_modulo(ids[index], multiplier, row_count)
    start, block_count = table.boundary_start, table.row_block_count
    key_stride, boundaries = table.column_block_count << ROW_KEY_BITS, view_unsigned(positions)
    if block_count <= MAX_SCANNED_BLOCK_COUNT:  # One vectorized pass per boundary.
        for block in range(block_count - 1):
            row_count = positions[start + block + 1] - positions[start + block]
            stop_key = first_key + block * key_stride + row_count
            for index in range(len(ids)):
                keys[index] += (key_stride - row_count) * (keys[index] >= stop_key)
        return
    for index in range(len(ids)):
        boundary = find_interval(boundaries, start, start + block_count, keys[index] - first_key)
        keys[index] += (boundary - start) * key_stride - boundaries[boundary]
