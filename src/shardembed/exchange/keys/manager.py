"""The managing side: answers the queries of all hosts for the buckets of this one."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.keys.queries import get_header_bytes, get_message_bytes
from shardembed.exchange.keys.routes import KeyRoutes
from shardembed.exchange.owner import check_message
from shardembed.exchange.routing import Routing
from shardembed.exchange.routing_kernels import Routes, locate_lookups
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.key_directory.buckets import Buckets, find_ways, select_bucket
from shardembed.numerics.key_directory.resolution import list_swept_buckets, resolve_keys
from shardembed.numerics.key_directory.undo_log import Writer
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import ARENA_BYTES, Scope

# About a millisecond, after which a more urgent task can run.
TASK_QUERY_COUNT = 2**15
MAX_TASK_COUNT = 2**10
# A freed row is `table_index << ROW_ID_BITS | row`.
ROW_ID_BITS = 40
NOT_MANAGED = -(2**62)


class ManagedBuckets(NamedTuple):
    """Row `r` of the key table's shard `s` is the row `shard_starts[s] + r * stride` of `words`."""

    words: Buckets
    shard_starts: NDArray[np.int64]  # Of each of `Routes.shards`, or NOT_MANAGED.
    stride: int


class ReceivedQueries(NamedTuple):
    offsets: NDArray[np.int64]  # Of each host's message in the arena.
    reply_starts: NDArray[np.int64]
    ways: NDArray[np.uint8]
    task_segments: NDArray[np.int64]  # The first segment of each task, and their end.


def list_managed_buckets(routing: Routing, key_routes: KeyRoutes, is_live: bool) -> ManagedBuckets:
    """The stored shards are not adjacent, so their `words` are all words of the arena."""
    keys, arena = routing.store.keys, routing.store.arena
    assert keys
    starts = np.full(len(key_routes.shard_hosts), NOT_MANAGED)
    own_shards = np.flatnonzero(key_routes.shard_hosts == routing.host_index)
    for index, stored in keys.stored.items():
        starts[own_shards[index]] = keys.starts[index] if is_live else arena.get_offset(stored) // 4
    if is_live:
        return ManagedBuckets(keys.live, starts, 1)
    words = arena.get_array(ArenaOffset(0), np.uint32, ARENA_BYTES // 4, 1)
    return ManagedBuckets(words, starts, keys.live.shape[1])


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
        offsets, reply_starts, scope.create_array(np.uint8, query_count), task_segments
    )


@kernel
def locate_buckets(
    routes: Routes, key_routes: KeyRoutes, managed: ManagedBuckets, buckets: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the row of `managed.words` for each row of the key table. Others' are negative."""
    rows, stride = np.empty_like(buckets), managed.stride
    locate_lookups(routes.tables[key_routes.key_table_index], routes.positions, buckets, rows)
    for index, location in enumerate(rows):
        rows[index] = (
            managed.shard_starts[np.uint64(location >> ROW_KEY_BITS)]
            + (location & ROW_MASK) * stride
        )
    return rows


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
    addresses, header_bytes = base + queries.offsets, get_header_bytes(key_routes)
    starts, freed_rows = np.zeros(len(addresses) + 1, np.int64), [np.int64(0)][:0]
    for segment in range(queries.task_segments[task_index], queries.task_segments[task_index + 1]):
        position = key_routes.segment_tables[segment]
        table, rules = key_routes.tables[position], key_routes.rules[position]
        for host, message in enumerate(addresses):
            count = read_segment_start(message, segment + 1) - read_segment_start(message, segment)
            starts[host + 1] = starts[host] + count
        keys, buckets = np.empty(starts[-1], np.int64), np.empty(starts[-1], np.int64)
        counts, ways = np.ones(len(keys), np.uint8), np.empty(len(keys), np.uint8)
        for host, message in enumerate(addresses):
            first, host_keys = (
                read_segment_start(message, segment),
                keys[starts[host] : starts[host + 1]],
            )
            for index in range(len(host_keys)):
                host_keys[index] = load_word(message + header_bytes + 8 * (first + index))
            key_count = queries.reply_starts[host + 1] - queries.reply_starts[host]
            count_address = message + header_bytes + 8 * key_count + first
            for index in range(len(host_keys) * key_routes.has_counts):
                counts[starts[host] + index] = max(
                    1, simd.load_scalar(count_address + index, np.uint8)
                )
        bucket_count, first_bucket = rules.bucket_count, table.first_bucket
        for index in range(len(keys)):
            buckets[index] = first_bucket + select_bucket(keys[index], bucket_count)
        key_buckets = locate_buckets(routes, key_routes, managed, buckets)
        start = segment - table.first_segment << table.segment_bits
        stop = min(start + (1 << table.segment_bits), bucket_count)
        for index in range(len(keys)):
            if (key_buckets[index] < 0) | (
                np.uint64(buckets[index] - first_bucket - start) >= np.uint64(stop - start)
            ):
                host = 0
                while starts[host + 1] <= index:
                    host += 1
                return host, np.empty(0, np.int64)
        if table.is_frozen or not writer.clock:
            find_ways(managed.words, keys, key_buckets, ways)
        else:
            swept = list_swept_buckets(rules, writer.clock, start, stop)
            swept_indices = locate_buckets(routes, key_routes, managed, swept + first_bucket)
            for row in resolve_keys(
                writer, rules, keys, key_buckets, counts, swept, swept_indices, ways
            ):
                freed_rows.append(table.table_index << ROW_ID_BITS | row)
        for host, message in enumerate(addresses):
            replies = queries.ways[
                queries.reply_starts[host] + read_segment_start(message, segment) :
            ]
            for index, way in enumerate(ways[starts[host] : starts[host + 1]]):
                replies[index] = way
    return -1, np.array(freed_rows, np.int64)
