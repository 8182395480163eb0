"""Converts between a file and its stripes, in one pass without the GIL.

The code is that of `erasure_code`. See journal/design/commit-redundancy.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.checkpoint.redundancy.erasure_code import POLYNOMIAL
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT

NO_STRIPE = -1


@inline_kernel
def sum_terms(vectors: int, terms: NDArray[np.int64], position: int) -> tuple[simd.Vector, int]:
    """Combine the blocks at `vectors` by the row of `terms` at `position`. Also return its end."""
    lanes = simd.get_wide_lanes()
    total = simd.convert(lanes, np.int8)
    for _ in range(8):  # Horner's rule in GF(2^8).
        total = total + total ^ total >> 7 & POLYNOMIAL % 256
        for term in range(position + 1, position + 1 + terms[position]):
            address = vectors + terms[term] * WIDE_LANE_COUNT
            total ^= simd.load_block(lanes, address, np.int8, WIDE_LANE_COUNT)
        position += 1 + terms[position]
    return total, position


@kernel
def encode_rows(
    source: int,
    row_count: int,
    unit_bytes: int,
    data_stripe_count: int,
    terms: NDArray[np.int64],
    targets: NDArray[np.int64],
) -> None:
    """Encode the rows at the address `source` into the stripes at the addresses `targets`."""
    lanes = simd.get_wide_lanes()
    # The units are 4 KiB apart, so they would compete for one set of the cache.
    vectors = np.empty(data_stripe_count * WIDE_LANE_COUNT, np.uint8)
    for row in range(row_count):
        for column in range(0, unit_bytes, WIDE_LANE_COUNT):
            count, cached = unit_bytes - column, simd.get_address(vectors)
            offset = row * unit_bytes + column
            for index in range(data_stripe_count):
                address = source + (row * data_stripe_count + index) * unit_bytes + column
                simd.prefetch(address + data_stripe_count * unit_bytes)
                simd.prefetch(address + data_stripe_count * unit_bytes + simd.CACHE_LINE_BYTES)
                values = simd.load_block(lanes, address, np.int8, count)
                simd.store(cached + index * WIDE_LANE_COUNT, values)
                simd.store_prefix(targets[index] + offset, values, count)
            position = np.int64(0)
            for index in range(data_stripe_count, len(targets)):
                total, position = sum_terms(cached, terms, position)
                simd.store_prefix(targets[index] + offset, total, count)


@kernel
def decode_columns(
    sources: NDArray[np.int64],
    source_indices: NDArray[np.int64],
    terms: NDArray[np.int64],
    start: int,
    stop: int,
    unit_bytes: int,
    target: int,
    scratch: NDArray[np.uint8],
) -> None:
    """Write the columns `[start, stop)` of the data stripes into the rows at the address `target`.

    `sources` has the address of column 0 of as many stripes. Each data stripe has its index there
    in `source_indices`, or NO_STRIPE and a row of `terms`. `scratch` has a block for each.
    """
    lanes, cached = simd.get_wide_lanes(), simd.get_address(scratch)
    while start < stop:
        row, column = divmod(start, unit_bytes)
        count = min(stop - start, unit_bytes - column, WIDE_LANE_COUNT)
        for index in range(len(sources)):
            values = simd.load_block(lanes, sources[index] + start, np.int8, count)
            simd.store(cached + index * WIDE_LANE_COUNT, values)
        position = np.int64(0)
        for index in range(len(sources)):
            if source_indices[index] == NO_STRIPE:
                values, position = sum_terms(cached, terms, position)
            else:
                address = cached + source_indices[index] * WIDE_LANE_COUNT
                values = simd.load_block(lanes, address, np.int8, WIDE_LANE_COUNT)
            address = target + (row * len(sources) + index) * unit_bytes + column
            simd.store_prefix(address, values, count)
        start += count
