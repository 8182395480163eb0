"""The sweep of a snapshot, which reads each row once to hash and pack it.

Only `collect_rows` needs the tracker's lock, so several threads can encode chunks.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.format.chunk_kernels import (
    PREFETCH_DISTANCE,
    copy_block16,
    copy_words,
    encode_weights,
)
from shardembed.checkpoint.format.differences import encode_differences
from shardembed.checkpoint.format.positions import write_positions
from shardembed.checkpoint.snapshot.dirty_rows import SnapshotArrays, prefetch_row
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import find_interval
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.bit_groups import OVERRUN_BYTES
from shardembed.numerics.codec import STREAM_PREFETCH_BYTES, prefetch_range
from shardembed.numerics.digest import RowHasher, hash_values
from shardembed.numerics.row_format import read_row
from shardembed.numerics.rows import multiply_modulo, write_initial_rows

# Differences need the seeded values, which cost as much as the rest of a row's sweep. After a group
# of rows in which they have saved less than this part of the bytes, this many groups omit them.
MIN_SAVED_FRACTION, SKIPPED_GROUP_COUNT = 0.03, 15


CHUNK_DTYPE = np.dtype(
    [
        ("row_count", np.int64),
        ("table_index", np.int64),
        ("column_start", np.int64),
        # Local row r has the ID `(position_start + r) * inverse_multiplier % table_row_count`.
        ("position_start", np.int64),
        ("inverse_multiplier", np.int64),
        ("table_row_count", np.int64),
        # The result of `choose_difference_unit`.
        ("difference_exponent", np.int64),
        ("max_difference_bytes", np.int64),
        # `RowHasher.initializer`.
        ("initializer_key", np.int64),
        ("initializer_code", np.int64),
        ("initializer_scale", np.float64),
        ("seeded_quantization_step", np.float64),
    ]
)


class RowFormat(NamedTuple):
    column_count: int
    is_packed: bool
    weight_header: int
    weight_words: int
    state_words: int
    is_state_row_wise: bool


class Sweep(NamedTuple):
    """The constants of the sweep of one snapshot."""

    snapshot_version: int  # Of the dirty rows. Swept rows get the next version.
    # The hash of each element of `versions` as of the last sweep or restore.
    hashes: NDArray[np.uint64]
    # The hash of each such row's seeded value, or 0 if no sweep has computed it.
    seeded_hashes: NDArray[np.uint64]
    # The held shards by increasing start in `versions`, and those starts.
    shard_order: NDArray[np.int64]
    row_offsets: NDArray[np.int64]


@kernel
def list_snapshot_rows(
    arrays: SnapshotArrays, start: int, stop: int, empty_slot_version: int
) -> NDArray[np.int64]:
    """Return the rows of the snapshot in a range of `versions`, relative to `start`.

    A row with a copy is dirty or has left its slot, so its version suffices to exclude a row.
    """
    versions, slots, is_pending = arrays.versions, arrays.slots, arrays.is_pending
    rows, count, min_version = np.empty(stop - start, np.int64), 0, is_pending.argmax()
    for group in range(start, stop, LANE_COUNT):
        values = simd.load_prefix(simd.get_address(versions) + 4 * group, np.int32, stop - group)
        is_excluded = simd.extract_mask(values - min_version >> 31)
        is_excluded &= simd.extract_mask(values ^ empty_slot_version)
        candidates = np.int64(is_excluded) ^ 0xFFFF
        while candidates:
            index = group + simd.count_trailing_zeros(candidates)
            rows[count], candidates = index - start, candidates & candidates - 1
            count += is_pending[versions[index]] or slots[index] != 0
    return rows[:count]


@kernel
def collect_rows(
    arrays: SnapshotArrays,
    sweep: Sweep,
    row_format: RowFormat,
    indices: NDArray[np.int64],
    output: NDArray[np.uint8],
) -> NDArray[np.bool_]:
    """Move the rows at `indices` of `versions` from the snapshot to `output`, weights before state.

    Return whether each row has had no update since its hash was computed.
    """
    shards, pools, free_slots, versions, slots, _, live_bytes = arrays
    shard_order, row_offsets, count = sweep.shard_order, sweep.row_offsets, len(indices)
    shard_indices, is_clean = np.empty(count, np.int64), np.empty(count, np.bool_)
    for index in range(count):
        rank = find_interval(row_offsets, 0, len(row_offsets), indices[index])
        shard_indices[index] = shard_order[rank]
    pool = pools[shards[shard_indices[0]]["pool_index"]]
    width, state_width = row_format.weight_words, row_format.state_words
    row_bytes, snapshot_version = 4 * (width + state_width), sweep.snapshot_version
    for index in range(count):
        ahead = indices[min(index + 2 * PREFETCH_DISTANCE, count - 1)]
        simd.prefetch(simd.get_address(slots) + 4 * ahead)
        simd.prefetch(simd.get_address(versions) + 4 * ahead)
        if index + PREFETCH_DISTANCE < count:
            row = indices[index + PREFETCH_DISTANCE]
            shard, slot = shards[shard_indices[index + PREFETCH_DISTANCE]], abs(slots[row])
            if slot == 0:
                prefetch_row(shard, row - shard["row_offset"])
            else:
                prefetch_range(pool["address"] + (slot - 1) * row_bytes, min(row_bytes, 1024))
        row = indices[index]
        slot = slots[row]
        if slot == 0:
            shard = shards[shard_indices[index]]
            local_row = row - shard["row_offset"]
            weights = shard["weight_address"] + 4 * local_row * width
            state = shard["state_address"] + 4 * local_row * state_width
            is_clean[index] = versions[row] != snapshot_version
            live_bytes[versions[row]] -= row_bytes
            live_bytes[snapshot_version + 1] += row_bytes
            versions[row] = snapshot_version + 1
        else:
            weights = pool["address"] + (abs(slot) - 1) * row_bytes
            state = weights + 4 * width
            is_clean[index] = slot < 0
            slots[row] = 0
            free_slots[pool["stack_offset"] + pool["free_count"]] = abs(slot) - 1
            pool["free_count"] += 1
        target = simd.get_address(output) + index * row_bytes
        copy_words(target, weights, width)
        copy_words(target + 4 * width, state, state_width)
    return is_clean


@inline_kernel
def encode_chunk(
    sweep: Sweep,
    row_format: RowFormat,
    chunk: np.void,
    hasher: RowHasher,
    rows: NDArray[np.int64],
    indices: NDArray[np.int64],
    collected: NDArray[np.uint8],
    is_clean: NDArray[np.bool_],
    decoded: NDArray[np.float32],
    output: NDArray[np.uint8],
) -> tuple[int, np.uint64, int]:
    """Hash and encode the result of `collect_rows` for increasing `rows`, which are at `indices`.

    Return the byte count, the change of the digest, and the ID of a row that has changed without
    an update, or -1. `decoded` is scratch space for the values of one row.
    """
    hashes, seeded_hashes, count = sweep.hashes, sweep.seeded_hashes, len(rows)
    width, state_width = row_format.weight_words, row_format.state_words
    scratch = hasher.seeded_weights
    exponent, max_bytes = chunk["difference_exponent"], chunk["max_difference_bytes"]
    group_size, column_count = scratch.shape
    row_ids = np.empty(count, np.int64)
    for index in range(count):
        position = chunk["position_start"] + rows[index]
        row_ids[index] = multiply_modulo(
            position, chunk["inverse_multiplier"], chunk["table_row_count"]
        )
    change, corrupt_row_id, skipped_count = np.uint64(0), -1, 0
    state_target = simd.get_address(output) + write_positions(rows, exponent, output)
    target = state_target + 4 * count * state_width
    for start in range(0, count, group_size):
        stop, saved_bytes = min(start + group_size, count), 0
        has_seeded_values = uses_differences = max_bytes > 0 and skipped_count == 0
        for index in range(start, stop):
            has_seeded_values |= seeded_hashes[indices[index]] == 0
        if has_seeded_values:
            group_ids = row_ids[start:stop]
            write_initial_rows(scratch, group_ids, hasher.column_start, *hasher.initializer)
        for index in range(start, stop):
            ahead = indices[min(index + group_size, count - 1)]
            simd.prefetch(simd.get_address(hashes) + 8 * ahead)
            simd.prefetch(simd.get_address(seeded_hashes) + 8 * ahead)
            prefetch_range(target + STREAM_PREFETCH_BYTES, min(4 * width, 1024))
            row, row_id = indices[index], row_ids[index]
            values = weights = simd.get_address(collected) + 4 * index * (width + state_width)
            state = weights + 4 * width
            seeded = simd.get_address(scratch) + 4 * (index - start) * column_count
            if row_format.weight_header:
                values = simd.get_address(decoded)
                lanes = simd.get_narrow_lanes()
                read_row(lanes, weights, row_format.weight_header, values, column_count)
            if seeded_hashes[row] == 0:
                seeded_hashes[row] = hash_values(hasher, row_id, seeded, np.int64(0))
            row_hash = hash_values(hasher, row_id, values, state) - seeded_hashes[row]
            if is_clean[index] and row_hash != hashes[row]:
                corrupt_row_id = row_id
            else:
                change += row_hash - hashes[row]
                hashes[row] = row_hash
            copy_words(state_target + 4 * index * state_width, state, state_width)
            size = -1
            if uses_differences:
                size = encode_differences(values, seeded, column_count, exponent, target)
            if 0 <= size <= max_bytes:
                target, saved_bytes = target + size, saved_bytes + max_bytes - size
            elif not row_format.is_packed:
                copy_words(target, values, column_count)
                target += 4 * column_count
            elif row_format.weight_header:
                target += copy_block16(weights, column_count, target)
            else:
                target += encode_weights(values, column_count, target)
        if not uses_differences:
            skipped_count -= 1
        elif saved_bytes < MIN_SAVED_FRACTION * max_bytes * group_size:
            skipped_count = SKIPPED_GROUP_COUNT
    byte_count, padding_bytes = (
        target - simd.get_address(output),
        OVERRUN_BYTES * row_format.is_packed,
    )
    output[byte_count : byte_count + padding_bytes] = 0
    return byte_count + padding_bytes, change, corrupt_row_id


@kernel
def encode_chunks(
    sweep: Sweep,
    row_format: RowFormat,
    chunks: NDArray[np.void],
    hasher: RowHasher,
    rows: NDArray[np.int64],
    indices: NDArray[np.int64],
    collected: NDArray[np.uint8],
    is_clean: NDArray[np.bool_],
    decoded: NDArray[np.float32],
    output: NDArray[np.uint8],
) -> tuple[NDArray[np.int64], np.uint64, NDArray[np.int64]]:
    """Do as `encode_chunk` for consecutive `chunks`. `hasher` is that of any of them.

    Return their boundaries in `output`, the change of the digest, and a row ID for each.
    """
    offsets, corrupt_row_ids = np.zeros(len(chunks) + 1, np.int64), np.empty(len(chunks), np.int64)
    start, total = 0, np.uint64(0)
    row_bytes = 4 * (row_format.weight_words + row_format.state_words)
    for index in range(len(chunks)):
        chunk = chunks[index]
        scale, step = chunk["initializer_scale"], chunk["seeded_quantization_step"]
        chunk_hasher = RowHasher(
            chunk["table_index"],
            chunk["column_start"],
            hasher.slot_count,
            hasher.is_state_row_wise,
            (chunk["initializer_key"], chunk["initializer_code"], scale, step),
            hasher.seeded_weights,
            hasher.multipliers,
        )
        stop = start + chunk["row_count"]
        byte_count, change, corrupt_row_ids[index] = encode_chunk(
            sweep,
            row_format,
            chunk,
            chunk_hasher,
            rows[start:stop],
            indices[start:stop],
            collected[start * row_bytes :],
            is_clean[start:stop],
            decoded,
            output[offsets[index] :],
        )
        start, offsets[index + 1], total = stop, offsets[index] + byte_count, total + change
    return offsets, total, corrupt_row_ids
