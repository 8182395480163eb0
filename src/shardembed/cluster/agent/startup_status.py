"""Writes the status of a run that waits for its storage before it can start any agent."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path

from shardembed.errors import InvalidJobError
from shardembed.system.threads import start_thread
from shardembed.telemetry.status import JobStatus, read_latest_status, write_status

# One attempt may take longer than the age at which `status` calls a job stopped.
STATUS_SECONDS = 1.0


@contextlib.contextmanager
def report_startup_waits(
    directory: Path, job_id: str | None, lock: contextlib.AbstractContextManager[None]
) -> Iterator[Callable[[str], None]]:
    """Yield a function that takes the reason of a wait. `lock` is held from its first call on.

    `job_id` is None if the run takes it from `directory`.
    """
    ended, latest_reason = threading.Event(), ""
    writer: Future[None] | None = None

    def write_statuses() -> None:
        # A directory that cannot be used is refused after the wait.
        with contextlib.suppress(InvalidJobError, OSError), lock:
            previous = read_latest_status([directory]) or JobStatus(job_id=job_id or "", time=0)
            while job_id in (None, previous.job_id):
                status = JobStatus(
                    job_id=previous.job_id, time=time.time(), waiting_for=latest_reason
                )
                # A spare has no other record of the step that it has seen reported.
                write_status(directory, status.keep_latest_commit(previous))
                if ended.wait(STATUS_SECONDS):
                    return

    def report_wait(reason: str) -> None:
        nonlocal latest_reason, writer
        latest_reason = reason
        writer = writer or start_thread("startup-status", write_statuses)

    try:
        yield report_wait
    finally:
        ended.set()
        if writer:
            writer.result()
