"""The AUC within each group of samples. The result is the same on any number of hosts."""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.data.decoding.group_decoder import NO_GROUP
from shardembed.data.reading.groups import GroupReader
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.models.evaluation.partitions import assign_partitions

# Weights become integers up to this value in each group, so that their running sums are exact.
WEIGHT_UNIT_COUNT = 2**30

# Sends one value to each host, and returns one from each.
AllToAll = Callable[[list[bytes]], list[bytes]]


class GroupedScores:
    """Collects one host's scores, and moves each group's scores to one host.

    Host `s % host_count` reads the keys of extent `s` once, and attaches them to the scores.
    """

    def __init__(
        self,
        reader: GroupReader,
        label_count: int,
        host_index: int = 0,
        host_count: int = 1,
        exchange_values: AllToAll = list,
    ) -> None:
        self._reader, self._host_count, self._exchange = reader, host_count, exchange_values
        self._own_extents = range(host_index, len(reader.extents.row_counts), host_count)
        scalars = [("position", np.int64), ("key", np.int64), ("weight", np.float32)]
        vectors = [(name, np.float32, (label_count,)) for name in ("logits", "labels")]
        self._dtype = np.dtype([*scalars, *vectors])
        self._parts: list[NDArray[Any]] = []
        self._keys: list[NDArray[np.int64]] = []

    def add_scores(
        self,
        positions: NDArray[np.int64],
        logits: NDArray[np.float32],
        labels: NDArray[np.float32],
        sample_weights: NDArray[np.float32],
    ) -> None:
        """`positions` are the samples' indices in the listing."""
        records = np.zeros(len(positions), self._dtype)
        records["position"], records["weight"] = positions, sample_weights
        records["logits"], records["labels"] = logits, labels
        self._parts.append(records)

    def flush_scores(self, metrics: MetricAccumulator) -> None:
        """Add this host's groups to `metrics`. All hosts call this after all samples are added."""
        for extent in () if self._keys else self._own_extents:
            self._keys.extend(self._reader.iterate_keys(extent))
        records, self._parts = np.concatenate([np.zeros(0, self._dtype), *self._parts]), []
        extent_stops = self._reader.extents.row_counts.cumsum()
        extents = extent_stops.searchsorted(records["position"], "right")
        records = self._move_records(records, extents)
        records["key"] = np.concatenate([np.zeros(0, np.int64), *self._keys])
        records = records[(records["key"] != NO_GROUP) & (records["weight"] > 0)]
        records = self._move_records(records, records["key"])
        for (label, mask), accumulator in metrics.labels.items():
            selected = records
            if mask is not None:
                selected = records[
                    metrics.apply_mask(mask, records["labels"], records["weight"]) > 0
                ]
            if not len(selected):
                continue
            index = metrics.label_names.index(label)
            scores, labels = selected["logits"][:, index], selected["labels"][:, index]
            aucs, weights, keys = compute_group_aucs(
                selected["key"], scores, labels, selected["weight"]
            )
            accumulator.group_errors.add_values(assign_partitions(keys), 1 - aucs, weights)

    def _move_records(self, records: NDArray[Any], targets: NDArray[np.int64]) -> NDArray[Any]:
        """Send each record to host `target % host_count`. Return those received, by position."""
        hosts = targets % self._host_count
        stops = np.bincount(hosts, minlength=self._host_count).cumsum()
        parts = np.split(records.take(hosts.argsort()), stops[:-1])
        content = b"".join(self._exchange([part.tobytes() for part in parts]))
        received = np.frombuffer(content, self._dtype)
        return received.take(received["position"].argsort())


def compute_group_aucs(
    keys: NDArray[np.int64],
    scores: NDArray[np.float32],
    labels: NDArray[np.float32],
    sample_weights: NDArray[np.float32],
) -> tuple[NDArray[np.float64], NDArray[np.float64], NDArray[np.int64]]:
    """Return the AUC, the total weight and the key of each group that has both classes."""
    order = np.lexsort((scores, keys))
    keys, scores, weights = keys[order], scores[order], sample_weights[order].astype(np.float64)
    starts_group = np.append(True, keys[1:] != keys[:-1])
    groups, group_starts = starts_group.cumsum() - 1, np.flatnonzero(starts_group)
    units = weights / np.maximum.reduceat(weights, group_starts)[groups] * WEIGHT_UNIT_COUNT
    # A run is the samples of one group that have the same score.
    run_starts = np.flatnonzero(starts_group | np.append(True, scores[1:] != scores[:-1]))
    targets, run_groups = labels[order].clip(0, 1), groups[run_starts]
    positives, negatives = (
        np.add.reduceat(np.rint(units * share).astype(np.int64), run_starts)
        for share in (targets, 1 - targets)
    )
    lower_negatives = negatives.cumsum() - negatives
    lower_negatives -= lower_negatives[starts_group[run_starts]][run_groups]
    ordered_pairs = np.bincount(run_groups, positives * (lower_negatives + negatives / 2))
    pairs = np.bincount(run_groups, positives) * np.bincount(run_groups, negatives)
    is_defined = pairs > 0
    group_weights = np.bincount(groups, weights).astype(np.float64)
    aucs = ordered_pairs[is_defined] / pairs[is_defined]
    return aucs, group_weights[is_defined], keys[group_starts][is_defined]
