"""The threads of a process that wait for all idle connections and all control calls.

Handshakes and bulk methods have loops of their own, so that no heartbeat queues behind them.
"""

import asyncio
import os
import sys
import threading
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

Result = TypeVar("Result")

SWITCH_INTERVAL_SECONDS = 0.0005

CONTROL_LOOP, ACCEPT_LOOP, BULK_LOOP = "event loop", "accept loop", "bulk loop"

# By process ID and name, because a forked process has no thread for its parent's loop.
loops: dict[tuple[int, str], asyncio.AbstractEventLoop] = {}
lock = threading.Lock()


def get_event_loop(name: str = CONTROL_LOOP) -> asyncio.AbstractEventLoop:
    key = os.getpid(), name
    with lock:
        if (loop := loops.get(key)) is None:
            loop = loops[key] = asyncio.new_event_loop()
            threading.Thread(target=loop.run_forever, name=name, daemon=True).start()
        return loop


def shorten_switch_interval() -> None:
    """After each system call, a thread waits this interval for one that computes in Python."""
    sys.setswitchinterval(SWITCH_INTERVAL_SECONDS)


def start_coroutine(
    coroutine: Coroutine[Any, Any, Result], loop_name: str = CONTROL_LOOP
) -> Future[Result]:
    """Run `coroutine`, which must not block, in an event loop."""
    return asyncio.run_coroutine_threadsafe(coroutine, get_event_loop(loop_name))


def run_blocking(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Run `coroutine` in this thread. It may await only the methods of blocking `Stream`s."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        return stop.value
    raise RuntimeError("a coroutine on a blocking stream has suspended")
