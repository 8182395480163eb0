"""Compares the accesses that the hosts of a running job count with their prediction."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from shardembed.planner.cost.estimate import COUNTER_NAMES, Estimate, compute_imbalance
from shardembed.planner.statistics import SAMPLE_COUNT

# The deviation of a counter, relative to its mean over hosts: that of the average host, or that by
# which one host exceeds all but OUTLIER_COUNT hosts. Neither has more noise with more hosts.
DRIFT_THRESHOLD = 0.15
OUTLIER_COUNT = 8
MIN_HOST_SAMPLE_COUNT = 2**11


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


class DriftDetector:
    """Compares the counters with `estimate`, and after a drift with the counters that showed it.

    An error of the prediction is therefore reported once.
    """

    def __init__(self, estimate: Estimate) -> None:
        self._batch_size = estimate.batch_size
        self._is_relocated = "relocated_rows" in estimate.phase_bytes_per_sample
        self._expected = np.array(
            [[getattr(host, name) for name in COUNTER_NAMES] for host in estimate.hosts]
        )
        self.min_sample_count = max(SAMPLE_COUNT, MIN_HOST_SAMPLE_COUNT * len(estimate.hosts))

    def check_counters(self, host_counters: Sequence[TrafficCounters]) -> bool:
        """Return whether the counters, in host order, differ enough to collect new statistics."""
        if any(counters.sample_count < self.min_sample_count for counters in host_counters):
            return False
        counts = self._batch_size * np.array(
            [
                [getattr(host, name) / host.sample_count for name in COUNTER_NAMES]
                for host in host_counters
            ]
        )
        expected, measured = self._expected, counts
        if self._is_relocated:
            # Moves change the requests, and which host updates a row, in the course of a commit.
            columns = [COUNTER_NAMES.index(name) for name in ("lookup_count", "updated_row_count")]
            expected, measured = (each[:, columns].sum(0)[None] for each in (expected, measured))
        errors = (measured - expected) / np.maximum(expected.mean(axis=0), 1)
        if not self._is_relocated:
            # These follow the samples, which the running job moves between hosts.
            columns = [COUNTER_NAMES.index(name) for name in ("lookup_count", "request_count")]
            errors[:, columns] = errors[:, columns].mean(axis=0)
        deviations = np.abs(errors)
        descending = np.pad(-np.sort(-deviations, axis=0), ((0, OUTLIER_COUNT), (0, 0)))
        outliers = descending[0] - descending[OUTLIER_COUNT]
        has_drifted = max(deviations.mean(axis=0).max(), outliers.max()) > DRIFT_THRESHOLD
        if has_drifted:
            self._expected = counts
        return bool(has_drifted)
