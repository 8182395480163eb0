"""Makes a fork wait for the calls of other threads, whose locks nothing in the child releases.

Each thread has its own lock. A readers-writer lock made a small request 3% slower.
"""

import contextlib
import functools
import os
import threading
import weakref
from collections.abc import Callable
from typing import Any, ParamSpec, TypeVar

from shardembed.export.inference.thread_exits import track_thread_exit

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

NATIVE_REGISTER_AT_FORK = os.register_at_fork


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.call_lock, self.is_in_call = threading.Lock(), False
        self.is_forking = False
        track_thread_exit()
        self.held_locks = contextlib.ExitStack()
        with registry_lock:
            call_locks.add(self.call_lock)


call_locks, registry_lock = weakref.WeakSet[threading.Lock](), threading.Lock()
thread_state = ThreadState()


def delay_forks(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Calls of such functions may nest."""

    @functools.wraps(function)
    def call_function(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        if thread_state.is_in_call:
            return function(*args, **kwargs)
        # Locks are unfair, so a loop of calls would starve a fork, which holds `registry_lock`.
        if registry_lock.locked():
            with registry_lock:
                pass
        with thread_state.call_lock:
            thread_state.is_in_call = True
            try:
                return function(*args, **kwargs)
            finally:
                thread_state.is_in_call = False

    return call_function


def wait_for_calls() -> None:
    """A fork in a model's own code must not wait: other calls may be waiting for that one."""
    if not (thread_state.is_in_call or thread_state.is_forking):
        thread_state.is_forking = True
        thread_state.held_locks.callback(setattr, thread_state, "is_forking", False)
        thread_state.held_locks.enter_context(registry_lock)
        for lock in list(call_locks):
            thread_state.held_locks.enter_context(lock)


def register_later_handlers(**handlers: Any) -> None:
    """Replaces `os.register_at_fork`, whose latest handler runs first, to wait before that one.

    Those of `logging` and `concurrent.futures` take locks that a running call may need, and that
    call itself may import them.
    """
    if callable(handler := handlers.get("before")):

        def run_after_calls() -> None:
            wait_for_calls()
            handler()

        handlers["before"] = run_after_calls
    NATIVE_REGISTER_AT_FORK(**handlers)


def reset_locks() -> None:
    global call_locks, registry_lock
    thread_state.held_locks.close()
    call_locks, registry_lock = weakref.WeakSet([thread_state.call_lock]), threading.Lock()


os.register_at_fork(
    before=wait_for_calls,
    after_in_parent=lambda: thread_state.held_locks.close(),
    after_in_child=reset_locks,
)
os.register_at_fork = register_later_handlers
