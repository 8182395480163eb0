"""A readers-writer lock, which the standard library lacks."""

import contextlib
import threading
from collections.abc import Iterator


class SharedLock:
    """A waiting writer blocks new readers, so a steady load cannot starve it."""

    def __init__(self) -> None:
        self._entry_lock = threading.Lock()
        self._condition = threading.Condition()
        self._reader_count = 0

    @contextlib.contextmanager
    def acquire_shared(self) -> Iterator[None]:
        with self._entry_lock, self._condition:
            self._reader_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._reader_count -= 1
                self._condition.notify_all()

    @contextlib.contextmanager
    def acquire_exclusive(self) -> Iterator[None]:
        with self._entry_lock:
            with self._condition:
                self._condition.wait_for(lambda: not self._reader_count)
            yield
