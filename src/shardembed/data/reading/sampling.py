"""A deterministic sample of the input, for statistics."""

import itertools
import threading
from collections import defaultdict

import numpy as np

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch, concatenate_batches
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

MAX_PART_COUNT = 16
SAMPLING_THREAD_COUNT = 4


def read_sample_batches(job: Job, listing: Listing, sample_count: int) -> list[SampleBatch]:
    """Return `sample_count` distinct samples, or all, as runs of consecutive rows in file order.

    The runs are evenly spaced over the input, and each is moved back to the beginning of an extent
    where possible, so that few rows are decoded only to be skipped.
    """
    total_count = listing.sample_count
    sample_count = min(sample_count, total_count)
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

    def read_range(bounds: list[int]) -> SampleBatch:
        reader = readers[threading.get_ident()]
        batches = []
        for index in range(find_extent(bounds[0]), find_extent(bounds[1] - 1) + 1):
            file_index, row_start, row_count = (int(column[index]) for column in extents)
            start, stop = np.clip(bounds - extent_starts[index], 0, row_count) + row_start
            batches.append(
                read_valid_batches(reader, listing.files[file_index], int(start), int(stop))
            )
        return concatenate_batches(list(itertools.chain.from_iterable(batches)))

    return map_in_threads(read_range, ranges, min(SAMPLING_THREAD_COUNT, get_core_count()))
