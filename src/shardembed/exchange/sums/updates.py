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
    get_source,
    open_sources,
    read_gradient,
)
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import locate_record, view_element, view_record
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT, WIDE_LANE_COUNT
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import FLOAT64_HEADER, is_expansion, prefetch_row_values
from shardembed.numerics.optimizers import (
    UPDATE_RULE,
    apply_rowwise_step,
    compute_rowwise_step,
    prefetch_row,
    scale_gradient,
    sum_block_squares,
    update_row,
)
from shardembed.storage.pre_image_kernels import begin_row, open_block, resume_rows
from shardembed.system.addresses import Address

# A row is written this many rows after its step size was begun, which hides that latency.
STEP_DISTANCE = 2
SLOT_COUNT = 4
PREFETCH_DISTANCE = 4
# It fills the cache line before a row's gradient, which is a scratch buffer.
SLOT = np.dtype([("moment", np.float32), ("step_size", np.float32), ("square_sum", np.float32)])


@inline_kernel
def get_rule(rules: Address, key: int) -> Any:
    return view_element(rules, key >> ROW_KEY_BITS, UPDATE_RULE)


@inline_kernel
def write_gradient(
    lanes: simd.Vector,
    sources: Sources,
    start: int,
    stop: int,
    width: int,
    scratch: int,
    scale: float,
    target: int,
) -> None:
    """Call `scale_gradient` for the exact sum of the sources in `[start, stop)`."""
    if stop - start == 1 and not is_expansion(get_source(sources, start)[1]):
        address, header = read_gradient(lanes, sources, start, width, scratch)
        scale_gradient(lanes, address, header, width, scale, target)
    else:
        finish_gradient_sum(lanes, sources, start, stop, width, scratch)
        scale_gradient(lanes, scratch, np.int64(FLOAT64_HEADER), width, scale, target)


@inline_kernel
def prepare_row(
    lanes: simd.Vector,
    width: int,
    sources: Sources,
    start: int,
    stop: int,
    scratch: int,
    scale: float,
    rules: Address,
    key: int,
    next_key: int,
    slot_address: Address,
) -> None:
    base, rule, slot = sources.base, get_rule(rules, key), view_record(slot_address, SLOT)
    gradient = slot_address + CACHE_LINE_BYTES
    next_rule, next_row = get_rule(rules, next_key), next_key & ROW_MASK
    if next_rule.has_early_step and not next_rule.weight_header:  # The page walk had its state.
        prefetch_row_values(
            base + next_rule.weights + next_row * next_rule.weight_bytes, width, width
        )
    else:
        prefetch_row(base, next_rule, next_row, width)
    write_gradient(lanes, sources, start, stop, width, scratch, scale, gradient)
    if rule.has_early_step:
        row = (base, rule, key & ROW_MASK, width, gradient, slot.square_sum)
        slot.moment, slot.step_size = compute_rowwise_step(*row)


@inline_kernel
def write_row(
    lanes: simd.Vector,
    width: int,
    base: Address,
    progress: Address,
    block: Address,
    index: int,
    rule: Any,
    row: int,
    slot_address: Address,
) -> bool:
    slot, gradient = view_record(slot_address, SLOT), slot_address + CACHE_LINE_BYTES
    if rule.weight_header:
        begin_row(base, progress, block, index, rule, row, rule.weight_bytes >> 2)
    else:  # A constant width unrolls the copy.
        begin_row(base, progress, block, index, rule, row, width)
    if rule.has_early_step:
        step = (gradient, slot.moment, slot.step_size)
        return apply_rowwise_step(lanes, base, rule, row, width, *step)
    if rule.rule_distances:  # Dense parameter groups.
        distance = simd.load_scalar(base + rule.rule_distances + 4 * row, np.int32)
        rule = view_element(locate_record(rule), np.int64(distance), UPDATE_RULE)
    return update_row(lanes, base, rule, row, width, gradient, slot.square_sum)


@kernel
def update_rows(
    base: Address,
    scratch: int,
    sums: SumList,
    references: NDArray[np.int64],
    start: int,
    stop: int,
    rule_array: NDArray[Any],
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
    starts, keys = view_unsigned(sums.starts), view_unsigned(sums.targets)
    sources = open_sources(base, sums, references, stop)
    resumed = resume_rows(base, progress, sums.targets, start, rule_array)
    block, max_width = open_block(base, pre_images, sums.targets, resumed, stop), 0
    rules = simd.get_address(rule_array)
    for index in range(resumed, stop):
        max_width = max(max_width, get_rule(rules, keys[index]).column_count)
    slot_bytes = CACHE_LINE_BYTES + 8 * (max_width + 2 * LANE_COUNT & -LANE_COUNT)
    memory = np.empty(SLOT_COUNT * slot_bytes + CACHE_LINE_BYTES, np.uint8)
    slots = simd.get_address(memory) + CACHE_LINE_BYTES - 1 & -CACHE_LINE_BYTES
    wide_lanes, narrow_lanes, failed_shard = simd.get_wide_lanes(), simd.get_narrow_lanes(), -1
    for index in range(resumed, stop + STEP_DISTANCE):
        if (index - resumed) % PAGE_WALK_COUNT == 0:
            first_ahead = index + PAGE_WALK_COUNT * (index > resumed)
            for ahead in range(first_ahead, min(index + 2 * PAGE_WALK_COUNT, stop)):
                prefetch_row(base, get_rule(rules, keys[ahead]), keys[ahead] & ROW_MASK, 1)
        if index < stop:
            key, slot = keys[index], slots + (index & SLOT_COUNT - 1) * slot_bytes
            rule, next_key = get_rule(rules, key), keys[min(index + PREFETCH_DISTANCE, stop - 1)]
            scale = scales[1] if key & ROW_MASK >= rule.buffer_row_start else scales[0]
            square_sum = square_sums[index - start] if len(square_sums) else np.float32(-1)
            view_record(slot, SLOT).square_sum = square_sum
            first, last = np.int64(starts[index]), np.int64(starts[index + 1])
            inputs = (sources, first, last, scratch, scale, rules, key, next_key, slot)
            if rule.column_count == WIDE_LANE_COUNT:
                prepare_row(wide_lanes, WIDE_LANE_COUNT, *inputs)
            else:
                prepare_row(narrow_lanes, rule.column_count, *inputs)
        earlier = index - STEP_DISTANCE
        if earlier >= resumed:
            key, slot = keys[earlier], slots + (earlier & SLOT_COUNT - 1) * slot_bytes
            rule = get_rule(rules, key)
            row = (base, progress, block, earlier - start, rule, key & ROW_MASK, slot)
            if rule.column_count == WIDE_LANE_COUNT:
                is_in_range = write_row(wide_lanes, WIDE_LANE_COUNT, *row)
            else:
                is_in_range = write_row(narrow_lanes, rule.column_count, *row)
            if not is_in_range:
                failed_shard = key >> ROW_KEY_BITS
                break
    memory[0] = 0  # Numba frees an array after its last use.
    return failed_shard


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
        addends = (sources, np.int64(starts[index]), np.int64(starts[index + 1]), width)
        write_gradient(simd.get_narrow_lanes(), *addends, scratch, scale, scratch)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            output[position] = sum_block_squares(scratch, column, width)
            position += 1
