"""Gives all agents of a job the same snapshot of each input table.

Every commit head has the snapshots. Before the first, each agent has a proposal in the metadata
store. It counts only while that agent runs, so a launch that has failed pins nothing.
See journal/design/warehouse-tables.md.
"""

import contextlib
import errno

import msgspec

from shardembed.cluster.common.host import Host
from shardembed.cluster.common.job_metadata import JobMetadata
from shardembed.config.job import Job
from shardembed.config.snapshot_pins import get_snapshot_pins, list_table_sources
from shardembed.config.table_source import SnapshotPin
from shardembed.data.dense_vectors import expand_dense_vectors
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.errors import RecoverableError
from shardembed.metadata.store import MetadataUnavailableError

PROPOSAL_PREFIX = "snapshots/"
MAX_DELETED_KEY_COUNT = 64  # etcd limits the operations of a transaction.
AGENT_ID_METHOD = "agent_id"


class SnapshotAgreement:
    def __init__(self, host: Host, metadata: JobMetadata) -> None:
        self._host, self._metadata = host, metadata
        self._prefix = metadata.prefix + PROPOSAL_PREFIX
        self._guard_key = self._prefix + "guard"  # Written by a proposal that adopts none.
        self._key = f"{self._prefix}{host.member.agent_id}@{host.member.address}"
        self._has_proposal = False
        host.control_rpc.register_method(
            AGENT_ID_METHOD, type(None), lambda _: host.member.agent_id
        )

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
            keys = sorted(entries, key=lambda key: entries[key].revision)
            live_key = self._find_live_key(keys[:1]) or self._find_live_key(keys[1:])
            content = entries[live_key].value if live_key else b"{}"
            pins = msgspec.json.decode(content, type=dict[str, SnapshotPin])
            pinned_job = pin_snapshots(job, pins | dict(head.input_snapshots if head else ()))
            if live_key == self._key:
                return pinned_job
            puts = {self._key: msgspec.json.encode(get_snapshot_pins(pinned_job))}
            if live_key is None:
                puts[self._guard_key] = b""
            dead_keys = keys[: keys.index(live_key) if live_key else None][:MAX_DELETED_KEY_COUNT]
            comparisons = {self._guard_key: guard.revision if guard else 0}
            self._has_proposal = True
            # An agent may have adopted a proposal just before its owner died, so a new one is
            # final only once it has been listed as the oldest.
            if store.transact(comparisons, puts, dead_keys) and live_key:
                return pinned_job

    def _find_live_key(self, keys: list[str]) -> str | None:
        """Return the first of `keys` whose agent answers, or is unreachable but has its lease."""
        if not keys or keys[0] == self._key:
            return next(iter(keys), None)
        # The keys of release 0.5.0 have no address, and no agent.
        owners = {key: key.removeprefix(self._prefix).partition("@") for key in keys if "@" in key}
        host, requests = self._host, {address: None for _, _, address in owners.values()}
        timeout = host.timeouts.host_seconds
        replies = host.control_rpc.start_calls(AGENT_ID_METHOD, requests, str, timeout).result()
        registered_ids = set()
        if not all(isinstance(reply, str) for reply in replies.values()):
            members = self._metadata.list_members()
            registered_ids = {x.agent_id for x in members if x.disk_id != host.member.disk_id}
        for key, (agent_id, _, address) in owners.items():
            reply = replies[address]
            has_lease = not isinstance(reply, str) and agent_id in registered_ids
            if key == self._key or reply == agent_id or has_lease:
                return key
        return None

    def withdraw_proposal(self) -> None:
        if self._has_proposal:
            with contextlib.suppress(MetadataUnavailableError):
                self._metadata.store.transact({}, {}, [self._key])
