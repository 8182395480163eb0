"""Whole batches for a single process."""

import itertools
import os
from collections.abc import Iterator, Sequence

from shardembed.config.job import Job
from shardembed.config.loader import resolve_path
from shardembed.data.batch import SampleBatch, rebatch_samples
from shardembed.data.invalid_rows import SkippedSampleQueue
from shardembed.data.listing import Listing, Split, list_files
from shardembed.data.sample_loader import SampleLoader
from shardembed.data.segments import FileReader


def iterate_batches(
    job: Job,
    listing: Listing,
    split: Split,
    start_step: int = 0,
    skipped_samples: SkippedSampleQueue | None = None,
) -> Iterator[SampleBatch]:
    """Yield the global batch of each step from `start_step` on. A thread decodes ahead."""
    yield from iterate_loader(
        SampleLoader(
            job,
            listing,
            split,
            host_index=0,
            host_count=1,
            start_step=start_step,
            skipped_samples=skipped_samples,
        )
    )


def iterate_loader(loader: SampleLoader) -> Iterator[SampleBatch]:
    """Yield the batches of the feed of a single host, and close it."""
    try:
        for step in range(loader.start_step, loader.schedule.step_count):
            yield loader.assemble_batch(step, loader.read_messages(step))
    finally:
        loader.close()


def iterate_file_batches(
    job: Job, paths: Sequence[str | os.PathLike[str]], has_labels: bool = True
) -> Iterator[SampleBatch]:
    """Yield all rows of other files in order, in batches of `training.batch_size`.

    Each of `paths` is a file, directory, glob or URL, relative to the working directory. The files
    have the format of `job.data`. Without `has_labels`, labels and sample weights are not read.
    """
    patterns = [resolve_path(os.fspath(path), os.getcwd()) for path in paths]
    reader = FileReader(job, patterns, has_labels)
    files = [file for file in list_files(job, patterns, has_labels) if file.row_count]
    batches = (reader.read_batches(file, 0, file.row_count) for file in files)
    return rebatch_samples(itertools.chain.from_iterable(batches), job.training.batch_size)
