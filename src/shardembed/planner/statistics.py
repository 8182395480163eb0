"""Access statistics of each table, from a sample of the input. They serve any host count."""

import functools
import itertools
import math
from collections import Counter
from collections.abc import Callable

import numpy as np
from msgspec import Struct
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job, TableConfig
from shardembed.data.batch import SampleBatch, concatenate_batches
from shardembed.data.kernels.repeated_bags import mark_repeated_bags
from shardembed.data.listing import Listing
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.extents import build_extents
from shardembed.data.reading.sampling import MAX_PART_COUNT, read_bounded_runs
from shardembed.data.reading.schedule import StepSchedule
from shardembed.numerics.key_directory.buckets import NO_ROW
from shardembed.planner.hot_keys import ArraysByTable, predict_rows
from shardembed.system.arrow_memory import release_arrow_memory_if_low

SAMPLE_COUNT = 2**14
# Fewer samples are read if they are so large that SAMPLE_COUNT of them exceed this size on disk.
MAX_SAMPLE_BYTES = 2**26
MIN_SAMPLE_COUNT = 2**10
MAX_HOT_ROW_COUNT = 64
# The rate of a row with fewer sampled lookups is mostly sampling noise.
MIN_HOT_ROW_LOOKUP_COUNT = 16


class TableStatistics(Struct, frozen=True, array_like=True):
    """Rates are per sample, summed over the table's features."""

    lookup_rate: float
    per_id_lookup_rate: float  # Of features with `is_per_id`.
    # Non-empty bags of the other features, and their mean length, for the lengths in
    # (2**(k - 1), 2**k] at index k.
    bag_rates: tuple[float, ...]
    bag_lengths: tuple[float, ...]
    # In a window of consecutive samples, for each of `Statistics.window_sizes`.
    distinct_row_counts: tuple[float, ...]
    single_row_counts: tuple[float, ...]  # Rows with exactly one lookup.
    # The most frequent rows in descending order, with their counts in all sampled batches.
    hot_rows: tuple[int, ...] = ()
    hot_lookup_counts: tuple[int, ...] = ()
    hot_sample_counts: tuple[int, ...] = ()
    # Of the bags that repeat the previous one and need no request. All other fields omit them.
    repeated_bag_rate: float = 0.0
    repeated_lookup_rate: float = 0.0
    # The rows that occur in only one of the sample's MAX_PART_COUNT runs. None before 0.5.1.
    single_run_row_count: int | None = None

    @property
    def input_lookup_rate(self) -> float:
        return self.lookup_rate + self.repeated_lookup_rate


class Statistics(Struct, frozen=True):
    epoch_sample_count: int
    # Increasing, from 1 to the number of samples that were read.
    window_sizes: tuple[float, ...]
    tables: tuple[TableStatistics, ...]
    extent_count: int = 0
    max_extent_sample_count: int = 0
    evaluation_sample_count: int = 0
    decoded_element_rate: float = 0.0  # The IDs per sample that a reader holds before truncation.


