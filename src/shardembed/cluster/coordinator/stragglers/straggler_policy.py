"""Which slow hosts are replaced, removed or given less work. See journal/design/stragglers.md."""

import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.cluster.coordinator.stragglers.straggler_detection import (
    MIN_DELAY_FRACTION,
    compute_delay_fraction,
)
from shardembed.planner.review import MIN_PAYOFF_FACTOR
from shardembed.telemetry.resource_usage import MIN_DEGRADED_SLOWDOWN, Resource, Straggler

# A slow CPU delays every exchange even with little work, which costs about this part of the rate.
MIN_CAPACITY_FRACTION = 0.06
# Healthy virtual machines reach half the speed of their peers. A share of the work suits them.
MIN_REMOVED_CPU_SLOWDOWN = 3.0
# A commit that waits for a slow link or disk gets this part of the time that a replay would take.
COMMIT_TIME_FRACTION = 0.25
MIN_COMMIT_SECONDS = 3.0


class HostSpeed(NamedTuple):
    """One resource of a member, relative to that of the median member."""

    slowdown: float = 1.0
    busy_fraction: float = 0.0
    # For how long it has been suspect, or 0 if that evidence does not suffice yet.
    slow_seconds: float = 0.0
    is_reported: bool = False  # Then it joins a change that other hosts justify.
    recent_slowdowns: Sequence[float] = ()  # At the latest checks, which are the same for all.


class Reaction(NamedTuple):
    leaving_indices: Sequence[int] = ()
    relieved_indices: Sequence[int] = ()  # They get less work if the plan's review finds a gain.


def is_removable(resource: Resource, slowdown: float, host_count: int) -> bool:
    """Return whether a host is worth removing without a spare, instead of getting less work."""
    min_slowdown = max(MIN_REMOVED_CPU_SLOWDOWN, 1 / (MIN_CAPACITY_FRACTION * host_count))
    return resource != "cpu" or slowdown >= min_slowdown


def compute_limiting_slowdowns(descending: Sequence[HostSpeed]) -> list[float]:
    """Return the slowdown that sets the steps without the first 0, 1, ... hosts of `descending`.

    Each step waits for the host that is slowest at that time. The mean of that maximum exceeds the
    maximum of the means, by more the more hosts there are and the more their speeds vary.
    """
    recent_slowdowns = np.array([host.recent_slowdowns or [1.0] for host in reversed(descending)])
    mean_maxima = np.maximum.accumulate(recent_slowdowns).mean(axis=1)[::-1]
    return list(map(max, mean_maxima.tolist(), (host.slowdown for host in descending)))


def predict_gains(
    resource: Resource, descending: Sequence[HostSpeed], spare_slowdowns: Sequence[float]
) -> list[float]:
    """Return the part of the step time that the slowest 1, 2, ... hosts save if they all leave.

    The remaining members and the slowest of the spares limit the gain.
    """
    gains, spares, busy_fraction = list[float](), [1.0, *sorted(spare_slowdowns)], 0.0
    limits = compute_limiting_slowdowns(descending)
    for count, host in enumerate(descending[:-1], 1):
        removed_count = max(count - len(spare_slowdowns), 0)
        if removed_count and not is_removable(resource, host.slowdown, len(descending)):
            break
        if not (host.slow_seconds or host.is_reported):
            break
        next_slowdown = max(limits[count], spares[count - removed_count], 1.0)
        next_slowdown *= len(descending) / (len(descending) - removed_count)
        busy_fraction = max(busy_fraction, host.busy_fraction)
        gains.append(compute_delay_fraction(busy_fraction, limits[0] / next_slowdown))
    return gains


def decide_reaction(
    resource: Resource,
    hosts: Sequence[HostSpeed],
    spare_slowdowns: Sequence[float],
    pause_seconds: float,
    remaining_seconds: float = math.inf,
) -> Reaction:
    """The slowest hosts leave together once they have cost as much time as the pause would.

    A job thus never spends more on pauses than slow hosts have cost it, however their speeds vary.
    The gain during `remaining_seconds` must also be MIN_PAYOFF_FACTOR times `pause_seconds`.
    """
    order = sorted(range(len(hosts)), key=lambda index: -hosts[index].slowdown)
    descending = [hosts[index] for index in order]
    degraded_count = sum(host.slowdown >= MIN_DEGRADED_SLOWDOWN for host in hosts)
    gains = predict_gains(resource, descending, spare_slowdowns)[:degraded_count]
    durations = itertools.accumulate((host.slow_seconds for host in descending), min)
    min_saved_seconds = MIN_PAYOFF_FACTOR * pause_seconds
    min_gain = max(MIN_DELAY_FRACTION, min_saved_seconds / max(remaining_seconds, 1.0))
    lost_times = [
        gain * seconds for gain, seconds in zip(gains, durations, strict=False) if gain >= min_gain
    ]
    if lost_times:  # Until the change is due, another plan would only add a pause.
        is_due = any(seconds and seconds >= pause_seconds for seconds in lost_times)
        return Reaction(leaving_indices=order[: gains.index(max(gains)) + 1] if is_due else ())
    confirmed = [host._replace(is_reported=False) for host in descending]
    gains = predict_gains(resource, confirmed, [1.0] * len(hosts))
    if resource == "cpu" and max(gains, default=0.0) >= MIN_DELAY_FRACTION:
        return Reaction(relieved_indices=order[: len(gains)])
    return Reaction()


def is_worth_removing(straggler: Straggler | None, host_count: int) -> bool:
    if straggler is None or not straggler.is_replaceable:
        return False
    return is_removable(straggler.resource, straggler.slowdown, host_count)


def count_useful_hosts(stragglers: Sequence[Straggler | None], required_host_count: int) -> int:
    """`stragglers` has one entry per candidate. No removal lowers the redundancy of commits."""
    useful_count = sum(not is_worth_removing(each, len(stragglers)) for each in stragglers)
    return max(useful_count, required_host_count, REDUNDANT_HOST_COUNT)


def is_commit_overdue(stopping_seconds: float, uncommitted_seconds: float) -> bool:
    """Return whether a rollback is cheaper than the last commit with a straggler."""
    return stopping_seconds > max(COMMIT_TIME_FRACTION * uncommitted_seconds, MIN_COMMIT_SECONDS)
