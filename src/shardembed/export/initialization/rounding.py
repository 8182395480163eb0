"""Rounds loaded weights to multiples of a table's quantization step, so that sums are exact."""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.errors import InvalidJobError
from shardembed.export_format.rows import RowChunk, Rows
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.numerics.codec import get_magnitude_bits, load_floats, prefetch_range
from shardembed.numerics.row_format import round_block16
from shardembed.numerics.rows import initialize_rows

PREFETCH_ROW_COUNT = 8
# By how much the dense table, which holds float32, may change a wider buffer.
MAX_ROUNDING_ERROR = 1e-6


def fits_float32(array: NDArray) -> bool:
    """Return whether a conversion to float32 changes no value by more than MAX_ROUNDING_ERROR."""
    with np.errstate(all="ignore"):
        rounded = array.astype(np.float32).astype(array.dtype)
    if array.dtype.kind != "f":
        return np.array_equal(rounded, array)
    return np.allclose(rounded, array, 0, MAX_ROUNDING_ERROR, equal_nan=True)


@inline_kernel
def round_values(values: simd.Vector, quantization_step: float) -> simd.Vector:
    """The step is a power of two, so both products are exact. Adding 0 turns -0 into 0."""
    integers = simd.round_to_even(values * np.float32(1 / quantization_step))
    return integers * np.float32(quantization_step) + 0.0


@kernel
def compare_rounded_rows(
    weights: Rows,
    state: Rows,
    seeded: Rows,
    seeded_rows: NDArray[np.int64],
    quantization_step: float,
    limit: float,
) -> NDArray[np.int8]:
    """Return per row of `weights`: 0 if it is seeded, 1 if changed, -1 if out of range."""
    result = np.empty(len(weights), np.int8)
    width, limit_bits = weights.shape[1], simd.reinterpret(np.float32(limit), np.int32)
    seeded_address, row_bytes = simd.get_address(seeded), 4 * width
    for index in range(len(weights)):
        source = simd.get_address(weights) + index * row_bytes
        largest = difference = lanes = simd.get_narrow_lanes()
        for column in range(0, width, simd.LANE_COUNT):
            values = round_values(load_floats(lanes, source, column, width), quantization_step)
            largest = simd.maximum(get_magnitude_bits(values), largest)
        is_changed = False
        for column in range(state.shape[1]):
            is_changed |= state[index, column] != 0
        if not is_changed:  # Most trained rows have optimizer state, and `seeded` is not cached.
            later_row = seeded_rows[min(index + PREFETCH_ROW_COUNT, len(weights) - 1)]
            prefetch_range(seeded_address + later_row * row_bytes, row_bytes)
            address = seeded_address + seeded_rows[index] * row_bytes
            for column in range(0, width, simd.LANE_COUNT):
                values = round_values(load_floats(lanes, source, column, width), quantization_step)
                expected = simd.reinterpret(load_floats(lanes, address, column, width), np.int32)
                difference |= simd.reinterpret(values, np.int32) ^ expected
            is_changed = simd.reduce_or(difference) != 0
        result[index] = is_changed if simd.reduce_maximum(largest) < limit_bits else -1
    return result


@kernel
def write_rounded_rows(
    weights: Rows,
    is_selected: NDArray[np.bool_],
    target: Rows,
    target_rows: NDArray[np.int64],
    quantization_step: float,
) -> None:
    width, lanes = weights.shape[1], simd.get_narrow_lanes()
    target_address, row_bytes = simd.get_address(target), 4 * width
    for index in range(len(weights)):
        if not is_selected[index]:
            continue
        later_row = target_rows[min(index + PREFETCH_ROW_COUNT, len(weights) - 1)]
        prefetch_range(target_address + later_row * row_bytes, row_bytes)
        source = simd.get_address(weights) + index * row_bytes
        address = target_address + target_rows[index] * row_bytes
        for column in range(0, width, simd.LANE_COUNT):
            values = round_values(load_floats(lanes, source, column, width), quantization_step)
            simd.store_prefix(address + 4 * column, values, width - column)


def get_read_only_rows(rows: Rows) -> Rows:
    """Blocks of an export are read-only, and Numba would compile a second variant for others."""
    view = np.ascontiguousarray(rows, np.float32).view()
    view.flags.writeable = False
    return view


def check_target(weights: Rows, target: Rows, rows: NDArray[np.int64]) -> None:
    """The kernels use raw addresses."""
    is_valid = target.flags.c_contiguous and (len(rows), target.shape[1]) == weights.shape
    if not is_valid or rows.min(initial=0) < 0 or rows.max(initial=-1) >= len(target):
        raise ValueError(f"rows of shape {weights.shape} do not fit a target of {target.shape}")


def find_changed_rows(
    layout: TableLayout, chunk: RowChunk, seeded: Rows, rows: NDArray[np.int64], source: str
) -> NDArray[np.bool_]:
    """Return whether each row of `chunk` has optimizer state or, rounded, is not `seeded[rows]`."""
    check_target(chunk.weights, seeded, rows)
    weights, state = map(get_read_only_rows, (chunk.weights, chunk.state))
    limits = (layout.weight_quantization_step, layout.weight_limit)
    flags = compare_rounded_rows(weights, state, seeded, rows, *limits)
    if flags[index := flags.argmin()] < 0:
        raise InvalidJobError(
            f"{source}: row {chunk.row_ids[index]} of table {layout.name!r} has the magnitude "
            f"{np.abs(chunk.weights[index]).max():g}, but weights must be finite and below "
            f"{layout.weight_limit:g}, a limit that is proportional to initializer_scale"
        )
    return flags > 0


def store_rounded_rows(
    layout: TableLayout,
    weights: Rows,
    is_selected: NDArray[np.bool_],
    target: Rows,
    rows: NDArray[np.int64],
) -> None:
    """Set `target[rows]` to the rounded `weights` where `is_selected`. They may be one array."""
    check_target(weights, target, rows)
    step = layout.weight_quantization_step
    write_rounded_rows(get_read_only_rows(weights), is_selected, target, rows, step)


def round_chunk(layout: TableLayout, chunk: RowChunk, source: str) -> NDArray[np.bool_]:
    """Round the weights in place. Return whether each row differs from its seeded value."""
    seeded, rows = np.empty(chunk.weights.shape, np.float32), np.arange(len(chunk.weights))
    initialize_rows(layout, chunk.row_ids, chunk.column_start, seeded)
    is_changed = find_changed_rows(layout, chunk, seeded, rows, source)
    store_rounded_rows(layout, chunk.weights, np.ones_like(is_changed), chunk.weights, rows)
    if not layout.is_block16:
        return is_changed
    round_block16(layout, chunk.weights)
    return find_changed_rows(layout, chunk, seeded, rows, source)
