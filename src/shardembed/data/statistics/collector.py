"""The counts of the samples that one host has decoded, until a commit contains their steps."""

import copy
import threading
from collections import deque
from collections.abc import Iterable

from shardembed.config.job import Job
from shardembed.data.statistics.counts import CountLayout, CountTotals, EncodedCounts, SampleCounts

# Exceeds the number of steps that a host reads beyond the last one that all hosts have finished.
RECENT_STEP_COUNT = 32


class CountCollector:
    """Thread-safe. It receives each step from `start_step` on, and `parts` are of earlier steps."""

    def __init__(self, job: Job, start_step: int = 0, parts: Iterable[EncodedCounts] = ()) -> None:
        self._layout, self._lock = CountLayout(job), threading.Lock()
        self._parts, self._start_step = list(parts), start_step
        # The steps from `_start_step` on. A commit may still exclude those in `_recent_steps`.
        self._totals = CountTotals(self._layout)
        self._recent_steps: deque[list[SampleCounts]] = deque()
        self._first_recent_step = start_step
        # Of all added steps. They precede each step that is still being decoded.
        self.known_sketches = self._layout.create_sketches()

    def add_step(self, step: int, counts: list[SampleCounts]) -> None:
        for each in counts:
            each.update_sketches(self.known_sketches)
        with self._lock:
            assert step == self._first_recent_step + len(self._recent_steps)
            self._recent_steps.append(counts)
            self._merge_steps(step - RECENT_STEP_COUNT)

    def encode_steps(self, steps: range) -> tuple[EncodedCounts, ...]:
        """Return the counts of `steps`, which begin at the latest confirmed commit."""
        with self._lock:
            return self._encode_steps(steps)

    def begin_commit(self, steps: range) -> tuple[EncodedCounts, ...]:
        """Do as `encode_steps`, and let later calls begin at `steps.stop`."""
        with self._lock:
            self._merge_steps(steps.stop)
            self._parts = list(self._encode_steps(steps))
            self._start_step, self._totals = steps.stop, CountTotals(self._layout)
            return tuple(self._parts)

    def _merge_steps(self, stop_step: int) -> None:
        while self._first_recent_step < stop_step:
            self._totals.add_samples(self._recent_steps.popleft())
            self._first_recent_step += 1

    def _encode_steps(self, steps: range) -> tuple[EncodedCounts, ...]:
        parts = tuple(part for part in self._parts if part.start_step in steps)
        if steps.stop <= self._start_step:
            return parts
        assert steps.start <= self._start_step and self._first_recent_step <= steps.stop
        totals = copy.deepcopy(self._totals)
        for index in range(steps.stop - self._first_recent_step):
            totals.add_samples(self._recent_steps[index])
        return (*parts, totals.encode_totals(self._start_step))
