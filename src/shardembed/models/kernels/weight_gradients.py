"""The exact sum of the weight gradients of consecutive micro-batches.

The unit of work is a panel row: one output's weights in one panel. A range of them stays in the
L2 cache while all micro-batches are added, and no micro-batch's gradient is ever stored.
"""

from typing import NamedTuple

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.network import (
    MASK_BITS,
    PANEL_WIDTH,
    MicroBatch,
    count_tiles,
    get_block,
    get_block_rows,
    get_layer,
    get_network,
    get_panel,
    locate_scratch,
)
from shardembed.models.kernels.panels import (
    PANEL_BYTES,
    PANEL_ROW_BYTES,
    copy_blocks,
    find_panel_samples,
    multiply_row,
)
from shardembed.models.kernels.prefetching import PendingRows, plan_prefetch, prefetch_rows
from shardembed.models.kernels.tiles import (
    HAS_AVX512,
    TILE_ROW_BYTES,
    TILE_ROW_COUNT,
    TILE_WIDTH,
    add_tile_product,
    count_set_bits,
    find_nonzero_values,
    get_accumulator_lanes,
    get_tile_lanes,
    prefetch_to_l2,
)
from shardembed.numerics.codec import prefetch_range
from shardembed.numerics.dense_sums import Accumulator, add_segment

SUM_PREFETCH_DISTANCE = 4
# With this many nonzero factors per output, a register tile is faster than skipping the zeros.
MIN_DENSE_FACTOR_COUNT = 43


class PanelRows(NamedTuple):
    """The outputs `[start, stop)` of a panel, and the index of the weight's first sum."""

    start: int
    stop: int
    first_index: int


@inline_kernel
def count_panel_rows(layer: Record) -> int:
    return (layer.panel_stop - layer.panel_start) * layer.output_width


@inline_kernel
def plan_input_prefetch(batch: MicroBatch, tile: int, panel: Record, calls: int) -> PendingRows:
    """The rows of several narrow blocks are usually consecutive."""
    rows = get_block_rows(batch, tile, panel.block_start)
    block = get_block(batch, panel.block_start)
    address = rows.values + 4 * (panel.column_start - block.column_start)
    row_count = count_set_bits(find_panel_samples(batch, tile, panel))
    return plan_prefetch(address, max(block.row_bytes, PANEL_ROW_BYTES), row_count, calls)


@inline_kernel
def is_dense_tile(factors: int) -> bool:
    """Return whether the factors of TILE_ROW_COUNT outputs have few zeros."""
    count = 0
    for row in range(TILE_ROW_COUNT):
        count += count_set_bits(find_nonzero_values(factors + row * TILE_ROW_BYTES))
    return count >= MIN_DENSE_FACTOR_COUNT * TILE_ROW_COUNT


@inline_kernel
def multiply_tile(factors: int, panel: int, products: int) -> None:
    """Do as `multiply_row` for TILE_ROW_COUNT outputs and all samples, in one pass over `panel`."""
    for offset in range(0, TILE_ROW_COUNT * PANEL_ROW_BYTES, CACHE_LINE_BYTES):
        simd.store(products + offset, simd.get_narrow_lanes())
    for offset in range(0, PANEL_ROW_BYTES, TILE_ROW_BYTES):
        add_tile_product(
            get_tile_lanes(),
            factors,
            TILE_ROW_BYTES,
            4,
            panel + offset,
            PANEL_ROW_BYTES,
            MASK_BITS,
            products + offset,
            PANEL_ROW_BYTES,
            2**TILE_ROW_COUNT - 1,
        )


