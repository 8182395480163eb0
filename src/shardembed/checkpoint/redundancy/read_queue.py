"""Limits the concurrent reads from other hosts, and the threads that wait for them."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, NamedTuple, TypeVar

from shardembed.transport.rpc import MAX_IDLE_CONNECTIONS_PER_ADDRESS

Result = TypeVar("Result")

# Each further thread delays every other one of the agent when it needs the GIL.
MAX_THREAD_COUNT = 32


class QueuedRead(NamedTuple):
    address: str
    function: Callable[[], Any]
    future: Future[Any]


class ReadQueue:
    """Runs reads in their order. Thread-safe.

    A host gets no more of them at once than it keeps connections for, so a silent one blocks few
    threads, and no read needs a handshake.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._reads: list[QueuedRead] = []
        # By address, of its running reads, the oldest first.
        self._start_times: defaultdict[str, list[float]] = defaultdict(list)
        self._thread_count = 0

    def submit_read(self, address: str, function: Callable[[], Result]) -> Future[Result]:
        """The read can be canceled until it starts."""
        future: Future[Result] = Future()
        with self._lock:
            self._reads.append(QueuedRead(address, function, future))
            started = self._take_read() if self._thread_count < MAX_THREAD_COUNT else None
            self._thread_count += started is not None
        if started:
            threading.Thread(
                target=self._run_reads, args=(started,), name="commit-read", daemon=True
            ).start()
        return future

    def get_busy_seconds(self, address: str) -> float:
        """Return the age of the oldest running read from `address`, or 0."""
        start_times = self._start_times[address][:1]
        return time.monotonic() - start_times[0] if start_times else 0.0

    def _take_read(self) -> tuple[QueuedRead, float] | None:
        """Mark the first read that may start as running. Return it with its start time."""
        for read in list(self._reads):
            if (
                len(start_times := self._start_times[read.address])
                < MAX_IDLE_CONNECTIONS_PER_ADDRESS
            ):
                self._reads.remove(read)
                if read.future.set_running_or_notify_cancel():
                    start_times.append(time.monotonic())
                    return read, start_times[-1]
        return None

    def _run_reads(self, started: tuple[QueuedRead, float] | None) -> None:
        while started:
            (address, function, future), start_time = started
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)
            with self._lock:
                self._start_times[address].remove(start_time)
                started = self._take_read()
                self._thread_count -= started is None
