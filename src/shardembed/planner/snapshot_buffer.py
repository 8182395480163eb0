"""Shrinks the snapshot buffer of a job that otherwise does not fit. See journal/launch-time.md."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.search import InfeasiblePlanError, PlanResult, create_plan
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


def search_with_largest_buffer(
    job: Job, search: Callable[[Job], PlanResult], limit: float | None = None
) -> PlanResult:
    """Run `search` under `limit`, and under each lower one while the memory does not suffice."""
    while True:
        limited_job = limit_buffer(job, limit)
        try:
            return set_buffer_limit(search(limited_job), limit)
        except InfeasiblePlanError as error:
            fraction = limited_job.commit.buffer_fraction
            limit = next((each for each in REDUCED_BUFFER_FRACTIONS if each < fraction), None)
            if limit is None or error.resource != "memory":
                raise


def create_fitting_plan(
    job: Job,
    layouts: Sequence[TableLayout],
    statistics: Statistics,
    cluster: ClusterDescription,
    previous: Plan | None = None,
    previous_host_indices: Sequence[int | None] = (),
) -> PlanResult:
    """As `create_plan`. The buffer never grows, since that could move the shards of `previous`."""
    return search_with_largest_buffer(
        job,
        lambda job: create_plan(job, layouts, statistics, cluster, previous, previous_host_indices),
        previous.max_buffer_fraction if previous else None,
    )
