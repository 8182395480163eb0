"""The automatic interval and the pace of commits. See journal/design/commit-interval.md."""

import math
import statistics
from collections.abc import Iterable
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

FIRST_INTERVAL_SECONDS = 10.0  # Until a commit has been measured.
MIN_INTERVAL_SECONDS = 6.0
MAX_INTERVAL_SECONDS = 600.0
MIN_INTERVAL_AFTER_FAULT_SECONDS = 3.0
TARGET_COST_FRACTION = 0.05
# The part of each step that a paced commit may take.
PACED_COST_FRACTION = 0.15
MAX_PACED_SECONDS = 150.0
# The measured cost can be far too low. So a paced commit uses at most this part of a link or core.
MAX_PACED_UTILIZATION = 0.3
# Per byte of rows: the CPU time of a whole commit and that of its sweep, and the bytes on the link.
CPU_SECONDS_PER_BYTE = 2e-9
SWEEP_SECONDS_PER_BYTE = 0.6e-9
LINK_BYTES_PER_BYTE = 1.25
# A sweep can take several times SWEEP_SECONDS_PER_BYTE on the slowest of many hosts. So it is
# spread over this many steps, unless that multiplies its duration by more than MAX_SWEEP_SLOWDOWN.
MIN_SWEEP_STEP_COUNT, MAX_SWEEP_SLOWDOWN = 6, 8.0
# A commit without changed rows is assumed to cost as much as these bytes.
EMPTY_COMMIT_BYTES = 2**24
# Limits the effect of an unrelated stall during a commit.
MAX_GROWTH_FACTOR = 4.0
# The assumed time between faults immediately after a single one. Each further fault weakens it.
FAULT_PRIOR_SECONDS = 600.0
FAULT_EXPIRY_SECONDS = 3600.0
# A fault that did not roll back to the commit counts as this part of one that did.
RECOVERY_WEIGHT = 1 / 3
# One step can bear a commit's whole cost. It counts unless it is this many idle steps long.
MIN_STALL_FACTOR = 10.0
MIN_IDLE_STEP_COUNT = 5
SMOOTHED_COMMIT_COUNT = 4
MAX_FAULT_COUNT = 8
# A commit that restores redundancy first lets training run, so that it also saves new steps.
REPAIR_DELAY_COST_FACTOR = 3.0
MAX_REPAIR_DELAY_SECONDS = 30.0


class CommitCost(Struct, frozen=True, array_like=True):
    changed_bytes: int  # Of one host's rows, without those that compaction rewrites.
    seconds: float  # Of training time.


class CommitHistory(Struct, frozen=True):
    """What the automatic interval is based on. Each host keeps it across generations."""

    generation: int = 0
    step: int = 0  # The latest that the host has finished.
    costs: tuple[CommitCost, ...] = ()  # Of the latest periodic commits, oldest first.
    interval_seconds: float = 0.0  # Before the latest periodic commit.
    fault_times: tuple[float, ...] = ()  # The Unix times of the rollbacks that lost steps.
    recovery_times: tuple[float, ...] = ()  # Those of all faults.
    snapshot_costs: tuple[float, ...] = ()  # In seconds, of the latest local snapshots.
    # Of the generation's members. They predict the cost until one has been measured.
    link_bytes_per_second: float = math.inf
    worker_count: int = 1


@dataclass
class DurationStatistics:
    count: int = 0
    total: float = 0.0
    longest: float = 0.0

    def add(self, seconds: float) -> None:
        self.count += 1
        self.total += seconds
        self.longest = max(self.longest, seconds)

    def get_trimmed_mean(self) -> float:
        """Omit the longest of several durations, which may include the wait for a silent host."""
        return (self.total - self.longest) / (self.count - 1) if self.count > 1 else self.total


def estimate_commit_cost(
    busy: DurationStatistics, idle: DurationStatistics, blocked_seconds: float
) -> float:
    """Return the seconds of training that one commit cost.

    `busy` has the steps that ran during the commit and `idle` those since. Their difference
    includes contention for links and cores. `blocked_seconds`, the time in which steps waited for
    the commit, is a lower bound.
    """
    if not idle.count:
        return blocked_seconds
    idle_seconds = idle.get_trimmed_mean()
    is_stalled = busy.longest > MIN_STALL_FACTOR * idle_seconds
    busy_seconds = busy.count * busy.get_trimmed_mean() if is_stalled else busy.total
    return max(blocked_seconds, busy_seconds - busy.count * idle_seconds)


def predict_commit_cost(history: CommitHistory, changed_bytes: int) -> float:
    """Return the seconds of training that a commit of `changed_bytes` per host will cost."""
    if history.costs:
        size = changed_bytes + EMPTY_COMMIT_BYTES
        ratios = [size / (each.changed_bytes + EMPTY_COMMIT_BYTES) for each in history.costs]
        costs = [each.seconds * ratio for each, ratio in zip(history.costs, ratios, strict=True)]
        # A part of the cost is fixed, so commits of a similar size are the better evidence.
        return statistics.fmean(costs, [min(ratio, 1 / ratio) ** 2 for ratio in ratios])
    return estimate_busy_seconds(history, changed_bytes)


