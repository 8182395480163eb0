"""Shrinks the snapshot buffer if the job then fits, or is faster.

See journal/design/launch-time.md.
"""

import dataclasses
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.tables import TableLayout
from shardembed.planner.cluster import ClusterDescription
from shardembed.planner.cost.access_profile import MAX_ALL_PAIRS_HOST_COUNT, AccessProfile
from shardembed.planner.cost.memory import has_intermediate_evaluation
from shardembed.planner.exchange_settings import build_cost_model
from shardembed.planner.migration import merge_column_blocks
from shardembed.planner.search import InfeasiblePlanError, PlanResult, create_plan, derive_plan
from shardembed.planner.statistics import Statistics
from shardembed.storage.plan import Plan

REDUCED_BUFFER_FRACTIONS = (1 / 8, 1 / 16)
# Memory may have restricted a plan that uses this much of it on some host.
MIN_LIMITING_MEMORY_FRACTION = 0.95
MIN_BUFFER_GAIN = 0.015
# A second search takes up to 10 s on a slow core, and gains up to a tenth of the job.
MIN_COMPARED_JOB_SECONDS = 100.0
# The part of a link that commits get while steps run.
COMMIT_LINK_FRACTION = 0.25
# If no repair fits, tables with more column blocks than each of these become whole rows.
MERGED_BLOCK_COUNTS = (2, 1)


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


def predict_buffer_wait(profile: AccessProfile, result: PlanResult) -> float:
    """Return the seconds per step for which training waits for space in the snapshot buffer."""
    model, estimate = build_cost_model(profile, result.plan), result.estimate
    interval_step_count = estimate.commit_interval_seconds / estimate.step_seconds
    step_bytes = np.array([host.commit_bytes for host in estimate.hosts])
    send_seconds = interval_step_count * step_bytes / profile.link_rates
    step_count = send_seconds.max() / COMMIT_LINK_FRACTION / estimate.step_seconds
    fractions = profile.compute_changed_fractions(max(step_count, 1) * profile.batch_size)
    changed_bytes = np.maximum(model.sum_table_fractions(fractions), 1)
    buffer_bytes = np.array([host.snapshot_bytes for host in estimate.hosts])
    # Once the buffer is full, the rest of the commit gets the whole link.
    wait_seconds = send_seconds * np.maximum(1 - buffer_bytes / changed_bytes, 0)
    return float(wait_seconds.max()) / interval_step_count


def predict_seconds(profile: AccessProfile, result: PlanResult) -> float:
    return result.estimate.step_seconds + predict_buffer_wait(profile, result)


def is_limited_by_memory(cluster: ClusterDescription, result: PlanResult) -> bool:
    """The grid needs free memory for column blocks, which save 8% of the bytes on 1,000 hosts."""
    hosts = zip(result.estimate.hosts, cluster.hosts, strict=True)
    return any(table.route == "grid" for table in result.plan.embedding_tables) and any(
        used.memory_bytes > MIN_LIMITING_MEMORY_FRACTION * host.memory_bytes for used, host in hosts
    )


def search_buffer_limits(
    profile: AccessProfile,
    search: Callable[[Job], PlanResult],
    first_limit: float | None = None,
) -> PlanResult:
    """Run `search` under `first_limit`, and under lower ones while the memory does not suffice.

    If memory may have restricted the result, it is compared with that of the lowest limit.
    If nothing fits, the buffers of intermediate evaluations are left to the budget. An evaluation
    that exceeds it is repeated after a recovery, when no training step is open.
    """
    limits, best = list_buffer_limits(profile.job, first_limit), None
    if profile.host_count > MAX_ALL_PAIRS_HOST_COUNT:  # Each search takes seconds.
        del limits[1:-1]

    for limit in limits:
        if best and limit != limits[-1]:
            continue
        try:
            result = set_buffer_limit(search(limit_buffer(profile.job, limit)), limit)
        except InfeasiblePlanError as error:
            if best or (error.resource == "memory" and limit != limits[-1]):
                continue
            if error.resource != "memory" or not has_intermediate_evaluation(profile.job):
                raise
            evaluation = replace(profile.job.evaluation, interval_steps=None)
            profile = dataclasses.replace(profile, job=replace(profile.job, evaluation=evaluation))
            return search_buffer_limits(profile, search, first_limit)
        if best is None or (
            predict_seconds(profile, result)
            < (1 - MIN_BUFFER_GAIN) * predict_seconds(profile, best)
        ):
            best = result
        is_short = profile.step_count * result.estimate.step_seconds < MIN_COMPARED_JOB_SECONDS
        if is_short or not is_limited_by_memory(profile.cluster, result):
            break
    assert best
    return best


def repair_under_limits(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> PlanResult | None:
    """Return the repair with the largest buffer, unless a smaller one retains relocation."""

    def repair(plan: Plan, limit: float | None) -> PlanResult | None:
        limited = dataclasses.replace(profile, job=limit_buffer(profile.job, limit))
        result = derive_plan(limited, plan, previous_host_indices)
        return result and set_buffer_limit(result, limit)

    limits, first = list_buffer_limits(profile.job, previous.max_buffer_fraction), None
    for result in filter(None, (repair(previous, limit) for limit in limits)):
        if result.plan.relocation_pool_row_count or not previous.relocation_pool_row_count:
            if first and predict_seconds(profile, first) < predict_seconds(profile, result):
                break
            return result
        first = first or result
    # Whole rows need less memory, and all other tables then still keep their shards.
    for max_block_count in MERGED_BLOCK_COUNTS:
        if not first and (merged := merge_column_blocks(previous, max_block_count)) != previous:
            first = repair(merged, limits[-1])
    return first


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
    if previous and has_survivor and cluster.host_count <= previous.host_count:
        profile = AccessProfile(job, tuple(layouts), statistics, cluster)
        if repaired := repair_under_limits(profile, previous, previous_host_indices):
            return repaired
    return search_buffer_limits(
        AccessProfile(job, tuple(layouts), statistics, cluster),
        lambda job: create_plan(job, layouts, statistics, cluster, previous, previous_host_indices),
        first_limit,
    )
