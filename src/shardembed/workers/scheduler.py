"""Queues tasks for a host's workers in order of priority, from the event loop."""

import asyncio
import heapq
import pickle
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from shardembed.errors import WorkerError
from shardembed.system.arena import Scope
from shardembed.workers import task_queue
from shardembed.workers.pool import WorkerPool
from shardembed.workers.task_protocol import (
    MAX_RESULT_BYTES,
    RESULT_HEADER,
    SLOT_COUNT,
    TASK_TIMES,
    WAKE_MESSAGE,
    serialize_value,
)
from shardembed.workers.trace import Tracer


@dataclass
class TaskBatch:
    name: str
    queue_time: float
    times: memoryview  # TASK_TIMES of each task.
    results: list[Any]
    future: asyncio.Future[list[Any]]


class TaskScheduler:
    """Use it inside a running event loop, and close it before the loop ends."""

    def __init__(
        self, pool: WorkerPool, tracer: Tracer, on_failure: Callable[[Exception], None]
    ) -> None:
        assert pool.task_socket is not None, "the pool's workers have not started"
        self._pool, self._socket, self._tracer = pool, pool.task_socket, tracer
        self._on_failure = on_failure
        self._loop = asyncio.get_running_loop()
        self._free_slots = list(range(SLOT_COUNT))
        self._batches: dict[int, TaskBatch] = {}
        self._task_count = 0
        self.busy_seconds = 0.0
        self._descriptors = [self._socket.fileno(), *pool.worker_descriptors.values()]
        self._loop.add_reader(self._socket.fileno(), self._receive_results)
        for pid, descriptor in pool.worker_descriptors.items():
            self._loop.add_reader(descriptor, self._fail, f"worker process {pid} exited")

    def run_tasks(
        self, function: Callable[..., Any], count: int, priority: int, scope: Scope, *arguments: Any
    ) -> asyncio.Future[list[Any]]:
        """Call `function(context, index, *arguments)` for each index below `count`.

        Tasks with a lower `priority` value start first. The future has the results that are not
        None, in no particular order.
        """
        future, pool, arena = self._loop.create_future(), self._pool, self._pool.arena
        if count == 0:
            future.set_result([])
        if count == 0 or not self._descriptors:
            return future
        call = serialize_value(arena, (function, arguments))
        byte_count = len(call) + count * TASK_TIMES.size
        start = arena.allocate(byte_count)
        scope.adopt([start])
        stop = start + len(call)
        arena.memory[start:stop] = call
        times = arena.memory[stop : start + byte_count]
        slot = heapq.heappop(self._free_slots)
        self._batches[slot] = TaskBatch(function.__name__, time.monotonic(), times, [], future)
        self._task_count += count
        pool.batch_count += 1
        pool.running_batch_count += 1
        task_queue.add_batch(pool.task_slots[slot], pool.batch_count, priority, count, start, stop)
        try:
            for _ in range(min(count, pool.worker_count)):
                self._socket.send(WAKE_MESSAGE, socket.MSG_DONTWAIT)
        except BlockingIOError:  # The workers have unread wake-up messages.
            pass
        except ConnectionError:
            self._fail("all worker processes exited")
        return future

    def count_finished_tasks(self) -> int:
        """Any thread may call this."""
        return self._task_count - int(self._pool.task_slots[:, task_queue.UNFINISHED_COUNT].sum())

    def get_oldest_batch_seconds(self) -> float:
        """Any thread may call this."""
        batches, now = list(self._batches.values()), time.monotonic()
        return now - min((batch.queue_time for batch in batches), default=now)

    def close(self) -> None:
        """Cancel the tasks that have not started."""
        self._pool.task_slots[:, task_queue.CLAIM] = 0
        while self._descriptors:
            self._loop.remove_reader(self._descriptors.pop())

    def _fail(self, message: str) -> None:
        self.close()
        self._on_failure(WorkerError(message))

    def _receive_results(self) -> None:
        try:
            message = self._socket.recv(MAX_RESULT_BYTES, socket.MSG_DONTWAIT)
        except ConnectionError:
            message = b""
        if not message:
            self._fail("all worker processes exited")
            return
        [slot] = RESULT_HEADER.unpack_from(message)
        if len(message) == RESULT_HEADER.size:
            self._finish_batch(slot)
        elif isinstance(result := pickle.loads(message[RESULT_HEADER.size :]), Exception):
            self.close()
            self._on_failure(result)
        else:
            self._batches[slot].results.append(result)

    def _finish_batch(self, slot: int) -> None:
        batch = self._batches.pop(slot)
        heapq.heappush(self._free_slots, slot)
        self._pool.running_batch_count -= 1
        for start_time, seconds in TASK_TIMES.iter_unpack(batch.times):
            self.busy_seconds += seconds
            self._tracer.add_span("workers", batch.name, seconds, start_time)
        if not batch.future.done():
            batch.future.set_result(batch.results)
