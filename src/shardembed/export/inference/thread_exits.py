"""Keeps a fork apart from the exit of each thread that has used a model.

MKL frees a thread's buffers under a spin lock, after `Thread.join` has returned. A child that is
forked meanwhile spins forever in its next matrix product.
"""

import collections
import ctypes
import functools
import os
import threading
import time
import weakref
from collections.abc import Callable

OMP_PAUSE_SOFT = 1
# A thread can outlive its Python state, as one that calls Python from native code does.
EXIT_TIMEOUT_SECONDS = 2.0
POLL_INTERVAL_SECONDS = 0.0002

# The deadline and the native ID of the latest threads whose Python state has ended.
exiting_threads = collections.deque[tuple[float, int]](maxlen=1024)
exit_lock = threading.RLock()


class ExitMarker:
    """Python deletes it in its thread, as the last step before the native cleanup."""


class ThreadState(threading.local):
    marker: ExitMarker | None = None


thread_state = ThreadState()


def find_openmp_pause() -> Callable[[], object] | None:
    """Return the function of OpenMP 5 that ends and joins the team of the calling thread."""
    pause_openmp = getattr(ctypes.CDLL(None), "omp_pause_resource_all", None)
    return pause_openmp and functools.partial(pause_openmp, OMP_PAUSE_SOFT)


def track_thread_exit() -> None:
    """The main thread outlives its greenlets, each of which has its own `thread_state`."""
    if thread_state.marker is None and threading.get_native_id() != os.getpid():
        thread_state.marker = ExitMarker()
        weakref.finalize(thread_state.marker, record_exit, threading.get_native_id()).atexit = False


def record_exit(native_id: int) -> None:
    if native_id == threading.get_native_id():  # A child deletes the markers of all other threads.
        with exit_lock:
            if pause_openmp := find_openmp_pause():  # The team would exit after this thread.
                pause_openmp()
            exiting_threads.append((time.monotonic() + EXIT_TIMEOUT_SECONDS, native_id))


def wait_for_exits() -> None:
    """Run this after waiting for the calls of models, which may join a thread."""
    exit_lock.acquire()
    while exiting_threads:
        deadline, native_id = exiting_threads.popleft()
        if native_id == threading.get_native_id():
            continue
        while time.monotonic() < deadline and os.path.exists(f"/proc/self/task/{native_id}"):
            time.sleep(POLL_INTERVAL_SECONDS)


os.register_at_fork(
    before=wait_for_exits, after_in_parent=exit_lock.release, after_in_child=exit_lock.release
)
