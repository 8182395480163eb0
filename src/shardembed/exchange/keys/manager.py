"""The managing side: answers the queries of all hosts for the buckets of this one."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.keys.queries import get_header_bytes, get_message_bytes
from shardembed.exchange.keys.routes import KeyRoutes
from shardembed.exchange.owner import check_message
from shardembed.exchange.routing import Routing
from shardembed.exchange.routing_kernels import Routes
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import find_interval
from shardembed.numerics.key_directory.buckets import (
    SCRATCH_WORD_COUNT,
    WAY_PADDING,
    Lookups,
    find_ways,
    select_bucket,
)
from shardembed.numerics.key_directory.resolution import (
    expire_keys,
    list_swept_buckets,
    resolve_keys,
)
from shardembed.numerics.key_directory.undo_log import Writer
from shardembed.numerics.rows import multiply_modulo
from shardembed.system.arena import Scope

# About a millisecond, after which a more urgent task can run.
TASK_QUERY_COUNT = 2**15
MAX_TASK_COUNT = 2**10
# A freed row is `table_index << ROW_ID_BITS | row`.
ROW_ID_BITS = 40


class ManagedBuckets(NamedTuple):
    """This host's shards of the key table."""

    position_starts: NDArray[np.int64]
    bucket_counts: NDArray[np.int64]
    offsets: NDArray[np.int64]  # In the arena.
    bucket_bytes: int


class ReceivedQueries(NamedTuple):
    offsets: NDArray[np.int64]  # Of each host's message in the arena.
    reply_starts: NDArray[np.int64]
    ways: NDArray[np.uint8]
    task_segments: NDArray[np.int64]  # The first segment of each task, and their end.
    max_key_count: int  # Of one segment.


def list_managed_buckets(routing: Routing, is_live: bool) -> ManagedBuckets:
    store, keys = routing.store, routing.store.keys
    assert keys
    arrays = (keys.live[keys.starts[i] :] if is_live else each for i, each in keys.stored.items())
    return ManagedBuckets(
        np.array([store.shards[index].shard.position_start for index in keys.stored], np.int64),
        np.array(list(map(len, keys.stored.values())), np.int64),
        np.array(list(map(store.arena.get_offset, arrays)), np.int64),
        4 * keys.live.shape[1],
    )


@inline_kernel
def read_segment_start(message: int, segment: int) -> int:
    return np.int64(simd.load_scalar(message + 4 * segment, np.int32))  # type: ignore[return-value]


@kernel
def count_queries(
    key_routes: KeyRoutes,
    addresses: NDArray[np.int64],
    lengths: NDArray[np.int64],
    segment_counts: NDArray[np.int64],
    reply_starts: NDArray[np.int64],
) -> int:
    """Return the first host whose message is invalid, or -1."""
    for host, message in enumerate(addresses):
        if lengths[host] < get_header_bytes(key_routes) or read_segment_start(message, 0):
            return host
        for segment in range(len(segment_counts)):
            count = read_segment_start(message, segment + 1) - read_segment_start(message, segment)
            if count < 0:
                return host
            segment_counts[segment] += count
        key_count = read_segment_start(message, len(segment_counts))
        if lengths[host] != get_message_bytes(key_routes, key_count):
            return host
        reply_starts[host + 1] = reply_starts[host] + key_count
    return -1


