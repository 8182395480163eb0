"""Measurements of an agent's own storage, by which the coordinator leaves it out or admits it."""

import collections
import contextlib
import functools
import math
import time
from collections.abc import Callable
from concurrent.futures import Future
from pathlib import Path

from msgspec.structs import replace

from shardembed.calibration.host import describe_host
from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.files import BLOCK_BYTES, ManagedFileStore
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.cluster.agent.output_checks import OutputChecks
from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.cluster.common.location_checks import RunLocations, check_run_locations
from shardembed.cluster.common.messages import (
    ATTEMPT_CHECK_NAME,
    FENCE_CHECK_NAME,
    PUBLICATION_CHECK_NAME,
    HeartbeatResponse,
    StorageCheck,
)
from shardembed.config.job import Job
from shardembed.config.redaction import redact_text
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.input_files.read_errors import FileKey
from shardembed.data.listing import Listing, locate_listed_file
from shardembed.data.reading.extents import InputReader
from shardembed.data.reading.verification import check_version
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.index import INDEX_FILE_NAME
from shardembed.filesystems.file_operations import read_file_range
from shardembed.filesystems.filesystem import resolve_filesystem
from shardembed.planner.cluster import HostDescription
from shardembed.system.threads import start_thread

PROBE_FILE_NAME = "disk-probe"
PROBE_BLOCK_COUNT = 4
MAX_PROBE_SECONDS = 0.5
MAX_ERROR_LENGTH = 300
# It exceeds a jumbo frame, since a wrong MTU drops only large packets.
TRANSFER_BYTES = 16 << 10
# The smallest multipart upload to S3: one part, which is as large as any request of a commit.
MAX_PROBE_BYTES = 10 << 20
# The minimum time after a successful listing of `commit.url`, which can take many requests.
LISTING_CHECK_SECONDS = 30.0
MAX_CHECKED_PATTERN_COUNT = 8
MAX_FILE_CHECK_COUNT = 8
WARM_START_CHECK_NAME = "warm_start.path"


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


def read_file_prefixes(*urls: str) -> None:
    for url in urls:
        filesystem, path = resolve_filesystem(url)
        read_file_range(filesystem, path, 0, TRANSFER_BYTES)


def read_index_prefix(export_url: str) -> None:
    read_file_prefixes(ExportDirectory(export_url).get_url(INDEX_FILE_NAME))


def create_pattern_check(job: Job, listing: Listing) -> Callable[[], None]:
    """Each call reads a file of some patterns. After a success, the next call takes others."""
    largest = {f.pattern_index: f for f in sorted(listing.files, key=lambda f: (f.size, f.name))}
    urls = [locate_listed_file(job, listing, largest[index]).url for index in sorted(largest)]
    stride, offset = math.ceil(len(urls) / MAX_CHECKED_PATTERN_COUNT), 0

    def check_patterns() -> None:
        nonlocal offset
        read_file_prefixes(*urls[offset::stride])
        offset = (offset + 1) % stride

    return check_patterns


def check_listed_file(job: Job, prepared: PreparedJob, file_key: FileKey) -> None:
    """Raise an error unless this host finds the file unchanged, and can decode the rows."""
    listing = prepared.listing if file_key.source_key == "train" else prepared.eval_listing
    for file in listing.files:
        if (file.pattern_index, file.name) == (file_key.pattern_index, file_key.name):
            location = locate_listed_file(job, listing, file)
            read_file_prefixes(location.url)
            check_version(job, True, location, create_handle(location.url), file)
            start, stop = file_key.row_range
            if start < stop:
                reader = InputReader.create_for_listing(job, listing)
                collections.deque(reader.read_raw_rows(file, start, stop), maxlen=0)
            return
    raise FileNotFoundError(f"{file_key.name} is not in the listing of this host")


def create_file_check(job: Job, prepared: PreparedJob, file_key: FileKey) -> Callable[[], None]:
    """The rows are decoded until that succeeds, since members check while they train."""

    def check_file() -> None:
        nonlocal file_key
        check_listed_file(job, prepared, file_key)
        file_key = file_key._replace(row_range=(0, 0))

    return check_file


def probe_store(store: ManagedFileStore, name: str, byte_count: int = 0) -> None:
    """Write and read a file, as a commit does. Commits also succeed if deletions fail."""
    byte_count = min(max(byte_count, TRANSFER_BYTES), MAX_PROBE_BYTES)
    store.publish_file(name, bytes(byte_count))
    try:
        store.read_range(name, 0, byte_count)
    finally:
        with contextlib.suppress(OSError):
            store.delete_file(name)


def create_url_check(locations: Locations, probe_name: str) -> Callable[[], None]:
    """Only large transfers or listings may fail, so each is repeated until it succeeds."""
    listing_time = -math.inf

    def check_url() -> None:
        nonlocal listing_time
        assert locations.shared_store
        byte_count = locations.failed_transfer_bytes
        probe_store(locations.shared_store, probe_name, byte_count)
        if locations.failed_transfer_bytes == byte_count:
            locations.failed_transfer_bytes = 0
        if time.monotonic() - listing_time >= LISTING_CHECK_SECONDS:
            locations.shared_store.list_files()
            listing_time = time.monotonic()

    return check_url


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
    """Return a small transfer with each storage that training needs, by its setting's name."""
    job, reads = host.job, dict[str, Callable[[], object]]()
    for listing in (prepared.listing, prepared.eval_listing):
        if listing.files:
            reads[f"data.{listing.source_key}"] = create_pattern_check(job, listing)
    if (locations := host.checkpointer.locations).shared_store:
        reads["commit.url"] = create_url_check(locations, f"probe-{host.member.disk_id}")
    return reads


