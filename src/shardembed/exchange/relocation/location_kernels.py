"""The owner host's location table of relocated rows, which decides every move.

A row's owner is the owner of its shard. Its current host has its current value and updates it: the
owner, or another host that keeps it as a relocated row. Each owner manages a fixed quota of every
current host's relocated row slots, so no two hosts ever have to agree on a decision.

An entry is the index of a row among the relocated rows of its owner. A location is AT_HOME or
`current_host << slot_bits | slot`. An owner sends each host, as int32: the number of slots for each
of `ORDER_KIND_COUNT * host_count` pairs of kind and peer; those slots (entries, if the host is the
owner); and the location of each entry that the host asked for.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts
from shardembed.numerics.rows import mix_bits

AT_OWNER = -1
# A row that the previous step does not use moves during that step. Others move late: after it.
SEND_EARLY, SEND_LATE, RECEIVE_EARLY, RECEIVE_LATE = range(4)
ORDER_KIND_COUNT = 4
ENTRY_PREFETCH_DISTANCE = 16
STAMP_MASK = 2**32 - 1

# Columns of Location table.entries. A stamp is the running number of the row's latest use.
LOCATION, STAMP = range(2)
# Elements of Location table.counters.
FIRST_STAMP, PREVIOUS_STAMP_COUNT, RETURN_CURSOR = range(3)
# Columns of the rows that a step uses.
ENTRY, OLD_LOCATION, NEW_LOCATION, CANDIDATE, IS_LATE, IS_SHARED = range(6)
USED_ROW_COLUMN_COUNT = 6


class LocationArrays(NamedTuple):
    owner: int
    slot_bits: int
    entries: NDArray[np.int32]
    slot_entries: NDArray[np.int32]  # [current host, slot]: the entry of the relocated row, or -1.
    free_slots: NDArray[np.int32]  # A stack per current host.
    free_counts: NDArray[np.int64]
    counters: NDArray[np.int64]


@inline_kernel
def get_current_host(location: int, owner: int, slot_bits: int) -> int:
    return owner if location == AT_OWNER else location >> slot_bits


@inline_kernel
def find_used_row(
    entries: NDArray[np.int32],
    counters: NDArray[np.int64],
    used_rows: NDArray[np.int32],
    count: int,
    entry: int,
) -> int:
    """Return the index of `entry` among the first `count` of `used_rows`, or append it there."""
    index = (entries[entry, STAMP] - counters[FIRST_STAMP]) & STAMP_MASK
    if index < count and used_rows[index, ENTRY] == entry:
        return index
    # After the stamps wrap around, an old one can look recent. That only delays a move.
    used_rows[count, IS_LATE] = index >= STAMP_MASK + 1 - counters[PREVIOUS_STAMP_COUNT]
    used_rows[count, ENTRY], used_rows[count, CANDIDATE] = entry, -1
    used_rows[count, IS_SHARED] = False
    used_rows[count, OLD_LOCATION] = used_rows[count, NEW_LOCATION] = entries[entry, LOCATION]
    entries[entry, STAMP] = counters[FIRST_STAMP] + count
    return count


@inline_kernel
def rank_candidate(entry: int, host: int, current_host: int, owner: int) -> int:
    """Prefer the current host, which saves a move, then the owner, which needs no slot."""
    if host in (current_host, owner):
        return 2**33 if host == current_host else 2**32
    return int(mix_bits(np.uint64(entry << 16 | host)) >> np.uint64(32)) if host >= 0 else -1


@kernel
def list_used_rows(
    base: int,
    location_arrays: LocationArrays,
    offsets: NDArray[np.int64],
    request_starts: NDArray[np.int64],
    used_rows: NDArray[np.int32],
    request_rows: NDArray[np.int32],
) -> int:
    """List the distinct requested rows, each with the best host to hold it.

    Return their count, or `~host` if a host asked for an invalid entry.
    """
    owner, slot_bits, entries, _, _, _, counters = location_arrays
    count = 0
    for host in range(len(offsets)):
        address, request_count = (
            base + offsets[host],
            request_starts[host + 1] - request_starts[host],
        )
        for request in range(request_count):
            ahead = min(request + ENTRY_PREFETCH_DISTANCE, request_count - 1)
            next_entry = simd.load_scalar(address + 4 * ahead, np.int32)
            simd.prefetch(simd.get_address(entries) + 8 * next_entry)
            entry = np.int64(simd.load_scalar(address + 4 * request, np.uint32))
            if entry >= len(entries):
                return ~host
            index = find_used_row(entries, counters, used_rows, count, entry)
            request_rows[request_starts[host] + request] = index
            if index == count:
                used_rows[index, CANDIDATE] = host
                count += 1
                continue
            used_rows[index, IS_SHARED] = True
            current_host = get_current_host(
                np.int64(used_rows[index, OLD_LOCATION]), owner, slot_bits
            )
            best_rank = rank_candidate(
                entry, np.int64(used_rows[index, CANDIDATE]), current_host, owner
            )
            if rank_candidate(entry, host, current_host, owner) > best_rank:
                used_rows[index, CANDIDATE] = host
    return count


@kernel
def decide_moves(
    location_arrays: LocationArrays,
    used_rows: NDArray[np.int32],
    count: int,
    is_draining: bool,
    return_count: int,
    is_last_return: bool,
) -> int:
    """Set the new location of each used row, and return the new count of `used_rows`.

    While `is_draining`, no row leaves its owner, and `return_count` relocated rows return whether
    they are used or not. `return_count` must not exceed the number of relocated rows. A row that
    its new current host would have to serve to other hosts never moves late, unless
    `is_last_return`, so that the replies of a step need not wait for its late moves.
    """
    owner, slot_bits, entries, slot_entries, free_slots, free_counts, counters = location_arrays
    host_count, quota = slot_entries.shape
    used_count = count
    while return_count:
        cursor = counters[RETURN_CURSOR] = (counters[RETURN_CURSOR] + 1) % (host_count * quota)
        entry = np.int64(slot_entries[cursor % host_count, cursor // host_count])
        if entry >= 0:
            index = find_used_row(entries, counters, used_rows, count, entry)
            used_rows[index, IS_SHARED] |= (
                used_rows[index, CANDIDATE] != owner and index < used_count
            )
            used_rows[index, CANDIDATE] = owner
            count, return_count = count + (index == count), return_count - 1
    for index in range(count):
        entry, target = used_rows[index, ENTRY], used_rows[index, CANDIDATE]
        location: Any = np.int64(used_rows[index, OLD_LOCATION])
        delays_replies = used_rows[index, IS_LATE] and used_rows[index, IS_SHARED]
        if target == get_current_host(location, owner, slot_bits) or (
            delays_replies and not is_last_return
        ):
            continue
        if target == owner:
            location = AT_OWNER
        elif free_counts[target] and not (is_draining and location == AT_OWNER):
            free_counts[target] -= 1
            slot = free_slots[target, free_counts[target]]
            slot_entries[target, slot] = entry
            location = target << slot_bits | slot
        used_rows[index, NEW_LOCATION] = entries[entry, LOCATION] = location
    for index in range(count):  # A slot is still being read in the step that frees it.
        location = np.int64(used_rows[index, OLD_LOCATION])
        if location != AT_OWNER and location != used_rows[index, NEW_LOCATION]:
            current_host, slot = location >> slot_bits, location & (1 << slot_bits) - 1
            slot_entries[current_host, slot] = -1
            free_slots[current_host, free_counts[current_host]] = slot
            free_counts[current_host] += 1
    counters[FIRST_STAMP] += count
    counters[PREVIOUS_STAMP_COUNT] = count
    return count


@kernel
def write_location_messages(
    location_arrays: LocationArrays,
    used_rows: NDArray[np.int32],
    request_starts: NDArray[np.int64],
    request_rows: NDArray[np.int32],
    output: NDArray[np.int32],
) -> NDArray[np.int64]:
    """Write one message per host, and return their boundaries in `output`."""
    owner, slot_bits, host_count = (
        location_arrays.owner,
        location_arrays.slot_bits,
        len(request_starts) - 1,
    )
    order_count = ORDER_KIND_COUNT * host_count
    cursors, bounds = (
        np.zeros((host_count, order_count), np.int64),
        np.zeros(host_count + 1, np.int64),
    )
    for is_writing in range(2):  # The first pass only counts.
        for index in range(len(used_rows)):
            old, new = (
                np.int64(used_rows[index, OLD_LOCATION]),
                np.int64(used_rows[index, NEW_LOCATION]),
            )
            if old == new:
                continue
            source, target = (
                get_current_host(old, owner, slot_bits),
                get_current_host(new, owner, slot_bits),
            )
            send = (SEND_EARLY + used_rows[index, IS_LATE]) * host_count + target
            receive = (RECEIVE_EARLY + used_rows[index, IS_LATE]) * host_count + source
            if is_writing:
                entry, slot_mask = used_rows[index, ENTRY], (1 << slot_bits) - 1
                output[cursors[source, send]] = entry if old == AT_OWNER else old & slot_mask
                output[cursors[target, receive]] = entry if new == AT_OWNER else new & slot_mask
            cursors[source, send] += 1
            cursors[target, receive] += 1
        for host in range(0 if is_writing else host_count):
            for order in range(order_count):
                output[bounds[host] + order] = cursors[host, order]
            position = bounds[host] + order_count + convert_counts_to_starts(cursors[host])
            for order in range(order_count):
                cursors[host, order] += bounds[host] + order_count
            for request in range(request_starts[host], request_starts[host + 1]):
                output[position] = used_rows[request_rows[request], NEW_LOCATION]
                position += 1
            bounds[host + 1] = position
    return bounds
