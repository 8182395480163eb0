"""Applies the sums of gradients to rows."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import COLUMN_BLOCK_WIDTH, FLOAT32_PRECISION, ROW_KEY_BITS, ROW_MASK
from shardembed.exchange.sums.factored import FACTORED_HEADER, expand_gradient
from shardembed.exchange.sums.lists import SumList
from shardembed.exchange.sums.sources import (
    PAGE_WALK_COUNT,
    Sources,
    finish_gradient_sum,
    get_source,
    open_sources,
    read_gradient_source,
)
from shardembed.jit import simd
from shardembed.jit.addresses import load_word
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import locate_record, view_element, view_record
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT, WIDE_LANE_COUNT
from shardembed.jit.unsigned_views import view_unsigned
from shardembed.numerics.codec import (
    BIT_COUNT_MASK,
    FLOAT32_HEADER,
    FLOAT64_HEADER,
    MIN_BIT_COUNT,
    decode_float32,
    is_expansion,
    load_floats,
    prefetch_range,
    prefetch_row_values,
)
from shardembed.numerics.optimizers import (
    UPDATE_RULE,
    scale_gradient,
    sum_block_squares,
    update_row,
    update_rowwise_row,
)
from shardembed.storage.pre_image_kernels import begin_row, open_block, resume_rows
from shardembed.system.addresses import Address

PREFETCH_DISTANCE = 6
# Rows that are closer than this many bytes on average share the cache lines of their page tables.
MIN_PAGE_WALK_STRIDE = 2**16
MAX_FLOAT32_BIT_COUNT = FLOAT32_PRECISION + 1  # With the sign.


class UpdateTask(NamedTuple):
    """What the rows of one call of `update_rows` share. Arrays are addresses."""

    sources: Sources
    starts: Address
    keys: Address
    start: int
    stop: int
    # The addresses of the weights and the state of each row, by the index of its sum.
    addresses: Address
    scratch: int
    gradient: Address  # The scaled gradient of the current row, and then its decoded weights.
    square_sums: int  # By the index of the sum, or 0.
    progress: int
    block: Address


@inline_kernel
def get_rule(rules: Address, key: int) -> Any:
    return view_element(rules, key >> ROW_KEY_BITS, UPDATE_RULE)


@kernel
def write_summed_gradient(
    sources: Sources, start: int, stop: int, width: int, scratch: int, scale: float, target: int
) -> None:
    """Call `scale_gradient` for the exact sum of the sources in `[start, stop)`."""
    header = np.int64(FLOAT64_HEADER)
    if width == WIDE_LANE_COUNT:
        lanes, wide = simd.get_wide_lanes(), np.int64(WIDE_LANE_COUNT)
        finish_gradient_sum(lanes, sources, start, stop, wide, scratch)
        scale_gradient(lanes, scratch, header, wide, scale, target)
    else:
        finish_gradient_sum(simd.get_narrow_lanes(), sources, start, stop, width, scratch)
        scale_gradient(simd.get_narrow_lanes(), scratch, header, width, scale, target)


@inline_kernel
def write_gradient(task: UpdateTask, index: int, width: int, scale: float) -> None:
    """Do as `write_summed_gradient`, without float64 if one float32 operation has its result."""
    lanes, sources, target = simd.get_narrow_lanes(), task.sources, task.gradient
    start = int(np.int64(simd.load_scalar(task.starts + 4 * index, np.int32)))
    stop = int(np.int64(simd.load_scalar(task.starts + 4 * index + 4, np.int32)))
    header = get_source(sources, start)[1]
    if stop - start > 1 or is_expansion(header):
        write_summed_gradient(sources, start, stop, width + 0, task.scratch, scale, target)
        return
    address = read_gradient_source(sources, start, width)[0]
    if header == FACTORED_HEADER:
        expand_gradient(lanes, sources.base, address, width, target)
        address, header = target, FLOAT32_HEADER
    elif MIN_BIT_COUNT <= header & BIT_COUNT_MASK <= MAX_FLOAT32_BIT_COUNT and decode_float32(
        lanes, address, header, target, width
    ):
        address, header = target, FLOAT32_HEADER
    if header != FLOAT32_HEADER or np.float32(scale) != scale:
        scale_gradient(lanes, address, header, width, scale, target)
        return
    for column in range(0, width, LANE_COUNT):
        simd.store(target + 4 * column, load_floats(lanes, address, column, width) * scale)


@inline_kernel
def load_row_addresses(task: UpdateTask, index: int) -> tuple[int, int]:
    address = task.addresses + 16 * min(index, task.stop - 1)
    return load_word(address), load_word(address + 8)


@inline_kernel
def prefetch_rows(task: UpdateTask, index: int, rule: Any, width: int) -> None:
    """Prefetch the rows after `index`, which usually have the format of its own."""
    if (index - task.start) % PAGE_WALK_COUNT == 0:
        first, last = index + PAGE_WALK_COUNT * (index > task.start), index + 2 * PAGE_WALK_COUNT
        distance = load_row_addresses(task, last)[0] - load_row_addresses(task, first)[0]
        if index == task.start or abs(distance) >= PAGE_WALK_COUNT * MIN_PAGE_WALK_STRIDE:
            for ahead in range(first, min(last, task.stop)):
                for address in load_row_addresses(task, ahead):
                    simd.prefetch(address)
    weights, state = load_row_addresses(task, index + PREFETCH_DISTANCE)
    if rule.weight_header == FLOAT32_HEADER:
        prefetch_row_values(weights, width, width)
    else:
        prefetch_range(weights, rule.weight_bytes + CACHE_LINE_BYTES - 4)
    if rule.state_width > 1:
        prefetch_row_values(state, rule.state_width, width)
    else:
        simd.prefetch(load_row_addresses(task, index + 2 * PREFETCH_DISTANCE)[1])


@inline_kernel
def prepare_row(
    task: UpdateTask, index: int, rule: Any, row: int, width: int, scale: float
) -> np.float32:
    """Write the gradient and save the row. Return the `square_sum` of `update_row`."""
    prefetch_rows(task, index, rule, width)
    write_gradient(task, index, width, scale)
    saved = (task.sources.base, task.progress, task.block, index - task.start, rule, row)
    if rule.weight_header:
        begin_row(*saved, rule.weight_bytes >> 2)
    else:  # A constant width unrolls the copy.
        begin_row(*saved, width)
    if task.square_sums:
        return simd.load_scalar(task.square_sums + 4 * index, np.float32)
    return np.float32(-1)


@inline_kernel
def update_rowwise_rows(
    lanes: simd.Vector, width: int, task: UpdateTask, rule: Any, start: int, stop: int, scale: float
) -> bool:
    base = task.sources.base
    for index in range(start, stop):
        row = load_word(task.keys + 8 * index) & ROW_MASK
        square_sum = prepare_row(task, index, rule, row, width, scale)
        if not update_rowwise_row(lanes, base, rule, row, width, task.gradient, square_sum):
            return False
    return True


@kernel
def update_rowwise_shard(
    task: UpdateTask, rule_address: Address, start: int, stop: int, scale: float
) -> bool:
    """Do as `update_shard` if the rule `is_plain_rowwise`."""
    rule = view_record(rule_address, UPDATE_RULE)
    rest = (task, rule, start, stop, scale)
    if rule.column_count == WIDE_LANE_COUNT:
        return update_rowwise_rows(simd.get_wide_lanes(), WIDE_LANE_COUNT, *rest)
    if rule.column_count == LANE_COUNT:
        return update_rowwise_rows(simd.get_narrow_lanes(), LANE_COUNT, *rest)
    return update_rowwise_rows(simd.get_narrow_lanes(), rule.column_count, *rest)


@inline_kernel
def update_any_row(
    lanes: simd.Vector, width: int, task: UpdateTask, rule: Any, index: int, scales: Any
) -> bool:
    base, row = task.sources.base, load_word(task.keys + 8 * index) & ROW_MASK
    scale = scales[1] if row >= rule.buffer_row_start else scales[0]
    square_sum = prepare_row(task, index, rule, row, width, scale)
    if rule.rule_distances:  # Dense parameter groups.
        distance = simd.load_scalar(base + rule.rule_distances + 4 * row, np.int32)
        rule = view_element(locate_record(rule), np.int64(distance), UPDATE_RULE)
    return update_row(lanes, base, rule, row, width, task.gradient, square_sum)


@kernel
def update_shard(
    task: UpdateTask, rule_address: Address, start: int, stop: int, scales: tuple[float, float]
) -> bool:
    """Update the rows of the sums in `[start, stop)`, or return False at one that is out of range.

    That row is then the last one that the task's progress has, so a resumed task fails too.
    """
    rule = view_record(rule_address, UPDATE_RULE)
    for index in range(start, stop):
        rest = (task, rule, index, scales)
        if rule.column_count == WIDE_LANE_COUNT:
            is_valid = update_any_row(simd.get_wide_lanes(), WIDE_LANE_COUNT, *rest)
        else:
            is_valid = update_any_row(simd.get_narrow_lanes(), rule.column_count, *rest)
        if not is_valid:
            return False
    return True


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
    keys, rules = view_unsigned(sums.targets), simd.get_address(rule_array)
    first = resume_rows(base, progress, sums.targets, start, rule_array)
    address_array, max_width = np.empty(2 * (stop - start), np.int64), 0
    addresses = view_unsigned(address_array)
    for index in range(start, stop):
        rule, row, word = get_rule(rules, keys[index]), keys[index] & ROW_MASK, 2 * (index - start)
        addresses[word] = base + rule.weights + row * rule.weight_bytes
        addresses[word + 1] = base + rule.state + 4 * row * rule.state_width
        max_width = max(max_width, rule.column_count)
    memory = np.empty(8 * (max_width + 2 * LANE_COUNT) + CACHE_LINE_BYTES, np.uint8)
    task = UpdateTask(
        open_sources(base, sums, references, stop),
        simd.get_address(sums.starts),
        simd.get_address(sums.targets),
        start,
        stop,
        simd.get_address(address_array) - 16 * start,
        scratch,
        simd.get_address(memory) + CACHE_LINE_BYTES - 1 & -CACHE_LINE_BYTES,
        simd.get_address(square_sums) - 4 * start if len(square_sums) else 0,
        progress,
        open_block(base, pre_images, sums.targets, first, stop),
    )
    failed_shard = -1
    while first < stop and failed_shard < 0:
        shard, last = keys[first] >> ROW_KEY_BITS, first + 1
        while last < stop and keys[last] >> ROW_KEY_BITS == shard:
            last += 1
        rule = get_rule(rules, keys[first])
        if rule.is_plain_rowwise:
            is_valid = update_rowwise_shard(task, locate_record(rule), first, last, scales[0])
        else:
            is_valid = update_shard(task, locate_record(rule), first, last, (scales[0], scales[1]))
        first, failed_shard = last, -1 if is_valid else shard
    memory[0] = address_array[:1].sum()  # Numba frees an array after its last use.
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
    """Write each column block's sum of squared gradients, from `output_starts[sum - start]`.

    A sum whose element of `output_starts` is negative is skipped.
    """
    starts = sums.starts
    sources = open_sources(base, sums, references, stop)
    for index in range(start, stop):
        width, position = int(np.int64(sums.widths[index])), output_starts[index - start]
        if position < 0:
            continue
        addends = (sources, int(np.int64(starts[index])), int(np.int64(starts[index + 1])), width)
        write_summed_gradient(*addends, scratch, scale, scratch)
        for column in range(0, width, COLUMN_BLOCK_WIDTH):
            output[position] = sum_block_squares(scratch, column, width)
            position += 1
