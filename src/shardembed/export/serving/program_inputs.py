"""The arguments of the `torch.export` program, from the `EmbeddingBatch` that training uses."""

from typing import Any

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
# What the assertions, guards and operators of a program raise for a value or a size.
PROGRAM_ERRORS = (AssertionError, IndexError, RuntimeError)


def count_program_arguments(spec: ModelSpec) -> int:
    """A program has `masks` and `groups`, the last results of `collect_inputs`, only if needed."""
    return 6 if spec.sequence_groups else 5 if spec.has_sequence_masks else 4


def build_program_arguments(
    spec: ModelSpec,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    padded_count: int,
    buffer: ReusableBuffer,
) -> tuple[Any, ...]:
    embeddings = EmbeddingBatch(PooledVectors(spec, batch, vectors, NO_GRADIENTS, buffer))
    inputs = collect_inputs(torch.tensor(batch.dense), embeddings, batch.sample_count, padded_count)
    return inputs[: count_program_arguments(spec)]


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
    arguments = build_program_arguments(spec, batch, vectors, padded_count, buffer)
    with torch.autocast("cpu", enabled=False):
        return program(*arguments)[: batch.sample_count].numpy()
