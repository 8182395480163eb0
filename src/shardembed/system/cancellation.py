"""Waits that end when a generation is aborted."""

import contextlib
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from typing import TypeVar

from shardembed.errors import AbortedError

Result = TypeVar("Result")


class Cancellation:
    """Shared by the threads of one generation.

    A thread that is blocked on a disk or a peer is abandoned rather than joined. It cannot affect
    the next generation, because it accesses rows only inside `access_rows`.

    Until it is canceled, no method takes a shared lock, whose holder could wait for the GIL. Each
    side instead writes its own state, in one atomic operation, before it reads that of the other.
    """

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._error: BaseException | None = None
        self.canceled = threading.Event()
        self._accessors: set[object] = set()
        # Each waiter has its own lock, so that `notify` wakes only those that can continue.
        self._waiters: dict[threading.Lock, Callable[[], object]] = {}

    def cancel(self, error: BaseException | None = None) -> None:
        """Make every current and later wait raise the first `error`."""
        with self._condition:
            self._error = self._error or error or AbortedError("the generation has ended")
            self.canceled.set()
        self.notify()

    def raise_if_canceled(self) -> None:
        if self._error:
            raise self._error

    def notify(self) -> None:
        """Wake the callers of `wait_until` whose predicates have become true."""
        for waiter, predicate in self._waiters.copy().items():
            if (self._error or predicate()) and self._waiters.pop(waiter, None):
                waiter.release()

    def wait_until(self, predicate: Callable[[], object], timeout: float | None = None) -> None:
        """Return once `predicate` has been true.

        It also runs in the threads that call `notify`, concurrently and even after this returns.
        """
        if not (self._error or predicate()):
            waiter = threading.Lock()
            waiter.acquire()
            self._waiters[waiter] = predicate
            try:
                if not (self._error or predicate()):
                    waiter.acquire(timeout=-1 if timeout is None else timeout)
            finally:
                self._waiters.pop(waiter, None)
        self.raise_if_canceled()

    def get_result(self, future: Future[Result]) -> Result:
        if not future.done():
            future.add_done_callback(lambda _: self.notify())
        self.wait_until(future.done)
        return future.result()

    @contextlib.contextmanager
    def access_rows(self) -> Iterator[None]:
        self._accessors.add(accessor := object())
        try:
            self.raise_if_canceled()
            yield
        finally:
            self._accessors.remove(accessor)
            if self._error:
                with self._condition:
                    self._condition.notify_all()

    def fence_accessors(self) -> None:
        """Cancel, and return when no thread accesses rows or will do so."""
        self.cancel()
        with self._condition:
            self._condition.wait_for(lambda: not self._accessors)
