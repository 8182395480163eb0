"""Times the row kernels and the job's dense model on all workers of a host at once."""

from __future__ import annotations

import contextlib
import itertools
import math
import statistics
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.optimizers import resolve_table_optimizer
from shardembed.config.tables import TableLayout, build_embedding_layout
from shardembed.engine.kernels.state import TASK_PROGRESS_BYTES
from shardembed.errors import InvalidJobError
from shardembed.exchange.sums.lists import HEADER_BITS, SumList
from shardembed.exchange.sums.messages import Encoding, encode_sums, locate_vectors
from shardembed.exchange.sums.outputs import write_sums
from shardembed.exchange.sums.updates import update_rows
from shardembed.jit.atomics import LOCK_BYTES
from shardembed.numerics import optimizers
from shardembed.numerics.codec import FLOAT32_HEADER
from shardembed.numerics.dense_sums import DenseSums
from shardembed.planner.cluster import NARROW_WIDTH, REFERENCE_WIDTH, KernelTimes, RowTimes
from shardembed.storage.pre_image_kernels import PRE_IMAGE_LOG
from shardembed.system.addresses import ArenaOffset
from shardembed.system.arena import Arena, Scope
from shardembed.system.locks import initialize_locks
from shardembed.system.prefaulted_block import PrefaultedBlock
from shardembed.training.dense.micro_batches import GradientSums, WorkerContext, compute_gradients
from shardembed.workers.pool import WorkerPool

# Each exceeds a processor's cache. As in a step, most rows and buffers then come from main memory.
TABLE_BYTES = 2**26 + 2**25
BUFFER_BYTES = 2**26
VECTOR_COUNT = 2**11
BAG_LENGTH = 8
WEIGHT_BIT_COUNT = 26
INTERPRETER_OPERATION_COUNT = 5000
BENCHMARK_SECONDS = 0.25
ABORT_POLL_SECONDS = 0.02

# Returns the times of one repetition.
Benchmark = Callable[[], list[float]]


class BenchmarkMemory(NamedTuple):
    """Arrays in the arena."""

    table: NDArray[np.float32]  # All workers share it.
    buffers: NDArray[np.float32]  # [worker, buffer, value]. Each takes a message or its vectors.


def time_call(function: Callable[..., object], *arguments: Any) -> float:
    start_time = time.perf_counter()
    function(*arguments)
    return time.perf_counter() - start_time


def build_sums(sources: NDArray[np.int64], bag_length: int, width: int) -> SumList:
    starts = np.arange(0, len(sources) + 1, bag_length, dtype=np.int32)
    widths = np.full(len(starts) - 1, width, np.int16)
    return SumList(starts, sources, widths, width * np.arange(len(starts)))


