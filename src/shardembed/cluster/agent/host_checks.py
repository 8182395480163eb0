"""Measurements of an agent's own storage, by which the coordinator leaves it out or admits it."""

import contextlib
import functools
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

from msgspec.structs import replace

from shardembed.calibration.host import describe_host
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.files import BLOCK_BYTES
from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.cluster.common.messages import HeartbeatResponse, StorageCheck
from shardembed.config.redaction import redact_text
from shardembed.data.filesystem import resolve_filesystem
from shardembed.data.listing import get_file_url, get_patterns
from shardembed.planner.cluster import HostDescription
from shardembed.system.threads import start_thread

PROBE_FILE_NAME = "disk-probe"
PROBE_BLOCK_COUNT = 4
MAX_PROBE_SECONDS = 0.5
MAX_ERROR_LENGTH = 300


class PeriodicCheck:
    """Repeats `operation` while it is advanced. One thread runs at a time, as it may block."""

    def __init__(self, operation: Callable[[], object], interval_seconds: float) -> None:
        self._operation, self._interval_seconds = operation, interval_seconds
        self._task: Future[object] | None = None
        self._start_time = self._change_time = 0.0
        self._error: str | None = None  # Empty after a success, and None before the first result.

    def advance(self, now: float, timeout: float) -> StorageCheck | None:
        task, seconds = self._task, now - self._start_time
        if task and task.done():
            error = task.exception()
            self._set_error(f"{type(error).__name__}: {error}" if error else "", now)
        elif task and seconds > timeout:
            self._set_error(f"no reply for {timeout:g} s", now)
        if task is None or (task.done() and seconds > self._interval_seconds):
            self._task, self._start_time = start_thread("host check", self._operation), now
        return None if self._error is None else StorageCheck(self._error, now - self._change_time)

    def discard_result(self) -> None:
        self._error = None
        if self._task and self._task.done():
            self._task = None

    def _set_error(self, error: str, now: float) -> None:
        if self._error is None or bool(error) != bool(self._error):
            self._change_time = now
        self._error = redact_text(error)[:MAX_ERROR_LENGTH]


def read_first_byte(url: str) -> None:
    filesystem, path = resolve_filesystem(url)
    with filesystem.open_input_file(path) as file:
        file.read(1)


def read_file_status(url: str) -> None:
    filesystem, path = resolve_filesystem(url)
    filesystem.get_file_info(path)


def probe_disk(state_directory: Path) -> None:
    """Raise OSError unless a durable write takes at most MAX_PROBE_SECONDS."""
    directory, start_time = CommitDirectory(state_directory), time.monotonic()
    with contextlib.suppress(FileNotFoundError):  # A killed agent leaves it.
        directory.delete_file(PROBE_FILE_NAME)
    file = directory.create_file(PROBE_FILE_NAME)
    try:
        for _ in range(PROBE_BLOCK_COUNT):
            file.append(bytes(BLOCK_BYTES))
        file.finish()
    finally:
        file.discard()
    if (seconds := time.monotonic() - start_time) > MAX_PROBE_SECONDS:
        raise TimeoutError(f"the write took {seconds:.1f} s")


def list_storage_reads(host: Host, prepared: PreparedJob) -> dict[str, Callable[[], object]]:
    """Return a small read of each storage that all members need, by the name of its setting."""
    job, reads = host.job, dict[str, Callable[[], object]]()
    for listing in (prepared.listing, prepared.eval_listing):
        if listing.files:
            file = listing.files[0]
            pattern = get_patterns(job, listing.source_key)[file.pattern_index]
            url = get_file_url(job, pattern, file.name)
            reads[f"data.{listing.source_key}"] = functools.partial(read_first_byte, url)
    if store := host.checkpointer.locations.shared_store:
        reads["commit.url"] = functools.partial(store.get_modification_time, PROBE_FILE_NAME)
    if output := host.settings.output:
        reads["--output"] = functools.partial(read_file_status, output)
    return reads


class HostChecks:
    """A member of a healthy job checks nothing. Other threads read the public attributes."""

    def __init__(self, host: Host, prepared: PreparedJob) -> None:
        self._host, self._initial_description = host, prepared.description
        self.description: HostDescription = prepared.description
        self.storage_checks: dict[str, StorageCheck] = {}
        self.is_disk_fast = False
        interval = host.timeouts.get_watch_interval(host.settings.min_host_count)
        # The hosts of `train` share one machine, so none can replace another.
        reads = {} if host.settings.local_agent_count else list_storage_reads(host, prepared)
        self._reads = {name: PeriodicCheck(read, interval) for name, read in reads.items()}
        self._disk_space = PeriodicCheck(self._measure_disk_space, host.timeouts.host_seconds)
        self._disk_speed = PeriodicCheck(
            functools.partial(probe_disk, host.directory), host.timeouts.host_seconds
        )

    @property
    def has_storage_error(self) -> bool:
        return any(check.error for check in self.storage_checks.values())

    def advance(self, response: HeartbeatResponse, is_member: bool) -> None:
        needs_reads = response.requests_storage_checks or self.has_storage_error
        results = {name: self._run_check(read, needs_reads) for name, read in self._reads.items()}
        self.storage_checks = {name: result for name, result in results.items() if result}
        self._run_check(self._disk_space, not is_member)
        is_penalized = not is_member and any(
            each.agent_id == self._host.member.agent_id and each.may_have_stalled
            for each in response.status.stragglers
        )
        result = self._run_check(self._disk_speed, is_penalized)
        self.is_disk_fast = result is not None and not result.error

    def _run_check(self, check: PeriodicCheck, is_needed: bool) -> StorageCheck | None:
        if is_needed:
            return check.advance(self._host.clock.get_time(), self._host.timeouts.host_seconds)
        check.discard_result()
        return None

    def _measure_disk_space(self) -> None:
        """Commits avoid a disk that fills later, so that must not make a recovery's plan fail."""
        host, initial = self._host, self._initial_description
        current = describe_host(
            initial.worker_count, host.directory, host.settings.local_agent_count or 1
        )
        disk_bytes = max(initial.disk_bytes or 0, current.disk_bytes or 0)
        self.description = replace(initial, disk_bytes=disk_bytes)
