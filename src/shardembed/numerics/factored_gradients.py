"""The gradient of a `deepfm` vector, stored as the factors that the vectors of a sample share.

It is `group_gradient + (total - value) * interaction_gradient`, rounded. The value is a row or a
reply that exists anyway, so neither it nor the gradient is written to memory: the kernel that sums
the gradient computes it. See journal/design/factored-gradients.md.
"""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel
from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.numerics.codec import load_floats
from shardembed.system.addresses import Address

# It fills the first cache line of a sample's factors. The total and each group's gradient follow,
# padded to whole cache lines. The bit counts are those of `FeatureArrays`.
SAMPLE_FACTORS = np.dtype(
    [
        ("interaction_gradient", np.float32),
        ("gradient_bit_count", np.int32),
        ("row_bit_count", np.int32),
    ]
)
# With factors and a sum of squared values below this magnitude, no gradient can overflow.
MAX_SAFE_FACTOR = 2.0**60


def count_factor_bytes(width: int, group_count: int) -> int:
    """Return the size of one sample's factors."""
    return CACHE_LINE_BYTES + (1 + group_count) * (4 * width + 63 & -CACHE_LINE_BYTES)


@inline_kernel
def locate_total(factors: Address) -> int:
    return factors + CACHE_LINE_BYTES


@inline_kernel
def locate_group_gradient(factors: Address, group: int, width: int) -> int:
    return locate_total(factors) + (1 + group) * (4 * width + 63 & -CACHE_LINE_BYTES)


@inline_kernel
def combine_factors(
    lanes: simd.Vector,
    width: int,
    value: Address,
    group_gradient: Address,
    total: Address,
    target: Address,
    interaction_gradient: np.float32,
) -> None:
    """Write the unrounded gradient to `target`, which may be `value`."""
    for column in range(0, width, simd.count_lanes(lanes)):
        others = load_floats(lanes, total, column, width) - load_floats(lanes, value, column, width)
        gradient = load_floats(lanes, group_gradient, column, width) + others * interaction_gradient
        simd.store_prefix(target + 4 * column, gradient, width - column)
