"""The resources that the coroutines of one host's step pipeline share."""

import asyncio
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from shardembed.exchange.links import wrap_future
from shardembed.workers.pool import WorkerPool
from shardembed.workers.scheduler import TaskScheduler
from shardembed.workers.trace import Tracer

Result = TypeVar("Result")

MAX_INLINE_BYTES = 2**21


class Runtime:
    """Runs coroutines, helper threads and worker tasks. The first failure ends them all."""

    def __init__(self, pool: WorkerPool, executor: ThreadPoolExecutor, tracer: Tracer) -> None:
        self.loop = asyncio.get_running_loop()
        self.tracer, self.worker_count = tracer, pool.worker_count
        self.scheduler = TaskScheduler(pool, tracer, self.fail)
        self.waiting_for = "the first step"
        self.finished_count = 0
        self._executor = executor
        self._has_ended = False
        self._failure: asyncio.Future[Exception] = self.loop.create_future()
        self._coroutines: set[asyncio.Task[Any]] = set()

    async def run(self, main: Coroutine[Any, Any, Result]) -> Result:
        """Return the result of `main`, or raise the first failure."""
        task = self.start_coroutine(main)
        try:
            outcomes: list[asyncio.Future[Any]] = [task, self._failure]
            await asyncio.wait(outcomes, return_when=asyncio.FIRST_COMPLETED)
            if self._failure.done():
                raise self._failure.result()
            return task.result()
        finally:
            self._has_ended = True
            self.scheduler.close()

    def fail(self, error: Exception) -> None:
        if not self._failure.done():
            self._failure.set_result(error)

    def start_coroutine(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        task = self.loop.create_task(coroutine)
        if self._has_ended:  # From a callback of a canceled task. The loop is about to close.
            task.cancel()
        self._coroutines.add(task)
        task.add_done_callback(self._finish_coroutine)
        return task

    def run_in_thread(
        self, function: Callable[..., Result], *arguments: Any
    ) -> asyncio.Future[Result]:
        """Run a blocking call, or a kernel that releases the GIL, beside the event loop."""

        def call() -> Result:
            with self.tracer.measure_span("threads", function.__name__):
                return function(*arguments)

        return wrap_future(self._executor.submit(call))

    async def run_kernel(
        self, byte_count: int, function: Callable[..., Result], *arguments: Any
    ) -> Result:
        """Run a kernel over `byte_count` bytes, in a thread only if that is worth the hand-off."""
        if byte_count <= MAX_INLINE_BYTES:
            return function(*arguments)
        return await self.run_in_thread(function, *arguments)

    def _finish_coroutine(self, task: asyncio.Task[Any]) -> None:
        self._coroutines.discard(task)
        self.finished_count += 1
        if not task.cancelled() and isinstance(error := task.exception(), Exception):
            self.fail(error)
