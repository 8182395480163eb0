"""Writes the rows that have moved to this host."""

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.sums.factored import decode_value
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.sources import PAGE_WALK_COUNT, get_source, open_sources, read_source
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import FLOAT32_HEADER, prefetch_row_values
from shardembed.system.addresses import Address

# A row has two vectors: its weights and its state.
BURST_VECTOR_COUNT = 2 * PAGE_WALK_COUNT
TARGET_PREFETCH_DISTANCE = 12


@kernel
def install_vectors(
    base: Address, scratch: int, sums: SumList, references: NDArray[np.int64], start: int, stop: int
) -> None:
    """Do as `write_sums` for sums of one source, whose targets index the floats of the arena.

    Whole cache lines are written without being read. No task reads them before they are evicted.
    """
    widths, targets = view_unsigned(sums.widths), view_unsigned(sums.targets)
    sources, no_rounding = open_sources(base, sums, references, stop), 0 * start
    for index in range(start, stop):
        if (index - start) % BURST_VECTOR_COUNT == 0:
            first = index + BURST_VECTOR_COUNT * (index > start)
            for ahead in range(first, min(index + 2 * BURST_VECTOR_COUNT, stop)):
                simd.prefetch(base + 4 * targets[ahead])
        width, target = int(np.int64(widths[index])), base + 4 * targets[index]
        address, header = get_source(sources, index)
        if width == 1 and header == FLOAT32_HEADER:
            simd.store(target, simd.load_scalar(address, np.uint32))
            continue
        read_source(sources, index, width)
        if (target | 4 * width) % CACHE_LINE_BYTES:
            later = targets[min(index + TARGET_PREFETCH_DISTANCE, stop - 1)]
            prefetch_row_values(base + 4 * later, width + 1, width + 1)
            decode_value(address, header, width, no_rounding, target)
            continue
        if header != FLOAT32_HEADER:
            decode_value(address, header, width, no_rounding, scratch)
            address = scratch
        for offset in range(0, 4 * width, CACHE_LINE_BYTES):
            simd.store_uncached(target + offset, simd.load(address + offset, np.uint32))
