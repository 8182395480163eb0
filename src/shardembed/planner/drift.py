"""Compares the accesses that the hosts of a running job count with their prediction."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from shardembed.planner.cost.estimate import COUNTER_NAMES, Estimate, compute_imbalance
from shardembed.planner.statistics import SAMPLE_COUNT

# The deviation of a host's counter from its prediction, relative to the mean over hosts.
DRIFT_THRESHOLD = 0.15


class TrafficCounters(Struct):
    """The sums of one host's step reports."""

    sample_count: int = 0  # Of the global batches.
    lookup_count: int = 0
    request_count: int = 0
    served_row_count: int = 0
    updated_row_count: int = 0

    def add(
        self,
        sample_count: int,
        lookup_count: int,
        request_count: int,
        served_row_count: int,
        updated_row_count: int,
    ) -> None:
        self.sample_count += sample_count
        self.lookup_count += lookup_count
        self.request_count += request_count
        self.served_row_count += served_row_count
        self.updated_row_count += updated_row_count


def describe_imbalance(host_counters: Sequence[TrafficCounters]) -> dict[str, float]:
    """Return the busiest host's counts relative to the mean, singly and as their sum."""
    counts = np.array([[getattr(host, name) for name in COUNTER_NAMES] for host in host_counters])
    columns = {**dict(zip(COUNTER_NAMES, counts.T, strict=True)), "total_count": counts.sum(axis=1)}
    return {
        name.replace("count", "imbalance"): compute_imbalance(values)
        for name, values in columns.items()
    }


def has_traffic_drifted(estimate: Estimate, host_counters: Sequence[TrafficCounters]) -> bool:
    """Return whether the counters, in host order, differ enough to collect new statistics."""
    if any(counters.sample_count < SAMPLE_COUNT for counters in host_counters):
        return False
    predicted = np.array(
        [[getattr(host, name) for name in COUNTER_NAMES] for host in estimate.hosts]
    )
    measured = estimate.batch_size * np.array(
        [
            [getattr(host, name) / host.sample_count for name in COUNTER_NAMES]
            for host in host_counters
        ]
    )
    if "relocated_rows" in estimate.phase_bytes_per_sample:
        # Moves change the requests, and which host updates a row, in the course of a commit.
        columns = [COUNTER_NAMES.index(name) for name in ("lookup_count", "updated_row_count")]
        predicted, measured = (each[:, columns].sum(0)[None] for each in (predicted, measured))
    scales = np.maximum(predicted.mean(axis=0), 1)
    return bool((np.abs(measured - predicted) > DRIFT_THRESHOLD * scales).any())
