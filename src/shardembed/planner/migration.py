"""Plans that keep shards where a previous plan has them. See journal/design/plan-repair.md.

A host keeps a shard in memory only if its rectangle is unchanged, so only lost shards are cut.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.planner.cost.access_profile import AccessProfile, BoolArray, FloatArray, IntArray
from shardembed.planner.cost.loads import ShardShapes, compute_shard_loads, get_shard_hosts
from shardembed.planner.cost.relays import select_excluded_relays
from shardembed.planner.exchange_settings import PlanResult, choose_exchange_settings, estimate_plan
from shardembed.planner.feasibility import (
    DISK_PLACEMENT_COUNT,
    compute_disk_capacities,
    find_disk_error,
)
from shardembed.planner.key_table import keep_key_shards
from shardembed.planner.options import UNASSIGNED, compute_link_bytes, match_plan_settings
from shardembed.planner.placement import (
    MIN_TRANSFER_SECONDS,
    Placement,
    place_shards,
    split_row_blocks,
)
from shardembed.planner.relocated_plan import add_relocation, build_relocated_plan
from shardembed.storage.plan import Plan, Shard, TablePlan

# Shards of surviving hosts stop moving once every host is within this fraction of its share.
REBALANCE_TOLERANCE = 0.02
# A lost shard with less than this fraction of a host's mean load is not cut to balance loads.
MIN_PART_LOAD_FRACTION = 0.05
# Each part of a pooled shard sends a vector per bag. A recovery compares the cuts that add each of
# these fractions to the traffic of a step.
ADDED_TRAFFIC_FRACTIONS = (0.03, 0.1, 0.3)
# It expects to train for this long, until the lost hosts return or a review changes the plan.
REPAIRED_PLAN_SECONDS = 300.0


def assign_lost_indices(
    previous_host_count: int, previous_host_indices: Sequence[int | None]
) -> list[int | None]:
    """Give new hosts the indices of lost ones: their own index if possible, else in order."""
    lost_indices = set(range(previous_host_count)) - set(previous_host_indices)
    indices = [
        index if previous is None and index in lost_indices else previous
        for index, previous in enumerate(previous_host_indices)
    ]
    remaining = iter(sorted(lost_indices - set(indices)))
    return [next(remaining, None) if index is None else index for index in indices]


def renumber_hosts(previous: Plan, previous_host_indices: Sequence[int | None]) -> list[TablePlan]:
    new_indices = {index: new_index for new_index, index in enumerate(previous_host_indices)}
    return [
        replace(table, hosts=tuple(new_indices.get(host, UNASSIGNED) for host in table.hosts))
        for table in previous.embedding_tables
    ]


def clear_relocation(tables: Sequence[TablePlan]) -> list[TablePlan]:
    return [replace(table, is_relocated=False) for table in tables]


def unassign_incomplete_row_blocks(table: TablePlan) -> TablePlan:
    """Only a row block of which no column block has a host can be cut by rows."""
    hosts = np.reshape(table.hosts, (-1, table.column_block_count))
    hosts[(hosts == UNASSIGNED).any(axis=1)] = UNASSIGNED
    return replace(table, hosts=tuple(hosts.ravel().tolist()))


def merge_column_blocks(plan: Plan, max_block_count: int) -> Plan:
    """Return `plan` without hosts or column splits for the tables that have more column blocks."""
    tables = tuple(
        replace(
            table,
            column_boundaries=(0, table.column_boundaries[-1]),
            hosts=(UNASSIGNED,) * (len(table.position_boundaries) - 1),
        )
        if table.column_block_count > max_block_count
        else table
        for table in plan.tables
    )
    return replace(plan, tables=tables)


def select_lost_row_blocks(placement: Placement) -> BoolArray:
    """Select the shards of row blocks of which no column block has a host."""
    widths = placement.shapes.column_block_counts
    table_starts = np.searchsorted(placement.table_indices, placement.table_indices)
    block_starts = np.arange(len(widths)) - (np.arange(len(widths)) - table_starts) % widths
    return np.bincount(block_starts, placement.hosts != UNASSIGNED)[block_starts] == 0


def compute_split_bytes(
    profile: AccessProfile, placement: Placement, shards: IntArray, part_counts: IntArray
) -> float:
    """Return the traffic of `shards` in a step if each is cut into its count of row blocks."""
    shapes = ShardShapes._make(values[shards] for values in placement.shapes)
    parts = shapes._replace(
        row_counts=shapes.row_counts / part_counts,
        sharded_counts=shapes.sharded_counts / part_counts[:, None],
        replicated_counts=shapes.replicated_counts / part_counts[:, None],
    )
    loads = compute_shard_loads(profile, parts, profile.job.plan.packing is not False)
    return float(compute_link_bytes(profile, loads) @ part_counts)


def count_lost_parts(
    profile: AccessProfile, placement: Placement, traffic_fraction: float
) -> IntArray:
    """Return the parts of each shard with which no host receives much more than an even share."""
    loads, is_lost = placement.loads, placement.hosts == UNASSIGNED
    min_bytes = MIN_TRANSFER_SECONDS * profile.link_rates.mean()
    share_bytes = max(loads.value_bytes[is_lost].sum() / profile.host_count, min_bytes)
    step_loads = placement.sizes[:, :3]
    share_loads = step_loads[is_lost].sum(axis=0) / profile.host_count
    load_ratios = (step_loads / np.maximum(share_loads, MIN_PART_LOAD_FRACTION)).max(axis=1)
    ratios = np.maximum(loads.value_bytes / share_bytes, load_ratios)
    is_cut = select_lost_row_blocks(placement)
    is_cut &= profile.table_settings["sharding"][placement.table_indices, 0] != "replicated"
    part_counts = np.where(is_cut, np.clip(np.ceil(ratios), 1, profile.host_count), 1).astype(int)

    pooled = np.flatnonzero(placement.shapes.is_pooled & (part_counts > 1))
    link_bytes = compute_link_bytes(profile, loads)
    budget = traffic_fraction * (link_bytes + loads.relocated_bytes).sum()
    budget += link_bytes[pooled].sum()
    scale = 1.0
    while compute_split_bytes(profile, placement, pooled, part_counts[pooled]) > budget:
        scale *= 1.2
        part_counts[pooled] = np.minimum(np.ceil(ratios[pooled] / scale), part_counts[pooled])
    return part_counts


def spread_lost_shards(
    profile: AccessProfile,
    tables: Sequence[TablePlan],
    relocation_pool_row_count: int,
    disk_capacities: FloatArray | float = np.inf,
) -> list[Placement]:
    """Return the complete placements of the distinct cuts for ADDED_TRAFFIC_FRACTIONS."""
    uncut = Placement(profile, tables, None, relocation_pool_row_count)
    if uncut.is_complete:
        return [uncut]
    counts = (count_lost_parts(profile, uncut, fraction) for fraction in ADDED_TRAFFIC_FRACTIONS)
    placements = []
    for part_counts in {each.tobytes(): each for each in counts}.values():
        tables = split_row_blocks(profile, uncut.get_tables(), part_counts)
        placement = place_shards(
            profile, tables, None, relocation_pool_row_count, True, disk_capacities
        )
        if placement.is_complete and placement.tables is tables:
            placement.balance_loads(0.0, get_shard_hosts(tables) == UNASSIGNED, swaps_per_host=0)
        placements.append(placement)
    return [placement for placement in placements if placement.is_complete]


def complete_plan(profile: AccessProfile, tables: Sequence[TablePlan]) -> PlanResult | None:
    """Return the plan of `tables` if it fits onto the disks. Relocation stays if its pools fit."""
    stationary = choose_exchange_settings(profile, clear_relocation(tables))
    if find_disk_error(profile, stationary.estimate):
        return None
    if any(table.is_relocated for table in tables):
        return build_relocated_plan(profile, stationary, tables) or stationary
    return (
        add_relocation(profile, stationary) if profile.job.plan.relocation is True else stationary
    )


def retain_plan(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> PlanResult | None:
    """Return `previous` for as many hosts, if each can hold the shards of its earlier index."""
    indices = assign_lost_indices(previous.host_count, previous_host_indices)
    tables = renumber_hosts(previous, indices)
    if len(indices) != previous.host_count or not match_plan_settings(profile, tables):
        return None
    counts = previous.micro_batch_counts
    counts = counts and tuple(counts[index] for index in indices if index is not None)
    hidden_tables = previous.tables[len(tables) :]
    plan = replace(previous, tables=(*tables, *hidden_tables), micro_batch_counts=counts)
    plan = keep_key_shards(plan, previous, indices)
    profile = profile.replace_cluster(micro_batch_counts=counts)
    if plan.excluded_relays:  # A spare may have replaced one of them.
        plan = replace(plan, excluded_relays=select_excluded_relays(profile))
    if not Placement(profile, tables, None, plan.relocation_pool_row_count).is_complete:
        return None
    estimate = estimate_plan(profile, plan)
    return None if find_disk_error(profile, estimate) else PlanResult(plan, estimate)


def repair_plan(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> PlanResult | None:
    """Return a plan in which survivors receive only lost shards, or None if that does not fit.

    A new host takes the shards of a lost one, or else some of those of the survivors.
    """
    indices = assign_lost_indices(previous.host_count, previous_host_indices)
    tables = renumber_hosts(previous, indices)
    if not match_plan_settings(profile, tables):
        return None

    unassigned = [
        unassign_incomplete_row_blocks(table) if UNASSIGNED in table.hosts else table
        for table in tables
    ]
    variants = [tables] if unassigned == tables else [tables, unassigned]

    def list_placements(disk_capacities: FloatArray | float) -> list[Placement]:
        placements = list[Placement]()
        for pool_row_count in dict.fromkeys([previous.relocation_pool_row_count, 0]):
            for variant in variants:
                placements += spread_lost_shards(profile, variant, pool_row_count, disk_capacities)
            if placements:
                break
        joining = np.flatnonzero([index is None for index in indices])
        for placement in placements if len(joining) else ():
            placement.balance_loads(
                REBALANCE_TOLERANCE, minimizes_movement=True, destinations=joining
            )
        return placements

    def complete_plans(placements: Sequence[Placement]) -> list[PlanResult]:
        results = filter(None, (complete_plan(profile, each.get_tables()) for each in placements))
        return [
            each._replace(plan=keep_key_shards(each.plan, previous, indices)) for each in results
        ]

    results = complete_plans(placements := list_placements(np.inf))
    # A new plan would make every survivor load and seed all of its rows again.
    for _ in range(DISK_PLACEMENT_COUNT):
        if results or not placements:
            break
        stationary = choose_exchange_settings(profile, clear_relocation(placements[0].get_tables()))
        capacities = compute_disk_capacities(profile, placements[0], stationary.estimate)
        results = complete_plans(placements := list_placements(capacities))

    def compute_step_rate(result: PlanResult) -> float:
        """The host that receives the most bytes determines the pause, which counts too."""
        moved_bytes = compute_moved_bytes(profile, result.plan, previous, previous_host_indices)
        pause_seconds = float((moved_bytes / profile.link_rates).max())
        step_count = REPAIRED_PLAN_SECONDS / result.estimate.step_seconds
        return step_count / (REPAIRED_PLAN_SECONDS + pause_seconds)

    return max(results, key=compute_step_rate) if len(results) > 1 else next(iter(results), None)


def rebalance_plan(
    profile: AccessProfile, tables: Sequence[TablePlan], relocation_pool_row_count: int
) -> PlanResult | None:
    """Return a plan that moves few shards of `tables` to balance the same hosts."""
    placement = Placement(profile, tables, None, relocation_pool_row_count)
    placement.assign_shards(by_memory=False)
    if not placement.is_complete:
        return None
    placement.balance_loads(REBALANCE_TOLERANCE, minimizes_movement=True)
    return complete_plan(profile, placement.get_tables())


def compute_moved_bytes(
    profile: AccessProfile, plan: Plan, previous: Plan, previous_host_indices: Sequence[int | None]
) -> list[int]:
    """Return the size of the shards that each host of `plan` does not hold in `previous`."""
    held: set[tuple[int | None, Shard]] = set(previous.iterate_shards())
    moved_bytes = [0] * plan.host_count
    for host_index, shard in plan.iterate_shards():
        if (previous_host_indices[host_index], shard) not in held:
            row_bytes = profile.layouts[shard.table_index].get_row_bytes(shard.column_count)
            moved_bytes[host_index] += shard.row_count * row_bytes
    return moved_bytes
