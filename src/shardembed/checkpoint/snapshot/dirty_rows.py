"""Dirty marks and copy-on-write snapshots of a host's shards.

Each row has an int32 version, which names the commit file that holds, or will hold, its current
value. A row belongs to the running snapshot if its version is pending, or if it has a slot: a copy
in the snapshot buffer, made before an update or a move. The sweep ends both conditions.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import PREFETCH_DISTANCE, copy_words
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import prefetch_range, prefetch_row_values

SHARD_DTYPE = np.dtype(
    [
        (name, np.int64)
        for name in (
            "row_offset",  # Of the shard's first row in `versions` and `slots`.
            "weight_address",
            "weight_width",
            "state_address",
            "state_width",
            "pool_index",
        )
    ]
)
# Shards with the same row size share a pool of slots, whose free indices form a stack.
POOL_DTYPE = np.dtype([(name, np.int64) for name in ("address", "stack_offset", "free_count")])


class SnapshotArrays(NamedTuple):
    shards: NDArray[np.void]
    pools: NDArray[np.void]
    free_slots: NDArray[np.int32]
    versions: NDArray[np.int32]
    # 0 without a copy, otherwise the slot index + 1. Negative if the copied row was not dirty.
    slots: NDArray[np.int32]
    # The next two are indexed by version.
    is_pending: NDArray[np.bool_]
    live_bytes: NDArray[np.int64]


@inline_kernel
def prefetch_row(shard: np.void, row: int) -> None:
    width, state_width = shard["weight_width"], shard["state_width"]
    prefetch_row_values(shard["weight_address"] + 4 * row * width, min(width, 256), width)
    state = shard["state_address"] + 4 * row * state_width
    prefetch_row_values(state, min(state_width, 256), state_width)


@kernel
def mark_rows(
    arrays: SnapshotArrays,
    keys: NDArray[np.int64],
    key_bits: int,
    new_version: int,
    snapshot_version: int,
) -> int:
    """Give rows `new_version`, copying those that the running snapshot has not read.

    `snapshot_version` is -1 without a running snapshot. Return the number of keys processed,
    which is less than `len(keys)` if a pool has no free slot.
    """
    shards, pools, free_slots, versions, slots, is_pending, live_bytes = arrays
    row_mask = (1 << key_bits) - 1
    for index in range(len(keys)):
        if index + 4 * PREFETCH_DISTANCE < len(keys):
            key = keys[index + 4 * PREFETCH_DISTANCE]
            offset = 4 * (shards[key >> key_bits]["row_offset"] + (key & row_mask))
            simd.prefetch(simd.get_address(versions) + offset)
        if snapshot_version >= 0 and index + PREFETCH_DISTANCE < len(keys):
            key = keys[index + PREFETCH_DISTANCE]
            shard, row = shards[key >> key_bits], key & row_mask
            if is_pending[versions[shard["row_offset"] + row]]:
                prefetch_row(shard, row)
                simd.prefetch(simd.get_address(slots) + 4 * (shard["row_offset"] + row))
        shard, row = shards[keys[index] >> key_bits], keys[index] & row_mask
        version = versions[shard["row_offset"] + row]
        weight_width, state_width = shard["weight_width"], shard["state_width"]
        row_bytes = 4 * (weight_width + state_width)
        if snapshot_version >= 0 and is_pending[version]:
            pool = pools[shard["pool_index"]]
            if pool["free_count"] == 0:
                return index
            if pool["free_count"] > PREFETCH_DISTANCE:
                slot = free_slots[pool["stack_offset"] + pool["free_count"] - PREFETCH_DISTANCE]
                prefetch_range(pool["address"] + slot * row_bytes, min(row_bytes, 1024))
            pool["free_count"] -= 1
            slot = free_slots[pool["stack_offset"] + pool["free_count"]]
            target = pool["address"] + slot * row_bytes
            copy_words(target, shard["weight_address"] + 4 * row * weight_width, weight_width)
            target += 4 * weight_width
            copy_words(target, shard["state_address"] + 4 * row * state_width, state_width)
            slots[shard["row_offset"] + row] = slot + 1 if version == snapshot_version else ~slot
        if version != new_version:
            live_bytes[version] -= row_bytes
            live_bytes[new_version] += row_bytes
            versions[shard["row_offset"] + row] = new_version
    return len(keys)
