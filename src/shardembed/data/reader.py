"""Whole batches for a single process."""

from collections.abc import Iterator

from shardembed.config.job import Job
from shardembed.data.batch import SampleBatch
from shardembed.data.listing import Listing, Split
from shardembed.data.loading.sample_loader import SampleLoader
from shardembed.data.reading.invalid_rows import SkippedSampleQueue
from shardembed.data.statistics.collector import CountCollector


def iterate_batches(
    job: Job,
    listing: Listing,
    split: Split,
    start_step: int = 0,
    skipped_samples: SkippedSampleQueue | None = None,
    collector: CountCollector | None = None,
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
            collector=collector,
        )
    )


def iterate_loader(loader: SampleLoader) -> Iterator[SampleBatch]:
    """Yield the batches of the loader of a single host, and close it."""
    try:
        for step in range(loader.start_step, loader.schedule.step_count):
            yield loader.assemble_batch(step, loader.read_messages(step))
    finally:
        loader.close()
