"""Asks the managers where the relocated rows of a batch are, and follows their orders.

exchange/relocation/location_kernels.py defines the terms and the message format.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.owner_kernels import read_word
from shardembed.exchange.relocation.location_kernels import ACCESS, KIND_BITS, READ, RECEIVE_EARLY
from shardembed.exchange.request_lists import NO_KEY, ExtraRows, RowQueries
from shardembed.exchange.request_messages import Outgoing
from shardembed.exchange.routing_kernels import SHARD_DESCRIPTOR, Routes, locate_lookups
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.indexing import (
    convert_counts_to_starts,
    find_or_insert,
    get_hash_mask,
    increment_count,
    select_value,
)
from shardembed.jit.records import view_element
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import FLOAT32_HEADER
from shardembed.storage.slots import SlotArrays
from shardembed.system.addresses import Address


class MoveCommands(NamedTuple):
    """Rows to send or receive, in the order of the managers' messages."""

    keys: NDArray[np.int64]  # `index in held_shards << ROW_KEY_BITS | row`
    lists: NDArray[np.int32]  # `kind * host_count + peer`
    list_starts: NDArray[np.int64]
    arrivals: NDArray[np.int32]  # [local slot or entry, received row]


@kernel
def list_queries(
    routes: Routes,
    offsets: NDArray[np.int32],
    ids: NDArray[np.int64],
    sample_count: int,
    extra: ExtraRows,
    hash_slots: NDArray[np.int64],
    queries: RowQueries,
) -> None:
    tables, shards, positions = routes
    lookup_queries, keys = view_unsigned(queries.lookup_queries), view_unsigned(queries.keys)
    slots, id_values, count = view_unsigned(hash_slots), view_unsigned(ids), 0
    # Until the end, `vacated_keys` has the ID of each query, and then its manager and entry.
    values, manager_starts = view_unsigned(queries.vacated_keys), queries.manager_starts
    for table_index in range(len(tables)):
        table = tables[table_index]
        if not table.is_relocated:
            continue
        start = np.int64(offsets[table.feature_start * sample_count])
        stop = np.int64(offsets[table.feature_stop * sample_count])
        first_query, mask = count, get_hash_mask(2 * (stop - start))
        for lookup in range(start, stop):  # Branch-free: whether an ID is new is unpredictable.
            values[count] = row_id = id_values[lookup]
            query = find_or_insert(slots, mask, row_id, first_query, count)
            lookup_queries[lookup], count = query, count + (query == count)
        if len(extra.rows):
            for index in range(
                extra.table_starts[table_index], extra.table_starts[table_index + 1]
            ):
                values[count], lookup_queries[len(ids) + index] = extra.rows[index], count
                count += 1
        row_ids = queries.vacated_keys[first_query:count]
        locate_lookups(table, positions, row_ids, queries.keys[first_query:])
    host_count, cursors = np.uint64(len(manager_starts) - 1), view_unsigned(manager_starts)
    for query in range(count):
        shard = view_element(
            simd.get_address(shards), keys[query] >> ROW_KEY_BITS, SHARD_DESCRIPTOR
        )
        owner_slot = np.uint64(shard.first_slot + (keys[query] & ROW_MASK))
        entry, manager = np.int64(owner_slot // host_count), np.int64(owner_slot % host_count)
        values[query] = manager << 32 | entry
        increment_count(cursors, manager)
    convert_counts_to_starts(manager_starts)
    cursors = view_unsigned(manager_starts.copy())
    entries, entry_queries = view_unsigned(queries.entries), view_unsigned(queries.entry_queries)
    for query in range(count):
        position = increment_count(cursors, values[query] >> 32)
        entries[position], entry_queries[position] = np.int32(values[query]), query
        values[query] = NO_KEY


@inline_kernel
def decode_order(order: int, host_count: int, manager: int) -> tuple[int, int, int]:
    """Return the local slot, the peer and the kind."""
    peer = np.int64(np.uint32(order >> KIND_BITS) % np.uint32(host_count))
    return int((order >> KIND_BITS) - peer + manager), int(peer), order & (1 << KIND_BITS) - 1


@inline_kernel
def has_same_format(first: Any, second: Any) -> bool:
    return (first.column_count == second.column_count) & (first.weight_bytes == second.weight_bytes)


@kernel
def read_orders(
    base: Address,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    shards: NDArray[Any],
    slots: SlotArrays,
    host_index: int,
    queries: RowQueries,
    moves: MoveCommands,
) -> int:
    """Replace each key of `queries` by that of the row's slot in this step, and fill in `moves`.

    Return the first manager that sent an invalid order, or -1.
    """
    host_starts, range_starts = view_unsigned(slots.host_starts), view_unsigned(slots.range_starts)
    range_stops, range_shards = view_unsigned(slots.range_stops), view_unsigned(slots.range_shards)
    block_ranges, descriptors = view_unsigned(slots.block_ranges), simd.get_address(shards)
    keys, vacated_keys = view_unsigned(queries.keys), view_unsigned(queries.vacated_keys)
    entries, entry_queries = view_unsigned(queries.entries), view_unsigned(queries.entry_queries)
    move_keys, move_lists = view_unsigned(moves.keys), view_unsigned(moves.lists)
    filled_slots, filled_entries = (
        view_unsigned(moves.arrivals[0]),
        view_unsigned(moves.arrivals[1]),
    )
    list_counts, list_starts = view_unsigned(moves.list_starts), moves.list_starts
    host_count, move_count, arrival_count = len(offsets), 0, 0
    # Each order's kind and its slot's key. Separate loops let their cache misses overlap.
    order_arrays = np.empty((2, lengths.max() >> 2), np.int64)
    orders, order_keys = view_unsigned(order_arrays[0]), view_unsigned(order_arrays[1])
    for manager in range(host_count):
        order_count = lengths[manager] >> 2
        for index in range(order_count):
            order = read_word(base + offsets[manager] + 4 * index)
            local_slot, peer, kind = decode_order(order, host_count, manager)
            host = select_value(kind >= ACCESS, peer, host_index)
            slot = host_starts[host] + local_slot
            if (slot >= host_starts[host + 1]) | (kind > READ):
                return manager
            slot_range = np.int64(block_ranges[slot >> slots.block_bits])
            slot_range += range_starts[slot_range + 1] <= slot
            while range_starts[slot_range + 1] <= slot:
                slot_range += 1
            if (slot >= range_stops[slot_range]) | ((kind < ACCESS) & (peer == host_index)):
                return manager
            orders[index] = local_slot << 32 | peer << KIND_BITS | kind
            key = range_shards[slot_range] << ROW_KEY_BITS | slot - range_starts[slot_range]
            order_keys[index] = key
        position, stop = queries.manager_starts[manager], queries.manager_starts[manager + 1]
        for index in range(order_count):
            key, kind = order_keys[index], orders[index] & (1 << KIND_BITS) - 1
            shard = view_element(descriptors, key >> ROW_KEY_BITS, SHARD_DESCRIPTOR)
            if (position < stop) != (kind >= RECEIVE_EARLY):
                return manager
            if position < stop:  # Branch-free: the kind of an answer is unpredictable.
                query = entry_queries[position]
                owner = view_element(descriptors, keys[query] >> ROW_KEY_BITS, SHARD_DESCRIPTOR)
                if not has_same_format(owner, shard):
                    return manager
                vacated_keys[query] = select_value(kind == READ, key, vacated_keys[query])
                keys[query] = select_value(kind == READ, keys[query], key)
                filled_slots[arrival_count] = orders[index] >> 32
                filled_entries[arrival_count] = entries[position]
                arrival_count, position = arrival_count + (kind < ACCESS), position + (kind != READ)
            # The next order overwrites one that is no move, and its count is not used.
            move_list = min(kind, ACCESS) * host_count + (np.uint32(orders[index]) >> KIND_BITS)
            move_keys[move_count] = shard.local_index << ROW_KEY_BITS | key & ROW_MASK
            move_lists[move_count], move_count = move_list, move_count + (kind < ACCESS)
            increment_count(list_counts, move_list)
        if position != stop:
            return manager
    convert_counts_to_starts(list_starts)
    return -1


@kernel
def sort_moves(moves: MoveCommands, row_keys: NDArray[np.int64]) -> None:
    """Write the keys of `moves` by kind, then peer, then manager."""
    cursors, output = view_unsigned(moves.list_starts.copy()), view_unsigned(row_keys)
    for index in range(len(row_keys)):
        output[increment_count(cursors, moves.lists[index])] = moves.keys[index]


@short_kernel
def count_row_vectors(
    shards: NDArray[Any], row_keys: NDArray[np.int64], peer_starts: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Return the index in the result of `list_row_vectors` of each of `peer_starts`."""
    vector_starts = np.zeros(len(peer_starts), np.int64)
    for peer in range(len(peer_starts) - 1):
        count = vector_starts[peer]
        for index in range(peer_starts[peer], peer_starts[peer + 1]):
            count += 2 if shards[row_keys[index] >> ROW_KEY_BITS].state_width else 1
        vector_starts[peer + 1] = count
    return vector_starts


@kernel
def list_row_vectors(
    shards: NDArray[Any], row_keys: NDArray[np.int64], is_sent: bool, out: Outgoing
) -> None:
    """List each row's weights and, if it has any, its state, as sums of one source.

    Sent vectors read the row. Received ones read reference `i` and target the row's floats.
    The words of a block16 row move as floats. None is -0.0, which packing would not preserve.
    """
    starts, sources, widths, targets = out.sums
    index = float_count = 0
    for key in row_keys:
        shard, row = shards[key >> ROW_KEY_BITS], key & ROW_MASK
        address, width = shard.weights + row * shard.weight_bytes, shard.weight_bytes >> 2
        state_width = shard.state_width
        for _ in range(2 if state_width else 1):
            starts[index], widths[index] = index, width
            sources[index] = address << HEADER_BITS | FLOAT32_HEADER if is_sent else ~index
            targets[index] = float_count if is_sent else address // 4
            index, float_count = index + 1, float_count + width
            address = shard.weights + shard.row_count * shard.weight_bytes + 4 * row * state_width
            width = state_width
    starts[index], targets[index] = index, float_count
