"""The readers and writers of commit files on one agent, and the heads at `commit.url`."""

import copy
import functools
import math
import time
from collections.abc import Collection, Iterable

from shardembed.checkpoint.activity import ActivityCounter
from shardembed.checkpoint.errors import (
    CommitUnavailableError,
)
from shardembed.checkpoint.files import FileStore, ManagedFileStore
from shardembed.checkpoint.format.ancestry import (
    select_latest_head,
)
from shardembed.checkpoint.format.names import FileName
from shardembed.checkpoint.format.records import (
    CommitHead,
    Inventory,
)
from shardembed.checkpoint.local_snapshots import (
    SNAPSHOT_ADDRESS,
    LocalSnapshotStore,
)
from shardembed.checkpoint.pacing import CommitPacer
from shardembed.checkpoint.redundancy.file_reader import FileReader
from shardembed.checkpoint.redundancy.locations import Locations
from shardembed.checkpoint.redundancy.maintenance import FileMaintainer
from shardembed.checkpoint.redundancy.remote import (
    FAST_READ_TIMEOUT_SECONDS,
    READ_TIMEOUT_SECONDS,
)
from shardembed.checkpoint.redundancy.retention import (
    read_heads,
    select_job_files,
)
from shardembed.checkpoint.redundancy.suspension import CommitSuspension
from shardembed.checkpoint.redundancy.writer import RedundantWriter
from shardembed.redundancy.groups import RedundancyGroup
from shardembed.redundancy.slow_receivers import Slowdowns
from shardembed.system.cancellation import Cancellation

# A reader pings a host that has failed a read this often, to choose between its routes.
ROUTE_SECONDS = 10.0


class HostFiles:
    def __init__(
        self,
        job_tag: str,
        locations: Locations,
        maintainer: FileMaintainer,
        local_snapshots: LocalSnapshotStore,
        is_striped: bool,
    ) -> None:
        self.job_tag = job_tag
        self.locations = locations
        self.maintainer = maintainer
        self.local_snapshots = local_snapshots
        self.is_striped = is_striped
        self.activity = ActivityCounter()
        self.suspension = CommitSuspension()
        self.non_member_addresses: Collection[str] = ()  # Of the current `HostView`.
        self.receiver_slowdowns: Slowdowns = {}  # Of the latest `HeartbeatResponse`.

    def replace_shared_store(self, store: ManagedFileStore) -> "HostFiles":
        """Return a copy for reads of commits, which reads `commit.url` through `store`."""
        files = copy.copy(self)
        files.locations = copy.copy(self.locations)
        files.locations.shared_store = store
        return files

    def list_shared_files(self) -> dict[str, int]:
        """Return the sizes of this job's files at `commit.url`, if that is set."""
        if (store := self.locations.shared_store) is None:
            return {}
        try:
            sizes = store.list_files()
        except OSError as error:
            raise CommitUnavailableError(f"cannot list {store.location}: {error}") from error
        return {name: sizes[name] for name in select_job_files(sizes, self.job_tag)}

    def find_latest_head(self, inventories: Iterable[Inventory]) -> CommitHead | None:
        """Return the newest head on these agents or at `commit.url`, without the metadata store."""
        return select_latest_head([*(each.head for each in inventories), self.read_shared_head()])

    def read_shared_head(self) -> CommitHead | None:
        """Return the newest head at `commit.url`, if that is set."""
        if (store := self.locations.shared_store) is None:
            return None
        try:
            return select_latest_head(read_heads(store, self.list_shared_files(), self.job_tag))
        except OSError as error:
            message = f"cannot read a head at {store.location}: {error}"
            raise CommitUnavailableError(message) from error

    def create_reader(self) -> FileReader:
        """A host that fails a short read is then a last resort, on any route if it needs one."""
        routes: dict[str, tuple[Locations, float]] = {}  # By address, with the time of the ping.

        def get_store(locations: Locations, read_timeout: float, address: str) -> FileStore:
            if address == SNAPSHOT_ADDRESS:
                return self.local_snapshots.directory
            return locations.get_store(address, read_timeout)

        def get_slow_store(address: str) -> FileStore:
            """A routed read loads the control loops, so a slow host is still read directly."""
            locations, ping_time = routes.get(address, (self.locations, -math.inf))
            if address != SNAPSHOT_ADDRESS and time.monotonic() - ping_time > ROUTE_SECONDS:
                locations = self.locations.find_route(address)
                routes[address] = locations, time.monotonic()
            return get_store(locations, READ_TIMEOUT_SECONDS, address)

        return FileReader(
            get_slow_store,
            self.locations.address,
            self.maintainer.report_corruption,
            functools.partial(get_store, self.locations, FAST_READ_TIMEOUT_SECONDS),
            self.non_member_addresses,
            self.locations.record_failed_transfer,
        )

    def create_writer(
        self,
        name: FileName,
        group: RedundancyGroup,
        cancellation: Cancellation,
        is_striped: bool = True,
        pacer: CommitPacer | None = None,
    ) -> RedundantWriter:
        is_striped &= self.is_striped
        return RedundantWriter(
            self.locations,
            group,
            is_striped,
            name,
            cancellation,
            self.activity.count_block,
            self.suspension,
            pacer or CommitPacer(cancellation),
            self.receiver_slowdowns,
        )
