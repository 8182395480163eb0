"""The weights of a row in a shard: float32, or `weight_dtype = "block16"`.

A block16 row is a vector of `numerics.codec` with BLOCK16_HEADER: one integer from -32767 to 32767
per column, and one exponent per column block. No plan divides a column block, and no exponent is
below that of the table's quantization step, so every shard rounds alike and sums stay exact. The
rounding changes no value that the format can store. See journal/design/block16.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import BLOCK16_HEADER, COLUMN_BLOCK_WIDTH, TableLayout
from shardembed.jit import simd
from shardembed.jit.column_blocks import (
    expand_block_values,
    reduce_block_maxima,
    store_block_bytes,
)
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT, WIDE_LANE_COUNT
from shardembed.numerics.codec import (
    FLOAT32_HEADER,
    copy_floats,
    get_magnitude_bits,
    load_floats,
    locate_block,
    locate_block_exponent,
    prefetch_range,
    read_rounded_block,
    write_short_block,
)
from shardembed.system.addresses import Address

Rows = NDArray[np.float32]

NEAREST = 0  # As `rounding_key`. Any other selects the offsets of stochastic rounding.
FRACTION_BITS = 16
# Below that of any table. It suffices for values that are already rounded.
MIN_QUANTIZATION_STEP = np.float32(2.0**-64)
PREFETCH_ROW_COUNT = 8


@inline_kernel
def load_row_values(
    lanes: simd.Vector, address: Address, header: int, column: int, width: int
) -> simd.Vector:
    """Return the float32 values of a row from `column`. Those past `width` are zero."""
    if header == FLOAT32_HEADER:
        return load_floats(lanes, address, column, width)
    return read_rounded_block(lanes, address, np.int64(BLOCK16_HEADER), column, width)


@inline_kernel
def read_row(lanes: simd.Vector, address: Address, header: int, target: int, width: int) -> None:
    """Write the weights of a row to `target` as float32."""
    for column in range(0, width, simd.count_lanes(lanes)):
        values = load_row_values(lanes, address, header, column, width)
        simd.store_prefix(target + 4 * column, values, width - column)


@inline_kernel
def choose_exponents(
    lanes: simd.Vector, source: Address, column: int, count: int, quantization_step: np.float32
) -> simd.Vector:
    """Return the least biased exponent at which each column block from `column` fits 32767."""
    magnitudes = get_magnitude_bits(load_floats(lanes, source, column, count))
    if simd.count_lanes(lanes) == LANE_COUNT and column + LANE_COUNT < count:
        second_group = load_floats(lanes, source, column + LANE_COUNT, count)
        magnitudes = simd.maximum(magnitudes, get_magnitude_bits(second_group))
    # The sum carries into the exponent if the maximum could round up to a power of two.
    exponents = (reduce_block_maxima(magnitudes) + 0x1FF >> 23) - 14
    min_exponent = simd.reinterpret(quantization_step, np.int32) >> 23
    return simd.maximum(exponents, simd.get_narrow_lanes() + min_exponent)


@inline_kernel
def draw_offsets(values: simd.Vector, rounding_key: np.uint32) -> simd.Vector:
    """Return FRACTION_BITS pseudorandom bits per value. A relocated row does not know its ID."""
    bits = (simd.reinterpret(values, np.uint32) ^ rounding_key) * 0x9E3779B1
    return simd.reinterpret((bits ^ bits >> 15) * 0x85EBCA6B >> 32 - FRACTION_BITS, np.int32)


@inline_kernel
def store_block16(
    lanes: simd.Vector,
    source: Address,
    count: int,
    row: Address,
    header: int,
    column_start: int,
    width: int,
    quantization_step: np.float32,
    rounding_key: np.uint32,
) -> None:
    """Round `count` floats to block16, and store them from `column_start` in a row of `width`.

    With FLOAT32_HEADER, the row gets the rounded values as float32, and may be `source`.
    """
    exponents = simd.get_narrow_lanes()
    for column in range(0, count, simd.count_lanes(lanes)):
        if column % COLUMN_BLOCK_WIDTH == 0:
            exponents = choose_exponents(lanes, source, column, count, quantization_step)
        values, target = load_floats(lanes, source, column, count), column_start + column
        scales = simd.reinterpret(exponents * -1 + (2 * 127 + FRACTION_BITS) << 23, np.float32)
        offsets = lanes + (1 << FRACTION_BITS - 1)
        if rounding_key != NEAREST:
            offsets = draw_offsets(values, rounding_key)
        fixed_points = simd.convert(values * expand_block_values(lanes, scales), np.int32)
        integers = fixed_points + offsets >> FRACTION_BITS
        if header == FLOAT32_HEADER:
            steps = expand_block_values(lanes, simd.reinterpret(exponents << 23, np.float32))
            rounded = simd.convert(integers, np.float32) * steps
            simd.store_prefix(row + 4 * target, rounded, count - column)
        else:
            bit_count = np.int64(BLOCK16_HEADER)
            write_short_block(locate_block(row, target, bit_count), integers, bit_count)
            address = locate_block_exponent(row, target, width, bit_count)
            store_block_bytes(lanes, address, exponents)


@inline_kernel
def write_columns(
    lanes: simd.Vector,
    source: Address,
    count: int,
    row: Address,
    header: int,
    column_start: int,
    width: int,
) -> None:
    """Store `count` floats, which the table's format can store, from `column_start` of a row."""
    if header == FLOAT32_HEADER:
        copy_floats(lanes, source, row + 4 * column_start, count)
    else:
        rounding = MIN_QUANTIZATION_STEP, np.uint32(NEAREST)
        store_block16(lanes, source, count, row, header, column_start, width, *rounding)


