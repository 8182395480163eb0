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


@functools.lru_cache(maxsize=4)
def list_relays(host_count: int) -> IntArray:
    """Return the relay of each host for each column."""
    grid = HostGrid(host_count)
    relays = np.arange(host_count)[:, None] // grid.width * grid.width + np.arange(grid.width)
    for host in range(host_count - host_count % grid.width, host_count):
        relays[host] = grid.get_relays(host)
    return relays


def sum_by_relay(values: FloatArray) -> FloatArray:
    """Return for each host the sum of `values` over its sources, itself included."""
    relays = list_relays(len(values))
    return np.bincount(relays.ravel(), values.repeat(relays.shape[1])).astype(np.float64)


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


def compute_broadcast_bytes(owned_bytes: FloatArray) -> FloatArray:
    """Return the bytes that each host sends so that all receive everybody's `owned_bytes` once."""
    host_count = len(owned_bytes)
    first_hop = owned_bytes * (HostGrid(host_count).width - 1)
    return first_hop + sum_by_relay(owned_bytes) * (count_column_hosts(host_count) - 1)


def compute_reply_bytes(
    owner_bytes: FloatArray, pooled_bytes: FloatArray, shares: FloatArray, relay_shares: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the bytes that each host sends and receives on both hops from owners to requesters.

    Each relay receives its element of `relay_shares` of its owners' `owner_bytes`. Each requester
    receives its element of `shares` of all `pooled_bytes`. Gradients and IDs take the reverse path.
    """
    column_sum = relay_shares[: HostGrid(len(shares)).width].sum()
    relayed_bytes = sum_by_relay(pooled_bytes)
    return (
        owner_bytes * (column_sum - relay_shares)
        + relayed_bytes * (sum_by_column(shares) - shares),
        (sum_by_relay(owner_bytes) - owner_bytes) * relay_shares
        + (pooled_bytes.sum() - relayed_bytes) * shares,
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
