"""A clock for timeouts that excludes the time in which this process did not run."""

import threading
import time

TICK_SECONDS = 0.1
MAX_TICK_SECONDS = 0.5


class ProcessClock:
    """After a pause of this process, the heartbeats of its peers do not appear overdue."""

    def __init__(self) -> None:
        self._last_tick = (0.0, time.monotonic())
        self._closed = threading.Event()
        threading.Thread(target=self._run_ticks, name="clock", daemon=True).start()

    def get_time(self) -> float:
        elapsed_seconds, tick_time = self._last_tick
        return elapsed_seconds + min(time.monotonic() - tick_time, MAX_TICK_SECONDS)

    def close(self) -> None:
        self._closed.set()

    def _run_ticks(self) -> None:
        while not self._closed.wait(TICK_SECONDS):
            self._last_tick = (self.get_time(), time.monotonic())
