"""The sweep of a snapshot, which reads each row once to hash and pack it."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import (
    PREFETCH_DISTANCE,
    copy_block16,
    copy_words,
    encode_weights,
    write_positions,
)
from shardembed.checkpoint.snapshot.dirty_rows import SnapshotArrays, prefetch_row
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.jit.indexing import find_interval
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, prefetch_range
from shardembed.numerics.digest import RowHasher, hash_values, write_seeded_hashes
from shardembed.numerics.row_format import read_row
from shardembed.numerics.rows import multiply_modulo


class ShardSweep(NamedTuple):
    """The constants of the sweep of one shard's rows. A relocated shard may be another host's."""

    snapshot_version: int  # Of the dirty rows. Swept rows get the next version.
    is_packed: bool
    weight_header: int
    # Local row r has the ID `(position_start + r) * inverse_multiplier % table_row_count`.
    position_start: int
    inverse_multiplier: int
    table_row_count: int
    # The hash of each element of `versions` as of the last sweep or restore.
    hashes: NDArray[np.uint64]
    # The hash of each such row's seeded value, or 0 if no sweep has computed it.
    seeded_hashes: NDArray[np.uint64]
    # The held shards by increasing start in `versions`, and those starts.
    shard_order: NDArray[np.int64]
    row_offsets: NDArray[np.int64]


@kernel
def list_snapshot_rows(arrays: SnapshotArrays, start: int, stop: int) -> NDArray[np.int64]:
    """Return the rows of the snapshot in a range of `versions`, relative to `start`."""
    versions, slots, is_pending = arrays.versions, arrays.slots, arrays.is_pending
    rows, count = np.empty(stop - start, np.int64), 0
    for index in range(start, stop):
        rows[count] = index - start
        count += (slots[index] != 0) | is_pending[versions[index]]
    return rows[:count]


@kernel
def fill_seeded_hashes(
    sweep: ShardSweep, hasher: RowHasher, rows: NDArray[np.int64], indices: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the IDs of `rows`, and compute their missing seeded hashes.

    Each costs as much as the rest of a row's sweep, but needs neither the row nor the lock.
    """
    row_ids, seeded_hashes = np.empty(len(rows), np.int64), sweep.seeded_hashes
    for index in range(len(rows)):
        position = sweep.position_start + rows[index]
        row_ids[index] = multiply_modulo(position, sweep.inverse_multiplier, sweep.table_row_count)
    missing = np.flatnonzero(seeded_hashes[indices] == 0)
    hashes = np.empty(len(missing), np.uint64)
    write_seeded_hashes(hashes, hasher, row_ids[missing])
    for index in range(len(missing)):
        seeded_hashes[indices[missing[index]]] = hashes[index]
    return row_ids


@kernel
def sweep_chunk(
    arrays: SnapshotArrays,
    sweep: ShardSweep,
    hasher: RowHasher,
    rows: NDArray[np.int64],
    indices: NDArray[np.int64],
    row_ids: NDArray[np.int64],
    output: NDArray[np.uint8],
) -> tuple[int, np.uint64, int]:
    """Encode increasing `rows`, at `indices` of `versions`, as a chunk, and free their slots.

    `row_ids` are the result of `fill_seeded_hashes`. Return the byte count, the change of the
    digest, and the ID of a row that has changed without an update, or -1.
    """
    shards, pools, free_slots, versions, slots, _, live_bytes = arrays
    hashes, seeded_hashes, count = sweep.hashes, sweep.seeded_hashes, len(rows)
    shard_order, row_offsets = sweep.shard_order, sweep.row_offsets
    shard_indices = np.empty(count, np.int64)
    for index in range(count):
        rank = find_interval(row_offsets, 0, len(row_offsets), indices[index])
        shard_indices[index] = shard_order[rank]
    shard = shards[shard_indices[0]]
    pool = pools[shard["pool_index"]]
    width, state_width = shard["weight_width"], shard["state_width"]
    row_bytes, snapshot_version = 4 * (width + state_width), sweep.snapshot_version
    change, corrupt_row_id = np.uint64(0), -1
    # `width` counts words. A block16 row is decoded to the hasher's scratch array, which is free.
    decoded, column_count = simd.get_address(hasher.seeded_weights), hasher.seeded_weights.shape[1]
    state_target = simd.get_address(output) + write_positions(rows, output)
    headers = state_target + 4 * count * state_width
    target = headers + 2 * count * sweep.is_packed
    for index in range(count):
        ahead = indices[min(index + 2 * PREFETCH_DISTANCE, count - 1)]
        simd.prefetch(simd.get_address(slots) + 4 * ahead)
        simd.prefetch(simd.get_address(versions) + 4 * ahead)
        simd.prefetch(simd.get_address(hashes) + 8 * ahead)
        if index + PREFETCH_DISTANCE < count:
            row = indices[index + PREFETCH_DISTANCE]
            shard, slot = shards[shard_indices[index + PREFETCH_DISTANCE]], abs(slots[row])
            if slot == 0:
                prefetch_row(shard, row - shard["row_offset"])
            else:
                prefetch_range(pool["address"] + (slot - 1) * row_bytes, min(row_bytes, 1024))
        prefetch_range(target + STREAM_PREFETCH_BYTES, min(4 * width, 1024))
        row = indices[index]
        slot = slots[row]
        if slot == 0:
            shard = shards[shard_indices[index]]
            local_row = row - shard["row_offset"]
            weights = shard["weight_address"] + 4 * local_row * width
            state = shard["state_address"] + 4 * local_row * state_width
            is_clean = versions[row] != snapshot_version
            live_bytes[versions[row]] -= row_bytes
            live_bytes[snapshot_version + 1] += row_bytes
            versions[row] = snapshot_version + 1
        else:
            weights = pool["address"] + (abs(slot) - 1) * row_bytes
            state = weights + 4 * width
            is_clean = slot < 0
            slots[row] = 0
            free_slots[pool["stack_offset"] + pool["free_count"]] = abs(slot) - 1
            pool["free_count"] += 1
        values = weights
        if sweep.weight_header:
            values = decoded
            read_row(simd.get_narrow_lanes(), weights, sweep.weight_header, values, column_count)
        row_hash = hash_values(hasher, row_ids[index], values, state) - seeded_hashes[row]
        if is_clean and row_hash != hashes[row]:
            corrupt_row_id = row_ids[index]
        else:
            change += row_hash - hashes[row]
            hashes[row] = row_hash
        copy_words(state_target + 4 * index * state_width, state, state_width)
        header = headers + 2 * index
        if sweep.weight_header and sweep.is_packed:
            target += copy_block16(weights, column_count, header, target)
        else:
            target += encode_weights(values, column_count, sweep.is_packed, header, target)
    return target - simd.get_address(output), change, corrupt_row_id
