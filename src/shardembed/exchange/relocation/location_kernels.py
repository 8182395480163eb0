"""A manager's location table of relocated rows, which decides every move of those rows.

storage/slots.py defines slots and managers. No two hosts ever have to agree on a decision. A row's
entry and its location are the manager's indices of its owner slot and of its current slot. A group
is the slots of one host and class: `host * class_count + class`.

A host sends a manager the entries that it needs, as int32. The manager returns one order per entry,
and then one for each row that the host must send. An order is the uint32
`(index * host_count + peer) << KIND_BITS | kind`. `index` counts the manager's slots on `peer` if
the kind is ACCESS or READ, and otherwise on the recipient. Rows cross in query order.
If a row moves to another of its users, a READ of the vacated slot precedes the ACCESS.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts, find_interval, select_value
from shardembed.jit.records import view_element
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.rows import mix_bits
from shardembed.storage.slots import NO_ROW
from shardembed.system.addresses import Address

# A row that the previous step does not use moves during that step. Others move late: after it.
SEND_EARLY, SEND_LATE, RECEIVE_EARLY, RECEIVE_LATE, ACCESS, READ = range(6)
KIND_BITS = 3
ENTRY_PREFETCH_DISTANCE = 64
USE_INDEX_MASK = 2**32 - 1

# Columns of LocationArrays.entries. A use index is the running number of the row's latest use.
LOCATION, LAST_USE_INDEX = range(2)
# Elements of LocationArrays.counters.
FIRST_USE_INDEX, PREVIOUS_USE_COUNT = range(2)

USED_ROW = np.dtype(
    [
        *((name, np.int32) for name in ("entry", "old_location", "new_location", "old_group")),
        *((name, np.int16) for name in ("source", "target", "is_late")),
        ("next_users", np.int64),  # Bit `host % 64` for each host that uses it in the next step.
    ],
    align=True,
)


class LocationArrays(NamedTuple):
    class_count: int
    group_starts: NDArray[np.int64]
    entries: NDArray[np.int32]  # The location is NO_ROW if the slot is the owner slot of no row.
    free_slots: NDArray[np.int32]  # A ring buffer per group, in the group's range.
    # [1 + SLOT_REUSE_STEP_COUNT, group]. The slots ever taken from each ring buffer, and then those
    # ever added to it as of each of the latest steps, the oldest first.
    free_cursors: NDArray[np.int64]
    counters: NDArray[np.int64]


@inline_kernel
def read_entry(entries: int, address: Address, query: int, query_count: int) -> np.int64:
    """Return an entry of the message at `address`, and prefetch a later one from `entries`."""
    ahead = min(query + ENTRY_PREFETCH_DISTANCE, query_count - 1)
    simd.prefetch(entries + 8 * simd.load_scalar(address + 4 * ahead, np.int32))
    return np.int64(simd.load_scalar(address + 4 * query, np.uint32))


@kernel
def list_used_rows(
    base: Address,
    arrays: LocationArrays,
    offsets: NDArray[np.int64],
    query_starts: NDArray[np.int64],
    used_rows: NDArray[np.void],
    query_rows: NDArray[np.int32],
) -> int:
    """List the distinct queried rows, each with its first user as its target.

    Return their count, or `~host` if a host asked for an invalid entry.
    """
    class_count, group_starts, entries, _, _, counters = arrays
    first_use_index, count = counters[FIRST_USE_INDEX], 0
    for host in range(len(offsets)):
        address, query_count = base + offsets[host], query_starts[host + 1] - query_starts[host]
        for query in range(query_count):
            entry = read_entry(simd.get_address(entries), address, query, query_count)
            if entry >= len(entries) or entries[entry, LOCATION] == NO_ROW:
                return ~host
            index = (entries[entry, LAST_USE_INDEX] - first_use_index) & USE_INDEX_MASK
            if index >= count or used_rows[index]["entry"] != entry:
                row, location = used_rows[count], entries[entry, LOCATION]
                # After the use indices wrap around, an old one can look recent. That only delays a
                # move.
                row["is_late"] = index > USE_INDEX_MASK - counters[PREVIOUS_USE_COUNT]
                group = find_interval(group_starts, 0, len(group_starts) - 1, location)
                row["entry"], row["old_group"] = entry, group
                row["next_users"] = 0
                row["old_location"] = row["new_location"] = location
                row["source"], row["target"] = np.uint32(group) // np.uint32(class_count), host
                entries[entry, LAST_USE_INDEX] = first_use_index + count
                index, count = count, count + 1
            query_rows[query_starts[host] + query] = index
    counters[FIRST_USE_INDEX] += count
    counters[PREVIOUS_USE_COUNT] = count
    return count


@kernel
def mark_next_users(
    base: Address,
    arrays: LocationArrays,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    used_rows: NDArray[np.void],
) -> None:
    """Read the queries of the next step, whose own call of `list_used_rows` validates them."""
    entries, first_use_index = arrays.entries, arrays.counters[FIRST_USE_INDEX] - len(used_rows)
    for host in range(len(offsets)):
        address, query_count = base + offsets[host], lengths[host] >> 2
        for query in range(query_count):
            entry = read_entry(simd.get_address(entries), address, query, query_count)
            if entry < len(entries):
                index = (entries[entry, LAST_USE_INDEX] - first_use_index) & USE_INDEX_MASK
                if index < len(used_rows):
                    used_rows[index]["next_users"] |= 1 << host % 64


@inline_kernel
def draw_bits(seed: int, host: int) -> np.int64:
    """Return a hash below 2**32."""
    return np.int64(mix_bits(np.uint64(seed << 16 | host)) >> np.uint64(32))


@inline_kernel
def rank_target(row: np.void, use_index: int, host: int, avoided_share: float) -> int:
    """Prefer a user in the next step, then a host that takes this row, and then the current host.

    Choose among others at random. A host avoids the same rows in every step.
    """
    is_next_user = row["next_users"] >> host % 64 & 1
    takes_row = draw_bits(~np.int64(row["entry"]), host) >= avoided_share * 2**32
    rank = is_next_user << 2 | takes_row << 1 | (host == row["source"])
    return int(rank << 32 | draw_bits(use_index, host))


@kernel
def choose_targets(
    use_index: int,
    avoided_shares: NDArray[np.float64],
    used_rows: NDArray[np.void],
    query_starts: NDArray[np.int64],
    query_rows: NDArray[np.int32],
) -> None:
    """Any user of a row can update it at the same cost, so choose one that saves the next move."""
    for host in range(len(query_starts) - 1):
        for query in range(query_starts[host], query_starts[host + 1]):
            index = query_rows[query]
            row = used_rows[index]
            target, seed = np.int64(row["target"]), use_index + index
            if target != host:
                rank = rank_target(row, seed, host, avoided_shares[host])
                if rank > rank_target(row, seed, target, avoided_shares[target]):
                    row["target"] = host


@inline_kernel
def locate_cursors(group_starts: NDArray[np.int64], counts: NDArray[np.int64]) -> NDArray[np.int64]:
    """Return the index in `free_slots` of each group's cursor, which has passed `counts` slots."""
    indices = np.empty_like(counts)
    for group in range(len(counts)):
        capacity = max(group_starts[group + 1] - group_starts[group], 1)
        indices[group] = group_starts[group] + counts[group] % capacity
    return indices


