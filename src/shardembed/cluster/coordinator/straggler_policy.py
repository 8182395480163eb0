"""Which stragglers leave a cluster that has no spare for them. See journal/stragglers.md."""

from collections.abc import Sequence

from shardembed.checkpoint.redundancy.locations import REDUNDANT_HOST_COUNT
from shardembed.telemetry.resource_usage import Straggler

# A slow CPU delays every exchange even with little work, which costs about this part of the rate.
MIN_CAPACITY_FRACTION = 0.06
# Healthy virtual machines reach half the speed of their peers. A share of the work suits them.
MIN_REMOVED_CPU_SLOWDOWN = 3.0
# A commit that waits for a slow link or disk gets this part of the time that a replay would take.
COMMIT_TIME_FRACTION = 0.25
MIN_COMMIT_SECONDS = 3.0


def is_worth_removing(straggler: Straggler | None, host_count: int) -> bool:
    if straggler is None or not straggler.is_degraded or straggler.is_required:
        return False
    return straggler.delays_commits or (
        straggler.slowdown >= MIN_REMOVED_CPU_SLOWDOWN
        and straggler.speed_factor < MIN_CAPACITY_FRACTION * host_count
    )


def count_useful_hosts(stragglers: Sequence[Straggler | None], required_host_count: int) -> int:
    """`stragglers` has one entry per candidate. No removal lowers the redundancy of commits."""
    useful_count = sum(not is_worth_removing(each, len(stragglers)) for each in stragglers)
    return max(useful_count, required_host_count, REDUNDANT_HOST_COUNT)


def is_commit_overdue(stopping_seconds: float, uncommitted_seconds: float) -> bool:
    """Return whether a rollback is cheaper than the last commit with a straggler."""
    return stopping_seconds > max(COMMIT_TIME_FRACTION * uncommitted_seconds, MIN_COMMIT_SECONDS)
