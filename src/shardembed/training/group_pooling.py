"""Pools the vectors of `deepfm` in the order of its group sums, into a chunk in the L2 cache.

The forward pass then writes them to main memory once, and never reads that memory.
See journal/dense_model_speed.md.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.sums.sources import get_source, open_sources
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.system_calls import call_mempcpy
from shardembed.models.kernels.deepfm import add_group_vectors
from shardembed.models.kernels.network import MicroBatch, get_block
from shardembed.numerics.codec import prefetch_range
from shardembed.system.addresses import Address

CHUNK_BYTES = 3 * 2**17
# The vectors of a smaller micro-batch stay in the caches until its backward pass.
MIN_CHUNKED_BYTES = 2**21
PREFETCHED_SOURCE_COUNT = 16


@inline_kernel
def select_sums(sums: SumList, start: int, visits: NDArray[Any]) -> SumList:
    """Return the sums of `visits`, with consecutive targets. Vector 0 is sum `start`."""
    starts, sources, widths, _ = sums
    new_starts, new_targets = np.empty(len(visits) + 1, np.int32), np.empty(len(visits), np.int64)
    first = start + visits[0].vector if len(visits) else start
    while len(visits) and starts[first] == starts[first + 1]:  # The first may not be a repeat.
        first -= 1
    new_starts[0] = source_count = 0
    for index in range(len(visits)):
        source_index = start + visits[index].vector if index else first
        source_count += starts[source_index + 1] - starts[source_index]
        new_starts[index + 1], new_targets[index] = source_count, index * widths[start]
    new_sources, range_start = np.empty(source_count, np.int64), 0
    for index in range(1, len(visits) + 1):
        if index == len(visits) or visits[index].vector != visits[index - 1].vector + 1:
            call_mempcpy(
                simd.get_address(new_sources) + 8 * new_starts[range_start],
                simd.get_address(sources) + 8 * starts[first],
                8 * (new_starts[index] - new_starts[range_start]),
            )
            range_start, first = index, start + visits[min(index, len(visits) - 1)].vector
    return SumList(new_starts, new_sources, widths[start:], new_targets)


@inline_kernel
def pool_vectors(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    output: int,
    row_bit_count: int,
    batch: MicroBatch,
    visits: NDArray[Any],
    buffer: int,
) -> int:
    """Do as `write_sums`. Return how many of `visits` have been passed to `add_group_vectors`.

    `buffer` is the address of CHUNK_BYTES of scratch memory.
    """
    row_bytes = get_block(batch, 0).row_bytes
    has_column_blocks = len(visits) != stop - start
    is_small = len(visits) * row_bytes < MIN_CHUNKED_BYTES
    if has_column_blocks or is_small or row_bytes % simd.CACHE_LINE_BYTES:
        write_sums(base, scratch, sums, references, start, stop, output, row_bit_count)
        return 0
    length = CHUNK_BYTES // row_bytes
    selected = select_sums(sums, start, visits[:length])
    for first in range(0, len(visits), length):
        chunk, upcoming = visits[first : first + length], visits[first + length :][:length]
        write_sums(
            base, scratch, selected, references, 0 * start, len(chunk), buffer, row_bit_count
        )
        selected = select_sums(sums, start, upcoming)
        sources = open_sources(base, selected, references, len(upcoming))
        for index in range(min(PREFETCHED_SOURCE_COUNT, sources.end)):
            prefetch_range(get_source(sources, index)[0], row_bytes)
        add_group_vectors(batch, output + 4 * sums.targets[start], chunk, buffer)
    return len(visits)
