"""Pure functions of a row index: its position in the row permutation and its initial value."""

import math

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import TableLayout
from shardembed.jit.compilation import inline_kernel, kernel

INITIALIZER_CODES = {"uniform": 0, "normal": 1, "constant": 2}
# The sum of 12 uniform values has unit variance and needs no libm function, whose bits may vary.
NORMAL_TERM_COUNT = 12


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
    """Apply the SplitMix64 finalizer, a bijection on 64-bit integers."""
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return value ^ (value >> np.uint64(31))


@inline_kernel
def draw_uniform(row_key: np.uint64, counter: int) -> float:
    """Return a value in (-1, 1)."""
    bits = mix_bits(row_key + np.uint64(counter) * np.uint64(0x9E3779B97F4A7C15))
    return (np.float64(np.int32(bits >> np.uint64(32))) + 0.5) * 2.0**-31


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
    quantization_units = scale / quantization_step if quantization_step else 0.0
    for index in range(len(rows)):
        row_key = mix_bits(mix_bits(np.uint64(rows[index])) ^ np.uint64(key))
        row = output[index]
        if initializer_code == 0:
            for column in range(len(row)):
                value = draw_uniform(row_key, column_start + column)
                row[column] = np.trunc(value * quantization_units) * quantization_step + 0.0
        elif initializer_code == 1:
            for column in range(len(row)):
                value = 0.0
                for term in range(NORMAL_TERM_COUNT):
                    value += draw_uniform(row_key, (column_start + column) * 16 + term)
                row[column] = np.trunc(0.5 * value * quantization_units) * quantization_step + 0.0
        else:
            row[:] = np.rint(quantization_units) * quantization_step + 0.0


def initialize_rows(
    layout: TableLayout, rows: NDArray[np.int64], column_start: int, output: NDArray[np.float32]
) -> None:
    """Write the seeded values of `rows`, from `column_start`, to the C-contiguous 2-D `output`."""
    write_initial_rows(
        output,
        rows,
        column_start,
        layout.initializer_key,
        INITIALIZER_CODES[layout.initializer],
        layout.initializer_scale,
        layout.seeded_quantization_step,
    )
