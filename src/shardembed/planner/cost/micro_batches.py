"""Divides the micro-batches of a step among hosts."""

import heapq

import numpy as np
from numpy.typing import NDArray

# Smaller differences between hosts are not worth unequal traffic.
MIN_CAPACITY_RATIO = 1.1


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
