"""The last check of a leaving agent: its cached files may be the only intact ones of `commit.url`.

It runs after the release, so the job does not wait for it.
"""

import logging
import random
import threading
import time
from collections.abc import Sequence
from concurrent.futures import wait

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.files import STORE_ERRORS, ManagedFileStore
from shardembed.checkpoint.format.records import Inventory, StoredFile
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.redundancy.piece_copier import INVENTORY_METHOD
from shardembed.checkpoint.redundancy.remote import READ_TIMEOUT_SECONDS
from shardembed.checkpoint.redundancy.shared_repair import (
    is_cached_at,
    is_piece_intact,
    replace_shared_piece,
)
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.settings import Timeouts
from shardembed.errors import ShardembedError
from shardembed.outages import is_outage
from shardembed.system.threads import map_in_threads, start_thread
from shardembed.transport.methods import call_method

HEAD_CHECK_METHOD = "check_url_head"
FILE_CHECK_METHOD = "check_url_files"
# An agent that cannot read the URL asks this many others whether they can.
MAX_PEER_COUNT = 16
THREAD_COUNT = 8
POLL_SECONDS = 0.25
RETRY_SECONDS = 1.0
# Of the host timeout, without a block that was read. The URL then counts as unreachable.
STALL_TIMEOUT_COUNT = 2

logger = logging.getLogger(__name__)


def register_check_methods(host: Host) -> None:
    checkpointer, control_rpc = host.checkpointer, host.control_rpc
    control_rpc.register_method(
        HEAD_CHECK_METHOD, type(None), lambda _: checkpointer.files.read_shared_head() is not None
    )
    control_rpc.register_method(
        FILE_CHECK_METHOD,
        str,
        lambda address: repair_shared_files(checkpointer, host.timeouts, address),
    )


def verify_before_exit(host: Host, peer_addresses: Sequence[str]) -> None:
    """If this host cannot read `commit.url`, an agent that can verifies its files instead."""
    if repair_shared_files(host.checkpointer, host.timeouts):
        return
    requests = dict.fromkeys(
        random.sample(peer_addresses, min(len(peer_addresses), MAX_PEER_COUNT))
    )
    timeout = host.timeouts.host_seconds
    replies = host.control_rpc.start_calls(HEAD_CHECK_METHOD, requests, bool, timeout).result()
    for address, has_head in replies.items():
        if has_head is True and request_file_check(host, address):
            logger.warning("The agent at %s has verified the commit files at commit.url.", address)
            return


def request_file_check(host: Host, address: str) -> bool:
    """Wait for the agent at `address` for as long as it answers other calls."""
    control_rpc, timeouts = host.control_rpc, host.timeouts
    requests = {address: host.member.address}
    call = control_rpc.start_calls(FILE_CHECK_METHOD, requests, bool, timeouts.wait_seconds)
    while wait([call], timeouts.host_seconds).not_done:
        ping = control_rpc.start_calls("ping", {address: None}, type(None), timeouts.host_seconds)
        if ping.result()[address] is not None:
            return False
    return call.result()[address] is True


def repair_shared_files(
    checkpointer: HostCheckpointer, timeouts: Timeouts, address: str | None = None
) -> bool:
    """Verify at `commit.url` the files that the host at `address` has cached, by default this one.

    Return False if the URL is unreadable.
    """
    if (store := checkpointer.locations.shared_store) is None:
        return True
    address = address or checkpointer.locations.address
    return SharedFileCheck(checkpointer, store, address).run_check(timeouts)


class SharedFileCheck:
    def __init__(
        self, checkpointer: HostCheckpointer, store: ManagedFileStore, address: str
    ) -> None:
        self._checkpointer = checkpointer
        self._store = store
        self._address = address
        self._activity_time = time.monotonic()
        self._checked_names: set[str] = set()
        # Of the files that are corrupt at the URL and intact on this disk.
        self._corrupt_names: set[str] = set()
        self._ended = threading.Event()

    def run_check(self, timeouts: Timeouts) -> bool:
        """A file that is known to be corrupt is retried until `timeouts.wait_seconds`."""
        task = start_thread("cached-files", self._repair_commits)
        stall_seconds = STALL_TIMEOUT_COUNT * timeouts.host_seconds
        while wait([task], POLL_SECONDS).not_done:
            timeout = timeouts.wait_seconds if self._corrupt_names else stall_seconds
            if time.monotonic() - self._activity_time > timeout:
                self._ended.set()
                logger.warning("The check of commit.url has not advanced for %g s.", timeout)
                return False
        return task.result()

    def _repair_commits(self) -> bool:
        while not self._ended.is_set():
            try:
                if (files := self._list_cached_files()) is None:
                    return False
                # A later commit may have replaced them.
                self._corrupt_names &= {file.name for file in files}
                map_in_threads(self._repair_file, files, THREAD_COUNT)
                return True
            except (ShardembedError, *STORE_ERRORS) as error:
                # A running job deletes the files of a commit while they are being read.
                is_missing = isinstance(error, FileNotFoundError | CommitUnavailableError)
                if not self._corrupt_names and (is_outage(error) or not is_missing):
                    logger.warning("Cannot verify the commit files at commit.url: %s", error)
                    return False
            self._ended.wait(RETRY_SECONDS)
        return False

    def _fetch_inventory(self) -> Inventory:
        locations = self._checkpointer.locations
        if self._address == locations.address:
            return self._checkpointer.get_inventory()
        arguments = (INVENTORY_METHOD, None, Inventory, READ_TIMEOUT_SECONDS)
        return call_method(locations.router, self._address, *arguments)

    def _list_cached_files(self) -> list[StoredFile] | None:
        """Return None if the URL has no head, as at a bare mount point."""
        checkpointer, inventory = self._checkpointer, self._fetch_inventory()
        if not inventory.files:
            return []
        if (head := checkpointer.files.read_shared_head()) is None:
            return None
        files = CommitCoordinator(checkpointer, head, [inventory]).list_files()
        return [file for file in files if is_cached_at(file, inventory.address)]

    def _repair_file(self, file: StoredFile) -> None:
        directory = self._checkpointer.locations.route_calls().get_store(self._address)
        store = self._store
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
