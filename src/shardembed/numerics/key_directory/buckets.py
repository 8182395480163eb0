"""The stored layout of a key directory, and lookups in it. See docs/commit-format.md.

A key hashes to one bucket, whose ways are WAY_COUNT consecutive rows of its table. A bucket is one
row of the hidden key table, as uint32 words. All zeros is an empty bucket.

| Byte | Contents                                                                                 |
| 0    | A tag per way: the low byte of its key's hash, at least 1. It is 0 if the way is free    |
| 128  | The uint64 fields of `TableUsage` after `key_count`, and padding                         |
| 192  | An entry per way: the int64 key, and the uint32 clock of its last use in training        |
| 1728 | If a table has an admission threshold: WAY_COUNT sets of four 16-bit admission counters  |
"""

import mmap
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numpy.typing import NDArray

from shardembed.config.job import BUCKET_ROW_COUNT
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import select_value
from shardembed.numerics.rows import mix_bits

Buckets = NDArray[np.uint32]  # [bucket, word], C-contiguous.

MAP_NORESERVE = 0x4000  # Otherwise Linux refuses a mapping that exceeds the memory and swap.

WAY_COUNT = BUCKET_ROW_COUNT
# In words.
USAGE_START, ENTRY_START, ENTRY_WIDTH = 32, 48, 3
COUNTER_START = ENTRY_START + ENTRY_WIDTH * WAY_COUNT
ADMISSIONS, DEFERRALS, REJECTIONS, EVICTIONS, EXPIRATIONS, EVICTED_AGES = range(6)

TIMESTAMP_OFFSET = 8  # In bytes, in an entry.
NO_WAY, NO_ROW = 255, -1
HASH_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
# A key's tags load this many keys before its entries, and those as many before they are read.
BLOCK_KEY_COUNT = 32
SCRATCH_WORD_COUNT = 2 * BLOCK_KEY_COUNT + 1
WAY_PADDING = 64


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


class Lookups(NamedTuple):
    """The addresses of arrays with one element per key. Arrays would be reference-counted."""

    key_count: int
    keys: int  # int64
    buckets: int  # The int64 address of each key's bucket.
    counts: int  # The uint8 number of its occurrences. Only admission reads it.
    ways: int  # uint8, the result. It is followed by WAY_PADDING readable bytes.
    scratch: int  # SCRATCH_WORD_COUNT int64.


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


@simd.intrinsic
def count_bits(typing_context: Any, value: Any) -> simd.Lowering:
    return types.int64(types.int64), lambda context, builder, _, arguments: builder.ctpop(
        *arguments
    )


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
def locate_entry(bucket: int, way: int) -> int:
    """Kernels name a bucket by its address."""
    return bucket + 4 * (ENTRY_START + ENTRY_WIDTH * way)


@inline_kernel
def load_unsigned(address: int) -> int:
    return np.int64(simd.load_scalar(address, np.uint32))  # type: ignore[return-value]


@inline_kernel
def read_timestamp(bucket: int, way: int) -> int:
    """It is 0 if the way is free."""
    return load_unsigned(locate_entry(bucket, way) + TIMESTAMP_OFFSET)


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
def find_first_way(low_mask: int, high_mask: int) -> int:
    """Return the lowest of 128 set bits, or the last way if there is none."""
    high_way = 64 + simd.count_trailing_zeros(high_mask | 1 << 63)
    return select_value(low_mask != 0, simd.count_trailing_zeros(low_mask), high_way)


@inline_kernel
def list_candidates(lookups: Lookups, index: int) -> None:
    """Store and prefetch the first two ways with the tag of key `index`, and whether it has more.

    No branch and no store's address depends on a bucket, so many loads overlap.
    """
    last = lookups.key_count - 1
    ahead = load_word(lookups.buckets + 8 * min(index + BLOCK_KEY_COUNT, last))
    simd.prefetch(ahead)
    simd.prefetch(ahead + 64)
    bucket, tag = (
        load_word(lookups.buckets + 8 * index),
        compute_tag(load_word(lookups.keys + 8 * index)),
    )
    low, high = match_bytes(bucket, tag), match_bytes(bucket + 64, tag)
    first = find_first_way(low, high)
    low, high = low & low - 1, high & high - (low == 0)
    second = select_value(low | high != 0, find_first_way(low, high), first)
    has_more = (low & low - 1) | (high & high - (low == 0)) != 0
    simd.prefetch(locate_entry(bucket, first))
    simd.prefetch(locate_entry(bucket, first) + TIMESTAMP_OFFSET)
    simd.prefetch(locate_entry(bucket, second))
    simd.store(
        lookups.scratch + 8 * (index & BLOCK_KEY_COUNT - 1), first | second << 8 | has_more << 16
    )


@inline_kernel
def begin_lookups(lookups: Lookups) -> None:
    for index in range(min(BLOCK_KEY_COUNT, lookups.key_count)):
        list_candidates(lookups, index)


