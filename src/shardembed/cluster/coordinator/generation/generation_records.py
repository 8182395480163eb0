"""Reads and writes the records of one generation in the metadata store and at `commit.url`."""

import contextlib
import time
from collections.abc import Sequence

import msgspec

from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.fencing import RunFence, RunToken, create_run_token, read_fences
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.records import (
    CommitHead,
    Inventory,
    Manifest,
)
from shardembed.checkpoint.reader import ALL_SEQUENCES, CommitPin, StoredCommit
from shardembed.cluster.common.cluster_state import (
    ClusterState,
    decode_cluster_state,
)
from shardembed.cluster.common.job_metadata import (
    GenerationRecord,
    JobMetadata,
    JobState,
    check_stop_request,
)
from shardembed.cluster.common.resume import check_commit, migrate_baseline
from shardembed.cluster.coordinator.generation.generation_context import (
    GenerationContext,
)
from shardembed.cluster.coordinator.generation.run_selection import RunSelection, select_run
from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.config.run_record import RunRecord
from shardembed.errors import InvalidInputError


class GenerationRecords:
    """A write fails if another generation, or another run at `commit.url`, has fenced this one."""

    def __init__(self, context: GenerationContext, metadata: JobMetadata) -> None:
        self._context = context
        self._host = context.host
        self._metadata = metadata
        self.fence: RunFence | None = None
        self.run_id = ""

    def raise_generation(self, min_number: int, is_recovery: bool) -> GenerationRecord:
        context = self._context
        context.update_state(store_call_time=time.monotonic())
        generation, head = self._metadata.raise_generation(
            self._host.member,
            min_number,
            len(context.addresses),
            context.request.is_restart,
            is_recovery,
            context.cancellation.canceled,
            context.addresses,
        )
        context.update_state(generation=generation, head=head, store_call_time=None)
        return generation

    def adopt_generation(
        self, previous: GenerationRecord
    ) -> tuple[GenerationRecord, CommitHead | None]:
        self._context.update_state(store_call_time=time.monotonic())
        canceled = self._context.cancellation.canceled
        return self._metadata.adopt_generation(self._host.member, previous, canceled)

    def read_records(self) -> JobState:
        self._context.update_state(store_call_time=time.monotonic())
        state = self._metadata.check_generation(
            self._context.get_generation(), self._context.cancellation.canceled
        )
        self._context.update_state(store_call_time=None)
        return state

    def publish_run(self, run: RunRecord) -> None:
        with self._context.track_call("store_call_time"):
            self._metadata.publish_record(
                self._context.get_generation(), "run", run, self._context.cancellation.canceled
            )
        self.run_id = run.run_id
        self._host.checkpointer.join_run(run)
        self._context.update_state(run=run)

    def discard_head(self) -> None:
        with self._context.track_call("store_call_time"):
            self._metadata.discard_head(
                self._context.get_generation(), self._context.cancellation.canceled
            )
        self._context.update_state(head=None)

    def publish_head(self, head: CommitHead) -> None:
        self._context.update_state(store_call_time=time.monotonic(), proposed_head=head)
        self._metadata.publish_head(
            self._context.get_generation(),
            self._context.state.head,
            head,
            self._context.cancellation.canceled,
        )
        self._context.update_state(head=head, pending_head=None, store_call_time=None)

    def report_head(self, head: CommitHead) -> None:
        """Every report of a commit follows this call, and `status` shows only such heads."""
        self._context.update_state(store_call_time=time.monotonic())
        self._metadata.publish_record(
            self._context.get_generation(),
            "reported_head",
            head,
            self._context.cancellation.canceled,
        )
        tables = self._context.state.dynamic_tables
        self._context.update_state(reported_head=head, reported_tables=tables, store_call_time=None)

    def register_generation(self, stored: JobState, inventories: Sequence[Inventory]) -> None:
        """Fence other runs at `commit.url`. The run of agents is that of their metadata store."""
        settings, generation = self._host.settings, self._context.get_generation()
        if (store := self._host.checkpointer.locations.shared_store) is None:
            return
        token = RunToken(*settings.run_token) if settings.run_token else stored.run_token
        if not settings.run_token:
            with self._context.track_call("url_call_time"):
                fences = read_fences(store, settings.job_id)
            latest_token, latest_number = max(fences, default=(token, 0))
            # The hosts have been in the generations of a token that a restored store lacks.
            is_own_run = any(each.generation >= latest_number for each in inventories)
            is_superseded = token and latest_token and latest_token > token
            if token is None or (
                is_superseded and (self._context.request.is_restart or is_own_run)
            ):
                # A run that is refused fences no other.
                self.select_run(stored, inventories)
                if fences:
                    self._check_shared_commit(store)
                token = create_run_token(fences)
                # First in the store, so that a replaced coordinator cannot fence its successor.
                with self._context.track_call("store_call_time"):
                    self._metadata.publish_record(
                        generation, "run_token", token, self._context.cancellation.canceled
                    )
        assert token
        self.fence = RunFence(store, settings.job_id, token)
        with self._context.track_call("url_call_time"):
            self._context.update_state(fence_name=self.fence.register_generation(generation.number))

    def _check_shared_commit(self, store: ManagedFileStore) -> None:
        """Raise InvalidJobError if the job cannot continue from the latest commit in `store`."""
        with (
            self._context.track_call("url_call_time"),
            contextlib.closing(CommitPin([store], ALL_SEQUENCES)),
        ):
            if (head := self._host.checkpointer.files.read_shared_head()) is None:
                return
            try:
                manifest = StoredCommit([store], head).manifest
            except (CommitUnavailableError, InvalidInputError):  # The hosts may have its files.
                return
        names = list_unrecorded_settings(manifest.job)
        self._host.job = adopt_unrecorded_settings(self._host.job, names)
        self.load_cluster_state(manifest)

    def select_run(self, stored: JobState, inventories: Sequence[Inventory]) -> RunSelection:
        host = self._host
        with self._context.track_call("url_call_time"):
            shared_head = host.checkpointer.files.read_shared_head()
        has_all_disks = bool(host.settings.local_agent_count)
        return select_run(
            stored, inventories, shared_head, host.job.commit.url or "", has_all_disks
        )

    def load_cluster_state(self, manifest: Manifest) -> ClusterState:
        """Check that the job may continue from `manifest`."""
        cluster_state = decode_cluster_state(manifest)
        prepared = self._host.get_prepared_job()
        if cluster_state.baseline:
            baseline = migrate_baseline(cluster_state.baseline, manifest.job, prepared.eval_listing)
            cluster_state = msgspec.structs.replace(cluster_state, baseline=baseline)
        check_commit(manifest, cluster_state, self._host.job, prepared)
        self._context.update_state(committed_disk_ids=cluster_state.disk_ids)
        return cluster_state

    def begin_publication(self) -> None:
        """Precedes the swap of `model.json`, whose result `stop` cannot read from the output."""
        assert self._context.state.head
        self._context.update_state(is_publishing=True)
        with self._context.track_call("store_call_time"):
            self._metadata.begin_publication(
                self._context.get_generation(),
                self._context.state.head,
                self._context.cancellation.canceled,
            )
        self.check_generation()

    def check_generation(self) -> None:
        """Precedes a publication. Raise an error after a stop, or if this one was replaced."""
        # The control loop gets this change before any stop request that the read misses.
        self._context.update_state(is_publishing=True)
        check_stop_request(self.read_records())
        if self.fence:
            self.fence.check_token()
