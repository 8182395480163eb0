"""Exact pooling of rows that one process can address."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.gradients import FeatureArrays
from shardembed.numerics.row_rounding import load_rounded, round_floats
from shardembed.system.addresses import Address

PREFETCH_DISTANCE = 16


@inline_kernel
def load_widened(address: Address, column: int, width: int) -> simd.Vector:
    values = simd.load_prefix(address + 4 * column, np.float32, width - column)
    return simd.convert(values, np.float64)


@inline_kernel
def pool_vectors(
    lanes: simd.Vector,
    width: int,
    bit_count: int,
    is_per_id: bool,
    row_addresses: NDArray[np.int64],
    offsets: NDArray[np.int32],
    output: Address,
    vector_addresses: NDArray[np.int64],
) -> Address:
    """Write the vectors of one feature, whose bags have `offsets`. Return the end of `output`.

    Each lookup prefetches one row. A burst per bag would not overlap with the sums.
    """
    last_lookup = len(row_addresses) - 1
    for bag in range(len(offsets) - 1):
        start = np.int64(offsets[bag])
        while start < offsets[bag + 1]:
            stop = start + 1 if is_per_id else np.int64(offsets[bag + 1])
            for column in range(0, width, simd.count_lanes(lanes)):
                total = simd.convert(lanes, np.float64)
                for lookup in range(start, stop):
                    if column == 0:
                        upcoming = min(lookup + PREFETCH_DISTANCE, last_lookup)
                        prefetch_range(row_addresses[upcoming], 4 * width)
                        vector_addresses[lookup] = output
                    row = load_rounded(lanes, row_addresses[lookup], column, width, bit_count)
                    total += simd.convert(row, np.float64)
                rounded = simd.convert(total, np.float32)
                simd.store_prefix(output + 4 * column, rounded, width - column)
            if bit_count and stop - start > 1:
                round_floats(lanes, output, output, width, bit_count)
            output += 4 * width
            start = stop
    return output


@kernel
def pool_rows(
    row_addresses: NDArray[np.int64],
    offsets: NDArray[np.int32],
    sample_count: int,
    features: FeatureArrays,
    vectors: NDArray[np.float32],
    vector_addresses: NDArray[np.int64],
) -> None:
    """Write the `vectors` that `DenseRunner` expects, given the address of each lookup's row.

    `vector_addresses` receives the address of the vector that each lookup contributes to.
    """
    output, bit_count = simd.get_address(vectors), features.row_bit_count
    for feature in range(len(features.widths)):
        width, is_per_id = features.widths[feature], features.is_per_id[feature]
        bags = offsets[feature * sample_count : (feature + 1) * sample_count + 1]
        rest = (is_per_id, row_addresses, bags, output, vector_addresses)
        if width == WIDE_LANE_COUNT and bit_count == 0:
            output = pool_vectors(simd.get_wide_lanes(), WIDE_LANE_COUNT, 0, *rest)
        else:
            output = pool_vectors(simd.get_narrow_lanes(), width, bit_count, *rest)
