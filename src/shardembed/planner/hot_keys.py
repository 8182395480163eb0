"""Predicts the rows of a dynamic table's most frequent keys, for a `hot_rows` that the job sets.

Those keys are admitted in the first steps or by the warm start, and are never the least recent.
A wrong prediction only replicates another row.
"""

import itertools

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.tables import build_table_layouts, list_bucket_ranges
from shardembed.data.listing import Listing
from shardembed.data.reader import iterate_batches
from shardembed.errors import ShardembedError
from shardembed.export.initialization.warm_start import read_warm_start_index
from shardembed.export.keys.transfer import KeyTransfer
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.reader import create_table_readers
from shardembed.numerics.key_directory.buckets import (
    NO_ROW,
    Buckets,
    create_bucket_flags,
    create_buckets,
    find_rows,
    select_buckets,
)
from shardembed.numerics.key_directory.resolution import resolve_step

ArraysByTable = dict[int, NDArray[np.int64]]


def load_warm_start_buckets(job: Job, rows: NDArray[np.int64], words: Buckets) -> KeyTransfer:
    """Load `rows` of the key table into `words`, and return the transfer with its clocks."""
    assert job.warm_start
    index, layouts = read_warm_start_index(job), build_table_layouts(job, 0)
    readers = create_table_readers(ExportDirectory(job.warm_start.path), index.tables, index.parts)
    transfer = KeyTransfer(job, layouts, index, {each.layout.name: each for each in readers})
    transfer.load_selected_buckets(rows, words)
    return transfer


def predict_rows(
    job: Job, listing: Listing, step_count: int, hot_keys: ArraysByTable
) -> ArraysByTable:
    """Return the row or NO_ROW of `hot_keys` after `step_count` steps of their buckets."""
    ranges, layout = list_bucket_ranges(job), build_table_layouts(job, 0)[-2]
    hot_buckets = {
        index: select_buckets(keys, len(ranges[index])) for index, keys in hot_keys.items()
    }
    rows = np.concatenate([ranges[index].start + each for index, each in hot_buckets.items()])
    words = create_buckets(layout.row_count, layout.width)
    buckets = {index: words[ranges[index].start : ranges[index].stop] for index in hot_keys}
    is_used = create_bucket_flags(layout.row_count)
    is_used[rows] = True
    try:
        transfer = load_warm_start_buckets(job, rows, words) if job.warm_start else None
    except ShardembedError:  # A resumed job does not need its warm start, and a new one reports it.
        return {index: np.full(len(keys), NO_ROW) for index, keys in hot_keys.items()}
    clock_offset = transfer.clock_offset if transfer else 0
    frozen_counts = (transfer and transfer.frozen_step_counts) or (0,) * len(job.tables)
    first_features = np.searchsorted(
        [f.table_index for f in job.features], range(len(job.tables) + 1)
    )
    batches = itertools.islice(iterate_batches(job, listing, "train"), step_count)
    for clock, batch in enumerate(batches, clock_offset + 1):
        bounds = batch.offsets[first_features * batch.sample_count]
        for index, each in hot_buckets.items():
            keys = batch.ids[bounds[index] : bounds[index + 1]]
            keys = keys[np.isin(select_buckets(keys, len(ranges[index])), each)]
            flags = is_used[ranges[index].start : ranges[index].stop]
            resolve_step(
                buckets[index], job.tables[index], keys, clock, flags, frozen_counts[index]
            )
    return {index: find_rows(buckets[index], keys) for index, keys in hot_keys.items()}
