"""Dispatches tasks to a host's workers in order of priority, from the event loop."""

import asyncio
import heapq
import itertools
import pickle
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from shardembed.errors import WorkerError
from shardembed.exchange.trace import Tracer
from shardembed.storage.arena import Scope
from shardembed.training.pool import WorkerPool
from shardembed.training.task_protocol import (
    MAX_RESULT_BYTES,
    RESULT_HEADER,
    TASK_MESSAGE,
    serialize_call,
)

# Tasks queued beyond one per worker hide the dispatch latency, but cannot be overtaken.
MAX_QUEUED_TASK_COUNT = 32


@dataclass
class TaskBatch:
    name: str
    call_range: tuple[int, int]
    results: list[Any]
    unfinished_count: int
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
        self._capacity = pool.worker_count + min(pool.worker_count, MAX_QUEUED_TASK_COUNT)
        self._batch_ids = itertools.count()
        self._batches: dict[int, TaskBatch] = {}
        self._queue: list[tuple[int, int, int]] = []
        self.dispatch_times: dict[tuple[int, int], float] = {}
        self.finished_count = 0
        self.busy_seconds = 0.0
        self._descriptors = [self._socket.fileno(), *pool.worker_descriptors.values()]
        self._loop.add_reader(self._socket.fileno(), self._receive_results)
        for pid, descriptor in pool.worker_descriptors.items():
            self._loop.add_reader(descriptor, self._fail, f"worker process {pid} exited")

    def run_tasks(
        self, function: Callable[..., Any], count: int, priority: int, scope: Scope, *arguments: Any
    ) -> asyncio.Future[list[Any]]:
        """Call `function(context, index, *arguments)` for each index below `count`.

        Tasks with a lower `priority` value start first. The future has their results in order.
        """
        future = self._loop.create_future()
        if count == 0:
            future.set_result([])
            return future
        arena = self._pool.arena
        call = serialize_call(arena, (function, arguments))
        start = arena.allocate(len(call))
        scope.adopt([start])
        arena.memory[start : start + len(call)] = call
        batch_id = next(self._batch_ids)
        call_range = (start, start + len(call))
        self._batches[batch_id] = TaskBatch(
            function.__name__, call_range, [None] * count, count, future
        )
        for index in range(count):
            heapq.heappush(self._queue, (priority, batch_id, index))
        self._dispatch_tasks()
        return future

    def close(self) -> None:
        self._queue.clear()
        while self._descriptors:
            self._loop.remove_reader(self._descriptors.pop())

    def _fail(self, message: str) -> None:
        self.close()
        self._on_failure(WorkerError(message))

    def _dispatch_tasks(self) -> None:
        while self._queue and self._pool.running_task_count < self._capacity:
            _, batch_id, index = heapq.heappop(self._queue)
            self._pool.running_task_count += 1
            self.dispatch_times[batch_id, index] = time.monotonic()
            try:
                self._socket.send(
                    TASK_MESSAGE.pack(batch_id, index, *self._batches[batch_id].call_range)
                )
            except ConnectionError:
                self._fail("all worker processes exited")

    def _receive_results(self) -> None:
        try:
            while message := self._socket.recv(MAX_RESULT_BYTES, socket.MSG_DONTWAIT):
                self._finish_task(message)
        except BlockingIOError:
            return
        except ConnectionError:
            pass
        self._fail("all worker processes exited")

    def _finish_task(self, message: bytes) -> None:
        batch_id, index, seconds = RESULT_HEADER.unpack_from(message)
        self._pool.running_task_count -= 1
        self._dispatch_tasks()
        del self.dispatch_times[batch_id, index]
        self.finished_count += 1
        self.busy_seconds += seconds
        batch = self._batches[batch_id]
        self._tracer.add_span("workers", batch.name, seconds)
        result = batch.results[index] = pickle.loads(message[RESULT_HEADER.size :])
        batch.unfinished_count -= 1
        if isinstance(result, Exception):
            self._on_failure(result)
        elif batch.unfinished_count == 0:
            del self._batches[batch_id]
            if not batch.future.done():
                batch.future.set_result(batch.results)
