"""Ordered parallel mapping in bounded memory."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from typing import TypeVar

from shardembed.system.linux import get_core_count

Item = TypeVar("Item")
Result = TypeVar("Result")

# More threads than this do not read, copy or hash faster.
MAX_THREAD_COUNT = 8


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


def map_in_threads(function: Callable[[Item], Result], items: Iterable[Item]) -> Iterator[Result]:
    thread_count = min(MAX_THREAD_COUNT, get_core_count())
    with ThreadPoolExecutor(thread_count) as executor:
        yield from map_bounded(executor, function, items, 2 * thread_count)
