"""The exact sum of the products of several micro-batches, from their stored operands.

A *slot* has one micro-batch's operands of one weight gradient, packed for the tiles. A tile's sums
stay in the L1 cache while all micro-batches are added, and no gradient is written to memory.
"""

from typing import Any, NamedTuple

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import load_word, view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.tiles import HAS_AVX512, count_set_bits
from shardembed.models.products.active_units import MIN_COMPACTED_WIDTH, is_compaction_useful
from shardembed.models.products.blocks import (
    COMPACTED_OFFSET,
    GROUP_ROW_BYTES,
    INDICES_OFFSET,
    LINES_OFFSET,
)
from shardembed.models.products.packing import Block, count_words, list_lines, pack_panels
from shardembed.models.products.skipping import RUN_BYTES, get_run
from shardembed.models.products.skipping import is_finite as are_values_finite
from shardembed.models.products.tiles import GROUP_ROW_COUNT, PANEL_WIDTH, PanelProduct, write_tiles
from shardembed.numerics.dense_sums import Accumulator, add_segment
from shardembed.numerics.expansions import is_exact_sum

TILE_ROW_COUNT, PANEL_ROW_BYTES = 12 if HAS_AVX512 else GROUP_ROW_COUNT, 4 * PANEL_WIDTH
# A block of the left operands stays in the L2 cache while the right ones are read.
BLOCK_ROW_COUNT, BLOCK_WORD_COUNT = (5 if HAS_AVX512 else 3) * GROUP_ROW_COUNT, 512
# Scratch memory begins with a tile's product for each slot of a block.
TILE_BYTES = TILE_ROW_COUNT * PANEL_ROW_BYTES
# 32 float32 values whose exponents differ by at most 24 have an exact sum in float64.
MAX_MAGNITUDE_DIFFERENCE = 24 << 23


class Slots(NamedTuple):
    """A slot has a run of words, which may be empty, groups of rows, and panels of columns.

    An int32 for each row follows, which is 0 if that row of the product is.
    """

    address: int
    stride: int
    slot_count: int
    row_count: int
    column_count: int
    max_word_count: int  # A multiple of 16, and at most one chain.


