"""The products of a compiled graph, on PyTorch tensors."""

from collections.abc import Sequence

import torch
from torch import Tensor

from shardembed.jit.simd import CACHE_LINE_BYTES
from shardembed.models.products.blocks import CHAIN_WORD_COUNT
from shardembed.models.products.layouts import KERNELS, get_layout, scratch

# Like `torch.empty_strided`, in a third of its time.
allocate_tensor = torch._C._dynamo.guards._empty_strided_cpu  # type: ignore[attr-defined]


def ensure_unit_stride(tensor: Tensor) -> Tensor:
    return (
        tensor if 1 in tensor.stride()[-2:] else tensor.clone(memory_format=torch.contiguous_format)
    )


def multiply(
    left: Tensor,
    right: Tensor,
    bias: Tensor | None = None,
    precision: str = "float32",
    chain_word_count: int = CHAIN_WORD_COUNT,
) -> Tensor:
    """Return `bias + left @ right` as a new contiguous tensor.

    The float32 operands have any strides, and up to two equal batch dimensions.
    """
    layout = get_layout(left.shape, left.stride(), right.shape, right.stride(), chain_word_count)
    if left.dtype is not torch.float32 or right.dtype is not torch.float32:
        raise ValueError(f"the operands are {left.dtype} and {right.dtype}, expected float32")
    output = allocate_tensor(layout.output_shape, layout.output_strides, torch.float32)
    if not layout.address:
        if left.numel() and right.numel():
            left, right = map(ensure_unit_stride, (left, right))
            return multiply(left, right, bias, precision, chain_word_count)
        return output.zero_() if bias is None else output.copy_(bias)
    if bias is not None and (bias.shape != layout.output_shape[-1:] or not bias.is_contiguous()):
        bias = bias.expand(layout.output_shape[-1]).contiguous()
    bias_address = 0 if bias is None else bias.data_ptr()
    addresses = (left.data_ptr(), right.data_ptr(), bias_address, output.data_ptr())
    KERNELS[precision](layout.address, *addresses, scratch.address)
    return output


def multiply_each(
    lefts: Sequence[Tensor], right: Tensor, bias: Tensor | None = None, precision: str = "float32"
) -> list[Tensor]:
    """Do as `multiply` for each matrix in `lefts`, in one pass over `right`."""
    if len(lefts) == 1:
        return [multiply(lefts[0], right, bias, precision)]
    output = multiply(torch.cat(list(lefts)), right, bias, precision)
    parts = output.split_with_sizes([left.shape[0] for left in lefts])
    # BLAS libraries choose their summation order by the alignment of an operand.
    return [part.clone() if part.data_ptr() % CACHE_LINE_BYTES else part for part in parts]
