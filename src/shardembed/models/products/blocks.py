"""Cuts a product into blocks that fit in the L2 cache. See journal/design/pytorch-products.md.

The depth is cut into chains of multiply-adds, which are added to the bias in ascending order.
Nothing else affects a result, so its bits are equal for all strides, row counts and CPUs.
"""

from typing import Any, NamedTuple

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, view_record
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.tiles import HAS_AVX512, TILE_ROW_BYTES, TILE_WIDTH
from shardembed.models.products.active_units import (
    MIN_COMPACTED_WIDTH,
    compact_columns,
    compact_panel,
    is_compaction_useful,
    list_active_columns,
)
from shardembed.models.products.packing import (
    Block,
    count_word_values,
    count_words,
    list_lines,
    pack_panels,
    pack_rows,
)
from shardembed.models.products.skipping import (
    RUN_BYTES,
    count_run_elements,
    get_run,
    list_distinct_rows,
    list_nonzero_words,
    repeat_rows,
)
from shardembed.models.products.tiles import (
    GROUP_ROW_COUNT,
    PANEL_WIDTH,
    PanelProduct,
    multiply_tiles,
)

CHAIN_WORD_COUNT = 256
# The processors without AVX-512 have at most half of the others' L2 cache.
BLOCK_ROW_COUNT = (6 if HAS_AVX512 else 3) * GROUP_ROW_COUNT
GROUP_ROW_BYTES = 4 * GROUP_ROW_COUNT
# With a multiple of this stride, the rows of a left block compete for few sets of the L2 cache.
CONFLICTING_STRIDE = 2**13
MAX_UNPACKED_PANEL_BYTES = 2**16
# A smaller right operand stays in the L2 cache from one block of rows to the next.
MAX_CACHED_BYTES = 2**18

# Scratch memory has a packed block of the left operand, a panel of the right one, zeros, runs, and
# the addresses of the next ones' cache lines.
PANEL_OFFSET = BLOCK_ROW_COUNT * (4 * CHAIN_WORD_COUNT + CACHE_LINE_BYTES)
ZEROS_OFFSET = PANEL_OFFSET + (CHAIN_WORD_COUNT + 1) * TILE_ROW_BYTES
ROW_RUNS_OFFSET = ZEROS_OFFSET + TILE_ROW_BYTES
WORD_RUNS_OFFSET = ROW_RUNS_OFFSET + RUN_BYTES * BLOCK_ROW_COUNT
LINES_OFFSET = WORD_RUNS_OFFSET + RUN_BYTES * CHAIN_WORD_COUNT
# An index list after its run, and a left operand without its inactive units.
ACTIVE_RUN_OFFSET = LINES_OFFSET + 2**18
INDICES_OFFSET = ACTIVE_RUN_OFFSET + RUN_BYTES
COMPACTED_OFFSET = ACTIVE_RUN_OFFSET + 2**12
COMPACTED_ROW_BYTES = 4 * CHAIN_WORD_COUNT + CACHE_LINE_BYTES
SCRATCH_BYTES = COMPACTED_OFFSET + 2**19

# Strides are in bytes. Each operand has a stride of 4 in one of its last two dimensions.
PRODUCT = define_record(
    *("outer_count", "inner_count", "row_count", "depth", "column_count", "chain_word_count"),
    *("left_outer", "left_inner", "left_row", "left_depth"),
    *("right_outer", "right_inner", "right_depth", "right_column"),
    *("output_outer", "output_inner", "output_row"),
)


class Position(NamedTuple):
    """The indices of a block's first element."""

    outer: int
    inner: int
    row: int
    depth: int


@kernel
def multiply_panel(word: Any, product: PanelProduct) -> None:
    multiply_tiles(word, product)


@inline_kernel
def multiply_passes(
    word: Any, left: Any, right: Any, initial: Any, output: Any, shape: Any, lines: Any
) -> None:
    """The arguments are the fields of a `PanelProduct`, and the start and end of its lines.

    `right` also has the distance between its panels of PANEL_WIDTH columns.
    """
    pass_count = (shape[1] + PANEL_WIDTH - 1) // PANEL_WIDTH if PANEL_WIDTH < TILE_WIDTH else 1
    line_count = (lines[1] - lines[0]) // 8 // pass_count
    for index in range(pass_count):
        offset = 4 * PANEL_WIDTH * index
        product = PanelProduct(  # type: ignore[call-arg]
            *left,
            *(right[0] + index * right[2], right[1], initial[0] + offset, initial[1]),
            *(output[0] + offset, output[1], shape[0]),
            *(min(shape[1] - PANEL_WIDTH * index, PANEL_WIDTH), *shape[2:]),
            *(lines[0] + 8 * line_count * index, line_count),
        )
        multiply_panel(word, product)


