"""Whether a step saves its rows before it updates them. See journal/commit-on-failure.md."""

import statistics
from collections import deque

from shardembed.config.job import Auto
from shardembed.training.hooks import StepReport

# Of one worker, while the others update rows too.
COPIED_BYTES_PER_SECOND = 6e9
MAX_COST_FRACTION = 0.015
RECENT_STEP_COUNT = 16


class PreImagePolicy:
    """With "auto", a host saves its rows unless that would slow its steps noticeably."""

    def __init__(self, setting: Auto | bool, worker_count: int) -> None:
        self._setting, self._worker_count = setting, worker_count
        self._reports: deque[StepReport] = deque(maxlen=RECENT_STEP_COUNT)

    def record_step(self, report: StepReport) -> None:
        self._reports.append(report)

    def should_save(self, byte_count: int) -> bool:
        if self._setting != "auto" or not self._reports:
            return bool(self._setting)
        step_seconds = statistics.median(report.step_seconds for report in self._reports)
        compute_seconds = statistics.median(report.compute_seconds for report in self._reports)
        copy_seconds = byte_count / (COPIED_BYTES_PER_SECOND * self._worker_count)
        # The more the workers wait for the link, the more of the copying overlaps with it.
        return copy_seconds * compute_seconds <= MAX_COST_FRACTION * step_seconds**2
