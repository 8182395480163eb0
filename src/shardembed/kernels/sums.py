"""Exact sums of encoded vectors: all the arithmetic of the exchange.

A reference is `arena_offset << HEADER_BITS | header`. It can point to a table row, a replica row,
a gradient or a vector inside a received message, so nothing is copied before it is summed.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, ROW_KEY_BITS
from shardembed.kernels import simd
from shardembed.kernels.codec import (
    add_vector,
    encode_vector,
    get_encoded_size,
    prefetch_range,
    round_to_float32,
    write_float32,
)
from shardembed.kernels.compilation import inline_kernel, kernel
from shardembed.kernels.optimizers import (
    ROW_PREFETCH_DISTANCE,
    prefetch_row,
    sum_block_squares,
    update_row,
)

HEADER_BITS = 16
HEADER_MASK = 2**HEADER_BITS - 1
ROW_MASK = 2**ROW_KEY_BITS - 1
SOURCE_PREFETCH_DISTANCE = 12
# Writing a sum costs about as much as reading this many sources.
OUTPUT_COST = 2


class SumList(NamedTuple):
    """Sum `i` adds `sources[starts[i] : starts[i + 1]]`.

    A source `s >= 0` is a reference. Otherwise it is `references[~s]`, which is filled in when its
    message arrives.
    """

    starts: NDArray[np.int32]
    sources: NDArray[np.int64]
    # Negative if the sum is finished: no other host adds to it, so it is rounded to float32.
    widths: NDArray[np.int16]
    # For model inputs, the index of the first output float. For messages, the total width of the
    # earlier sums, with one more element. For updates, the row key.
    targets: NDArray[np.int64]


@inline_kernel
def get_task_start(starts: NDArray[np.int32], start: int, stop: int, task: int, count: int) -> int:
    """Return the first sum of part `task` when `[start, stop)` is cut into `count` equal costs."""
    low_cost = starts[start] + OUTPUT_COST * start
    cost = low_cost + (starts[stop] + OUTPUT_COST * stop - low_cost) * task // count
    while start < stop:
        middle = (start + stop) >> 1
        if starts[middle] + OUTPUT_COST * middle < cost:
            start = middle + 1
        else:
            stop = middle
    return start


@inline_kernel
def add_sources(
    base: int, sources: int, references: int, start: int, stop: int, end: int, width: int, out: int
) -> None:
    """Write the sum of the sources in `[start, stop)` to `out`, prefetching those before `end`."""
    for index in range(start, stop):
        if index + SOURCE_PREFETCH_DISTANCE < end:
            source = simd.load_scalar(sources + 8 * (index + SOURCE_PREFETCH_DISTANCE), np.int64)
            if source < 0:
                source = simd.load_scalar(references + 8 * ~source, np.int64)
            size = get_encoded_size(source & HEADER_MASK, width)
            prefetch_range(base + (source >> HEADER_BITS), size)
        source = simd.load_scalar(sources + 8 * index, np.int64)
        if source < 0:
            source = simd.load_scalar(references + 8 * ~source, np.int64)
        add_vector(out, base + (source >> HEADER_BITS), source & HEADER_MASK, width, index == start)


@kernel
def write_sums(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    task_count: int,
    task: int,
    output: int,
) -> None:
    """Write one task's sums to their targets from the address `output`, rounded to float32."""
    starts, targets = sums.starts, sums.targets
    sources, received = simd.get_address(sums.sources), simd.get_address(references)
    task_stop = get_task_start(starts, start, stop, task + 1, task_count)
    end = np.int64(starts[task_stop])
    for index in range(get_task_start(starts, start, stop, task, task_count), task_stop):
        ahead = min(index + SOURCE_PREFETCH_DISTANCE, task_stop - 1)
        prefetch_range(output + 4 * targets[ahead], 4 * sums.widths[ahead])
        width = np.int64(sums.widths[index])
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        add_sources(base, sources, received, first, last, end, width, scratch)
        write_float32(scratch, output + 4 * targets[index], width)


@kernel
def encode_sums(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    task_count: int,
    task: int,
    headers: NDArray[np.uint16],
    buffer: int,
    is_packed: bool,
) -> None:
    """Encode one task's sums back to back, from where they would begin if all were float64."""
    starts, sources = sums.starts, simd.get_address(sums.sources)
    task_start = get_task_start(starts, start, stop, task, task_count)
    task_stop = get_task_start(starts, start, stop, task + 1, task_count)
    address, end = base + buffer + 8 * sums.targets[task_start], np.int64(starts[task_stop])
    for index in range(task_start, task_stop):
        width = np.int64(abs(sums.widths[index]))
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        add_sources(base, sources, simd.get_address(references), first, last, end, width, scratch)
        if sums.widths[index] < 0 and last - first > 1:
            round_to_float32(scratch, width)
        header = encode_vector(scratch, address, width, is_packed)
        headers[index] = header
        address += get_encoded_size(header, width)


