"""The evaluation samples on which a warm start is scored: its features, and the job's targets."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from shardembed.config.job import Job
from shardembed.config.transforms import resolve_transforms
from shardembed.data.batch import SampleBatch, find_placeholders
from shardembed.data.listing import Listing
from shardembed.data.reader import iterate_batches
from shardembed.data.reading.invalid_rows import SkippedSampleQueue


def has_same_targets(job: Job, stored_job: Job) -> bool:
    """Return whether the decoder of `stored_job` computes the labels and weights of `job`."""
    data, stored = job.data, stored_job.data
    if data.get_sampling_rate(True) < 1 and data.label_names[0] != stored.label_names[0]:
        return False
    names = [*data.label_names, *filter(None, [data.sample_weight])]
    transforms = (resolve_transforms(each.transforms, names)[0] for each in (data, stored))
    return next(transforms) == next(transforms)


class SampleReader(NamedTuple):
    job: Job  # It has the features and the labels of the export.
    # Unless `has_same_targets`, the job whose sample weights and common labels apply.
    target_job: Job | None

    def iterate_batches(
        self, listing: Listing, skipped_samples: SkippedSampleQueue
    ) -> Iterator[SampleBatch]:
        batches = iterate_batches(self.job, listing, "eval", skipped_samples=skipped_samples)
        if self.target_job is None:
            yield from batches
            return
        target_names = self.target_job.data.label_names
        target_batches = iterate_batches(self.target_job, listing, "eval")
        for batch, targets in zip(batches, target_batches, strict=True):
            labels, is_placeholder = batch.labels.copy(), find_placeholders(batch)
            for index, name in enumerate(self.job.data.label_names):
                if name in target_names:
                    labels[:, index] = targets.labels[:, target_names.index(name)]
            weights = np.where(is_placeholder, batch.sample_weights, targets.sample_weights)
            yield batch._replace(labels=labels, sample_weights=weights)
