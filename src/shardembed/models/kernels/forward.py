"""The forward pass of the linear layers. See journal/design/dense_model_speed.md."""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record
from shardembed.jit.simd import LANE_COUNT
from shardembed.models.kernels.network import (
    PANEL_WIDTH,
    MicroBatch,
    count_tiles,
    get_block,
    get_block_rows,
    get_layer,
    get_network,
    get_row_offset,
    locate_scratch,
)
from shardembed.models.kernels.prefetching import plan_prefetch, prefetch_rows
from shardembed.models.kernels.tiles import (
    TILE_ROW_BYTES,
    TILE_ROW_COUNT,
    TILE_WIDTH,
    add_tile_product,
    count_set_bits,
    get_tile_lanes,
    transpose_block,
)


@kernel
def transpose_rows(source: int, stride: int, row_count: int, width: int, panel: int) -> None:
    """Transpose up to TILE_WIDTH rows. `width` is rounded up to whole vectors."""
    for row in range(0, TILE_WIDTH, LANE_COUNT):
        for column in range(0, width, LANE_COUNT):
            target = panel + column * TILE_ROW_BYTES + 4 * row
            transpose_block(source + row * stride + 4 * column, stride, row_count - 1 - row, target)


@inline_kernel
def select_blocks(batch: MicroBatch, layer: Record, start: int) -> tuple[int, int, int]:
    """Return the end and width of the blocks that fill a panel, and their register tile count."""
    stop, width, product_count = start, 0, 0
    while stop < layer.block_stop and (
        stop == start or width + get_block(batch, stop).width <= PANEL_WIDTH
    ):
        for tile in range(count_tiles(batch.sample_count)):
            row_count = count_set_bits(get_block_rows(batch, tile, stop).sample_mask)
            product_count += -(-row_count // TILE_ROW_COUNT)
        stop, width = stop + 1, width + get_block(batch, stop).width
    return stop, width, product_count


@inline_kernel
def add_layer_outputs(batch: MicroBatch, layer: Record) -> None:
    """Add the product of each block to the outputs, in the order of the blocks."""
    weight, stride = batch.parameters + 4 * layer.weight, 4 * layer.input_width
    panel, start = locate_scratch(batch), layer.block_start
    while start < layer.block_stop:
        stop, width, product_count = select_blocks(batch, layer, start)
        column_start = get_block(batch, start).column_start
        for output in range(0, layer.output_width, TILE_WIDTH):
            source, count = weight + output * stride + 4 * column_start, layer.output_width - output
            transpose_rows(source, stride, count, width, panel)  # The bias follows the last row.
            upcoming = source + TILE_WIDTH * stride
            if count <= TILE_WIDTH:
                upcoming = weight + 4 * (column_start + width)
            pending = plan_prefetch(upcoming, stride, layer.output_width, product_count)
            for tile in range(count_tiles(batch.sample_count)):
                offset = tile * get_network(batch).tile_bytes + layer.outputs + 4 * output
                outputs = (batch.activations + offset, layer.row_bytes)
                for index in range(start, stop):
                    block, rows = get_block(batch, index), get_block_rows(batch, tile, index)
                    right = panel + (block.column_start - column_start) * TILE_ROW_BYTES
                    left, row_bytes, mask = rows.values, block.row_bytes, rows.sample_mask
                    while mask:
                        pending = prefetch_rows(pending)
                        mask = add_tile_product(
                            get_tile_lanes(),
                            left,
                            row_bytes,
                            4,
                            right,
                            TILE_ROW_BYTES,
                            block.width,
                            outputs[0],
                            outputs[1],
                            mask,
                        )
                        left += TILE_ROW_COUNT * row_bytes
        start = stop


@kernel
def run_layers(batch: MicroBatch) -> None:
    """Write the outputs of all layers. ReLU follows each but the last."""
    network = get_network(batch)
    for index in range(network.layer_count):
        layer = get_layer(batch, index)
        outputs, width = batch.activations + layer.outputs, layer.output_width
        bias = batch.parameters + 4 * layer.bias
        for sample in range(batch.sample_count):
            row = outputs + get_row_offset(network.tile_bytes, layer.row_bytes, sample)
            for column in range(0, width + -width % TILE_WIDTH, LANE_COUNT):
                vector = simd.load_prefix(bias + 4 * column, np.float32, width - column)
                simd.store(row + 4 * column, vector)
        add_layer_outputs(batch, layer)
        for sample in range(batch.sample_count if index + 1 < network.layer_count else 0):
            row = outputs + get_row_offset(network.tile_bytes, layer.row_bytes, sample)
            values = view_memory(row, width, np.float32)
            for column in range(width):
                values[column] = np.float32(0) if values[column] <= 0 else values[column]
