"""The embeddings of one micro-batch, as the dense model receives them."""

from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from shardembed.data.batch import find_request_starts
from shardembed.data.decoding.sequence_groups import split_sequence_values
from shardembed.errors import InvalidJobError
from shardembed.models.kernels.interaction import copy_slices
from shardembed.models.vectors import PooledVectors

# An input of each operation on the flat vectors, so that autograd calls its backward function.
GRADIENT_TRIGGER = torch.empty(0, requires_grad=True)


class Bags(NamedTuple):
    """Non-empty bags, ordered by feature and then by sample."""

    vectors: Tensor  # [bag_count, embedding_dim]
    sample_indices: Tensor  # [bag_count], int64
    feature_indices: Tensor  # [bag_count], int64, into `ModelSpec.features`


class PaddedSequence(NamedTuple):
    """The vector of each ID at its index in the sequence, and zeros at all other indices."""

    vectors: Tensor  # [sample_count, max_length, embedding_dim]
    mask: Tensor  # [sample_count, max_length], True where there is an ID


class UnpaddedSequence(NamedTuple):
    """The vectors of all IDs, ordered by sample and then in input order."""

    vectors: Tensor  # [id_count, embedding_dim]
    sample_indices: Tensor  # [id_count], int64
    positions: Tensor  # [id_count], int64, within the sample's sequence


class DenseSequence(NamedTuple):
    """Each number at its index in the sequence, and zeros for nulls and padding."""

    values: Tensor  # [sample_count, max_length], float32
    mask: Tensor  # [sample_count, max_length], True where there is a number


class PaddedSequenceGroup(NamedTuple):
    """The parallel lists of an entry of `data.sequences`, with zeros for nulls and padding."""

    vectors: Tensor  # [sample_count, max_length, width]: the features side by side
    dense: Tensor  # [sample_count, max_length, dense_feature_count], float32
    mask: Tensor  # [sample_count, max_length], True at the indices below the sample's length
    lengths: Tensor  # [sample_count], int64


class UnpaddedSequenceGroup(NamedTuple):
    """The elements of those lists, ordered by sample and then in input order."""

    vectors: Tensor  # [element_count, width]
    dense: Tensor  # [element_count, dense_feature_count], float32
    sample_indices: Tensor  # [element_count], int64
    positions: Tensor  # [element_count], int64, within the sample's sequence


class Requests(NamedTuple):
    """`values[first_indices][request_indices]` equals `values` if each request shares them."""

    first_indices: Tensor  # [request_count], int64, of each request's first sample
    request_indices: Tensor  # [sample_count], int64


class ScatterVectors(torch.autograd.Function):
    """Copy the vectors `selected` to `target_starts` in a new tensor of zeros."""

    @staticmethod
    def forward(
        context: Any,
        trigger: Tensor,
        vectors: PooledVectors,
        selected: slice | NDArray[np.int64],
        target_starts: NDArray[np.int64],
        shape: tuple[int, ...],
    ) -> Tensor:
        output = torch.zeros(shape)
        starts, widths = vectors.value_starts[selected], vectors.widths[selected]
        copy_slices(vectors.values, starts, output.numpy().ravel(), target_starts, widths, False)
        context.slices = vectors, starts, target_starts, widths
        return output

    @staticmethod
    def backward(context: Any, gradient: Tensor) -> tuple[None, ...]:
        vectors, starts, target_starts, widths = context.slices
        source = gradient.detach().contiguous().numpy().ravel()
        target = vectors.get_accumulated_gradients()
        copy_slices(source, target_starts, target, starts, widths, True)
        return (None,) * 5


