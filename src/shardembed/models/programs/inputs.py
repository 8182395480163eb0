"""The arguments of a program that come from the embeddings of a micro-batch."""

from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.kernels.interaction import copy_slices
from shardembed.models.programs.records import InputCall
from shardembed.models.vectors import PooledVectors


class ProgramInputs(EmbeddingBatch):
    """Copies vectors and their gradients without autograd."""

    def __init__(self, vectors: PooledVectors) -> None:
        super().__init__(vectors)
        self._slices: list[tuple[NDArray[np.int64], ...]] = []

    def call_method(self, call: InputCall) -> Any:
        name, argument = call
        if name in ("get_padded", "get_requests"):
            return getattr(self, name)()
        if name == "get_bags":
            return self.get_bags(argument)
        feature = self.spec.features[argument]
        return getattr(self, name)(feature.name, self.spec.table_names[feature.table_index])

    def list_tensors(self, calls: list[InputCall]) -> list[Tensor]:
        results = map(self.call_method, calls)
        return [x for each in results for x in (each if isinstance(each, tuple) else [each])]

    def add_gradients(self, gradients: list[Tensor | None]) -> None:
        """`gradients` has one entry for each earlier call that returned vectors."""
        target = self.flat_vectors.get_accumulated_gradients()
        for gradient, (starts, sources, widths) in zip(gradients, self._slices, strict=True):
            if gradient is not None:
                values = gradient.contiguous().numpy().ravel()
                copy_slices(values, sources, target, starts, widths, True)
        self.flat_vectors.finish_gradients()

    def _scatter_vectors(
        self, selected: slice | NDArray[np.int64], starts: NDArray[np.int64], shape: tuple[int, ...]
    ) -> Tensor:
        vectors, output = self.flat_vectors, torch.zeros(shape)
        sources, widths = vectors.value_starts[selected], vectors.widths[selected]
        copy_slices(vectors.values, sources, output.numpy().ravel(), starts, widths, False)
        self._slices.append((sources, starts, widths))
        return output
