"""A deterministic sample of the input, for statistics."""

import threading
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, concatenate_batches
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.system.arrow_memory import release_arrow_memory_if_low
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

MAX_PART_COUNT = 16
SAMPLING_THREAD_COUNT = 4
# The limit of `count_values` for all samples. Their statistics take about 40 bytes per ID.
MAX_VALUE_COUNT = 2**23
# Other values are smaller, and are copied less often.
VALUES_PER_ID = 8
# Of the samples that are expected to fit.
RETRY_FRACTION = 0.9
MAX_SHARE_FACTOR = 2


class SampledRun(NamedTuple):
    batch: SampleBatch | None  # None if the runs have exceeded the limit.
    value_count: float  # Then it is extrapolated from the first rows.
    element_rate: float = 0.0  # See `SampleDecoder.max_element_rate`.


def count_values(batch: SampleBatch) -> int:
    """Return the size of a decoded batch, in IDs."""
    arrays = (batch.labels, batch.dense, batch.offsets, batch.sequence_values)
    other_count = sum(array.size for array in arrays if array is not None)
    element_count = len(batch.sequence_masks[1]) if batch.sequence_masks else 0
    return len(batch.ids) + element_count + other_count // VALUES_PER_ID


def read_sample_batches(job: Job, listing: Listing, sample_count: int) -> list[SampleBatch]:
    return [run.batch for run in read_bounded_runs(job, listing, sample_count) if run.batch]


def read_bounded_runs(job: Job, listing: Listing, sample_count: int) -> list[SampledRun]:
    """Return `sample_count` distinct samples, or all, as runs of consecutive rows in file order.

    Return fewer if they have more than about MAX_VALUE_COUNT values.
    """
    sample_count = min(sample_count, listing.sample_count)
    while True:
        runs = read_runs(job, listing, sample_count)
        value_count = sum(run.value_count for run in runs)
        if sample_count <= 1 or (value_count <= MAX_VALUE_COUNT and all(run.batch for run in runs)):
            return runs
        max_fraction = 1 if value_count > MAX_VALUE_COUNT else 1 / MAX_SHARE_FACTOR
        fraction = RETRY_FRACTION * min(MAX_VALUE_COUNT / value_count, max_fraction)
        sample_count, runs = max(1, int(sample_count * fraction)), []


def read_runs(job: Job, listing: Listing, sample_count: int) -> list[SampledRun]:
    """The runs are evenly spaced over the input.

    Each is moved back to the beginning of an extent where possible, so that few rows are decoded
    only to be skipped.
    """
    total_count = listing.sample_count
    part_count = min(MAX_PART_COUNT, sample_count)
    extents = build_extents(listing)
    extent_starts = np.cumsum(extents.row_counts) - extents.row_counts

    def find_extent(position: int) -> int:
        return int(extent_starts.searchsorted(position, "right")) - 1

    ranges: list[list[int]] = []
    stop = 0
    for part in range(part_count):
        # Positions among the samples and among the remaining rows keep the ranges disjoint.
        first, last = (index * sample_count // part_count for index in (part, part + 1))
        position = first + part * (total_count - sample_count) // part_count
        start = max(stop, int(extent_starts[find_extent(position)]))
        if not ranges or start > stop:
            ranges.append([start, start])
        ranges[-1][1] = stop = start + last - first

    readers = defaultdict[int, InputReader](lambda: InputReader.create_for_listing(job, listing))

    def read_range(bounds: list[int]) -> SampledRun:
        release_arrow_memory_if_low()
        reader, row_total = readers[threading.get_ident()], bounds[1] - bounds[0]
        # A run may exceed its share, since the lengths of bags vary over the input.
        max_count = MAX_VALUE_COUNT * min(1, MAX_SHARE_FACTOR * row_total / sample_count)
        batches, value_count, read_count = [], 0, 0
        for index in range(find_extent(bounds[0]), find_extent(bounds[1] - 1) + 1):
            file_index, row_start, row_count = (int(column[index]) for column in extents)
            start, stop = np.clip(bounds - extent_starts[index], 0, row_count) + row_start
            file = listing.files[file_index]
            for batch in read_valid_batches(reader, file, int(start), int(stop)):
                batches.append(batch)
                value_count += count_values(batch)
                read_count += batch.sample_count
                if value_count > max_count and sample_count > 1:
                    return SampledRun(None, value_count * row_total / read_count)
        return SampledRun(
            concatenate_batches(batches), value_count, reader.decoder.max_element_rate
        )

    return map_in_threads(read_range, ranges, min(SAMPLING_THREAD_COUNT, get_core_count()))
