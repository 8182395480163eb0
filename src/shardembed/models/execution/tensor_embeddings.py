"""The embeddings of a micro-batch as plain tensors, which can be padded and traced."""

from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.utils._pytree import tree_map

from shardembed.models.embedding_batch import (
    Bags,
    EmbeddingBatch,
    PaddedSequence,
    Requests,
    UnpaddedSequence,
)
from shardembed.models.specification import ModelSpec


def collect_inputs(
    dense: Tensor, embeddings: EmbeddingBatch, sample_count: int, padded_count: int
) -> tuple[Any, ...]:
    """Return `dense` and the tensors of `TensorEmbeddingBatch`, for `sample_count` samples.

    The last one is repeated up to `padded_count`. Zeros could be a value that the model rejects.
    """
    spec, batch = embeddings.spec, embeddings.flat_vectors.batch
    lengths = np.diff(batch.offsets).reshape(-1, batch.sample_count).T.astype(np.int64, order="C")
    sequences = [
        embeddings.get_sequence(feature.name, spec.table_names[feature.table_index])
        for index in np.flatnonzero(spec.columns.is_sequence)
        for feature in [spec.features[index]]
    ]
    inputs = (
        dense,
        embeddings.get_padded(),
        torch.from_numpy(lengths),
        tuple(sequence.vectors for sequence in sequences),
        tuple(sequence.mask for sequence in sequences),
        tuple(map(embeddings.get_group_values, range(len(spec.sequence_groups)))),
    )
    if sample_count == padded_count == batch.sample_count:
        return inputs
    indices = torch.arange(padded_count).clamp(max=sample_count - 1)
    return tree_map(lambda tensor: tensor[indices], inputs)


def create_full_groups(spec: ModelSpec, sample_count: int) -> tuple[tuple[Tensor, Tensor], ...]:
    """Return `groups` of `TensorEmbeddingBatch` whose lists have `max_length` zeros."""
    return tuple(
        (
            torch.zeros(sample_count, group.max_length, len(group.dense_features)),
            torch.full((sample_count,), group.max_length),
        )
        for group in spec.sequence_groups
    )


class TensorEmbeddingBatch(EmbeddingBatch):
    """Computes the same values with operations that `torch.export` can trace."""

    def __init__(
        self,
        spec: ModelSpec,
        pooled: Tensor,
        lengths: Tensor,
        sequences: tuple[Tensor, ...],
        masks: tuple[Tensor, ...] = (),
        groups: tuple[tuple[Tensor, Tensor], ...] = (),
    ) -> None:
        """Without `masks`, no sequence has a null element."""
        self.spec, self.sample_count = spec, lengths.shape[0]
        self._pooled, self._lengths, self._sequences = pooled, lengths, sequences
        self._masks, self._groups = masks, groups

    def get_feature(self, name: str, table: str | None = None) -> Tensor:
        feature = self._find_feature(name, table, is_sequence=False)
        start, stop = self.spec.columns.padded_starts[feature : feature + 2].tolist()
        return self._pooled[:, start:stop].clone()

    def get_padded(self) -> Tensor:
        return self._pooled.clone()

    def get_bags(self, embedding_dim: int | None = None) -> Bags:
        columns, width = self.spec.columns, self._find_width(embedding_dim)
        features = (~columns.is_sequence & (columns.widths == width)).nonzero()[0]
        indices, samples = self._lengths.T[torch.tensor(features)].nonzero(as_tuple=True)
        pooled = self._pooled
        if len(features) * width < self.spec.padded_width:
            # One operation for all features, since tracing takes about 20 ms for each.
            vector_columns = columns.padded_starts[features, None] + np.arange(width)
            pooled = pooled.index_select(1, torch.tensor(vector_columns.ravel()))
        vectors = pooled.reshape(-1, width).index_select(0, samples * len(features) + indices)
        return Bags(vectors, samples, torch.tensor(features)[indices])

    def get_sequence(self, name: str, table: str | None = None) -> PaddedSequence:
        feature = self._find_feature(name, table, is_sequence=True)
        index = self.spec.columns.is_sequence[:feature].sum()
        vectors = self._sequences[index]
        if self._masks:
            return PaddedSequence(vectors.clone(), self._masks[index].clone())
        mask = torch.arange(vectors.shape[1]) < self._lengths[:, feature, None]
        return PaddedSequence(vectors.clone(), mask)

    def get_unpadded_sequence(self, name: str, table: str | None = None) -> UnpaddedSequence:
        vectors, mask = self.get_sequence(name, table)
        samples, positions = mask.nonzero(as_tuple=True)
        return UnpaddedSequence(vectors[samples, positions], samples, positions)

    def get_group_values(self, index: int) -> tuple[Tensor, Tensor]:
        numbers, lengths = self._groups[index]
        return numbers, lengths.clone()

    def get_lengths(self, name: str, table: str | None = None) -> Tensor:
        return self._lengths[:, self.spec.get_feature_index(name, table)].clone()

    def get_requests(self) -> Requests:
        return Requests(torch.arange(self.sample_count), torch.arange(self.sample_count))
