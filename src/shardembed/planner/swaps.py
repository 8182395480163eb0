"""The inner loop of `Placement.balance_loads`. See journal/design/plan-search.md."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.jit.compilation import load_kernel, short_kernel

NO_SHARD = -1
MIN_GAIN = 1e-9


class ShardArrays(NamedTuple):
    """The attributes of a `Placement` that have one entry per shard."""

    sizes: NDArray[np.float64]  # [shard, resource]
    memory_bytes: NDArray[np.float64]
    committed_bytes: NDArray[np.float64]
    hosts: NDArray[np.int64]
    table_indices: NDArray[np.int64]
    is_grouped: NDArray[np.bool_]
    is_divisible: NDArray[np.bool_]


class HostArrays(NamedTuple):
    marginals: NDArray[np.float64]  # [host, resource]: the weights times the totals.
    curvatures: NDArray[np.float64]  # [host, resource]
    free_bytes: NDArray[np.float64]
    free_disk_bytes: NDArray[np.float64]
    table_shard_counts: NDArray[np.int32]  # [table, host]
    grid_width: int


@short_kernel
def find_best_swap(
    shards: ShardArrays,
    hosts: HostArrays,
    outgoing: NDArray[np.int64],
    incoming: NDArray[np.int64],
    partners: NDArray[np.int64],
    minimizes_movement: bool,
    added_bytes: float,
) -> tuple[int, int, int]:
    """Return the shard to send, the shard to receive and the partner, or NO_SHARD for each.

    All `outgoing` shards are on one host. A move is a swap for NO_SHARD with one of `partners`.
    With `minimizes_movement`, a gain is relative to `added_bytes` plus the sent shard's bytes.
    """
    source, counts = shards.hosts[outgoing[0]], hosts.table_shard_counts
    resource_count, column_count = shards.sizes.shape[1], len(incoming) + len(partners)
    marginals, own_curvatures = hosts.marginals, hosts.curvatures
    # Sending d = outgoing - incoming to a host adds slope * d + curvature * d**2.
    sizes = np.zeros((resource_count, column_count))
    slopes, curvatures = np.empty_like(sizes), np.empty_like(sizes)
    for index in range(column_count):
        is_swap = index < len(incoming)
        host = shards.hosts[incoming[index]] if is_swap else partners[index - len(incoming)]
        for resource in range(resource_count):
            if is_swap:
                sizes[resource, index] = shards.sizes[incoming[index], resource]
            slopes[resource, index] = 2 * (marginals[host, resource] - marginals[source, resource])
            curvatures[resource, index] = (
                own_curvatures[host, resource] + own_curvatures[source, resource]
            )
    changes = np.empty(column_count)
    best, best_change = (NO_SHARD, NO_SHARD, NO_SHARD), 0.0
    for sent in outgoing:
        changes[:] = 0
        for resource in range(resource_count):
            sent_size = shards.sizes[sent, resource]
            for index in range(column_count):
                size = sent_size - sizes[resource, index]
                changes[index] += (
                    slopes[resource, index] + curvatures[resource, index] * size
                ) * size
        divisor = shards.memory_bytes[sent] + added_bytes if minimizes_movement else 1.0
        for index in range(column_count):
            change = changes[index]
            if not (change <= -MIN_GAIN and change / divisor < best_change):
                continue
            is_swap = index < len(incoming)
            received = incoming[index] if is_swap else NO_SHARD
            host = shards.hosts[received] if is_swap else partners[index - len(incoming)]
            net_bytes = shards.memory_bytes[sent] - is_swap * shards.memory_bytes[received]
            if not -hosts.free_bytes[source] <= net_bytes <= hosts.free_bytes[host]:
                continue
            net_bytes = shards.committed_bytes[sent] - is_swap * shards.committed_bytes[received]
            if not -hosts.free_disk_bytes[source] <= net_bytes <= hosts.free_disk_bytes[host]:
                continue
            is_grouped = shards.is_grouped[sent] or (is_swap and shards.is_grouped[received])
            if is_grouped and host // hosts.grid_width != source // hosts.grid_width:
                continue
            # The shards of a table that is not divisible stay on as many hosts as possible.
            table, other_table = shards.table_indices[sent], shards.table_indices[received]
            is_spread = shards.is_divisible[sent] or counts[table, host] < counts[table, source]
            if is_swap and not shards.is_divisible[received]:
                is_spread &= counts[other_table, source] < counts[other_table, host]
            if is_spread or (is_swap and table == other_table):
                best, best_change = (sent, received, host), change / divisor
    return best


def load_planner_kernels() -> None:
    matrix, floats, indices = np.empty((0, 0)), np.empty(0), np.empty(0, np.int64)
    flags = np.empty(0, np.bool_)
    shards = ShardArrays(matrix, floats, floats, indices, indices, flags, flags)
    hosts = HostArrays(matrix, matrix, floats, floats, np.empty((0, 0), np.int32), 1)
    load_kernel(find_best_swap, shards, hosts, indices, indices, indices, False, 0.0)