@inline_kernel
def advance_cursor(group_starts: NDArray[np.int64], indices: NDArray[np.int64], group: int) -> int:
    """Return a group's element of `indices`, and advance it in the group's ring buffer."""
    index = indices[group]
    indices[group] = index + 1 if index + 1 < group_starts[group + 1] else group_starts[group]
    return index


@kernel
def decide_moves(
    arrays: LocationArrays, used_rows: NDArray[np.void], moves: NDArray[np.int32]
) -> int:
    """Move each row to its target, or set the target to its source. Return the number of moves.

    `moves` receives their entries and new locations.
    """
    class_count, group_starts, entries, free_slots, free_cursors, _ = arrays
    taken_counts, reusable_counts, added_counts = free_cursors[0], free_cursors[1], free_cursors[-1]
    moved_rows, count = moves[0], 0
    for index in range(len(used_rows)):  # Whether a row moves is unpredictable.
        moved_rows[count] = index
        count += used_rows[index]["target"] != used_rows[index]["source"]
    taken, added = (
        locate_cursors(group_starts, taken_counts),
        locate_cursors(group_starts, added_counts),
    )
    limits = reusable_counts.copy()
    for age in range(1, len(free_cursors) - 1):
        for group in range(len(taken_counts)):
            free_cursors[age, group] = free_cursors[age + 1, group]
    move_count = 0
    for index in range(count):
        ahead = used_rows[moved_rows[min(index + ENTRY_PREFETCH_DISTANCE, count - 1)]]
        simd.prefetch(simd.get_address(entries) + 8 * ahead["entry"])
        row = used_rows[moved_rows[index]]
        old_group = np.int64(row["old_group"])
        group = old_group + (row["target"] - row["source"]) * class_count
        if taken_counts[group] == limits[group]:
            row["target"] = row["source"]
            continue
        taken_counts[group] += 1
        added_counts[old_group] += 1
        location = free_slots[advance_cursor(group_starts, taken, group)]
        free_slots[advance_cursor(group_starts, added, old_group)] = row["old_location"]
        row["new_location"] = entries[row["entry"], LOCATION] = location
        moves[0, move_count], moves[1, move_count] = row["entry"], location
        move_count += 1
    return move_count


