"""The requesting side: one query per distinct key of a host's samples, and the rows of the replies.

A query message has the int32 start of each segment and their end, padded to 8 bytes, then the int64
keys, and then, with `has_counts`, each key's occurrences as a saturating byte. The reply has one
byte per key: its way, or NO_WAY.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import ROW_KEY_BITS
from shardembed.data.batch import SampleBatch, remove_missing_rows
from shardembed.exchange.keys.routes import KeyRoutes
from shardembed.exchange.owner import check_messages
from shardembed.exchange.routing_kernels import Routes, locate_lookups
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import increment_count, select_value
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.key_directory.buckets import NO_ROW, WAY_COUNT, select_bucket
from shardembed.system.arena import Scope

CACHE_MULTIPLIER = 0x1E3779B97F4A7C15
MAX_CACHE_SLOT_COUNT = 2**22


class KeyQueries(NamedTuple):
    table_starts: NDArray[np.int64]  # The first query of each dynamic table.
    first_rows: NDArray[np.int64]  # Of each query's bucket.
    reply_indices: NDArray[np.int32]  # Of each query, in the replies of all managers.
    reply_starts: NDArray[np.int64]  # Of each manager.
    messages: NDArray[np.uint8]
    message_starts: NDArray[np.int64]


class DistinctKeys(NamedTuple):
    keys: NDArray[np.int64]
    counts: NDArray[np.uint8]
    groups: NDArray[np.int32]  # `manager * (segment count + 1) + segment`


@kernel
def get_cache_bits(lookup_count: int) -> int:
    """A cache has at least four slots per lookup."""
    bit_count = 4
    while 1 << bit_count < min(4 * lookup_count, MAX_CACHE_SLOT_COUNT):
        bit_count += 1
    return bit_count


@inline_kernel
def get_header_bytes(key_routes: KeyRoutes) -> int:
    return 8 * (len(key_routes.segment_tables) // 2 + 1)


@inline_kernel
def get_message_bytes(key_routes: KeyRoutes, key_count: int) -> int:
    return (
        get_header_bytes(key_routes) + 8 * key_count + (key_count + 7 & -8) * key_routes.has_counts
    )


@inline_kernel
def get_lookup_range(
    routes: Routes, table_index: int, offsets: NDArray[np.int32], sample_count: int
) -> tuple[int, int]:
    table = routes.tables[table_index]
    start, stop = (table.feature_start * sample_count, table.feature_stop * sample_count)
    return np.int64(offsets[start]), np.int64(offsets[stop])  # type: ignore[return-value]


@inline_kernel
def number_keys(ids: NDArray[np.int64], scratch: NDArray[np.int32], keys: NDArray[np.int64]) -> int:
    """Replace each of `ids` by its index in the resulting `keys`, and return their number.

    A direct-mapped cache needs no branch. Its collisions repeat a few keys, which managers allow.
    """
    count, bit_count = len(ids), get_cache_bits(len(ids))
    scratch[2 * count : 2 * count + (1 << bit_count)] = 0
    values, output, words = view_unsigned(ids), view_unsigned(keys), view_unsigned(scratch)
    for index in range(count):
        words[index] = 2 * count + (
            np.uint64(values[index] * CACHE_MULTIPLIER) >> np.uint64(64 - bit_count)
        )
    for index in range(count):
        slot = words[index]
        first = select_value(values[words[slot]] == values[index], words[slot], index)
        words[slot] = words[index] = first
    key_count = 0
    for index in range(count):
        first, output[key_count], words[count + index] = words[index], values[index], key_count
        key_count += first == index
    for index in range(count):
        values[index] = words[count + words[index]]
    return key_count


@kernel
def find_distinct_keys(
    routes: Routes,
    key_routes: KeyRoutes,
    offsets: NDArray[np.int32],
    id_array: NDArray[np.int64],
    sample_count: int,
    scratch: NDArray[np.int32],
    distinct: DistinctKeys,
    queries: KeyQueries,
    group_counts: NDArray[np.int32],
) -> int:
    """Replace each key of `id_array` by the index of its query in its table. Return their count."""
    ids, counts = view_unsigned(id_array), view_unsigned(distinct.counts)
    hosts, first_rows = view_unsigned(key_routes.shard_hosts), queries.first_rows
    stride, count = len(key_routes.segment_tables) + 1, 0
    for position, table in enumerate(key_routes.tables):
        start, stop = get_lookup_range(routes, table.table_index, offsets, sample_count)
        queries.table_starts[position] = first_query = count
        count += number_keys(id_array[start:stop], scratch, distinct.keys[count:])
        if key_routes.has_counts:
            distinct.counts[first_query:count] = 0
            for lookup in range(start, stop):
                counts[first_query + ids[lookup]] += counts[first_query + ids[lookup]] < 0xFF
        table_keys, table_rows = distinct.keys[first_query:count], first_rows[first_query:count]
        groups, locations = distinct.groups[first_query:count], np.empty(len(table_keys), np.int64)
        bucket_count, first_bucket = key_routes.rules[position].bucket_count, table.first_bucket
        for index in range(len(table_keys)):
            table_rows[index] = first_bucket + select_bucket(table_keys[index], bucket_count)
        locate_lookups(
            routes.tables[key_routes.key_table_index], routes.positions, table_rows, locations
        )
        first_segment, segment_bits = table.first_segment, table.segment_bits
        for index in range(len(table_keys)):
            bucket = table_rows[index] - first_bucket
            group = (
                hosts[locations[index] >> ROW_KEY_BITS] * stride
                + first_segment
                + (bucket >> segment_bits)
            )
            groups[index], table_rows[index] = group, WAY_COUNT * bucket
            group_counts[np.uint64(group)] += 1
    return count


@kernel
def write_queries(
    key_routes: KeyRoutes,
    distinct: DistinctKeys,
    group_counts: NDArray[np.int32],
    queries: KeyQueries,
) -> None:
    _, _, reply_indices, reply_starts, messages, message_starts = queries
    stride, base = len(key_routes.segment_tables) + 1, simd.get_address(messages)
    # For each group: the addresses of its manager's keys and counts, and its first reply.
    managers = np.empty(len(group_counts), np.uint16)
    addresses = np.empty((len(reply_starts), 2), np.int64)
    for manager in range(len(reply_starts) - 1):
        message, key_count = base + message_starts[manager], 0
        simd.store(message + get_header_bytes(key_routes) - 4, np.int32(0))
        for group in range(manager * stride, (manager + 1) * stride):
            simd.store(message + 4 * (group - manager * stride), np.int32(key_count))
            group_counts[group], key_count = key_count, key_count + group_counts[group]
            managers[group] = manager
        addresses[manager, 0] = message + get_header_bytes(key_routes)
        addresses[manager, 1] = addresses[manager, 0] + 8 * key_count
        reply_starts[manager + 1] = reply_starts[manager] + key_count
        message_starts[manager + 1] = message_starts[manager] + get_message_bytes(
            key_routes, key_count
        )
    keys, counts, groups = distinct
    for query in range(len(reply_indices)):
        group = np.uint32(groups[query])  # type: ignore[assignment]
        manager, index = managers[group], increment_count(group_counts, group)
        simd.store(addresses[manager, 0] + 8 * index, keys[query])
        if key_routes.has_counts:
            simd.store(addresses[manager, 1] + index, counts[query])
        reply_indices[query] = reply_starts[manager] + index


def list_key_queries(
    routes: Routes, key_routes: KeyRoutes, host_count: int, batch: SampleBatch, scope: Scope
) -> KeyQueries:
    """Until `replace_keys`, the IDs of dynamic tables in `batch` are indices of queries."""
    tables = routes.tables[key_routes.tables["table_index"]]
    starts = batch.offsets[tables["feature_start"] * batch.sample_count]
    lookup_counts = batch.offsets[tables["feature_stop"] * batch.sample_count] - starts
    capacity, stride = int(lookup_counts.sum()) + 1, len(key_routes.segment_tables) + 1
    queries = KeyQueries(
        scope.create_array(np.int64, len(tables)),
        scope.create_array(np.int64, capacity),
        np.empty(0, np.int32),
        np.zeros(host_count + 1, np.int64),
        np.empty(0, np.uint8),
        np.zeros(host_count + 1, np.int64),
    )
    with scope.create_child() as temporary:
        distinct = DistinctKeys(
            temporary.create_array(np.int64, capacity),
            temporary.create_array(np.uint8, capacity),
            temporary.create_array(np.int32, capacity),
        )
        group_counts, max_count = (
            temporary.create_zeros(np.int32, host_count * stride),
            int(lookup_counts.max()),
        )
        scratch = temporary.create_array(np.int32, 2 * max_count + 2 ** get_cache_bits(max_count))
        lookups = (batch.offsets, batch.ids, batch.sample_count)
        count = find_distinct_keys(
            routes, key_routes, *lookups, scratch, distinct, queries, group_counts
        )
        queries = queries._replace(
            first_rows=queries.first_rows[:count],
            reply_indices=scope.create_array(np.int32, count),
            messages=scope.create_array(np.uint8, host_count * (4 * stride + 16) + 9 * count),
        )
        write_queries(key_routes, distinct, group_counts, queries)
    return queries


@kernel
def write_rows(
    routes: Routes,
    key_routes: KeyRoutes,
    offsets: NDArray[np.int32],
    id_array: NDArray[np.int64],
    sample_count: int,
    queries: KeyQueries,
    way_array: NDArray[np.uint8],
) -> bool:
    """Replace each query index by its row or NO_ROW. Return whether any key has no row."""
    ids, rows, ways = (
        view_unsigned(id_array),
        view_unsigned(queries.first_rows),
        view_unsigned(way_array),
    )
    has_missing_row = False
    for query, reply_index in enumerate(queries.reply_indices):
        way = ways[reply_index]
        rows[query] = select_value(way < WAY_COUNT, rows[query] + way, NO_ROW)
        has_missing_row |= way >= WAY_COUNT
    for position, table in enumerate(key_routes.tables):
        start, stop = get_lookup_range(routes, table.table_index, offsets, sample_count)
        first_query = queries.table_starts[position]
        for lookup in range(start, stop):
            ids[lookup] = rows[first_query + ids[lookup]]
    return has_missing_row


def replace_keys(
    job: Job,
    routes: Routes,
    key_routes: KeyRoutes,
    batch: SampleBatch,
    queries: KeyQueries,
    replies: list[NDArray[np.uint8]],
) -> SampleBatch:
    """Overwrite `batch` with rows, and remove the keys without one. `replies` are by manager."""
    check_messages(np.diff(queries.reply_starts) != list(map(len, replies)), "ways of keys")
    lookups = (batch.offsets, batch.ids, batch.sample_count)
    has_missing_row = write_rows(routes, key_routes, *lookups, queries, np.concatenate(replies))
    return remove_missing_rows(job, batch) if has_missing_row else batch
