"""Lets the gate judge the whole input of a run that has ended within its first epoch."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import wait

from shardembed.config.job import Job
from shardembed.data.listing import Listing
from shardembed.data.statistics.estimate import count_all_labels, estimate_input
from shardembed.data.statistics.records import InputStatistics
from shardembed.errors import ShardembedError
from shardembed.export.gate.input_checks import find_rate_change
from shardembed.system.threads import start_thread

# An outage of the input must not prevent the publication at a deadline.
READ_TIMEOUT_SECONDS = 10
POLL_SECONDS = 0.25

logger = logging.getLogger(__name__)


def measure_input(
    job: Job, listing: Listing, trained: InputStatistics, on_progress: Callable[[], None]
) -> InputStatistics:
    """A label may be positive in only one partition, so all rows verify a new or changed rate."""
    estimate, config = estimate_input(job, listing, trained, on_progress), job.export
    limit = config.max_label_rate_change
    labels = (each for each in estimate.labels if each.name not in config.unchecked_columns)
    if limit == "off" or estimate.size.sample_count == estimate.size.row_count:
        return estimate
    if all(each.baseline and not find_rate_change(each, limit) for each in labels):
        return estimate
    try:
        return count_all_labels(job, listing, estimate, on_progress)
    except (OSError, ShardembedError) as error:
        logger.warning("The quality gate checks only a sample of the labels: %s", error)
        return estimate


def estimate_whole_input(
    job: Job, listing: Listing, trained: InputStatistics, on_progress: Callable[[], None]
) -> InputStatistics:
    """Return `trained` itself if the input cannot be read."""
    read_time, is_abandoned = time.monotonic(), False

    def record_read() -> None:
        nonlocal read_time
        if is_abandoned:
            raise TimeoutError("the estimate was abandoned")
        read_time = time.monotonic()

    task = start_thread("input estimate", measure_input, job, listing, trained, record_read)
    try:
        while wait([task], POLL_SECONDS).not_done:
            if time.monotonic() - read_time > READ_TIMEOUT_SECONDS:
                raise TimeoutError(f"no read has ended in {READ_TIMEOUT_SECONDS} s")
            on_progress()
        return task.result()
    except (OSError, ShardembedError) as error:
        logger.warning("The quality gate checks only the trained part of data.train: %s", error)
        return trained
    finally:
        is_abandoned = True
