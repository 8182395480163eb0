"""The automatic commit interval. See journal/commit-interval.md."""

import math
from dataclasses import dataclass

MIN_INTERVAL_SECONDS = 10.0
MAX_INTERVAL_SECONDS = 600.0
# Below the limit of 5%, because the measured cost varies from commit to commit.
TARGET_COST_FRACTION = 0.04
MAX_GROWTH_FACTOR = 3.0
MIN_SHRINK_FACTOR = 0.75
MIN_STEP_COUNT = 5


@dataclass
class DurationStatistics:
    count: int = 0
    total: float = 0.0
    square_total: float = 0.0
    longest: float = 0.0

    def add(self, seconds: float) -> None:
        self.count += 1
        self.total += seconds
        self.square_total += seconds**2
        self.longest = max(self.longest, seconds)

    @property
    def mean(self) -> float:
        return self.total / self.count

    @property
    def variance(self) -> float:
        return max(0.0, self.square_total / self.count - self.mean**2)


def estimate_commit_cost(
    busy: DurationStatistics, idle: DurationStatistics, blocked_seconds: float
) -> float:
    """Return the seconds of training that one commit cost.

    `busy` has the steps that ran during the commit and `idle` those between it and the next one.
    Their difference includes contention for links and cores; it counts only beyond one standard
    error. `blocked_seconds`, the time in which steps waited for the commit, is a lower bound.
    """
    if min(busy.count, idle.count) < MIN_STEP_COUNT:
        return blocked_seconds
    standard_error = math.sqrt(idle.variance * (1 / busy.count + 1 / idle.count))
    return max(blocked_seconds, busy.count * (busy.mean - idle.mean - standard_error))


def adapt_interval(interval_seconds: float, cost_seconds: float) -> float:
    """Move toward the interval at which a commit of `cost_seconds` costs the target fraction."""
    factor = cost_seconds / TARGET_COST_FRACTION / interval_seconds
    interval_seconds *= min(max(factor, MIN_SHRINK_FACTOR), MAX_GROWTH_FACTOR)
    return min(max(interval_seconds, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS)
