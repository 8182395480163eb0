"""The commit interval of a plan, and the commit traffic of each shard."""

from collections.abc import Callable

from shardembed.planner.cost.access_profile import (
    COMMIT_INTERVAL_SECONDS,
    AccessProfile,
    FloatArray,
)
from shardembed.planner.cost.memory import get_commit_traffic_factor

MAX_COMMIT_COST_FRACTION = 0.05


def estimate_commit_interval(
    profile: AccessProfile, step_seconds: float, count_bytes: Callable[[FloatArray], float]
) -> tuple[float, FloatArray]:
    """Return the commit interval in steps, and the fraction of each table that changes in it.

    `count_bytes` returns the weights and optimizer state of such fractions on all hosts.
    """
    config = profile.job.commit
    intervals = [seconds / step_seconds for seconds in COMMIT_INTERVAL_SECONDS]
    if config.interval_steps is not None:
        intervals = [config.interval_steps]
    elif config.interval_seconds != "auto":
        intervals = [config.interval_seconds / step_seconds]
    budget = MAX_COMMIT_COST_FRACTION * step_seconds * profile.cluster.link.bytes_per_second
    for interval in intervals:
        step_count = max(interval, 1)
        fractions = profile.compute_changed_fractions(step_count * profile.batch_size)
        host_bytes = count_bytes(fractions) / profile.host_count / step_count
        if host_bytes * get_commit_traffic_factor(profile) <= budget:
            break
    return step_count, fractions


def compute_commit_rates(
    profile: AccessProfile, step_seconds: float, table_bytes: FloatArray
) -> FloatArray:
    """Return the bytes that commits send per step, for each byte of each table in `table_bytes`."""
    step_count, fractions = estimate_commit_interval(
        profile, step_seconds, lambda fractions: float(table_bytes @ fractions)
    )
    return fractions / step_count * get_commit_traffic_factor(profile)
