"""Runs the compiler so that its result depends on the job, and on nothing of this process.

`"auto"` traces a model that does not compile, which gives other bits. A failure of the process must
therefore never pass for one of the model, and never reach the cache.
"""

import contextlib
import importlib.util
import os
import sys
import traceback
from typing import Any, NamedTuple

import torch

from shardembed.errors import ALLOCATION_ERROR_TEXTS, InvalidJobError, ShardembedError
from shardembed.models.checks.determinism import SyntheticInput
from shardembed.models.compilation.native_build import check_host
from shardembed.models.execution.runner import DenseRunner
from shardembed.models.programs.records import (
    TRACED_REMEDY,
    CacheEntry,
    Program,
    SubgraphUse,
    UncompilableModelError,
)
from shardembed.models.user_modules.thread_limit import limit_thread_count
from shardembed.system.forks import call_in_fork

TESTED_RELEASE = "2.13."
VARIABLE_PREFIXES = ("TORCHINDUCTOR_", "TORCHDYNAMO_", "TORCH_COMPILE_", "INDUCTOR_", "AOT_")
CONFIG_MODULE_NAMES = (
    "torch._inductor.config",
    "torch._dynamo.config",
    "torch._functorch.config",
    "torch.fx.experimental._config",
)
MAX_STACK_DEPTH = 2000  # Inductor's own limit, which also counts the frames of the caller.
# PyTorch raises these for code that has no symbolic form.
MODEL_ERROR_NAMES = (
    "GuardOnDataDependentSymNode",
    "PendingUnbackedSymbolNotFound",
    "DataDependentOutputException",
    "DynamicOutputShapeException",
    "UnsupportedOperatorException",
    "UnsupportedFakeTensorException",
)
HOST_ERROR_TEXTS = ("MemoryError", "EOFError", "[Errno", "CxxCompiler", *ALLOCATION_ERROR_TEXTS)


class Attempt(NamedTuple):
    program: Program | None
    refusal: str = ""
    # The type of an exception that does not show whether the model or this process has caused it.
    unexplained_error: str = ""


def reset_compiler_settings() -> None:
    """PyTorch reads its variables at the import, which may have preceded the fork."""
    for name in [each for each in os.environ if each.startswith(VARIABLE_PREFIXES)]:
        del os.environ[name]
    for name in filter(sys.modules.__contains__, CONFIG_MODULE_NAMES):
        module: Any = sys.modules[name]
        sys.modules[name] = defaults = importlib.util.module_from_spec(module.__spec__)
        module.__spec__.loader.exec_module(defaults)
        sys.modules[name] = module
        module._config.update(defaults._config)
    sys.setrecursionlimit(len(list(traceback.walk_stack(None))) + MAX_STACK_DEPTH)


def describe_error(error: Exception) -> str:
    return f"{type(error).__name__}: {error}".strip().splitlines()[0][:300]


def build_host_error(text: str) -> InvalidJobError:
    return InvalidJobError(f"Compiling the model on this host raised {text}. {TRACED_REMEDY}")


def describe_failure(error: Exception) -> Attempt:
    if isinstance(error, UncompilableModelError):
        return Attempt(None, str(error))
    if isinstance(error, ShardembedError) and error.__cause__ is None:
        raise error
    text = f"{type(error).__name__}: {error}"
    if isinstance(error, OSError) or any(each in text for each in HOST_ERROR_TEXTS):
        raise build_host_error(describe_error(error)) from None
    refusal = f"PyTorch's compiler raises {describe_error(error)}"
    is_explained = any(name in text for name in MODEL_ERROR_NAMES)
    return Attempt(None, refusal, "" if is_explained else type(error).__name__)


def attempt_compilation(runner: DenseRunner, example: SyntheticInput, use: SubgraphUse) -> Attempt:
    from shardembed.models.compilation.code_generation import generate_program

    try:
        return Attempt(generate_program(runner, example, use))
    except Exception as error:
        return describe_failure(error)


def check_compiler() -> None:
    """Raise InvalidJobError if this process cannot generate code for a trivial function."""
    from shardembed.models.compilation.code_generation import generate_trivial_source

    try:
        generate_trivial_source()
    except Exception as error:
        raise build_compiler_error(error) from None


def build_compiler_error(error: Exception) -> InvalidJobError:
    lacks_interface = isinstance(error, ImportError | AttributeError | TypeError)
    if lacks_interface and not torch.__version__.startswith(TESTED_RELEASE):
        return UncompilableModelError(f"PyTorch {torch.__version__} raises {describe_error(error)}")
    return build_host_error(describe_error(error))


def confirm_attempt(runner: DenseRunner, example: SyntheticInput, use: SubgraphUse) -> Attempt:
    """An unexplained error is the model's if it repeats, and if a trivial function compiles."""
    first = call_in_fork(attempt_compilation, runner, example, use)
    if not first.unexplained_error:
        return first
    call_in_fork(check_compiler)
    second = call_in_fork(attempt_compilation, runner, example, use)
    if second.unexplained_error not in ("", first.unexplained_error):
        raise build_host_error(f"{first.unexplained_error}, and then {second.unexplained_error}")
    return second


def create_entry(runner: DenseRunner, example: SyntheticInput) -> CacheEntry:
    """A model whose subgraphs do not compile gets a program without them. Call it in a fork."""
    check_host()
    try:  # The import takes seconds, and uses interfaces that another PyTorch release may lack.
        reset_compiler_settings()
        from shardembed.models.compilation.code_generation import list_subgraph_uses
    except Exception as error:
        raise build_compiler_error(error) from None
    is_cacheable = True
    with contextlib.redirect_stdout(None), limit_thread_count():
        for use in list_subgraph_uses(runner.spec):
            attempt = confirm_attempt(runner, example, use)
            is_cacheable &= not attempt.unexplained_error
            if attempt.program:
                break
    return CacheEntry(attempt.program, attempt.refusal, is_cacheable)
