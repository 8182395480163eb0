"""The arguments of the `torch.export` program, from the `EmbeddingBatch` that training uses."""

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from shardembed.data.batch import SampleBatch
from shardembed.models.embedding_batch import EmbeddingBatch
from shardembed.models.execution.tensor_embeddings import collect_inputs
from shardembed.models.specification import ModelSpec
from shardembed.models.vectors import PooledVectors, ReusableBuffer

NO_GRADIENTS = np.empty(0, np.float32)


def count_program_arguments(spec: ModelSpec) -> int:
    """A program has `masks` and `groups`, the last results of `collect_inputs`, only if needed."""
    return 6 if spec.sequence_groups else 5 if spec.has_sequence_masks else 4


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
    inputs = collect_inputs(torch.tensor(batch.dense), embeddings, batch.sample_count, padded_count)
    arguments = inputs[: count_program_arguments(spec)]
    with torch.autocast("cpu", enabled=False):
        return program(*arguments)[: batch.sample_count].numpy()
