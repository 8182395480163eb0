"""The one thread of a process that waits for all idle connections and all control calls."""

import asyncio
import os
import sys
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

Result = TypeVar("Result")

SWITCH_INTERVAL_SECONDS = 0.0005

# By process ID, because a forked process has no thread for its parent's loop.
loops: dict[int, asyncio.AbstractEventLoop] = {}
lock = threading.Lock()


def get_event_loop() -> asyncio.AbstractEventLoop:
    with lock:
        if (loop := loops.get(os.getpid())) is None:
            loop = loops[os.getpid()] = asyncio.new_event_loop()
            threading.Thread(target=loop.run_forever, name="event loop", daemon=True).start()
        return loop


def shorten_switch_interval() -> None:
    """After each system call, a thread waits this interval for one that computes in Python."""
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)


def start_coroutine(coroutine: Coroutine[Any, Any, Result]) -> Future[Result]:
    """Run `coroutine`, which must not block, in the event loop."""
    return asyncio.run_coroutine_threadsafe(coroutine, get_event_loop())


def run_blocking(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run `coroutine` in this thread. It may await only the methods of blocking `Stream`s."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise RuntimeError("a coroutine on a blocking stream has suspended")
