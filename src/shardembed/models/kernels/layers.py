"""The three matrix products of a linear layer whose input is a list of column blocks.

Block `b` has `widths[b]` input columns, and one row for each of the samples
`sample_indices[vector_starts[b] : vector_starts[b + 1]]`. The other samples have zeros there, and
cost nothing. Blocks are consecutive in `values`, and in `weight` from `column_start`.
See journal/dense_model_speed.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.gradients import add_rounded_vector, decode_magnitude, get_shift
from shardembed.models.kernels.tiles import (
    TILE_ROW_BYTES,
    TILE_ROW_COUNT,
    TILE_WIDTH,
    multiply_narrow_tile,
    multiply_wide_tile,
    transpose_block,
)
from shardembed.numerics.codec import prefetch_range

# What `multiply_matrices` does with the product. ADD_ROUNDED adds to float64 values.
# They are NumPy integers because Numba would compile one version for each literal.
STORE, ADD, ADD_ROUNDED = np.arange(3)

# The address of element (0, 0), and the row and column strides in bytes.
Matrix = tuple[int, int, int]


@inline_kernel
def pack_panel(right: Matrix, depth: int, width: int, panel: int) -> None:
    """Copy `right[:depth, :width]` to `panel`, padded with zeros to whole vectors."""
    address, depth_stride, column_stride = right
    if column_stride == 4:
        for row in range(depth):
            for column in range(0, width, LANE_COUNT):
                source = address + row * depth_stride + 4 * column
                values = simd.load_prefix(source, np.float32, width - column)
                simd.store(panel + row * TILE_ROW_BYTES + 4 * column, values)
        return
    for column in range(0, width, LANE_COUNT):
        full_depth = depth & -LANE_COUNT if width - column >= LANE_COUNT else 0
        source, target = address + column * column_stride, panel + 4 * column
        for row in range(0, full_depth, LANE_COUNT):
            transpose_block(source + 4 * row, column_stride, target + row * TILE_ROW_BYTES)
        for row in range(full_depth, depth):
            simd.store(target + row * TILE_ROW_BYTES, simd.broadcast(0, np.float32))
            for lane in range(min(LANE_COUNT, width - column)):
                value = simd.load_scalar(source + 4 * row + lane * column_stride, np.float32)
                simd.store(target + row * TILE_ROW_BYTES + 4 * lane, value)


@inline_kernel
def prefetch_panel(right: Matrix, depth: int, part: int, part_count: int) -> None:
    """Prefetch one of `part_count` parts of the values that `pack_panel` reads."""
    address, depth_stride, column_stride = right
    run_count, stride, byte_count = TILE_WIDTH, column_stride, 4 * depth
    if column_stride == 4:
        run_count, stride, byte_count = depth, depth_stride, TILE_ROW_BYTES
    for run in range(part, run_count, part_count):
        prefetch_range(address + run * stride, byte_count)


@kernel
def multiply_matrices(
    left: Matrix,
    right: Matrix,
    output: Matrix,
    shape: tuple[int, int, int],
    mode: np.integer,
    shift: float,
    next_right: int,
) -> int:
    """Multiply matrices of `shape` = (rows, depth, columns). One stride of `right` must be 4.

    `next_right` is the address of the next call's `right`, which is prefetched. For ADD_ROUNDED,
    return the bits of the largest magnitude.
    """
    row_count, depth, column_count = shape
    scratch = np.empty((TILE_ROW_COUNT + depth + 1) * TILE_WIDTH, np.float32)
    tile = (simd.get_address(scratch) + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES
    panel = tile + TILE_ROW_COUNT * TILE_ROW_BYTES
    tile_count = (row_count + TILE_ROW_COUNT - 1) // TILE_ROW_COUNT
    largest = simd.broadcast(0, np.int32)
    for column_start in range(0, column_count, TILE_WIDTH):
        width = min(TILE_WIDTH, column_count - column_start)
        source = right[0] + column_start * right[2]
        pack_panel((source, right[1], right[2]), depth, width, panel)
        is_last = column_start + width == column_count
        upcoming = (next_right if is_last else source + TILE_WIDTH * right[2], right[1], right[2])
        for tile_index in range(tile_count):
            row_start = tile_index * TILE_ROW_COUNT
            height = min(TILE_ROW_COUNT, row_count - row_start)
            targets = output[0] + row_start * output[1] + column_start * output[2]
            prefetch_panel(upcoming, depth, tile_index, tile_count)
            for row in range(height):
                prefetch_range(targets + row * output[1], width * output[2])
            rows = left[0] + row_start * left[1]
            if width > 2 * LANE_COUNT:
                multiply_wide_tile(rows, left[1], left[2], height - 1, panel, depth, tile)
            else:
                for offset in range(0, 4 * width, 4 * LANE_COUNT):
                    multiply_narrow_tile(
                        rows, left[1], left[2], height - 1, panel + offset, depth, tile + offset
                    )
            for row in range(height):
                for column in range(0, width, LANE_COUNT):
                    values = simd.load(tile + row * TILE_ROW_BYTES + 4 * column, np.float32)
                    target, count = targets + row * output[1] + column * output[2], width - column
                    if mode == ADD_ROUNDED:
                        bits = add_rounded_vector(values, shift, target, count)
                        largest = simd.maximum(largest, bits)
                        continue
                    if mode == ADD:
                        values += simd.load_prefix(target, np.float32, count)
                    simd.store_prefix(target, values, count)
    scratch[0] = 0  # Numba would otherwise free the array after its last use above.
    return simd.reduce_maximum(largest)


@inline_kernel
def gather_rows(
    source: NDArray[np.float32], rows: NDArray[np.int32], buffer: NDArray[np.float32]
) -> int:
    """Return the address of `source[rows]`, which is copied to `buffer` unless it is all rows."""
    if len(rows) == len(source):
        return simd.get_address(source)
    for index in range(len(rows)):
        source_row, target_row = source[rows[index]], buffer[index]
        for column in range(len(target_row)):
            target_row[column] = source_row[column]
    return simd.get_address(buffer)


@kernel
def add_layer_outputs(
    values: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    widths: NDArray[np.int64],
    column_start: int,
    weight: NDArray[np.float32],
    outputs: NDArray[np.float32],
    buffer: NDArray[np.float32],
) -> None:
    """Add `inputs @ weight.T` to `outputs`. `buffer` has the shape of `outputs`."""
    inputs, columns = simd.get_address(values), simd.get_address(weight) + 4 * column_start
    for block, width in enumerate(widths):
        rows = sample_indices[vector_starts[block] : vector_starts[block + 1]]
        is_full = len(rows) == len(outputs)
        if len(rows):
            multiply_matrices(
                (inputs, 4 * width, 4),
                (columns, 4, 4 * weight.shape[1]),
                (simd.get_address(outputs if is_full else buffer), 4 * len(weight), 4),
                (len(rows), width, len(weight)),
                ADD if is_full else STORE,
                0.0,
                columns + 4 * width,
            )
        for index in range(0 if is_full else len(rows)):
            source_row, target_row = buffer[index], outputs[rows[index]]
            for column in range(len(target_row)):
                target_row[column] += source_row[column]
        inputs += 4 * width * len(rows)
        columns += 4 * width


@kernel
def compute_input_gradients(
    gradients: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    widths: NDArray[np.int64],
    column_start: int,
    weight: NDArray[np.float32],
    output_gradients: NDArray[np.float32],
    buffer: NDArray[np.float32],
) -> None:
    """Write `output_gradients @ weight` to `gradients`, which has the layout of `values`."""
    target, columns = simd.get_address(gradients), simd.get_address(weight) + 4 * column_start
    for block, width in enumerate(widths):
        rows = sample_indices[vector_starts[block] : vector_starts[block + 1]]
        if len(rows):
            multiply_matrices(
                (gather_rows(output_gradients, rows, buffer), 4 * len(weight), 4),
                (columns, 4 * weight.shape[1], 4),
                (target, 4 * width, 4),
                (len(rows), len(weight), width),
                STORE,
                0.0,
                columns + 4 * width,
            )
        target += 4 * width * len(rows)
        columns += 4 * width


@kernel
def add_rounded_weight_gradients(
    values: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    widths: NDArray[np.int64],
    column_start: int,
    output_gradients: NDArray[np.float32],
    buffer: NDArray[np.float32],
    exponent: int,
    sums: NDArray[np.float64],
) -> float:
    """Do as `add_rounded_values` with `output_gradients.T @ inputs`, without storing it."""
    inputs, target = simd.get_address(values), simd.get_address(sums) + 8 * column_start
    largest, shift = 0, get_shift(exponent)
    for block, width in enumerate(widths):
        rows = sample_indices[vector_starts[block] : vector_starts[block + 1]]
        if len(rows):
            bits = multiply_matrices(
                (gather_rows(output_gradients, rows, buffer), 4, 4 * len(sums)),
                (inputs, 4 * width, 4),
                (target, 8 * sums.shape[1], 8),
                (len(sums), len(rows), width),
                ADD_ROUNDED,
                shift,
                inputs + 4 * width * len(rows),
            )
            largest = max(largest, bits)
        inputs += 4 * width * len(rows)
        target += 8 * width
    return decode_magnitude(largest)
