"""Compares the samples of a run with those of a warm start that has read other columns."""

import threading
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from shardembed.config.job import FORMAT_KEYS, Job
from shardembed.data.listing import Listing
from shardembed.data.reading.extents import InputReader, build_extents
from shardembed.data.reading.invalid_rows import read_valid_batches
from shardembed.data.reading.schedule import draw_permutation
from shardembed.data.statistics.estimate import MAX_THREAD_COUNT
from shardembed.data.statistics.sample_sketches import (
    build_column_salts,
    create_sample_sketch,
    merge_sample_registers,
    sketch_samples,
)
from shardembed.errors import InvalidInputError
from shardembed.system.linux import get_core_count
from shardembed.system.threads import map_in_threads

# One host decodes them before the first step. See journal/design/publication.md.
MAX_CELL_COUNT = 2**30
# A smaller part of the input has too few of the samples in an ancestor's sketch.
MIN_ROW_FRACTION = 1 / 32


def describe_samples(job: Job) -> tuple[object, ...]:
    """Return the settings that determine the hash of a row's sample."""
    data = job.data
    features = {
        (each.name, each.max_length, job.tables[each.table_index].has_keys) for each in job.features
    }
    numbers = ({*data.label_names}, {*data.dense_features}, data.dense_transform)
    weights = (data.sample_weight, data.negative_sampling_rate)
    return features, numbers, weights, data.transforms, data.sequences


def sketch_stored_columns(
    job: Job, stored_job: Job, listing: Listing, on_progress: Callable[[], None]
) -> bytes | None:
    """Return the sample sketch that `stored_job` has for `listing`, or for a part of it.

    Return None if the run's own sketch is comparable, or if the files lack those columns.
    """
    if describe_samples(job) == describe_samples(stored_job):
        return None
    extents = build_extents(listing)
    order = draw_permutation(len(extents.row_counts), 0)
    row_counts = extents.row_counts[order]
    max_row_count = MAX_CELL_COUNT // len(stored_job.get_column_names())
    if max_row_count < MIN_ROW_FRACTION * row_counts.sum():
        return None
    settings = {key: getattr(job.data, key) for key in ("train", *FORMAT_KEYS)}
    data = replace(stored_job.data, max_invalid_rows=job.data.max_invalid_rows, **settings)
    reading_job = replace(stored_job, data=data, base_directory=job.base_directory)
    salts, sketch, lock = build_column_salts(reading_job), create_sample_sketch(), threading.Lock()

    def sketch_extent(index: int) -> None:
        file_index, start, row_count = (int(column[index]) for column in extents)
        file = replace(listing.files[file_index], content_checksum=None)  # That is of `job`.
        reader = InputReader.create_for_listing(reading_job, listing)
        reader.decoder.defers_hashing, reader.on_progress = True, on_progress
        for batch in read_valid_batches(reader, file, start, start + row_count):
            registers = sketch_samples(batch, 0, batch.sample_count, salts, sketch)
            with lock:
                merge_sample_registers(registers, sketch)

    indices = order[np.cumsum(row_counts) - row_counts < max_row_count].tolist()
    try:
        map_in_threads(sketch_extent, indices, min(MAX_THREAD_COUNT, get_core_count()))
    except InvalidInputError:
        return None
    return sketch.tobytes()
