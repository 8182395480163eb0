"""The squared norm of the summed gradients of the dense rows that a host owns."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import DENSE_ROW_WIDTH, ROW_KEY_BITS
from shardembed.exchange.sums import ROW_MASK, SumList, add_sources, get_task_start, open_sources
from shardembed.jit import simd
from shardembed.jit.compilation import kernel
from shardembed.numerics.clipping import add_row_squares


@kernel
def write_dense_squares(
    base: int,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    task_count: int,
    task: int,
    rules: NDArray[Any],
    task_limbs: NDArray[np.int64],
) -> None:
    """Write to `task_limbs[task]` the squared norm of one task's dense sums, without buffers."""
    starts, keys, limbs = sums.starts, sums.targets, task_limbs[task]
    task_stop = get_task_start(starts, start, stop, task + 1, task_count)
    sources = open_sources(base, sums, references, task_stop)
    limbs.fill(0)
    for index in range(get_task_start(starts, start, stop, task, task_count), task_stop):
        if keys[index] & ROW_MASK < rules[keys[index] >> ROW_KEY_BITS].buffer_row_start:
            first, last = np.int64(starts[index]), np.int64(starts[index + 1])
            width = np.int64(DENSE_ROW_WIDTH)
            add_sources(simd.get_narrow_lanes(), sources, first, last, width, scratch)
            add_row_squares(scratch, limbs)