def receive_queries(
    key_routes: KeyRoutes, offsets: NDArray[np.int64], lengths: NDArray[np.int64], scope: Scope
) -> ReceivedQueries:
    """Check the messages, and divide their segments into tasks with similar numbers of queries."""
    counts = np.zeros(len(key_routes.segment_tables), np.int64)
    addresses, reply_starts = scope.arena.address + offsets, np.zeros(len(offsets) + 1, np.int64)
    invalid_host = count_queries(key_routes, addresses, lengths, counts, reply_starts)
    check_message(invalid_host, len(offsets), "key queries")
    query_count = int(reply_starts[-1])
    task_size = max(TASK_QUERY_COUNT, query_count // MAX_TASK_COUNT)
    tasks = (counts.cumsum() - counts) // task_size
    task_segments = np.flatnonzero(np.diff(tasks, prepend=-1, append=-1))
    return ReceivedQueries(
        offsets,
        reply_starts,
        scope.create_array(np.uint8, query_count),
        task_segments,
        int(counts.max()),
    )


@inline_kernel
def locate_buckets(
    base: int,
    key_table: Any,
    managed: ManagedBuckets,
    rows: NDArray[np.int64],
    addresses: NDArray[np.int64],
) -> None:
    """Write the address of each of `rows` of the key table, or 0. This overwrites `rows`."""
    multiplier, row_count, bucket_bytes = (
        key_table.row_multiplier,
        key_table.row_count,
        managed.bucket_bytes,
    )
    for index in range(len(rows)):
        rows[index], addresses[index] = multiply_modulo(rows[index], multiplier, row_count), 0
    for shard in range(len(managed.offsets)):
        start, count, address = (
            managed.position_starts[shard],
            managed.bucket_counts[shard],
            base + managed.offsets[shard],
        )
        for index in range(len(rows)):
            bucket = rows[index] - start
            addresses[index] |= (address + bucket * bucket_bytes) * (
                (bucket >= 0) & (bucket < count)
            )


@inline_kernel
def copy_bytes(target: int, source: int, count: int) -> None:
    for offset in range(0, count, simd.LANE_COUNT):
        simd.store_prefix(
            target + offset,
            simd.load_prefix(source + offset, np.uint8, count - offset),
            count - offset,
        )


@kernel
def answer_queries(
    base: int,
    routes: Routes,
    key_routes: KeyRoutes,
    managed: ManagedBuckets,
    writer: Writer,
    queries: ReceivedQueries,
    task_index: int,
) -> tuple[int, NDArray[np.int64]]:
    """Return the first host with an invalid query or -1, and the freed rows by table.

    With the clock 0, the keys are only looked up.
    """
    messages, header_bytes = base + queries.offsets, get_header_bytes(key_routes)
    key_table, reply_starts = routes.tables[key_routes.key_table_index], queries.reply_starts
    starts, freed_rows = np.zeros(len(messages) + 1, np.int64), [np.int64(0)][:0]
    capacity = queries.max_key_count + max(WAY_PADDING, SCRATCH_WORD_COUNT)
    arrays = np.empty((6, capacity), np.int64)
    keys, rows, addresses = arrays[0], arrays[1], arrays[2]
    counts, ways, scratch = (
        simd.get_address(arrays[3]),
        simd.get_address(arrays[4]),
        simd.get_address(arrays[5]),
    )
    for segment in range(queries.task_segments[task_index], queries.task_segments[task_index + 1]):
        position = key_routes.segment_tables[segment]
        table, rules = key_routes.tables[position], key_routes.rules[position]
        for host in range(len(messages)):
            first = read_segment_start(messages[host], segment)
            count = read_segment_start(messages[host], segment + 1) - first
            source, target = (
                messages[host] + header_bytes,
                simd.get_address(keys) + 8 * starts[host],
            )
            for index in range(count):
                simd.store(target + 8 * index, load_word(source + 8 * (first + index)))
            source += 8 * (reply_starts[host + 1] - reply_starts[host]) + first
            copy_bytes(counts + starts[host], source, count * key_routes.has_counts)
            starts[host + 1] = starts[host] + count
        key_count, bucket_count, first_bucket = starts[-1], rules.bucket_count, table.first_bucket
        start = segment - table.first_segment << table.segment_bits
        stop, invalid_index = min(start + (1 << table.segment_bits), bucket_count), key_count
        for index in range(key_count):
            bucket = select_bucket(keys[index], bucket_count)
            rows[index] = first_bucket + bucket
            invalid_index = min(
                invalid_index, index if (bucket < start) | (bucket >= stop) else key_count
            )
        locate_buckets(base, key_table, managed, rows[:key_count], addresses)
        for index in range(key_count):
            invalid_index = min(invalid_index, key_count if addresses[index] else index)
        if invalid_index < key_count:
            return find_interval(starts, 0, len(messages), invalid_index), np.empty(0, np.int64)
        lookups = Lookups(
            key_count, simd.get_address(keys), simd.get_address(addresses), counts, ways, scratch
        )
        if table.is_frozen or not writer.clock:
            find_ways(lookups)
        else:
            for row in resolve_keys(writer, rules, lookups):
                freed_rows.append(table.table_index << ROW_ID_BITS | row)
            if rules.ttl_steps:
                swept = list_swept_buckets(rules, writer.clock, start, stop)
                swept_addresses = np.empty_like(swept)
                locate_buckets(base, key_table, managed, swept + first_bucket, swept_addresses)
                for row in expire_keys(writer, rules, swept, swept_addresses):
                    freed_rows.append(table.table_index << ROW_ID_BITS | row)
        for host in range(len(messages)):
            first = reply_starts[host] + read_segment_start(messages[host], segment)
            copy_bytes(
                simd.get_address(queries.ways) + first,
                ways + starts[host],
                starts[host + 1] - starts[host],
            )
    return -1, np.array(freed_rows, np.int64)
