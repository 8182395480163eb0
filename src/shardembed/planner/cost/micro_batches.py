"""Divides the micro-batches of a step among hosts."""

import heapq

import numpy as np
from numpy.typing import NDArray

# Smaller differences between hosts are not worth unequal traffic.
MIN_CAPACITY_RATIO = 1.1
MIN_SHARE_FRACTION = 0.05
BISECTION_COUNT = 40


def divide_micro_batches(count: int, capacities: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return each host's part of `count`, which minimizes the largest `part / capacity`."""
    if capacities.max() < MIN_CAPACITY_RATIO * capacities.min():
        return -np.diff(-np.arange(len(capacities) + 1) * count // len(capacities))
    counts = (count * capacities / capacities.sum()).astype(np.int64)
    finish_times = [(time, host) for host, time in enumerate((counts + 1) / capacities)]
    heapq.heapify(finish_times)
    for _ in range(count - counts.sum()):
        host = finish_times[0][1]
        counts[host] += 1
        heapq.heapreplace(finish_times, ((counts[host] + 1) / capacities[host], host))
    return counts


def round_shares(count: int, shares: NDArray[np.float64]) -> NDArray[np.int64]:
    """Return the parts of `count` that are nearest to being in proportion to `shares`."""
    parts = count * shares / shares.sum()
    counts = parts.astype(np.int64)
    counts[np.argsort(counts - parts, kind="stable")[: count - counts.sum()]] += 1
    return counts


def divide_by_link_rates(
    rates: NDArray[np.float64], fixed_fractions: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the shares of the samples and shards with which all links take the same time.

    A host with the share s sends s * (1 - s) of a step's vectors, and its element of
    `fixed_fractions` of their size whatever its share is.
    """
    if rates.max() < MIN_CAPACITY_RATIO * rates.min():
        return np.full(len(rates), 1 / len(rates))
    low, high = 0.0, (0.25 + fixed_fractions.max()) / rates.min()
    for _ in range(BISECTION_COUNT):
        seconds = (low + high) / 2
        shares = 0.5 - np.sqrt(0.25 - np.clip(seconds * rates - fixed_fractions, 0, 0.25))
        low, high = (seconds, high) if shares.sum() < 1 else (low, seconds)
    return np.maximum(shares, MIN_SHARE_FRACTION / len(rates))
