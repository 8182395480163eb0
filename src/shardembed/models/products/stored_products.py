"""The exact sum of the products of several micro-batches, from their stored operands.

A *slot* has one micro-batch's operands of one weight gradient, packed for the tiles. A tile's sums
stay in the L1 cache while all micro-batches are added, and no gradient is written to memory.
"""

from typing import Any, NamedTuple

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.tiles import TILE_ROW_BYTES, TILE_WIDTH
from shardembed.models.products.blocks import (
    GROUP_ROW_BYTES,
    LINES_OFFSET,
    ZEROS_OFFSET,
    multiply_passes,
)
from shardembed.models.products.packing import Block, count_words, list_lines, pack_panels
from shardembed.models.products.skipping import RUN_BYTES, get_run
from shardembed.models.products.tiles import GROUP_ROW_COUNT
from shardembed.numerics.dense_sums import Accumulator, add_segment

TILE_ROW_COUNT = 12
# A block of the left operands stays in the L2 cache while the right ones are read.
BLOCK_ROW_COUNT, BLOCK_WORD_COUNT = 5 * GROUP_ROW_COUNT, 512
SUMS_OFFSET = TILE_ROW_COUNT * TILE_ROW_BYTES


class Slots(NamedTuple):
    """A slot has a run of words, which may be empty, groups of rows, and panels of columns."""

    address: int
    stride: int
    slot_count: int
    row_count: int
    column_count: int
    max_word_count: int  # A multiple of 16, and at most one chain.


