"""The squared norm of the summed gradients of the dense rows that a host owns."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH, ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.sources import finish_gradient_sum, open_sources
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.clipping import add_row_squares
from shardembed.system.addresses import Address


@kernel
def sum_owned_squares(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    rules: NDArray[Any],
    limbs: NDArray[np.int64],
) -> None:
    """Write to `limbs` the squared norm of a range of dense sums, without buffers."""
    starts, keys = sums.starts, sums.targets
    sources = open_sources(base, sums, references, stop)
    limbs.fill(0)
    for index in range(start, stop):
        if keys[index] & ROW_MASK < rules[keys[index] >> ROW_KEY_BITS].buffer_row_start:
            first, last = np.int64(starts[index]), np.int64(starts[index + 1])
            width = np.int64(DENSE_ROW_WIDTH)
            finish_gradient_sum(simd.get_narrow_lanes(), sources, first, last, width, scratch)
            add_row_squares(scratch, limbs)