def build_row_benchmark(
    context: WorkerContext, table: NDArray[np.float32], buffers: Iterator[int], layout: TableLayout
) -> Benchmark:
    """Time the fields of RowTimes on random rows with the width and the optimizer of `layout`."""
    arena, width, rng = context.arena, layout.width, np.random.default_rng()
    row_count = len(table) // (width + layout.get_state_width(width))
    weights = arena.get_offset(table)
    state = weights + 4 * width * row_count
    rule = optimizers.build_update_rule(layout, weights, state, width, row_count, 0)
    rules = np.array([rule], optimizers.UPDATE_RULE)  # With a step size of 0.
    rules["step_epsilon"] = 1
    rules["l1"] = rules["l2"] = 0  # FTRL would write negative values to the shared table.
    references = np.zeros(VECTOR_COUNT, np.int64)
    no_square_sums, log_header = np.empty(0, np.float32), np.zeros(1, PRE_IMAGE_LOG)
    progress = np.zeros(TASK_PROGRESS_BYTES // 8, np.int64)
    received = build_sums(~np.arange(VECTOR_COUNT), 1, width)

    def time_kernel(kernel: Callable[..., object], work: SumList, *rest: Any) -> float:
        task = (0, len(work.widths))
        seconds = time_call(kernel, arena.address, context.scratch, work, references, *task, *rest)
        return seconds / len(work.sources)

    def draw_rows(bag_length: int) -> SumList:
        offsets = weights + 4 * width * rng.integers(row_count, size=VECTOR_COUNT * bag_length)
        return build_sums(offsets << HEADER_BITS | FLOAT32_HEADER, bag_length, width)

    def encode_rows(message: int, is_packed: bool) -> float:
        work = (arena.address, context.scratch, draw_rows(1), references, 0, VECTOR_COUNT)
        output = (arena.address + message, VECTOR_COUNT * (2 + 4 * width))
        start_time = time.perf_counter()
        byte_count = encode_sums(*work, *output, Encoding(is_packed))
        seconds = (time.perf_counter() - start_time) / VECTOR_COUNT
        locate_vectors(
            arena.address, ArenaOffset(message), byte_count, received.widths, references, False
        )
        return seconds

    def time_kernels() -> list[float]:
        progress[0] = 0
        pre_images = (arena.get_offset(log_header), progress.ctypes.data)  # The log is disabled.
        updates = received._replace(targets=rng.integers(row_count, size=VECTOR_COUNT + 1))
        return [
            time_kernel(write_sums, draw_rows(BAG_LENGTH), arena.address + next(buffers), 0),
            encode_rows(next(buffers), is_packed=False),
            encode_rows(next(buffers), is_packed=True),
            time_kernel(write_sums, received, arena.address + next(buffers), 0),
            time_kernel(update_rows, updates, rules, np.ones(2), no_square_sums, *pre_images),
        ]

    return time_kernels


def run_interpreter_loop() -> None:
    values = {}
    for index in range(INTERPRETER_OPERATION_COUNT):
        values[index & 255] = abs(index)


def build_model_benchmark(context: WorkerContext, vector_rates: Sequence[float]) -> Benchmark:
    """Time a micro-batch with `vector_rates` vectors per feature and sample.

    The time is NaN if the model refuses it. The planner then uses its estimate.
    """
    # The agent imports this module, but not torch.
    from shardembed.models.checks.determinism import SYNTHETIC_VECTOR_SCALE, create_synthetic_input
    from shardembed.models.vectors import index_engine_vectors

    runner, rng = context.runner, np.random.default_rng(0)
    sample_count = min(runner.job.training.micro_batch_size, runner.job.training.batch_size)
    runner.bind_values(runner.get_initial_values())
    context.bound_dense_offset = -1
    rates = np.repeat(vector_rates, sample_count)
    offsets = np.append(0, (rates + rng.random(len(rates))).astype(int)).cumsum(dtype=np.int32)
    batch = create_synthetic_input(runner.spec, 1, key=0).batch
    labels, weights, dense = (values.repeat(sample_count, axis=0) for values in batch[:3])
    ids = np.zeros(offsets[-1], np.int64)
    batch = type(batch)(labels, weights, dense, offsets, ids, np.ones(len(ids), np.float32))
    value_count = index_engine_vectors(runner.spec, batch).value_starts[-1]
    inputs = np.resize(rng.normal(0, SYNTHETIC_VECTOR_SCALE, 4099).astype(np.float32), value_count)
    vectors = inputs.copy()
    output = GradientSums(
        DenseSums.create_zeros(runner.layout.constant_row_start, addend_count=1),
        initialize_locks(np.zeros((1, LOCK_BYTES), np.uint8)),
        np.zeros(1 + len(runner.layout.tensors), np.bool_),
        np.zeros(1),
        np.zeros(len(runner.layout.tensors), np.bool_),
    )

    def time_model() -> list[float]:
        vectors[:] = inputs
        arguments = (context, batch, vectors, 0, 0, output)
        try:
            return [time_call(compute_gradients, *arguments)]
        except InvalidJobError:  # The input may never have these lengths or values.
            runner.module.zero_grad()
            return [math.nan]
        finally:
            output.dense_sums.terms.fill(0)

    return time_model


def time_worker(
    context: WorkerContext,
    descriptors: list[int],
    memory: BenchmarkMemory,
    vector_rates: Sequence[float],
) -> list[float]:
    """Return the median of each time of KernelTimes, in the order of its fields."""
    job, arena = context.runner.job, context.arena
    optimizer = statistics.mode(resolve_table_optimizer(job, table) for table in job.tables)
    layout = replace(build_embedding_layout(job, job.tables[0]), optimizer=optimizer)
    buffers = itertools.cycle(
        [arena.get_offset(buffer) for buffer in memory.buffers[context.worker_index]]
    )
    # The benchmarks alternate, so that each evicts the others' data from the caches, as tasks do.
    benchmarks = [
        build_row_benchmark(context, memory.table, buffers, replace(layout, width=REFERENCE_WIDTH)),
        build_row_benchmark(context, memory.table, buffers, replace(layout, width=NARROW_WIDTH)),
        lambda: [time_call(run_interpreter_loop) / INTERPRETER_OPERATION_COUNT],
        build_model_benchmark(context, vector_rates),
    ]
    stop_time, results = time.perf_counter() + BENCHMARK_SECONDS, list[list[float]]()
    # The first repetition faults in pages.
    while len(results) < 2 or time.perf_counter() < stop_time:
        results.append([seconds for benchmark in benchmarks for seconds in benchmark()])
    return np.median(results[1:], axis=0).tolist()


def create_benchmark_memory(
    scope: Scope, prefaulted: PrefaultedBlock, worker_count: int, weight_quantization_step: float
) -> BenchmarkMemory:
    def create_array(*shape: int) -> NDArray[np.float32]:
        """New pages of a virtual machine took up to 1 s, four times the measurement."""
        offset = prefaulted.reserve_block(byte_count := 4 * math.prod(shape))
        scope.add_blocks([offset])
        scope.arena.populate_pages(offset, byte_count)
        return scope.arena.get_array(offset, np.float32, *shape)

    table = create_array(TABLE_BYTES // 4)
    # Non-negative, since a part of the table serves as optimizer state.
    values = np.random.default_rng(0).integers(2 ** (WEIGHT_BIT_COUNT - 1), size=VECTOR_COUNT)
    table.reshape(-1, VECTOR_COUNT)[:] = (values * weight_quantization_step).astype(np.float32)
    value_count = VECTOR_COUNT * (REFERENCE_WIDTH + 1)
    # A message must outlast the use of the next buffer.
    buffer_count = max(BUFFER_BYTES // (4 * value_count * worker_count), 2)
    return BenchmarkMemory(table, create_array(worker_count, buffer_count, value_count))


def measure_kernels(
    job: Job,
    pool: WorkerPool,
    vector_rates: Sequence[float],
    check_aborted: Callable[[], None] = lambda: None,
    prefaulted: PrefaultedBlock | None = None,
) -> KernelTimes:
    """Return the mean times of the idle workers of `pool`, after about 0.4 s.

    `check_aborted` may raise an error to end the measurement.
    """
    with Scope(pool.arena) as scope:
        weight_quantization_step = build_embedding_layout(
            job, job.tables[0]
        ).weight_quantization_step
        memory = create_benchmark_memory(
            scope,
            prefaulted or PrefaultedBlock(pool.arena),
            pool.worker_count,
            weight_quantization_step,
        )
        try:
            call = pool.start_call(time_worker, [], memory, vector_rates)
            while not call.is_finished:
                check_aborted()
                call.wait_for_descriptors([], ABORT_POLL_SECONDS)
        finally:
            pool.fence_workers()  # No worker may write to the freed blocks of `scope`.
    *row_times, operation_seconds, model_seconds = np.mean(call.results, axis=0).tolist()
    wide, narrow = (RowTimes(*times) for times in np.reshape(row_times, (2, -1)).tolist())
    return KernelTimes(
        wide, narrow, operation_seconds, None if math.isnan(model_seconds) else model_seconds
    )


def measure_new_workers(job: Job, worker_count: int, vector_rates: Sequence[float]) -> KernelTimes:
    """Call `measure_kernels` with workers that exist only for the measurement."""
    with contextlib.closing(WorkerPool(job, Arena(), worker_count, lambda _: None)) as pool:
        pool.describe_model()
        return measure_kernels(job, pool, vector_rates)
