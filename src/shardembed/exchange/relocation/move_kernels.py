"""Asks the homes where this host's relocated rows are, and follows their orders to move rows.

exchange/relocation/location_kernels.py defines the terms and the message format.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.owner_kernels import read_word
from shardembed.exchange.relocation.location_kernels import AT_HOME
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
    keys: NDArray[np.int64]  # `shard << ROW_KEY_BITS | row` in the home shard.
    entries: NDArray[np.int32]  # Grouped by home: the messages.
    home_starts: NDArray[np.int64]


@inline_kernel
def get_guest_row(holder: int, home: int, quota: int, slot: int) -> int:
    """Return the row in a holder's pool, which has one quota for each other host."""
    return (home - (home > holder)) * quota + slot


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
    lookup_queries, keys, entries, home_starts = queries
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
                home_starts[shards[shard].channel] += 1
                count += 1
            lookup_queries[lookup] = hash_slots[slot + 1]
    convert_counts_to_starts(home_starts)
    cursors = home_starts.copy()
    for query in range(count):
        home_shard = shards[keys[query] >> ROW_KEY_BITS]
        entries[cursors[home_shard.channel]] = home_shard.entry_start + (keys[query] & ROW_MASK)
        cursors[home_shard.channel] += 1


@kernel
def count_orders(
    base: int,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    home_starts: NDArray[np.int64],
    slot_limits: NDArray[np.int64],
    order_counts: NDArray[np.int64],
) -> int:
    """Fill in `order_counts[home, kind * host_count + peer]`. Return an invalid home, or -1."""
    header_count = order_counts.shape[1]
    for home in range(len(offsets)):
        address, slot_count = base + offsets[home], 0
        if lengths[home] < 4 * header_count:
            return home
        for order in range(header_count):
            order_counts[home, order] = read_word(address + 4 * order)
            slot_count += order_counts[home, order]
        query_count = home_starts[home + 1] - home_starts[home]
        if lengths[home] != 4 * (header_count + slot_count + query_count):
            return home
        for index in range(header_count, header_count + slot_count):
            if read_word(address + 4 * index) >= slot_limits[home]:
                return home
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
    """Replace each key by that of the row at its holder. The last `shards` are the guest pools.

    Return the first home that sent an invalid location, or -1.
    """
    _, keys, _, home_starts = queries
    host_count = len(message_ends)
    addresses = np.empty(host_count, np.int64)
    for home in range(host_count):
        addresses[home] = (
            base + message_ends[home] - 4 * (home_starts[home + 1] - home_starts[home])
        )
    for query in range(home_starts[-1]):
        home = shards[keys[query] >> ROW_KEY_BITS].channel
        location = np.int64(simd.load_scalar(addresses[home], np.int32))
        addresses[home] += 4
        if location != AT_HOME:
            holder, slot = location >> slot_bits, location & (1 << slot_bits) - 1
            if not 0 <= holder < host_count or holder == home or slot >= quota:
                return home
            shard = len(shards) - host_count + holder
            keys[query] = shard << ROW_KEY_BITS | get_guest_row(holder, home, quota, slot)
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
    """Write the local key of each row to send or receive, by kind, then peer, then home.

    `entry_starts` has the first entry of each local shard. The guest pool is the last shard.
    """
    guest_shard, count = len(entry_starts) - 1, 0
    addresses = base + offsets + 4 * order_counts.shape[1]
    for order in range(order_counts.shape[1]):
        for home in range(len(offsets)):
            for _ in range(order_counts[home, order]):
                slot = read_word(addresses[home])
                addresses[home] += 4
                if home == host_index:
                    shard = find_interval(entry_starts, 0, guest_shard, slot)
                    row_keys[count] = shard << ROW_KEY_BITS | slot - entry_starts[shard]
                else:
                    row_keys[count] = guest_shard << ROW_KEY_BITS | get_guest_row(
                        host_index, home, quota, slot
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
