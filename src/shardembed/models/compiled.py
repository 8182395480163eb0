"""The forward and backward passes of `mlp` and `deepfm` in kernels, without autograd.

They compute the same functions as the modules in `builtin.py`, on the same parameters. Empty bags
cost nothing, and a weight gradient goes from registers directly to the exact sums.
See journal/design/dense_model_speed.md.
"""

import sys
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.models.kernels.deepfm import VISIT, add_group_vectors, start_group_sums
from shardembed.models.kernels.network import MASK_BITS, MicroBatch, set_inputs
from shardembed.models.kernels.passes import backpropagate_logits, compute_logits
from shardembed.models.kernels.weight_gradients import add_weight_gradients
from shardembed.models.layout import count_rows
from shardembed.models.network import Network
from shardembed.models.products.gradients import ProductGradient, StackedGradient
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from shardembed.numerics.dense_sums import Accumulator, DenseSums, add_dense_values

Floats = NDArray[np.float32]


class WeightGradient(NamedTuple):
    """The product `output_gradients.T @ inputs` of a layer, which has not been computed yet."""

    batch: MicroBatch
    layer_index: int
    value_count: int

    def add_product(self, sums: Accumulator, index: int) -> bool:
        """Do as `add_dense_values`."""
        assert index + self.value_count <= sums.value_count
        tile_count = -(-self.batch.sample_count // MASK_BITS)
        rows = (self.layer_index, 0, sys.maxsize)
        return add_weight_gradients(self.batch, tile_count, *rows, sums, index, False)

    def compute_values(self) -> Floats:
        sums = DenseSums.create_zeros(count_rows(self.value_count), addend_count=1)
        self.add_product(sums.get_accumulator(), 0)
        return sums.terms.ravel()[: self.value_count].astype(np.float32)


DenseGradient = Floats | WeightGradient | ProductGradient | StackedGradient


def add_dense_gradient(gradient: DenseGradient, sums: Accumulator, index: int) -> bool:
    """Do as `add_dense_values`."""
    if isinstance(gradient, WeightGradient):
        return gradient.add_product(sums, index)
    return add_dense_values(compute_gradient_values(gradient), sums, index)


def compute_gradient_values(gradient: DenseGradient) -> Floats:
    return gradient if isinstance(gradient, np.ndarray) else gradient.compute_values()


class CompiledModel:
    """Each backward pass uses the activations of the preceding forward pass."""

    def __init__(self, job: Job) -> None:
        self._network, self._buffer = Network(job), ReusableBuffer()
        self.retains_vectors = self._network.retains_vectors
        self._visits = np.empty(0, VISIT)

    def run_forward(self, parameters: list[Floats], vectors: PooledVectors) -> Floats:
        """Return the logits. `parameters` are consecutive views of one dense table."""
        network, sample_count = self._network, vectors.batch.sample_count
        activation_bytes = network.count_activation_bytes(sample_count)
        byte_count = activation_bytes + network.count_gradient_bytes(sample_count)
        self._memory = self._buffer.get_array(byte_count // 4)
        records, dense_table, activations, values, gradients = (
            array.ctypes.data
            for array in (
                *(network.records, parameters[0], self._memory),
                *(vectors.values, vectors.get_unset_gradients()),
            )
        )
        self._batch = batch = MicroBatch(
            records, dense_table, activations, activations + activation_bytes, sample_count
        )
        self._vector_addresses = values, gradients
        index = vectors.index.vector_starts, vectors.index.sample_indices
        set_inputs(batch, vectors.batch.dense.ctypes.data, values, gradients, *index)
        if network.group_count:
            self._visits = start_group_sums(batch, *index)
            add_group_vectors(batch, values, self._visits)
        logits = np.empty((sample_count, vectors.spec.label_count), np.float32)
        compute_logits(batch, logits)
        return logits

    def run_backward(self, vectors: PooledVectors, logit_gradients: Floats) -> list[DenseGradient]:
        """Write the gradients of `vectors`, and return those of each layer's weight and bias."""
        vectors.is_rounded = backpropagate_logits(
            self._batch,
            len(logit_gradients),
            logit_gradients,
            *self._vector_addresses,
            self._visits,
            vectors.gradient_bit_count,
        )
        gradients: list[DenseGradient] = []
        fields = self._network.layers[["input_width", "output_width", "bias_gradient"]]
        for index, (input_width, output_width, offset) in enumerate(fields.tolist()):
            gradients.append(WeightGradient(self._batch, index, input_width * output_width))
            gradients.append(self._memory[offset // 4 :][:output_width])
        return gradients
