"""Makes a fork wait for the calls of other threads, whose locks nothing in the child releases."""

import contextlib
import os
import threading
from collections.abc import Iterator

from shardembed.export.inference.shared_lock import SharedLock


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.is_in_call = False
        self.held_locks = contextlib.ExitStack()


class ForkBarrier:
    def __init__(self) -> None:
        self._lock, self._thread_state = SharedLock(), ThreadState()
        os.register_at_fork(
            before=self._wait_for_calls,
            after_in_parent=lambda: self._thread_state.held_locks.close(),
            after_in_child=self._reset_lock,
        )

    @contextlib.contextmanager
    def delay_forks(self) -> Iterator[None]:
        """Calls may nest."""
        if (state := self._thread_state).is_in_call:
            yield
            return
        with self._lock.acquire_shared():
            state.is_in_call = True
            try:
                yield
            finally:
                state.is_in_call = False

    def _wait_for_calls(self) -> None:
        """A fork in a model's own code must not wait: other calls may be waiting for that one."""
        if not (state := self._thread_state).is_in_call:
            state.held_locks.enter_context(self._lock.acquire_exclusive())

    def _reset_lock(self) -> None:
        self._thread_state.held_locks.close()
        self._lock = SharedLock()


delay_forks = ForkBarrier().delay_forks
