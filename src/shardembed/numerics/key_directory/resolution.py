"""One training step of a key directory: timestamps, admission, eviction and expiration.

The result depends only on the buckets and on the multiset of the step's keys. No row is both used
and freed in a step, and a freed row is free from the next step on.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import TableConfig
from shardembed.jit import simd
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts, increment_count, select_value
from shardembed.jit.records import build_record, define_record
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.key_directory.buckets import (
    ADMISSIONS,
    BLOCK_KEY_COUNT,
    COUNTER_START,
    DEFERRALS,
    ENTRY_START,
    ENTRY_WIDTH,
    EVICTED_AGES,
    EVICTIONS,
    EXPIRATIONS,
    NO_WAY,
    REJECTIONS,
    TIMESTAMP_OFFSET,
    USAGE_START,
    WAY_COUNT,
    Buckets,
    Lookups,
    TableLookups,
    begin_lookups,
    check_candidates,
    compute_tag,
    count_bits,
    find_first_way,
    find_rows,
    hash_key,
    locate_buckets,
    locate_entry,
    match_bytes,
    read_timestamp,
    select_bucket,
)
from shardembed.numerics.key_directory.undo_log import (
    Writer,
    confirm_records,
    reserve_records,
    save_words,
    write_record,
)

# Each bucket keeps this many rows free, so that admission writes no weights.
RESERVED_WAY_COUNT = 4
MAX_SWEEP_PERIOD = 1024
# Bounds the time of an insertion sort.
MAX_BIN_KEY_COUNT = 256

KEY_RULES = define_record(
    "bucket_count", "admission_threshold", "evicts_keys", "ttl_steps", "frozen_step_count"
)


def build_key_rules(table: TableConfig, frozen_step_count: int = 0) -> tuple[float, ...]:
    return build_record(
        KEY_RULES,
        bucket_count=table.row_count // WAY_COUNT,
        admission_threshold=table.admission_threshold,
        evicts_keys=table.eviction_policy == "lru",
        ttl_steps=table.ttl_steps,
        frozen_step_count=frozen_step_count,
    )


@inline_kernel
def write_int64(writer: Writer, bucket: int, address: int, value: int) -> None:
    save_words(writer, bucket, address, 2)
    simd.store(address, value)


@inline_kernel
def add_events(writer: Writer, bucket: int, field: int, count: int) -> None:
    if count:
        address = bucket + 4 * USAGE_START + 8 * field
        write_int64(writer, bucket, address, load_word(address) + count)


@inline_kernel
def write_entry(writer: Writer, bucket: int, way: int, key: int, timestamp: int) -> None:
    """The key and the timestamp 0 free the way."""
    entry = locate_entry(bucket, way)
    save_words(writer, bucket, bucket + (way & -4), 1)
    save_words(writer, bucket, entry, ENTRY_WIDTH)
    simd.store(bucket + way, np.uint8(compute_tag(key) if timestamp else 0))
    simd.store(entry, np.int64(key))
    simd.store(entry + TIMESTAMP_OFFSET, np.uint32(timestamp))


@inline_kernel
def locate_counters(bucket: int, key: int) -> int:
    return bucket + 4 * COUNTER_START + 8 * (int(np.int64(hash_key(key))) >> 8 & WAY_COUNT - 1)


@inline_kernel
def count_occurrences(
    writer: Writer, bucket: int, key: int, count: int, threshold: int, has_free_way: bool
) -> bool:
    """Return whether `key` has reached `threshold`. Admission frees its counter.

    A counter is a 12-bit fingerprint and a 4-bit count. The most recent of a set has the low bits.
    """
    address, fingerprint = locate_counters(bucket, key), int(np.int64(hash_key(key))) >> 16 & 0xFFF
    counters, remaining = load_word(address), 0
    for shift in range(48, -1, -16):
        counter = counters >> shift & 0xFFFF
        if counter >> 4 == fingerprint:
            count += counter & 0xF
        elif counter:
            remaining = remaining << 16 | counter
    if not (count >= threshold and has_free_way):
        remaining = remaining << 16 | fingerprint << 4 | min(count, threshold - 1)
    write_int64(writer, bucket, address, remaining)
    return count >= threshold


@inline_kernel
def evict_keys(writer: Writer, bucket: int, count: int, first_row: int, freed_rows: int) -> int:
    """Free up to `count` ways that this step does not use, by timestamp and then by way.

    Write their rows at the address `freed_rows`, and return their number.
    """
    evicted_count = age_sum = 0
    for _ in range(count):
        oldest = 1 << 62
        for way in range(WAY_COUNT):  # Subtracting 1 ranks a free way last.
            oldest = min(oldest, (read_timestamp(bucket, way) - 1 & 0xFFFFFFFF) << 8 | way)
        age = writer.clock - (oldest >> 8) - 1
        if age <= 0:
            break
        write_entry(writer, bucket, oldest & 0xFF, 0, 0)
        simd.store(freed_rows + 8 * evicted_count, first_row + (oldest & 0xFF))
        evicted_count, age_sum = evicted_count + 1, age_sum + age
    add_events(writer, bucket, EVICTIONS, evicted_count)
    add_events(writer, bucket, EVICTED_AGES, age_sum)
    return evicted_count


@inline_kernel
def find_free_ways(bucket: int) -> tuple[int, int, int]:
    """Return the masks of both halves of the ways, and the number of their bits."""
    low, high = match_bytes(bucket, 0), match_bytes(bucket + 64, 0)
    return low, high, count_bits(low) + count_bits(high)


@inline_kernel
def prefetch_admission(rules: Any, later_bucket: int, later_key: int, next_bucket: int) -> None:
    """The tags of `next_bucket`, which were prefetched before, show which entries it needs."""
    prefetch_range(later_bucket, 4 * ENTRY_START)
    if rules.admission_threshold > 1:
        simd.prefetch(locate_counters(later_bucket, later_key))
    low, high, free_count = find_free_ways(next_bucket)
    if free_count > RESERVED_WAY_COUNT or not rules.evicts_keys:
        simd.prefetch(locate_entry(next_bucket, find_first_way(low, high)))
    else:
        prefetch_range(locate_entry(next_bucket, 0), 4 * ENTRY_WIDTH * WAY_COUNT)


@kernel
def admit_keys(
    writer: Writer, rules: Any, lookups: Lookups, miss_array: NDArray[np.int64], freed_rows: int
) -> int:
    """`miss_array` has the indices of the keys without a way, in the order of their hashes.

    Write the evicted rows at the address `freed_rows`, and return their number.
    """
    keys, buckets = (
        view_unsigned(view_memory(lookups.keys, lookups.key_count, np.int64)),
        view_unsigned(view_memory(lookups.buckets, lookups.key_count, np.int64)),
    )
    misses, miss_count, threshold = (
        view_unsigned(miss_array),
        len(miss_array),
        rules.admission_threshold,
    )
    position = freed_count = 0
    while position < miss_count:
        later, following = (
            misses[min(position + 10, miss_count - 1)],
            misses[min(position + 5, miss_count - 1)],
        )
        prefetch_admission(rules, buckets[later], keys[later], buckets[following])
        bucket, eligible_count, rejected_count = buckets[misses[position]], 0, 0
        first_row = WAY_COUNT * select_bucket(keys[misses[position]], rules.bucket_count)
        low, high, free_count = find_free_ways(bucket)
        while position < miss_count and buckets[misses[position]] == bucket:
            start, key, count = position, keys[misses[position]], 0
            while position < miss_count and keys[misses[position]] == key:
                count += (
                    simd.load_scalar(lookups.counts + misses[position], np.uint8)
                    if threshold > 1
                    else 0
                )
                position += 1
            has_free_way = eligible_count < free_count
            if threshold > 1 and not count_occurrences(
                writer, bucket, key, max(count, 1), threshold, has_free_way
            ):
                rejected_count += 1
                continue
            if has_free_way:
                way = find_first_way(low, high)
                low, high = low & low - 1, high & high - (low == 0)
                write_entry(writer, bucket, way, key, writer.clock)
                for index in range(start, position):
                    simd.store(lookups.ways + misses[index], np.uint8(way))
            eligible_count += 1
        add_events(writer, bucket, ADMISSIONS, min(eligible_count, free_count))
        add_events(writer, bucket, DEFERRALS, max(0, eligible_count - free_count))
        add_events(writer, bucket, REJECTIONS, rejected_count)
        missing_count = RESERVED_WAY_COUNT + eligible_count - free_count
        if eligible_count and missing_count > 0 and rules.evicts_keys:
            freed_count += evict_keys(
                writer, bucket, missing_count, first_row, freed_rows + 8 * freed_count
            )
    return freed_count


@kernel
def sort_misses(lookups: Lookups) -> NDArray[np.int64]:
    """Return the indices of the keys without a way, in the order of their hashes.

    Hashes are uniform in a range, so after a counting sort into as many bins few are out of order.
    """
    count = 0
    for index in range(lookups.key_count):
        count += simd.load_scalar(lookups.ways + index, np.uint8) == NO_WAY
    arrays = np.zeros((5, count + 1), np.int64)
    indices, hashes, bins = (
        view_unsigned(arrays[0]),
        view_unsigned(arrays[1]),
        view_unsigned(arrays[2]),
    )
    order, sorted_hashes = view_unsigned(arrays[3]), view_unsigned(arrays[4])
    position, low, high = 0, 2**63 - 1, -(2**63)
    for start in range(0, lookups.key_count if count else 0, 64):
        mask = match_bytes(lookups.ways + start, NO_WAY)
        while mask and position < count:
            indices[position] = start + simd.count_trailing_zeros(mask)
            value = int(np.int64(hash_key(load_word(lookups.keys + 8 * indices[position])))) ^ -(
                2**63
            )
            hashes[position], low, high = value, min(low, value), max(high, value)
            position, mask = position + 1, mask & mask - 1
    scale = count / (float((high >> 12) - (low >> 12)) + 1)
    for position in range(count):
        bins[int(((hashes[position] >> 12) - (low >> 12)) * scale)] += 1
    if arrays[2].max() > MAX_BIN_KEY_COUNT:
        return arrays[0][np.argsort(arrays[1, :count])]
    convert_counts_to_starts(arrays[2])
    for position in range(count):
        target = increment_count(bins, int(((hashes[position] >> 12) - (low >> 12)) * scale))
        order[target], sorted_hashes[target] = indices[position], hashes[position]
    for position in range(1, count):
        index, value, target = order[position], sorted_hashes[position], position
        while target and sorted_hashes[target - 1] > value:
            order[target], sorted_hashes[target], target = (
                order[target - 1],
                sorted_hashes[target - 1],
                target - 1,
            )
        order[target], sorted_hashes[target] = index, value
    return arrays[3, :count]


@kernel
def list_swept_buckets(rules: Any, clock: int, start: int, stop: int) -> NDArray[np.int64]:
    """Return the table's buckets in `[start, stop)` whose keys can expire at `clock`."""
    period = max(1, min(rules.ttl_steps, MAX_SWEEP_PERIOD))
    first = start + (clock - rules.frozen_step_count - start) % period
    return np.arange(first, stop if rules.ttl_steps else 0, period)


