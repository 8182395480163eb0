"""Lets all workers of a host add their micro-batches' dense gradients to one accumulator.

The sums are exact, so their order does not matter. Each part of a tensor has a lock.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.jit import simd
from shardembed.jit.atomics import LOCK_BYTES, acquire_lock, release_lock
from shardembed.jit.compilation import inline_kernel, kernel, load_kernel
from shardembed.models.compiled import DenseGradient, WeightGradient, compute_gradient_values
from shardembed.models.kernels.network import MicroBatch, count_tiles, get_layer
from shardembed.models.kernels.weight_gradients import add_weight_gradients, count_panel_rows
from shardembed.models.products.gradients import load_product_kernels
from shardembed.numerics.dense_sums import Accumulator, DenseSums, add_dense_values
from shardembed.numerics.expansions import compute_max_term_count
from shardembed.system.arena import Scope

LOCK_COUNT = 251  # A prime, since parts begin at regular distances.
VALUES_PER_PART = 2**14
PANEL_ROWS_PER_PART = 256
NO_LOCKS = np.empty((0, LOCK_BYTES), np.uint8)


def create_shared_sums(scope: Scope, row_count: int, addend_count: int) -> DenseSums:
    """Do as `DenseSums.create_zeros` in the arena. Only term 0 is resident."""
    arena, shape = scope.arena, (row_count, DENSE_ROW_WIDTH)
    term_count, term_bytes = compute_max_term_count(addend_count), 8 * row_count * DENSE_ROW_WIDTH
    offset = arena.reserve(term_count * term_bytes)
    scope.add_blocks([offset])
    arena.populate_pages(offset, term_bytes)
    terms = arena.get_array(offset, np.float64, term_count, *shape)
    terms[0].fill(0)
    return DenseSums(
        terms, scope.create_zeros(np.uint8, *shape), scope.create_zeros(np.bool_, row_count)
    )


@inline_kernel
def select_lock(locks: NDArray[np.uint8], part: int) -> int:
    """Return the address of the lock of a number that identifies a part in all workers."""
    return simd.get_address(locks) + part % len(locks) * LOCK_BYTES


@kernel
def add_shared_values(
    values: NDArray[np.float32], sums: Accumulator, index: int, locks: NDArray[np.uint8]
) -> bool:
    is_finite = True
    for start in range(0, len(values), VALUES_PER_PART):
        lock = select_lock(locks, index + start)
        acquire_lock(lock)
        is_finite &= add_dense_values(values[start : start + VALUES_PER_PART], sums, index + start)
        release_lock(lock)
    return is_finite


@kernel
def add_shared_product(
    batch: MicroBatch, layer_index: int, sums: Accumulator, index: int, locks: NDArray[np.uint8]
) -> bool:
    is_finite, tile_count = True, count_tiles(batch.sample_count)
    for start in range(0, count_panel_rows(get_layer(batch, layer_index)), PANEL_ROWS_PER_PART):
        lock = select_lock(locks, index + start)
        acquire_lock(lock)
        part = (layer_index, start, start + PANEL_ROWS_PER_PART, sums, index)
        is_finite &= add_weight_gradients(batch, tile_count, *part, tile_count < 0)
        release_lock(lock)
    return is_finite


def add_shared_gradient(
    locks: NDArray[np.uint8], gradient: DenseGradient, sums: Accumulator, index: int
) -> bool:
    """Do as `add_dense_gradient`."""
    if isinstance(gradient, WeightGradient):
        return add_shared_product(gradient.batch, gradient.layer_index, sums, index, locks)
    return add_shared_values(compute_gradient_values(gradient), sums, index, locks)


def load_shared_sum_kernels(job: Job) -> None:
    batch, sums = MicroBatch(0, 0, 0, 0, 0), Accumulator(0, 0, 0, 0, 0)
    load_kernel(add_shared_values, np.empty(0, np.float32), sums, 0, NO_LOCKS)
    if job.model.has_own_kernels:
        load_kernel(add_shared_product, batch, 0, sums, 0, NO_LOCKS)
    else:
        load_product_kernels(job.model.precision)
