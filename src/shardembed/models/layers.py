"""Layers of the built-in models."""

from collections.abc import Sequence
from itertools import pairwise
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from shardembed.kernels.interaction import compute_group_gradients, sum_feature_groups
from shardembed.models.vectors import PooledVectors


class Perceptron(nn.Sequential):
    """Linear and ReLU for each hidden size, then Linear."""

    def __init__(self, sizes: Sequence[int]) -> None:
        layers = [layer for pair in pairwise(sizes) for layer in (nn.Linear(*pair), nn.ReLU())]
        super().__init__(*layers[:-1])


class FactorizationMachine(torch.autograd.Function):
    """Return `concat(group sums, dense)` and the second-order term of each sample."""

    @staticmethod
    def forward(
        context: Any, trigger: Tensor, dense: Tensor, vectors: PooledVectors, group_count: int
    ) -> tuple[Tensor, Tensor]:
        sample_count, width = len(dense), int(vectors.spec.columns.widths[0])
        inputs = np.empty((sample_count, group_count * width + dense.shape[1]), np.float32)
        inputs[:, group_count * width :] = dense.detach().numpy()
        totals = np.empty((sample_count, width), np.float32)
        interactions = np.empty(sample_count, np.float32)
        index = vectors.index
        arguments = (vectors.values, index.vector_starts, index.sample_indices, group_count)
        sum_feature_groups(*arguments, inputs, totals, interactions)
        context.state = vectors, arguments, totals, group_count * width
        return torch.from_numpy(inputs), torch.from_numpy(interactions)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        vectors, arguments, totals, dense_start = context.state
        inputs, interactions = (gradient.detach().contiguous().numpy() for gradient in gradients)
        output = vectors.get_writable_gradients()
        compute_group_gradients(*arguments, inputs, totals, interactions, output)
        vectors.submit_gradients(output)
        dense = gradients[0][:, dense_start:] if context.needs_input_grad[1] else None
        return None, dense, None, None