@kernel
def list_segments(
    sums: SumList, peer_starts: NDArray[np.int64], task_count: int, headers: NDArray[np.uint16]
) -> NDArray[np.int64]:
    """Return (peer, start, stop) for each byte range that `encode_sums` wrote for a peer."""
    segments = np.empty((task_count + len(peer_starts), 3), np.int64)
    start, stop, segment_count = peer_starts[0], peer_starts[-1], 0
    for task in range(task_count):
        task_start = get_task_start(sums.starts, start, stop, task, task_count)
        task_stop = get_task_start(sums.starts, start, stop, task + 1, task_count)
        position = 8 * sums.targets[task_start]
        for peer in range(len(peer_starts) - 1):
            segment_start = position
            first, last = max(task_start, peer_starts[peer]), min(task_stop, peer_starts[peer + 1])
            for index in range(first, last):
                width = np.int64(abs(sums.widths[index]))
                position += get_encoded_size(np.int64(headers[index]), width)
            if position > segment_start:
                segments[segment_count, 0] = peer
                segments[segment_count, 1] = segment_start
                segments[segment_count, 2] = position
                segment_count += 1
    return segments[:segment_count]


@kernel
def locate_vectors(
    base: int,
    offsets: NDArray[np.int64],
    lengths: NDArray[np.int64],
    peer_starts: NDArray[np.int64],
    widths: NDArray[np.int16],
    references: NDArray[np.int64],
) -> int:
    """Fill in the references to each peer's message, which has all headers and then all vectors.

    Return the first peer whose message has the wrong length, or -1.
    """
    for peer in range(len(offsets)):
        start, count = peer_starts[peer], peer_starts[peer + 1] - peer_starts[peer]
        if lengths[peer] < 2 * count:
            return peer
        position = offsets[peer] + 2 * count
        for index in range(count):
            header = np.int64(simd.load_scalar(base + offsets[peer] + 2 * index, np.uint16))
            references[start + index] = position << HEADER_BITS | header
            position += get_encoded_size(header, np.int64(widths[start + index]))
        if position != offsets[peer] + lengths[peer]:
            return peer
    return -1


@kernel
def update_rows(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    task_count: int,
    task: int,
    rules: NDArray[Any],
    scales: tuple[float, float],
    square_sums: NDArray[np.float32],
) -> int:
    """Apply one task's summed gradients. Return a shard whose result is out of range, or -1.

    `scales` are the reciprocals of the sample count and, for buffers, of the micro-batch count.
    `square_sums` is empty, or has one whole-row value for each sum from `start`.
    """
    starts, keys = sums.starts, sums.targets
    sources, received = simd.get_address(sums.sources), simd.get_address(references)
    task_start = get_task_start(starts, start, stop, task, task_count)
    task_stop = get_task_start(starts, start, stop, task + 1, task_count)
    end, failed_shard = np.int64(starts[task_stop]), -1
    for index in range(task_start, task_stop):
        next_key = keys[min(index + ROW_PREFETCH_DISTANCE, task_stop - 1)]
        prefetch_row(base, rules[next_key >> ROW_KEY_BITS], next_key & ROW_MASK)
        rule, row = rules[keys[index] >> ROW_KEY_BITS], keys[index] & ROW_MASK
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        add_sources(base, sources, received, first, last, end, rule.column_count, scratch)
        scale = scales[1] if row >= rule.buffer_row_start else scales[0]
        square_sum = square_sums[index - start] if len(square_sums) else np.float32(-1)
        if not update_row(base, rule, row, scratch, scale, square_sum):
            failed_shard = keys[index] >> ROW_KEY_BITS
    return failed_shard


@kernel
def write_block_squares(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    task_count: int,
    task: int,
    scale: float,
    output: NDArray[np.float32],
    output_starts: NDArray[np.int64],
) -> None:
    """Write each column block's sum of squared gradients, from `output_starts[sum - start]`."""
    starts, sources, received = (
        sums.starts,
        simd.get_address(sums.sources),
        simd.get_address(references),
    )
    task_stop = get_task_start(starts, start, stop, task + 1, task_count)
    end = np.int64(starts[task_stop])
    for index in range(get_task_start(starts, start, stop, task, task_count), task_stop):
        width, position = np.int64(sums.widths[index]), output_starts[index - start]
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        add_sources(base, sources, received, first, last, end, width, scratch)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            output[position] = sum_block_squares(scratch, column, width, scale)
            position += 1
