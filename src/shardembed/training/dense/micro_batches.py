"""A worker's model, and the gradients of one micro-batch."""

from __future__ import annotations

import functools
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_EMBEDDING_DIM
from shardembed.data.batch import SampleBatch
from shardembed.faults import reach_fault_point
from shardembed.numerics.codec import allocate_scratch
from shardembed.numerics.dense_sums import DenseSums
from shardembed.numerics.progress import round_loss
from shardembed.system.arena import Arena
from shardembed.training.dense.dense_sums import add_shared_gradient
from shardembed.workers.core_rotation import CoreRotation

if TYPE_CHECKING:  # The agent imports this module, but not torch.
    from shardembed.models.execution.runner import DenseRunner, MicroBatchResult


class WorkerContext:
    def __init__(self, arena: Arena, runner: DenseRunner, rotation: CoreRotation) -> None:
        self.arena, self.runner = arena, runner
        self.worker_index, self.rotation = -1, rotation
        self._scratch_array = allocate_scratch(2 * MAX_EMBEDDING_DIM)  # A sum and an addend.
        self.scratch = self._scratch_array.ctypes.data
        self.bound_dense_offset = -1
        self._private_sums = DenseSums.create_zeros(0, 1)

    def get_zero_sums(self, row_count: int) -> DenseSums:
        """Return this worker's accumulator, whose first `row_count` rows are zero."""
        if row_count > len(self._private_sums.is_spilled):
            training = self.runner.job.training
            addend_count = -(-training.batch_size // training.micro_batch_size)
            self._private_sums = DenseSums.create_zeros(row_count, addend_count)
        self._private_sums.clear_rows(0, row_count)
        return self._private_sums


class GradientSums(NamedTuple):
    """What the micro-batches of a step add up."""

    dense_sums: DenseSums
    locks: NDArray[np.uint8]  # Of parts of `dense_sums`.
    is_non_finite: NDArray[np.bool_]  # As in `check_finite_gradients`.
    loss_sums: NDArray[np.float64]  # By the index among the host's micro-batches. Others are 0.
    # By tensor, whether a micro-batch has added a gradient to `dense_sums` instead of deferring it.
    has_shared_addends: NDArray[np.bool_]


def compute_gradients(
    context: WorkerContext,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    step: int,
    micro_batch_index: int,
    sums: GradientSums,
) -> float:
    """Replace `vectors` by their rounded gradients, and return the rounded loss.

    `micro_batch_index` is the index in the global batch.
    """
    runner, bit_count = context.runner, context.runner.features.gradient_bit_count
    result = runner.train_micro_batch(batch, vectors, step, micro_batch_index, vectors, bit_count)
    add_gradients(context, batch, result, step, sums)
    return round_loss(result.loss_sum)


def add_gradients(
    context: WorkerContext,
    batch: SampleBatch,
    result: MicroBatchResult,
    step: int,
    sums: GradientSums,
) -> None:
    """Round the gradients of the vectors in place, and add the others to `sums`."""
    reach_fault_point("worker.gradients", step=step, gradients=result.vector_gradients)
    add_gradient = functools.partial(add_shared_gradient, sums.locks)
    context.runner.accumulate_gradients(
        batch, result, sums.dense_sums, sums.is_non_finite, add_gradient
    )