@inline_kernel
def encode_order(index: int, host_count: int, peer: int, kind: int) -> int:
    return (index * host_count + peer) << KIND_BITS | kind


@kernel
def write_orders(
    host_starts: NDArray[np.int64],
    used_rows: NDArray[np.void],
    query_starts: NDArray[np.int64],
    query_rows: NDArray[np.int32],
    output: NDArray[np.uint32],
) -> NDArray[np.int64]:
    """Write one message per host, and return their boundaries. `output` needs a spare word."""
    host_count = len(query_starts) - 1
    bounds, send_cursors = np.zeros(host_count + 1, np.int64), np.zeros(host_count + 1, np.int64)
    rows, indices, starts = (
        simd.get_address(used_rows),
        view_unsigned(query_rows),
        view_unsigned(host_starts),
    )
    send_counts, cursors, orders = (
        view_unsigned(bounds),
        view_unsigned(send_cursors),
        view_unsigned(output),
    )
    for host in range(host_count):
        answer_count = query_starts[host + 1] - query_starts[host]
        for query in range(query_starts[host], query_starts[host + 1]):
            row = view_element(rows, indices[query], USED_ROW)
            send_counts[row.source] += (row.target == host) & (row.source != host)
            answer_count += (row.target != row.source) & (row.target != host)
        bounds[host] += answer_count
        send_cursors[host] = answer_count
    convert_counts_to_starts(bounds)
    for host in range(host_count):
        send_cursors[host] += bounds[host]
    unused = len(output) - 1
    for host in range(host_count):
        cursor = bounds[host]
        for query in range(query_starts[host], query_starts[host + 1]):  # It has no branch.
            row = view_element(rows, indices[query], USED_ROW)
            source, target = np.int64(row.source), np.int64(row.target)
            is_received = (target == host) & (source != host)
            index = row.old_location - starts[source]
            order = encode_order(index, host_count, host, SEND_EARLY + row.is_late)
            orders[select_value(is_received, cursors[source], unused)] = order
            cursors[source] += is_received
            orders[cursor] = encode_order(index, host_count, source, READ)
            cursor += (source != target) & (target != host)
            peer = select_value(is_received, source, target)
            kind = select_value(is_received, RECEIVE_EARLY + row.is_late, ACCESS)
            orders[cursor] = encode_order(row.new_location - starts[target], host_count, peer, kind)
            cursor += 1
    return bounds


@kernel
def write_access_orders(
    base: Address,
    host_starts: NDArray[np.int64],
    locations: NDArray[np.int32],
    offsets: NDArray[np.int64],
    query_starts: NDArray[np.int64],
    output: NDArray[np.uint32],
) -> int:
    """Answer each query without a move. Return a host that asked for an invalid entry, or -1."""
    host_count = len(offsets)
    for host in range(host_count):
        address = base + offsets[host] - 4 * query_starts[host]
        for query in range(query_starts[host], query_starts[host + 1]):
            entry = np.int64(simd.load_scalar(address + 4 * query, np.uint32))
            if entry >= len(locations) or locations[entry] == NO_ROW:
                return host
            peer = find_interval(host_starts, 0, host_count, locations[entry])
            index = locations[entry] - host_starts[peer]
            output[query] = encode_order(index, host_count, peer, ACCESS)
    return -1
