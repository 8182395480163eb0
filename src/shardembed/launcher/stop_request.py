"""Lets `stop` reach a `train` process that has no running agent to read the metadata store.

The process holds a lock on an empty file. A request extends that file, which needs no disk space.
"""

import contextlib
import fcntl
import os
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.system.threads import start_thread

REQUEST_FILE_NAME = "stop-request"
POLL_SECONDS = 0.1


@contextlib.contextmanager
def watch_stop_request(directory: Path, stop_requested: threading.Event) -> Iterator[None]:
    """A request sets `stop_requested`, as a signal does. `directory` must be locked."""
    ended = threading.Event()
    try:
        file = (directory / REQUEST_FILE_NAME).open("wb")
    except OSError as error:
        raise InvalidJobError(f"Cannot use the state directory {directory}: {error}") from error

    def poll_file() -> None:
        while not ended.wait(POLL_SECONDS):
            with contextlib.suppress(OSError):
                if os.fstat(file.fileno()).st_size:
                    stop_requested.set()

    with file:
        fcntl.flock(file, fcntl.LOCK_EX)
        poller = start_thread("stop-request", poll_file)
        try:
            yield
        finally:
            ended.set()
            poller.result()


def stop_launcher(directory: Path, timeout: float) -> bool:
    """Stop the `train` process of `directory` and wait for it. Return False if there is none."""
    try:
        file = (directory / REQUEST_FILE_NAME).open("r+b")
    except OSError:
        return False
    deadline, is_running = time.monotonic() + timeout, False
    with file:
        while True:
            with contextlib.suppress(BlockingIOError):
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return is_running
            if is_running and time.monotonic() >= deadline:
                raise ShardembedError(
                    f"The job in {directory} has not stopped after {timeout:g} s."
                )
            is_running = True
            file.truncate(1)
            time.sleep(POLL_SECONDS)
