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
from shardembed.exchange.routing_kernels import Routes, locate_row
from shardembed.exchange.sums.lists import HEADER_BITS
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.indexing import (
    convert_counts_to_starts,
    find_hash_slot,
    get_hash_mask,
)
from shardembed.numerics.codec import FLOAT32_HEADER
from shardembed.storage.slots import SlotArrays
from shardembed.system.addresses import Address


class MoveCommands(NamedTuple):
    """Rows to send or receive, in the order of the managers' messages."""

    keys: NDArray[np.int64]  # `index in held_shards << ROW_KEY_BITS | row`
    lists: NDArray[np.int32]  # `kind * host_count + peer`
    list_starts: NDArray[np.int64]
    arrivals: NDArray[np.int32]  # [local slot or entry, received row]


@inline_kernel
def count_query(routes: Routes, table: Any, row_id: int, manager_counts: NDArray[np.int64]) -> int:
    """Return the key of the row's owner slot."""
    _, shard, row = locate_row(table, routes.positions, row_id)
    owner_slot = np.uint64(routes.shards[shard].first_slot + row)
    manager_counts[owner_slot % np.uint64(len(manager_counts) - 1)] += 1
    return shard << ROW_KEY_BITS | row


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
    tables, shards, _ = routes
    lookup_queries, keys, vacated_keys, entries, entry_queries, manager_starts = queries
    host_count = np.uint64(len(manager_starts) - 1)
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
                keys[count] = count_query(routes, table, ids[lookup], manager_starts)
                count += 1
            lookup_queries[lookup] = hash_slots[slot + 1]
        if len(extra.rows):
            for index in range(
                extra.table_starts[table_index], extra.table_starts[table_index + 1]
            ):
                keys[count] = count_query(routes, table, extra.rows[index], manager_starts)
                lookup_queries[len(ids) + index], count = count, count + 1
    convert_counts_to_starts(manager_starts)
    cursors = manager_starts.copy()
    for query in range(count):
        owner_slot = np.uint64(
            shards[keys[query] >> ROW_KEY_BITS].first_slot + (keys[query] & ROW_MASK)
        )
        manager, vacated_keys[query] = owner_slot % host_count, NO_KEY
        entries[cursors[manager]], entry_queries[cursors[manager]] = owner_slot // host_count, query
        cursors[manager] += 1


@inline_kernel
def decode_order(order: int, host_count: int, manager: int) -> tuple[int, int, int]:
    """Return the local slot, the peer and the kind."""
    peer = np.int64(np.uint32(order >> KIND_BITS) % np.uint32(host_count))
    return int((order >> KIND_BITS) - peer + manager), int(peer), order & (1 << KIND_BITS) - 1


@inline_kernel
def has_same_format(first: Any, second: Any) -> bool:
    return first.column_count == second.column_count and first.weight_bytes == second.weight_bytes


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
    host_starts, range_starts, range_stops, range_shards, block_bits, block_ranges = slots
    _, keys, vacated_keys, entries, entry_queries, manager_starts = queries
    move_keys, move_lists, list_starts, arrivals = moves
    host_count, move_count, arrival_count = len(offsets), 0, 0
    for manager in range(host_count):
        position = manager_starts[manager]
        for index in range(lengths[manager] >> 2):
            order = read_word(base + offsets[manager] + 4 * index)
            local_slot, peer, kind = decode_order(order, host_count, manager)
            host = peer if kind >= ACCESS else host_index
            slot, is_answer = host_starts[host] + local_slot, position < manager_starts[manager + 1]
            if slot >= host_starts[host + 1] or is_answer != (kind >= RECEIVE_EARLY):
                return manager
            slot_range = np.int64(block_ranges[slot >> block_bits])
            while range_starts[slot_range + 1] <= slot:
                slot_range += 1
            if slot >= range_stops[slot_range] or kind > READ:
                return manager
            shard, row = range_shards[slot_range], slot - range_starts[slot_range]
            if is_answer:
                query = entry_queries[position]
                if not has_same_format(shards[keys[query] >> ROW_KEY_BITS], shards[shard]):
                    return manager
                if kind == READ:
                    vacated_keys[query] = shard << ROW_KEY_BITS | row
                    continue
                keys[query] = shard << ROW_KEY_BITS | row
                arrivals[0, arrival_count] = local_slot
                arrivals[1, arrival_count] = entries[position]
                arrival_count, position = arrival_count + (kind != ACCESS), position + 1
            if (kind != ACCESS) & (peer == host_index):
                return manager
            # Branch-free: the next order overwrites an ACCESS, and its count is not used.
            move_keys[move_count] = shards[shard].local_index << ROW_KEY_BITS | row
            move_lists[move_count] = kind * host_count + peer
            list_starts[kind * host_count + peer] += 1
            move_count += kind != ACCESS
        if position != manager_starts[manager + 1]:
            return manager
    convert_counts_to_starts(list_starts)
    return -1


@kernel
def sort_moves(moves: MoveCommands, row_keys: NDArray[np.int64]) -> None:
    """Write the keys of `moves` by kind, then peer, then manager."""
    keys, lists, cursors = moves.keys, moves.lists, moves.list_starts.copy()
    for index in range(len(row_keys)):
        row_keys[cursors[lists[index]]] = keys[index]
        cursors[lists[index]] += 1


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
