"""The stored layout of a key directory, and lookups in it. See docs/commit-format.md.

A key hashes to one bucket, whose ways are WAY_COUNT consecutive rows of its table. A bucket is one
row of the hidden key table, as uint32 words. All zeros is an empty bucket.

| Byte | Contents                                                                                 |
| 0    | A tag per way: the low byte of its key's hash, at least 1. It is 0 if the way is free    |
| 128  | The uint64 fields of `TableUsage` after `key_count`, and padding                         |
| 192  | An entry per way: the int64 key, and the uint32 clock of its last use in training        |
| 1728 | If a table has an admission threshold: WAY_COUNT sets of four 16-bit admission counters  |
"""

from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numpy.typing import NDArray

from shardembed.config.job import BUCKET_ROW_COUNT
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.rows import mix_bits

Buckets = NDArray[np.uint32]  # [bucket, word], C-contiguous.

WAY_COUNT = BUCKET_ROW_COUNT
# In words.
USAGE_START, ENTRY_START, ENTRY_WIDTH = 32, 48, 3
COUNTER_START = ENTRY_START + ENTRY_WIDTH * WAY_COUNT
ADMISSIONS, DEFERRALS, REJECTIONS, EVICTIONS, EXPIRATIONS, EVICTED_AGES = range(6)

NO_WAY, NO_ROW = 255, -1
HASH_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
# The tags of the next block load while the entries of this one do.
BLOCK_KEY_COUNT = 32


class TableUsage(NamedTuple):
    """The occupancy of a table, and its events since the start of the job.

    An event is one distinct key in one step.
    """

    key_count: int = 0
    admission_count: int = 0
    deferral_count: int = 0  # Keys that were null because their buckets had no free row.
    rejection_count: int = 0  # Keys that were null because of `admission_threshold`.
    eviction_count: int = 0
    expiration_count: int = 0
    evicted_age_sum: int = 0  # Of the steps between each evicted key's last use and its eviction.


USAGE_FIELD_COUNT = len(TableUsage._fields)


@simd.intrinsic
def match_bytes(typing_context: Any, address: Any, value: Any) -> simd.Lowering:
    """Return a mask of the 64 bytes at `address` that equal `value`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_type = simd.VectorType(types.uint8, 64)
        pointer = builder.inttoptr(arguments[0], context.get_value_type(vector_type).as_pointer())
        values = simd.emit_broadcast(context, builder, arguments[1], types.int64, vector_type)
        is_equal = builder.icmp_unsigned("==", builder.load(pointer, align=1), values)
        return builder.bitcast(is_equal, ir.IntType(64))

    return types.int64(types.int64, types.int64), generate


@inline_kernel
def hash_key(key: int) -> np.uint64:
    """Return the first output of SplitMix64. It is a bijection, so hashes order keys totally."""
    return mix_bits(np.uint64(key) + HASH_INCREMENT)


@inline_kernel
def select_bucket(key: int, bucket_count: int) -> int:
    """The result does not decrease with the hash."""
    return np.int64((hash_key(key) >> np.uint64(32)) * np.uint64(bucket_count) >> np.uint64(32))  # type: ignore[return-value]


@inline_kernel
def compute_tag(key: int) -> int:
    return max(np.int64(hash_key(key)) & 0xFF, 1)  # type: ignore[return-value]


@inline_kernel
def locate_word(buckets: Buckets, bucket: int, word: int) -> int:
    return simd.get_address(buckets) + 4 * (bucket * buckets.shape[1] + word)


@inline_kernel
def read_entry(buckets: Buckets, bucket: int, way: int) -> tuple[int, int]:
    """Return the key and the timestamp. The latter is 0 if the way is free."""
    address = locate_word(buckets, bucket, ENTRY_START + ENTRY_WIDTH * way)
    return simd.load_scalar(address, np.int64), np.int64(simd.load_scalar(address + 8, np.uint32))  # type: ignore[return-value]


@inline_kernel
def prefetch_tags(buckets: Buckets, bucket: int) -> None:
    simd.prefetch(locate_word(buckets, bucket, 0))
    simd.prefetch(locate_word(buckets, bucket, 16))


@inline_kernel
def find_way(tags: int, first_key: int, key_stride: int, key: int) -> int:
    """Return the way of `key` or -1, given the addresses of a bucket's tags and of its keys."""
    for first_way in (0, 64):
        mask = match_bytes(tags + first_way, compute_tag(key))
        while mask:
            way = first_way + simd.count_trailing_zeros(mask)
            if simd.load_scalar(first_key + key_stride * way, np.int64) == key:
                return way
            mask &= mask - 1
    return -1


