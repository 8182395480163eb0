"""Keeps the user's code on one thread.

More threads change the bits of a result. They also start an OpenMP pool, for whose threads a forked
worker waits forever.
"""

import contextlib
import threading
from collections.abc import Iterator

import torch

set_thread_count = torch.set_num_threads


class ThreadState(threading.local):
    is_limited = False


thread_state = ThreadState()


def set_thread_count_unless_limited(nthreads: int) -> None:
    if not thread_state.is_limited:
        set_thread_count(nthreads)


@contextlib.contextmanager
def limit_thread_count() -> Iterator[None]:
    """Use one thread, and make `torch.set_num_threads` do nothing in the calling thread."""
    if torch.get_num_threads() != 1:
        set_thread_count(1)
    torch.set_num_threads = set_thread_count_unless_limited
    was_limited, thread_state.is_limited = thread_state.is_limited, True
    try:
        yield
    finally:
        thread_state.is_limited = was_limited
        if torch.get_num_threads() != 1:  # The code held a reference to the original function.
            set_thread_count(1)
