"""The records that describe `mlp` or `deepfm` to kernels, and the memory of one micro-batch.

A layer's input is a list of column blocks: features, group sums, dense features, or the previous
layer's output. A sample that lacks a block has zeros there. Samples are processed in tiles of 64,
so a set of them is one int64 mask. Each tile has `tile_bytes` of activations, and as many bytes of
gradients with the same layout. `models.network` builds the records.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.records import Record, define_record, view_element, view_record
from shardembed.numerics.codec import copy_floats

MASK_BITS = 64
PANEL_WIDTH = 128

# `layers`, `blocks` and `panels` are offsets from this record. Other offsets are within a tile.
NETWORK = define_record(
    "layers",
    "blocks",
    "panels",
    "layer_count",
    "block_count",
    "dense_block",  # The last block of the first layer.
    "group_count",  # 0 for `mlp`.
    "totals",  # The sum of all groups.
    "squares",
    "tile_bytes",
)
LAYER = define_record(
    "input_width",
    "output_width",
    "weight",  # With the next field, a float index in the dense table.
    "bias",
    "block_start",
    "block_stop",
    "panel_start",
    "panel_stop",
    "outputs",
    "row_bytes",  # Of `outputs`.
    "transposed_gradients",  # [output, sample]
    "bias_gradient",  # Only in the first tile.
)
# `values` is -1 for a feature, whose vectors are outside the tile.
BLOCK = define_record("column_start", "width", "values", "row_bytes")
# At most PANEL_WIDTH consecutive input columns, and the blocks that they overlap.
PANEL = define_record("column_start", "width", "block_start", "block_stop")
# A tile begins with one for each block: the addresses of its first row and of that row's gradient.
BLOCK_ROWS = define_record("values", "gradients", "sample_mask")


class MicroBatch(NamedTuple):
    """All fields but the last are addresses. Weight gradients need only the activations."""

    network: int
    parameters: int
    activations: int
    gradients: int
    sample_count: int


@inline_kernel
def get_network(batch: MicroBatch) -> Record:
    return view_record(batch.network, NETWORK)


@inline_kernel
def get_layer(batch: MicroBatch, index: int) -> Record:
    return view_element(batch.network + get_network(batch).layers, index, LAYER)


@inline_kernel
def get_block(batch: MicroBatch, index: int) -> Record:
    return view_element(batch.network + get_network(batch).blocks, index, BLOCK)


@inline_kernel
def get_panel(batch: MicroBatch, index: int) -> Record:
    return view_element(batch.network + get_network(batch).panels, index, PANEL)


@inline_kernel
def get_block_rows(batch: MicroBatch, tile: int, index: int) -> Record:
    return view_element(batch.activations + tile * get_network(batch).tile_bytes, index, BLOCK_ROWS)


@inline_kernel
def count_tiles(sample_count: int) -> int:
    return (sample_count + MASK_BITS - 1) >> 6


@inline_kernel
def locate_scratch(batch: MicroBatch) -> int:
    """Return the address of the memory for packed operands, which follows the gradients."""
    return batch.gradients + count_tiles(batch.sample_count) * get_network(batch).tile_bytes


@inline_kernel
def slice_samples(batch: MicroBatch, start: int, max_count: int) -> MicroBatch:
    """`start` is the first sample of a tile. The result has no scratch memory of its own."""
    offset = count_tiles(start) * get_network(batch).tile_bytes
    tiles = (batch.activations + offset, batch.gradients + offset)
    return MicroBatch(*batch[:2], *tiles, min(max_count, batch.sample_count - start))


@inline_kernel
def get_prefix_mask(bit_count: int) -> int:
    return -1 if bit_count >= MASK_BITS else ~(-1 << bit_count)


@inline_kernel
def clear_lowest_bit(mask: int) -> int:
    return mask & int(np.int64(np.uint64(mask) - np.uint64(1)))


@inline_kernel
def get_row_offset(tile_bytes: int, row_bytes: int, sample: int) -> int:
    """Return the distance of a sample's row from that of the micro-batch's first sample."""
    return (sample >> 6) * tile_bytes + (sample & MASK_BITS - 1) * row_bytes


@kernel
def set_inputs(
    batch: MicroBatch,
    dense: int,
    values: int,
    gradients: int,
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
) -> None:
    """Fill in BLOCK_ROWS, given the addresses of the dense features, vectors and gradients."""
    network = get_network(batch)
    for index in range(network.block_count):
        block = get_block(batch, index)
        vector = vector_starts[index] if block.values < 0 else 0
        for tile in range(count_tiles(batch.sample_count)):
            rows, first_sample = get_block_rows(batch, tile, index), tile * MASK_BITS
            if block.values >= 0:
                offset = tile * network.tile_bytes + block.values
                rows.values, rows.gradients = batch.activations + offset, batch.gradients + offset
                rows.sample_mask = get_prefix_mask(batch.sample_count - first_sample)
                continue
            first_vector, stop, mask = vector, vector_starts[index + 1], 0
            while vector < stop and sample_indices[np.uint64(vector)] < first_sample + MASK_BITS:
                mask |= 1 << (sample_indices[np.uint64(vector)] - first_sample)
                vector += 1
            rows.values, rows.gradients, rows.sample_mask = values, gradients, mask
            values += (vector - first_vector) * block.row_bytes
            gradients += (vector - first_vector) * block.row_bytes
    block = get_block(batch, network.dense_block)
    for sample in range(batch.sample_count):
        offset = block.values + get_row_offset(network.tile_bytes, block.row_bytes, sample)
        source = dense + 4 * sample * block.width
        copy_floats(simd.get_narrow_lanes(), source, batch.activations + offset, block.width)
