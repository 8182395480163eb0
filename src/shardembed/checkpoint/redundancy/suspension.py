"""Stops a commit from sending stripes while more urgent copies need the links."""

import time
from collections.abc import Callable

from shardembed.system.cancellation import Cancellation

POLL_SECONDS = 0.02


class CommitSuspension:
    """It expires unless it is renewed, so a lost coordinator leaves no commit suspended."""

    def __init__(self) -> None:
        self._end_time = 0.0

    def set_duration(self, seconds: float) -> None:
        self._end_time = time.monotonic() + seconds

    def wait_for_end(self, cancellation: Cancellation, on_wait: Callable[[], object]) -> None:
        while time.monotonic() < self._end_time:
            on_wait()
            cancellation.wait_until(lambda: False, POLL_SECONDS)