def count_slot_bytes(row_count: int, column_count: int, max_word_count: int) -> int:
    group_count, panel_count = -(-row_count // GROUP_ROW_COUNT), -(-column_count // PANEL_WIDTH)
    word_bytes = group_count * GROUP_ROW_BYTES + panel_count * PANEL_ROW_BYTES
    return CACHE_LINE_BYTES + max_word_count * word_bytes + group_count * GROUP_ROW_BYTES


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


@inline_kernel
def locate_flags(slots: Slots, slot: int) -> int:
    return locate_panel(slots, slot, slots.column_count + -slots.column_count % PANEL_WIDTH)


@inline_kernel
def is_block_finite(block: Block) -> bool:
    stride, line_count, length = block.stride, block.size, block.depth
    if block.stride == 4:
        stride, line_count, length = block.depth_stride, block.depth, block.size
    result = True
    for line in range(line_count):
        result &= are_values_finite(block.address + line * stride, length)
    return result


@inline_kernel
def flag_active_rows(slots: Slots, slot: int, word_count: int, right: Block) -> None:
    flags, active_count = locate_flags(slots, slot), 0
    for row in range(0, slots.row_count, LANE_COUNT):
        bits, first = simd.get_narrow_lanes(), locate_row(slots, slot, row)
        for address in range(first, first + word_count * GROUP_ROW_BYTES, GROUP_ROW_BYTES):
            bits |= simd.load(address, np.int32) & 0x7FFFFFFF
        simd.store(flags + 4 * row, bits)
        active_count += count_set_bits(np.int64(simd.extract_mask(bits)))
    if not (is_compaction_useful(active_count, slots.row_count) and is_block_finite(right)):
        view_memory(flags, slots.row_count, np.int32).fill(1)


@kernel
def store_operands(word: Any, slots: Slots, slot: int, left: Block, right: Block) -> None:
    simd.store(slots.address + slot * slots.stride, np.int64(0))
    simd.store(slots.address + slot * slots.stride + 8, count_words(word, left.depth))
    for block, target, width in (
        (left, locate_row(slots, slot, 0), int(np.int64(GROUP_ROW_COUNT))),
        (right, locate_panel(slots, slot, 0), int(np.int64(PANEL_WIDTH))),
    ):
        pack_panels(word, block, target, width, 4 * width, 4 * width * slots.max_word_count)
    flag_active_rows(slots, slot, count_words(word, left.depth), right)


@kernel
def multiply_slot(
    word: Any,
    left: int,
    right: int,
    output: int,
    height: int,
    run: int,
    lines: int,
    line_bytes: int,
) -> None:
    """Write all columns of a panel. Constant strides save instructions between the short tiles."""
    zero, row_bytes = np.int64(0), np.int64(PANEL_ROW_BYTES)
    product = PanelProduct(  # type: ignore[call-arg]
        *(left, np.int64(4), np.int64(GROUP_ROW_BYTES), zero, right, row_bytes),
        *(zero, zero, output, row_bytes, height, np.int64(PANEL_WIDTH)),
        *(run, run + RUN_BYTES, get_run(run)[1], lines, line_bytes // 8),
    )
    write_tiles(word, product)


@inline_kernel
def multiply_slots(
    word: Any,
    lefts: Slots,
    slots: Slots,
    tile: tuple[int, ...],
    scratch: int,
    lines: tuple[int, int],
) -> int:
    """Write the products for the row, column, height and width in `tile`, and return their end.

    `lefts` has the left operands. `lines` has the start of the addresses to prefetch, and their
    bytes for each slot.
    """
    end = scratch
    for slot in range(slots.slot_count):
        run = slots.address + slot * slots.stride
        if get_run(run)[1]:
            left, right = locate_row(lefts, slot, tile[0]), locate_panel(slots, slot, tile[1])
            multiply_slot(
                word, left, right, end, tile[2], run, lines[0] + slot * lines[1], lines[1]
            )
            end += TILE_BYTES
    return end


@inline_kernel
def sum_products(first: int, end: int, count: int) -> tuple[simd.Vector, bool]:
    """Return the sum of one vector of each product, and whether `count` lanes are exact."""
    zeros = largest = negated_smallest = simd.get_narrow_lanes()
    total = simd.convert(largest, np.float64)
    for address in range(first, end, TILE_BYTES):
        values = simd.load(address, np.float32)
        total += simd.convert(values, np.float64)
        magnitudes = simd.reinterpret(values, np.int32) & 0x7FFFFFFF
        largest = simd.maximum(largest, magnitudes)
        # This is 2**31 minus a magnitude, except that it is negative for zero.
        negated_smallest = simd.maximum(negated_smallest, zeros + 2**31 - magnitudes)
    lowest_exact = simd.maximum(largest - MAX_MAGNITUDE_DIFFERENCE, zeros)
    inexact_lanes = simd.extract_mask(lowest_exact + negated_smallest >> 31)
    return total, inexact_lanes & (1 << min(count, LANE_COUNT)) - 1 == 0


@inline_kernel
def add_tile(
    tile: tuple[int, ...], end: int, row_starts: int, sums: Accumulator, scratch: int
) -> bool:
    """Add the products up to `end` to the sums. Return False as `add_segment` does.

    `row_starts` is the index list of the first sum of each row.
    """
    is_finite = True
    for row in range(tile[2]):
        for column in range(0, tile[3], LANE_COUNT):
            first = scratch + row * PANEL_ROW_BYTES + 4 * column
            element, count = load_word(row_starts + 8 * row) + tile[1] + column, tile[3] - column
            addends, is_exact = sum_products(first, end, count)
            target = sums.terms + 8 * element
            previous = simd.load_prefix(target, np.float64, count)
            if is_exact and is_exact_sum(previous, addends, previous + addends):
                simd.store_prefix(target, previous + addends, count)
                continue
            for address in range(first, end, TILE_BYTES):
                is_finite &= add_segment(
                    sums, element, address, target, target, min(count, LANE_COUNT)
                )
    return is_finite


@inline_kernel
def list_panel_lines(slots: Slots, column: int, height: int, sums: int, scratch: int) -> int:
    """List the right operands and the sums of the panel at `column`, as `list_lines` does."""
    panel, value_count = locate_panel(slots, 0, column), PANEL_WIDTH * slots.max_word_count
    panels = Block(panel, slots.stride, 4, slots.slot_count, value_count)
    lines = list_lines(scratch + LINES_OFFSET, panels, 0, 1)
    for row in range(height):
        first = sums + 8 * (load_word(scratch + INDICES_OFFSET + 8 * row) + column)
        for line in range(first & -CACHE_LINE_BYTES, first + 8 * PANEL_WIDTH, CACHE_LINE_BYTES):
            simd.store(lines, line)
            lines += 8
    return lines


@inline_kernel
def select_rows(slots: Slots, start: int, stop: int, scratch: int) -> tuple[Slots, int, int]:
    """Write the index list of the rows to compute. Return their slots, and their range in those."""
    indices, count = scratch + INDICES_OFFSET, 0
    for row in range(start, stop):
        bits = 0
        for slot in range(slots.slot_count):
            if get_run(slots.address + slot * slots.stride)[1]:
                bits |= simd.load_scalar(locate_flags(slots, slot) + 4 * row, np.int32)
        simd.store(indices + 8 * count, row)
        count += bits != 0
    if slots.column_count < MIN_COMPACTED_WIDTH or not is_compaction_useful(count, stop - start):
        for row in range(start, stop):
            simd.store(indices + 8 * (row - start), row)
        return slots, start, stop
    stride = 4 * BLOCK_ROW_COUNT * slots.max_word_count + CACHE_LINE_BYTES
    lefts = Slots(scratch + COMPACTED_OFFSET, stride, *slots[2:])
    for slot in range(slots.slot_count):
        byte_count = GROUP_ROW_BYTES * get_run(slots.address + slot * slots.stride)[1]
        for index in range(count):
            source = locate_row(slots, slot, load_word(indices + 8 * index))
            target = locate_row(lefts, slot, index)
            for offset in range(0, byte_count, GROUP_ROW_BYTES):
                simd.store(target + offset, simd.load_scalar(source + offset, np.int32))
    return lefts, 0, count


@inline_kernel
def add_block(
    word: Any, slots: Slots, start: int, stop: int, sums: Accumulator, index: int, scratch: int
) -> bool:
    is_finite, lines, row_starts = True, scratch + LINES_OFFSET, scratch + INDICES_OFFSET
    first_index = index - start * slots.column_count
    lefts, start, stop = select_rows(slots, start, stop, scratch)
    for address in range(row_starts, row_starts + 8 * (stop - start), 8):
        simd.store(address, first_index + load_word(address) * slots.column_count)
    call_count = slots.slot_count * -(-(stop - start) // TILE_ROW_COUNT)
    for column in range(0, slots.column_count if call_count else 0, PANEL_WIDTH):
        end, width = lines, min(slots.column_count - column, PANEL_WIDTH)
        if column + PANEL_WIDTH < slots.column_count:
            end = list_panel_lines(slots, column + PANEL_WIDTH, stop - start, sums.terms, scratch)
        row, position, line_bytes = start, lines, (end - lines) // call_count & -8
        while row < stop:
            tile = (row, column, min(TILE_ROW_COUNT - row % TILE_ROW_COUNT, stop - row), width)
            part = (position, line_bytes if position + slots.slot_count * line_bytes <= end else 0)
            products_end = multiply_slots(word, lefts, slots, tile, scratch, part)
            is_finite &= add_tile(tile, products_end, row_starts + 8 * (row - start), sums, scratch)
            row, position = row + tile[2], position + slots.slot_count * part[1]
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