class EmbeddingBatch:
    """Each method returns new tensors, which the model may modify. Empty bags pool to zeros.

    `table` is the name of a table. It is required only for a column that feeds several tables.
    """

    def __init__(self, vectors: PooledVectors) -> None:
        self.flat_vectors = vectors
        self.spec = vectors.spec
        self.sample_count = vectors.batch.sample_count

    def __getitem__(self, name: str) -> Tensor:
        return self.get_feature(name)

    def get_feature(self, name: str, table: str | None = None) -> Tensor:
        """Return the pooled vectors of one feature: [sample_count, embedding_dim]."""
        feature, selected = self._select_feature(name, table, is_sequence=False)
        width = self.spec.features[feature].embedding_dim
        starts = self._get_sample_indices(selected) * width
        return self._scatter_vectors(selected, starts, (self.sample_count, width))

    def get_padded(self) -> Tensor:
        """Return all pooled features side by side: [sample_count, spec.padded_width]."""
        columns, features = self.spec.columns, self.flat_vectors.feature_indices
        selected = np.flatnonzero(~columns.is_sequence[features])
        width = self.spec.padded_width
        starts = self._get_sample_indices(selected) * width
        starts += columns.padded_starts[features[selected]]
        return self._scatter_vectors(selected, starts, (self.sample_count, width))

    def get_bags(self, embedding_dim: int | None = None) -> Bags:
        """Return the non-empty bags of the pooled features of width `embedding_dim`, unpadded.

        `embedding_dim` is optional if all pooled features have the same width.
        """
        columns, features = self.spec.columns, self.flat_vectors.feature_indices
        width = self._find_width(embedding_dim)
        selected = np.flatnonzero((~columns.is_sequence & (columns.widths == width))[features])
        return Bags(
            self._scatter_vectors(
                selected, np.arange(len(selected)) * width, (len(selected), width)
            ),
            torch.from_numpy(self._get_sample_indices(selected)),
            torch.from_numpy(features[selected]),
        )

    def get_sequence(self, name: str, table: str | None = None) -> PaddedSequence:
        """Return the vectors of a feature that has `pooling = "none"`."""
        index, selected = self._select_feature(name, table, is_sequence=True)
        feature = self.spec.features[index]
        mask = self.build_mask(index)
        starts = np.flatnonzero(mask) * feature.embedding_dim
        shape = (*mask.shape, feature.embedding_dim)
        return PaddedSequence(
            self._scatter_vectors(selected, starts, shape), torch.from_numpy(mask)
        )

    def get_unpadded_sequence(self, name: str, table: str | None = None) -> UnpaddedSequence:
        """Do as `get_sequence`, without padding."""
        index, selected = self._select_feature(name, table, is_sequence=True)
        width, (lengths, is_id) = self.spec.features[index].embedding_dim, self._get_elements(index)
        samples = np.repeat(np.arange(self.sample_count), lengths)[is_id]
        rows = np.arange(len(samples))
        return UnpaddedSequence(
            self._scatter_vectors(selected, rows * width, (len(rows), width)),
            torch.from_numpy(samples),
            torch.from_numpy(np.flatnonzero(is_id) - (np.cumsum(lengths) - lengths)[samples]),
        )

    def get_sequence_group(self, name: str) -> PaddedSequenceGroup:
        """Return the lists of the entry `name` of `data.sequences`, with their common mask."""
        spec, index = self.spec, self.spec.get_group_index(name)
        numbers, lengths = self.get_group_values(index)
        vectors = [
            self.get_sequence(feature.name, spec.table_names[feature.table_index])[0]
            for each in spec.list_group_features(spec.sequence_groups[index])
            for feature in [spec.features[each]]
        ]
        return PaddedSequenceGroup(
            torch.cat(vectors, 2) if vectors else numbers.new_zeros(*numbers.shape[:2], 0),
            numbers.masked_fill(numbers.isnan(), 0),
            torch.arange(numbers.shape[1]) < lengths[:, None],
            lengths,
        )

    def get_unpadded_sequence_group(self, name: str) -> UnpaddedSequenceGroup:
        """Do as `get_sequence_group`, without padding."""
        vectors, dense, mask, _ = self.get_sequence_group(name)
        indices = mask.nonzero(as_tuple=True)
        return UnpaddedSequenceGroup(vectors[indices], dense[indices], *indices)

    def get_dense_sequence(self, name: str) -> DenseSequence:
        """Return one of the `dense_features` of an entry of `data.sequences`."""
        group_index, column = self.spec.find_dense_sequence(name)
        numbers, lengths = self.get_group_values(group_index)
        values = numbers[:, :, column]
        mask = (torch.arange(values.shape[1]) < lengths[:, None]) & ~values.isnan()
        return DenseSequence(torch.where(mask, values, 0.0), mask)

    def get_group_values(self, index: int) -> tuple[Tensor, Tensor]:
        """Return the `dense` of a group with NaN for nulls, and its `lengths`. Not for models."""
        values = self.flat_vectors.batch.sequence_values
        assert values is not None
        numbers, lengths = list(split_sequence_values(self.spec.sequence_groups, values))[index]
        # The clone has PyTorch's alignment, by which BLAS libraries choose their summation order.
        dense = torch.from_numpy(numbers).clone(memory_format=torch.contiguous_format)
        return dense, torch.from_numpy(lengths.astype(np.int64))

    def get_lengths(self, name: str, table: str | None = None) -> Tensor:
        """Return the number of IDs in each sample's bag or sequence: int64 [sample_count]."""
        return torch.from_numpy(self._get_lengths(self.spec.get_feature_index(name, table)))

    def get_requests(self) -> Requests:
        """Group adjacent samples with one value of `data.request_column`, if it was read."""
        is_first = find_request_starts(self.flat_vectors.batch)
        is_first[-1] |= not is_first[1:].any()  # A compiled program needs two requests.
        return Requests(*map(torch.from_numpy, (np.flatnonzero(is_first), is_first.cumsum() - 1)))

    def _get_lengths(self, feature: int) -> NDArray[np.int64]:
        offsets = self.flat_vectors.batch.offsets[feature * self.sample_count :]
        return np.diff(offsets[: self.sample_count + 1]).astype(np.int64)

    def _get_elements(self, feature: int) -> tuple[NDArray[np.int64], NDArray[np.bool_]]:
        """Return the element count of each sample's sequence, and which elements are IDs."""
        if (masks := self.flat_vectors.batch.sequence_masks) is None:
            lengths = self._get_lengths(feature)
            return lengths, np.ones(lengths.sum(), np.bool_)
        offsets, values, _ = masks
        start = np.count_nonzero(self.spec.columns.is_sequence[:feature]) * self.sample_count
        bounds = offsets[start : start + self.sample_count + 1].astype(np.int64)
        return np.diff(bounds), values[bounds[0] : bounds[-1]] != 0

    def build_mask(self, feature: int) -> NDArray[np.bool_]:
        """Return the mask of a sequence. Not for models."""
        lengths, is_id = self._get_elements(feature)
        max_length = max(self.spec.features[feature].max_length or 1, int(lengths.max(initial=0)))
        mask = np.zeros((self.sample_count, max_length), np.bool_)
        mask[np.arange(max_length) < lengths[:, None]] = is_id
        return mask

    def _get_sample_indices(self, selected: slice | NDArray[np.int64]) -> NDArray[np.int64]:
        return self.flat_vectors.index.sample_indices[selected].astype(np.int64)

    def _find_width(self, embedding_dim: int | None) -> int:
        columns = self.spec.columns
        widths = np.unique(columns.widths[~columns.is_sequence]).tolist()
        width = widths[0] if embedding_dim is None and len(widths) == 1 else embedding_dim
        if width is None or width not in widths:
            raise InvalidJobError(
                f"the model calls get_bags(embedding_dim={embedding_dim}); expected one of the "
                f"widths of the pooled features, {widths}"
            )
        return width

    def _find_feature(self, name: str, table: str | None, is_sequence: bool) -> int:
        feature = self.spec.get_feature_index(name, table)
        if self.spec.columns.is_sequence[feature] != is_sequence:
            raise InvalidJobError(
                f"feature {name!r} has pooling = {self.spec.features[feature].pooling!r}, so the "
                f"model must read it with {'get_feature' if is_sequence else 'get_sequence'}"
            )
        return feature

    def _select_feature(self, name: str, table: str | None, is_sequence: bool) -> tuple[int, slice]:
        feature = self._find_feature(name, table, is_sequence)
        starts = self.flat_vectors.index.vector_starts
        return feature, slice(starts[feature], starts[feature + 1])

    def _scatter_vectors(
        self, selected: slice | NDArray[np.int64], starts: NDArray[np.int64], shape: tuple[int, ...]
    ) -> Tensor:
        return ScatterVectors.apply(GRADIENT_TRIGGER, self.flat_vectors, selected, starts, shape)
