"""The norm of a step's summed dense gradient, with bits that no plan affects.

The squares of one dense row are added in a fixed order. The rows are then added exactly, in an
accumulator of int64 limbs that spans the float64 range, so tasks and hosts add theirs in any order.
See journal/design/gradient-clipping.md.
"""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel, short_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.system.addresses import Address

# The same as in torch.nn.utils.clip_grad_norm_.
CLIPPING_EPSILON = 1e-6
# Limb `i` counts units of `2**(LIMB_BITS * i + MIN_LIMB_EXPONENT)`.
LIMB_BITS = 32
LIMB_COUNT = 68
MIN_LIMB_EXPONENT = -1120


@inline_kernel
def add_row_squares(row_address: Address, limbs: NDArray[np.int64]) -> None:
    """Add the sum of squares of a float64 dense row, rounded to LIMB_BITS bits, to `limbs`."""
    squares = simd.broadcast(0, np.float64)
    for column in range(0, DENSE_ROW_WIDTH, LANE_COUNT):
        values = simd.load(row_address + 8 * column, np.float64)
        squares += values * values
    fraction, exponent = math.frexp(simd.reduce_sum(squares))
    position = exponent - LIMB_BITS - MIN_LIMB_EXPONENT
    mantissa = min(np.int64(fraction * 2.0**LIMB_BITS + 0.5), 2**LIMB_BITS - 1)
    shifted = mantissa << position % LIMB_BITS
    limbs[position // LIMB_BITS] += shifted & (2**LIMB_BITS - 1)
    limbs[position // LIMB_BITS + 1] += shifted >> LIMB_BITS


@kernel
def sum_dense_squares(gradient_sums: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the limbs of the squared norm of the dense rows `gradient_sums`."""
    limbs = np.zeros(LIMB_COUNT, np.int64)
    for row in range(len(gradient_sums)):
        add_row_squares(simd.get_address(gradient_sums) + 8 * DENSE_ROW_WIDTH * row, limbs)
    return limbs


@short_kernel
def compute_clipped_divisor(limbs: NDArray[np.int64], sample_count: int, max_norm: float) -> float:
    """Return the divisor that turns the summed gradient into the clipped mean gradient."""
    square_sum = 0.0
    for index in range(LIMB_COUNT):
        square_sum += math.ldexp(float(limbs[index]), LIMB_BITS * index + MIN_LIMB_EXPONENT)
    norm = math.sqrt(square_sum) / sample_count
    return sample_count * max(1.0, (norm + CLIPPING_EPSILON) / max_norm)
