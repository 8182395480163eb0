"""Groups a host's requests by destination and round, and writes the messages that list them.

A message holds, as uint32: the counts of runs, requests and rows; for each run of consecutive
requests to one shard, the shard's message index and the request count; and the local rows of each
request, the last with LAST_ROW_FLAG. One byte per request follows, with its reply round in the low
four bits and its gradient round in the high four. Both sides order replies and gradients by round,
then channel, then message order, so vectors cross without any identifier.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.request_lists import NO_ROUND, RequestList
from shardembed.exchange.sums.lists import SumList, view_sum_list
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.indexing import convert_counts_to_starts, increment_count, select_value
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.system.addresses import Address

MESSAGE_HEADER_BYTES = 12
LAST_ROW_FLAG = 2**31


class Outgoing(NamedTuple):
    """Sums to encode and send. Group `round * channel_count + channel` goes in one message."""

    sums: SumList
    group_starts: NDArray[np.int64]


class Incoming(NamedTuple):
    """Vectors to receive, grouped like `Outgoing`. References are filled in on arrival."""

    references: NDArray[np.int64]
    widths: NDArray[np.int16]
    group_starts: NDArray[np.int64]


@inline_kernel
def get_message_size(run_count: int, request_count: int, row_count: int) -> int:
    return MESSAGE_HEADER_BYTES + 8 * run_count + 4 * row_count + request_count


@inline_kernel
def count_sum(cursors: NDArray[np.int64], group: int, source_count: int, word_count: int) -> None:
    """Advance a group's count of sums, sources and 4-byte words."""
    cursors[0, group] += 1
    cursors[1, group] += source_count
    cursors[2, group] += word_count


@kernel
def start_groups(cursors: NDArray[np.int64], outgoing: Outgoing) -> None:
    """Convert the totals of `count_sum` to each group's first sum, source and word."""
    sum_count = convert_counts_to_starts(cursors[0])
    outgoing.sums.starts[sum_count] = convert_counts_to_starts(cursors[1])
    outgoing.sums.targets[sum_count] = convert_counts_to_starts(cursors[2])
    for group in range(len(outgoing.group_starts)):
        outgoing.group_starts[group] = cursors[0, group]


@kernel
def write_request_messages(
    base: Address,
    shards: NDArray[Any],
    request_list: RequestList,
    buffer: int,
    message_ranges: NDArray[np.int64],
    cursors: NDArray[np.int64],
) -> None:
    """Write one message per channel from the arena offset `buffer`, and its (start, stop).

    `cursors` is scratch space with one element per request.
    """
    requests, rows, _, _, counts = request_list
    channel_count = len(message_ranges)
    sizes = np.zeros((channel_count, 3), np.int64)
    last_shards = np.full(channel_count, -1)
    for index in range(counts[0]):
        request = requests[index]
        channel = shards[request.shard].channel
        sizes[channel, 0] += last_shards[channel] != request.shard
        sizes[channel, 1] += 1
        sizes[channel, 2] += request.row_count
        last_shards[channel] = request.shard
    addresses = np.empty((channel_count, 3), np.int64)  # Of the current run, row and rounds byte.
    for channel in range(channel_count):
        for field in range(3):
            simd.store(base + buffer + 4 * field, np.uint32(sizes[channel, field]))
        addresses[channel, 0] = base + buffer + MESSAGE_HEADER_BYTES - 8
        addresses[channel, 1] = base + buffer + MESSAGE_HEADER_BYTES + 8 * sizes[channel, 0]
        addresses[channel, 2] = addresses[channel, 1] + 4 * sizes[channel, 2]
        message_ranges[channel, 0] = buffer
        buffer += get_message_size(sizes[channel, 0], sizes[channel, 1], sizes[channel, 2])
        message_ranges[channel, 1] = buffer
        last_shards[channel] = -1
    for index in range(counts[0]):
        request = requests[index]
        channel = shards[request.shard].channel
        if last_shards[channel] != request.shard:
            last_shards[channel], sizes[channel, 1] = request.shard, 0
            addresses[channel, 0] += 8
            simd.store(addresses[channel, 0], np.uint32(shards[request.shard].message_index))
        sizes[channel, 1] += 1
        simd.store(addresses[channel, 0] + 4, np.uint32(sizes[channel, 1]))
        addresses[channel, 1] += 4 * request.row_count
        cursors[index] = addresses[channel, 1] << 1 | 1
        rounds = request.reply_round | request.gradient_round << 4
        simd.store(addresses[channel, 2], np.uint8(rounds))
        addresses[channel, 2] += 1
    row_pairs, row_cursors = view_unsigned(rows), view_unsigned(cursors)
    for entry in range(counts[1] - 1, -1, -1):  # Bit 0 of a cursor marks a request's last row.
        index, row = row_pairs[2 * entry], row_pairs[2 * entry + 1]
        cursor = row_cursors[index] - 8
        row_cursors[index] = cursor & -2
        simd.store(cursor >> 1, np.uint32(row | LAST_ROW_FLAG * (cursor & 1)))


