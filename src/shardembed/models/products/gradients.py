"""A weight gradient as the two operands of its product. Does not import torch."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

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
# The sums of a smaller tensor stay in the caches, and would not repay tasks of their own.
MIN_DEFERRED_WEIGHT_COUNT, MIN_WEIGHTS_PER_OPERAND_COLUMN = 2**17, 64


def is_deferrable(shape: Sequence[int]) -> bool:
    """Return whether a host stores the operands of the gradient of a tensor with this shape."""
    is_large = len(shape) >= 2 and math.prod(shape) >= MIN_DEFERRED_WEIGHT_COUNT
    return is_large and math.prod(shape[-2:]) >= MIN_WEIGHTS_PER_OPERAND_COLUMN * sum(shape[-2:])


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


class StackedGradient(NamedTuple):
    """The gradient of a tensor with several matrices in its last two dimensions."""

    matrices: list[ProductGradient]

    def compute_values(self) -> Floats:
        return np.concatenate([each.compute_values() for each in self.matrices])


class OperandStore:
    """The layout of the operands of some tensors' gradients, for consecutive micro-batches.

    The rows of a tensor are those of all its matrices.
    """

    def __init__(self, shapes: Sequence[Sequence[int]], sample_count: int, precision: str) -> None:
        self._shapes, self._word = shapes, WORDS[precision]
        value_count = WORD_VALUE_COUNTS[precision]
        word_count = -(-sample_count // (value_count * LANE_COUNT)) * LANE_COUNT
        self._max_word_count = min(word_count, CHAIN_WORD_COUNT)
        self._max_depth = self._max_word_count * value_count
        self._offsets: list[range] = []  # By tensor, of the slot of each matrix.
        self.micro_batch_bytes = 0
        for *counts, row_count, column_count in shapes:
            slot_bytes = count_slot_bytes(row_count, column_count, self._max_word_count)
            start = self.micro_batch_bytes
            self.micro_batch_bytes += math.prod(counts) * slot_bytes
            self._offsets.append(range(start, self.micro_batch_bytes, slot_bytes))

    def store_gradient(
        self, memory: NDArray[np.uint8], tensor_index: int, gradient: object
    ) -> bool:
        """Store it in one micro-batch's aligned `memory`, or else zeros and return False."""
        matrices: list[Any] = (
            gradient.matrices if isinstance(gradient, StackedGradient) else [gradient]
        )
        if not all(
            isinstance(each, ProductGradient) and 0 < len(each.right) <= self._max_depth
            for each in matrices
        ):
            for offset in self._offsets[tensor_index]:
                memory[offset:][:RUN_BYTES] = 0
            return False
        for matrix, offset in zip(matrices, self._offsets[tensor_index], strict=True):
            rows = [ensure_unit_stride(each) for each in (matrix.left, matrix.right.T)]
            assert [len(each) for each in rows] == list(self._shapes[tensor_index][-2:])
            slots = self._get_slots(memory, tensor_index, offset)
            store_operands(self._word, slots, 0, *map(describe_block, rows))
        return True

    def add_rows(
        self,
        memory: NDArray[np.uint8],
        tensor_index: int,
        rows: range,
        sums: Accumulator,
        index: int,
    ) -> bool:
        """Do as `add_dense_values` for these rows of each micro-batch's gradient in `memory`."""
        (height, width), is_finite = self._shapes[tensor_index][-2:], True
        assert index + len(rows) * width <= sums.value_count
        for matrix_index in range(rows.start // height, -(-rows.stop // height)):
            slots = self._get_slots(memory, tensor_index, self._offsets[tensor_index][matrix_index])
            first_row = matrix_index * height
            start, stop = max(rows.start - first_row, 0), min(rows.stop - first_row, height)
            is_finite &= add_stored_products(
                self._word, slots, start, stop, sums, index, scratch.address
            )
            index += (stop - start) * width
        return is_finite

    def _get_slots(self, memory: NDArray[np.uint8], tensor_index: int, offset: int) -> Slots:
        address, stride = memory.ctypes.data + offset, self.micro_batch_bytes
        row_count, column_count = self._shapes[tensor_index][-2:]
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
