"""A general float32 matrix product whose summation order is a parameter."""

from typing import NamedTuple

import numpy as np

from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import CACHE_LINE_BYTES, LANE_COUNT
from shardembed.models.kernels.forward import transpose_rows
from shardembed.models.kernels.network import get_prefix_mask
from shardembed.models.kernels.tiles import (
    TILE_ROW_BYTES,
    TILE_ROW_COUNT,
    TILE_WIDTH,
    add_tile_product,
    get_half_tile_lanes,
    get_tile_lanes,
    prefetch_to_l2,
)
from shardembed.system.addresses import Address

BLOCK_ROW_COUNT = 48 * TILE_ROW_COUNT
MAX_CHAIN_LENGTH = 192
# The outputs of one block, padding for `pack_panel`, and a panel.
PANEL_OFFSET = (BLOCK_ROW_COUNT + LANE_COUNT) * TILE_ROW_BYTES
SCRATCH_BYTES = PANEL_OFFSET + MAX_CHAIN_LENGTH * TILE_ROW_BYTES


class Matrix(NamedTuple):
    """Strides are in bytes, and one of them is 4."""

    address: Address
    row_stride: int
    column_stride: int


@inline_kernel
def locate_element(matrix: Matrix, row: int, column: int) -> int:
    return matrix.address + row * matrix.row_stride + column * matrix.column_stride


@inline_kernel
def pack_panel(
    lanes: simd.Vector, right: Matrix, source: int, depth: int, width: int, panel: int
) -> None:
    if right.column_stride == 4:
        for row in range(depth):
            values = simd.load_block(lanes, source + row * right.row_stride, np.float32, width)
            simd.store(panel + row * TILE_ROW_BYTES, values)
        return
    transpose_rows(source, right.column_stride, width, depth & -LANE_COUNT, panel)
    start = depth - LANE_COUNT  # The remainder overlaps earlier rows, so it reads no later memory.
    target = panel + start * TILE_ROW_BYTES
    transpose_rows(source + 4 * start, right.column_stride, width, depth % LANE_COUNT, target)


@inline_kernel
def prefetch_runs(address: Address, stride: int, byte_count: int, start: int, stop: int) -> None:
    for run in range(start, stop):
        for offset in range(0, byte_count + 1, CACHE_LINE_BYTES):  # It may be unaligned.
            prefetch_to_l2(address + run * stride + offset)


@inline_kernel
def write_block_product(
    lanes: simd.Vector,
    bias: int,
    left: Matrix,
    right: Matrix,
    output: Matrix,
    shape: tuple[int, int, int],
    chain_length: int,
    scratch: int,
) -> None:
    """Write at most BLOCK_ROW_COUNT rows of `output`, and as many columns as `lanes` has."""
    (height, depth, width), panel = shape, scratch + PANEL_OFFSET
    initial = simd.load_block(lanes, bias, np.float32, width if bias else 0)
    for row in range(height):
        simd.store(scratch + row * TILE_ROW_BYTES, initial)
    tile_count, is_row_major = -(-height // TILE_ROW_COUNT), right.column_stride == 4
    run_count = min(chain_length, depth) if is_row_major else TILE_WIDTH
    runs_per_tile = -(-run_count // tile_count)
    for start in range(0, depth, chain_length):
        length, is_last = min(chain_length, depth - start), start + chain_length >= depth
        pack_panel(lanes, right, locate_element(right, start, 0), length, width, panel)
        upcoming = locate_element(right, 0 if is_last else start + length, TILE_WIDTH * is_last)
        for tile in range(tile_count):
            row, first_run = tile * TILE_ROW_COUNT, tile * runs_per_tile
            runs = (first_run, min(first_run + runs_per_tile, run_count))
            if is_row_major:
                prefetch_runs(upcoming, right.row_stride, TILE_ROW_BYTES, *runs)
            else:
                prefetch_runs(upcoming, right.column_stride, 4 * length, *runs)
            if is_last:
                stop = min(row + TILE_ROW_COUNT, height)
                prefetch_runs(output.address, output.row_stride, TILE_ROW_BYTES, row, stop)
            add_tile_product(
                lanes,
                locate_element(left, row, start),
                left.row_stride,
                left.column_stride,
                panel,
                TILE_ROW_BYTES,
                length,
                scratch + row * TILE_ROW_BYTES,
                TILE_ROW_BYTES,
                get_prefix_mask(height - row),
            )
    for row in range(height):
        values = simd.load_block(lanes, scratch + row * TILE_ROW_BYTES, np.float32, TILE_WIDTH)
        simd.store_prefix(locate_element(output, row, 0), values, width)


@kernel
def multiply_matrices(
    addresses: tuple[Address, ...],
    shape: tuple[int, int, int],
    strides: tuple[int, ...],
    chain_length: int,
) -> None:
    """Write `bias + left @ right` to the row-major `output`. `shape` is (rows, depth, columns).

    `addresses` are those of `bias` or 0, `left`, `right`, `output` and SCRATCH_BYTES of memory.
    `strides` are those of `left` and `right`, in floats. The depth, which is at least 16, is cut
    into chains of `chain_length` fused multiply-adds, and these are added in ascending order.
    """
    (bias, _, _, _, scratch), (row_count, depth, column_count) = addresses, shape
    left = Matrix(addresses[1], 4 * strides[0], 4 * strides[1])
    right = Matrix(addresses[2], 4 * strides[2], 4 * strides[3])
    for row_start in range(0, row_count, BLOCK_ROW_COUNT):
        height = min(BLOCK_ROW_COUNT, row_count - row_start)
        rows = Matrix(locate_element(left, row_start, 0), left.row_stride, left.column_stride)
        for column in range(0, column_count, TILE_WIDTH):
            width, source = column_count - column, locate_element(right, 0, column)
            columns = Matrix(source, right.row_stride, right.column_stride)
            target = addresses[3] + 4 * (row_start * column_count + column)
            output = Matrix(target, 4 * column_count, 4)
            biases, block_shape = bias + 4 * column if bias else 0, (height, depth, width)
            rest = (biases, rows, columns, output, block_shape, chain_length, scratch)
            if 2 * width > TILE_WIDTH:
                write_block_product(get_tile_lanes(), *rest)
            else:
                write_block_product(get_half_tile_lanes(), *rest)
