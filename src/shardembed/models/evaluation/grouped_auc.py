"""The AUC within each group of samples. The result is the same on any number of hosts.

Its memory does not grow with the samples. See journal/design/memory-budget.md.
"""

from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from shardembed.data.decoding.group_decoder import NO_GROUP
from shardembed.data.reading.groups import GroupReader
from shardembed.models.evaluation.exact_sums import ExactSums
from shardembed.models.evaluation.label_accumulator import MAX_BIN_COUNT, LabelAccumulator
from shardembed.models.evaluation.metrics import MetricAccumulator
from shardembed.models.evaluation.partitions import assign_partitions
from shardembed.models.evaluation.score_histogram import ScoreHistogram
from shardembed.system.record_store import Records, RecordStore

# Weights become integers up to this value in each group, so that their running sums are exact.
WEIGHT_UNIT_COUNT = 2**30
# The records that are buffered, exchanged or sorted together. A larger group uses a histogram.
MAX_RECORD_BYTES = 2**23
# With more hosts, a round can exceed MAX_RECORD_BYTES if the samples or groups are skewed.
MAX_ROUND_DIVISOR = 64
KEY_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)  # Odd, so distinct keys have distinct products.
KEY_DTYPE = np.dtype([("round", np.int64), ("key", np.int64)])

# Sends one value to each host, and returns one from each.
AllToAll = Callable[[list[bytes]], list[bytes]]


def create_record_dtype(label_count: int) -> np.dtype:
    scalars = [("position", np.int64), ("key", np.int64), ("weight", np.float32)]
    vectors = [(name, np.float32, (label_count,)) for name in ("logits", "labels")]
    return np.dtype([*scalars, *vectors])


