"""One training step of a key directory: timestamps, admission, eviction and expiration.

The result depends only on the buckets and on the multiset of the step's keys. No row is both used
and freed in a step, and a freed row is free from the next step on.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import TableConfig
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import build_record, define_record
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
    USAGE_START,
    WAY_COUNT,
    Buckets,
    compute_rows,
    compute_tag,
    create_candidates,
    find_block_ways,
    find_rows,
    hash_key,
    locate_word,
    match_bytes,
    read_entry,
    select_bucket,
    select_buckets,
)
from shardembed.numerics.key_directory.undo_log import Writer, create_unlogged_writer, write_word

# Each bucket keeps this many rows free, so that admission writes no weights.
RESERVED_WAY_COUNT = 4
MAX_SWEEP_PERIOD = 1024

KEY_RULES = define_record("bucket_count", "admission_threshold", "evicts_keys", "ttl_steps")


def build_key_rules(table: TableConfig) -> tuple[float, ...]:
    return build_record(
        KEY_RULES,
        bucket_count=table.row_count // WAY_COUNT,
        admission_threshold=table.admission_threshold,
        evicts_keys=table.eviction_policy == "lru",
        ttl_steps=table.ttl_steps,
    )


@inline_kernel
def prefetch_words(buckets: Buckets, bucket: int, start: int, stop: int) -> None:
    for word in range(start, stop, 16):
        simd.prefetch(locate_word(buckets, bucket, word))


@kernel
def write_pair(writer: Writer, bucket: int, word: int, value: int) -> None:
    """Write the int64 `value` to two words, as far as they differ."""
    changed_bits = load_word(locate_word(writer.buckets, bucket, word)) ^ value
    for half in range(2):
        if changed_bits >> 32 * half & 0xFFFFFFFF:
            write_word(writer, bucket, word + half, value >> 32 * half)


@inline_kernel
def add_events(writer: Writer, bucket: int, field: int, count: int) -> None:
    if count:
        word = USAGE_START + 2 * field
        write_pair(
            writer, bucket, word, load_word(locate_word(writer.buckets, bucket, word)) + count
        )


@kernel
def write_entry(writer: Writer, bucket: int, way: int, key: int, timestamp: int) -> None:
    word, shift = ENTRY_START + ENTRY_WIDTH * way, 8 * (way & 3)
    tags = np.int64(writer.buckets[bucket, way >> 2]) & ~(0xFF << shift)
    write_word(writer, bucket, way >> 2, tags | (compute_tag(key) if timestamp else 0) << shift)
    write_pair(writer, bucket, word, key)
    write_word(writer, bucket, word + 2, timestamp)


@inline_kernel
def free_way(writer: Writer, bucket: int, way: int) -> None:
    write_entry(writer, bucket, way, np.int64(0), np.int64(0))  # type: ignore[arg-type]


@inline_kernel
def list_free_ways(buckets: Buckets, bucket: int, free_ways: NDArray[np.int64]) -> int:
    count = 0
    for first_way in (0, 64):
        mask = match_bytes(locate_word(buckets, bucket, 0) + first_way, 0)
        while mask:
            free_ways[count] = first_way + simd.count_trailing_zeros(mask)
            count, mask = count + 1, mask & mask - 1
    return count


@inline_kernel
def locate_counters(key: int) -> int:
    return COUNTER_START + 2 * (np.int64(hash_key(key)) >> 8 & WAY_COUNT - 1)  # type: ignore[return-value]


@inline_kernel
def count_occurrences(
    writer: Writer, bucket: int, key: int, count: int, threshold: int, has_free_way: bool
) -> bool:
    """Return whether `key` has reached `threshold`. Admission frees its counter.

    A counter is a 12-bit fingerprint and a 4-bit count. The most recent of a set has the low bits.
    """
    word, fingerprint = locate_counters(key), int(np.int64(hash_key(key))) >> 16 & 0xFFF
    counters, remaining = load_word(locate_word(writer.buckets, bucket, word)), 0
    for shift in range(48, -1, -16):
        counter = counters >> shift & 0xFFFF
        if counter >> 4 == fingerprint:
            count += counter & 0xF
        elif counter:
            remaining = remaining << 16 | counter
    if not (count >= threshold and has_free_way):
        remaining = remaining << 16 | fingerprint << 4 | min(count, threshold - 1)
    write_pair(writer, bucket, word, remaining)
    return count >= threshold


@inline_kernel
def evict_keys(
    writer: Writer, bucket: int, count: int, first_row: int, freed_rows: list[int]
) -> None:
    """Free up to `count` ways that this step does not use, by timestamp and then by way."""
    evicted_count = age_sum = 0
    for _ in range(count):
        oldest = 1 << 62
        for way in range(WAY_COUNT):  # Subtracting 1 ranks a free way last.
            oldest = min(
                oldest, (read_entry(writer.buckets, bucket, way)[1] - 1 & 0xFFFFFFFF) << 8 | way
            )
        age = writer.clock - (oldest >> 8) - 1
        if age <= 0:
            break
        free_way(writer, bucket, oldest & 0xFF)
        freed_rows.append(first_row + (oldest & 0xFF))
        evicted_count, age_sum = evicted_count + 1, age_sum + age
    add_events(writer, bucket, EVICTIONS, evicted_count)
    add_events(writer, bucket, EVICTED_AGES, age_sum)


@kernel
def admit_keys(
    writer: Writer,
    rules: Any,
    keys: NDArray[np.int64],
    key_buckets: NDArray[np.int64],
    counts: NDArray[np.uint8],
    misses: NDArray[np.int64],
    ways: NDArray[np.uint8],
    freed_rows: list[int],
) -> None:
    """`misses` are the indices of the keys without a way, in the order of their hashes."""
    buckets, threshold, position = writer.buckets, rules.admission_threshold, 0
    free_ways = np.empty(WAY_COUNT, np.int64)
    while position < len(misses):
        ahead = misses[min(position + 6, len(misses) - 1)]
        prefetch_words(buckets, key_buckets[ahead], 0, ENTRY_START)
        simd.prefetch(locate_word(buckets, key_buckets[ahead], locate_counters(keys[ahead])))
        bucket = key_buckets[misses[min(position + 3, len(misses) - 1)]]
        if list_free_ways(buckets, bucket, free_ways) > RESERVED_WAY_COUNT:
            simd.prefetch(locate_word(buckets, bucket, ENTRY_START + ENTRY_WIDTH * free_ways[0]))
        elif rules.evicts_keys:
            prefetch_words(buckets, bucket, ENTRY_START, COUNTER_START)
        bucket, eligible_count, rejected_count = key_buckets[misses[position]], 0, 0
        first_row = WAY_COUNT * select_bucket(keys[misses[position]], rules.bucket_count)
        free_count = list_free_ways(buckets, bucket, free_ways)
        while position < len(misses) and key_buckets[misses[position]] == bucket:
            start, key, count = position, keys[misses[position]], 0
            while position < len(misses) and keys[misses[position]] == key:
                count, position = count + counts[misses[position]], position + 1
            has_free_way = eligible_count < free_count
            if threshold > 1 and not count_occurrences(
                writer, bucket, key, count, threshold, has_free_way
            ):
                rejected_count += 1
                continue
            if has_free_way:
                write_entry(writer, bucket, free_ways[eligible_count], key, writer.clock)
                for index in misses[start:position]:
                    ways[index] = free_ways[eligible_count]
            eligible_count += 1
        add_events(writer, bucket, ADMISSIONS, min(eligible_count, free_count))
        add_events(writer, bucket, DEFERRALS, max(0, eligible_count - free_count))
        add_events(writer, bucket, REJECTIONS, rejected_count)
        if eligible_count and rules.evicts_keys:
            missing_count = RESERVED_WAY_COUNT + eligible_count - free_count
            evict_keys(writer, bucket, missing_count, first_row, freed_rows)


@kernel
def list_swept_buckets(rules: Any, clock: int, start: int, stop: int) -> NDArray[np.int64]:
    """Return the table's buckets in `[start, stop)` whose keys can expire at `clock`."""
    period = max(1, min(rules.ttl_steps, MAX_SWEEP_PERIOD))
    return np.arange(start + (clock - start) % period, stop if rules.ttl_steps else 0, period)