@inline_kernel
def write_row(lanes: simd.Vector, source: Address, row: Address, width: int, header: int) -> None:
    write_columns(lanes, source, width, row, header, np.int64(0), width)


@kernel
def decode_block16_rows(stored: Rows, rows: NDArray[np.int64], values: Rows) -> None:
    """Set `values` to the rows `stored[rows]`."""
    width, row_bytes, header = values.shape[1], stored.strides[0], np.int64(BLOCK16_HEADER)
    for index in range(len(rows)):
        later_row = rows[min(index + PREFETCH_ROW_COUNT, len(rows) - 1)]
        prefetch_range(simd.get_address(stored) + later_row * row_bytes, row_bytes)
        source = simd.get_address(stored) + rows[index] * row_bytes
        target = simd.get_address(values) + 4 * index * width
        if width == WIDE_LANE_COUNT:
            read_row(simd.get_wide_lanes(), source, header, target, np.int64(WIDE_LANE_COUNT))
        else:
            read_row(simd.get_narrow_lanes(), source, header, target, width)


@kernel
def store_block16_rows(
    values: Rows, stored: Rows, rows: NDArray[np.int64], header: int, quantization_step: float
) -> None:
    """Set `stored[rows]` to the nearest block16 values. `header` is that of `stored`."""
    width, row_bytes = values.shape[1], stored.strides[0]
    for index in range(len(rows)):
        later_row = rows[min(index + PREFETCH_ROW_COUNT, len(rows) - 1)]
        prefetch_range(simd.get_address(stored) + later_row * row_bytes, row_bytes)
        source = simd.get_address(values) + 4 * index * width
        row = simd.get_address(stored) + rows[index] * row_bytes
        rest = row, header, np.int64(0), width, np.float32(quantization_step), np.uint32(NEAREST)
        if width == WIDE_LANE_COUNT:
            store_block16(simd.get_wide_lanes(), source, np.int64(WIDE_LANE_COUNT), *rest)
        else:
            store_block16(simd.get_narrow_lanes(), source, width, *rest)


def round_block16(layout: TableLayout, values: Rows) -> None:
    """Round the C-contiguous `values`, which begin at a column block, in place to the nearest."""
    step = layout.weight_quantization_step
    store_block16_rows(values, values, np.arange(len(values)), FLOAT32_HEADER, step)


def encode_weights(layout: TableLayout, values: Rows) -> Rows:
    """Return the words that a shard with the columns of `values` stores."""
    row_count, width = values.shape
    if (header := layout.get_weight_header(width)) == FLOAT32_HEADER:
        return values
    stored = np.zeros((row_count, layout.get_weight_words(width)), np.float32)
    store_block16_rows(
        values, stored, np.arange(row_count), header, layout.weight_quantization_step
    )
    return stored
