"""Lets the workers of a pre-forking server use the models that their parent has loaded."""

import contextlib
import os
import threading
import weakref

import torch

from shardembed.export.inference.thread_exits import find_openmp_pause
from shardembed.export.serving.shared_lock import SharedLock


class ModelLocks:
    """A fork waits for all of them, since no thread of the child would release one."""

    def __init__(self) -> None:
        self.update_lock, self.request_lock = threading.Lock(), SharedLock()
        with registry_lock:
            registered_locks.add(self)


registered_locks = weakref.WeakSet[ModelLocks]()
registry_lock = threading.Lock()
held_locks = contextlib.ExitStack()


def acquire_model_locks() -> None:
    registry_lock.acquire()
    for locks in registered_locks:
        held_locks.enter_context(locks.update_lock)
        held_locks.enter_context(locks.request_lock.acquire_exclusive())


def release_model_locks() -> None:
    held_locks.close()
    registry_lock.release()


def restart_thread_pool() -> None:
    """PyTorch replaces its pool at the first use after a fork, and new threads race for it."""
    if registered_locks and (thread_count := torch.get_num_threads()) > 1:
        torch.set_num_threads(thread_count)


os.register_at_fork(
    before=acquire_model_locks,
    after_in_parent=release_model_locks,
    after_in_child=release_model_locks,
)
# A child would wait forever for the OpenMP threads of its parent. OpenMP 5 can end them, and starts
# new ones on demand. Some PyTorch wheels have an earlier OpenMP.
if pause_openmp := find_openmp_pause():
    os.register_at_fork(before=pause_openmp, after_in_child=restart_thread_pool)
else:
    os.register_at_fork(after_in_child=lambda: torch.set_num_threads(1))
