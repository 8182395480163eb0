"""Writes sums as float32: the inputs of the model."""

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.sources import (
    Sources,
    add_sources,
    open_sources,
    read_source,
)
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.jit.system_calls import call_mempcpy
from shardembed.numerics.codec import (
    decode_float32,
    has_block_exponents,
    prefetch_range,
    write_float32,
)
from shardembed.numerics.optimizers import (
    ROW_PREFETCH_DISTANCE,
)
from shardembed.numerics.row_rounding import round_floats
from shardembed.system.addresses import Address


@inline_kernel
def write_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    target: int,
    next_target: int,
) -> None:
    prefetch_range(next_target, 4 * width)
    is_written = False
    if stop - start == 1:
        address, header = read_source(sources, start, width)
        is_written = decode_float32(lanes, address, header, target, width)
        if has_block_exponents(header) and header <= sources.row_bit_count:  # Already rounded.
            return
    if not is_written:
        add_sources(lanes, sources, start, stop, width, scratch, np.bool_(False))
        write_float32(lanes, scratch, target, width)
    if sources.row_bit_count:
        round_floats(lanes, target, target, width, sources.row_bit_count)


@kernel
def write_sums(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    output: int,
    row_bit_count: int,
) -> None:
    """Write the sums in `[start, stop)` as float32 to their targets from the address `output`.

    A sum without sources, which is never the first, repeats the previous one.
    """
    starts, _, widths, targets = sums
    sources = open_sources(base, sums, references, stop, row_bit_count)
    for index in range(start, stop):
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        target = output + 4 * targets[index]
        next_target = output + 4 * targets[min(index + ROW_PREFETCH_DISTANCE, stop - 1)]
        if first == last:
            call_mempcpy(target, output + 4 * targets[index - 1], 4 * np.int64(widths[index]))
        elif widths[index] == WIDE_LANE_COUNT:
            write_sum(
                simd.get_wide_lanes(),
                sources,
                first,
                last,
                WIDE_LANE_COUNT,
                scratch,
                target,
                next_target,
            )
        else:
            write_sum(
                simd.get_narrow_lanes(),
                sources,
                first,
                last,
                np.int64(widths[index]),
                scratch,
                target,
                next_target,
            )