@kernel
def expire_keys(
    writer: Writer, rules: Any, buckets: NDArray[np.int64], addresses: NDArray[np.int64]
) -> NDArray[np.int64]:
    """After `resolve_keys`, sweep the table's `buckets` with `addresses`. Return freed rows."""
    freed_rows, count = np.empty(WAY_COUNT * np.count_nonzero(addresses > 0), np.int64), 0
    for index, bucket in enumerate(addresses):
        if bucket > 0:
            previous_count = count
            for way in range(WAY_COUNT):
                if 0 < read_timestamp(bucket, way) <= writer.clock - rules.ttl_steps:
                    write_entry(writer, bucket, way, 0, 0)
                    freed_rows[count], count = WAY_COUNT * buckets[index] + way, count + 1
            add_events(writer, bucket, EXPIRATIONS, count - previous_count)
    return freed_rows[:count]


@kernel
def resolve_keys(writer: Writer, rules: Any, lookups: Lookups) -> NDArray[np.int64]:
    """Write the way or NO_WAY of each key, and return the table's rows that are evicted.

    The keys are all of the step's for some buckets of one table. A repeated key's counts add up.
    """
    timestamps = lookups.scratch + 8 * BLOCK_KEY_COUNT
    begin_lookups(lookups)
    unused_word, miss_count = timestamps + 8 * BLOCK_KEY_COUNT, 0
    for start in range(0, lookups.key_count, BLOCK_KEY_COUNT):
        count = min(BLOCK_KEY_COUNT, lookups.key_count - start)
        records = reserve_records(writer, count) if writer.header else 0
        for index in range(count):
            bucket = load_word(lookups.buckets + 8 * (start + index))
            way, is_hit = check_candidates(lookups, start + index)
            address = locate_entry(bucket, way) + TIMESTAMP_OFFSET
            if records:  # For a miss, it saves a word that need not change.
                write_record(writer, records + 8 * index, bucket, address)
            simd.store(timestamps + 8 * index, select_value(is_hit, address, unused_word))
            miss_count += not is_hit
        if records:
            confirm_records(writer, records + 8 * count)
        for index in range(count):
            simd.store(load_word(timestamps + 8 * index), np.uint32(writer.clock))
    freed_rows = np.empty((1 + RESERVED_WAY_COUNT) * miss_count, np.int64)
    if not miss_count:
        return freed_rows
    return freed_rows[
        : admit_keys(writer, rules, lookups, sort_misses(lookups), simd.get_address(freed_rows))
    ]


def resolve_step(
    buckets: Buckets,
    table: TableConfig,
    keys: NDArray[np.int64],
    clock: int,
    is_used: NDArray[np.bool_] | None = None,
    frozen_step_count: int = 0,
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Process a global batch in all `buckets` of `table`. `clock` is 1 in the first step.

    Return the row or NO_ROW of each key, and the sorted rows to reset to their seeded values.
    A bucket for which `is_used` is False must be empty, and is not accessed.
    """
    if table.frozen:
        return find_rows(buckets, keys), np.empty(0, np.int64)
    rules, writer = (
        np.array([build_key_rules(table, frozen_step_count)], KEY_RULES)[0],
        Writer(clock),
    )
    lookups, swept = TableLookups(buckets, keys), list_swept_buckets(rules, clock, 0, len(buckets))
    swept = swept if is_used is None else swept[is_used[swept]]
    evicted_rows = resolve_keys(writer, rules, lookups.addresses)
    expired_rows = expire_keys(writer, rules, swept, locate_buckets(buckets, swept))
    return lookups.compute_rows(), np.sort(np.append(evicted_rows, expired_rows))
