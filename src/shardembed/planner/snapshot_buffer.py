"""Shrinks the snapshot buffer of a job that otherwise does not fit. See journal/launch-time.md."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.cost.access_profile import MAX_ALL_PAIRS_HOST_COUNT, AccessProfile
from shardembed.planner.search import InfeasiblePlanError, PlanResult, create_plan, derive_plan
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan

REDUCED_BUFFER_FRACTIONS = (1 / 8, 1 / 16)


def limit_buffer(job: Job, fraction: float | None) -> Job:
    """Return the job as the cost model must see it under a `Plan.max_buffer_fraction`."""
    if fraction is None or fraction >= job.commit.buffer_fraction:
        return job
    return replace(job, commit=replace(job.commit, buffer_fraction=fraction))


def set_buffer_limit(result: PlanResult, fraction: float | None) -> PlanResult:
    return result._replace(plan=replace(result.plan, max_buffer_fraction=fraction))


def list_buffer_limits(job: Job, first_limit: float | None) -> list[float | None]:
    fraction = limit_buffer(job, first_limit).commit.buffer_fraction
    return [first_limit, *(each for each in REDUCED_BUFFER_FRACTIONS if each < fraction)]


def search_with_largest_buffer(
    job: Job, host_count: int, search: Callable[[Job], PlanResult], first_limit: float | None = None
) -> PlanResult:
    """Run `search` under `first_limit`, and under lower ones while the memory does not suffice."""
    *limits, last_limit = list_buffer_limits(job, first_limit)
    # The grid needs free memory for column blocks, which save 8% of the bytes on 1,000 hosts.
    for limit in limits[:1] if host_count > MAX_ALL_PAIRS_HOST_COUNT else limits:
        try:
            return set_buffer_limit(search(limit_buffer(job, limit)), limit)
        except InfeasiblePlanError as error:
            if error.resource != "memory":
                raise
    return set_buffer_limit(search(limit_buffer(job, last_limit)), last_limit)


def create_fitting_plan(
    job: Job,
    layouts: Sequence[TableLayout],
    statistics: Statistics,
    cluster: ClusterDescription,
    previous: Plan | None = None,
    previous_host_indices: Sequence[int | None] = (),
) -> PlanResult:
    """As `create_plan`. Moving the survivors' shards costs more than a smaller buffer does."""
    first_limit = previous.max_buffer_fraction if previous else None
    has_survivor = any(index is not None for index in previous_host_indices)
    if previous and has_survivor and cluster.host_count < previous.host_count:
        for limit in list_buffer_limits(job, first_limit):
            profile = AccessProfile(limit_buffer(job, limit), tuple(layouts), statistics, cluster)
            if repaired := derive_plan(profile, previous, previous_host_indices):
                return set_buffer_limit(repaired, limit)
    return search_with_largest_buffer(
        job,
        cluster.host_count,
        lambda job: create_plan(job, layouts, statistics, cluster, previous, previous_host_indices),
        first_limit,
    )