def read_step_batches(
    job: Job, listing: Listing, start_step: int, sample_count: int
) -> list[SampleBatch]:
    """Return about `sample_count` samples from `start_step` on, in memory for a few times that."""
    schedule = StepSchedule(job, listing, "train")
    epoch, position = schedule.get_position(start_step)
    batch_size = min(job.training.batch_size, sample_count)
    buffer_size = min(job.data.shuffle_buffer_size, sample_count)
    job = replace(
        job,
        training=replace(job.training, batch_size=batch_size, max_steps=None),
        data=replace(job.data, shuffle_buffer_size=buffer_size),
    )
    first_step = epoch * -(-listing.sample_count // batch_size) + position // batch_size
    batches = iterate_batches(job, listing, "train", first_step)
    return list(itertools.islice(batches, round(sample_count / batch_size)))


def collect_statistics(
    job: Job, listing: Listing, start_step: int | None = None, evaluation_sample_count: int = 0
) -> Statistics:
    """Sample the whole training input or, with `start_step`, the batches from that step on."""
    sample_bytes = sum(file.size for file in listing.files) / max(listing.sample_count, 1)
    sample_count = int(np.clip(MAX_SAMPLE_BYTES / sample_bytes, MIN_SAMPLE_COUNT, SAMPLE_COUNT))
    runs = read_bounded_runs(job, listing, sample_count)
    element_rate = max(run.element_rate for run in runs)
    batch = concatenate_batches([run.batch for run in runs if run.batch])
    del runs
    if start_step is not None:
        batch = concatenate_batches(
            read_step_batches(job, listing, start_step, batch.sample_count) or [batch]
        )
    release_arrow_memory_if_low()
    step_count = -(-sample_count // job.training.batch_size)
    predict = functools.partial(predict_rows, job, listing, step_count)
    extent_sample_counts = build_extents(listing).row_counts
    return replace(
        compute_statistics(job, batch, listing.sample_count, predict),
        extent_count=len(extent_sample_counts),
        max_extent_sample_count=int(extent_sample_counts.max()),
        evaluation_sample_count=evaluation_sample_count,
        decoded_element_rate=element_rate,
    )


def replace_hot_keys(table: TableStatistics, rows: NDArray[np.int64]) -> TableStatistics:
    """`rows` has the row or NO_ROW of each of the first keys in `table.hot_rows`."""
    indices = np.flatnonzero(rows != NO_ROW).tolist()
    return replace(
        table,
        hot_rows=tuple(rows[indices].tolist()),
        hot_lookup_counts=tuple(table.hot_lookup_counts[index] for index in indices),
        hot_sample_counts=tuple(table.hot_sample_counts[index] for index in indices),
    )


def compute_statistics(
    job: Job,
    batch: SampleBatch,
    epoch_sample_count: int,
    predict: Callable[[ArraysByTable], ArraysByTable] | None = None,
) -> Statistics:
    """A dynamic table has hot rows only if the job sets their number, and `predict` finds them."""
    sample_count = batch.sample_count
    level_count = max(sample_count - 1, 0).bit_length() + 1
    window_counts = np.ceil(max(sample_count, 1) / 2.0 ** np.arange(level_count))
    lengths = np.diff(batch.offsets).reshape(len(job.features), sample_count)
    is_per_id = np.array([feature.is_per_id for feature in job.features])
    is_repeat = np.zeros(lengths.shape, np.bool_)
    bags = (batch.offsets, batch.ids, sample_count, job.training.micro_batch_size)
    if not job.data.shuffle:  # Shuffling separates the samples of a request.
        is_repeat &= mark_repeated_bags(*bags, is_per_id, is_repeat.ravel())[:, None]
    table_indices = [feature.table_index for feature in job.features]
    feature_starts = np.searchsorted(table_indices, np.arange(len(job.tables) + 1))
    tables = [
        compute_table_statistics(
            batch.ids[batch.offsets[start * sample_count] : batch.offsets[stop * sample_count]],
            lengths[start:stop],
            is_repeat[start:stop],
            is_per_id[start:stop],
            window_counts,
            get_forced_hot_row_count(job, table),
            table.dynamic,
        )
        for table, (start, stop) in zip(job.tables, itertools.pairwise(feature_starts), strict=True)
    ]
    hot_keys = {
        index: np.array(tables[index].hot_rows, np.int64)
        for index in job.dynamic_table_indices
        if get_forced_hot_row_count(job, job.tables[index])
    }
    rows = predict(hot_keys) if predict and hot_keys else {}
    for index in job.dynamic_table_indices:
        tables[index] = replace_hot_keys(tables[index], rows.get(index, np.empty(0, np.int64)))
    window_sizes = max(sample_count, 1) / window_counts
    return Statistics(epoch_sample_count, tuple(window_sizes.tolist()), tuple(tables))


def list_vector_rates(job: Job, statistics: Statistics) -> tuple[float, ...]:
    """Return the vectors per sample that the dense model receives from each feature.

    The features of one table that have the same kind of input share its rate equally.
    """
    kinds = [(feature.table_index, feature.is_per_id) for feature in job.features]
    feature_counts, rates = Counter(kinds), []
    for feature, kind in zip(job.features, kinds, strict=True):
        table = statistics.tables[feature.table_index]
        bag_rate = sum(table.bag_rates) + table.repeated_bag_rate
        rate = table.per_id_lookup_rate if feature.is_per_id else bag_rate
        rates.append(min(rate / feature_counts[kind], feature.max_length or math.inf))
    return tuple(rates)


def get_forced_hot_row_count(job: Job, table: TableConfig) -> int | None:
    setting = job.plan.hot_rows if table.hot_rows is None else table.hot_rows
    return None if setting == "auto" else setting


def compute_bit_lengths(values: NDArray[np.integer]) -> NDArray[np.int32]:
    """Return the bit length of each value. Values are below 2**24."""
    return np.frexp(values.astype(np.float32))[1]


def compute_table_statistics(
    ids: NDArray[np.int64],
    lengths: NDArray[np.int32],
    is_repeat: NDArray[np.bool_],
    is_per_id: NDArray[np.bool_],
    window_counts: NDArray[np.float64],
    forced_hot_row_count: int | None,
    has_keys: bool = False,
) -> TableStatistics:
    """Summarize one table. `lengths` and `is_repeat` are [feature count, sample count]."""
    input_lookup_count = len(ids)
    if is_repeat.any():
        ids, lengths = ids[~is_repeat.ravel().repeat(lengths.ravel())], lengths * ~is_repeat
    if has_keys:
        distinct_keys, ids = np.unique(ids, return_inverse=True)
    feature_count, sample_count = lengths.shape
    divisor = max(sample_count, 1)
    level_count = len(window_counts)
    keys = ids << level_count
    keys |= np.tile(np.arange(sample_count, dtype=np.int32), feature_count).repeat(lengths.ravel())
    keys.sort()

    # Two consecutive lookups of a row share an aligned window of 2**k samples if their sample
    # indices differ only in the lowest k bits. One sort therefore serves every window size.
    levels = np.full(len(keys) + 1, level_count, np.int32)
    levels[1:-1] = compute_bit_lengths(np.minimum(keys[1:] ^ keys[:-1], 2**level_count - 1))
    repeat_counts = np.bincount(levels[:-1], minlength=level_count + 1).cumsum()[:-1]
    nearest_levels = np.minimum(levels[:-1], levels[1:])
    shared_counts = np.bincount(nearest_levels, minlength=level_count + 1).cumsum()[:-1]

    row_starts = np.flatnonzero(levels == level_count)
    lookup_counts = np.diff(row_starts)
    first_runs, last_runs = (
        keys[indices] % 2**level_count * MAX_PART_COUNT // divisor
        for indices in (row_starts[:-1], row_starts[1:] - 1)
    )
    is_forced = forced_hot_row_count is not None
    hot = np.flatnonzero(lookup_counts >= (1 if is_forced else MIN_HOT_ROW_LOOKUP_COUNT))
    hot = hot[np.argsort(-lookup_counts[hot], kind="stable")]
    hot = hot[: max(MAX_HOT_ROW_COUNT, forced_hot_row_count or 0)]
    repeats_in_sample = np.flatnonzero(levels == 0)
    repeat_bounds = np.searchsorted(repeats_in_sample, [row_starts[hot], row_starts[hot + 1]])
    hot_sample_counts = lookup_counts[hot] - (repeat_bounds[1] - repeat_bounds[0])

    bag_lengths = lengths[~is_per_id].ravel()
    bag_lengths = bag_lengths[bag_lengths > 0]
    buckets = compute_bit_lengths(bag_lengths - 1)
    bag_counts = np.bincount(buckets)
    return TableStatistics(
        lookup_rate=len(ids) / divisor,
        per_id_lookup_rate=int(lengths[is_per_id].sum()) / divisor,
        bag_rates=tuple((bag_counts / divisor).tolist()),
        bag_lengths=tuple((np.bincount(buckets, bag_lengths) / np.maximum(bag_counts, 1)).tolist()),
        distinct_row_counts=tuple(((len(ids) - repeat_counts) / window_counts).tolist()),
        single_row_counts=tuple(((len(ids) - shared_counts) / window_counts).tolist()),
        hot_rows=tuple(
            (distinct_keys[hot] if has_keys else keys[row_starts[hot]] >> level_count).tolist()
        ),
        hot_lookup_counts=tuple(lookup_counts[hot].tolist()),
        hot_sample_counts=tuple(hot_sample_counts.tolist()),
        repeated_bag_rate=int(is_repeat.sum()) / divisor,
        repeated_lookup_rate=(input_lookup_count - len(ids)) / divisor,
        single_run_row_count=int(np.count_nonzero(first_runs == last_runs)),
    )