@inline_kernel
def advance_position(product: Record, position: Position, chain_length: int) -> Position:
    outer, inner, row, depth = position
    if depth + chain_length < product.depth:
        return Position(outer, inner, row, depth + chain_length)
    if row + BLOCK_ROW_COUNT < product.row_count:
        return Position(outer, inner, row + BLOCK_ROW_COUNT, 0)
    is_last = inner + 1 == product.inner_count
    return Position(outer + is_last, 0 if is_last else inner + 1, 0, 0)


@inline_kernel
def get_left_block(product: Record, left: int, position: Position, chain_length: int) -> Block:
    left += position.outer * product.left_outer + position.inner * product.left_inner
    left += position.row * product.left_row + position.depth * product.left_depth
    count = min(product.row_count - position.row, BLOCK_ROW_COUNT)
    depth = min(product.depth - position.depth, chain_length)
    return Block(left, product.left_row, product.left_depth, count, depth)


@inline_kernel
def get_right_block(
    product: Record, right: int, position: Position, column: int, width: int, chain_length: int
) -> Block:
    right += position.outer * product.right_outer + position.inner * product.right_inner
    right += column * product.right_column + position.depth * product.right_depth
    count = min(product.column_count - column, width)
    depth = min(product.depth - position.depth, chain_length)
    return Block(right, product.right_column, product.right_depth, count, depth)


@inline_kernel
def prepare_left_block(
    word: Any, block: Block, is_reused: bool, target: int
) -> tuple[int, int, int, int]:
    """Return the first four fields of a `PanelProduct`."""
    has_conflicts = max(block.stride, block.depth_stride) % CONFLICTING_STRIDE == 0
    if count_word_values(word) == 1 and not (has_conflicts and is_reused):
        return block.address, block.stride, block.depth_stride, GROUP_ROW_COUNT * block.stride
    word_count = count_words(word, block.depth) + LANE_COUNT - 1 & -LANE_COUNT
    if block.depth_stride == 4:
        row_bytes = 4 * word_count | CACHE_LINE_BYTES
        pack_rows(word, block, target, row_bytes)
        return target, row_bytes, 4, GROUP_ROW_COUNT * row_bytes
    group_bytes = word_count * GROUP_ROW_BYTES
    width = int(np.int64(GROUP_ROW_COUNT))  # A literal would compile another kernel.
    pack_panels(word, block, target, width, 4 * width, group_bytes)
    return target, 4, GROUP_ROW_BYTES, group_bytes