class HostChecks:
    """A member of a healthy job checks nothing. Other threads read the public attributes."""

    def __init__(self, host: Host, prepared: PreparedJob) -> None:
        self._host, self._initial_description = host, prepared.description
        self.description: HostDescription = prepared.description
        self.storage_checks: dict[str, StorageCheck] = {}
        self.unreadable_files: tuple[FileKey, ...] = ()
        self.has_pending_check = self.is_disk_fast = False
        self._create_file_check = functools.partial(create_file_check, host.job, prepared)
        self._file_checks: dict[FileKey, PeriodicCheck] = {}
        self._interval = interval = host.timeouts.get_watch_interval(host.settings.min_host_count)
        # The hosts of `train` share one machine, so none can replace another.
        reads = {} if host.settings.local_agent_count else list_storage_reads(host, prepared)
        self._output = OutputChecks(host.settings.output or "", TRANSFER_BYTES)
        if host.settings.output and not host.settings.local_agent_count:
            reads["--output"] = self._output.check_access
        if (warm_start := host.job.warm_start) and not host.settings.local_agent_count:
            reads[WARM_START_CHECK_NAME] = functools.partial(read_index_prefix, warm_start.path)
        self._attempt_check = PeriodicCheck(self._output.check_location, interval)
        self._reads = {name: PeriodicCheck(read, interval) for name, read in reads.items()}
        self._run_locations: RunLocations | None = None
        self._publication_check = PeriodicCheck(self._check_run_locations, interval)
        self._fence_name = ""
        self._fence_check = PeriodicCheck(self._read_fence, interval)
        self._disk_space = PeriodicCheck(self._measure_disk_space, host.timeouts.host_seconds)
        self._disk_speed = PeriodicCheck(
            functools.partial(probe_disk, host.directory), host.timeouts.host_seconds
        )

    @property
    def has_storage_error(self) -> bool:
        return any(check.error for check in self.storage_checks.values())

    def advance(self, response: HeartbeatResponse, is_member: bool) -> None:
        if response.status.committed_step is not None:  # Generations now restore that commit.
            self._reads.pop(WARM_START_CHECK_NAME, None)
        needs_reads = response.requests_storage_checks or self.has_storage_error
        needs_reads |= self.has_pending_check  # The others may commit before a check times out.
        self._output.failed_generation = response.failed_export_generation
        self._run_locations = locations = response.run_locations or self._run_locations
        self._output.location_id = locations.output_id if locations else None
        results = {name: self._run_check(read, needs_reads) for name, read in self._reads.items()}
        self.has_pending_check = needs_reads and None in results.values()
        results |= self._check_files(response.checked_files)
        self._fence_name = response.fence_name
        needs_fence = needs_reads and bool(self._fence_name) and "commit.url" in self._reads
        results[FENCE_CHECK_NAME] = self._run_check(self._fence_check, needs_fence)
        needs_attempt = needs_reads and bool(response.failed_export_generation)
        needs_attempt &= "--output" in self._reads
        results[ATTEMPT_CHECK_NAME] = self._run_check(self._attempt_check, needs_attempt)
        needs_locations = needs_reads and locations is not None and "--output" in self._reads
        results[PUBLICATION_CHECK_NAME] = self._run_check(self._publication_check, needs_locations)
        self.storage_checks = {name: result for name, result in results.items() if result}
        self._run_check(self._disk_space, not is_member)
        is_penalized = not is_member and any(
            each.agent_id == self._host.member.agent_id and each.may_have_stalled
            for each in response.status.stragglers
        )
        result = self._run_check(self._disk_speed, is_penalized)
        self.is_disk_fast = result is not None and not result.error

    def _check_files(self, requested_keys: tuple[FileKey, ...]) -> dict[str, StorageCheck | None]:
        """A failing check continues without a request, so that a new coordinator learns of it."""
        keys = [*dict.fromkeys((*requested_keys, *self.unreadable_files))][:MAX_FILE_CHECK_COUNT]
        self._file_checks = {
            key: self._file_checks.get(key)
            or PeriodicCheck(self._create_file_check(key), self._interval)
            for key in keys
        }
        results = {key: self._run_check(check, True) for key, check in self._file_checks.items()}
        self.unreadable_files = tuple(key for key, each in results.items() if each and each.error)
        return {key.describe_file(): result for key, result in results.items()}

    def _run_check(self, check: PeriodicCheck, is_needed: bool) -> StorageCheck | None:
        if is_needed:
            return check.advance(self._host.clock.get_time(), self._host.timeouts.host_seconds)
        check.discard_result()
        return None

    def _check_run_locations(self) -> None:
        assert self._run_locations
        check_run_locations(self._host.job, self._host.settings.output, self._run_locations)

    def _read_fence(self) -> None:
        """A copy of `commit.url` has its location marker, but no file that was written since."""
        store = self._host.checkpointer.locations.shared_store
        assert store
        store.read_range(self._fence_name, 0, 0)

    def _measure_disk_space(self) -> None:
        """Commits avoid a disk that fills later, so that must not make a recovery's plan fail."""
        host, initial = self._host, self._initial_description
        current = describe_host(
            initial.worker_count, host.directory, host.settings.local_agent_count or 1
        )
        disk_bytes = max(initial.disk_bytes or 0, current.disk_bytes or 0)
        self.description = replace(initial, disk_bytes=disk_bytes)
