"""Pure functions of a row index: its position in the row permutation and its initial value."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.jit import simd
from shardembed.jit.compilation import inline_kernel, kernel
from shardembed.jit.simd import LANE_COUNT

INITIALIZER_CODES = {"uniform": 0, "normal": 1, "constant": 2}
# The sum of 12 uniform values has unit variance and needs no libm function, whose bits may vary.
NORMAL_TERM_COUNT = 12
STATE_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
LANE_INDICES = np.arange(LANE_COUNT, dtype=np.uint64)


def choose_row_multiplier(row_count: int) -> int:
    """Return a multiplier coprime to `row_count` that spreads sorted and strided IDs evenly."""
    multiplier = max(1, int(row_count * (math.sqrt(2) - 1)))
    while math.gcd(multiplier, row_count) != 1:
        multiplier += 1
    return multiplier


@inline_kernel
def multiply_modulo(value: int, multiplier: int, modulus: int) -> int:
    """Return `value * multiplier % modulus` for operands below 2**40, without integer division."""
    quotient = int(np.float64(value) * (np.float64(multiplier) / np.float64(modulus)))
    remainder = value * multiplier - quotient * modulus  # Exact modulo 2**64.
    if remainder < 0:
        return remainder + modulus
    return remainder - modulus if remainder >= modulus else remainder


@kernel
def permute_rows(rows: NDArray[np.int64], multiplier: int, row_count: int) -> NDArray[np.int64]:
    """Map rows to positions, or positions to rows with `pow(multiplier, -1, row_count)`."""
    result = np.empty_like(rows)
    for index in range(len(rows)):
        result[index] = multiply_modulo(rows[index], multiplier, row_count)
    return result


@inline_kernel
def mix_bits(value: np.uint64) -> np.uint64:
    """Apply the SplitMix64 finalizer, a bijection on 64-bit integers, to a scalar or a vector."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@inline_kernel
def draw_uniforms(states: simd.Vector) -> simd.Vector:
    """Return float64 values in (-2**31, 2**31), whose sums are exact."""
    return simd.convert(simd.convert(mix_bits(states) >> 32, np.int32), np.float64) + 0.5


@inline_kernel
def store_multiples(address: int, values: simd.Vector, step: float, count: int) -> None:
    """Store at most `count` truncated `values`, times the power of two `step`, as float32."""
    simd.store_prefix(
        address, simd.convert(simd.convert(values, np.int32), np.float32) * step, count
    )


@kernel
def write_initial_rows(
    output: NDArray[np.float32],
    rows: NDArray[np.int64],
    column_start: int,
    key: int,
    initializer_code: int,
    scale: float,
    quantization_step: float,
) -> None:
    """Each row of `output` is contiguous. `scale` is below `2**28 * quantization_step`."""
    quantization_units = scale / quantization_step if quantization_step else 0.0
    if initializer_code == 2:
        output[: len(rows)] = np.rint(quantization_units) * quantization_step + 0.0
        return
    # A value's generator state is `row_key + column * column_increment + term * STATE_INCREMENT`.
    column_increment = STATE_INCREMENT * np.uint64(16 if initializer_code else 1)
    lane_indices = simd.load(simd.get_address(LANE_INDICES), np.uint64)
    first_states = (lane_indices + column_start) * column_increment
    factor, width = quantization_units * 2.0**-31, output.shape[1]
    for index in range(len(rows)):
        states = first_states + mix_bits(mix_bits(np.uint64(rows[index])) ^ np.uint64(key))
        address = simd.get_address(output) + index * output.strides[0]
        for column in range(0, width, LANE_COUNT):
            values = draw_uniforms(states)
            if initializer_code == 1:
                for term in range(1, NORMAL_TERM_COUNT):
                    values += draw_uniforms(states + np.uint64(term) * STATE_INCREMENT)
                values *= 0.5
            store_multiples(
                address + 4 * column, values * factor, quantization_step, width - column
            )
            states += column_increment * np.uint64(LANE_COUNT)


def describe_initializer(layout: TableLayout) -> tuple[int, int, float, float]:
    """Return the last arguments of `write_initial_rows`."""
    code, scale = INITIALIZER_CODES[layout.initializer], float(layout.initializer_scale)
    return layout.initializer_key, code, scale, layout.seeded_quantization_step


def initialize_rows(
    layout: TableLayout, rows: NDArray[np.int64], column_start: int, output: NDArray[np.float32]
) -> None:
    """Write the seeded values of `rows`, from `column_start`, to the C-contiguous 2-D `output`."""
    write_initial_rows(output, rows, column_start, *describe_initializer(layout))
