"""Limits the rate of a background commit, so that no step takes much longer than the others.

See journal/design/commit-pacing.md.
"""

import math
import time
from collections.abc import Callable
from typing import NamedTuple

from shardembed.system.cancellation import Cancellation

# A call has about this part of one step's bytes, unless that is less than the smallest call.
BURST_STEP_FRACTION = 0.4
MIN_BURST_BYTES = 2**18


class CommitPace(NamedTuple):
    """The rates apply to the rows before they are packed. The default limits nothing."""

    sweep_bytes_per_second: float = math.inf
    send_bytes_per_second: float = math.inf
    step_seconds: float = 1.0
    # `time.monotonic()` from which it limits nothing. Each step extends it.
    expiry_time: float = 0.0


class CommitPacer:
    """Each `wait_*` method has one caller at a time."""

    def __init__(self, cancellation: Cancellation) -> None:
        self.pace = CommitPace()
        self.send_wait_seconds = 0.0  # The total of `wait_for_link`.
        # The rows' size divided by their packed size, in the running sweep.
        self.packing_ratio = 1.0
        self.sent_row_bytes = 0.0  # The size before packing of what the running commit has sent.
        self._cancellation = cancellation
        self._sweep_time = self._send_time = 0.0  # When the previous bytes were due.

    def remove_limits(self) -> None:
        """Until the next assignment to `pace`. Call it before a step waits for the commit."""
        self.pace = CommitPace()
        self._cancellation.notify()

    def get_burst_bytes(self, max_bytes: int) -> int:
        """Return the size of one call: `max_bytes`, or a smaller power of two."""
        pace = self.pace
        burst_bytes = BURST_STEP_FRACTION * pace.step_seconds * pace.send_bytes_per_second
        if time.monotonic() >= pace.expiry_time or burst_bytes >= max_bytes:
            return max_bytes
        return min(max_bytes, 2 ** round(math.log2(max(burst_bytes, MIN_BURST_BYTES))))

    def wait_for_cpu(self, row_bytes: int, is_urgent: Callable[[], bool]) -> None:
        """Call it after the sweep has read `row_bytes`."""
        seconds = row_bytes / self.pace.sweep_bytes_per_second
        self._sweep_time = self._wait_after(self._sweep_time, seconds, is_urgent)

    def wait_for_link(self, file_bytes: float) -> None:
        """Call it after a call whose share of the file is `file_bytes`."""
        start_time = time.monotonic()
        self.sent_row_bytes += (row_bytes := file_bytes * self.packing_ratio)
        seconds = row_bytes / self.pace.send_bytes_per_second
        self._send_time = self._wait_after(self._send_time, seconds)
        self.send_wait_seconds += time.monotonic() - start_time

    def _wait_after(
        self, previous_time: float, seconds: float, is_urgent: Callable[[], bool] = bool
    ) -> float:
        """Wait until `seconds` after `previous_time`. A late caller gains at most half a step."""
        due_time = max(previous_time, time.monotonic() - self.pace.step_seconds / 2) + seconds
        while (timeout := min(due_time, self.pace.expiry_time) - time.monotonic()) > 0:
            if is_urgent():
                break
            self._cancellation.wait_until(lambda: not self.pace.expiry_time or is_urgent(), timeout)
        return min(due_time, time.monotonic())
