"""Applies the sums of gradients to rows."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.sources import (
    PAGE_WALK_COUNT,
    Sources,
    finish_gradient_sum,
    open_sources,
)
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import WIDE_LANE_COUNT
from shardembed.numerics.optimizers import (
    ROW_PREFETCH_DISTANCE,
    prefetch_row,
    scale_gradient,
    sum_block_squares,
    update_row,
)
from shardembed.storage.pre_image_kernels import begin_row, open_block, resume_rows, save_row
from shardembed.system.addresses import Address


@inline_kernel
def update_sum(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    rule: Any,
    row: int,
    scale: float,
    square_sum: np.float32,
    next_rule: Any,
    next_row: int,
) -> bool:
    prefetch_row(sources.base, next_rule, next_row, width)
    finish_gradient_sum(lanes, sources, start, stop, width, scratch)
    return update_row(lanes, sources.base, rule, row, width, scratch, scale, square_sum)


@kernel
def update_rows(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    rules: NDArray[Any],
    scales: NDArray[np.float64],
    square_sums: NDArray[np.float32],
    pre_images: int,
    progress: int,
) -> int:
    """Apply the summed gradients. Return a shard whose result is out of range, or -1.

    `scales` are the reciprocals of the sample count and, for buffers, of the micro-batch count.
    `square_sums` is empty, or has one whole-row value for each sum from `start`.
    `pre_images` is the offset of the host's `PreImageLog`. A call with the same `progress`, the
    address of a task's progress, continues one that was interrupted or has ended.
    """
    starts, keys = sums.starts, sums.targets
    sources = open_sources(base, sums, references, stop)
    resumed = resume_rows(base, progress, keys, start, rules)
    block, saved_bytes = open_block(base, pre_images, keys, resumed, stop), np.int64(0)
    for index in range(resumed, stop):
        if index % PAGE_WALK_COUNT == 0:
            for ahead in range(index + PAGE_WALK_COUNT, min(index + 2 * PAGE_WALK_COUNT, stop)):
                prefetch_row(base, rules[keys[ahead] >> ROW_KEY_BITS], keys[ahead] & ROW_MASK, 1)
        next_key = keys[min(index + ROW_PREFETCH_DISTANCE, stop - 1)]
        rule, row = rules[keys[index] >> ROW_KEY_BITS], keys[index] & ROW_MASK
        first, last = np.int64(starts[index]), np.int64(starts[index + 1])
        scale = scales[1] if row >= rule.buffer_row_start else scales[0]
        square_sum = square_sums[index - start] if len(square_sums) else np.float32(-1)
        next_rule = rules[next_key >> ROW_KEY_BITS]
        rest = (scratch, rule, row, scale, square_sum, next_rule, next_key & ROW_MASK)
        if block:
            saved_bytes = save_row(base, pre_images, block, index - resumed, saved_bytes)
        if rule.column_count == WIDE_LANE_COUNT:
            begin_row(base, progress, index - start, rule, row, WIDE_LANE_COUNT)
            is_in_range = update_sum(
                simd.get_wide_lanes(), sources, first, last, WIDE_LANE_COUNT, *rest
            )
        else:
            begin_row(base, progress, index - start, rule, row, rule.column_count)
            is_in_range = update_sum(
                simd.get_narrow_lanes(), sources, first, last, rule.column_count, *rest
            )
        if not is_in_range:
            return keys[index] >> ROW_KEY_BITS
    return -1


@kernel
def write_block_squares(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    scale: float,
    output: NDArray[np.float32],
    output_starts: NDArray[np.int64],
) -> None:
    """Write each column block's sum of squared gradients, from `output_starts[sum - start]`."""
    starts = sums.starts
    sources = open_sources(base, sums, references, stop)
    for index in range(start, stop):
        width, position = np.int64(sums.widths[index]), output_starts[index - start]
        finish_gradient_sum(
            simd.get_narrow_lanes(),
            sources,
            np.int64(starts[index]),
            np.int64(starts[index + 1]),
            width,
            scratch,
        )
        scale_gradient(simd.get_narrow_lanes(), scratch, width, scale)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            output[position] = sum_block_squares(scratch, column, width)
            position += 1
