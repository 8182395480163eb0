"""Reports the status of a run that waits for its storage before it can start any agent."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from pathlib import Path

from shardembed.config.redaction import redact_text
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.metadata.store import MetadataStore
from shardembed.system.threads import start_thread
from shardembed.telemetry.status import JobStatus, read_latest_status, write_status

# One attempt may take longer than the age at which `status` calls a job stopped.
STATUS_SECONDS = 1.0
# The time for which `status --etcd` still shows the wait of a killed agent.
LEASE_SECONDS = 10.0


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


@contextlib.contextmanager
def publish_startup_waits(
    open_store: Callable[[], MetadataStore], job_id: str
) -> Iterator[Callable[[str], None]]:
    """Like `report_startup_waits`, for `status --etcd`. The store is opened at the first call."""
    ended, latest_reason = threading.Event(), ""
    publisher: Future[None] | None = None

    def publish_reasons() -> None:
        from shardembed.cluster.common.job_metadata import JobMetadata

        # The agent itself reports an unusable store, after the wait.
        with contextlib.suppress(ShardembedError), contextlib.closing(open_store()) as store:
            metadata, lease, published_reason = JobMetadata(store, job_id), 0, ""
            while not ended.is_set():
                with contextlib.suppress(ShardembedError):
                    if not (lease and store.renew_lease(lease)):
                        lease, published_reason = store.grant_lease(LEASE_SECONDS), ""
                    if (reason := latest_reason) != published_reason:
                        metadata.publish_startup_wait(redact_text(reason), lease)
                        published_reason = reason
                ended.wait(STATUS_SECONDS)
            if lease:
                store.revoke_lease(lease)

    def publish_wait(reason: str) -> None:
        nonlocal latest_reason, publisher
        latest_reason = reason
        publisher = publisher or start_thread("startup-record", publish_reasons)

    try:
        yield publish_wait
    finally:
        ended.set()
        if publisher:
            publisher.result()


@contextlib.contextmanager
def serve_startup_metrics(address: str | None, job_id: str) -> Iterator[None]:
    """Serve the phase `waiting` at `address`, which is free again on exit."""
    with contextlib.ExitStack() as stack:
        if address:
            from shardembed.telemetry.monitoring import MonitoringServer

            status = JobStatus(job_id=job_id, time=0)
            # The run's own server reports an unusable address, after the checks of the directory.
            with contextlib.suppress(InvalidJobError):
                stack.callback(MonitoringServer(address, lambda: status, lambda: False).close)
        yield
