"""Background verification and deletion of one agent's files."""

import contextlib
import logging
import math
import random
import threading
import time
from collections.abc import Collection
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.errors import CorruptFileError
from shardembed.checkpoint.files import ManagedFileStore, verify_file
from shardembed.checkpoint.format.records import CommitHead
from shardembed.checkpoint.redundancy.retention import (
    delete_obsolete_files,
    select_job_files,
    select_obsolete_files,
)
from shardembed.errors import AbortedError
from shardembed.outages import is_process_error

VERIFICATION_INTERVAL_SECONDS = 600
VERIFICATION_BYTES_PER_SECOND = 2**26
POLL_SECONDS = 1
# A file whose reads fail for this long is replaced like a corrupt one.
UNREADABLE_TIMEOUT_SECONDS = 5

logger = logging.getLogger(__name__)


class FileMaintainer:
    """Finds the referenced files that are missing or corrupt, and deletes obsolete ones."""

    def __init__(self, directory: CommitDirectory) -> None:
        self.is_disk_unreadable = False
        self.deletion_count = 0
        self._directory = directory
        self._lock = threading.Lock()
        self._referenced_sizes: dict[str, int] = {}
        self._verification_times: dict[str, float] = {}
        self._size_check_time = 0.0
        # The first I/O error of each file that has not been verified since. It is infinite if
        # the file has only had errors of this process, which never make it count as corrupt.
        self._error_times: dict[str, float] = {}
        self._corrupt_files: frozenset[str] = frozenset()
        self._reported_files: frozenset[str] = frozenset()
        self._is_closed = threading.Event()
        self._local_deleter = ThreadPoolExecutor(1, "commit-delete")
        # A hung deletion at `commit.url` must not block `retain_files`.
        self._shared_deleter = ThreadPoolExecutor(1, "commit-delete-shared")
        self._deletion_errors: dict[str, str] = {}  # The last one by location, to log it once.
        self._deletions: dict[str, Future[None]] = {}
        self._local_deletions: dict[Future[None], tuple[Any, ...]] = {}  # With their arguments.
        self._retained_sequence = -1
        self._thread = threading.Thread(
            target=self._run_verification, name="commit-verify", daemon=True
        )
        self._thread.start()

    @property
    def corrupt_files(self) -> frozenset[str]:
        return self._corrupt_files

    @property
    def has_unreported_corruption(self) -> bool:
        return not self._corrupt_files <= self._reported_files

    def list_unverified_files(self) -> frozenset[str]:
        """Return this host's referenced files that are corrupt, missing or unreadable."""
        names = self._corrupt_files.union(self._error_times.copy())
        return frozenset(name for name in names if name in self._referenced_sizes)

    def report_corruption(self, name: str) -> None:
        """Record a corrupt piece of this or of another host."""
        with self._lock:
            self._corrupt_files |= {name}

    def clear_corruption(self, name: str) -> None:
        """This host's piece has been verified or replaced."""
        with self._lock:
            self._corrupt_files -= {name}
            self._reported_files -= {name}
            self._error_times.pop(name, None)

    def collect_corruption(self) -> frozenset[str]:
        """Return the files that the next commit must verify or replace, for the coordinator."""
        self._reported_files = self._corrupt_files
        return self._reported_files | self.list_unverified_files()

    def set_referenced_files(self, sizes: dict[str, int], are_new_files_verified: bool) -> None:
        """A file that has just been written need not be verified before the next interval."""
        default_time = (
            time.monotonic() if are_new_files_verified else -VERIFICATION_INTERVAL_SECONDS
        )
        with self._lock:
            times = self._verification_times
            self._verification_times = {name: times.get(name, default_time) for name in sizes}
            self._referenced_sizes = sizes
            self._error_times = {n: t for n, t in self._error_times.items() if n in sizes}
            self._corrupt_files -= self._reported_files - sizes.keys()

    def check_sizes(self, reads_disk: bool = False) -> None:
        """Find deleted and truncated files. A failed disk may still list them from a cache."""
        expected_sizes, self._size_check_time = self._referenced_sizes, time.monotonic()
        try:
            sizes = self._directory.list_files()
            is_readable = not (reads_disk or self.is_disk_unreadable) or self._probe_disk(sizes)
        except OSError as error:
            if is_process_error(error):
                return self._record_process_error(expected_sizes)
            sizes, is_readable = {}, False
        self.is_disk_unreadable = not is_readable
        for name, size in expected_sizes.items():
            if not is_readable:
                self._record_read_error(name)
            elif sizes.get(name) != size:
                self._report_own_corruption(name)

    def verify_files(self, max_age_seconds: float = 0) -> None:
        """Read each referenced file that has had an I/O error, or is `max_age_seconds` old."""
        self.check_sizes(reads_disk=True)
        for name, size in self._referenced_sizes.items():
            now, has_error = time.monotonic(), name in self._error_times
            is_due = now - self._verification_times.get(name, now) >= max_age_seconds
            is_due = has_error or (is_due and name not in self._corrupt_files)
            if is_due and not self.is_disk_unreadable:
                self._verify_file(name, size)

    def schedule_deletion(
        self,
        store: ManagedFileStore,
        head: CommitHead,
        referenced_files: Collection[str],
        candidates: Collection[str] | None = None,
    ) -> None:
        """A deletion that fails is repeated after the next commit.

        `candidates` are no pieces of `head`, so they are deleted despite `retain_files`.
        """
        with self._lock:
            is_allowed = not self.is_retaining(head) if candidates is None else bool(candidates)
            if is_allowed and not self._is_closed.is_set():
                if previous := self._deletions.get(store.location):
                    previous.cancel()
                deleter = self._local_deleter if store is self._directory else self._shared_deleter
                arguments = head, referenced_files, candidates
                task = deleter.submit(self._delete_files, store, *arguments, self._count_deletion)
                self._deletions[store.location] = task
                if store is self._directory:
                    self._local_deletions[task] = arguments
                    task.add_done_callback(self._local_deletions.pop)

    def list_kept_files(self) -> dict[str, int]:
        """Omit the files of unfinished deletions. Other copies of them would count as surplus."""
        deletions = self._local_deletions.copy()  # One may end during the listing.
        sizes = self._directory.list_files()
        for arguments in (deletions | self._local_deletions).values():
            for name in select_obsolete_files(sizes, *arguments):
                del sizes[name]
        return sizes

    def is_retaining(self, head: CommitHead) -> bool:
        return head.sequence <= self._retained_sequence

    def retain_files(self, sequence: int) -> None:
        """Delete no local piece from now on, until a commit later than `sequence` is confirmed."""
        with self._lock:
            self._retained_sequence = max(self._retained_sequence, sequence)
        self.wait_for_local_deletions()

    def wait_for_local_deletions(self) -> None:
        self._local_deleter.submit(lambda: None).result()

    def wait_for_deletions(self) -> None:
        self.wait_for_local_deletions()
        self._shared_deleter.submit(lambda: None).result()

    def close(self) -> None:
        with self._lock:
            self._is_closed.set()
        self._local_deleter.shutdown()
        self._shared_deleter.shutdown()

    def _delete_files(self, store: ManagedFileStore, *arguments: Any) -> None:
        try:
            delete_obsolete_files(store, *arguments)
            self._deletion_errors.pop(store.location, None)
        except OSError as error:
            if self._deletion_errors.get(store.location) != str(error):
                logger.warning("Cannot delete an obsolete file in %s: %s", store.location, error)
            self._deletion_errors[store.location] = str(error)

    def _count_deletion(self) -> None:
        self.deletion_count += 1

    def _probe_disk(self, names: Collection[str]) -> bool:
        """One unreadable file is no failed disk."""
        pieces = list(select_job_files(names, None))
        sample = random.sample(pieces, min(len(pieces), 2))
        return not sample or any(map(self._directory.probe_file, sample))

    def _verify_file(self, name: str, size: int) -> None:
        try:
            verify_file(self._directory, name, size, self._limit_rate)
        except (FileNotFoundError, CorruptFileError):
            self._report_own_corruption(name)
        except OSError as error:
            if is_process_error(error):
                self._record_process_error([name])
            else:
                self._record_read_error(name)
        else:
            if name in self._error_times:
                self.clear_corruption(name)
        with self._lock:
            self._verification_times[name] = time.monotonic()

    def _record_read_error(self, name: str) -> None:
        """An I/O error says nothing about a file, unless it persists."""
        with self._lock:
            if name in self._referenced_sizes:
                first_time = min(self._error_times.get(name, math.inf), time.monotonic())
                self._error_times[name] = first_time
                if time.monotonic() - first_time >= UNREADABLE_TIMEOUT_SECONDS:
                    self._corrupt_files |= {name}

    def _record_process_error(self, names: Collection[str]) -> None:
        """The files are unverified until a read succeeds."""
        with self._lock:
            for name in self._referenced_sizes.keys() & names:
                self._error_times.setdefault(name, math.inf)

    def _report_own_corruption(self, name: str) -> None:
        with self._lock:
            if name in self._referenced_sizes:  # Otherwise a later commit has made it obsolete.
                self._corrupt_files |= {name}
                self._error_times.pop(name, None)

    def _limit_rate(self, block: memoryview) -> None:
        """The size checks continue, since the checksums of a large host take minutes."""
        if self._is_closed.wait(len(block) / VERIFICATION_BYTES_PER_SECOND):
            raise AbortedError("the checkpointer was closed")
        if time.monotonic() - self._size_check_time >= POLL_SECONDS:
            self.check_sizes(reads_disk=True)

    def _run_verification(self) -> None:
        with contextlib.suppress(AbortedError):
            while not self._is_closed.wait(POLL_SECONDS):
                self.verify_files(VERIFICATION_INTERVAL_SECONDS)
