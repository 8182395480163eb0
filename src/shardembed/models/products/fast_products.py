"""Runs the large float32 products of a PyTorch model in our kernel, with PyTorch's own bits.

On AMD processors, the MKL of PyTorch does not use AVX-512. Its summation order depends on shapes,
strides and alignment, but not on values. Each layout is therefore compared once on random
values, and moves to our kernel only if all bits are equal. See journal/design/pytorch-products.md.
"""

import collections
import functools
import warnings
from typing import Any, NamedTuple

import llvmlite.binding
import torch
from torch import Tensor

from shardembed.jit.compilation import load_kernel
from shardembed.models.kernels.tiles import HAS_AVX512
from shardembed.models.products.blocks import multiply_float32
from shardembed.models.products.operators import multiply as multiply_tensors
from shardembed.models.vectors import ALIGNMENT_BYTES

MAX_CHAIN_LENGTH = 192
MIN_DIMENSION = 32
MIN_MULTIPLICATION_COUNT = 2**20
# A comparison takes as long as the kernel saves in about MIN_USE_COUNT products. A model with
# varying shapes has many layouts, so those after the first ones wait for that many uses.
IMMEDIATE_LAYOUT_COUNT = 128
MIN_USE_COUNT = 32
MAX_LAYOUT_COUNT = 2**16
TRIAL_COUNT = 2


class ProductLayout(NamedTuple):
    shape: tuple[int, int, int]  # Rows, depth and columns.
    strides: tuple[int, ...]
    has_bias: bool


def is_supported(tensor: Tensor, shape: tuple[int, ...]) -> bool:
    return (
        tensor.shape == shape
        and tensor.dtype == torch.float32
        and tensor.stride() in ((1,), (shape[-1], 1), (1, shape[0]))
        and tensor.data_ptr() % ALIGNMENT_BYTES == 0
    )


def get_layout(bias: Tensor | None, left: Tensor, right: Tensor) -> ProductLayout | None:
    """Return None for a product that the kernel cannot compute, or that is too small for it."""
    if left.dim() != 2 or right.dim() != 2:
        return None
    row_count, depth, column_count = shape = (*left.shape, right.shape[1])
    if (
        min(shape) >= MIN_DIMENSION
        and row_count * depth * column_count >= MIN_MULTIPLICATION_COUNT
        and is_supported(left, shape[:2])
        and is_supported(right, shape[1:])
        and (bias is None or is_supported(bias, shape[2:]))
    ):
        strides = left.stride() + right.stride()
        return ProductLayout((row_count, depth, column_count), strides, bias is not None)
    return None


def multiply_in_pytorch(bias: Tensor | None, left: Tensor, right: Tensor, **scales: Any) -> Tensor:
    """The operators with an `out` argument keep PyTorch's kernels."""
    if bias is None:
        return torch.mm(left, right, out=left.new_empty(0))
    return torch.addmm(bias, left, right, out=left.new_empty(0), **scales)


def multiply_in_kernel(
    chain_length: int, bias: Tensor | None, left: Tensor, right: Tensor
) -> Tensor:
    return multiply_tensors(left, right, bias, chain_word_count=chain_length)


def draw_operands(layout: ProductLayout, seed: int) -> tuple[Tensor | None, Tensor, Tensor]:
    generator = torch.Generator().manual_seed(seed)

    def draw_tensor(shape: tuple[int, ...], strides: tuple[int, ...]) -> Tensor:
        tensor = torch.empty_strided(shape, strides, dtype=torch.float32)
        return tensor.uniform_(-1, 1, generator=generator)

    return (
        draw_tensor(layout.shape[2:], (1,)) if layout.has_bias else None,
        draw_tensor(layout.shape[:2], layout.strides[:2]),
        draw_tensor(layout.shape[1:], layout.strides[2:]),
    )


@functools.cache
def find_chain_length(layout: ProductLayout) -> int | None:
    """Return the `chain_length` with which our kernel gives PyTorch's bits, if any."""
    lengths = {MAX_CHAIN_LENGTH, min(-(-layout.shape[1] // 2), MAX_CHAIN_LENGTH)}
    for seed in range(TRIAL_COUNT):
        operands = draw_operands(layout, seed)
        expected = multiply_in_pytorch(*operands).view(torch.int32)
        lengths = {
            length
            for length in lengths
            if multiply_in_kernel(length, *operands).view(torch.int32).equal(expected)
        }
    return max(lengths, default=None)


class FastProducts:
    """Replaces the CPU kernels of `mm` and `addmm` in this process while it is referenced."""

    def __init__(self) -> None:
        load_kernel(multiply_float32, 0, 0, 0, 0, 0, 0)
        chain_lengths = self.chain_lengths = dict[ProductLayout, int | None]()
        use_counts = collections.Counter[ProductLayout]()

        def is_comparison_due(layout: ProductLayout) -> bool:
            if layout in use_counts or len(use_counts) < MAX_LAYOUT_COUNT:
                use_counts[layout] += 1
            return len(use_counts) <= IMMEDIATE_LAYOUT_COUNT or use_counts[layout] >= MIN_USE_COUNT

        def multiply(bias: Tensor | None, left: Tensor, right: Tensor, **scales: Any) -> Tensor:
            layout = None if scales else get_layout(bias, left, right)
            if layout and layout not in chain_lengths and is_comparison_due(layout):
                chain_lengths[layout] = find_chain_length(layout)
            if layout and (chain_length := chain_lengths.get(layout)):
                return multiply_in_kernel(chain_length, bias, left, right)
            return multiply_in_pytorch(bias, left, right, **scales)

        self._library = torch.library.Library("aten", "IMPL")
        with warnings.catch_warnings(action="ignore"):  # PyTorch warns of any replaced kernel.
            self._library.impl("mm", functools.partial(multiply, None), "CPU")
            self._library.impl("addmm", multiply, "CPU")


@functools.cache
def is_kernel_faster() -> bool:
    is_amd = llvmlite.binding.get_host_cpu_name().startswith("znver")
    return is_amd and HAS_AVX512 and torch.backends.mkl.is_available()


@functools.cache
def install_fast_products() -> FastProducts | None:
    """Replace the kernels until this process ends. The reference never calls this."""
    return FastProducts() if is_kernel_faster() else None
