"""Lets all workers of a host add their micro-batches' dense gradients to one accumulator.

The sums are exact, so their order does not matter. Each part of a tensor has a lock.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.jit import simd
from shardembed.jit.atomics import LOCK_BYTES, acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, kernel, load_kernel
from shardembed.models.compiled import DenseGradient, WeightGradient
from shardembed.models.kernels.gradients import add_rounded_values
from shardembed.models.kernels.network import MicroBatch, count_tiles, get_layer
from shardembed.models.kernels.weight_gradients import add_weight_gradients, count_panel_rows

LOCK_COUNT = 251  # A prime, since parts begin at regular distances.
VALUES_PER_PART = 2**14
PANEL_ROWS_PER_PART = 256
NO_LOCKS = np.empty((0, LOCK_BYTES), np.uint8)


@inline_kernel
def select_lock(locks: NDArray[np.uint8], part: int) -> int:
    """Return the address of the lock of a number that identifies a part in all workers."""
    return simd.get_address(locks) + part % len(locks) * LOCK_BYTES


@kernel
def add_shared_values(
    values: NDArray[np.float32], exponent: int, sums: NDArray[np.float64], locks: NDArray[np.uint8]
) -> float:
    magnitude = 0.0
    for start in range(0, len(values), VALUES_PER_PART):
        lock = select_lock(locks, simd.get_address(sums) + start)
        acquire_lock(lock)
        part = values[start : start + VALUES_PER_PART]
        magnitude = max(magnitude, add_rounded_values(part, exponent, sums[start:]))
        release_lock(lock)
    return magnitude


@kernel
def add_shared_product(
    batch: MicroBatch,
    layer_index: int,
    exponent: int,
    sums: NDArray[np.float64],
    locks: NDArray[np.uint8],
) -> float:
    magnitude, tile_count = 0.0, count_tiles(batch.sample_count)
    for start in range(0, count_panel_rows(get_layer(batch, layer_index)), PANEL_ROWS_PER_PART):
        lock = select_lock(locks, simd.get_address(sums) + start)
        acquire_lock(lock)
        part = (layer_index, start, start + PANEL_ROWS_PER_PART, exponent, simd.get_address(sums))
        magnitude = max(magnitude, add_weight_gradients(batch, tile_count, *part, tile_count < 0))
        release_lock(lock)
    return magnitude


def add_shared_gradient(
    locks: NDArray[np.uint8], gradient: DenseGradient, exponent: int, sums: NDArray[np.float64]
) -> float:
    """Do as `add_rounded_gradient`."""
    if isinstance(gradient, WeightGradient):
        return add_shared_product(gradient.batch, gradient.layer_index, exponent, sums, locks)
    return add_shared_values(gradient, exponent, sums, locks)


def load_shared_value_kernel() -> None:
    load_kernel(add_shared_values, np.empty(0, np.float32), 0, np.empty(0), NO_LOCKS)


def load_shared_sum_kernels(job: Job) -> None:
    load_shared_value_kernel()
    if job.model.is_compiled:
        load_kernel(add_shared_product, MicroBatch(0, 0, 0, 0, 0), 0, 0, np.empty(0), NO_LOCKS)
    elif job.model.factory is None:  # For `deferred_products`.
        load_kernel(add_weight_gradients, MicroBatch(0, 0, 0, 0, 0), *[0] * 6, False)
