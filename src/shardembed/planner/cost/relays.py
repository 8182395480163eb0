"""The bytes that the relays of the grid forward, copy, pool and deduplicate."""

import functools
from collections.abc import Sequence

import numpy as np

from shardembed.config.host_grid import HostGrid
from shardembed.planner.cost.access_profile import AccessProfile, BoolArray, FloatArray, IntArray
from shardembed.planner.cost.loads import (
    ShardLoads,
    ShardShapes,
    build_shard_shapes,
    compute_shard_loads,
)
from shardembed.storage.plan import TablePlan

# Relative to the median host.
MIN_EXCLUDED_LOAD_RATIO = 1.45


@functools.lru_cache(maxsize=4)
def list_relays(host_count: int, excluded_relays: tuple[int, ...] = ()) -> IntArray:
    """Return the relay of each host for each column."""
    grid = HostGrid(host_count, excluded_relays)
    relays = np.arange(host_count)[:, None] // grid.width * grid.width + np.arange(grid.width)
    is_irregular = (relays >= host_count) | np.isin(relays, excluded_relays)
    for host, column in np.argwhere(is_irregular).tolist():
        relays[host, column] = grid.get_relay(host, column)
    return relays


def sum_by_relay(values: FloatArray, excluded_relays: tuple[int, ...] = ()) -> FloatArray:
    """Return for each host the sum of `values` over its sources, itself included.

    `values` has one entry per host, or one per host and column.
    """
    relays = list_relays(len(values), excluded_relays)
    weights = np.broadcast_to(values.reshape(len(values), -1), relays.shape)
    return np.bincount(relays.ravel(), weights.ravel()).astype(np.float64)


def compute_relay_shares(profile: AccessProfile, excluded_relays: tuple[int, ...]) -> FloatArray:
    """Return each host's part of the work of all relays."""
    source_counts = sum_by_relay(np.ones(profile.host_count), excluded_relays)
    return source_counts * sum_by_column(profile.sample_shares) / profile.host_count


def select_excluded_relays(profile: AccessProfile) -> tuple[int, ...]:
    """Return the hosts that have slow cores, or more samples than suits them."""
    if not profile.allows_grid:
        return ()
    sample_shares = np.maximum(profile.sample_shares, np.median(profile.sample_shares))
    loads = sample_shares / profile.cpu_capacities
    min_load, excluded = MIN_EXCLUDED_LOAD_RATIO * np.median(loads), list[int]()
    grid = HostGrid(profile.host_count)
    for host in sorted(np.flatnonzero(loads > min_load).tolist(), key=lambda host: -loads[host]):
        substitutes = HostGrid(profile.host_count, [*excluded, host]).get_substitutes(host)
        # They must not become slower than that host was.
        if len(substitutes) * MIN_EXCLUDED_LOAD_RATIO > len(grid.get_column_hosts(host)):
            excluded.append(host)
    return tuple(sorted(excluded))


def sum_by_column(values: FloatArray) -> FloatArray:
    """Return for each host the sum of `values` over its column, itself included."""
    columns = np.arange(len(values)) % HostGrid(len(values)).width
    return np.bincount(columns, values)[columns].astype(np.float64)


def count_column_hosts(host_count: int) -> FloatArray:
    return sum_by_column(np.ones(host_count))


@functools.cache
def compute_forwarded_fraction(host_count: int) -> float:
    """Return the fraction of the pairs of hosts that are two hops apart."""
    pair_count = (sum_by_relay(np.ones(host_count)) - 1) @ (count_column_hosts(host_count) - 1)
    return float(pair_count) / (host_count * (host_count - 1))


def compute_broadcast_bytes(
    owned_bytes: FloatArray, excluded_relays: tuple[int, ...] = ()
) -> FloatArray:
    """Return the bytes that each host sends so that all receive everybody's `owned_bytes` once."""
    host_count = len(owned_bytes)
    first_hop = owned_bytes * (HostGrid(host_count).width - 1)
    return first_hop + sum_by_relay(owned_bytes, excluded_relays) * (
        count_column_hosts(host_count) - 1
    )


