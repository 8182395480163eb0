"""The decision to change the plan of a running job because its traffic has changed."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.cost.estimate import COUNTER_NAMES, Estimate, compute_imbalance
from shardembed.planner.exchange_settings import PlanResult, estimate_plan
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.migration import compute_moved_bytes
from shardembed.planner.search import list_incremental_plans, search_best_plan
from shardembed.planner.statistics import SAMPLE_COUNT, Statistics
from shardembed.storage.plan import Plan

# The deviation of a host's counter from its prediction, relative to the mean over hosts.
DRIFT_THRESHOLD = 0.15
# Smaller predicted gains are within the error of the cost model.
MIN_RELATIVE_GAIN = 0.05
GENERATION_CHANGE_SECONDS = 2.0
# The traffic may change again, so the time saved must be this multiple of the time spent.
MIN_PAYOFF_FACTOR = 2.0


class TrafficCounters(Struct):
    """The sums of one host's step reports."""

    sample_count: int = 0  # Of the global batches.
    lookup_count: int = 0
    request_count: int = 0
    served_row_count: int = 0
    updated_row_count: int = 0

    def add(
        self,
        sample_count: int,
        lookup_count: int,
        request_count: int,
        served_row_count: int,
        updated_row_count: int,
    ) -> None:
        self.sample_count += sample_count
        self.lookup_count += lookup_count
        self.request_count += request_count
        self.served_row_count += served_row_count
        self.updated_row_count += updated_row_count


def describe_imbalance(host_counters: Sequence[TrafficCounters]) -> dict[str, float]:
    """Return the busiest host's counts relative to the mean, singly and as their sum."""
    counts = np.array([[getattr(host, name) for name in COUNTER_NAMES] for host in host_counters])
    columns = {**dict(zip(COUNTER_NAMES, counts.T, strict=True)), "total_count": counts.sum(axis=1)}
    return {
        name.replace("count", "imbalance"): compute_imbalance(values)
        for name, values in columns.items()
    }


def has_traffic_drifted(estimate: Estimate, host_counters: Sequence[TrafficCounters]) -> bool:
    """Return whether the counters, in host order, differ enough to collect new statistics."""
    if any(counters.sample_count < SAMPLE_COUNT for counters in host_counters):
        return False
    predicted = np.array(
        [[getattr(host, name) for name in COUNTER_NAMES] for host in estimate.hosts]
    )
    measured = estimate.batch_size * np.array(
        [
            [getattr(host, name) / host.sample_count for name in COUNTER_NAMES]
            for host in host_counters
        ]
    )
    if "relocated_rows" in estimate.phase_bytes_per_sample:
        # Moves change the requests, and which host updates a row, in the course of a commit.
        columns = [COUNTER_NAMES.index(name) for name in ("lookup_count", "updated_row_count")]
        predicted, measured = (each[:, columns].sum(0)[None] for each in (predicted, measured))
    scales = np.maximum(predicted.mean(axis=0), 1)
    return bool((np.abs(measured - predicted) > DRIFT_THRESHOLD * scales).any())


def propose_plan(
    job: Job,
    layouts: Sequence[TableLayout],
    statistics: Statistics,
    cluster: ClusterDescription,
    plan: Plan,
    remaining_step_count: int,
) -> PlanResult:
    """Return the plan that finishes first under new `statistics`, counting the time to move.

    That is `plan` itself, with a new estimate, unless a change pays for itself.
    """
    profile = AccessProfile(job, tuple(layouts), statistics, cluster)
    host_indices = range(plan.host_count)
    current = PlanResult(plan, estimate_plan(profile, plan))
    try:
        candidates = [
            *list_incremental_plans(profile, plan, host_indices),
            search_best_plan(profile),
        ]
    except InfeasiblePlanError:
        return current

    def compute_total_seconds(result: PlanResult) -> float:
        seconds = result.estimate.step_seconds * remaining_step_count
        if result is current:
            return seconds * (1 - MIN_RELATIVE_GAIN)
        moved_bytes = max(compute_moved_bytes(profile, result.plan, plan, host_indices))
        move_seconds = GENERATION_CHANGE_SECONDS + moved_bytes / cluster.link.bytes_per_second
        return seconds + MIN_PAYOFF_FACTOR * move_seconds

    return min([current, *candidates], key=compute_total_seconds)
