"""Calls the product kernels from Python. Does not import torch."""

import functools
import math
import threading
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.addresses import allocate_aligned
from shardembed.models.products.blocks import (
    CHAIN_WORD_COUNT,
    PRODUCT,
    SCRATCH_BYTES,
    multiply_bfloat16,
    multiply_float32,
)

Sizes = tuple[int, ...]

KERNELS: dict[str, Callable[..., None]] = {
    "float32": multiply_float32,
    "bfloat16": multiply_bfloat16,
}
MAX_CACHED_LAYOUT_COUNT = 4096


class Scratch(threading.local):
    def __init__(self) -> None:
        self._memory = allocate_aligned(SCRATCH_BYTES)
        self.address = self._memory.ctypes.data


scratch = Scratch()


class ProductLayout(NamedTuple):
    record: NDArray[np.void]
    address: int  # Of `record`, or 0 if an operand has no stride of 1 or no element.
    output_shape: Sizes
    output_strides: Sizes


def normalize_strides(shape: Sizes, strides: Sizes) -> Sizes | None:
    """Return four strides in bytes, or None unless one of the last two is that of one element."""
    *batch, row, column = (0, 0, *strides)[-4:]
    if shape[-1] == 1 and row != 1:
        column = 1
    elif shape[-2] == 1 and column != 1:
        row = 1
    return tuple(4 * each for each in (*batch, row, column)) if 1 in (row, column) else None


@functools.lru_cache(MAX_CACHED_LAYOUT_COUNT)
def get_layout(
    left_shape: Sizes,
    left_strides: Sizes,
    right_shape: Sizes,
    right_strides: Sizes,
    chain_word_count: int = CHAIN_WORD_COUNT,
) -> ProductLayout:
    """Strides are in elements. The output is contiguous."""
    if not 2 <= len(left_shape) <= 4 or left_shape[:-2] + left_shape[-1:] != right_shape[:-1]:
        raise ValueError(
            f"the operands have the shapes {tuple(left_shape)} and {tuple(right_shape)}, expected "
            "float32 matrices with equal depths and up to two equal batch dimensions"
        )
    sizes = (1, 1, *left_shape, right_shape[-1])[-5:]
    output_shape, record = (*left_shape[:-1], right_shape[-1]), np.zeros(1, PRODUCT)
    left, right = (
        normalize_strides(left_shape, left_strides),
        normalize_strides(right_shape, right_strides),
    )
    output_strides = tuple(math.prod(output_shape[axis + 1 :]) for axis in range(len(output_shape)))
    if left is None or right is None or 0 in sizes:
        return ProductLayout(record, 0, output_shape, output_strides)
    output = (4 * each for each in (0, 0, *output_strides)[-4:-1])
    record[0] = (*sizes, chain_word_count, *left, *right, *output)
    return ProductLayout(record, record.ctypes.data, output_shape, output_strides)
