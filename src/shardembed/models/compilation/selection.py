"""Decides whether a job trains in a compiled program, and provides that program."""

import contextlib
import math
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import torch
import xxhash
from msgspec.structs import replace
from numpy.typing import NDArray
from torch.utils._python_dispatch import TorchDispatchMode

from shardembed.config.job import ModelConfig
from shardembed.errors import InvalidJobError, ModelAllocationError
from shardembed.jit.compilation import hash_inlined_sources
from shardembed.models.checks.determinism import (
    SyntheticInput,
    create_synthetic_input,
    draw_synthetic_input,
    draw_values,
    hash_array,
)
from shardembed.models.checks.synthetic_lengths import apply_length_pattern
from shardembed.models.compilation.cache import load_entry
from shardembed.models.compilation.causal_masks import find_causal_masks
from shardembed.models.compilation.native_build import (
    check_host,
    get_instruction_set,
    raise_host_failure,
)
from shardembed.models.compiled import compute_gradient_values
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.graphs.recorder import list_tensors
from shardembed.models.graphs.scoring_paths import VECTOR_SCALE, bind_perturbed_values
from shardembed.models.graphs.tracing import UntraceableModelError, trace_training
from shardembed.models.layout import DenseLayout
from shardembed.models.products.gradients import check_precision
from shardembed.models.programs.execution import ProgramRunner
from shardembed.models.programs.inputs import ProgramInputs
from shardembed.models.programs.records import (
    TRACED_REMEDY,
    CacheEntry,
    UncompilableModelError,
)
from shardembed.models.user_modules.thread_limit import limit_thread_count
from shardembed.models.vectors import PooledVectors, ReusableBuffer
from shardembed.system.forks import call_in_fork, start_fork

# "auto" compiles if one epoch has this many operations: about 20 core-seconds without compiling.
MIN_COMPILED_OPERATION_COUNT = 10**12
MIN_COMPILED_SAMPLE_COUNT = 4096
OPERATIONS_PER_WRITTEN_VALUE, OPERATIONS_PER_CALL = 16, 2**18
MAX_CALL_COUNT, CALLS_PER_RECURRENT_STEP = 10_000, 25
EXAMPLE_SEQUENCE_LENGTH, EXAMPLE_BAG_LENGTH = 32, 2
# Of a gradient's norm. It admits a ReLU that rounding switches, or the code's own bfloat16.
TOLERANCE, BFLOAT16_TOLERANCE = 0.02, 0.2
PRODUCT_NAMES = frozenset({"mm", "addmm", "bmm", "baddbmm"})


def create_example(runner: DenseRunner) -> SyntheticInput:
    spec, training = runner.spec, runner.job.training
    shape = (len(spec.features), min(training.micro_batch_size, training.batch_size))
    limits = np.where(spec.columns.is_sequence, EXAMPLE_SEQUENCE_LENGTH, EXAMPLE_BAG_LENGTH)
    lengths = draw_values(math.prod(shape), 0).reshape(shape) * (limits[:, None] + 1)
    lengths[:, 0] = limits
    batch, vectors = draw_synthetic_input(
        spec, apply_length_pattern(spec, lengths), 0, VECTOR_SCALE
    )
    weights = draw_values(batch.sample_count, 5) + np.float32(0.5)
    keys = np.arange(batch.sample_count) // 2 if runner.job.data.request_column else None
    return SyntheticInput(batch._replace(sample_weights=weights, request_keys=keys), vectors)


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


def compute_key(runner: DenseRunner, layout: DenseLayout, example: SyntheticInput) -> str:
    """Hash all that determines the program. Call it in a fork."""
    job, spec = runner.job, runner.spec
    features = [(x.name, x.embedding_dim, x.pooling, x.max_length) for x in spec.features]
    try:
        graph_hash = trace_training(runner, example).graph_hash if runner.uses_user_code else ""
    except UntraceableModelError:
        raise UncompilableModelError("a full micro-batch of it cannot be traced") from None
    parts = (
        replace(job.model, execution="auto", precision="float32"),
        (layout.tensors, layout.buffer_row_start, layout.code and layout.code.sources),
        graph_hash,
        [(index, hash_array(mask.numpy())) for index, mask in find_causal_masks(runner).items()],
        spec.sequence_groups,
        (features, spec.label_names, spec.length_pattern, example.batch.dense.shape),
        (str(torch.__version__), torch.version.git_version, get_instruction_set(), sys.version),
        hash_inlined_sources(Path(__file__)),
    )
    return xxhash.xxh3_128_hexdigest(msgspec.json.encode(parts, order="sorted"))


def create_entry(runner: DenseRunner, example: SyntheticInput) -> CacheEntry:
    """A failure of this host raises an error: it must not select other bits. Call it in a fork."""
    check_host()
    try:  # The import takes seconds, and uses interfaces that another PyTorch release may lack.
        from shardembed.models.compilation.code_generation import generate_program

        with contextlib.redirect_stdout(None), limit_thread_count():
            return CacheEntry(generate_program(runner, example))
    except UncompilableModelError as error:
        return CacheEntry(None, str(error))
    except Exception as error:
        raise_host_failure(error)
        text = f"{type(error).__name__}: {error}"
        return CacheEntry(None, f"PyTorch's compiler raises {text.strip().splitlines()[0][:300]}")


def list_results(runner: DenseRunner, example: SyntheticInput) -> dict[str, NDArray]:
    result = runner.train_micro_batch(*example, 0, 0)
    pairs = zip(runner.layout.tensors, result.dense_gradients, strict=False)
    return {
        "the loss": np.array([result.loss_sum]),
        "the gradient of the embeddings": result.vector_gradients.copy(),
        **{f"the update of {x.name!r}": compute_gradient_values(each).copy() for x, each in pairs},
    }


def check_program(runner: DenseRunner, program: ProgramRunner, example: SyntheticInput) -> str:
    """Compare it with eager execution, and return a hash of its results. Call it in a fork."""
    for bind_values in (bind_perturbed_values, lambda x: x.bind_values(x.get_initial_values())):
        bind_values(runner)
        runner.program = None
        runner.module.zero_grad()
        try:
            expected = list_results(runner, example)
        except ModelAllocationError:
            raise
        except (InvalidJobError, SystemExit):  # The model rejects these weights.
            continue
        runner.program = program
        results = list_results(runner, example)
        if program.has_accepted_input:
            break
    else:
        raise UncompilableModelError("the program rejects the micro-batch that it was compiled for")
    norms = {
        name: np.linalg.norm(np.nan_to_num(each, posinf=0, neginf=0))
        for name, each in expected.items()
    }
    largest = max(norm for name, norm in norms.items() if name != "the loss")
    tolerance = BFLOAT16_TOLERANCE if program.uses_bfloat16 else TOLERANCE
    for name, values in results.items():
        pair = [x if len(x) else np.float32(0) for x in (values, expected.get(name, values))]
        error = np.linalg.norm(np.where(np.isfinite(pair[1]), pair[0] - pair[1], 0))
        # A gradient that cancels, as of a bias before batch normalization, is rounding noise.
        if not error <= tolerance * (norms[name] + tolerance / 5 * largest):
            raise UncompilableModelError(f"{name} differs from that of eager execution")
    return hash_results(results)


def hash_results(results: dict[str, NDArray]) -> str:
    return xxhash.xxh3_64_hexdigest("".join(map(hash_array, results.values())).encode())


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
        examples = [create_example(runner)]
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
