"""Plans that keep shards where a previous plan has them."""

from collections.abc import Iterator, Sequence

import numpy as np
from msgspec.structs import replace

from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.cost.loads import get_shard_hosts
from shardembed.planner.options import (
    PREFERRED_SHARD_FRACTION,
    UNASSIGNED,
    OptionCosts,
    Strategy,
    enumerate_options,
    match_sharding,
)
from shardembed.planner.placement import Placement, bisect_shards, place_shards
from shardembed.storage.plan import Plan, Shard, TablePlan

# Shards of surviving hosts stop moving once every host is within this fraction of its share.
REBALANCE_TOLERANCE = 0.02
# The host that receives the most bytes determines the pause, so the lost bytes are spread evenly.
RESTORE_MEMORY_WEIGHT = 0.5


def find_retained_tables(
    profile: AccessProfile, previous: Plan, previous_host_indices: Sequence[int | None]
) -> list[TablePlan | None]:
    """Renumber each table's hosts. A table that is lost entirely or violates `sharding` is None."""
    new_indices = {index: new_index for new_index, index in enumerate(previous_host_indices)}
    tables = previous.embedding_tables
    row_blocks = np.array([[len(table.position_boundaries) - 1] for table in tables])
    column_blocks = np.array([[table.column_block_count] for table in tables])
    retained: list[TablePlan | None] = []
    for table, is_allowed in zip(
        tables, match_sharding(profile, row_blocks, column_blocks)[:, 0], strict=True
    ):
        hosts = tuple(new_indices.get(host, UNASSIGNED) for host in table.hosts)
        has_survivor = any(host != UNASSIGNED for host in hosts)
        retained.append(
            replace(table, hosts=hosts, is_relocated=False) if is_allowed and has_survivor else None
        )
    return retained


def split_lost_shards(
    profile: AccessProfile, tables: list[TablePlan], link_weight: float
) -> list[TablePlan]:
    """Halve large lost shards where that adds no traffic, so that several hosts share them."""
    for _ in range(profile.host_count.bit_length()):
        placement = Placement(profile, tables, link_weight)
        is_selected = placement.sizes.max(axis=1) > PREFERRED_SHARD_FRACTION
        is_selected &= (placement.hosts == UNASSIGNED) & placement.is_divisible
        if not is_selected.any():
            break
        tables = bisect_shards(profile, tables, is_selected)
    return tables


def iterate_incremental_tables(
    profile: AccessProfile,
    previous: Plan,
    previous_host_indices: Sequence[int | None],
    strategy: Strategy,
) -> Iterator[list[TablePlan]]:
    """Yield a placement that moves only lost shards, then one that also rebalances the others."""
    retained = find_retained_tables(profile, previous, previous_host_indices)
    costs = OptionCosts(profile, enumerate_options(profile, retained))
    chosen = costs.build_tables(costs.choose_options(strategy))
    # A scheme or a set of replicas can change without moving a shard.
    tables = [
        new
        if old is None
        else replace(old, scheme=new.scheme, is_replicated=new.is_replicated, hot_rows=new.hot_rows)
        for old, new in zip(retained, chosen, strict=True)
    ]
    tables = split_lost_shards(profile, tables, costs.link_weight)
    placement = place_shards(profile, tables, costs.link_weight, RESTORE_MEMORY_WEIGHT)
    if (placement.hosts == UNASSIGNED).any():
        return
    if placement.tables is tables:
        is_lost = get_shard_hosts(tables) == UNASSIGNED
        placement.balance_loads(0.0, is_movable=is_lost)
    yield placement.get_tables()
    placement = Placement(profile, placement.get_tables(), costs.link_weight)
    placement.balance_loads(REBALANCE_TOLERANCE, minimizes_movement=True)
    yield placement.get_tables()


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
