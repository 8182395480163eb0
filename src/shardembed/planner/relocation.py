"""The choice of the tables whose rows move to the hosts that use them, and of the pool size."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.tables import get_relocation_class
from shardembed.planner.cost import memory
from shardembed.planner.cost.access_profile import AccessProfile, get_plan_setting
from shardembed.planner.cost.estimate import estimate_relocated_row_returns
from shardembed.planner.cost.loads import build_shard_shapes, compute_shard_loads
from shardembed.planner.exchange_settings import PlanResult
from shardembed.storage.plan import TablePlan, get_max_pool_quota

# Each host's list of moves has a header that grows with the square of the host count.
MAX_RELOCATION_HOST_COUNT = 128
# Relocated rows return to their owners before each commit, which costs more than it saves if that
# is often.
MIN_COMMIT_INTERVAL_SECONDS = 20.0
# The share of a table's traffic that relocation must save, to pay for its part of the relocation
# pools.
MIN_TABLE_GAIN = 0.08
RELOCATED_ROW_MEMORY_FRACTION = 0.8
# Each owner has an equal quota of every pool, but owners have unequal numbers of rows.
RELOCATED_ROW_MARGIN_FACTOR = 1.1


def can_relocate(profile: AccessProfile, table_index: int, table: TablePlan) -> bool:
    job, layout = profile.job, profile.layouts[table_index]
    return (
        table.scheme == "dedup"
        and table.column_block_count == 1
        and not (table.is_replicated or table.hot_rows or layout.is_frozen)
        and get_relocation_class(layout) is not None
        and get_plan_setting(job, job.tables[table_index], "route") in ("auto", job.plan.route)
        and job.plan.route != "direct"
    )


def is_relocation_promising(profile: AccessProfile, result: PlanResult) -> bool:
    """Return whether a variant of `result` with relocation is worth evaluating."""
    setting, estimate = profile.job.plan.relocation, result.estimate
    if not 1 < profile.host_count <= MAX_RELOCATION_HOST_COUNT:
        return False
    if setting != "auto":
        return setting
    commit = profile.job.commit
    interval_seconds = estimate.step_seconds * profile.step_count
    if commit.interval_steps is not None or commit.interval_seconds != "auto":
        interval_seconds = min(interval_seconds, estimate.commit_interval_seconds)
    return (
        estimate.link_seconds > estimate.compute_seconds
        and interval_seconds >= MIN_COMMIT_INTERVAL_SECONDS
    )


def mark_relocated_tables(profile: AccessProfile, result: PlanResult) -> list[TablePlan]:
    """Relocate the group of compatible tables that saves the most bytes, including the returns.

    A table gains only if its rows are used several times between two commits.
    """
    tables, estimate = result.plan.tables[:-1], result.estimate
    shapes = build_shard_shapes(profile, tables)
    stationary = compute_shard_loads(profile, shapes, True)
    moving_shapes = shapes._replace(relocated_fractions=np.ones(len(shapes.row_counts)))
    moving = compute_shard_loads(profile, moving_shapes, True)
    shard_bytes = profile.remote_share * (stationary.reply_bytes + stationary.gradient_bytes)
    interval_steps = estimate.commit_interval_seconds / estimate.step_seconds
    return_bytes = estimate_relocated_row_returns(profile, moving_shapes, moving, interval_steps)
    shard_savings = (1 - MIN_TABLE_GAIN) * shard_bytes - moving.relocated_bytes - return_bytes
    savings = np.bincount(shapes.table_indices, shard_savings)
    is_worthwhile = (savings > 0) | (profile.job.plan.relocation is True)
    groups: defaultdict[object, set[int]] = defaultdict(set)
    for index, (table, layout) in enumerate(zip(tables, profile.layouts, strict=False)):
        if is_worthwhile[index] and can_relocate(profile, index, table):
            groups[get_relocation_class(layout)].add(index)
    chosen = max(groups.values(), key=lambda group: savings[list(group)].sum(), default=set())
    return [replace(table, is_relocated=index in chosen) for index, table in enumerate(tables)]


def choose_pool_row_count(
    profile: AccessProfile, tables: Sequence[TablePlan], result: PlanResult
) -> int:
    """Return the pool slots per host that the memory left by `result` allows."""
    free_bytes = min(
        host.memory_bytes - estimate.memory_bytes
        for host, estimate in zip(profile.cluster.hosts, result.estimate.hosts, strict=True)
    )
    if (required_count := profile.count_required_relocated_rows(tables)) == 0:
        return 0
    affordable_count = (
        RELOCATED_ROW_MEMORY_FRACTION * free_bytes / memory.get_pool_bytes(profile, tables)
    )
    peer_count = profile.host_count - 1
    quota = math.ceil(RELOCATED_ROW_MARGIN_FACTOR * required_count / peer_count)
    max_quota = min(affordable_count // peer_count, get_max_pool_quota(profile.host_count))
    return peer_count * int(min(quota, max_quota))
