"""The tasks that workers run. Each takes the worker's context and the task's index first."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_EMBEDDING_DIM
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.batch import SampleBatch, slice_batch
from shardembed.exchange import dense_norm
from shardembed.exchange import sums as sum_kernels
from shardembed.exchange.requester import MicroBatchInput
from shardembed.exchange.sums import SumList
from shardembed.faults import reach_fault_point
from shardembed.numerics.codec import allocate_scratch
from shardembed.numerics.gradient_exponents import round_loss
from shardembed.numerics.gradients import build_feature_arrays, round_vector_gradients
from shardembed.system.arena import Arena

if TYPE_CHECKING:  # The agent imports this module, but not torch.
    from shardembed.models.runner import DenseRunner


class WorkerContext:
    def __init__(self, arena: Arena, runner: DenseRunner) -> None:
        self.arena, self.runner = arena, runner
        self.worker_index = -1
        self.features = build_feature_arrays(runner.job)
        self._scratch_array = allocate_scratch(MAX_EMBEDDING_DIM)
        self.scratch = self._scratch_array.ctypes.data
        self.bound_dense_offset = -1


class ModelInput(NamedTuple):
    """The micro-batches of one host and step. Task `i` takes the one at `first_index + i`."""

    batch: SampleBatch  # All samples of the host.
    micro_batches: list[MicroBatchInput]
    pieces: SumList
    references: NDArray[np.int64]
    vector_buffer: int
    dense_offset: int


class GradientOutput(NamedTuple):
    """The arrays have one row per worker."""

    step: int
    host_first_index: int  # Of the host's first micro-batch within the global batch.
    exponents: tuple[int, ...]
    dense_sums: NDArray[np.float64]
    magnitudes: NDArray[np.float64]
    loss_sums: NDArray[np.float64]


def assemble_input(
    context: WorkerContext, index: int, source: ModelInput
) -> tuple[SampleBatch, NDArray[np.float32]]:
    """Return the samples and the pooled vectors of one micro-batch."""
    arena, runner, part = context.arena, context.runner, source.micro_batches[index]
    if context.bound_dense_offset != source.dense_offset:
        shape = (runner.layout.row_count, DENSE_ROW_WIDTH)
        runner.bind_values(arena.get_array(source.dense_offset, np.float32, *shape))
        context.bound_dense_offset = source.dense_offset
    buffer = arena.get_array(source.vector_buffer, np.float32, part.float_stop)
    sum_kernels.write_sums(
        arena.address,
        context.scratch,
        source.pieces,
        source.references,
        part.piece_start,
        part.piece_stop,
        task_count=1,
        task=0,
        output=arena.address + source.vector_buffer,
    )
    size = runner.job.training.micro_batch_size
    return slice_batch(source.batch, index * size, (index + 1) * size), buffer[part.float_start :]


def train_micro_batch(
    context: WorkerContext, index: int, first_index: int, source: ModelInput, output: GradientOutput
) -> None:
    """Replace a micro-batch's vectors by their rounded gradients."""
    index += first_index
    batch, vectors = assemble_input(context, index, source)
    compute_gradients(context, batch, vectors, output.host_first_index + index, output)


def compute_gradients(
    context: WorkerContext,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    micro_batch_index: int,
    output: GradientOutput,
) -> None:
    runner, features, exponent = context.runner, context.features, output.exponents[0]
    rounding = (exponent, features.gradient_bit_count)
    result = runner.train_micro_batch(
        batch, vectors, output.step, micro_batch_index, vectors, rounding
    )
    reach_fault_point("worker.gradients", step=output.step, gradients=vectors)
    magnitudes = output.magnitudes[context.worker_index]
    magnitude = round_vector_gradients(
        vectors, batch.offsets, batch.sample_count, features, exponent, result.vector_magnitudes
    )
    magnitudes[0] = max(magnitudes[0], magnitude)
    runner.accumulate_dense_gradients(
        result, output.exponents[1:], output.dense_sums[context.worker_index], magnitudes[1:]
    )
    output.loss_sums[context.worker_index] += round_loss(result.loss_sum)


def predict_micro_batch(
    context: WorkerContext,
    index: int,
    first_index: int,
    source: ModelInput,
    logits: NDArray[np.float32],
) -> None:
    index += first_index
    batch, vectors = assemble_input(context, index, source)
    start = index * context.runner.job.training.micro_batch_size
    logits[start : start + batch.sample_count] = context.runner.predict_logits(batch, vectors)


def clear_dense_sums(context: WorkerContext, index: int, sums: NDArray[np.float64]) -> None:
    sums[index] = 0


class SumInput(NamedTuple):
    sums: SumList
    references: NDArray[np.int64]


# The sums in `[start, stop)`, and the number of tasks that share them.
SumRange = tuple[int, int, int]


def encode_vectors(
    context: WorkerContext, index: int, source: SumInput, work: SumRange, output: tuple[Any, ...]
) -> None:
    sum_kernels.encode_sums(context.arena.address, context.scratch, *source, *work, index, *output)


def install_rows(context: WorkerContext, index: int, source: SumInput, work: SumRange) -> None:
    """Copy received rows to their targets, which index the floats of the whole arena."""
    base = context.arena.address
    sum_kernels.write_sums(base, context.scratch, *source, *work, index, base)


def update_rows(
    context: WorkerContext, index: int, source: SumInput, work: SumRange, *arguments: Any
) -> int | None:
    """Return a shard whose result is out of range, if there is one."""
    base, scratch = context.arena.address, context.scratch
    failed_shard = sum_kernels.update_rows(base, scratch, *source, *work, index, *arguments)
    return failed_shard if failed_shard >= 0 else None


def write_dense_squares(
    context: WorkerContext, index: int, source: SumInput, work: SumRange, *arguments: Any
) -> None:
    base, scratch = context.arena.address, context.scratch
    dense_norm.write_dense_squares(base, scratch, *source, *work, index, *arguments)


def write_block_squares(
    context: WorkerContext, index: int, source: SumInput, work: SumRange, *arguments: Any
) -> None:
    base, scratch = context.arena.address, context.scratch
    sum_kernels.write_block_squares(base, scratch, *source, *work, index, *arguments)
