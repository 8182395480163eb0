"""What an agent asks of its worker template, which is the parent of the workers."""

import signal
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.models.layout import ModelConstants


class ForkRequest(NamedTuple):
    """The worker's socket follows this request. The reply is its process ID."""

    worker_index: int


class ReapRequest(NamedTuple):
    """The reply is the exit status of a worker that has exited, or minus its signal's number."""

    pid: int


class CompareConstantsRequest(NamedTuple):
    """The reply is the result of `compare_commit_constants` for a new instance of the model."""

    constants: ModelConstants | None
    hashes: dict[str, str]


class CheckMasksRequest(NamedTuple):
    """The reply is None, or the error of `check_loaded_masks` for a warm start's dense table."""

    values: NDArray[np.float32]


class SelectExecutionRequest(NamedTuple):
    """The reply is the result of `select_execution`. It applies to the workers of later forks."""

    sample_count: int


def describe_exit_status(status: int | None) -> str:
    if status is None:
        return "ended, and the worker template exited or does not respond"
    if status >= 0:
        return f"exited with status {status}"
    return f"ended with signal {-status} ({signal.strsignal(-status)})"
