"""The methods of a server, and the threads in which those that may block run."""

import asyncio
import inspect
import logging
import queue
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from typing import Any, NamedTuple, TypeVar

from shardembed.errors import PeerError, ShardembedError
from shardembed.transport.calls import Envelope, encode_error
from shardembed.transport.frames import Buffer

# Per method, so that a method whose handlers hang delays no other.
MAX_THREAD_COUNT = 4
# A bulk call keeps its thread while it is on the link.
MAX_BULK_THREAD_COUNT = 128
IDLE_THREAD_SECONDS = 5.0

Result = TypeVar("Result")
Reply = tuple[bytes, Buffer]
Handler = Callable[[bytes, memoryview], Reply | Awaitable[Reply]]

logger = logging.getLogger(__name__)


class ThreadPool:
    """Unlike those of a ThreadPoolExecutor, its threads end when idle and never delay an exit."""

    def __init__(self, name: str, max_thread_count: int = MAX_THREAD_COUNT) -> None:
        self._name, self._max_thread_count = name, max_thread_count
        self._calls: queue.SimpleQueue[tuple[Future, Callable, tuple]] = queue.SimpleQueue()
        self._lock = threading.Lock()
        self._thread_count = self.unfinished_count = 0

    async def run_function(self, function: Callable[..., Result], *arguments: object) -> Result:
        return await asyncio.wrap_future(self.submit_call(function, *arguments))

    def submit_call(self, function: Callable[..., Result], *arguments: object) -> Future[Result]:
        future: Future[Result] = Future()
        future.set_running_or_notify_cancel()
        with self._lock:
            if self._thread_count < min(self.unfinished_count + 1, self._max_thread_count):
                threading.Thread(target=self._run_calls, name=self._name, daemon=True).start()
                self._thread_count += 1
            self.unfinished_count += 1
        self._calls.put((future, function, arguments))
        return future

    def _run_calls(self) -> None:
        while True:
            try:
                self._run_call(*self._calls.get(timeout=IDLE_THREAD_SECONDS))
            except queue.Empty:
                with self._lock:
                    if self._thread_count > self.unfinished_count:
                        self._thread_count -= 1
                        return

    def _run_call(self, future: Future, function: Callable, arguments: tuple) -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)
        with self._lock:
            self.unfinished_count -= 1


class Method(NamedTuple):
    handler: Any
    pool: ThreadPool | None  # None for a coroutine function.
    is_bulk: bool


class MethodTable:
    def __init__(self, address: str) -> None:
        self.address = address
        self._methods: dict[str, Method] = {}

    def register_method(self, name: str, handler: Handler, is_bulk: bool = False) -> None:
        """`handler(header, payload)` runs concurrently and may keep `payload`.

        A coroutine function runs in the event loop and must not block. Others run in threads.
        """
        pool = ThreadPool(name, MAX_BULK_THREAD_COUNT if is_bulk else MAX_THREAD_COUNT)
        is_async = inspect.iscoroutinefunction(handler)
        self._methods[name] = Method(handler, None if is_async else pool, is_bulk)

    def get_bulk_pool(self, name: str) -> ThreadPool | None:
        method = self._methods.get(name)
        return method.pool if method and method.is_bulk else None

    async def run_handler(
        self, request: Envelope, payload: memoryview, may_block: bool = False
    ) -> tuple[Envelope, Buffer]:
        """Return the reply, or the handler's error in its envelope."""
        try:
            if (method := self._methods.get(request.method)) is None:
                raise PeerError(f"{self.address} has no method {request.method}")
            if method.pool is None:
                reply = await method.handler(request.header, payload)
            elif may_block:
                reply = method.handler(request.header, payload)
            else:
                reply = await method.pool.run_function(method.handler, request.header, payload)
            return Envelope(header=reply[0]), reply[1]
        except ShardembedError as error:
            return Envelope(error=encode_error(error)), b""
        except Exception as error:
            logger.exception("the handler of %s failed", request.method)
            failure = PeerError(f"the handler of {request.method} on {self.address}: {error!r}")
            return Envelope(error=encode_error(failure)), b""