@inline_kernel
def prepare_right_block(
    word: Any, block: Block, target: int, is_copied: bool
) -> tuple[int, int, int]:
    is_aligned = (block.address | block.depth_stride | 4 * block.size) % CACHE_LINE_BYTES == 0
    is_compact = block.stride == 4 and block.depth_stride * block.depth <= MAX_UNPACKED_PANEL_BYTES
    if count_word_values(word) == 1 and is_aligned and is_compact and not is_copied:
        return block.address, block.depth_stride, 4 * PANEL_WIDTH
    row_bytes = 4 * min(block.size + LANE_COUNT - 1 & -LANE_COUNT, PANEL_WIDTH)
    word_count = count_words(word, block.depth) + LANE_COUNT - 1 & -LANE_COUNT
    panel_bytes = row_bytes * word_count + CACHE_LINE_BYTES
    pack_panels(word, block, target, row_bytes // 4, row_bytes, panel_bytes)
    return target, row_bytes, panel_bytes


@inline_kernel
def compact_left_block(word: Any, block: Block, column_count: int, scratch: int) -> int:
    """Return the number of its active units if it has been compacted, or else -1."""
    if count_word_values(word) > 1 or block.depth_stride != 4 or column_count < MIN_COMPACTED_WIDTH:
        return -1
    count = list_active_columns(block, scratch + INDICES_OFFSET)
    if not is_compaction_useful(count, block.depth):
        return -1
    row_bytes = int(np.int64(COMPACTED_ROW_BYTES))
    compact_columns(block, scratch + INDICES_OFFSET, count, scratch + COMPACTED_OFFSET, row_bytes)
    simd.store(scratch + ACTIVE_RUN_OFFSET + 8, count)
    return count


@inline_kernel
def compact_right_block(
    block: Block, columns: tuple[int, int, int], count: int, scratch: int
) -> bool:
    is_compacted = True
    for index in range(-(-block.size // PANEL_WIDTH)):
        panel = columns[0] + index * columns[2]
        is_compacted &= compact_panel(
            panel, columns[1], block.depth, scratch + INDICES_OFFSET, count
        )
    return is_compacted


@inline_kernel
def multiply_blocks(
    word: Any, product: Record, left: int, right: int, bias: int, output: int, scratch: int
) -> None:
    chain_length = product.chain_word_count * count_word_values(word)
    panel_count, lines = -(-product.column_count // TILE_WIDTH), scratch + LINES_OFFSET
    width = -(-product.column_count // (panel_count * LANE_COUNT)) * LANE_COUNT  # 80 is 48 + 32.
    is_right_small = 4 * product.depth * product.column_count <= MAX_CACHED_BYTES
    zero, row_bytes = int(np.int64(0)), product.output_row
    position, row_runs = Position(zero, zero, zero, zero), scratch + ROW_RUNS_OFFSET
    row_runs_end, word_runs = row_runs, scratch + WORD_RUNS_OFFSET
    while position.outer < product.outer_count:
        upcoming = advance_position(product, position, chain_length)
        has_upcoming = upcoming.outer < product.outer_count
        left_block = get_left_block(product, left, position, chain_length)
        if position.depth == 0:
            whole_rows = get_left_block(product, left, position, product.depth)
            row_runs_end = list_distinct_rows(whole_rows, row_runs)
        block = get_right_block(product, right, position, zero, product.column_count, chain_length)
        word_runs_end = list_nonzero_words(word, left_block, block, word_runs)
        all_words = (word_runs, word_runs_end, count_run_elements(word_runs, word_runs_end))
        row_count = count_run_elements(row_runs, row_runs_end)
        active_count = compact_left_block(word, left_block, product.column_count, scratch)
        all_rows = prepare_left_block(
            word, left_block, panel_count > 1 and active_count < 0, scratch
        )
        target = (
            output + position.outer * product.output_outer + position.inner * product.output_inner
        )
        target += position.row * row_bytes
        for panel in range(panel_count):
            column, end = panel * width, lines
            block = get_right_block(product, right, position, column, width, chain_length)
            columns = prepare_right_block(word, block, scratch + PANEL_OFFSET, active_count >= 0)
            rows, words = all_rows, all_words
            if active_count >= 0 and compact_right_block(block, columns, active_count, scratch):
                stride, run = zero + COMPACTED_ROW_BYTES, scratch + ACTIVE_RUN_OFFSET
                rows = (scratch + COMPACTED_OFFSET, stride, zero + 4, GROUP_ROW_COUNT * stride)
                words = (run, run + RUN_BYTES, active_count)
            elif active_count >= 0:
                prepare_right_block(word, block, scratch + PANEL_OFFSET, active_count >= 0)
            is_last = panel + 1 == panel_count
            next_position = upcoming if is_last else position
            if (has_upcoming or not is_last) and not (is_right_small and next_position.row):
                next_column = 0 if is_last else column + width
                next_block = get_right_block(
                    product, right, next_position, next_column, width, chain_length
                )
                end = list_lines(end, next_block, 0, 1)
            if has_upcoming:
                next_block = get_left_block(product, left, upcoming, chain_length)
                end = list_lines(end, next_block, panel, panel_count)
            first_line, lines_per_row = lines, (end - lines) * 32 // row_count
            for run in range(row_runs, row_runs_end, RUN_BYTES):
                start, stop = get_run(run)
                initial = outputs = (target + start * row_bytes + 4 * column, row_bytes)
                if position.depth == 0:
                    initial = (bias + 4 * column if bias else scratch + ZEROS_OFFSET, zero)
                part = (first_line, first_line + 8 * (lines_per_row * (stop - start) >> 8))
                left_rows, shape = (
                    (rows[0] + start * rows[1], *rows[1:]),
                    (stop - start, block.size),
                )
                multiply_passes(word, left_rows, columns, initial, outputs, shape + words, part)
                first_line = part[1]
        if upcoming.depth == 0 and row_count < left_block.size:
            repeat_rows(row_runs, row_runs_end, target, row_bytes, left_block.size)
        position = upcoming


@kernel
def multiply_float32(
    product: int, left: int, right: int, bias: int, output: int, scratch: int
) -> None:
    """Write `bias + left @ right`. All arguments are addresses, the first of a PRODUCT.

    No size is 0. `bias` may be 0. `scratch` has SCRATCH_BYTES, which were zero at first.
    """
    multiply_blocks(
        np.float32(0), view_record(product, PRODUCT), left, right, bias, output, scratch
    )


@kernel
def multiply_bfloat16(
    product: int, left: int, right: int, bias: int, output: int, scratch: int
) -> None:
    """Do as `multiply_float32`, with `left` and `right` rounded to bfloat16."""
    multiply_blocks(np.uint32(0), view_record(product, PRODUCT), left, right, bias, output, scratch)
