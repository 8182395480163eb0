"""The product of a sparse row and a panel of 64 rows, on which the backward pass is built.

ReLU makes about half of a layer's output gradients zero. A zero factor does not change a chain of
fused multiply-adds, so skipping it keeps the bits. A panel fits in the L1 cache.
"""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record
from shardembed.models.kernels.network import (
    MASK_BITS,
    PANEL_WIDTH,
    MicroBatch,
    clear_lowest_bit,
    get_block,
    get_block_rows,
)
from shardembed.models.kernels.tiles import multiply_add
from shardembed.numerics.codec import copy_floats

PANEL_ROW_BYTES = 4 * PANEL_WIDTH
PANEL_BYTES = MASK_BITS * PANEL_ROW_BYTES
ZERO_ROW = np.zeros(PANEL_WIDTH, np.float32)


@inline_kernel
def multiply_row(
    lanes: simd.Vector, mask: int, factors: int, panel: int, row: int, is_first: bool
) -> None:
    """Add `factors[i] * panel[i]` for each set bit `i` of `mask` to `row`, or to 0 if `is_first`.

    Narrow `lanes` compute only the first 16 columns.
    """
    lane_count = simd.count_lanes(lanes)
    # LLVM 22 miscompiled a conditional load here. See journal/design/dense_model_speed.md.
    initial = simd.get_address(ZERO_ROW) if is_first else row
    for offset in range(0, PANEL_ROW_BYTES if lane_count > simd.LANE_COUNT else 1, 4 * lane_count):
        total, remaining = simd.load_block(lanes, initial + offset, np.float32, lane_count), mask
        while remaining:
            index, remaining = simd.count_trailing_zeros(remaining), clear_lowest_bit(remaining)
            address = panel + offset + index * PANEL_ROW_BYTES
            values = simd.load_block(lanes, address, np.float32, lane_count)
            total = multiply_add(values, simd.load_scalar(factors + 4 * index, np.float32), total)
        simd.store(row + offset, total)


@inline_kernel
def copy_panel_row(source: int, target: int, width: int) -> None:
    if width <= simd.LANE_COUNT:
        simd.store_prefix(target, simd.load_prefix(source, np.float32, width), width)
    elif width == PANEL_WIDTH:
        copy_floats(simd.get_wide_lanes(), source, target, PANEL_WIDTH)
    else:
        copy_floats(simd.get_narrow_lanes(), source, target, width)


@inline_kernel
def find_panel_samples(batch: MicroBatch, tile: int, panel: Record) -> int:
    """Return the mask of the samples that have any block of `panel`."""
    mask = 0
    for index in range(panel.block_start, panel.block_stop):
        mask |= get_block_rows(batch, tile, index).sample_mask
    return mask


@kernel
def copy_blocks(batch: MicroBatch, tile: int, panel: Record, rows: int, is_backward: bool) -> None:
    """Copy the values of a panel's blocks to `rows`, which has one row for each sample of `tile`.

    With `is_backward`, copy `rows` to the gradients of the blocks.
    """
    for index in range(panel.block_start, panel.block_stop):
        block, block_rows = get_block(batch, index), get_block_rows(batch, tile, index)
        start = max(block.column_start, panel.column_start)
        width = min(block.column_start + block.width, panel.column_start + panel.width) - start
        address = block_rows.gradients if is_backward else block_rows.values
        address += 4 * (start - block.column_start)
        first_row, row_bytes = rows + 4 * (start - panel.column_start), block.row_bytes
        mask = block_rows.sample_mask
        while mask:
            row = first_row + simd.count_trailing_zeros(mask) * PANEL_ROW_BYTES
            source, target = (row, address) if is_backward else (address, row)
            copy_panel_row(source, target, width)
            address, mask = address + row_bytes, clear_lowest_bit(mask)