@inline_kernel
def add_panel_rows(
    batch: MicroBatch,
    tile_count: int,
    layer: Record,
    panel: Record,
    rows: PanelRows,
    accumulator: Accumulator,
    overwrites: bool,
) -> bool:
    """Return False as `add_segment` does.

    Between the first and the last micro-batch, term 0 of the sums is in aligned scratch memory.
    """
    packed, tile_bytes, width = locate_scratch(batch), get_network(batch).tile_bytes, panel.width
    tiles_per_batch, stride = count_tiles(batch.sample_count), layer.input_width
    is_finite, first_index = True, rows.first_index + panel.column_start
    products, product_stride = packed + PANEL_BYTES, PANEL_ROW_BYTES * (tiles_per_batch > 1)
    scratch_sums = products + layer.output_width * PANEL_ROW_BYTES
    for tile in range(tile_count):
        if tile == 0 or panel.block_stop > panel.block_start + 1:
            view_memory(packed, PANEL_BYTES, np.uint8).fill(0)
        copy_blocks(batch, tile, panel, packed, False)
        samples, next_tile = find_panel_samples(batch, tile, panel), min(tile + 1, tile_count - 1)
        pending = plan_input_prefetch(batch, next_tile, panel, rows.stop - rows.start)
        is_first_tile, is_first_batch = tile % tiles_per_batch == 0, tile < tiles_per_batch
        is_final = next_tile == tile
        is_last_tile = is_final or next_tile % tiles_per_batch == 0
        reads_sums = is_first_batch and not overwrites
        skips_zeros = tiles_per_batch == 1 and not (is_first_batch or is_final)
        gradients = batch.activations + tile * tile_bytes + layer.transposed_gradients
        allows_tiles = HAS_AVX512 and tiles_per_batch == 1 and samples == -1 and width > TILE_WIDTH
        tile_start = tile_stop = rows.start  # The outputs whose products `multiply_tile` wrote.
        for output in range(rows.start, rows.stop):
            index = first_index + output * stride
            factors, sums = gradients + output * TILE_ROW_BYTES, accumulator.terms + 8 * index
            pending = prefetch_rows(pending)
            for offset in range(0, 4 * MASK_BITS, CACHE_LINE_BYTES):
                prefetch_to_l2(factors + (next_tile - tile) * tile_bytes + offset)
            if is_final:
                upcoming = sums + 8 * SUM_PREFETCH_DISTANCE * stride
                prefetch_range(upcoming, 8 * width + CACHE_LINE_BYTES)
            mask = find_nonzero_values(factors) & samples
            if (
                allows_tiles
                and tile_stop <= output <= rows.stop - TILE_ROW_COUNT
                and count_set_bits(mask) >= MIN_DENSE_FACTOR_COUNT
                and is_dense_tile(factors)
            ):
                multiply_tile(factors, packed, products)
                tile_start, tile_stop = output, output + TILE_ROW_COUNT
            if skips_zeros and not mask:
                continue
            product = products + output * product_stride
            operands = (mask, factors, packed, product, is_first_tile)
            if output < tile_stop:
                product = products + (output - tile_start) * PANEL_ROW_BYTES
            elif width <= LANE_COUNT:
                multiply_row(simd.get_narrow_lanes(), *operands)
            else:
                multiply_row(get_accumulator_lanes(), *operands)
            if not is_last_tile:
                continue
            partial = scratch_sums + 8 * PANEL_WIDTH * (output - rows.start)
            source = sums * reads_sums if is_first_batch else partial
            target = sums if is_final else partial
            is_finite &= add_segment(accumulator, index, product, source, target, width)
    return is_finite


@kernel
def add_weight_gradients(
    batch: MicroBatch,
    tile_count: int,
    layer_index: int,
    start: int,
    stop: int,
    sums: Accumulator,
    first_index: int,
    overwrites: bool,
) -> bool:
    """Do as `add_dense_values` for the panel rows `[start, stop)` of a layer's weight gradient.

    The activations have `tile_count` tiles: those of `batch`, and of later micro-batches. Only the
    last of these may be smaller. `first_index` is that of the weight's first element in `sums`.
    """
    layer, is_finite = get_layer(batch, layer_index), True
    start, stop = max(start, 0), min(stop, count_panel_rows(layer))
    while start < stop:
        index, output = divmod(start, layer.output_width)
        count = min(layer.output_width - output, stop - start)
        rows = PanelRows(output, output + count, first_index)
        panel = get_panel(batch, layer.panel_start + index)
        is_finite &= add_panel_rows(batch, tile_count, layer, panel, rows, sums, overwrites)
        start += count
    return is_finite
