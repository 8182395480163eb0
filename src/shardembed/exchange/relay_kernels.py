"""Turns the requests that a relay received into its requests to the owners.

A request for a shard group becomes one *part* per shard. The parts that have the same single row
share one request, whichever hosts and bags they come from.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.owner_kernels import locate_sections, read_word
from shardembed.exchange.request_lists import NO_ROUND, RequestList
from shardembed.exchange.request_messages import (
    LAST_ROW_FLAG,
    Incoming,
    Outgoing,
    count_sum,
    start_groups,
)
from shardembed.exchange.requester_kernels import start_request
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts, find_hash_slot, find_interval
from shardembed.system.addresses import Address

RELAYED_REPLY = np.dtype([("group", np.int32), ("width", np.int32), ("part_count", np.int32)])


class ShardGroups(NamedTuple):
    """The shard groups that this host relays, by the index of their first shard."""

    # OWNED_SHARD, of which only the row count, the column count and `has_finished_sums` are set.
    descriptors: NDArray[Any]
    member_starts: NDArray[np.int64]  # Ranges of the next two arrays.
    member_shards: NDArray[np.int64]
    member_first_rows: NDArray[np.int64]


class RelayedReplies(NamedTuple):
    """The replies to the requesters, in the order of their requests."""

    replies: NDArray[Any]  # RELAYED_REPLY
    part_requests: NDArray[np.int64]


@inline_kernel
def add_use(output: RequestList, index: int, gradient_round: int, gradient: int) -> None:
    request, use = output.requests[index], output.counts[2]
    earlier_round = request.gradient_round if request.use_count else 0
    request.gradient_round = max(earlier_round, gradient_round)
    request.use_count += 1
    output.use_requests[use], output.use_gradients[use] = index, gradient
    output.counts[2] = use + 1


@inline_kernel
def divide_request(
    groups: ShardGroups,
    group: int,
    rows: int,
    hash_slots: NDArray[np.int64],
    member_states: NDArray[np.int64],
    part_requests: NDArray[np.int64],
    output: RequestList,
) -> tuple[int, int]:
    """Append the rows of the request at the address `rows` to `output`.

    Write the request of each part to `part_requests`. Return the counts of rows and parts.
    `member_states` is zero before and after the call. It counts each member's rows, and then holds
    `~request` of its part.
    """
    first_member, member_stop = groups.member_starts[group], groups.member_starts[group + 1]
    first_rows, counts = groups.member_first_rows, output.counts
    row_count = part_count = word = 0
    while word < LAST_ROW_FLAG:
        word = read_word(rows + 4 * row_count)
        member = find_interval(first_rows, first_member, member_stop, word & ~LAST_ROW_FLAG)
        member_states[member] += 1
        row_count += 1
    for address in range(rows, rows + 4 * row_count, 4):
        row = read_word(address) & ~LAST_ROW_FLAG
        member = find_interval(first_rows, first_member, member_stop, row)
        shard, state = groups.member_shards[member], member_states[member]
        index, row, adds_row = ~state, row - first_rows[member], True
        if state > 0:
            index = counts[0]
            if state == 1:
                key = shard << ROW_KEY_BITS | row
                slot = find_hash_slot(hash_slots, len(hash_slots) // 2 - 1, key, 0)
                adds_row = hash_slots[slot + 1] < 0
                index = index if adds_row else hash_slots[slot + 1]
                hash_slots[slot], hash_slots[slot + 1] = key, index
            if adds_row:
                start_request(output.requests[index], shard, NO_ROUND, NO_ROUND)
                counts[0] += 1
            member_states[member], part_requests[part_count] = ~index, index
            part_count += 1
        if adds_row:
            output.requests[index].row_count += 1
            output.rows[2 * counts[1]], output.rows[2 * counts[1] + 1] = index, row
            counts[1] += 1
    for member in range(first_member, member_stop):
        member_states[member] = 0
    return row_count, part_count


@kernel
def list_relayed_requests(
    base: Address,
    offsets: NDArray[np.int64],
    groups: ShardGroups,
    hash_slots: NDArray[np.int64],
    gradients: Incoming,
    relayed: RelayedReplies,
    output: RequestList,
) -> int:
    """Fill in the last three arguments from valid messages, and return the count of replies.

    The starts of `gradients` hold the counts of `validate_requests`.
    """
    convert_counts_to_starts(gradients.group_starts)
    gradient_cursors, host_count = gradients.group_starts.copy(), len(offsets)
    member_states = np.zeros(len(groups.member_shards), np.int64)
    reply_count = part_start = 0
    for host in range(host_count):
        runs, rows, rounds, _ = locate_sections(base + offsets[host])
        for run in range(runs, rows, 8):
            group, descriptor = read_word(run), groups.descriptors[read_word(run)]
            for _ in range(read_word(run + 4)):
                packed_rounds = np.int64(simd.load_scalar(rounds, np.uint8))
                reply_round, gradient_round = packed_rounds & 15, packed_rounds >> 4
                parts = relayed.part_requests[part_start:]
                row_count, part_count = divide_request(
                    groups, group, rows, hash_slots, member_states, parts, output
                )
                rows, rounds = rows + 4 * row_count, rounds + 1
                if gradient_round != NO_ROUND:
                    gradient = gradient_cursors[gradient_round * host_count + host]
                    gradient_cursors[gradient_round * host_count + host] += 1
                    gradients.widths[gradient] = descriptor.column_count
                    for part in range(part_count):
                        add_use(output, parts[part], gradient_round, ~gradient)
                if reply_round != NO_ROUND:
                    for part in range(part_count):
                        request = output.requests[parts[part]]
                        request.reply_round = min(request.reply_round, reply_round)
                    reply = relayed.replies[reply_count]
                    reply.group, reply.part_count = reply_round * host_count + host, part_count
                    reply.width = descriptor.column_count * (1 - 2 * descriptor.has_finished_sums)
                    reply_count, part_start = reply_count + 1, part_start + part_count
    return reply_count


@kernel
def arrange_relayed_replies(relayed: RelayedReplies, reply_count: int, output: Outgoing) -> None:
    """Fill in `output`, with the source `~request` for each part."""
    starts, sources, widths, targets = output.sums
    cursors = np.zeros((3, len(output.group_starts)), np.int64)
    for index in range(reply_count):
        reply = relayed.replies[index]
        count_sum(cursors, np.int64(reply.group), np.int64(reply.part_count), 2 * abs(reply.width))
    start_groups(cursors, output)
    part_start = np.int64(0)
    for index in range(reply_count):
        reply = relayed.replies[index]
        group, part_count = np.int64(reply.group), np.int64(reply.part_count)
        position, source = cursors[0, group], cursors[1, group]
        starts[position], widths[position] = source, reply.width
        targets[position] = cursors[2, group]
        for part in range(part_count):
            sources[source + part] = ~relayed.part_requests[part_start + part]
        count_sum(cursors, group, part_count, 2 * abs(reply.width))
        part_start += part_count
