"""The last check of a leaving agent: its cached files may be the only intact ones of `commit.url`.

It runs after the release, so the job does not wait for it.
"""

import logging
import threading
import time
from concurrent.futures import wait

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import STORE_ERRORS, ManagedFileStore
from shardembed.checkpoint.format.records import StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.redundancy.shared_repair import (
    is_cached_at,
    is_piece_intact,
    replace_shared_piece,
)
from shardembed.cluster.common.settings import Timeouts
from shardembed.errors import ShardembedError
from shardembed.outages import is_outage
from shardembed.system.threads import map_in_threads, start_thread

THREAD_COUNT = 8
POLL_SECONDS = 0.25
RETRY_SECONDS = 1.0
# Of the host timeout, without a block that was read. The URL then counts as unreachable.
STALL_TIMEOUT_COUNT = 2

logger = logging.getLogger(__name__)


def repair_shared_files(checkpointer: HostCheckpointer, timeouts: Timeouts) -> None:
    """Return when `commit.url` is unreadable, or intact in each file that this host has cached."""
    if store := checkpointer.locations.shared_store:
        SharedFileCheck(checkpointer, store).run_check(timeouts)


class SharedFileCheck:
    def __init__(self, checkpointer: HostCheckpointer, store: ManagedFileStore) -> None:
        self._checkpointer = checkpointer
        self._store = store
        self._activity_time = time.monotonic()
        self._checked_names: set[str] = set()
        # Of the files that are corrupt at the URL and intact on this disk.
        self._corrupt_names: set[str] = set()
        self._ended = threading.Event()

    def run_check(self, timeouts: Timeouts) -> None:
        """A file that is known to be corrupt is retried until `timeouts.wait_seconds`."""
        task = start_thread("cached-files", self._repair_commits)
        stall_seconds = STALL_TIMEOUT_COUNT * timeouts.host_seconds
        while wait([task], POLL_SECONDS).not_done:
            timeout = timeouts.wait_seconds if self._corrupt_names else stall_seconds
            if time.monotonic() - self._activity_time > timeout:
                self._ended.set()
                logger.warning("The check of commit.url has not advanced for %g s.", timeout)
                return
        task.result()

    def _repair_commits(self) -> None:
        while not self._ended.is_set():
            try:
                files = self._list_cached_files()
                # A later commit may have replaced them.
                self._corrupt_names &= {file.name for file in files}
                map_in_threads(self._repair_file, files, THREAD_COUNT)
                return
            except (ShardembedError, *STORE_ERRORS) as error:
                # A running job deletes the files of a commit while they are being read.
                is_missing = isinstance(error, FileNotFoundError | CommitUnavailableError)
                if not self._corrupt_names and (is_outage(error) or not is_missing):
                    logger.warning("Cannot verify the commit files at commit.url: %s", error)
                    return
            self._ended.wait(RETRY_SECONDS)

    def _list_cached_files(self) -> list[StoredFile]:
        checkpointer = self._checkpointer
        inventory = checkpointer.get_inventory()
        if not inventory.files or (head := checkpointer.read_shared_head()) is None:
            return []
        files = CommitCoordinator(checkpointer, head, [inventory]).list_files()
        return [file for file in files if is_cached_at(file, inventory.address)]

    def _repair_file(self, file: StoredFile) -> None:
        directory, store = self._checkpointer.locations.directory, self._store
        if file.name in self._checked_names:
            return
        if file.name not in self._corrupt_names:
            is_intact = is_piece_intact(store, file, 1, self._record_activity)
            if not is_intact and is_piece_intact(directory, file, 0, self._record_activity):
                logger.warning("%s is corrupt at commit.url, and is replaced.", file.pieces[1].name)
                self._corrupt_names.add(file.name)
        if file.name in self._corrupt_names:
            replace_shared_piece(directory, store, file)
            if not is_piece_intact(store, file, 1, lambda: None):
                raise CommitUnavailableError(f"{file.pieces[1].name} is corrupt again after a copy")
            self._record_activity()
            self._corrupt_names.remove(file.name)
        self._checked_names.add(file.name)

    def _record_activity(self) -> None:
        self._activity_time = time.monotonic()
