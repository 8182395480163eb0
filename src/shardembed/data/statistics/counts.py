"""Partial statistics, as arrays that can be merged in any order."""

from collections.abc import Iterable
from fractions import Fraction
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.statistics.kernels import (
    EXPONENT_BIAS,
    EXPONENT_COUNT,
    REGISTER_BIT_COUNT,
    SUMS_PER_LABEL,
)
from shardembed.data.statistics.records import (
    FeatureStatistics,
    InputSize,
    InputStatistics,
    LabelStatistics,
)
from shardembed.data.statistics.sample_sketches import (
    SampleSketch,
    create_sample_sketch,
    decode_sample_sketch,
    merge_sample_registers,
)
from shardembed.data.statistics.sample_subsets import (
    SampleSubset,
    choose_subset_threshold,
    decode_subset,
    merge_subsets,
)
from shardembed.data.statistics.sketches import EMPTY_REGISTER, Sketch, choose_register_count

MAX_UNMERGED_SUBSET_COUNT = 64


class CountArrays(NamedTuple):
    """Views of one array of `CountLayout.value_count` integers."""

    samples: NDArray[np.int64]  # `sample_count` and `sketched_count`
    labels: NDArray[np.int64]  # See `sum_labels`.
    features: NDArray[np.int64]  # Per sparse and dense feature, `non_null_count` and `id_count`


class Sketches(NamedTuple):
    ids: Sketch  # See `CountLayout.sketch_shape`.
    samples: SampleSketch


def list_dense_names(job: Job) -> list[str]:
    return [*job.data.dense_features, *job.data.dense_sequence_names]


class CountLayout:
    def __init__(self, job: Job) -> None:
        feature_count = len(job.features)
        self.sketch_shape = (2, feature_count, choose_register_count(feature_count))
        self._label_stop = 2 + len(job.data.label_names) * SUMS_PER_LABEL * EXPONENT_COUNT
        self.value_count = self._label_stop + 2 * (feature_count + len(list_dense_names(job)))

    def split_values(self, values: NDArray[np.int64]) -> CountArrays:
        labels = values[2 : self._label_stop].reshape(-1, SUMS_PER_LABEL, EXPONENT_COUNT)
        return CountArrays(values[:2], labels, values[self._label_stop :].reshape(-1, 2))

    def create_sketches(self) -> Sketches:
        ids = np.full(self.sketch_shape, EMPTY_REGISTER, np.uint16)
        return Sketches(ids, create_sample_sketch())


def lower_registers(updates: NDArray[np.int64], sketches: Sketch) -> None:
    """`updates` is a result of `sketch_bags`."""
    if len(updates):
        indices = updates >> REGISTER_BIT_COUNT
        np.minimum.at(sketches.reshape(-1), indices, updates.astype(np.uint16))


class SampleCounts(NamedTuple):
    """The counts of a few samples."""

    values: NDArray[np.int64]
    updates: NDArray[np.int64]  # See `sketch_bags`.
    sample_registers: SampleSketch  # See `sketch_samples`.
    sample_subset: SampleSubset

    def update_sketches(self, sketches: Sketches) -> None:
        merge_sample_registers(self.sample_registers, sketches.samples)
        lower_registers(self.updates, sketches.ids)


class EncodedCounts(Struct, frozen=True, array_like=True):
    """One host's counts of consecutive steps, between which no commit was begun."""

    start_step: int
    content: bytes
    sample_subset: bytes = b""


