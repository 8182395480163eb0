"""Fills a cold kernel cache on all cores. See journal/design/kernel-compilation.md."""

import contextlib
import multiprocessing
import os
from collections.abc import Callable, Sequence

from shardembed.jit.cache_locks import KernelUnavailableError, acquire_lock, policy
from shardembed.system.linux import exit_with_parent, get_core_count

# More processes would only wait for the slowest kernel, and each takes about 200 MB.
MAX_PROCESS_COUNT = 12

Loader = Callable[[], object]


def load_cached_kernels(loader: Loader) -> bool:
    """Run `loader` until it needs a kernel that is not cached. Return whether it finished."""
    policy.may_compile = False
    try:
        loader()
    except KernelUnavailableError:
        return False
    finally:
        policy.may_compile = True
    return True


def run_compiler(loaders: Sequence[Loader], core: int, parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    if acquire_lock(f"core {core}"):  # Local hosts may share their cores.
        policy.may_wait = False
        for loader in loaders:
            # Another process continues this loader, or the parent will meet and report the error.
            with contextlib.suppress(Exception):
                loader()


def compile_in_parallel(loaders: Sequence[Loader]) -> None:
    """Run `loaders` in one fork per core. Each skips the kernels that another is compiling."""
    cores = sorted(os.sched_getaffinity(0))[: min(get_core_count(), MAX_PROCESS_COUNT)]
    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_compiler, args=(loaders, core, os.getpid())) for core in cores
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