class GroupedScores:
    """Collects one host's scores, and moves each group's scores to one host.

    Host `s % host_count` reads the keys of extent `s` once, and attaches them to the scores. Each
    round does so for the next `_round_size` rows of every host's extents.
    """

    def __init__(
        self,
        reader: GroupReader,
        label_count: int,
        host_index: int = 0,
        host_count: int = 1,
        exchange_values: AllToAll = list,
        directory: str | None = None,
        on_progress: Callable[[], None] = lambda: None,
    ) -> None:
        """`directory` receives temporary files. None selects that of the system."""
        self._reader, self._host_count, self._exchange = reader, host_count, exchange_values
        self._directory, self._on_progress = directory, on_progress
        row_counts = reader.extents.row_counts
        self._own_extents = range(host_index, len(row_counts), host_count)
        self._dtype = create_record_dtype(label_count)
        self._max_count = max(1, MAX_RECORD_BYTES // self._dtype.itemsize)
        self._round_size = max(1, self._max_count // min(host_count, MAX_ROUND_DIVISOR))
        self._extent_stops = row_counts.cumsum()
        padded = np.pad(row_counts, (0, -len(row_counts) % host_count))
        own_stops = padded.reshape(-1, host_count).cumsum(axis=0).ravel()[: len(row_counts)]
        self._round_count = -(-int(own_stops.max(initial=0)) // self._round_size)
        # By extent, a row's index among those of its host's extents, minus its position.
        self._index_offsets = own_stops - self._extent_stops
        self._scores = self._create_store(self._dtype, self._find_rounds)
        self._keys: RecordStore | None = None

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
        self._scores.add_records(records)

    def flush_scores(self, metrics: MetricAccumulator) -> None:
        """Add this host's groups to `metrics`. All hosts call this after all samples are added."""
        self._add_groups(metrics, self._exchange_rounds(), depth=0)
        self._scores = self._create_store(self._dtype, self._find_rounds)

    def _create_store(
        self, dtype: np.dtype, assign: Callable[[Records], NDArray[np.integer]]
    ) -> RecordStore:
        return RecordStore(dtype, assign, self._max_count, self._directory)

    def _find_extents(self, records: Records) -> NDArray[np.int64]:
        return self._extent_stops.searchsorted(records["position"], "right")

    def _find_rounds(self, records: Records) -> NDArray[np.int64]:
        indices = records["position"] + self._index_offsets[self._find_extents(records)]
        return indices // self._round_size

    def _read_keys(self) -> RecordStore:
        store = self._create_store(KEY_DTYPE, lambda records: records["round"])
        for extent in self._own_extents:
            for keys in self._reader.iterate_keys(extent):
                records = np.empty(len(keys), KEY_DTYPE)
                indices = store.record_count + np.arange(len(keys))
                records["round"], records["key"] = indices // self._round_size, keys
                store.add_records(records)
        return store

    def _exchange_rounds(self) -> Iterator[Records]:
        """Yield the records of this host's groups, with their keys."""
        self._keys = self._keys or self._read_keys()
        for round_index in range(self._round_count):
            records = self._scores.read_partition(round_index)
            records = self._move_records(records, self._find_extents(records))
            records = records.take(records["position"].argsort())
            records["key"] = self._keys.read_partition(round_index)["key"]
            records = records[(records["key"] != NO_GROUP) & (records["weight"] > 0)]
            yield self._move_records(records, records["key"])

    def _move_records(self, records: Records, targets: NDArray[np.int64]) -> Records:
        """Send each record to host `target % host_count`, and return those received."""
        hosts = targets % self._host_count
        stops = np.bincount(hosts, minlength=self._host_count).cumsum()
        parts = np.split(records.take(hosts.argsort(kind="stable")), stops[:-1])
        content = b"".join(self._exchange([part.tobytes() for part in parts]))
        return np.frombuffer(content, self._dtype)

    def _add_groups(self, metrics: MetricAccumulator, parts: Iterator[Records], depth: int) -> None:
        """Add the complete groups of `parts`, whose key hashes have `depth` equal leading bytes."""

        def get_hash_bytes(records: Records) -> NDArray[np.uint8]:
            hashes = records["key"].astype(np.uint64) * KEY_MULTIPLIER
            return (hashes >> np.uint64(56 - 8 * depth)).astype(np.uint8)

        store = self._create_store(self._dtype, get_hash_bytes)
        for records in parts:
            self._on_progress()
            store.add_records(records)
        if store.record_count <= self._max_count:
            add_small_groups(metrics, store.concatenate_buffered())
            return
        for partition in store.list_partitions():
            if store.count_records(partition) > self._max_count:
                key = next(store.iterate_parts(partition))["key"][0]
                if all((each["key"] == key).all() for each in store.iterate_parts(partition)):
                    self._add_large_group(metrics, store, partition)
                    continue
            self._add_groups(metrics, store.iterate_parts(partition), depth + 1)

    def _add_large_group(
        self, metrics: MetricAccumulator, store: RecordStore, partition: int
    ) -> None:
        """Like the AUC of all samples, this is exact for up to MAX_BIN_COUNT distinct scores."""
        for (label, mask), accumulator in metrics.labels.items():
            histogram, weight_sum = ScoreHistogram(2, MAX_BIN_COUNT), ExactSums(1)
            for records in store.iterate_parts(partition):
                self._on_progress()
                _, scores, labels, weights = select_samples(metrics, records, label, mask)
                targets, wide_weights = labels.clip(0, 1), weights.astype(np.float64)
                class_weights = np.stack([1 - targets, targets]) * wide_weights
                histogram.add_weights(scores, np.arange(2)[:, None], class_weights)
                weight_sum.add_values(np.zeros(1, np.int64), wide_weights)
            negatives, positives = histogram.get_weights().T
            if pair_sum := negatives.sum() * positives.sum():
                auc = (positives * (negatives.cumsum() - negatives / 2)).sum() / pair_sum
                add_aucs(accumulator, np.array([auc]), weight_sum.get_sums(), records["key"][:1])


def select_samples(
    metrics: MetricAccumulator, records: Records, label: str, mask: str | None
) -> tuple[NDArray[np.int64], NDArray[np.float32], NDArray[np.float32], NDArray[np.float32]]:
    """Return the arguments of `compute_group_aucs`."""
    if mask is not None:
        records = records[metrics.apply_mask(mask, records["labels"], records["weight"]) > 0]
    index = metrics.label_names.index(label)
    scores, labels = records["logits"][:, index], records["labels"][:, index]
    return records["key"], scores, labels, records["weight"]


def add_aucs(
    accumulator: LabelAccumulator,
    aucs: NDArray[np.float64],
    weights: NDArray[np.float64],
    keys: NDArray[np.int64],
) -> None:
    accumulator.group_errors.add_values(assign_partitions(keys), 1 - aucs, weights)


def add_small_groups(metrics: MetricAccumulator, records: Records) -> None:
    records = records.take(records["position"].argsort())  # The order of each group's sums.
    for (label, mask), accumulator in metrics.labels.items():
        samples = select_samples(metrics, records, label, mask)
        if len(samples[0]):
            add_aucs(accumulator, *compute_group_aucs(*samples))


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
