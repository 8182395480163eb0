"""The products of a compiled graph, on PyTorch tensors."""

from collections.abc import Sequence

import torch
from torch import Tensor


def multiply(
    left: Tensor, right: Tensor, bias: Tensor | None = None, precision: str = "float32"
) -> Tensor:
    """Return `bias + left @ right` as a new contiguous tensor.

    The float32 operands have any strides, and up to two equal batch dimensions.
    """
    product = torch.matmul(left, right)
    return (product if bias is None else product + bias).contiguous()


def multiply_each(
    lefts: Sequence[Tensor], right: Tensor, bias: Tensor | None = None, precision: str = "float32"
) -> list[Tensor]:
    """Do as `multiply` for each matrix in `lefts`."""
    return [multiply(left, right, bias, precision) for left in lefts]
