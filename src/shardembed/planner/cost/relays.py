"""The bytes that the relays of the grid forward, copy and add."""

import functools

import numpy as np

from shardembed.config.host_grid import HostGrid
from shardembed.planner.cost.access_profile import FloatArray, IntArray


@functools.lru_cache(maxsize=4)
def list_relays(host_count: int) -> IntArray:
    """Return the relay of each host for each column."""
    grid = HostGrid(host_count)
    return np.array([grid.get_relays(host) for host in range(host_count)])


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


def compute_reduction_bytes(
    owned_bytes: FloatArray, has_samples: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the bytes that each host sends and receives for the gradients of `owned_bytes`."""
    column_bytes = sum_by_column(owned_bytes)
    return (
        has_samples * (owned_bytes.sum() - column_bytes) + column_bytes - owned_bytes,
        (sum_by_relay(has_samples) - has_samples) * column_bytes
        + (count_column_hosts(len(owned_bytes)) - 1) * owned_bytes,
    )
