"""Exact pooling of rows that one process can address."""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.gradients import FeatureArrays
from shardembed.numerics.row_rounding import load_rounded, round_floats
from shardembed.system.addresses import Address

PREFETCH_DISTANCE = 12


@inline_kernel
def load_widened(address: Address, column: int, width: int) -> simd.Vector:
    values = simd.load_prefix(address + 4 * column, np.float32, width - column)
    return simd.convert(values, np.float64)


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
    lanes = simd.get_narrow_lanes()
    for feature in range(len(features.widths)):
        width = features.widths[feature]
        for bag in range(feature * sample_count, (feature + 1) * sample_count):
            start = np.int64(offsets[bag])
            while start < offsets[bag + 1]:
                stop = start + 1 if features.is_per_id[feature] else np.int64(offsets[bag + 1])
                for lookup in range(start, stop):
                    upcoming = min(lookup + PREFETCH_DISTANCE, len(row_addresses) - 1)
                    prefetch_range(row_addresses[upcoming], 4 * width)
                    vector_addresses[lookup] = output
                for column in range(0, width, LANE_COUNT):
                    total = simd.broadcast(0, np.float64)
                    for lookup in range(start, stop):
                        row = load_rounded(lanes, row_addresses[lookup], column, width, bit_count)
                        total += simd.convert(row, np.float64)
                    rounded = simd.convert(total, np.float32)
                    simd.store_prefix(output + 4 * column, rounded, width - column)
                if bit_count and stop - start > 1:
                    round_floats(lanes, output, output, width, bit_count)
                output += 4 * width
                start = stop
