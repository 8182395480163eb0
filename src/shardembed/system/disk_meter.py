"""Measures the time in which this process waits for writes to its commit files."""

import contextlib
import threading
import time
from collections.abc import Iterator


class DiskMeter:
    """Concurrent operations count once, and an operation counts while it is still running."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._operation_count = self._written_bytes = 0
        self._busy_seconds = self._update_time = 0.0

    @contextlib.contextmanager
    def measure_operation(self, byte_count: int = 0) -> Iterator[None]:
        self._update_totals(1, 0)
        try:
            yield
        finally:
            self._update_totals(-1, byte_count)

    def get_totals(self) -> tuple[float, int]:
        """Return the busy seconds and the written bytes."""
        return self._update_totals(0, 0)

    def _update_totals(self, started_count: int, byte_count: int) -> tuple[float, int]:
        with self._lock:
            previous_time, self._update_time = self._update_time, time.monotonic()
            if self._operation_count:
                self._busy_seconds += self._update_time - previous_time
            self._operation_count += started_count
            self._written_bytes += byte_count
            return self._busy_seconds, self._written_bytes


disk_meter = DiskMeter()