@inline_kernel
def find_block_ways(
    buckets: Buckets,
    keys: NDArray[np.int64],
    key_buckets: NDArray[np.int64],
    start: int,
    ways: NDArray[np.uint8],
    candidates: NDArray[np.int64],
) -> int:
    """Write the way or NO_WAY of a block of keys from `start`. Return the number of hits.

    `candidates` then begins with `key index << 8 | way` for each hit.
    """
    count = np.uint64(0)
    for index in range(start, min(start + BLOCK_KEY_COUNT, len(keys))):
        prefetch_tags(buckets, key_buckets[min(index + BLOCK_KEY_COUNT, len(keys) - 1)])
        tags, tag = locate_word(buckets, key_buckets[index], 0), compute_tag(keys[index])
        ways[index] = NO_WAY
        for first_way in (0, 64):
            mask = match_bytes(tags + first_way, tag)
            while True:  # Two unconditional stores make the branch predictable.
                for _ in range(2):
                    way = first_way + simd.count_trailing_zeros(mask | 1 << 63)
                    candidates[count] = index << 8 | way
                    count, mask = count + np.uint64(mask != 0), mask & mask - 1
                if not mask:
                    break
    for candidate in candidates[:count]:
        word = ENTRY_START + ENTRY_WIDTH * (candidate & 0xFF)
        address = locate_word(buckets, key_buckets[np.uint64(candidate >> 8)], word)
        simd.prefetch(address)
        simd.prefetch(address + 8)
    hit_count = np.uint64(0)
    for candidate in candidates[:count]:
        key_index = np.uint64(candidate >> 8)
        key, _ = read_entry(buckets, key_buckets[key_index], candidate & 0xFF)
        candidates[hit_count] = candidate
        hit_count += np.uint64(key == keys[key_index])
    for candidate in candidates[:hit_count]:
        ways[np.uint64(candidate >> 8)] = candidate & 0xFF
    return np.int64(hit_count)  # type: ignore[return-value]


@inline_kernel
def create_candidates() -> NDArray[np.int64]:
    return np.empty(BLOCK_KEY_COUNT * WAY_COUNT + 2, np.int64)


@kernel
def find_ways(
    buckets: Buckets,
    keys: NDArray[np.int64],
    key_buckets: NDArray[np.int64],
    ways: NDArray[np.uint8],
) -> None:
    """Write the way of each key in its row of `buckets`, or NO_WAY."""
    candidates = create_candidates()
    for start in range(0, len(keys), BLOCK_KEY_COUNT):
        find_block_ways(buckets, keys, key_buckets, start, ways, candidates)


@kernel
def select_buckets(keys: NDArray[np.int64], bucket_count: int) -> NDArray[np.int64]:
    key_buckets = np.empty(len(keys), np.int64)
    for index in range(len(keys)):
        key_buckets[index] = select_bucket(keys[index], bucket_count)
    return key_buckets


@kernel
def compute_tags(keys: NDArray[np.int64]) -> NDArray[np.uint8]:
    tags = np.empty(len(keys), np.uint8)
    for index in range(len(keys)):
        tags[index] = compute_tag(keys[index])
    return tags


def compute_rows(key_buckets: NDArray[np.int64], ways: NDArray[np.uint8]) -> NDArray[np.int64]:
    return np.where(ways == NO_WAY, NO_ROW, key_buckets * WAY_COUNT + ways)


def find_rows(buckets: Buckets, keys: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the row of each key, or NO_ROW. `buckets` are all those of one table."""
    keys = np.require(keys, np.int64, ["C", "W"])
    key_buckets, ways = select_buckets(keys, len(buckets)), np.empty(len(keys), np.uint8)
    find_ways(buckets, keys, key_buckets, ways)
    return compute_rows(key_buckets, ways)


def list_keys(buckets: Buckets) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.uint32]]:
    """Return the increasing occupied rows, relative to the first bucket, their keys and clocks."""
    entries = buckets[:, ENTRY_START:COUNTER_START].reshape(-1, ENTRY_WIDTH)
    rows = np.flatnonzero(entries[:, 2])
    return rows, entries[rows, :2].view(np.int64).ravel(), entries[rows, 2]


@kernel
def add_usage(buckets: Buckets, tables: NDArray[np.int64], sums: NDArray[np.int64]) -> None:
    """Add the `TableUsage` of each bucket to the row of `sums` that `tables` gives."""
    for bucket in range(len(buckets)):
        key_count = 0
        for way in range(WAY_COUNT):
            key_count += simd.load_scalar(locate_word(buckets, bucket, 0) + way, np.uint8) != 0
        sums[tables[bucket], 0] += key_count
        for field in range(USAGE_FIELD_COUNT - 1):
            address = locate_word(buckets, bucket, USAGE_START + 2 * field)
            sums[tables[bucket], 1 + field] += simd.load_scalar(address, np.int64)


def get_usage(buckets: Buckets) -> TableUsage:
    sums = np.zeros((1, USAGE_FIELD_COUNT), np.int64)
    add_usage(buckets, np.zeros(len(buckets), np.int64), sums)
    return TableUsage(*sums[0].tolist())
