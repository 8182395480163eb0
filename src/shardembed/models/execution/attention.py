"""Makes PyTorch's attention layers compute in evaluation mode what they compute in training."""

import contextlib
import threading
from collections.abc import Iterator

import torch

state_lock = threading.Lock()
# The setting that each active call found. It is global, so the last call restores the first one.
previous_settings: list[bool] = []


@contextlib.contextmanager
def disable_attention_fast_path() -> Iterator[None]:
    """The fast path writes zeros to padded positions, and reads a float mask as a boolean one."""
    with state_lock:
        previous_settings.append(torch.backends.mha.get_fastpath_enabled())
        torch.backends.mha.set_fastpath_enabled(False)
    try:
        yield
    finally:
        with state_lock:
            torch.backends.mha.set_fastpath_enabled(previous_settings.pop())