class CountTotals:
    def __init__(self, layout: CountLayout) -> None:
        self._layout = layout
        self._values = np.zeros(layout.value_count, np.int64)
        self.sketches = layout.create_sketches()
        self._subsets: list[SampleSubset] = []

    def add_samples(self, parts: Iterable[SampleCounts]) -> None:
        for part in parts:
            self._values += part.values
            part.update_sketches(self.sketches)
            if len(part.sample_subset):
                self._subsets.append(part.sample_subset)
        if len(self._subsets) > MAX_UNMERGED_SUBSET_COUNT:
            self._subsets = [merge_subsets(self._subsets)]

    def encode_totals(self, start_step: int) -> EncodedCounts:
        content = b"".join(array.tobytes() for array in (self._values, *self.sketches))
        subset = merge_subsets(self._subsets).tobytes()
        return EncodedCounts(start_step, pa.compress(content, "zstd", asbytes=True), subset)

    def add_encoded(self, part: EncodedCounts) -> None:
        (ids, samples), content = self.sketches, part.content
        self._subsets.append(decode_subset(part.sample_subset))
        arrays = pa.decompress(content, self._values.nbytes + ids.nbytes + samples.nbytes, "zstd")
        self._values += np.frombuffer(arrays, np.int64, len(self._values))
        added_ids = np.frombuffer(arrays, np.uint16, ids.size, self._values.nbytes)
        np.minimum(ids, added_ids.reshape(ids.shape), out=ids)
        merge_sample_registers(decode_sample_sketch(arrays[-samples.nbytes :]), samples)

    def extend_statistics(self, statistics: InputStatistics) -> InputStatistics:
        """Return `statistics` with the samples of these totals added."""
        samples, label_sums, feature_counts = self._layout.split_values(self._values)
        size = replace(
            statistics.size,
            sample_count=statistics.size.sample_count + int(samples[0]),
            sketched_count=statistics.size.sketched_count + int(samples[1]),
        )
        labels = tuple(
            replace(label, sums=tuple(map(add_significands, label.sums, sums)))
            for label, sums in zip(statistics.labels, label_sums, strict=True)
        )
        added = self.sketches.ids.swapaxes(0, 1)
        stored = np.frombuffer(b"".join(each.sketches for each in statistics.features), np.uint16)
        sketches = iter(np.minimum(added, stored.reshape(added.shape), order="C"))
        features = tuple(
            replace(
                feature,
                non_null_count=feature.non_null_count + counts[0],
                id_count=feature.id_count + counts[1],
                sketches=feature.sketches and next(sketches).tobytes(),
            )
            for feature, counts in zip(statistics.features, feature_counts.tolist(), strict=True)
        )
        sample_sketch = decode_sample_sketch(statistics.sample_sketch)
        merge_sample_registers(self.sketches.samples, sample_sketch)
        subsets = [decode_subset(statistics.sample_subset), *self._subsets]
        return replace(
            statistics,
            size=size,
            labels=labels,
            features=features,
            sample_sketch=sample_sketch.tobytes(),
            sample_subset=merge_subsets(subsets).tobytes() if statistics.subset_threshold else b"",
        )


def add_significands(fraction: str, significand_sums: NDArray[np.int64]) -> str:
    total = sum(value << exponent for exponent, value in enumerate(significand_sums.tolist()))
    return str(Fraction(fraction) + Fraction(total, 2**EXPONENT_BIAS))


def create_statistics(job: Job, row_count: int) -> InputStatistics:
    """Return the statistics of step 0, without baselines."""
    empty_sketches = CountLayout(job).create_sketches().ids[:, 0].tobytes()
    features = [
        FeatureStatistics(each.name, job.tables[each.table_index].name, sketches=empty_sketches)
        for each in job.features
    ]
    return InputStatistics(
        InputSize(row_count, may_repeat_files=job.data.allow_repeated_files),
        job.warm_start is not None,
        tuple(LabelStatistics(name, ("0",) * SUMS_PER_LABEL) for name in job.data.label_names),
        (*features, *(FeatureStatistics(name, None) for name in list_dense_names(job))),
        create_sample_sketch().tobytes(),
        has_raw_null_counts=True,
        subset_threshold=choose_subset_threshold(row_count),
    )


def add_host_counts(
    job: Job, statistics: InputStatistics, step: int, parts: Iterable[EncodedCounts]
) -> InputStatistics:
    """Add those of `parts` that `statistics`, which covers the steps before `step`, lacks."""
    totals = CountTotals(CountLayout(job))
    for part in parts:
        if part.start_step >= step:
            totals.add_encoded(part)
    return totals.extend_statistics(statistics)
