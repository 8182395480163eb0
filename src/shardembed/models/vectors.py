"""The flat vectors of one micro-batch and their gradients, outside of autograd."""

from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from shardembed.data.batch import SampleBatch
from shardembed.jit.addresses import allocate_aligned
from shardembed.models.kernels.interaction import VectorIndex, apply_pooling_weights, index_vectors
from shardembed.models.specification import ModelSpec

# The alignment of PyTorch's own allocations. BLAS libraries choose their summation order by it.
ALIGNMENT_BYTES = 64


def allocate_floats(value_count: int) -> NDArray[np.float32]:
    return allocate_aligned(4 * value_count, ALIGNMENT_BYTES).view(np.float32)


class ReusableBuffer:
    """A float32 array that only grows, so that steady steps cause no page faults."""

    def __init__(self) -> None:
        self._memory = allocate_floats(0)

    def get_array(self, value_count: int) -> NDArray[np.float32]:
        """Return `value_count` uninitialized values. They are valid until the next call."""
        if value_count > len(self._memory):
            self._memory = allocate_floats(value_count + value_count // 4)
        return self._memory[:value_count]


def index_engine_vectors(spec: ModelSpec, batch: SampleBatch) -> VectorIndex:
    """Index the vectors that the engine supplies: one per ID for sequences and weighted bags."""
    columns = spec.columns
    return VectorIndex(
        *index_vectors(batch.offsets, batch.sample_count, columns.widths, columns.is_per_id)
    )


class PooledVectors:
    """One vector per non-empty bag, or per ID of a sequence, with means and weights applied.

    The backward functions of the model's operations write directly to the gradient array, so
    autograd never allocates, sums or copies a tensor as large as all vectors.
    """

    def __init__(
        self,
        spec: ModelSpec,
        batch: SampleBatch,
        vectors: NDArray[np.float32],
        gradient_output: NDArray[np.float32],
        buffer: ReusableBuffer,
        gradient_bit_count: int = 0,
    ) -> None:
        """`gradient_output` is as long as `vectors`, or empty for inference.

        Unless `self.gradient_bit_count` is 0, a model may round the gradients as it writes them. It
        then sets `is_rounded` if they are finite.
        """
        self.gradient_bit_count = 0 if spec.has_pooling_weights else gradient_bit_count
        self.is_rounded = False
        self.spec = spec
        self.batch = batch
        self.index = index_engine_vectors(spec, batch)
        if len(vectors) != self.index.value_starts[-1]:
            raise ValueError(
                f"vectors has {len(vectors)} values, expected {self.index.value_starts[-1]}"
            )
        self.values = vectors
        self._gradients = self._gradient_output = gradient_output
        self._has_gradients = False
        if spec.has_pooling_weights:
            columns = spec.columns
            self.index = VectorIndex(
                *index_vectors(
                    batch.offsets, batch.sample_count, columns.widths, columns.is_sequence
                )
            )
            value_count = self.index.value_starts[-1]
            self.values, self._gradients = buffer.get_array(2 * value_count).reshape(2, value_count)
            self._apply_weights(vectors, self.values, is_backward=False)

    @cached_property
    def feature_indices(self) -> NDArray[np.int64]:
        """The feature of each vector."""
        counts = np.diff(self.index.vector_starts)
        return np.repeat(np.arange(len(counts)), counts)

    @cached_property
    def widths(self) -> NDArray[np.int64]:
        """The width of each vector."""
        return self.spec.columns.widths[self.feature_indices]

    @cached_property
    def value_starts(self) -> NDArray[np.int64]:
        """The index in `values` at which each vector begins."""
        return np.cumsum(self.widths) - self.widths

    def get_accumulated_gradients(self) -> NDArray[np.float32]:
        """Return the gradient of `values`, for an operation to add its contribution to."""
        if not self._has_gradients:
            self._gradients.fill(0)
            self._has_gradients = True
        return self._gradients

    def get_unset_gradients(self) -> NDArray[np.float32]:
        """Return the gradient of `values`, for the only operation that reads them to overwrite."""
        self._has_gradients = True
        return self._gradients

    def finish_gradients(self) -> None:
        """Complete `gradient_output` after the backward pass."""
        gradients = self.get_accumulated_gradients()
        if self.spec.has_pooling_weights:
            self._apply_weights(self._gradient_output, gradients, is_backward=True)

    def _apply_weights(
        self, vectors: NDArray[np.float32], pooled: NDArray[np.float32], is_backward: bool
    ) -> None:
        batch, columns = self.batch, self.spec.columns
        apply_pooling_weights(
            vectors,
            pooled,
            batch.offsets,
            batch.id_weights,
            batch.sample_count,
            columns.widths,
            columns.is_weighted,
            columns.is_mean,
            columns.is_sequence,
            is_backward,
        )
