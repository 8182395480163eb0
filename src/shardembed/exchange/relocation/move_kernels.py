"""Asks the owners where this host's relocated rows are, and follows their orders to move rows.

exchange/relocation/location_kernels.py defines the terms and the message format.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.owner_kernels import read_word
from shardembed.exchange.relocation.location_kernels import AT_OWNER
from shardembed.exchange.request_messages import Outgoing
from shardembed.exchange.requester_kernels import Routes, locate_row
from shardembed.exchange.sums import HEADER_BITS, ROW_MASK
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import (
    convert_counts_to_starts,
    find_hash_slot,
    find_interval,
    get_hash_mask,
)
from shardembed.numerics.codec import FLOAT32_HEADER


class RowQueries(NamedTuple):
    """One query per distinct relocated row of a host's samples."""

    lookup_queries: NDArray[np.int32]  # Undefined for the lookups of other tables.
    keys: NDArray[np.int64]  # `shard << ROW_KEY_BITS | row` in the owner shard.
    entries: NDArray[np.int32]  # Grouped by owner: the messages.
    owner_starts: NDArray[np.int64]


@inline_kernel
def get_pool_row(current_host: int, owner: int, quota: int, slot: int) -> int:
    """Return the row in a current host's pool, which has one quota for each other host."""
    return (owner - (owner > current_host)) * quota + slot


@kernel
def list_queries(
    routes: Routes,
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    sample_count: int,
    hash_slots: NDArray[np.int64],
    queries: RowQueries,
) -> None:
    tables, shards, positions = routes
    lookup_queries, keys, entries, owner_starts = queries
    count = 0
    for table_index in range(len(tables)):
        table = tables[table_index]
        if not table.is_relocated:
            continue
        start = np.int64(offsets[table.feature_start * sample_count])
        stop = np.int64(offsets[table.feature_stop * sample_count])
        first_query, mask = count, get_hash_mask(stop - start)
        for lookup in range(start, stop):
            slot = find_hash_slot(hash_slots, mask, ids[lookup], first_query)
            if hash_slots[slot + 1] < first_query:
                hash_slots[slot], hash_slots[slot + 1] = ids[lookup], count
                _, shard, row = locate_row(table, positions, ids[lookup])
                keys[count] = shard << ROW_KEY_BITS | row
                owner_starts[shards[shard].channel] += 1
                count += 1
            lookup_queries[lookup] = hash_slots[slot + 1]
    convert_counts_to_starts(owner_starts)
    cursors = owner_starts.copy()
    for query in range(count):
        owner_shard = shards[keys[query] >> ROW_KEY_BITS]
        entries[cursors[owner_shard.channel]] = owner_shard.entry_start + (keys[query] & ROW_MASK)
        cursors[owner_shard.channel] += 1


@kernel
def count_orders(
    base: int,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    owner_starts: NDArray[np.int64],
    slot_limits: NDArray[np.int64],
    order_counts: NDArray[np.int64],
) -> int:
    """Fill in `order_counts[owner, kind * host_count + peer]`. Return an invalid owner, or -1."""
    header_count = order_counts.shape[1]
    for owner in range(len(offsets)):
        address, slot_count = base + offsets[owner], 0
        if lengths[owner] < 4 * header_count:
            return owner
        for order in range(header_count):
            order_counts[owner, order] = read_word(address + 4 * order)
            slot_count += order_counts[owner, order]
        query_count = owner_starts[owner + 1] - owner_starts[owner]
        if lengths[owner] != 4 * (header_count + slot_count + query_count):
            return owner
        for index in range(header_count, header_count + slot_count):
            if read_word(address + 4 * index) >= slot_limits[owner]:
                return owner
    return -1


@kernel
def resolve_queries(
    base: int,
    shards: NDArray[Any],
    message_ends: NDArray[np.int64],
    quota: int,
    slot_bits: int,
    queries: RowQueries,
) -> int:
    """Replace each key by that of the row at its current host. The last `shards` are the pools.

    Return the first owner that sent an invalid location, or -1.
    """
    _, keys, _, owner_starts = queries
    host_count = len(message_ends)
    addresses = np.empty(host_count, np.int64)
    for owner in range(host_count):
        addresses[owner] = (
            base + message_ends[owner] - 4 * (owner_starts[owner + 1] - owner_starts[owner])
        )
    for query in range(owner_starts[-1]):
        owner = shards[keys[query] >> ROW_KEY_BITS].channel
        location = np.int64(simd.load_scalar(addresses[owner], np.int32))
        addresses[owner] += 4
        if location != AT_OWNER:
            current_host, slot = location >> slot_bits, location & (1 << slot_bits) - 1
            if not 0 <= current_host < host_count or current_host == owner or slot >= quota:
                return owner
            shard = len(shards) - host_count + current_host
            keys[query] = shard << ROW_KEY_BITS | get_pool_row(current_host, owner, quota, slot)
    return -1


@kernel
def list_moved_rows(
    base: int,
    offsets: NDArray[np.int64],
    order_counts: NDArray[np.int64],
    host_index: int,
    quota: int,
    entry_starts: NDArray[np.int64],
    row_keys: NDArray[np.int64],
) -> None:
    """Write the local key of each row to send or receive, by kind, then peer, then owner.

    `entry_starts` has the first entry of each local shard. The relocation pool is the last shard.
    """
    pool_shard, count = len(entry_starts) - 1, 0
    addresses = base + offsets + 4 * order_counts.shape[1]
    for order in range(order_counts.shape[1]):
        for owner in range(len(offsets)):
            for _ in range(order_counts[owner, order]):
                slot = read_word(addresses[owner])
                addresses[owner] += 4
                if owner == host_index:
                    shard = find_interval(entry_starts, 0, pool_shard, slot)
                    row_keys[count] = shard << ROW_KEY_BITS | slot - entry_starts[shard]
                else:
                    row_keys[count] = pool_shard << ROW_KEY_BITS | get_pool_row(
                        host_index, owner, quota, slot
                    )
                count += 1


@kernel
def list_row_vectors(
    shards: NDArray[Any],
    row_keys: NDArray[np.int64],
    state_width: int,
    is_sent: bool,
    out: Outgoing,
) -> None:
    """List each row's weights and, if it has any, its state, as sums of one source.

    Sent vectors read the row. Received ones read reference `i` and target the row's floats.
    """
    starts, sources, widths, targets = out.sums
    index = float_count = 0
    for key in row_keys:
        shard, row = shards[key >> ROW_KEY_BITS], key & ROW_MASK
        address, width = shard.weights + 4 * row * shard.column_count, shard.column_count
        for _ in range(2 if state_width else 1):
            starts[index], widths[index] = index, width
            sources[index] = address << HEADER_BITS | FLOAT32_HEADER if is_sent else ~index
            targets[index] = float_count if is_sent else address // 4
            index, float_count = index + 1, float_count + width
            address = shard.weights + 4 * (shard.row_count * shard.column_count + row * state_width)
            width = state_width
    starts[index], targets[index] = index, float_count