@kernel
def arrange_replies(
    shards: NDArray[Any],
    request_list: RequestList,
    channel_count: int,
    replies: Incoming,
    reply_indices: NDArray[np.int64],
    input_slice_sources: NDArray[np.int64],
    source_starts: NDArray[np.int64],
    source_stops: NDArray[np.int64],
) -> None:
    """Fill in `replies`, and replace each source `~request` of an input slice by `~reply_index`."""
    requests, group_starts, widths = request_list.requests, replies.group_starts, replies.widths
    for index in range(request_list.counts[0]):
        request = requests[index]
        if request.reply_round != NO_ROUND:
            group_starts[request.reply_round * channel_count + shards[request.shard].channel] += 1
    convert_counts_to_starts(group_starts)
    cursors = group_starts.copy()
    for index in range(request_list.counts[0]):
        request = requests[index]
        if request.reply_round != NO_ROUND:
            group = request.reply_round * channel_count + shards[request.shard].channel
            reply_indices[index] = cursors[group]
            widths[cursors[group]] = shards[request.shard].column_count
            cursors[group] += 1
    sources, indices = view_unsigned(input_slice_sources), view_unsigned(reply_indices)
    for micro_batch in range(len(source_starts) if request_list.counts[0] else 0):
        for index in range(source_starts[micro_batch], source_stops[micro_batch]):
            source = sources[index]  # Branch-free: whether it is a reply is unpredictable.
            sources[index] = select_value(source < 0, ~indices[max(~source, 0)], source)


@inline_kernel
def count_gradient(cursors: NDArray[np.int64], group: int, request: Any, width: int) -> None:
    is_float64 = request.use_count + request.has_run_sum > 1
    count_sum(cursors, group, np.int64(request.use_count), width << is_float64)


@kernel
def arrange_gradients(
    shards: NDArray[Any],
    request_list: RequestList,
    channel_count: int,
    gradients: Outgoing,
    source_cursors: NDArray[np.int64],
) -> None:
    """Fill in `gradients`. `source_cursors` is scratch space with one element per request."""
    requests, _, use_requests, use_gradients, counts = request_list
    starts, sources, widths, targets = view_sum_list(gradients.sums)
    cursors = np.zeros((3, len(gradients.group_starts)), np.int64)
    for index in range(counts[0]):
        request, shard = requests[index], shards[requests[index].shard]
        if request.gradient_round != NO_ROUND:
            group = request.gradient_round * channel_count + shard.channel
            count_gradient(cursors, group, request, shard.column_count)
    start_groups(cursors, gradients)
    for index in range(counts[0]):
        request, shard = requests[index], shards[requests[index].shard]
        if request.gradient_round != NO_ROUND:
            group = request.gradient_round * channel_count + shard.channel
            position = cursors[0, group]
            starts[position] = source_cursors[index] = cursors[1, group]
            widths[position], targets[position] = shard.column_count, cursors[2, group]
            count_gradient(cursors, group, request, shard.column_count)
    use_cursors = view_unsigned(source_cursors)
    for use in range(counts[2]):
        sources[increment_count(use_cursors, use_requests[use])] = use_gradients[use]
