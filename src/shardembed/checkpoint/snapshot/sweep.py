"""The sweep of a snapshot, which reads each row once to hash and pack it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import encode_weights, write_positions
from shardembed.checkpoint.snapshot.dirty_rows import (
    PREFETCH_DISTANCE,
    SnapshotArrays,
    copy_words,
    prefetch_row,
)
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, prefetch_range
from shardembed.numerics.digest import RowHasher, hash_values, write_seeded_hashes
from shardembed.numerics.rows import multiply_modulo


class ShardSweep(NamedTuple):
    """The constants and the scratch arrays of the sweep of one shard."""

    shard_index: int
    snapshot_version: int
    is_packed: bool
    # Local row r has the ID `(position_start + r) * inverse_multiplier % table_row_count`.
    position_start: int
    inverse_multiplier: int
    table_row_count: int
    # The hash of each local row as of the last sweep or restore.
    hashes: NDArray[np.uint64]
    # The hash of each local row's seeded value, or 0 if no sweep has computed it.
    seeded_hashes: NDArray[np.uint64]
    # The local rows of the chunk and their IDs. The length is the limit of a chunk's rows.
    rows: NDArray[np.int64]
    row_ids: NDArray[np.int64]


@inline_kernel
def select_rows(arrays: SnapshotArrays, shard: np.void, row_stop: int, rows: NDArray) -> int:
    """Advance the shard's cursor over up to `len(rows)` rows of the snapshot, and count them."""
    versions, slots, is_pending = arrays.versions, arrays.slots, arrays.is_pending
    row_offset, row, count = shard["row_offset"], shard["cursor"], 0
    while row < row_stop and count < len(rows):
        rows[count] = row
        count += (slots[row_offset + row] != 0) | is_pending[versions[row_offset + row]]
        row += 1
    shard["cursor"] = row
    return count


@kernel
def fill_seeded_hashes(
    hasher: RowHasher,
    rows: NDArray[np.int64],
    row_ids: NDArray[np.int64],
    seeded_hashes: NDArray[np.uint64],
) -> None:
    """Compute the missing hashes of `rows`. Each costs as much as the rest of a row's sweep."""
    missing = np.flatnonzero(seeded_hashes[rows] == 0)
    hashes = np.empty(len(missing), np.uint64)
    write_seeded_hashes(hashes, hasher, row_ids[missing])
    for index in range(len(missing)):
        seeded_hashes[rows[missing[index]]] = hashes[index]


@kernel
def sweep_chunk(
    arrays: SnapshotArrays,
    sweep: ShardSweep,
    hasher: RowHasher,
    row_stop: int,
    output: NDArray[np.uint8],
) -> tuple[int, int, np.uint64, int]:
    """Encode the snapshot's next rows below `row_stop` as a chunk, and free their slots.

    Return the row count, the byte count, the change of the digest, and the ID of a row that has
    changed without an update, or -1.
    """
    shards, pools, free_slots, versions, slots, _, live_bytes = arrays
    rows, row_ids, hashes = sweep.rows, sweep.row_ids, sweep.hashes
    seeded_hashes = sweep.seeded_hashes
    shard = shards[sweep.shard_index]
    pool = pools[shard["pool_index"]]
    row_offset, width, state_width = (
        shard["row_offset"],
        shard["weight_width"],
        shard["state_width"],
    )
    row_bytes, snapshot_version = 4 * (width + state_width), sweep.snapshot_version
    change, corrupt_row_id = np.uint64(0), -1
    count = select_rows(arrays, shard, row_stop, rows)
    if count == 0:
        return 0, 0, change, corrupt_row_id
    for index in range(count):
        position = sweep.position_start + rows[index]
        row_ids[index] = multiply_modulo(position, sweep.inverse_multiplier, sweep.table_row_count)
    fill_seeded_hashes(hasher, rows[:count], row_ids[:count], seeded_hashes)
    state_target = simd.get_address(output) + write_positions(rows[:count], output)
    headers = state_target + 4 * count * state_width
    target = headers + 2 * count * sweep.is_packed
    for index in range(count):
        if index + PREFETCH_DISTANCE < count:
            row = rows[index + PREFETCH_DISTANCE]
            slot = abs(slots[row_offset + row])
            if slot == 0:
                prefetch_row(shard, row)
            else:
                prefetch_range(pool["address"] + (slot - 1) * row_bytes, min(row_bytes, 1024))
        prefetch_range(target + STREAM_PREFETCH_BYTES, min(4 * width, 1024))
        row = rows[index]
        slot = slots[row_offset + row]
        if slot == 0:
            weights = shard["weight_address"] + 4 * row * width
            state = shard["state_address"] + 4 * row * state_width
            version = versions[row_offset + row]
            is_clean = version != snapshot_version
            if is_clean:
                live_bytes[version] -= row_bytes
                live_bytes[snapshot_version] += row_bytes
                versions[row_offset + row] = snapshot_version
        else:
            weights = pool["address"] + (abs(slot) - 1) * row_bytes
            state = weights + 4 * width
            is_clean = slot < 0
            slots[row_offset + row] = 0
            free_slots[pool["stack_offset"] + pool["free_count"]] = abs(slot) - 1
            pool["free_count"] += 1
        row_hash = hash_values(hasher, row_ids[index], weights, state) - seeded_hashes[row]
        if is_clean and row_hash != hashes[row]:
            corrupt_row_id = row_ids[index]
        else:
            change += row_hash - hashes[row]
            hashes[row] = row_hash
        copy_words(state_target + 4 * index * state_width, state, state_width)
        target += encode_weights(weights, width, sweep.is_packed, headers + 2 * index, target)
    return count, target - simd.get_address(output), change, corrupt_row_id
