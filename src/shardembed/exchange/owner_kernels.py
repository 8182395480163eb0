"""Turns the requests that a host received into its replies and its row updates."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.request_messages import (
    LAST_ROW_FLAG,
    MESSAGE_HEADER_BYTES,
    Incoming,
    Outgoing,
    count_sum,
    get_message_size,
    start_groups,
)
from shardembed.exchange.requester_kernels import NO_ROUND
from shardembed.exchange.sums import HEADER_BITS, ROW_MASK
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.indexing import convert_counts_to_starts, sort_by_bits
from shardembed.numerics.codec import FLOAT32_HEADER

ENTRY_BITS = 32
ENTRY_MASK = 2**ENTRY_BITS - 1

OWNED_SHARD = np.dtype(
    [
        (name, np.int64)
        for name in (
            "weights",
            "row_count",
            "column_count",
            "table_index",
            "position_start",
            "column_start",
            "has_finished_sums",  # No other shard or replica adds to a bag's sum.
            "needs_block_sums",  # Row-wise Adagrad on some of the columns.
        )
    ]
)


class RowGradients(NamedTuple):
    """One entry per row of each request that has a gradient, grouped by shard."""

    keys: NDArray[np.int64]  # `row << ENTRY_BITS | entry`
    rounds: NDArray[np.int8]
    sources: NDArray[np.int64]
    shard_starts: NDArray[np.int64]


@inline_kernel
def read_word(address: int) -> np.int64:
    return np.int64(simd.load_scalar(address, np.uint32))


@short_kernel
def count_requests(
    base: int, offsets: NDArray[np.int64], lengths: NDArray[np.int64]
) -> tuple[int, int, int]:
    """Return the first channel whose message has the wrong length or -1, and the total counts of
    requests and rows."""
    request_count = row_count = 0
    for channel in range(len(offsets)):
        address = base + offsets[channel]
        if lengths[channel] < MESSAGE_HEADER_BYTES or lengths[channel] != get_message_size(
            read_word(address), read_word(address + 4), read_word(address + 8)
        ):
            return channel, 0, 0
        request_count += read_word(address + 4)
        row_count += read_word(address + 8)
    return -1, request_count, row_count


@inline_kernel
def locate_sections(address: int) -> tuple[int, int, int, int]:
    """Return the addresses of a message's runs, rows, rounds and end."""
    runs = address + MESSAGE_HEADER_BYTES
    rows = runs + 8 * read_word(address)
    rounds = rows + 4 * read_word(address + 8)
    return runs, rows, rounds, rounds + read_word(address + 4)


@inline_kernel
def count_reply(cursors: NDArray[np.int64], group: int, row_count: int, shard: Any) -> None:
    is_float64 = (row_count > 1) & (shard.has_finished_sums == 0)
    count_sum(cursors, group, row_count, shard.column_count << is_float64)


@kernel
def validate_requests(
    base: int,
    offsets: NDArray[np.int64],
    is_local: NDArray[np.bool_],
    shards: NDArray[Any],
    round_count: int,
    reply_cursors: NDArray[np.int64],
    gradient_counts: NDArray[np.int64],
    shard_counts: NDArray[np.int64],
) -> int:
    """Count replies and gradients per group, and row gradients per shard.

    Return the first channel whose message has an invalid count, shard, row or round, or -1.
    """
    channel_count = len(offsets)
    for channel in range(channel_count):
        runs, rows, rounds, end = locate_sections(base + offsets[channel])
        runs_end, rows_end = rows, rounds
        for run in range(runs, runs_end, 8):
            shard_index, request_count = read_word(run), read_word(run + 4)
            if shard_index >= len(shards) or rounds + request_count > end:
                return channel
            shard = shards[shard_index]
            for _ in range(request_count):
                first_row, word = rows, 0
                while word < LAST_ROW_FLAG:
                    word = read_word(rows) if rows < rows_end else ROW_MASK
                    if word & ~LAST_ROW_FLAG >= shard.row_count:
                        return channel
                    rows += 4
                row_count = (rows - first_row) >> 2
                packed_rounds = np.int64(simd.load_scalar(rounds, np.uint8))
                reply_round, gradient_round = packed_rounds & 15, packed_rounds >> 4
                rounds += 1
                if reply_round != NO_ROUND:
                    if reply_round >= round_count:
                        return channel
                    group = reply_round * channel_count + channel
                    count_reply(reply_cursors, group, row_count, shard)
                if gradient_round != NO_ROUND:
                    if gradient_round > round_count:
                        return channel
                    shard_counts[shard_index] += row_count
                    if not is_local[channel]:
                        gradient_counts[gradient_round * channel_count + channel] += 1
        if rows != rows_end or rounds != end:
            return channel
    return -1


