"""Gives all agents of a job the same snapshot of each input table.

Every commit head has the snapshots. Before the first, each agent has a proposal in the metadata
store until it exits, so a launch that has failed pins nothing.
`train` deletes those of killed agents.
See journal/design/warehouse-tables.md.
"""

import contextlib
import errno

import msgspec

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.config.job import Job
from shardembed.config.snapshot_pins import PROPOSAL_PREFIX, get_snapshot_pins, list_table_sources
from shardembed.config.table_source import SnapshotPin
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.errors import RecoverableError
from shardembed.metadata.store import MetadataUnavailableError


class SnapshotAgreement:
    def __init__(self, host: Host, metadata: JobMetadata) -> None:
        self._host, self._metadata = host, metadata
        self._prefix = metadata.prefix + PROPOSAL_PREFIX
        self._guard_key = self._prefix + "guard"  # The first proposal writes it.
        self._key = self._prefix + host.member.disk_id
        self._has_proposal = False

    def pin_job(self, job: Job) -> Job:
        """Return `job` with its snapshots. An outage of the metadata store is one of storage."""
        if not list_table_sources(job):
            return job
        try:
            pinned_job = self._propose_snapshots(job)
        except MetadataUnavailableError as error:
            raise RecoverableError(f"the metadata store: {error}") from OSError(errno.EIO, "")
        return expand_dense_vectors(pinned_job, self._host.listing_provider.record_activity)

    def _propose_snapshots(self, job: Job) -> Job:
        store, checkpointer = self._metadata.store, self._host.checkpointer
        while True:
            entries = store.list_prefix(self._prefix)
            guard = entries.pop(self._guard_key, None)
            head = self._metadata.read_state().head or checkpointer.files.find_latest_head(
                [checkpointer.get_inventory()]
            )
            pins: dict[str, SnapshotPin] = {}
            for entry in sorted(entries.values(), key=lambda each: -each.revision):
                pins |= msgspec.json.decode(entry.value, type=dict[str, SnapshotPin])
            pinned_job = pin_snapshots(job, pins | dict(head.input_snapshots if head else ()))
            puts = {self._key: msgspec.json.encode(get_snapshot_pins(pinned_job))}
            comparisons = {}
            if not entries:
                puts[self._guard_key] = b""
                comparisons[self._guard_key] = guard.revision if guard else 0
            self._has_proposal = True
            if store.transact(comparisons, puts):
                return pinned_job

    def withdraw_proposal(self) -> None:
        if self._has_proposal:
            with contextlib.suppress(MetadataUnavailableError):
                self._metadata.store.transact({}, {}, [self._key])
