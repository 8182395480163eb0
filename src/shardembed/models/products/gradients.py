"""A weight gradient as the two operands of its product. Does not import torch."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.errors import InvalidJobError
from shardembed.jit.compilation import load_kernel
from shardembed.jit.simd import LANE_COUNT
from shardembed.models.kernels.tiles import HAS_BFLOAT16
from shardembed.models.products.blocks import CHAIN_WORD_COUNT
from shardembed.models.products.layouts import KERNELS, get_layout, normalize_strides, scratch
from shardembed.models.products.packing import Block
from shardembed.models.products.skipping import RUN_BYTES
from shardembed.models.products.stored_products import (
    Slots,
    add_stored_products,
    count_slot_bytes,
    store_operands,
)
from shardembed.numerics.dense_sums import Accumulator

Floats = NDArray[np.float32]

WORDS = {"float32": np.float32(0), "bfloat16": np.uint32(0)}
WORD_VALUE_COUNTS = {"float32": 1, "bfloat16": 2}


def get_strides(matrix: Floats) -> tuple[int, int]:
    return matrix.strides[0] // 4, matrix.strides[1] // 4


def ensure_unit_stride(matrix: Floats) -> Floats:
    return matrix if 4 in matrix.strides else matrix.copy()


def describe_block(rows: Floats) -> Block:
    strides = normalize_strides(rows.shape, get_strides(rows))
    assert strides
    return Block(rows.ctypes.data, *strides[2:], *rows.shape)


class ProductGradient(NamedTuple):
    """The product `left @ right`, which has not been computed yet. Both have any strides."""

    left: Floats  # [output, sample]
    right: Floats  # [sample, input]
    precision: str = "float32"

    def compute_values(self) -> Floats:
        if not self.left.size or not self.right.size:
            return np.zeros(len(self.left) * self.right.shape[1], np.float32)
        left, right = ensure_unit_stride(self.left), ensure_unit_stride(self.right)
        layout = get_layout(left.shape, get_strides(left), right.shape, get_strides(right))
        values = np.empty(len(left) * right.shape[1], np.float32)
        addresses = (left.ctypes.data, right.ctypes.data, 0, values.ctypes.data)
        KERNELS[self.precision](layout.address, *addresses, scratch.address)
        return values


class OperandStore:
    """The layout of the `ProductGradient`s of some matrices, for consecutive micro-batches."""

    def __init__(self, shapes: Sequence[Sequence[int]], sample_count: int, precision: str) -> None:
        self._shapes, self._word = shapes, WORDS[precision]
        value_count = WORD_VALUE_COUNTS[precision]
        word_count = -(-sample_count // (value_count * LANE_COUNT)) * LANE_COUNT
        self._max_word_count = min(word_count, CHAIN_WORD_COUNT)
        self._max_depth = self._max_word_count * value_count
        sizes = [count_slot_bytes(shape[0], shape[1], self._max_word_count) for shape in shapes]
        self._offsets = np.cumsum([0, *sizes]).tolist()
        self.micro_batch_bytes: int = self._offsets[-1]

    def store_gradient(
        self, memory: NDArray[np.uint8], matrix_index: int, gradient: object
    ) -> bool:
        """Store it in one micro-batch's aligned `memory`, or else zeros and return False."""
        if (
            not isinstance(gradient, ProductGradient)
            or not 0 < len(gradient.right) <= self._max_depth
        ):
            memory[self._offsets[matrix_index] :][:RUN_BYTES] = 0
            return False
        rows = [ensure_unit_stride(each) for each in (gradient.left, gradient.right.T)]
        assert [len(each) for each in rows] == list(self._shapes[matrix_index])
        slots = self._get_slots(memory, matrix_index)
        store_operands(self._word, slots, 0, *map(describe_block, rows))
        return True

    def add_rows(
        self,
        memory: NDArray[np.uint8],
        matrix_index: int,
        rows: range,
        sums: Accumulator,
        index: int,
    ) -> bool:
        """Do as `add_dense_values` for these rows of each micro-batch's gradient in `memory`."""
        slots = self._get_slots(memory, matrix_index)
        assert index + len(rows) * slots.column_count <= sums.value_count
        return add_stored_products(
            self._word, slots, rows.start, rows.stop, sums, index, scratch.address
        )

    def _get_slots(self, memory: NDArray[np.uint8], matrix_index: int) -> Slots:
        address, stride = memory.ctypes.data + self._offsets[matrix_index], self.micro_batch_bytes
        row_count, column_count = self._shapes[matrix_index]
        return Slots(
            address, stride, len(memory) // stride, row_count, column_count, self._max_word_count
        )


def check_precision(precision: str) -> None:
    """An emulation would be slower than float32."""
    if precision == "bfloat16" and not HAS_BFLOAT16:
        raise InvalidJobError(
            'model.precision = "bfloat16" requires a CPU with AVX512-BF16, which this host lacks. '
            'Use another host, or set `precision = "float32"` in [model] for a new run.'
        )


def load_product_kernels(precision: str) -> None:
    if precision == "bfloat16" and not HAS_BFLOAT16:  # `check_precision` refuses the job.
        return
    word, slots, block = WORDS[precision], Slots(0, 0, 0, 0, 0, 0), Block(0, 0, 0, 0, 0)
    load_kernel(KERNELS[precision], 0, 0, 0, 0, 0, 0)
    load_kernel(store_operands, word, slots, 0, block, block)
    load_kernel(add_stored_products, word, slots, 0, 0, Accumulator(0, 0, 0, 0, 0), 0, 0)