def count_slot_bytes(row_count: int, column_count: int, max_word_count: int) -> int:
    group_count, panel_count = -(-row_count // GROUP_ROW_COUNT), -(-column_count // TILE_WIDTH)
    word_bytes = group_count * GROUP_ROW_BYTES + panel_count * TILE_ROW_BYTES
    return CACHE_LINE_BYTES + max_word_count * word_bytes


@inline_kernel
def locate_row(slots: Slots, slot: int, row: int) -> int:
    group = row // GROUP_ROW_COUNT * slots.max_word_count * GROUP_ROW_BYTES
    return (
        slots.address + slot * slots.stride + CACHE_LINE_BYTES + group + row % GROUP_ROW_COUNT * 4
    )


@inline_kernel
def locate_panel(slots: Slots, slot: int, column: int) -> int:
    first = locate_row(slots, slot, slots.row_count + -slots.row_count % GROUP_ROW_COUNT)
    return first + 4 * column * slots.max_word_count


@kernel
def store_operands(word: Any, slots: Slots, slot: int, left: Block, right: Block) -> None:
    simd.store(slots.address + slot * slots.stride, np.int64(0))
    simd.store(slots.address + slot * slots.stride + 8, count_words(word, left.depth))
    for block, target, width in (
        (left, locate_row(slots, slot, 0), int(np.int64(GROUP_ROW_COUNT))),
        (right, locate_panel(slots, slot, 0), int(np.int64(TILE_WIDTH))),
    ):
        pack_panels(word, block, target, width, 4 * width, 4 * width * slots.max_word_count)


@inline_kernel
def multiply_slot(
    word: Any, slots: Slots, slot: int, tile: tuple[int, ...], scratch: int, lines: tuple[int, int]
) -> bool:
    """Write the product for the row, column, height and width in `tile`, unless `slot` is empty."""
    run = slots.address + slot * slots.stride
    word_count = get_run(run)[1]
    if word_count:
        left = (
            locate_row(slots, slot, tile[0]),
            np.int64(4),
            np.int64(GROUP_ROW_BYTES),
            np.int64(0),
        )
        right = (locate_panel(slots, slot, tile[1]), np.int64(TILE_ROW_BYTES))
        initial, output = (scratch + ZEROS_OFFSET, np.int64(0)), (scratch, np.int64(TILE_ROW_BYTES))
        multiply_passes(
            word,
            left,
            right,
            initial,
            output,
            (tile[2], tile[3], run, run + RUN_BYTES, word_count),
            lines,
        )
    return word_count > 0


@inline_kernel
def add_products(products: int, sums: int, height: int, width: int) -> simd.Vector:
    """Return a lane with other bits than its sign if a sum is inexact, as in `is_exact_sum`."""
    left_bits = right_bits = simd.broadcast(0, np.int64)
    for row in range(height):
        for column in range(row * TILE_WIDTH, row * TILE_WIDTH + width, LANE_COUNT):
            left = simd.load(sums + 8 * column, np.float64)
            right = simd.convert(simd.load(products + 4 * column, np.float32), np.float64)
            total = left + right
            simd.store(sums + 8 * column, total)
            left_bits |= simd.reinterpret(total - right, np.int64) ^ simd.reinterpret(
                left, np.int64
            )
            right_bits |= simd.reinterpret(total - left, np.int64) ^ simd.reinterpret(
                right, np.int64
            )
    return left_bits | right_bits


@inline_kernel
def add_tile(
    word: Any,
    slots: Slots,
    tile: tuple[int, ...],
    sums: Accumulator,
    index: int,
    scratch: int,
    lines: tuple[int, int],
) -> bool:
    """Add all slots' products to the sums from `index`. Return False as `add_segment` does."""
    height, width, row_bytes = tile[2], tile[3], 8 * slots.column_count
    target, partial_sums = sums.terms + 8 * index, scratch + SUMS_OFFSET
    for row in range(height):
        for column in range(0, width, LANE_COUNT):
            values = simd.load_prefix(
                target + row * row_bytes + 8 * column, np.float64, width - column
            )
            simd.store(partial_sums + 8 * (row * TILE_WIDTH + column), values)
        # The tiles do not write the lanes after the last column.
        simd.store(
            scratch + row * TILE_ROW_BYTES + 4 * (width - 1 & -LANE_COUNT), simd.get_narrow_lanes()
        )
    error_bits, (start, line_bytes) = simd.broadcast(0, np.int64), lines
    for slot in range(slots.slot_count):
        part = (start + slot * line_bytes, start + (slot + 1) * line_bytes)
        if multiply_slot(word, slots, slot, tile, scratch, part):
            error_bits |= add_products(scratch, partial_sums, height, width)
    if simd.reduce_or(error_bits) << 1 == 0:
        for row in range(height):
            for column in range(0, width, LANE_COUNT):
                values = simd.load(partial_sums + 8 * (row * TILE_WIDTH + column), np.float64)
                simd.store_prefix(target + row * row_bytes + 8 * column, values, width - column)
        return True
    is_finite = True
    for slot in range(slots.slot_count):
        for row in range(height * multiply_slot(word, slots, slot, tile, scratch, (start, start))):
            addresses = (
                scratch + row * TILE_ROW_BYTES,
                target + row * row_bytes,
                target + row * row_bytes,
            )
            is_finite &= add_segment(sums, index + row * slots.column_count, *addresses, width)
    return is_finite


@inline_kernel
def list_panel_lines(slots: Slots, column: int, height: int, first_sum: int, lines: int) -> int:
    """List the right operands and the sums of the panel at `column`, as `list_lines` does."""
    value_count, width = (
        TILE_WIDTH * slots.max_word_count,
        min(slots.column_count - column, TILE_WIDTH),
    )
    lines = list_lines(
        lines,
        Block(locate_panel(slots, 0, column), slots.stride, 4, slots.slot_count, value_count),
        0,
        1,
    )
    return list_lines(
        lines, Block(first_sum + 8 * column, 8 * slots.column_count, 4, height, 2 * width), 0, 1
    )


@inline_kernel
def add_block(
    word: Any, slots: Slots, start: int, stop: int, sums: Accumulator, index: int, scratch: int
) -> bool:
    is_finite, lines = True, scratch + LINES_OFFSET
    call_count = slots.slot_count * -(-(stop - start) // TILE_ROW_COUNT)
    for column in range(0, slots.column_count, TILE_WIDTH):
        end, width = lines, min(slots.column_count - column, TILE_WIDTH)
        if column + TILE_WIDTH < slots.column_count:
            end = list_panel_lines(
                slots, column + TILE_WIDTH, stop - start, sums.terms + 8 * index, lines
            )
        row, position, line_bytes = start, lines, (end - lines) // call_count & -8
        while row < stop:
            height = min(TILE_ROW_COUNT - row % TILE_ROW_COUNT, stop - row)
            first_index = index + (row - start) * slots.column_count + column
            part = (position, line_bytes if position + slots.slot_count * line_bytes <= end else 0)
            is_finite &= add_tile(
                word, slots, (row, column, height, width), sums, first_index, scratch, part
            )
            row, position = row + height, position + slots.slot_count * part[1]
    return is_finite


@kernel
def add_stored_products(
    word: Any, slots: Slots, start: int, stop: int, sums: Accumulator, index: int, scratch: int
) -> bool:
    """Add the rows `[start, stop)` of each slot's product to the elements from `index`.

    Return False as `add_segment` does. `scratch` is that of `multiply_float32`.
    """
    is_finite, max_count = True, BLOCK_WORD_COUNT // slots.max_word_count
    block_count = max(1, -(-(stop - start) // BLOCK_ROW_COUNT))
    height = max(1, -(-(stop - start) // (block_count * TILE_ROW_COUNT))) * TILE_ROW_COUNT
    for row in range(start, stop, height):
        first_index = index + (row - start) * slots.column_count
        for slot in range(0, slots.slot_count, max_count):
            count = min(slots.slot_count - slot, max_count)
            part = Slots(slots.address + slot * slots.stride, slots.stride, count, *slots[3:])
            is_finite &= add_block(
                word, part, row, min(row + height, stop), sums, first_index, scratch
            )
    return is_finite
