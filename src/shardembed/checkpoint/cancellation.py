"""Waits that end when a generation is aborted."""

import contextlib
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import TypeVar

from shardembed.errors import AbortedError

Item = TypeVar("Item")
Result = TypeVar("Result")


class Cancellation:
    """Shared by the threads of one generation.

    A thread that is blocked on a disk or a peer is abandoned rather than joined. It cannot affect
    the next generation, because it accesses rows only inside `access_rows`.
    """

    def __init__(self) -> None:
        self._condition = threading.Condition()
        self._error: BaseException | None = None
        self._accessor_count = 0
        # Each waiter has its own lock, so that `notify` wakes only those that can continue.
        self._waiters: dict[threading.Lock, Callable[[], object]] = {}

    def cancel(self, error: BaseException | None = None) -> None:
        """Make every current and later wait raise the first `error`."""
        with self._condition:
            self._error = self._error or error or AbortedError("the commit or restore was aborted")
            self.notify()

    def check(self) -> None:
        if self._error:
            raise self._error

    def notify(self) -> None:
        """Wake the callers of `wait_until` whose predicates have become true."""
        with self._condition:
            for waiter, predicate in list(self._waiters.items()):
                if self._error or predicate():
                    del self._waiters[waiter]
                    waiter.release()

    def wait_until(self, predicate: Callable[[], object], timeout: float | None = None) -> None:
        """Return once `predicate` has been true. It also runs in the threads that call `notify`."""
        waiter = threading.Lock()
        with self._condition:
            if not (self._error or predicate()):
                waiter.acquire()
                self._waiters[waiter] = predicate
        if not waiter.acquire(timeout=-1 if timeout is None else timeout):
            with self._condition:
                self._waiters.pop(waiter, None)
        self.check()

    def get_result(self, future: Future[Result]) -> Result:
        if not future.done():
            future.add_done_callback(lambda _: self.notify())
        self.wait_until(future.done)
        return future.result()

    def map_in_threads(
        self, function: Callable[[Item], Result], items: Iterable[Item], thread_count: int
    ) -> list[Result]:
        executor = ThreadPoolExecutor(thread_count, "checkpoint")
        try:
            futures = [executor.submit(function, item) for item in items]
            return [self.get_result(future) for future in futures]
        finally:
            executor.shutdown(wait=False, cancel_futures=True)

    @contextlib.contextmanager
    def access_rows(self) -> Iterator[None]:
        with self._condition:
            self.check()
            self._accessor_count += 1
        try:
            yield
        finally:
            with self._condition:
                self._accessor_count -= 1
                if self._error:
                    self._condition.notify_all()

    def fence(self) -> None:
        """Cancel, and return when no thread accesses rows or will do so."""
        self.cancel()
        with self._condition:
            self._condition.wait_for(lambda: self._accessor_count == 0)


def start_thread(function: Callable[[], Result], name: str) -> Future[Result]:
    """Run `function` in a daemon thread."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def run() -> None:
        try:
            future.set_result(function())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, name=name, daemon=True).start()
    return future
