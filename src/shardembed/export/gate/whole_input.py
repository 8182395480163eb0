"""Lets the gate judge the whole input of a run that has ended within its first epoch."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import wait

from shardembed.config.job import Job
from shardembed.data.listing import Listing
from shardembed.data.statistics.estimate import estimate_input
from shardembed.data.statistics.records import InputStatistics
from shardembed.errors import ShardembedError
from shardembed.system.threads import start_thread

# An outage of the input must not prevent the publication at a deadline.
READ_TIMEOUT_SECONDS = 10
POLL_SECONDS = 0.25

logger = logging.getLogger(__name__)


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

    task = start_thread("input estimate", estimate_input, job, listing, trained, record_read)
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
