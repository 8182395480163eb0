"""Makes a fork wait for the calls of other threads, whose locks nothing in the child releases.

Each thread has its own lock. A readers-writer lock made a small request 3% slower.
"""

import contextlib
import functools
import os
import sys
import threading
import weakref
from collections.abc import Callable
from typing import ParamSpec, TypeVar

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.call_lock, self.is_in_call = threading.Lock(), False
        self.is_forking = False
        self.held_locks = contextlib.ExitStack()
        with registry_lock:
            call_locks.add(self.call_lock)


call_locks, registry_lock = weakref.WeakSet[threading.Lock](), threading.Lock()
thread_state = ThreadState()
registered_module_count = 0


def delay_forks(function: Callable[Parameters, Result]) -> Callable[Parameters, Result]:
    """Calls of such functions may nest."""

    @functools.wraps(function)
    def call_function(*args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        if thread_state.is_in_call:
            return function(*args, **kwargs)
        if len(sys.modules) != registered_module_count:
            register_first_handler()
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


def register_first_handler() -> None:
    """Wait before the handlers of all imported modules, since the latest registered one runs first.

    Those of `logging` and `concurrent.futures` take locks that a running call may need.
    """
    global registered_module_count
    registered_module_count = len(sys.modules)
    os.register_at_fork(before=wait_for_calls)


def reset_locks() -> None:
    global call_locks, registry_lock
    thread_state.held_locks.close()
    call_locks, registry_lock = weakref.WeakSet([thread_state.call_lock]), threading.Lock()


os.register_at_fork(
    after_in_parent=lambda: thread_state.held_locks.close(), after_in_child=reset_locks
)
