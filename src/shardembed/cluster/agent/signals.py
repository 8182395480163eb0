"""SIGTERM and SIGINT request a commit instead of ending the process."""

import contextlib
import signal
import threading
from collections.abc import Iterator

from shardembed.errors import RecoverableError


def unblock_sigterm() -> None:
    """Deliver the signal that `__main__` has deferred, and all later ones."""
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGTERM})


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
        unblock_sigterm()
        yield received
    except KeyboardInterrupt:
        raise RecoverableError("Interrupted without a final commit.") from None
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
