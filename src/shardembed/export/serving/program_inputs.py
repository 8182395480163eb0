"""The arguments of the `torch.export` program, from the `EmbeddingBatch` that training uses."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from shardembed.data.batch import SampleBatch
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import PooledVectors, ReusableBuffer

NO_GRADIENTS = np.empty(0, np.float32)


@torch.no_grad()
def run_program(
    program: nn.Module,
    spec: ModelSpec,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    padded_count: int,
    buffer: ReusableBuffer,
) -> NDArray[np.float32]:
    """Return the logits of a micro-batch. The program receives `padded_count` samples."""
    embeddings = EmbeddingBatch(PooledVectors(spec, batch, vectors, NO_GRADIENTS, buffer))
    lengths = np.diff(batch.offsets).reshape(-1, batch.sample_count).T.astype(np.int64, order="C")
    sequences = [
        embeddings.get_sequence(feature.name, spec.table_names[feature.table_index])
        for index in np.flatnonzero(spec.columns.is_sequence)
        for feature in [spec.features[index]]
    ]
    tensors = [torch.tensor(batch.dense), embeddings.get_padded(), torch.from_numpy(lengths)]
    arguments = [
        *(pad_samples(tensor, padded_count) for tensor in tensors),
        tuple(pad_samples(each.vectors, padded_count) for each in sequences),
    ]
    if spec.has_sequence_masks:
        arguments.append(tuple(pad_samples(each.mask, padded_count) for each in sequences))
    with torch.autocast("cpu", enabled=False):
        return program(*arguments)[: batch.sample_count].numpy()


def pad_samples(tensor: Tensor, sample_count: int) -> Tensor:
    """Repeat the last sample. Zeros could be a value that the model does not accept."""
    if len(tensor) == sample_count:
        return tensor
    return tensor[torch.arange(sample_count).clamp(max=len(tensor) - 1)]
