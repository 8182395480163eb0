"""Whether a step saves its rows before it updates them. See journal/killed-workers.md."""

import statistics
from collections import deque

from shardembed.config.job import Auto

# Of one worker, while the others update rows too.
COPIED_BYTES_PER_SECOND = 4e9
MAX_COST_FRACTION = 0.005
RECENT_STEP_COUNT = 16


class PreImagePolicy:
    """With "auto", a host saves its rows while that is nearly free."""

    def __init__(self, setting: Auto | bool, worker_count: int) -> None:
        self._setting, self._worker_count = setting, worker_count
        self._step_seconds: deque[float] = deque(maxlen=RECENT_STEP_COUNT)
        self.copy_seconds = 0.0  # The predicted cost in the latest step.

    def record_step(self, step_seconds: float) -> None:
        self._step_seconds.append(step_seconds)

    def decide_step(self, byte_count: int) -> bool:
        """Return whether the next step saves its rows, whose size is `byte_count`."""
        copy_seconds = byte_count / (COPIED_BYTES_PER_SECOND * self._worker_count)
        is_enabled = self._accept_cost(copy_seconds)
        self.copy_seconds = copy_seconds * is_enabled
        return is_enabled

    def _accept_cost(self, copy_seconds: float) -> bool:
        if self._setting != "auto" or not self._step_seconds:
            return bool(self._setting)
        return copy_seconds <= MAX_COST_FRACTION * statistics.median(self._step_seconds)
