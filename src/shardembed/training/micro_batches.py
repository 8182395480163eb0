"""A worker's model, and the gradients of one micro-batch."""

from __future__ import annotations

import functools
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import MAX_EMBEDDING_DIM
from shardembed.data.batch import SampleBatch
from shardembed.faults import reach_fault_point
from shardembed.models.element_scales import has_scales
from shardembed.models.row_scales import RowScales
from shardembed.numerics.buffer_exponents import ScaleReports
from shardembed.numerics.codec import allocate_scratch
from shardembed.numerics.gradient_exponents import MIN_EXPONENT, round_loss
from shardembed.numerics.gradients import build_feature_arrays, round_vector_gradients
from shardembed.system.arena import Arena
from shardembed.training.dense_sums import add_shared_gradient

if TYPE_CHECKING:  # The agent imports this module, but not torch.
    from shardembed.models.runner import DenseRunner, MicroBatchResult


class WorkerContext:
    def __init__(self, arena: Arena, runner: DenseRunner) -> None:
        self.arena, self.runner = arena, runner
        self.worker_index = -1
        self.features = build_feature_arrays(runner.job)
        self._scratch_array = allocate_scratch(MAX_EMBEDDING_DIM)
        self.scratch = self._scratch_array.ctypes.data
        self.bound_dense_offset = -1


class GradientSums(NamedTuple):
    """What the micro-batches of a step add up."""

    dense_sums: NDArray[np.float64]
    locks: NDArray[np.uint8]  # Of parts of `dense_sums`.
    magnitudes: NDArray[np.float64]  # One row per worker, as in `loss_sums`.
    loss_sums: NDArray[np.float64]
    scale_reports: ScaleReports
    # Each is set for one of the two attempts of `models.element_scales`.
    measured_scales: NDArray[np.uint8] | None = None  # One row per worker.
    element_scales: NDArray[np.uint8] | None = None


def compute_gradients(
    context: WorkerContext,
    batch: SampleBatch,
    vectors: NDArray[np.float32],
    step: int,
    micro_batch_index: int,
    exponents: list[int],
    sums: GradientSums,
) -> None:
    """Replace `vectors` by their rounded gradients. The index is that in the global batch."""
    if sums.measured_scales is not None or has_scales(sums.element_scales):
        exponents = [MIN_EXPONENT, *exponents[1:]]  # `RowScales` replaces the tables' exponent.
    runner, rounding = context.runner, (exponents[0], context.features.gradient_bit_count)
    result = runner.train_micro_batch(batch, vectors, step, micro_batch_index, vectors, rounding)
    add_gradients(context, batch, result, step, exponents, sums)


def add_gradients(
    context: WorkerContext,
    batch: SampleBatch,
    result: MicroBatchResult,
    step: int,
    exponents: list[int],
    sums: GradientSums,
) -> None:
    """Round the gradients of the vectors in place, and add the others to `sums`."""
    runner, features, exponent = context.runner, context.features, exponents[0]
    vectors = result.vector_gradients
    reach_fault_point("worker.gradients", step=step, gradients=vectors)
    magnitudes = sums.magnitudes[context.worker_index]
    magnitude = round_vector_gradients(
        vectors, batch.offsets, batch.sample_count, features, exponent, result.vector_magnitudes
    )
    magnitudes[0] = max(magnitudes[0], magnitude)
    if sums.measured_scales is not None:
        scales = sums.measured_scales[context.worker_index]
        runner.measure_element_scales(result, scales)
        RowScales(runner.job, batch, scales).measure_gradients(vectors)
        return
    if has_scales(sums.element_scales):
        RowScales(runner.job, batch, sums.element_scales).round_gradients(vectors)
    add_gradient = functools.partial(add_shared_gradient, sums.locks)
    runner.accumulate_dense_gradients(
        result,
        exponents[1:],
        sums.dense_sums,
        magnitudes[1:],
        sums.scale_reports,
        context.worker_index,
        add_gradient,
        sums.element_scales,
    )
    sums.loss_sums[context.worker_index] += round_loss(result.loss_sum)