def estimate_busy_seconds(history: CommitHistory, changed_bytes: int) -> float:
    """Return the time for which a commit of `changed_bytes` occupies a host's link or cores."""
    link_seconds_per_byte = LINK_BYTES_PER_BYTE / history.link_bytes_per_second
    return changed_bytes * max(link_seconds_per_byte, CPU_SECONDS_PER_BYTE / history.worker_count)


def choose_paced_seconds(history: CommitHistory, changed_bytes: int, now: float) -> float:
    """Return the duration of a periodic commit, or 0 if a recent fault makes it urgent."""
    if has_recent_fault(history, now):
        return 0.0
    # No pace spreads the fixed part of the cost.
    row_fraction = changed_bytes / (changed_bytes + EMPTY_COMMIT_BYTES) if history.costs else 1
    cost_seconds = row_fraction * predict_commit_cost(history, changed_bytes)
    min_seconds = estimate_busy_seconds(history, changed_bytes) / MAX_PACED_UTILIZATION
    return min(max(cost_seconds / PACED_COST_FRACTION, min_seconds), MAX_PACED_SECONDS)


def choose_sweep_rate(history: CommitHistory, row_bytes: int, step_seconds: float) -> float:
    """Return the bytes per second for a sweep of `row_bytes`: at most half of the paced cost."""
    max_rate = PACED_COST_FRACTION / 2 * history.worker_count / SWEEP_SECONDS_PER_BYTE
    min_seconds = MIN_SWEEP_STEP_COUNT * step_seconds
    if row_bytes >= max_rate * min_seconds:
        return max_rate
    return max(row_bytes / min_seconds, max_rate / MAX_SWEEP_SLOWDOWN)


def has_recent_fault(history: CommitHistory, now: float) -> bool:
    return any(now - each < FAULT_PRIOR_SECONDS for each in history.recovery_times)


def estimate_seconds_between_faults(fault_ages: Iterable[float]) -> float:
    """Return the lowest mean over the windows that begin at a fault and end now, or infinity."""
    ages = sorted(max(0.0, age) for age in fault_ages if age < FAULT_EXPIRY_SECONDS)
    means = ((age + FAULT_PRIOR_SECONDS / count) / count for count, age in enumerate(ages, 1))
    return min(means, default=math.inf)


def estimate_seconds_between_rollbacks(history: CommitHistory, now: float) -> float:
    return min(
        estimate_seconds_between_faults(now - each for each in history.fault_times),
        estimate_seconds_between_recoveries(history, now) / RECOVERY_WEIGHT,
    )


def estimate_seconds_between_recoveries(history: CommitHistory, now: float) -> float:
    return estimate_seconds_between_faults(now - each for each in history.recovery_times)


def merge_histories(
    histories: Iterable[CommitHistory],
    generation: int,
    step: int,
    now: float,
    is_recovery: bool = False,
    is_from_local_snapshot: bool = False,
) -> CommitHistory:
    """Return the history of all members of `generation`, which starts from `step` at `now`."""
    history = max(histories, key=lambda each: (each.generation, each.step))
    # A commit after a fault can omit a step that some hosts finished.
    has_lost_steps = history.step > step + 1
    if has_lost_steps and not is_from_local_snapshot:
        history = replace(history, fault_times=(*history.fault_times, now)[-MAX_FAULT_COUNT:])
    # `is_recovery` is false if a generation that never trained came between.
    if is_recovery or has_lost_steps or is_from_local_snapshot:
        history = replace(history, recovery_times=(*history.recovery_times, now)[-MAX_FAULT_COUNT:])
    return replace(history, generation=generation, step=step)


def choose_repair_delay(cost_seconds: float) -> float:
    """Return the training time before a commit that restores redundancy."""
    return min(REPAIR_DELAY_COST_FACTOR * cost_seconds, MAX_REPAIR_DELAY_SECONDS)


def choose_interval(history: CommitHistory, changed_bytes: int, now: float) -> float:
    """Return the time after the previous snapshot at which a commit of `changed_bytes` is due."""
    if not history.costs:
        return FIRST_INTERVAL_SECONDS
    cost_seconds = predict_commit_cost(history, changed_bytes)
    limit = MAX_GROWTH_FACTOR * max(history.interval_seconds, FIRST_INTERVAL_SECONDS)
    seconds = max(cost_seconds / TARGET_COST_FRACTION, MIN_INTERVAL_SECONDS)
    seconds = min(seconds, limit, MAX_INTERVAL_SECONDS)
    seconds_between_faults = estimate_seconds_between_rollbacks(history, now)
    if math.isinf(seconds_between_faults):
        return seconds
    # This minimizes the sum of the commits' cost and the expected replayed steps. It lacks the
    # factor 2 of Young's interval, because the cost grows with about the interval's square root.
    optimal_seconds = math.sqrt(cost_seconds * seconds_between_faults)
    return min(seconds, max(optimal_seconds, MIN_INTERVAL_AFTER_FAULT_SECONDS))
