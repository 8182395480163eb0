"""Environment variables of a process that runs the dense model. Does not import torch."""

import os
import sys

from shardembed.config.job import Job
from shardembed.errors import InvalidJobError

SINGLE_THREAD_VARIABLES = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
}

# glibc would return each large tensor to the kernel, and every micro-batch would fault it in again.
ALLOCATOR_VARIABLES = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(2**30)}
# With small pages, each row of a large weight gradient misses the TLB.
HUGE_PAGE_TUNABLE = "glibc.malloc.hugetlb=1"

# Models run on the CPU. A CUDA or ROCm runtime that model code initializes does not survive a fork.
DEVICE_VARIABLES = {"CUDA_VISIBLE_DEVICES": ""}

PORTABLE_ARITHMETIC_VARIABLES = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "MKL_CBWR": "COMPATIBLE",
}
WORKER_VARIABLE_NAMES = frozenset(
    SINGLE_THREAD_VARIABLES | ALLOCATOR_VARIABLES | DEVICE_VARIABLES | PORTABLE_ARITHMETIC_VARIABLES
) | {"PYTHONHASHSEED", "GLIBC_TUNABLES"}


def get_arithmetic_environment(job: Job) -> dict[str, str]:
    """Return the variables that change the model's bits. Set them before torch is imported."""
    return dict(PORTABLE_ARITHMETIC_VARIABLES) if job.training.portable_arithmetic else {}


def get_worker_environment(job: Job) -> dict[str, str]:
    """Return the variables to add to the environment of a worker process before it starts."""
    variables = SINGLE_THREAD_VARIABLES | ALLOCATOR_VARIABLES | DEVICE_VARIABLES
    if job.model.factory or job.model.loss:  # Its code may iterate over a set of strings.
        variables["PYTHONHASHSEED"] = "0"
    if not job.model.has_own_kernels:  # A later setting of the user overrides ours.
        variables["GLIBC_TUNABLES"] = f"{HUGE_PAGE_TUNABLE}:{os.environ.get('GLIBC_TUNABLES', '')}"
    return variables | get_arithmetic_environment(job)


def apply_arithmetic_environment(job: Job) -> None:
    """Make this process compute the same bits as a worker, before it imports torch."""
    variables = get_arithmetic_environment(job)
    if "torch" in sys.modules and not variables.items() <= os.environ.items():
        assignments = " ".join(f"{name}={value}" for name, value in variables.items())
        raise InvalidJobError(
            "training.portable_arithmetic cannot take effect, because this process has already "
            f"imported torch; start it with {assignments}"
        )
    os.environ.update(variables)
