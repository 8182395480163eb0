"""When a local snapshot is due. See journal/design/local-snapshots.md."""

import math
import statistics
from collections.abc import Sequence

from shardembed.cluster.common.commit_interval import MIN_IDLE_STEP_COUNT, DurationStatistics
from shardembed.training.hooks import StepReport

# Without faults. The limit is 2%.
TARGET_COST_FRACTION = 0.018
MIN_QUIET_INTERVAL_SECONDS = 20.0
MIN_SNAPSHOT_INTERVAL_SECONDS = 5.0
# Predicts the cost until one has been measured.
SWEPT_BYTES_PER_SECOND = 1e9
SMOOTHED_SNAPSHOT_COUNT = 3


class SnapshotCostMeter:
    """Compares the steps during one snapshot, on any host, with the steps that follow them."""

    def __init__(self) -> None:
        self._busy, self._idle = DurationStatistics(), DurationStatistics()

    @property
    def is_complete(self) -> bool:
        return self._idle.count >= MIN_IDLE_STEP_COUNT

    def record_step(self, report: StepReport, is_busy: bool) -> None:
        (self._busy if is_busy else self._idle).add(report.step_seconds)

    def estimate_cost(self) -> float:
        return max(0.0, self._busy.total - self._busy.count * self._idle.get_trimmed_mean())


def estimate_snapshot_cost(costs: Sequence[float], dirty_bytes: int) -> float:
    """The median omits a snapshot during which a host was silent."""
    return statistics.median_low(costs) if costs else dirty_bytes / SWEPT_BYTES_PER_SECOND


def choose_snapshot_interval(cost_seconds: float, seconds_between_faults: float) -> float:
    seconds = max(cost_seconds / TARGET_COST_FRACTION, MIN_QUIET_INTERVAL_SECONDS)
    if math.isinf(seconds_between_faults):
        return seconds
    optimal_seconds = math.sqrt(2 * cost_seconds * seconds_between_faults)  # Young's interval.
    return min(seconds, max(optimal_seconds, MIN_SNAPSHOT_INTERVAL_SECONDS))
