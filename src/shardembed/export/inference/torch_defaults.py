"""Gives a model the default dtype and device of training, in a process that has changed them."""

import contextlib
import threading
from collections.abc import Iterator

import torch


class DefaultDtypeOverride:
    """Keeps float32 while any thread is inside: PyTorch has one default dtype for all threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._caller_count = 0
        self._process_dtype: torch.dtype | None = None

    def __enter__(self) -> None:
        with self._lock:
            self._caller_count += 1
            if (dtype := torch.get_default_dtype()) != torch.float32:
                self._process_dtype = dtype
                torch.set_default_dtype(torch.float32)

    def __exit__(self, *exception: object) -> None:
        with self._lock:
            self._caller_count -= 1
            if self._process_dtype and not self._caller_count:
                torch.set_default_dtype(self._process_dtype)
                self._process_dtype = None


# Stored in `torch`, because the serving exports of a process have their own copies of this module.
DTYPE_OVERRIDE = vars(torch).setdefault("shardembed_dtype_override", DefaultDtypeOverride())


@contextlib.contextmanager
def override_dtype_and_device() -> Iterator[None]:
    with DTYPE_OVERRIDE, torch.device("cpu"):
        yield


def use_training_defaults() -> contextlib.AbstractContextManager[None]:
    """A device context would slow down every operator, so it is used only if it is needed."""
    # `set_default_device` adds a function mode. Creating a tensor would take 1% of a small request.
    is_cpu = not torch._C._len_torch_function_stack() and torch._C._get_default_device() == "cpu"
    return DTYPE_OVERRIDE if is_cpu else override_dtype_and_device()
