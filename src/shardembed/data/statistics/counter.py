"""Counts the decoded samples of a training listing."""

import functools

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, find_placeholders, permute_batch, slice_batch
from shardembed.data.decoding.sequence_groups import count_non_null_lists
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import Extents
from shardembed.data.reading.schedule import draw_permutation
from shardembed.data.statistics.counts import CountLayout, SampleCounts, Sketches
from shardembed.data.statistics.defaults import (
    list_counted_names,
    list_dependent_indices,
    list_missing_columns,
)
from shardembed.data.statistics.kernels import count_bags, sketch_bags, sum_labels
from shardembed.data.statistics.sample_sketches import build_column_salts, sketch_samples
from shardembed.data.statistics.sample_subsets import choose_subset_threshold, select_subset

# Limits the extents whose IDs are sketched, and so the registers that any number of hosts send to
# the coordinator.
MAX_SENT_REGISTER_COUNT = 2**24
NO_UPDATES = np.empty(0, np.int64)


class SampleCounter:
    """Any thread may use it. Updates that would not lower `known_sketches` are omitted."""

    def __init__(
        self, job: Job, listing: Listing, extents: Extents, known_sketches: Sketches
    ) -> None:
        self._layout, self._known_sketches = CountLayout(job), known_sketches
        self._salts = build_column_salts(job, choose_subset_threshold(listing.sample_count))
        self._groups = job.data.sequences
        self._job, self._listing, self._file_indices = job, listing, extents.file_indices
        # Each counted feature that has a column in `SampleBatch.is_defaulted`, with that column.
        self._defaulted_features = [
            (index, job.defaulted_feature_names.index(name))
            for index, name in enumerate(list_counted_names(job))
            if name in job.defaulted_feature_names
        ]
        self._list_dependents = functools.cache(lambda x: list_dependent_indices(job, set(x)))
        self._feature_count, row_counts = len(job.features), extents.row_counts
        # Per extent, the index of its row with which the second half of the input begins.
        self._middle_rows = listing.sample_count // 2 - (np.cumsum(row_counts) - row_counts)
        # A fixed seed would select the same partitions of users on some nights, but not on others.
        seed = sum(file.size for file in listing.files if file.extent_runs)
        order = draw_permutation(len(row_counts), seed)
        self._is_sketched = order < MAX_SENT_REGISTER_COUNT // known_sketches.ids[0].size

    def count_samples(
        self, batch: SampleBatch, start: int, extent_index: int, rows: NDArray[np.int64]
    ) -> list[SampleCounts]:
        """Count the samples from `start` on that are the `rows` of an extent.

        `batch` must be from a decoder with `defers_hashing`.
        """
        stop, is_second_half = start + len(rows), rows >= self._middle_rows[extent_index]
        second_count = int(np.count_nonzero(is_second_half))
        if 0 < second_count < len(rows):
            batch = permute_batch(slice_batch(batch, start, stop), np.argsort(is_second_half))
            start, stop = 0, len(rows)
        ranges = (start, stop - second_count), (stop - second_count, stop)
        parts = [
            self._count_range(batch, first, last, half, self._is_sketched[extent_index])
            for half, (first, last) in enumerate(ranges)
            if first < last
        ]
        file = self._listing.files[self._file_indices[extent_index]]
        if names := list_missing_columns(self._job, self._listing, file):
            for part in parts:
                self._layout.split_values(part.values).features[self._list_dependents(names), 0] = 0
        return parts

    def _count_range(
        self, batch: SampleBatch, start: int, stop: int, half: int, is_sketched: bool
    ) -> SampleCounts:
        values = np.zeros(self._layout.value_count, np.int64)
        samples, label_sums, feature_counts = self._layout.split_values(values)
        weights, sample_count = batch.sample_weights[start:stop], stop - start
        if np.signbit(weights).any():
            sample_count -= int(find_placeholders(slice_batch(batch, start, stop)).sum())
        samples[0], samples[1] = sample_count, sample_count if is_sketched else 0
        sum_labels(batch.labels[start:stop], weights, label_sums)
        count_bags(batch.offsets, start, stop, feature_counts[: self._feature_count])
        null_counts = 0 if batch.dense_nulls is None else batch.dense_nulls[start:stop].sum(axis=0)
        sequence_start = self._feature_count + batch.dense.shape[1]
        feature_counts[self._feature_count : sequence_start, 0] = sample_count - null_counts
        if batch.sequence_values is not None:
            sequence_values = batch.sequence_values[start:stop]
            feature_counts[sequence_start:, 0] = count_non_null_lists(self._groups, sequence_values)
        for index, column in self._defaulted_features if batch.is_defaulted is not None else ():
            assert batch.is_defaulted is not None
            is_defaulted = batch.is_defaulted[start:stop, column]
            if (
                index < self._feature_count
            ):  # The default may be the padding, or be crossed with null.
                bounds = batch.offsets[index * batch.sample_count :][start : stop + 1]
                is_defaulted = is_defaulted & (bounds[1:] > bounds[:-1])
            feature_counts[index, 0] -= np.count_nonzero(is_defaulted)
        known, updates = self._known_sketches, NO_UPDATES
        if is_sketched:
            updates = sketch_bags(batch.offsets, batch.ids, start, stop, known.ids, half)
        registers = sketch_samples(batch, start, stop, self._salts, known.samples)
        subset = select_subset(registers, self._salts.subset_threshold)
        return SampleCounts(values, updates, registers, subset)
