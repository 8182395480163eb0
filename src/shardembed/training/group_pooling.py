"""Pools the vectors of `deepfm` in the order of its group sums, which then read them from cache."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.sums import SumList, write_sums
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.system_calls import call_mempcpy
from shardembed.models.kernels.deepfm import add_group_vectors
from shardembed.models.kernels.network import MicroBatch, get_block

# Vectors of this total size stay in the L2 cache, together with their sources.
CHUNK_BYTES = 2**17
# Below this size, reordering the sums costs more than reading the vectors again.
MIN_REORDERED_BYTES = 2**19


@inline_kernel
def select_sums(sums: SumList, start: int, visits: NDArray[Any]) -> SumList:
    """Return the sums of `visits`. That of vector 0 has the index `start`."""
    starts, sources, widths, targets = sums
    new_starts, new_targets = np.empty(len(visits) + 1, np.int32), np.empty(len(visits), np.int64)
    new_starts[0] = source_count = 0
    for index in range(len(visits)):
        source_index = start + visits[index].vector
        source_count += starts[source_index + 1] - starts[source_index]
        new_starts[index + 1], new_targets[index] = source_count, targets[source_index]
    new_sources, run_start = np.empty(source_count, np.int64), 0
    for index in range(1, len(visits) + 1):
        if index == len(visits) or visits[index].vector != visits[index - 1].vector + 1:
            call_mempcpy(
                simd.get_address(new_sources) + 8 * new_starts[run_start],
                simd.get_address(sources) + 8 * starts[start + visits[run_start].vector],
                8 * (new_starts[index] - new_starts[run_start]),
            )
            run_start = index
    return SumList(new_starts, new_sources, widths[start:], new_targets)


@inline_kernel
def pool_vectors(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    output: int,
    row_bit_count: int,
    batch: MicroBatch,
    visits: NDArray[Any],
) -> int:
    """Do as `write_sums`. Return how many of `visits` have been passed to `add_group_vectors`."""
    row_bytes = get_block(batch, 0).row_bytes
    has_column_blocks = len(visits) != stop - start
    if has_column_blocks or len(visits) * row_bytes < MIN_REORDERED_BYTES:
        write_sums(base, scratch, sums, references, start, stop, output, row_bit_count)
        return 0
    chunk_length = -(-CHUNK_BYTES // row_bytes)
    for chunk_start in range(0, len(visits), chunk_length):
        chunk = visits[chunk_start : chunk_start + chunk_length]
        selected = select_sums(sums, start, chunk)
        write_sums(
            base, scratch, selected, references, 0 * start, len(chunk), output, row_bit_count
        )
        add_group_vectors(batch, output + 4 * sums.targets[start], chunk)
    return len(visits)
