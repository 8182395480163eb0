"""The choice of the tables whose rows move to the hosts that use them, and of the pool size."""

import math
from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.config.tables import get_relocation_class
from shardembed.planner.cost import memory
from shardembed.planner.cost.access_profile import (
    UPDATES,
    AccessProfile,
    FloatArray,
    get_plan_setting,
)
from shardembed.planner.cost.loads import (
    build_shard_shapes,
    compute_shard_loads,
    compute_slot_bytes,
)
from shardembed.planner.exchange_settings import PlanResult
from shardembed.storage.plan import MAX_POOL_ROW_COUNT, TablePlan
from shardembed.storage.slots import SLOT_REUSE_STEP_COUNT

# The share of a table's traffic that relocation must save, to pay for tracking its rows.
MIN_TABLE_GAIN = 0.08
MIN_LINK_UTILIZATION = 0.65
MAX_POOL_MEMORY_FRACTION = 0.8
# A new placement can leave this part of the mean free memory on every host.
MEAN_FREE_MEMORY_FRACTION = 0.4
# The number of a manager's rows on a host varies at random. Pools cover this many deviations.
OCCUPANCY_DEVIATION_COUNT = 3
# Any segment can have rows of any host, so in a recovery the coordinator sends each host the record
# of every segment, and the host reads every index. See journal/design/relocated-commits.md.
MAX_RECOVERY_METADATA_SECONDS = 2.0
SEGMENTS_PER_HOST = 3
SEGMENT_RECORD_BYTES = 1100
INDEX_ENTRY_BYTES = 80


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
    if profile.host_count == 1:
        return False
    if setting != "auto":
        return setting
    shard_count = sum(len(table.hosts) for table in result.plan.tables if table.scheme == "dedup")
    segment_bytes = SEGMENT_RECORD_BYTES * profile.host_count + INDEX_ENTRY_BYTES * shard_count
    metadata_bytes = SEGMENTS_PER_HOST * profile.host_count * segment_bytes
    max_metadata_bytes = MAX_RECOVERY_METADATA_SECONDS * profile.cluster.link.bytes_per_second
    # `link_seconds` excludes commits, whose traffic would otherwise count as idle time of the link.
    exchange_seconds = estimate.step_seconds - estimate.commit_seconds
    is_link_busy = estimate.link_seconds > MIN_LINK_UTILIZATION * exchange_seconds
    return is_link_busy and metadata_bytes <= max_metadata_bytes


def mark_relocated_tables(profile: AccessProfile, result: PlanResult) -> list[TablePlan]:
    """Relocate each table for which that saves enough bytes."""
    tables = result.plan.embedding_tables
    shapes = build_shard_shapes(profile, tables)
    stationary = compute_shard_loads(profile, shapes, True)
    moving_shapes = shapes._replace(relocated_fractions=np.ones(len(shapes.row_counts)))
    moving = compute_shard_loads(profile, moving_shapes, True)
    shard_bytes = profile.remote_share * (stationary.reply_bytes + stationary.gradient_bytes)
    shard_savings = (1 - MIN_TABLE_GAIN) * shard_bytes - moving.relocated_bytes
    savings = np.bincount(shapes.table_indices, shard_savings)
    is_worthwhile = (savings > 0) | (profile.job.plan.relocation is True)
    return [
        replace(
            table, is_relocated=bool(is_worthwhile[index]) and can_relocate(profile, index, table)
        )
        for index, table in enumerate(tables)
    ]


def count_required_slots(profile: AccessProfile, tables: Sequence[TablePlan]) -> int:
    """Return the size of a pool with which no move lacks a slot.

    A row has two slots in the step of its move. A host also comes to hold its samples' share of the
    trained rows, which can be more than its shards have.
    """
    own_counts = defaultdict[object, FloatArray](lambda: np.zeros(profile.host_count))
    move_counts = defaultdict[object, float](float)
    for index, table in enumerate(tables):
        if table.is_relocated:
            key = get_relocation_class(profile.layouts[index])
            row_counts = np.diff(table.position_boundaries) * profile.trained_fractions[index]
            np.add.at(own_counts[key], list(table.hosts), row_counts)
            move_counts[key] += profile.access_counts[index, UPDATES]
    slot_counts = [0.0]
    for counts, move_count in zip(own_counts.values(), move_counts.values(), strict=True):
        held_counts = (counts.sum() + SLOT_REUSE_STEP_COUNT * move_count) * profile.sample_shares
        deviations = np.sqrt(held_counts * profile.host_count)
        slot_counts.append((held_counts - counts + OCCUPANCY_DEVIATION_COUNT * deviations).max())
    return math.ceil(max(slot_counts))


def choose_pool_row_count(
    profile: AccessProfile, tables: Sequence[TablePlan], result: PlanResult, moves_shards: bool
) -> int:
    """Return the slots per host and class that the memory left by `result` allows.

    With `moves_shards`, the fullest hosts can give shards to the others.
    """
    if (required_count := count_required_slots(profile, tables)) == 0:
        return 0
    host_free_bytes = np.array(
        [
            host.memory_bytes - estimate.memory_bytes
            for host, estimate in zip(profile.cluster.hosts, result.estimate.hosts, strict=True)
        ]
    )
    # The snapshot buffer grows with the shards, which include their location tables.
    buffer_factor = 1 + profile.job.commit.buffer_fraction
    for table, layout in zip(tables, profile.layouts, strict=False):
        if table.is_relocated:
            slot_bytes = compute_slot_bytes(profile, layout.get_row_bytes(layout.width))
            table_bytes = buffer_factor * slot_bytes * np.diff(table.position_boundaries)
            np.subtract.at(host_free_bytes, list(table.hosts), table_bytes)
    free_bytes = max(
        host_free_bytes.min(), moves_shards * MEAN_FREE_MEMORY_FRACTION * host_free_bytes.mean()
    )
    affordable_count = (
        MAX_POOL_MEMORY_FRACTION * free_bytes / memory.get_pool_bytes(profile.layouts, tables)
    )
    return max(0, int(min(required_count, affordable_count, MAX_POOL_ROW_COUNT)))
