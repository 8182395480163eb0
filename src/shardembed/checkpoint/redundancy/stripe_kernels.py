"""Cuts a file into data stripes and computes its parity stripes, in one pass without the GIL.

The code is that of `erasure_code`, whose library decodes it.
See journal/design/commit-redundancy.md.
"""

import functools

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.jit.simd import WIDE_LANE_COUNT

POLYNOMIAL = 0x11D


@functools.cache
def list_terms(data_stripe_count: int, stripe_count: int) -> NDArray[np.int64]:
    """Return for each parity stripe and each bit, highest first, a count and that many indices.

    They are those of the data stripes whose coefficient has that bit.
    """
    powers = [1]
    while len(powers) < 255:
        powers.append(powers[-1] << 1 ^ POLYNOMIAL * (powers[-1] >> 7))
    terms = []
    for parity_index in range(data_stripe_count, stripe_count):
        inverses = [powers[-powers.index(parity_index ^ j)] for j in range(data_stripe_count)]
        for bit in reversed(range(8)):
            indices = [index for index, inverse in enumerate(inverses) if inverse >> bit & 1]
            terms += [len(indices), *indices]
    return np.array(terms, np.int64)


@kernel
def encode_rows(
    source: int,
    row_count: int,
    unit_bytes: int,
    data_stripe_count: int,
    terms: NDArray[np.int64],
    stripes: NDArray[np.uint8],
    start: int,
) -> None:
    """Encode the rows at the address `source` into the columns of `stripes` from `start`."""
    lanes, stride = simd.get_wide_lanes(), stripes.strides[0]
    # The units are 4 KiB apart, so they would compete for one set of the cache.
    vectors = np.empty(data_stripe_count * WIDE_LANE_COUNT, np.uint8)
    for row in range(row_count):
        for column in range(0, unit_bytes, WIDE_LANE_COUNT):
            count, cached = unit_bytes - column, simd.get_address(vectors)
            target = simd.get_address(stripes) + start + row * unit_bytes + column
            for index in range(data_stripe_count):
                address = source + (row * data_stripe_count + index) * unit_bytes + column
                simd.prefetch(address + data_stripe_count * unit_bytes)
                simd.prefetch(address + data_stripe_count * unit_bytes + simd.CACHE_LINE_BYTES)
                values = simd.load_block(lanes, address, np.int8, count)
                simd.store(cached + index * WIDE_LANE_COUNT, values)
                simd.store_prefix(target + index * stride, values, count)
            position = 0
            for index in range(data_stripe_count, len(stripes)):
                total = simd.convert(lanes, np.int8)
                for _ in range(8):  # Horner's rule in GF(2^8).
                    total = total + total ^ total >> 7 & POLYNOMIAL % 256
                    for term in range(position + 1, position + 1 + terms[position]):
                        address = cached + terms[term] * WIDE_LANE_COUNT
                        total ^= simd.load_block(lanes, address, np.int8, WIDE_LANE_COUNT)
                    position += 1 + terms[position]
                simd.store_prefix(target + index * stride, total, count)
