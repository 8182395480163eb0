"""Whether a step saves its rows before it updates them. See journal/commit-on-failure.md."""

import statistics
from collections import deque

from shardembed.config.job import Auto

# Of one worker, while the others update rows too.
COPIED_BYTES_PER_SECOND = 4e9
MAX_COST_FRACTION = 0.015
RECENT_STEP_COUNT = 16
# About what a killed worker costs more, on average, without pre-images.
BUDGET_AFTER_FAULT_SECONDS = 20.0


class PreImagePolicy:
    """With "auto", a host saves its rows while that is nearly free.

    After a fault that all hosts survived, it also does so at a higher cost, until that cost has
    reached the loss from one more such fault.
    """

    def __init__(self, setting: Auto | bool, worker_count: int, follows_fault: bool) -> None:
        self._setting, self._worker_count = setting, worker_count
        self._budget_seconds = BUDGET_AFTER_FAULT_SECONDS * follows_fault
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
        if copy_seconds <= MAX_COST_FRACTION * statistics.median(self._step_seconds):
            return True
        self._budget_seconds -= copy_seconds
        return self._budget_seconds >= 0