@inline_kernel
def expire_keys(
    writer: Writer, bucket: int, ttl_steps: int, first_row: int, freed_rows: list[int]
) -> None:
    count = 0
    for way in range(WAY_COUNT):
        if 0 < read_entry(writer.buckets, bucket, way)[1] <= writer.clock - ttl_steps:
            free_way(writer, bucket, way)
            freed_rows.append(first_row + way)
            count += 1
    add_events(writer, bucket, EXPIRATIONS, count)


@kernel
def resolve_keys(
    writer: Writer,
    rules: Any,
    keys: NDArray[np.int64],
    key_buckets: NDArray[np.int64],
    counts: NDArray[np.uint8],
    swept_buckets: NDArray[np.int64],
    swept_indices: NDArray[np.int64],
    ways: NDArray[np.uint8],
) -> NDArray[np.int64]:
    """Write the way or NO_WAY of each key, and return the table's rows that are freed.

    `keys` are all of the step's keys for some buckets of one table. One may repeat, and then its
    `counts` add up. `key_buckets` index `writer.buckets`. So do `swept_indices`, or are negative,
    for the table's `swept_buckets`.
    """
    buckets, candidates, freed_rows = writer.buckets, create_candidates(), [np.int64(0)][:0]
    for start in range(0, len(keys), BLOCK_KEY_COUNT):
        hit_count = find_block_ways(buckets, keys, key_buckets, start, ways, candidates)
        stale_count = np.uint64(0)
        for hit in candidates[:hit_count]:
            candidates[stale_count] = hit
            _, timestamp = read_entry(buckets, key_buckets[np.uint64(hit >> 8)], hit & 0xFF)
            stale_count += np.uint64(timestamp != writer.clock)
        for hit in candidates[:stale_count]:
            word = ENTRY_START + ENTRY_WIDTH * (hit & 0xFF) + 2
            write_word(writer, key_buckets[np.uint64(hit >> 8)], word, writer.clock)
    misses, miss_count = np.empty(len(keys), np.int64), np.uint64(0)
    for index in range(len(keys)):
        misses[miss_count] = index
        miss_count += np.uint64(ways[index] == NO_WAY)
    hashes = np.empty(miss_count, np.uint64)
    for index in range(len(hashes)):
        hashes[index] = hash_key(keys[misses[index]])
    order = np.argsort(hashes)
    for index in range(len(order)):
        order[index] = misses[order[index]]
    admit_keys(writer, rules, keys, key_buckets, counts, order, ways, freed_rows)  # type: ignore[arg-type]
    for index in range(len(swept_buckets)):
        if swept_indices[index] >= 0:
            first_row = WAY_COUNT * swept_buckets[index]
            expire_keys(writer, swept_indices[index], rules.ttl_steps, first_row, freed_rows)
    return np.array(freed_rows, np.int64)


def resolve_step(
    buckets: Buckets, table: TableConfig, keys: NDArray[np.int64], clock: int
) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Process a global batch in all `buckets` of `table`. `clock` is 1 in the first step.

    Return the row or NO_ROW of each key, and the sorted rows to reset to their seeded values.
    """
    if table.frozen:
        return find_rows(buckets, keys), np.empty(0, np.int64)
    keys, rules = (
        np.require(keys, np.int64, ["C", "W"]),
        np.array([build_key_rules(table)], KEY_RULES)[0],
    )
    key_buckets, ways = select_buckets(keys, len(buckets)), np.empty(len(keys), np.uint8)
    swept = list_swept_buckets(rules, clock, 0, len(buckets))
    writer, counts = create_unlogged_writer(buckets, clock), np.ones(len(keys), np.uint8)
    freed_rows = resolve_keys(writer, rules, keys, key_buckets, counts, swept, swept, ways)
    return compute_rows(key_buckets, ways), np.sort(freed_rows)
