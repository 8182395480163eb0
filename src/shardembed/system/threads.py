"""Background calls, parallel maps and the priority of threads."""

import contextlib
import os
import threading
from collections import deque
from collections.abc import Callable, Generator, Iterable, Sequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

from shardembed.system.cancellation import Cancellation
from shardembed.system.linux import get_core_count

Item = TypeVar("Item")
Result = TypeVar("Result")

# More threads than this do not read, copy or hash faster.
MAX_LAZY_THREAD_COUNT = 8
# A NumPy call for this many elements outlasts a handoff of the GIL, and reuses its temporaries.
BLOCK_ELEMENT_COUNT = 2**19


def set_niceness(niceness: int) -> None:
    """Set the nice value of the calling thread, if the process is allowed to."""
    with contextlib.suppress(PermissionError):
        os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), niceness)


def start_thread(name: str, function: Callable[..., Result], *arguments: object) -> Future[Result]:
    """Call `function` in a daemon thread, which does not delay the exit of the process."""
    future: Future[Result] = Future()
    future.set_running_or_notify_cancel()

    def run_function() -> None:
        try:
            future.set_result(function(*arguments))
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run_function, name=name, daemon=True).start()
    return future


def map_in_threads(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    thread_count: int,
    cancellation: Cancellation | None = None,
) -> list[Result]:
    """Return the results in the order of `items`, or raise the first error in that order.

    After an error, the running calls are joined, or abandoned if there is a `cancellation`.
    """
    items = list(items)
    if len(items) <= 1 and cancellation is None:
        return [function(item) for item in items]
    executor = ThreadPoolExecutor(thread_count)
    try:
        futures = [executor.submit(function, item) for item in items]
        return [
            cancellation.get_result(future) if cancellation else future.result()
            for future in futures
        ]
    finally:
        executor.shutdown(wait=cancellation is None, cancel_futures=True)


def map_blocks(function: Callable[[slice], Result], count: int) -> list[Result]:
    """Call `function` on all cores for the slices that cover `range(count)`, and wait for all."""
    starts = range(0, count, BLOCK_ELEMENT_COUNT)
    blocks = [slice(start, min(start + BLOCK_ELEMENT_COUNT, count)) for start in starts]
    return map_in_threads(function, blocks, get_core_count())


def visit_in_threads(
    function: Callable[[Item], object],
    items: Sequence[Item],
    thread_count: int,
    cancellation: Cancellation,
) -> None:
    """Call `function` for many short `items`, which begin in order. An error cancels all work.

    Unlike `map_in_threads`, it takes no lock and wakes no thread for an item.
    """
    remaining_items = iter(items)

    def visit_items(_: int) -> None:
        try:
            for item in remaining_items:
                cancellation.raise_if_canceled()
                function(item)
        except BaseException as error:
            cancellation.cancel(error)
            raise

    map_in_threads(visit_items, range(min(thread_count, len(items))), thread_count, cancellation)


def map_bounded(
    executor: Executor, function: Callable[[Item], Result], items: Iterable[Item], max_pending: int
) -> Generator[Result, None, None]:
    """Like `executor.map`, which before Python 3.14 consumes all of `items` at once."""
    pending: deque[Future[Result]] = deque()
    try:
        for item in items:
            pending.append(executor.submit(function, item))
            if len(pending) >= max_pending:
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        for future in pending:
            future.cancel()


def map_ahead(
    function: Callable[[Item], Result], items: Iterable[Item], pending_count: int
) -> Generator[Result, None, None]:
    """Like `map`, while threads compute the next `pending_count` results.

    Closing the generator abandons the running calls, which may be waiting for a silent host.
    """
    if not pending_count:
        yield from map(function, items)
        return
    executor = ThreadPoolExecutor(pending_count)
    try:
        yield from map_bounded(executor, function, items, pending_count + 1)
    finally:
        executor.shutdown(wait=False)


def map_lazily(
    function: Callable[[Item], Result], items: Iterable[Item]
) -> Generator[Result, None, None]:
    """Like `map_in_threads`, for items or results that do not fit in memory together."""
    thread_count = min(MAX_LAZY_THREAD_COUNT, get_core_count())
    with ThreadPoolExecutor(thread_count) as executor:
        yield from map_bounded(executor, function, items, 2 * thread_count)
