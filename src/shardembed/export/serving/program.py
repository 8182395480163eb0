"""The dense model as a `torch.export` program whose inputs are plain tensors."""

import io
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor, nn
from torch.fx.experimental.symbolic_shapes import is_concrete_int

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError
from shardembed.models.embedding_batch import Bags, EmbeddingBatch, PaddedSequence
from shardembed.models.loss import extract_logits
from shardembed.models.specification import ModelSpec
from shardembed.models.user_code import report_model_errors

EXAMPLE_SEQUENCE_LENGTH = 3


class DenseProgram(NamedTuple):
    content: bytes
    # True if the code turns the sample count into a Python integer, as `len(dense)` does.
    is_batch_size_fixed: bool


class TensorEmbeddingBatch(EmbeddingBatch):
    """Computes the same values with operations that `torch.export` can trace."""

    def __init__(
        self, spec: ModelSpec, pooled: Tensor, lengths: Tensor, sequences: tuple[Tensor, ...]
    ) -> None:
        self.spec, self.sample_count = spec, lengths.shape[0]
        self._pooled, self._lengths, self._sequences = pooled, lengths, sequences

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
        # One operation for all features, since tracing takes about 20 ms for each.
        vector_columns = columns.padded_starts[features, None] + np.arange(width)
        vectors = self._pooled[:, torch.tensor(vector_columns)]
        return Bags(vectors[samples, indices], samples, torch.tensor(features)[indices])

    def get_sequence(self, name: str, table: str | None = None) -> PaddedSequence:
        feature = self._find_feature(name, table, is_sequence=True)
        vectors = self._sequences[self.spec.columns.is_sequence[:feature].sum()]
        mask = torch.arange(vectors.shape[1]) < self._lengths[:, feature, None]
        return PaddedSequence(vectors.clone(), mask)

    def get_lengths(self, name: str, table: str | None = None) -> Tensor:
        return self._lengths[:, self.spec.get_feature_index(name, table)].clone()


class TensorModel(nn.Module):
    def __init__(self, model: nn.Module, spec: ModelSpec) -> None:
        super().__init__()
        self.model, self.spec = model, spec

    def forward(
        self, dense: Tensor, pooled: Tensor, lengths: Tensor, sequences: tuple[Tensor, ...]
    ) -> Tensor:
        outputs = self.model(
            dense.clone(), TensorEmbeddingBatch(self.spec, pooled, lengths, sequences)
        )
        return extract_logits(outputs, self.spec.label_names, dense.shape[0])


def export_program(job: Job, module: nn.Module) -> DenseProgram:
    spec, size, auto = ModelSpec(job), job.training.micro_batch_size, torch.export.Dim.AUTO
    features = [feature for feature in spec.features if feature.pooling == "none"]
    sequences = tuple(
        torch.zeros(size, feature.max_length or EXAMPLE_SEQUENCE_LENGTH, feature.embedding_dim)
        for feature in features
    )
    inputs = (
        torch.zeros(size, spec.dense_feature_count),
        torch.zeros(size, spec.padded_width),
        torch.ones(size, len(spec.features), dtype=torch.int64),
    )
    sequence_shapes = tuple({0: auto, 1: None if each.max_length else auto} for each in features)
    with report_model_errors("torch.export of the model"), torch.no_grad():
        program = torch.export.export(
            TensorModel(module, spec),
            (*inputs, sequences),
            dynamic_shapes=(*({0: auto} for _ in inputs), sequence_shapes),
            strict=False,
        )
    placeholders = program.graph.find_nodes(op="placeholder")[-len(inputs) - len(sequences) :]
    shapes = [node.meta["val"].shape for node in placeholders]
    for feature, shape in zip(features, shapes[len(inputs) :], strict=True):
        if not feature.max_length and is_concrete_int(shape[1]):
            raise InvalidJobError(
                f"torch.export fixes the sequence length of feature {feature.name!r}, because the "
                "model uses it as a Python integer. Set max_length for the feature."
            )
    program.example_inputs = None
    torch.export.save(program, buffer := io.BytesIO())
    return DenseProgram(buffer.getvalue(), any(is_concrete_int(shape[0]) for shape in shapes))
