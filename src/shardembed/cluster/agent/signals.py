"""SIGTERM and SIGINT request a commit instead of ending the process."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator

from shardembed.errors import RecoverableError
from shardembed.system.threads import start_thread

SIGNAL_POLL_SECONDS = 0.05


@contextlib.contextmanager
def watch_deferred_sigterm() -> Iterator[threading.Event]:
    """Yield an event. Once it is set, the SIGTERM that `__main__` defers ends the process.

    Process 1 of a container ignores the default action, and a handler cannot run during a request.
    """
    is_enabled, has_ended = threading.Event(), threading.Event()

    def poll_signal() -> None:
        while not has_ended.wait(SIGNAL_POLL_SECONDS):
            if is_enabled.is_set() and signal.SIGTERM in signal.sigpending():
                os._exit(RecoverableError.exit_status)

    start_thread("deferred-signal", poll_signal)
    try:
        yield is_enabled
    finally:
        has_ended.set()


@contextlib.contextmanager
def catch_stop_signals() -> Iterator[threading.Event]:
    """Yield an event that the first signal sets. A second SIGINT ends the block at once."""
    received = threading.Event()
    if threading.current_thread() is not threading.main_thread():
        yield received
        return
    numbers: list[int] = []

    def handle_signal(number: int, _: object) -> None:
        numbers.append(number)
        if numbers.count(signal.SIGINT) > 1:
            raise KeyboardInterrupt
        received.set()

    handlers = {n: signal.signal(n, handle_signal) for n in (signal.SIGINT, signal.SIGTERM)}
    try:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})  # Deferred by `__main__`.
        yield received
    except KeyboardInterrupt:
        raise RecoverableError("Interrupted without a final commit.") from None
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
