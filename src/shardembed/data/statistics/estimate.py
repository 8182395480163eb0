"""Estimates the statistics of a whole input, for a run that has trained on only its beginning."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.data.batch import slice_batch
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import Extents, InputReader, build_extents
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.data.statistics.counter import SampleCounter
from shardembed.data.statistics.counts import (
    CountLayout,
    CountTotals,
    SampleCounts,
    add_significands,
)
from shardembed.data.statistics.kernels import EXPONENT_COUNT, SUMS_PER_LABEL, sum_labels
from shardembed.data.statistics.records import InputStatistics
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

RANGE_COUNT = 64
MAX_RANGE_ROW_COUNT = 8192
MAX_RANGE_CELL_COUNT = 2**19
# A range is reached only by decoding its extent, so large extents supply several ranges each.
MAX_DECODED_CELL_COUNT, MIN_STRATUM_COUNT = 2**28, 16
MAX_LABEL_CELL_COUNT = 2**28  # Of all columns, which `count_all_labels` decodes.
MAX_THREAD_COUNT = 4
GOLDEN_RATIO = (1 + 5**0.5) / 2


def select_positions(row_counts: NDArray[np.int64], column_count: int) -> Iterator[int]:
    """Yield the first row of each range. Rows may be ordered across extents and within each.

    A fixed stride selects the extents. It could alias with their size, so the offsets within them
    follow a low-discrepancy sequence instead.
    """
    stops, stratum_count = np.cumsum(row_counts), RANGE_COUNT
    while True:
        midpoints = (np.arange(stratum_count) + 0.5) * stops[-1] / stratum_count
        range_counts = np.bincount(stops.searchsorted(midpoints, "right"))
        cell_count = row_counts[np.flatnonzero(range_counts)].sum() * column_count
        if cell_count <= MAX_DECODED_CELL_COUNT or stratum_count <= MIN_STRATUM_COUNT:
            break
        stratum_count //= 2
    range_counts *= RANGE_COUNT // stratum_count
    for number, index in enumerate(np.flatnonzero(range_counts)):
        phase, count = (0.5 + number * GOLDEN_RATIO) % 1, range_counts[index]
        offsets = (np.arange(count) + phase) * row_counts[index] // count
        yield from (int(stops[index] - row_counts[index] + offset) for offset in offsets)


def iterate_ranges(extents: Extents, column_count: int) -> Iterator[tuple[int, int, int]]:
    """Yield evenly spaced ranges of rows, as an extent's index and the bounds in that extent."""
    stops = np.cumsum(extents.row_counts)
    starts, total_count = stops - extents.row_counts, int(stops[-1])
    max_row_count = max(1, min(MAX_RANGE_ROW_COUNT, MAX_RANGE_CELL_COUNT // column_count))
    if total_count <= RANGE_COUNT * max_row_count:
        yield from ((index, 0, int(count)) for index, count in enumerate(extents.row_counts))
        return
    for position in select_positions(extents.row_counts, column_count):
        index = int(stops.searchsorted(position, "right"))
        stop = min(position + max_row_count, total_count)
        while position < stop:
            start = int(starts[index])
            yield index, position - start, min(stop, int(stops[index])) - start
            position, index = int(stops[index]), index + 1


def estimate_input(
    job: Job, listing: Listing, trained: InputStatistics, on_progress: Callable[[], None]
) -> InputStatistics:
    """Return `trained` with the rates of a sample of all of `listing`, and with its IDs added."""
    job = replace(job, data=replace(job.data, max_invalid_rows=listing.sample_count))
    extents, totals, lock = build_extents(listing), CountTotals(CountLayout(job)), threading.Lock()
    counter = SampleCounter(job, listing, extents, totals.sketches)
    readers = defaultdict[int, InputReader](lambda: InputReader.create_for_listing(job, listing))

    ranges = defaultdict[int, list[tuple[int, int]]](list)
    for index, start, stop in iterate_ranges(extents, len(job.get_column_names())):
        ranges[index].append((start, stop))

    def count_extent(index: int) -> None:
        reader, bounds = readers[threading.get_ident()], np.array(ranges[index])
        reader.decoder.defers_hashing, reader.on_progress = True, on_progress
        file, first_row = listing.files[extents.file_indices[index]], int(extents.row_starts[index])
        offset, end = int(bounds.min()), int(bounds.max())
        for batch in read_valid_batches(reader, file, first_row + offset, first_row + end):
            for start, stop in np.clip(bounds - offset, 0, batch.sample_count).tolist():
                if start < stop:
                    part, rows = slice_batch(batch, start, stop), offset + np.arange(start, stop)
                    counts: list[SampleCounts] = counter.count_samples(part, 0, index, rows)
                    with lock:
                        totals.add_samples(counts)
            offset += batch.sample_count

    map_in_threads(count_extent, list(ranges), min(MAX_THREAD_COUNT, get_core_count()))
    uncounted = replace(
        trained,
        size=replace(trained.size, sample_count=0, is_estimate=True),
        labels=tuple(replace(each, sums=("0",) * len(each.sums)) for each in trained.labels),
        features=tuple(replace(each, non_null_count=0, id_count=0) for each in trained.features),
    )
    estimate = totals.extend_statistics(uncounted)
    sketched_count = min(estimate.size.sketched_count, listing.sample_count)
    size = replace(estimate.size, sketched_count=sketched_count)
    sketch, subset = trained.sample_sketch, trained.sample_subset
    return replace(estimate, size=size, sample_sketch=sketch, sample_subset=subset)


def count_all_labels(
    job: Job, listing: Listing, estimate: InputStatistics, on_progress: Callable[[], None]
) -> InputStatistics:
    """Return `estimate` with the labels of all rows of `listing`, unless they are too many."""
    if listing.sample_count * len(job.get_column_names()) > MAX_LABEL_CELL_COUNT:
        return estimate
    job = replace(job, data=replace(job.data, max_invalid_rows=listing.sample_count))
    extents, lock = build_extents(listing), threading.Lock()
    totals = np.zeros((len(estimate.labels), SUMS_PER_LABEL, EXPONENT_COUNT), np.int64)

    def count_extent(index: int) -> None:
        file_index, start, row_count = (int(column[index]) for column in extents)
        reader, sums = InputReader.create_for_listing(job, listing), np.zeros_like(totals)
        reader.decoder.defers_hashing, reader.on_progress = True, on_progress
        for batch in read_valid_batches(
            reader, listing.files[file_index], start, start + row_count
        ):
            sum_labels(batch.labels, batch.sample_weights, sums)
        with lock:
            np.add(totals, sums, out=totals)

    indices = list(range(len(extents.row_counts)))
    map_in_threads(count_extent, indices, min(MAX_THREAD_COUNT, get_core_count()))
    labels = tuple(
        replace(label, sums=tuple(add_significands("0", each) for each in sums))
        for label, sums in zip(estimate.labels, totals, strict=True)
    )
    return replace(estimate, labels=labels)
