"""Decides whether a job trains in a compiled program, and provides that program."""

import contextlib
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import torch
import xxhash
from msgspec.structs import replace
from torch.utils._python_dispatch import TorchDispatchMode

from shardembed.config.job import ModelConfig
from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.jit.compilation import hash_inlined_sources
from shardembed.models.checks.determinism import (
    SyntheticInput,
    create_synthetic_input,
    hash_array,
)
from shardembed.models.checks.retained_values import hash_retained_values
from shardembed.models.compilation.cache import load_entry
from shardembed.models.compilation.causal_masks import find_causal_masks
from shardembed.models.compilation.compiler_process import create_entry
from shardembed.models.compilation.eager_pass import run_eager_pass
from shardembed.models.compilation.native_build import get_instruction_set
from shardembed.models.compilation.program_check import (
    EXAMPLE_KIND,
    check_program,
    create_input,
    hash_results,
    list_results,
)
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.tracing import UntraceableModelError, hash_tensor, trace_training
from shardembed.models.layout import DenseLayout
from shardembed.models.operator_log import list_tensors
from shardembed.models.products.gradients import check_precision
from shardembed.models.programs.execution import ProgramRunner
from shardembed.models.programs.inputs import ProgramInputs
from shardembed.models.programs.records import (
    TRACED_REMEDY,
    UncompilableModelError,
)
from shardembed.models.user_modules.user_code import report_model_errors
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from shardembed.system.forks import call_in_fork, start_fork

# "auto" compiles if one epoch has this many operations: about 20 core-seconds without compiling.
MIN_COMPILED_OPERATION_COUNT = 10**12
MIN_COMPILED_SAMPLE_COUNT = 4096
OPERATIONS_PER_WRITTEN_VALUE, OPERATIONS_PER_CALL = 16, 2**18
MAX_CALL_COUNT, CALLS_PER_RECURRENT_STEP = 10_000, 25
PRODUCT_NAMES = frozenset({"mm", "addmm", "bmm", "baddbmm"})


class OperationCounter(TorchDispatchMode):
    """Counts the arithmetic of products, the values that operators write, and their calls."""

    count = call_count = 0

    @classmethod
    def _should_skip_dynamo(cls) -> bool:
        return False  # Otherwise the first operator imports the compiler, which takes seconds.

    def __torch_dispatch__(
        self, function: Any, types: object, args: Sequence[Any] = (), kwargs: Any = None
    ) -> Any:
        result = function(*args, **(kwargs or {}))
        value_count = 0 if function.is_view else sum(x.numel() for x in list_tensors(result))
        depth = args[-1].shape[-2] if function.overloadpacket.__name__ in PRODUCT_NAMES else 0
        # The compiler has one group of operators for each step of a recurrent layer.
        is_recurrent = "rnn_layer" in function.name()
        self.call_count += len(args[0]) * CALLS_PER_RECURRENT_STEP if is_recurrent else 1
        self.count += value_count * (2 * depth + OPERATIONS_PER_WRITTEN_VALUE) + OPERATIONS_PER_CALL
        return result


def select_example(runner: DenseRunner, examples: list[SyntheticInput]) -> tuple[int, float, int]:
    """Return the index of the first that the code accepts, its operations per sample and calls."""
    for index, each in enumerate(examples):
        try:
            with contextlib.redirect_stdout(None), OperationCounter() as counter:
                runner.train_micro_batch(*each, 0, 0)
        except ModelAllocationError:
            raise
        except (InvalidJobError, SystemExit):
            continue
        return index, counter.count / each.batch.sample_count, counter.call_count
    raise UncompilableModelError("it rejects the fixed micro-batches of full size")


def hash_user_code(runner: DenseRunner, example: SyntheticInput) -> list[str]:
    """Cover the operators with all values that they read, and the conditions that select them."""
    try:
        with contextlib.redirect_stdout(None), report_model_errors("its code"):
            contents = run_eager_pass(runner, example).log.list_contents()
            return [*map(hash_tensor, contents), trace_training(runner, example).graph_hash]
    except UntraceableModelError:
        raise UncompilableModelError("a full micro-batch of it cannot be traced") from None
    except (ModelAllocationError, UncompilableModelError):
        raise
    except InvalidJobError as error:
        raise UncompilableModelError(str(error)) from None