def compute_reply_bytes(
    owner_bytes: FloatArray,
    pooled_bytes: FloatArray,
    shares: FloatArray,
    relay_shares: FloatArray,
    excluded_relays: tuple[int, ...] = (),
) -> tuple[FloatArray, FloatArray]:
    """Return the bytes that each host sends and receives on both hops from owners to requesters.

    Each relay receives its element of `relay_shares` of its owners' `owner_bytes`. Each requester
    receives its element of `shares` of all `pooled_bytes`. Gradients and IDs take the reverse path.
    `pooled_bytes` may have one entry per host and column.
    """
    column_sum = relay_shares[: HostGrid(len(shares)).width].sum()
    relayed_bytes = sum_by_relay(pooled_bytes, excluded_relays)
    return (
        owner_bytes * (column_sum - relay_shares)
        + relayed_bytes * (sum_by_column(shares) - shares),
        (sum_by_relay(owner_bytes, excluded_relays) - owner_bytes) * relay_shares
        + (sum_by_column(relayed_bytes) - relayed_bytes) * shares,
    )


def list_row_block_starts(shapes: ShardShapes) -> IntArray:
    """Return for each shard the one that has the first columns of its rows."""
    indices = np.arange(len(shapes.table_indices))
    table_starts = np.searchsorted(shapes.table_indices, shapes.table_indices)
    return indices - (indices - table_starts) % shapes.column_block_counts


def list_group_starts(shapes: ShardShapes, shard_rows: IntArray) -> IntArray:
    """Return for each shard the first of its group: a pooled column block in one grid row."""
    indices = np.arange(len(shard_rows))
    table_starts = np.searchsorted(shapes.table_indices, shapes.table_indices)
    first_blocks = table_starts + indices - list_row_block_starts(shapes)
    keys = np.where(shapes.is_pooled, first_blocks, indices) + len(indices) * shard_rows
    _, first_shards, groups = np.unique(keys, return_index=True, return_inverse=True)
    return first_shards[groups]


def merge_shard_groups(shapes: ShardShapes, group_starts: IntArray) -> tuple[IntArray, ShardShapes]:
    """Return the first shard and the shape of each group."""
    first_shards, groups = np.unique(group_starts, return_inverse=True)
    merged = ShardShapes._make(values[first_shards] for values in shapes)
    for name in ("row_counts", "sharded_counts", "replicated_counts"):
        getattr(merged, name).fill(0)
        np.add.at(getattr(merged, name), groups, getattr(shapes, name))
    return first_shards, merged


def select_grid_shards(tables: Sequence[TablePlan]) -> BoolArray:
    return np.repeat([t.route == "grid" for t in tables], [len(table.hosts) for table in tables])


def compute_owner_loads(
    profile: AccessProfile,
    tables: Sequence[TablePlan],
    pool_row_count: int,
    is_packed: bool,
    loads: ShardLoads,
) -> ShardLoads:
    """Return `loads` after relays have merged the requests for the shards on the grid."""
    if profile.host_count == 1 or not (is_on_grid := select_grid_shards(tables)).any():
        return loads
    shapes = build_shard_shapes(profile.relay_profile, tables, pool_row_count)
    merged = compute_shard_loads(profile.relay_profile, shapes, is_packed)
    return ShardLoads._make(np.where(is_on_grid, merged, loads))


def compute_relayed_bytes(
    profile: AccessProfile, shapes: ShardShapes, is_grouped: BoolArray
) -> FloatArray:
    """Return each shard's part of the relays' replies, if each group is a whole column block."""
    factors = np.where(is_grouped, profile.row_counts[shapes.table_indices] / shapes.row_counts, 1)
    whole = shapes._replace(sharded_counts=shapes.sharded_counts * factors[:, None])
    return compute_shard_loads(profile, whole, True).reply_bytes / factors
