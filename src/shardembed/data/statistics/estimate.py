"""Estimates the statistics of a whole input, for a run that has trained on only its beginning."""

import threading
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import Extents, InputReader, build_extents
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.data.statistics.counter import SampleCounter
from shardembed.data.statistics.counts import CountLayout, CountTotals, SampleCounts
from shardembed.data.statistics.records import InputStatistics
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

RANGE_COUNT = 64
MAX_RANGE_ROW_COUNT = 8192
# Per range, the cells that are counted, and those that are decoded only to reach it.
MAX_RANGE_CELL_COUNT, MAX_SKIPPED_CELL_COUNT = 2**19, 2**21
MAX_THREAD_COUNT = 4


def iterate_ranges(extents: Extents, column_count: int) -> Iterator[tuple[int, int, int]]:
    """Yield evenly spaced ranges of rows, as an extent's index and the bounds in that extent."""
    stops = np.cumsum(extents.row_counts)
    starts, total_count = stops - extents.row_counts, int(stops[-1])
    max_row_count = max(1, min(MAX_RANGE_ROW_COUNT, MAX_RANGE_CELL_COUNT // column_count))
    if total_count <= RANGE_COUNT * max_row_count:
        yield from ((index, 0, int(count)) for index, count in enumerate(extents.row_counts))
        return
    for part in range(RANGE_COUNT):
        position = part * total_count // RANGE_COUNT
        index = int(stops.searchsorted(position, "right"))
        scale = min(1.0, MAX_SKIPPED_CELL_COUNT / column_count / int(extents.row_counts[index]))
        position = int(starts[index] + (position - starts[index]) * scale)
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

    def count_range(bounds: tuple[int, int, int]) -> None:
        (index, start, stop), reader = bounds, readers[threading.get_ident()]
        reader.decoder.defers_hashing, reader.on_progress = True, on_progress
        file, first_row = listing.files[extents.file_indices[index]], int(extents.row_starts[index])
        for batch in read_valid_batches(reader, file, first_row + start, first_row + stop):
            rows = start + np.arange(batch.sample_count)
            counts: list[SampleCounts] = counter.count_samples(batch, 0, index, rows)
            start += batch.sample_count
            with lock:
                totals.add_samples(counts)

    ranges = list(iterate_ranges(extents, len(job.get_column_names())))
    map_in_threads(count_range, ranges, min(MAX_THREAD_COUNT, get_core_count()))
    uncounted = replace(
        trained,
        size=replace(trained.size, sample_count=0, is_estimate=True),
        labels=tuple(replace(each, sums=("0",) * len(each.sums)) for each in trained.labels),
        features=tuple(replace(each, non_null_count=0, id_count=0) for each in trained.features),
    )
    estimate = totals.extend_statistics(uncounted)
    sketched_count = min(estimate.size.sketched_count, listing.sample_count)
    size = replace(estimate.size, sketched_count=sketched_count)
    return replace(estimate, size=size, sample_sketch=trained.sample_sketch)