def compute_key(runner: DenseRunner, layout: DenseLayout, example: SyntheticInput) -> str:
    """Hash all that determines the program. Call it in a fork."""
    job, spec, batch = runner.job, runner.spec, example.batch
    features = [
        (x.name, spec.table_names[x.table_index], x.embedding_dim, x.pooling, x.max_length)
        for x in spec.features
    ]
    parts = (
        replace(job.model, execution="auto", precision="float32"),
        (layout.tensors, layout.buffer_row_start, layout.code and layout.code.sources),
        layout.constant_row_start,
        hash_user_code(runner, example) if runner.uses_user_code else (),
        [(index, hash_array(mask.numpy())) for index, mask in find_causal_masks(runner).items()],
        (features, spec.sequence_groups, spec.label_names, batch.dense.shape),
        (hash_array(batch.offsets), batch.request_keys is None),  # The compiler's size hints.
        (str(torch.__version__), torch.version.git_version, get_instruction_set(), sys.version),
        hash_inlined_sources(Path(__file__)),
    )
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(parts, order="sorted"))


def load_program(runner: DenseRunner, example: SyntheticInput, key: str) -> str:
    entry = load_entry(key, lambda: call_in_fork(create_entry, runner, example))
    if entry.program is None:
        raise UncompilableModelError(entry.refusal)
    arguments = (entry.program, runner.layout, example.batch.sample_count)
    program = ProgramRunner(*arguments, "float32")
    fingerprint = call_in_fork(check_program, runner, program, example)
    if (precision := runner.job.model.precision) != "float32":
        # Its rounding switches ReLUs, so no tolerance would suit a comparison with the code.
        runner.program = program = ProgramRunner(*arguments, precision)
        fingerprint += hash_results(call_in_fork(list_results, runner, example))
    # Loads its kernels once for all workers.
    ProgramInputs(
        PooledVectors(runner.spec, *example, example.vectors, ReusableBuffer())
    ).get_padded()
    runner.program = program
    return fingerprint


def may_select_program(model: ModelConfig, sample_count: int) -> bool:
    """Return whether `select_execution` runs the model, in forks of this process."""
    is_small = selects_automatically(model) and sample_count < MIN_COMPILED_SAMPLE_COUNT
    return model.may_compile and not is_small


def selects_automatically(model: ModelConfig) -> bool:
    return model.execution == "auto" and model.precision == "float32"


def check_cleared_caches(runner: DenseRunner, layout: DenseLayout) -> None:
    """A program would keep the initial values of a cache that `train()` clears after a load."""
    if runner.job.warm_start and runner.has_mode_hooks and runner.job.model.execution == "auto":
        hashes = call_in_fork(hash_retained_values, runner, True)
        if names := hashes.keys() - layout.retained_hashes.keys():
            raise UncompilableModelError(f"it caches a result of {min(names)!r} between passes")


def select_execution(runner: DenseRunner, layout: DenseLayout, sample_count: int) -> str:
    """Give `runner` a program if the job uses one. Return a hash of its results, or else "".

    `runner` has passed the model checks and has its initial values. `sample_count` is an epoch's.
    """
    model = runner.job.model
    is_auto = selects_automatically(model)
    check_precision(model.precision)
    if not may_select_program(model, sample_count):
        return ""
    try:
        examples = [create_input(runner, EXAMPLE_KIND)]
        examples.append(create_synthetic_input(runner.spec, examples[0].batch.sample_count, key=0))
        with start_fork(compute_key, runner, layout, examples[0]) as wait_for_key:
            index, operation_count, call_count = call_in_fork(select_example, runner, examples)
            if is_auto and operation_count * sample_count < MIN_COMPILED_OPERATION_COUNT:
                return ""
            if is_auto and call_count > MAX_CALL_COUNT:
                raise UncompilableModelError(f"its {call_count:,} operators would take minutes")
            key = (
                call_in_fork(compute_key, runner, layout, examples[1]) if index else wait_for_key()
            )
        check_cleared_caches(runner, layout)
        return load_program(runner, examples[index], key)
    except UncompilableModelError as error:
        if is_auto:
            print(f"The model is not compiled, because {error}.", file=sys.stderr)
            return ""
        raise InvalidJobError(f"The model cannot be compiled: {error}. {TRACED_REMEDY}") from None
    except EOFError:
        raise InvalidJobError(
            f"The process that compiles the model died. {TRACED_REMEDY}"
        ) from None
