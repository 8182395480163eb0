"""The forward and backward passes of `mlp` and `deepfm` in kernels, without autograd.

They compute the same functions as the modules in `builtin.py`, on the same parameters. Empty bags
cost nothing, and a weight gradient goes from registers directly to the exact sums.
See journal/dense_model_speed.md.
"""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.models.kernels.deepfm import compute_vector_gradients, sum_feature_groups
from shardembed.models.kernels.layers import (
    add_layer_outputs,
    add_rounded_weight_gradients,
    compute_input_gradients,
)
from shardembed.models.vectors import PooledVectors, ReusableBuffer

Floats = NDArray[np.float32]

# Rounding to this grid changes no float32 value.
LOSSLESS_EXPONENT = -1000


class InputBlocks(NamedTuple):
    """Some columns of a layer's input, as `models.kernels.layers` describes them."""

    values: Floats
    vector_starts: NDArray[np.int64]
    sample_indices: NDArray[np.int32]
    widths: NDArray[np.int64]
    column_start: int


@functools.lru_cache(maxsize=256)
def index_full_blocks(block_count: int, sample_count: int, width: int) -> tuple[NDArray, ...]:
    samples = np.tile(np.arange(sample_count, dtype=np.int32), block_count)
    return np.arange(block_count + 1) * sample_count, samples, np.full(block_count, width)


def build_full_blocks(values: Floats, column_start: int = 0) -> InputBlocks:
    """Describe `values` [block, sample, width], in which every sample has every block."""
    vector_starts, sample_indices, widths = index_full_blocks(*values.shape)
    return InputBlocks(values.reshape(-1), vector_starts, sample_indices, widths, column_start)


class WeightGradient(NamedTuple):
    """The product `output_gradients.T @ inputs`, which has not been computed yet."""

    inputs: list[InputBlocks]
    output_gradients: Floats
    shape: tuple[int, ...]

    def add_rounded(self, exponent: int, sums: NDArray[np.float64]) -> float:
        """Do as `add_rounded_values`."""
        matrix = sums[: self.shape[0] * self.shape[1]].reshape(self.shape)
        buffer = np.empty_like(self.output_gradients)
        return max(
            add_rounded_weight_gradients(*blocks, self.output_gradients, buffer, exponent, matrix)
            for blocks in self.inputs
        )

    def compute_values(self) -> Floats:
        sums = np.zeros(self.shape[0] * self.shape[1])
        self.add_rounded(LOSSLESS_EXPONENT, sums)
        return sums.astype(np.float32)


DenseGradient = Floats | WeightGradient


def compute_gradient_values(gradient: DenseGradient) -> Floats:
    return gradient.compute_values() if isinstance(gradient, WeightGradient) else gradient


class CompiledPerceptron:
    """`mlp`. Each backward pass uses the activations of the preceding forward pass."""

    # Whether the vectors are needed after the backward pass has written their gradients.
    retains_vectors = True

    def __init__(self) -> None:
        self._inputs: list[list[InputBlocks]] = []

    def run_forward(self, parameters: list[Floats], vectors: PooledVectors) -> Floats:
        """Return the logits. `parameters` has the weight and then the bias of each layer."""
        index, columns = vectors.index, vectors.spec.columns
        blocks = InputBlocks(
            vectors.values, index.vector_starts, index.sample_indices, columns.widths, 0
        )
        return self._run_layers(parameters, blocks, vectors.batch.dense)

    def run_backward(
        self, parameters: list[Floats], vectors: PooledVectors, logit_gradients: Floats
    ) -> list[DenseGradient]:
        """Write the gradients of `vectors`, and return those of `parameters`."""
        return self._backpropagate(parameters, logit_gradients, vectors.get_unset_gradients())

    def _run_layers(self, parameters: list[Floats], blocks: InputBlocks, dense: Floats) -> Floats:
        dense_start = parameters[0].shape[1] - dense.shape[1]
        self._inputs = [[blocks, build_full_blocks(dense[None], dense_start)]]
        for index in range(0, len(parameters), 2):
            weight, bias = parameters[index : index + 2]
            outputs, buffer = np.empty((2, len(dense), len(bias)), np.float32)
            outputs[:] = bias
            for inputs in self._inputs[-1]:
                add_layer_outputs(*inputs, weight, outputs, buffer)
            if index + 2 < len(parameters):
                np.maximum(outputs, 0, out=outputs)
                self._inputs.append([build_full_blocks(outputs[None])])
        return outputs

    def _backpropagate(
        self, parameters: list[Floats], gradients: Floats, first_input_gradients: Floats
    ) -> list[DenseGradient]:
        results: list[DenseGradient] = []
        for layer in reversed(range(len(self._inputs))):
            weight, inputs = parameters[2 * layer], self._inputs[layer]
            results[:0] = WeightGradient(inputs, gradients, weight.shape), gradients.sum(axis=0)
            values = inputs[0].values
            target = np.empty_like(values) if layer else first_input_gradients
            buffer = np.empty_like(gradients)
            compute_input_gradients(target, *inputs[0][1:], weight, gradients, buffer)
            if layer:
                gradients = np.multiply(target, values > 0, out=target).reshape(len(gradients), -1)
        return results


class CompiledDeepFM(CompiledPerceptron):
    retains_vectors = False

    def __init__(self, group_count: int, width: int) -> None:
        super().__init__()
        self._group_count, self._width = group_count, width
        self._buffer = ReusableBuffer()

    def run_forward(self, parameters: list[Floats], vectors: PooledVectors) -> Floats:
        index, dense = vectors.index, vectors.batch.dense
        group_sums, _, totals = self._get_arrays(len(dense))
        interactions = np.empty(len(dense), np.float32)
        sum_feature_groups(
            vectors.values,
            index.vector_starts,
            index.sample_indices,
            group_sums,
            totals,
            interactions,
        )
        logits = self._run_layers(parameters, build_full_blocks(group_sums), dense)
        return logits + interactions[:, None]

    def run_backward(
        self, parameters: list[Floats], vectors: PooledVectors, logit_gradients: Floats
    ) -> list[DenseGradient]:
        _, group_gradients, totals = self._get_arrays(len(logit_gradients))
        results = self._backpropagate(parameters, logit_gradients, group_gradients.reshape(-1))
        vectors.magnitudes = compute_vector_gradients(
            vectors.values,
            vectors.index.vector_starts,
            vectors.index.sample_indices,
            group_gradients,
            totals,
            logit_gradients.sum(axis=1),
            vectors.get_unset_gradients(),
            vectors.rounding,
        )
        return results

    def _get_arrays(self, sample_count: int) -> tuple[Floats, Floats, Floats]:
        """Return the group sums, their gradients, and the sum of all groups."""
        count = self._group_count
        memory = self._buffer.get_array((2 * count + 1) * sample_count * self._width)
        arrays = memory.reshape(-1, sample_count, self._width)
        return arrays[:count], arrays[count:-1], arrays[-1]
