"""An agent's ID of `commit.url`, with which the coordinator finds hosts that lack its mount."""

import contextlib
import secrets
import threading

from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.host import HostCheckpointer
from shardembed.checkpoint.shared_location import LocationView, read_store_id
from shardembed.cluster.agent.host_checks import probe_store
from shardembed.errors import InvalidJobError
from shardembed.system.threads import start_thread


class LocationWatcher:
    """After `start`, `view` follows mounts and unmounts."""

    def __init__(self, checkpointer: HostCheckpointer, interval_seconds: float) -> None:
        self.view = LocationView()
        self._checkpointer = checkpointer
        self._interval_seconds = interval_seconds
        self._is_closed = threading.Event()

    def start(self, store: ManagedFileStore) -> None:
        try:
            self._read_view(store)
            if self.view.location_id is None:  # No run has shown that it is writable.
                probe_store(store, f"probe-{secrets.token_hex(8)}")
        except OSError as error:
            raise InvalidJobError(f"Cannot use commit.url {store.location}: {error}") from error
        start_thread("commit-location", self._watch_location, store)

    def close(self) -> None:
        self._is_closed.set()

    def _watch_location(self, store: ManagedFileStore) -> None:
        while not self._is_closed.wait(self._interval_seconds):
            with contextlib.suppress(OSError):  # Commits report an outage.
                self._read_view(store)

    def _read_view(self, store: ManagedFileStore) -> None:
        run = self._checkpointer.run
        self.view = LocationView(read_store_id(store), run.commit_location_id if run else None)
