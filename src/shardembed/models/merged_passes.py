"""The passes of several micro-batches of `dcn_v2`, which read each weight matrix once for all.

Every result has the bits of separate passes. See journal/pytorch-products.md.
"""

import contextlib
import functools
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor, nn

from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.fast_products import multiply_row_blocks
from shardembed.models.linear_operands import Operands
from shardembed.models.loss import compute_default_loss
from shardembed.models.vectors import PooledVectors


class PassResult(NamedTuple):
    loss_sum: float
    operands: dict[str, Operands]  # By the name of each linear layer.


class MergedEmbeddings(NamedTuple):
    """The part of `EmbeddingBatch` that `dcn_v2` uses."""

    parts: list[PooledVectors]

    def get_padded(self) -> Tensor:
        return torch.cat([EmbeddingBatch(part).get_padded() for part in self.parts])


class MergedLinear(torch.autograd.Function):
    """Appends each micro-batch's pair to `operands`, and computes no parameter gradient."""

    @staticmethod
    def forward(
        context: Any, layer: nn.Linear, size: int, operands: list[Operands], inputs: Tensor
    ) -> Tensor:
        context.arguments = layer, size, operands, inputs.detach()
        return multiply_row_blocks(layer.bias, inputs, layer.weight.T, size)

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        layer, size, operands, inputs = context.arguments
        operands += zip((part.T for part in gradient.split(size)), inputs.split(size), strict=True)
        return None, None, None, multiply_row_blocks(None, gradient, layer.weight, size)


def run_merged_passes(module: nn.Module, parts: list[PooledVectors]) -> list[PassResult]:
    """Only the last of `parts` may have fewer samples than the first."""
    size = parts[0].batch.sample_count
    operands: dict[str, list[Operands]] = {}
    dense = torch.from_numpy(np.concatenate([part.batch.dense for part in parts]))
    with contextlib.ExitStack() as stack, torch.enable_grad():
        for name, layer in module.named_modules():
            if isinstance(layer, nn.Linear):
                arguments = (layer, size, operands.setdefault(name, []))
                vars(layer)["forward"] = functools.partial(MergedLinear.apply, *arguments)
                stack.callback(vars(layer).pop, "forward")
        logits = module(dense, MergedEmbeddings(parts))
        losses = [
            compute_default_loss(values.numpy(), part.batch)
            for values, part in zip(logits.detach().split(size), parts, strict=True)
        ]
        gradient = np.concatenate([gradient for _, gradient in losses])
        (logits * torch.from_numpy(gradient)).sum().backward()
    return [
        PassResult(loss_sum, {name: pairs[index] for name, pairs in operands.items()})
        for index, (loss_sum, _) in enumerate(losses)
    ]


def compute_parameter_gradient(result: PassResult, parameter_name: str) -> Tensor:
    """Use the operators of autograd's formulas for `nn.Linear`."""
    layer_name, _, kind = parameter_name.rpartition(".")
    gradients, inputs = result.operands[layer_name]
    return gradients.mm(inputs) if kind == "weight" else gradients.T.sum(0)
