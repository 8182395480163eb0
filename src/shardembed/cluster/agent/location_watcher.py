"""An agent's view of `commit.url`, with which the coordinator finds hosts that lack its mount."""

import contextlib
import threading

from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.shared_location import LocationView, has_file, read_location
from shardembed.errors import InvalidJobError
from shardembed.system.threads import start_thread


class LocationWatcher:
    """`view` is None until `start`, and then follows mounts and unmounts."""

    def __init__(self, job_tag: str, interval_seconds: float) -> None:
        self.view: LocationView | None = None
        self._job_tag = job_tag
        self._interval_seconds = interval_seconds
        self._is_closed = threading.Event()

    def start(self, store: ManagedFileStore) -> None:
        try:
            self.view = read_location(store, self._job_tag)
        except OSError as error:
            raise InvalidJobError(f"Cannot use commit.url {store.location}: {error}") from error
        start_thread("commit-location", self._watch_location, store)

    def close(self) -> None:
        self._is_closed.set()

    def _watch_location(self, store: ManagedFileStore) -> None:
        """A listing has the files of all hosts, so after a commit only the marker is read."""
        while not self._is_closed.wait(self._interval_seconds):
            with contextlib.suppress(OSError):  # Commits report an outage.
                names = self.view.marker_names if self.view and self.view.has_head else ()
                if not any(has_file(store, name, 0) for name in names):
                    self.view = read_location(store, self._job_tag)
