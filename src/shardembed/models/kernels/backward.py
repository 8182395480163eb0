"""The backward pass of the linear layers, without their weight gradients."""

import numpy as np

from shardembed.jit import simd
from shardembed.jit.addresses import view_memory
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record
from shardembed.models.kernels.forward import transpose_rows
from shardembed.models.kernels.network import (
    MASK_BITS,
    MicroBatch,
    clear_lowest_bit,
    count_tiles,
    get_layer,
    get_network,
    get_panel,
    get_prefix_mask,
    get_row_offset,
    locate_scratch,
    slice_samples,
)
from shardembed.models.kernels.pairwise_sum import sum_pairwise
from shardembed.models.kernels.panels import (
    PANEL_BYTES,
    PANEL_ROW_BYTES,
    copy_blocks,
    copy_panel_row,
    find_panel_samples,
    multiply_row,
)
from shardembed.models.kernels.prefetching import plan_prefetch, prefetch_rows
from shardembed.models.kernels.tiles import (
    count_set_bits,
    find_nonzero_values,
    get_accumulator_lanes,
)


@inline_kernel
def finish_output_gradients(batch: MicroBatch, layer: Record, has_relu: bool, scratch: int) -> None:
    """Apply ReLU's derivative, and add what the parameter gradients need to the activations."""
    tile_bytes, width = get_network(batch).tile_bytes, layer.output_width
    bias_gradient = view_memory(batch.activations + layer.bias_gradient, width, np.float32)
    bias_gradient.fill(0)
    first_column = view_memory(scratch, batch.sample_count, np.float32)
    for sample in range(batch.sample_count):
        offset = layer.outputs + get_row_offset(tile_bytes, layer.row_bytes, sample)
        outputs = view_memory(batch.activations + offset, width, np.float32)
        gradients = view_memory(batch.gradients + offset, width, np.float32)
        for column in range(width if has_relu else 0):
            gradients[column] *= np.float32(outputs[column] > 0)
        for column in range(width):
            bias_gradient[column] += gradients[column]
        first_column[sample] = gradients[0]
    if width == 1:
        bias_gradient[0] = sum_pairwise(first_column)
    for tile in range(count_tiles(batch.sample_count)):
        source = batch.gradients + tile * tile_bytes + layer.outputs
        target = batch.activations + tile * tile_bytes + layer.transposed_gradients
        row_count = batch.sample_count - tile * MASK_BITS
        transpose_rows(source, layer.row_bytes, row_count, width, target)


@inline_kernel
def compute_input_gradients(batch: MicroBatch, layer: Record, panel: Record) -> None:
    """Write the columns of `output_gradients @ weight` in `panel` to its blocks' gradients."""
    columns, width = batch.parameters + 4 * (layer.weight + panel.column_start), panel.width
    stride, row_bytes, packed = 4 * layer.input_width, layer.row_bytes, locate_scratch(batch)
    for output in range(0, layer.output_width, MASK_BITS):
        source, count = columns + output * stride, layer.output_width - output
        for row in range(min(count, MASK_BITS)):
            copy_panel_row(source + row * stride, packed + row * PANEL_ROW_BYTES, width)
        upcoming = source + MASK_BITS * stride if count > MASK_BITS else columns + 4 * width
        for tile in range(count_tiles(batch.sample_count)):
            samples, totals = find_panel_samples(batch, tile, panel), packed + PANEL_BYTES
            totals += tile * PANEL_BYTES
            row_count = 0 if tile else layer.output_width
            pending = plan_prefetch(upcoming, stride, row_count, count_set_bits(samples))
            offset = tile * get_network(batch).tile_bytes + layer.outputs + 4 * output
            while samples:
                sample, samples = simd.count_trailing_zeros(samples), clear_lowest_bit(samples)
                pending = prefetch_rows(pending)
                factors = batch.gradients + offset + sample * row_bytes
                mask = find_nonzero_values(factors) & get_prefix_mask(count)
                operands = (mask, factors, packed, totals + sample * PANEL_ROW_BYTES, output == 0)
                multiply_row(get_accumulator_lanes(), *operands)
            if count <= MASK_BITS:
                copy_blocks(batch, tile, panel, totals, True)


@kernel
def backpropagate_layers(batch: MicroBatch, micro_batch_size: int) -> None:
    """Turn the gradients of the last layer's outputs into those of the first layer's blocks.

    `batch` may consist of several micro-batches of whole tiles. Each has its own bias gradients.
    """
    network = get_network(batch)
    for layer_index in range(network.layer_count - 1, -1, -1):
        layer = get_layer(batch, layer_index)
        has_relu = layer_index + 1 < network.layer_count
        for start in range(0, batch.sample_count, micro_batch_size):
            part = slice_samples(batch, start, micro_batch_size)
            finish_output_gradients(part, layer, has_relu, locate_scratch(batch))
        for index in range(layer.panel_start, layer.panel_stop):
            if get_panel(batch, index).block_start != network.dense_block:
                compute_input_gradients(batch, layer, get_panel(batch, index))