@kernel
def arrange_requests(
    base: int,
    offsets: NDArray[np.int64],
    is_local: NDArray[np.bool_],
    shards: NDArray[Any],
    local_gradients: NDArray[np.int64],
    reply_cursors: NDArray[np.int64],
    replies: Outgoing,
    gradients: Incoming,
    entries: RowGradients,
) -> None:
    """Fill in the last three arguments, whose starts hold the counts of `validate_requests`."""
    starts, sources, widths, targets = replies.sums
    entry_keys, entry_rounds, entry_sources, shard_starts = entries
    gradient_widths = gradients.widths
    start_groups(reply_cursors, replies)
    convert_counts_to_starts(gradients.group_starts)
    convert_counts_to_starts(shard_starts)
    gradient_cursors, shard_cursors = gradients.group_starts.copy(), shard_starts.copy()
    channel_count, local_count = len(offsets), 0
    for channel in range(channel_count):
        runs, rows, rounds, _ = locate_sections(base + offsets[channel])
        for run in range(runs, rows, 8):
            shard = shards[read_word(run)]
            width, entry = shard.column_count, shard_cursors[read_word(run)]
            for _ in range(read_word(run + 4)):
                packed_rounds = np.int64(simd.load_scalar(rounds, np.uint8))
                reply_round, gradient_round = packed_rounds & 15, packed_rounds >> 4
                rounds += 1
                group, source, gradient = reply_round * channel_count + channel, 0, 0
                if reply_round != NO_ROUND:
                    index, source = reply_cursors[0, group], reply_cursors[1, group]
                    starts[index], targets[index] = source, reply_cursors[2, group]
                    widths[index] = -width if shard.has_finished_sums else width
                if is_local[channel]:
                    gradient = local_gradients[local_count]
                    local_count += 1
                elif gradient_round != NO_ROUND:
                    index = gradient_cursors[gradient_round * channel_count + channel]
                    gradient_cursors[gradient_round * channel_count + channel] += 1
                    gradient_widths[index], gradient = width, ~index
                row_count = word = 0
                while word < LAST_ROW_FLAG:
                    word = read_word(rows)
                    row = word & ~LAST_ROW_FLAG
                    if reply_round != NO_ROUND:
                        address = shard.weights + 4 * row * width
                        sources[source + row_count] = address << HEADER_BITS | FLOAT32_HEADER
                    if gradient_round != NO_ROUND:
                        entry_keys[entry], entry_rounds[entry] = (
                            row << ENTRY_BITS | entry,
                            gradient_round,
                        )
                        entry_sources[entry] = gradient
                        entry += 1
                    rows += 4
                    row_count += 1
                if reply_round != NO_ROUND:
                    count_reply(reply_cursors, group, row_count, shard)
            shard_cursors[read_word(run)] = entry


@kernel
def arrange_updates(
    shards: NDArray[Any],
    entries: RowGradients,
    scratch: NDArray[np.int64],
    row_groups: NDArray[np.uint8],
    updates: Outgoing,
    shard_row_counts: NDArray[np.int64],
) -> None:
    """List each distinct row once, with all its gradients, in the group of its last round.

    Each group is sorted by shard and row. Shards that need block sums have the last group.
    `scratch` and `row_groups` have room for all entries. No loop branches on whether a row repeats,
    which is unpredictable.
    """
    entry_keys, entry_rounds, entry_sources, shard_starts = entries
    starts, sources, widths, keys = updates.sums
    cursors = np.zeros((3, len(updates.group_starts)), np.int64)
    sum_cursors, source_cursors = cursors[0], cursors[1]
    row_index = -1
    for shard_index in range(len(shards)):
        shard = shards[shard_index]
        shard_keys = entry_keys[shard_starts[shard_index] : shard_starts[shard_index + 1]]
        sort_by_bits(shard_keys, ENTRY_BITS, shard.row_count, scratch)
        first_group = len(updates.group_starts) - 2 if shard.needs_block_sums else 0
        first_index, previous_row, group, count = row_index + 1, -1, 0, 0
        for key in shard_keys:
            is_new, previous_row = int(key >> ENTRY_BITS != previous_row), key >> ENTRY_BITS
            row_index += is_new
            entry_round = max(first_group, entry_rounds[np.uint64(key & ENTRY_MASK)])
            group, count = max(group & (is_new - 1), entry_round), (count & (is_new - 1)) + 1
            row_groups[np.uint64(row_index)] = group
            scratch[np.uint64(row_index - first_index)] = count
        shard_row_counts[shard_index] = row_index + 1 - first_index
        for index in range(shard_row_counts[shard_index]):
            sum_cursors[row_groups[first_index + index]] += 1
            source_cursors[row_groups[first_index + index]] += scratch[index]
    start_groups(cursors, updates)
    starts[0], row_index = 0, -1
    for shard_index in range(len(shards)):
        width, previous_row = shards[shard_index].column_count, -1
        for key in entry_keys[shard_starts[shard_index] : shard_starts[shard_index + 1]]:
            is_new, previous_row = int(key >> ENTRY_BITS != previous_row), key >> ENTRY_BITS
            row_index += is_new
            row_group = row_groups[np.uint64(row_index)]
            sum_stop, source = sum_cursors[row_group] + is_new, source_cursors[row_group]
            sum_cursors[row_group], source_cursors[row_group] = sum_stop, source + 1
            sources[np.uint64(source)] = entry_sources[np.uint64(key & ENTRY_MASK)]
            starts[np.uint64(sum_stop)] = source + 1
            keys[np.uint64(sum_stop - 1)] = shard_index << ROW_KEY_BITS | previous_row
            widths[np.uint64(sum_stop - 1)] = width