@inline_kernel
def check_candidates(lookups: Lookups, index: int) -> tuple[int, bool]:
    """Write the way or NO_WAY of key `index`. Return some way of its bucket, and if it is that.

    Call it for each key in order, after `begin_lookups`.
    """
    candidates = load_word(lookups.scratch + 8 * (index & BLOCK_KEY_COUNT - 1))
    if index + BLOCK_KEY_COUNT < lookups.key_count:
        list_candidates(lookups, index + BLOCK_KEY_COUNT)
    bucket, key = load_word(lookups.buckets + 8 * index), load_word(lookups.keys + 8 * index)
    first, second = candidates & 0xFF, candidates >> 8 & 0xFF
    way = select_value(load_word(locate_entry(bucket, first)) == key, first, second)
    if (load_word(locate_entry(bucket, way)) != key) & (candidates >> 16 != 0):
        way = max(0, find_way(bucket, locate_entry(bucket, 0), 4 * ENTRY_WIDTH, key))
    is_hit = (load_word(locate_entry(bucket, way)) == key) & (read_timestamp(bucket, way) != 0)
    simd.store(lookups.ways + index, np.uint8(select_value(is_hit, way, NO_WAY)))
    return way, is_hit


@kernel
def find_ways(lookups: Lookups) -> None:
    begin_lookups(lookups)
    for index in range(lookups.key_count):
        check_candidates(lookups, index)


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


class TableLookups:
    """Owns the arrays of `addresses`, for `keys` in all `buckets` of one table."""

    def __init__(self, buckets: Buckets, keys: NDArray[np.int64]) -> None:
        keys = np.require(keys, np.int64, ["C", "W"])
        self._indices, self._ways = (
            select_buckets(keys, len(buckets)),
            np.empty(len(keys) + WAY_PADDING, np.uint8)[: len(keys)],
        )
        addresses, counts = locate_buckets(buckets, self._indices), np.ones(len(keys), np.uint8)
        self._arrays = (keys, addresses, counts, self._ways, np.empty(SCRATCH_WORD_COUNT, np.int64))
        self.addresses = Lookups(len(keys), *(each.ctypes.data for each in self._arrays))

    def compute_rows(self) -> NDArray[np.int64]:
        return np.where(self._ways == NO_WAY, NO_ROW, self._indices * WAY_COUNT + self._ways)


def create_buckets(bucket_count: int, width: int) -> Buckets:
    """Return empty buckets, which use no memory until they are written."""
    memory = mmap.mmap(-1, 4 * bucket_count * width, mmap.MAP_PRIVATE | MAP_NORESERVE)
    return np.frombuffer(memory, np.uint32).reshape(bucket_count, width)


def create_bucket_flags(bucket_count: int) -> NDArray[np.bool_]:
    """Return False for each bucket. Like the buckets, they use no memory until they are written."""
    return create_buckets(-(-bucket_count // 4), 1).view(np.bool_).ravel()[:bucket_count]


def locate_buckets(buckets: Buckets, indices: NDArray[np.int64]) -> NDArray[np.int64]:
    return buckets.ctypes.data + buckets.strides[0] * indices


def find_rows(buckets: Buckets, keys: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the row of each key, or NO_ROW. `buckets` are all those of one table."""
    lookups = TableLookups(buckets, keys)
    find_ways(lookups.addresses)
    return lookups.compute_rows()


def list_keys(buckets: Buckets) -> tuple[NDArray[np.int64], NDArray[np.int64], NDArray[np.uint32]]:
    """Return the increasing occupied rows, relative to the first bucket, their keys and clocks."""
    entries = buckets[:, ENTRY_START:COUNTER_START].reshape(-1, ENTRY_WIDTH)
    rows = np.flatnonzero(entries[:, 2])
    return rows, entries[rows, :2].view(np.int64).ravel(), entries[rows, 2]


@kernel
def add_usage(buckets: Buckets, tables: NDArray[np.int64], sums: NDArray[np.int64]) -> None:
    """Add the `TableUsage` of each bucket to the row of `sums` that `tables` gives."""
    for bucket in range(len(buckets)):
        key_count, address = 0, simd.get_address(buckets) + 4 * bucket * buckets.shape[1]
        for way in range(WAY_COUNT):
            key_count += simd.load_scalar(address + way, np.uint8) != 0
        sums[tables[bucket], 0] += key_count
        for field in range(USAGE_FIELD_COUNT - 1):
            sums[tables[bucket], 1 + field] += load_word(address + 4 * USAGE_START + 8 * field)


def get_usage(buckets: Buckets) -> TableUsage:
    sums = np.zeros((1, USAGE_FIELD_COUNT), np.int64)
    add_usage(buckets, np.zeros(len(buckets), np.int64), sums)
    return TableUsage(*sums[0].tolist())
