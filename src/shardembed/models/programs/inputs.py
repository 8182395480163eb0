"""The arguments of a program that come from the embeddings of a micro-batch."""

import math
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.jit.compilation import kernel
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.kernels.interaction import copy_slices
from shardembed.models.programs.records import InputCall
from shardembed.models.vectors import PooledVectors


@kernel
def copy_padded_vectors(
    flat: NDArray[np.float32],
    vector_starts: NDArray[np.int64],
    value_starts: NDArray[np.int64],
    sample_indices: NDArray[np.int32],
    padded_starts: NDArray[np.int64],
    padded: NDArray[np.float32],
    is_backward: bool,
) -> None:
    """Copy the pooled vectors from `flat` to `padded`, or add their gradients in reverse."""
    for feature in range(len(padded_starts) - 1):
        width, start = padded_starts[feature + 1] - padded_starts[feature], value_starts[feature]
        for index in range(vector_starts[feature], vector_starts[feature + 1] if width else 0):
            vector, row = flat[start:], padded[sample_indices[index], padded_starts[feature] :]
            if is_backward:
                for column in range(width):
                    vector[column] += row[column]
            else:
                for column in range(width):
                    row[column] = vector[column]
            start += width


class ProgramInputs(EmbeddingBatch):
    """Copies vectors and their gradients without autograd."""

    def __init__(self, vectors: PooledVectors) -> None:
        super().__init__(vectors)
        self._slices: list[tuple[NDArray[np.int64], ...]] = []

    def call_method(self, call: InputCall) -> Any:
        name, argument = call
        if name in ("get_padded", "get_requests"):
            return getattr(self, name)()
        if name in ("get_bags", "get_group_values"):
            return getattr(self, name)(argument)
        feature = self.spec.features[argument]
        return getattr(self, name)(feature.name, self.spec.table_names[feature.table_index])

    def list_tensors(self, calls: list[InputCall]) -> list[Tensor]:
        results = map(self.call_method, calls)
        return [x for each in results for x in (each if isinstance(each, tuple) else [each])]

    def get_padded(self) -> Tensor:
        value_counts = np.diff(self.flat_vectors.index.value_starts)
        shape = (self.sample_count, self.spec.padded_width)
        is_full = value_counts[~self.spec.columns.is_sequence].sum() == math.prod(shape)
        output = (torch.empty if is_full else torch.zeros)(shape)
        self._copy_padded(self.flat_vectors.values, output.numpy(), False)
        self._slices.append(())
        return output

    def count_elements(self, feature_index: int) -> NDArray[np.int64]:
        """Return the length of each sample's sequence, with its nulls."""
        return self._get_elements(feature_index)[0]

    def add_gradients(self, gradients: list[Tensor | None]) -> None:
        """`gradients` has one entry for each earlier call that returned vectors."""
        target = self.flat_vectors.get_accumulated_gradients()
        for gradient, slices in zip(gradients, self._slices, strict=True):
            if gradient is not None and slices:
                values = gradient.contiguous().numpy().ravel()
                copy_slices(values, slices[1], target, slices[0], slices[2], True)
            elif gradient is not None:
                self._copy_padded(target, gradient.contiguous().numpy(), True)
        self.flat_vectors.finish_gradients()

    def _copy_padded(
        self, flat: NDArray[np.float32], padded: NDArray[np.float32], is_backward: bool
    ) -> None:
        starts = self.spec.columns.padded_starts
        copy_padded_vectors(flat, *self.flat_vectors.index, starts, padded, is_backward)

    def _scatter_vectors(
        self, selected: slice | NDArray[np.int64], starts: NDArray[np.int64], shape: tuple[int, ...]
    ) -> Tensor:
        vectors, output = self.flat_vectors, torch.zeros(shape)
        widths, index = np.full(len(starts), shape[-1]), vectors.index
        if isinstance(selected, slice):  # The vectors of one feature.
            first = index.value_starts[index.vector_starts.searchsorted(selected.start)]
            sources = first + shape[-1] * np.arange(len(starts))
        else:
            sources = vectors.value_starts[selected]
        copy_slices(vectors.values, sources, output.numpy().ravel(), starts, widths, False)
        self._slices.append((sources, starts, widths))
        return output
