"""Finds an ancestor that has trained on a run's samples in other files. See docs/warm-start.md."""

import math
from collections.abc import Iterable

from shardembed.config.job import Job
from shardembed.data.statistics.records import InputStatistics, Proportion
from shardembed.data.statistics.sample_sketches import estimate_repetition
from shardembed.data.statistics.sample_subsets import estimate_subset_repetition
from shardembed.export.lineage.start_decision import REPEAT_REMEDY
from shardembed.export.publishing.trained_files import add_sample_sketches
from shardembed.export_format.provenance import TrainedFiles

# Whatever its frequency, a sample occurs equally often in an independent input with at most this
# probability: the maximum of a Poisson distribution at any positive count.
CHANCE_REPETITION = 1 / math.e
MAX_FALSE_ALARM_PROBABILITY = 1e-8


def is_repetition(repetition: Proportion) -> bool:
    """Return whether most samples repeat, and independent inputs cannot explain it."""
    count, total = repetition.count, repetition.total
    return (
        2 * count > total
        and math.fsum(
            math.comb(total, each)
            * CHANCE_REPETITION**each
            * (1 - CHANCE_REPETITION) ** (total - each)
            for each in range(count, total + 1)
        )
        < MAX_FALSE_ALARM_PROBABILITY
    )


def find_repeated_samples(
    job: Job, statistics: InputStatistics | None, runs: Iterable[TrainedFiles]
) -> str | None:
    """Return the reason to withhold the model, or None. `runs` are its ancestors, latest first."""
    if job.data.allow_repeated_files or statistics is None or not statistics.size.sample_count:
        return None
    repetition = describe_repetition(add_sample_sketches(TrainedFiles(), statistics), runs)
    return repetition and f"it has trained twice on the same samples: {repetition}"


def find_repetition(own: TrainedFiles, other: TrainedFiles) -> Proportion | None:
    estimates = [estimate_repetition(own.sample_sketch, other.sample_sketch)]
    if own.sample_sketch == other.sample_sketch:
        return estimates[0]
    estimates += (
        estimate_subset_repetition(small.sample_sketch, large.sample_subset, large.subset_threshold)
        for small, large in ((own, other), (other, own))
        if large.sample_subset
    )
    return next(filter(is_repetition, estimates), None)


def describe_repetition(own: TrainedFiles, runs: Iterable[TrainedFiles]) -> str | None:
    for index, run in enumerate(runs):
        if run.sample_sketch and (repetition := find_repetition(own, run)):
            ancestor = f"its ancestor {index + 1} runs back" if index else "the previous run"
            return (
                f"about {repetition.value:.0%} of the smaller input are both in data.train and in "
                f"that of {ancestor}, as when files are rewritten or compacted. If this is "
                f"intended, {REPEAT_REMEDY}"
            )
    return None
