"""Limits the concurrent reads from other hosts, and the threads that wait for them."""

import threading
import time
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from shardembed.transport.handlers import ThreadPool
from shardembed.transport.rpc import MAX_IDLE_CONNECTIONS_PER_ADDRESS

Result = TypeVar("Result")

# Each further thread delays every other one of the agent when it needs the GIL.
MAX_THREAD_COUNT = 32


class ReadQueue:
    """Runs reads in their order. Thread-safe.

    A host gets no more of them at once than it keeps connections for, so a silent one blocks few
    threads, and no read needs a handshake.
    """

    def __init__(self) -> None:
        self._pool = ThreadPool("commit-read", MAX_THREAD_COUNT)
        self._lock = threading.Lock()
        # By address: the reads that wait for it, the number of those that the pool has, and the
        # start times of the running ones, the oldest first.
        self._waiting: defaultdict[str, deque[tuple[Callable, Future]]] = defaultdict(deque)
        self._submitted_counts: defaultdict[str, int] = defaultdict(int)
        self._start_times: defaultdict[str, list[float]] = defaultdict(list)

    def submit_read(self, address: str, function: Callable[[], Result]) -> Future[Result]:
        """The read can be canceled until it starts."""
        future: Future[Result] = Future()
        with self._lock:
            if self._submitted_counts[address] == MAX_IDLE_CONNECTIONS_PER_ADDRESS:
                self._waiting[address].append((function, future))
                return future
            self._submitted_counts[address] += 1
        self._pool.submit_call(self._run_read, address, function, future)
        return future

    def get_busy_seconds(self, address: str) -> float:
        """Return the age of the oldest running read from `address`, or 0."""
        start_times = self._start_times[address][:1]
        return time.monotonic() - start_times[0] if start_times else 0.0

    def _run_read(self, address: str, function: Callable[[], Any], future: Future[Any]) -> None:
        if future.set_running_or_notify_cancel():
            self._start_times[address].append(start_time := time.monotonic())
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)
            self._start_times[address].remove(start_time)
        with self._lock:
            if not self._waiting[address]:
                self._submitted_counts[address] -= 1
                return
            read = self._waiting[address].popleft()
        self._pool.submit_call(self._run_read, address, *read)
