"""Measure the core time of a PyTorch model's micro-batches, without the exchange and the updates.

    python -m benchmarks.micro.ranker_passes JOB [--set SETTING=VALUE] [--calls]

One process does a worker's part of a step: both passes, and the exact sums of the dense gradients.
"""

import argparse
import collections
import ctypes
import itertools
import math
import os
import sys
import time
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.loader import load_job
from shardembed.data.listing import list_dataset
from shardembed.data.reader import iterate_batches
from shardembed.jit.addresses import allocate_aligned
from shardembed.models.products.blocks import PRODUCT
from shardembed.models.products.gradients import OperandStore
from shardembed.models.programs import execution
from shardembed.models.programs.kernel_library import get_addresses
from shardembed.models.programs.replay import MULTIPLY
from shardembed.models.user_modules.environment import get_worker_environment
from shardembed.numerics.dense_sums import DenseSums
from shardembed.reference.trainer import MicroBatch, ReferenceTrainer
from shardembed.training.dense.deferred_products import NO_VALUES, select_deferred_tensors
from shardembed.training.dense.merged_groups import MAX_MERGED_COUNT

MICRO_BATCH_COUNT, RANGE_VALUE_COUNT = 16, 2**18
seconds = collections.defaultdict[str, float](float)


def time_calls(name: str, function: Callable[..., Any]) -> Callable[..., Any]:
    def call_function(*args: Any, **kwargs: Any) -> Any:
        start_time = time.perf_counter()
        result = function(*args, **kwargs)
        duration = time.perf_counter() - start_time
        shapes = [list(each.shape) for each in args[:2] if hasattr(each, "stride")]
        seconds[" ".join(map(str, [name, *shapes]))] += duration
        return result

    return call_function


def time_tape(replay: Callable[..., int], names: dict[int, str]) -> Callable[..., int]:
    """Replay each call of a subgraph by itself."""

    def replay_calls(tape: NDArray[np.int64], bases: NDArray[np.int64]) -> int:
        start = 0
        while start < len(tape):
            (operation, count), name = tape[start], "transfer"
            if operation == MULTIPLY:
                (product,) = np.frombuffer(
                    ctypes.string_at(int(tape[start + 1, 1]), PRODUCT.itemsize), PRODUCT
                )
                name = (
                    "batched" if product["outer_count"] * product["inner_count"] > 1 else "tokens"
                )
                name = f"multiply {name}"
            calls, start = tape[start : start + 1 + count], start + 1 + count
            time_calls(f"  {names.get(operation, name)}", replay)(calls, bases)
        return 0

    return replay_calls


class Worker:
    def __init__(self, trainer: ReferenceTrainer) -> None:
        job, self._runner = trainer.job, trainer.runner
        batch = next(iter(iterate_batches(job, list_dataset(job, "train"), "train")))
        parts = trainer._iterate_micro_batches(batch, trainer._find_rows(batch))
        self._parts = [(x, y.copy()) for x, y in itertools.islice(parts, MICRO_BATCH_COUNT)]
        self.sample_count = sum(part.sample_count for part, _ in self._parts)
        layout = self._runner.layout
        self._deferred = select_deferred_tensors(job, layout)
        self._shapes = [layout.tensors[index].shape for index in self._deferred]
        self._store = OperandStore(self._shapes, job.training.micro_batch_size, job.model.precision)
        self._memory = allocate_aligned(len(self._parts) * self._store.micro_batch_bytes)
        self._sums, self._range_sums = (
            DenseSums.create_zeros(count, 2**10) for count in (layout.row_count, 2**16)
        )
        self._flags = np.zeros(1 + len(layout.tensors), np.bool_)

    def run_step(self) -> None:
        self._sums.clear_rows(0, len(self._sums.is_spilled))
        for start in range(0, len(self._parts), MAX_MERGED_COUNT):
            parts = [(x, y.copy()) for x, y in self._parts[start:][:MAX_MERGED_COUNT]]
            time_calls("micro-batches", self._train_micro_batches)(start, parts)
        for position, (*row_counts, column_count) in enumerate(self._shapes):
            row_count = math.prod(row_counts)
            height = max(192, RANGE_VALUE_COUNT // column_count // 48 * 48)
            for start in range(0, row_count, height):
                self._range_sums.clear_rows(0, height * column_count // 128 + 1)
                rows = range(start, min(start + height, row_count))
                time_calls("deferred products", self._store.add_rows)(
                    self._memory, position, rows, self._range_sums.get_accumulator(), 0
                )

    def _train_micro_batches(self, start: int, parts: list[MicroBatch]) -> None:
        slots = self._memory.reshape(len(self._parts), -1)
        for index, result in enumerate(self._runner.train_micro_batches(parts, 0, start)):
            for position, tensor_index in enumerate(self._deferred):
                arguments = (slots[start + index], position, result.dense_gradients[tensor_index])
                if time_calls("  stored operands", self._store.store_gradient)(*arguments):
                    result.dense_gradients[tensor_index] = NO_VALUES
            time_calls("  other gradients", self._runner.accumulate_gradients)(
                parts[index][0], result, self._sums, self._flags
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    parser.add_argument("--calls", action="store_true", help="time each call of the program")
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--steps", type=int, default=0, help="train first, as ReLUs then change")
    arguments = parser.parse_args()
    job = load_job(arguments.job, arguments.set)
    if "MALLOC_MMAP_MAX_" not in os.environ:
        os.execve(sys.executable, sys.orig_argv, os.environ | get_worker_environment(job))
    trainer = ReferenceTrainer(job, sample_count=10**9)
    batches = iterate_batches(job, list_dataset(job, "train"), "train")
    for batch in itertools.islice(batches, arguments.steps):
        trainer.run_step(batch)
    worker, rounds = Worker(trainer), []
    if arguments.calls and (program := trainer.runner.program):
        functions = program._globals
        kernels = {name: functions[name] for name in program._program.kernels}
        names = {address: name for name, address in get_addresses(kernels).items()}
        for name in [*kernels, "multiply"]:
            functions[name] = time_calls(f"  {name}", functions[name])

        vars(execution)["multiply_each"] = time_calls("  shared", vars(execution)["multiply_each"])
        for subgraph in program._subgraphs:
            subgraph.replay = time_tape(subgraph.replay, names)
    for _ in range(1 + arguments.rounds):
        seconds.clear()
        worker.run_step()
        total = sum(value for name, value in seconds.items() if name[0] != " ")
        rounds.append({"total": total} | seconds)
    print("Median and lowest microseconds per sample")
    for name in rounds[-1]:
        times = [each.get(name, 0) * 1e6 / worker.sample_count for each in rounds[1:]]
        label = name if len(name) < 70 else name[:60] + name[-8:]
        print(f"{np.median(times):7.1f} {min(times):7.1f} {label}")


if __name__ == "__main__":
    main()
