"""Runs an ATen operator for which a program has no code. See `compilation.operator_isolation`."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import msgspec
import torch
from msgspec import Struct
from torch import Tensor

from shardembed.models.call_arguments import decode_argument


class AtenCall(Struct, frozen=True, array_like=True):
    name: str  # Such as `div.Tensor_mode`, or `div` for any overload.
    arguments: Any  # `encode_argument((args, kwargs))`. A node indexes the tensors, then the sizes.
    # Of each result, its dimensions by descending stride, or None if it is not a tensor.
    dimension_orders: list[list[int] | None]


@functools.cache
def decode_call(description: str) -> tuple[Callable[..., Any], Callable[..., Any], AtenCall]:
    call = msgspec.json.decode(description, type=AtenCall)
    function: Any = functools.reduce(getattr, call.name.split("."), torch.ops.aten)
    return function, decode_argument(call.arguments), call


def call_aten(description: str, tensors: Sequence[Tensor], sizes: Sequence[int]) -> list[Tensor]:
    """The results are permuted and contiguous: the kernels that read them assume their strides."""
    function, get_arguments, call = decode_call(description)
    args, kwargs = get_arguments([*tensors, *sizes])
    results = function(*args, **kwargs)
    pairs = zip([results] if isinstance(results, Tensor) else results, call.dimension_orders)  # noqa: B905
    return [each.permute(order).contiguous() for each, order in pairs if order is not None]
