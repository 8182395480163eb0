"""Lists of sums, and their division into tasks.

A reference is `arena_offset << HEADER_BITS | header`. It can point to a table row, a replica row,
a gradient or a vector inside a received message, so nothing is copied before it is summed.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import inline_kernel, short_kernel
from shardembed.jit.unsigned_views import view_unsigned

HEADER_BITS = 16
HEADER_MASK = 2**HEADER_BITS - 1
# Writing a sum costs about as much as reading this many sources.
OUTPUT_COST = 2


class SumList(NamedTuple):
    """Sum `i` adds `sources[starts[i] : starts[i + 1]]`.

    A source `s >= 0` is a reference. Otherwise it is `references[~s]`, which is filled in when its
    message arrives.
    """

    starts: NDArray[np.int32]
    sources: NDArray[np.int64]
    # Negative if the sum is finished: no other host adds to it, so it is rounded to float32.
    widths: NDArray[np.int16]
    # For model inputs, the index of the first output float. For messages, the most 4-byte words
    # that the earlier sums can take without expansions, with one more element. For updates, the
    # row key.
    targets: NDArray[np.int64]


@inline_kernel
def view_sum_list(sums: SumList) -> tuple[Any, Any, Any, Any]:
    starts, sources = view_unsigned(sums.starts), view_unsigned(sums.sources)
    return starts, sources, view_unsigned(sums.widths), view_unsigned(sums.targets)


@inline_kernel
def get_task_start(starts: NDArray[np.int32], start: int, stop: int, task: int, count: int) -> int:
    """Return the first sum of part `task` when `[start, stop)` is cut into `count` equal costs."""
    low_cost = starts[start] + OUTPUT_COST * start
    cost = low_cost + (starts[stop] + OUTPUT_COST * stop - low_cost) * task // count
    while start < stop:
        middle = (start + stop) >> 1
        if starts[middle] + OUTPUT_COST * middle < cost:
            start = middle + 1
        else:
            stop = middle
    return start


@short_kernel
def get_task_range(
    starts: NDArray[np.int32], start: int, stop: int, task: int, count: int
) -> tuple[int, int]:
    task_start = get_task_start(starts, start, stop, task, count)
    return task_start, get_task_start(starts, start, stop, task + 1, count)
