"""Writes an agent's status from its own thread, so that a blocked disk stops no timeout."""

import math
import threading
from collections.abc import Callable

from shardembed.cluster.common.host import Host
from shardembed.faults import reach_fault_point
from shardembed.telemetry.status import JobStatus, write_status

REPORT_SECONDS = 0.25


class StatusReporter:
    def __init__(self, host: Host, on_status: Callable[[JobStatus], None]) -> None:
        self._host = host
        self._on_status = on_status

    @property
    def is_disk_blocked(self) -> bool:
        """A busy disk may delay a write for seconds."""
        timeouts = self._host.timeouts
        timeout = max(timeouts.abort_seconds, 2 * timeouts.host_seconds)
        return self._host.clock.get_time() - self._host.status_write_time > timeout

    def describe_blocked_disk(self) -> str:
        reason = f"writes to the state directory {self._host.directory} block"
        return reason if self.is_disk_blocked else ""

    def report_until(
        self,
        ended: threading.Event,
        get_status: Callable[[], JobStatus],
        log_progress: Callable[[], None],
    ) -> None:
        while not ended.wait(REPORT_SECONDS):
            self.publish_status(get_status(), log_progress)

    def publish_status(
        self, status: JobStatus, log_progress: Callable[[], None] = lambda: None
    ) -> None:
        self._on_status(status)
        self._host.status_write_time = self._host.clock.get_time()
        try:
            reach_fault_point("cluster.status_write", path=self._host.directory)
            write_status(self._host.directory, status)
            self._host.disk_error = ""
        except OSError as error:  # A full disk must not end the agent.
            self._host.disk_error = f"its state directory is not writable: {error.strerror}"
        log_progress()
        self._host.status_write_time = math.inf
