"""Begins or adopts a generation: fences the earlier ones, and finds the head and its files."""

import secrets
from collections.abc import Sequence

import msgspec

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.ancestry import is_ancestor
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Inventory,
    StoredFile,
)
from shardembed.checkpoint.redundancy.piece_copier import INVENTORY_METHOD
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.live_state import (
    BeginResult,
    LiveState,
    find_live_state,
    find_local_snapshot,
)
from shardembed.cluster.common.messages import (
    Begin,
)
from shardembed.cluster.coordinator.generation.generation_context import GenerationContext
from shardembed.cluster.coordinator.generation.generation_records import GenerationRecords
from shardembed.cluster.coordinator.generation.location_survey import LocationSurvey
from shardembed.cluster.coordinator.generation.run_selection import check_adoptable
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.config.deadline import Deadline
from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.config.redaction import redact_job, redact_text
from shardembed.config.run_record import RunRecord
from shardembed.errors import PeerError
from shardembed.export_format.provenance import Provenance
from shardembed.replication.events import RepairRequested
from shardembed.transport.call_tree import Call


class GenerationOpener:
    def __init__(
        self, context: GenerationContext, records: GenerationRecords, replicator: Replicator
    ) -> None:
        self._context = context
        self._host = context.host
        self._records = records
        self._replicator = replicator
        self.is_from_local_snapshot = False

    def begin_generation(self) -> tuple[CommitCoordinator, LiveState | None]:
        """Fence the earlier generations in the store and on the hosts, and find the head."""
        request, host = self._context.request, self._host
        min_number, is_recovery = request.min_number, request.is_recovery
        location_id = self._identify_commit_location()
        while True:
            generation = self._records.raise_generation(min_number, is_recovery)
            begin = Begin(
                generation, host.member.address, self._context.addresses, request.pause_reason
            )
            results: list[BeginResult] = self._context.run_command(begin, BeginResult)
            inventories = self._collect_inventories()
            stored = self._records.read_records()
            self._records.register_generation(stored, inventories)
            # Hosts know only heads and generations that were stored, so a newer one means that
            # the store was emptied or restored from a backup.
            run, head, inventories, refusals = self._records.select_run(stored, inventories)
            self._refuse_disks(refusals)
            used_numbers = [head.generation if head else 0, *(i.generation for i in inventories)]
            used_numbers += self._records.fence.other_generations if self._records.fence else ()
            min_number, is_recovery = max(used_numbers) + 1, False
            if generation.number >= min_number:
                break
        if stored.head and stored.run and stored.run.run_id != run.run_id:
            self._records.discard_head()  # First, so that no run is stored with another's head.
        run = self._update_job_fingerprint(run) if head else self._prepare_first_commit(run)
        self._records.publish_run(run)
        known_heads = [self._context.state.head, *(inventory.head for inventory in inventories)]
        if head and not all(is_ancestor(each, head) for each in set(known_heads) if each):
            results = [BeginResult(None, ())] * len(results)  # They may build on another commit.
        if head and head != self._context.state.head and head in known_heads:
            self._records.publish_head(head)
        offers = [result.live_state for result in results]
        live_state = None if request.is_full_restore else find_live_state(offers, head)
        if live_state is None and request.trusts_snapshots:
            live_state = find_local_snapshot([result.snapshots for result in results], head)
            self.is_from_local_snapshot = live_state is not None
        self._context.update_state(
            has_live_state=bool(live_state and head and live_state.progress.step > head.step)
        )
        has_rows_in_memory = self._context.state.has_live_state and not self.is_from_local_snapshot
        # It checks the mount.
        commits = self._create_commit_coordinator(head, inventories, has_rows_in_memory)
        if location_id not in (None, run.commit_location_id):
            self._records.publish_run(msgspec.structs.replace(run, commit_location_id=location_id))
        return commits, live_state

    def read_adopted_commit(self) -> CommitCoordinator:
        """Locate the files of the head on the agents that take part in the generation."""
        stored, head = self._records.read_records(), self._context.state.head
        number = self._context.get_generation().number
        selection = self._records.select_run(stored, self._collect_inventories())
        run, _, inventories, refusals = selection
        self._refuse_disks(refusals)
        check_adoptable(selection, head, number)
        self._records.register_generation(stored, inventories)
        self._records.publish_run(run)
        inventories = [each for each in inventories if each.generation == number]
        return self._create_commit_coordinator(head, inventories)

    def create_survey(self) -> LocationSurvey:
        return LocationSurvey(
            self._host,
            self._context.addresses,
            self._context.cancellation,
            lambda locations: self._context.update_state(run_locations=locations),
        )

    def has_new_reader_settings(self, commits: CommitCoordinator) -> bool:
        """Readers use the `commit.url` and the `model.raw_outputs` that the latest commit names."""
        job, manifest = self._host.job, commits.manifest
        if manifest is None:
            return False
        has_new_url = job.commit.url and manifest.job.commit.url != redact_text(job.commit.url)
        return bool(has_new_url) or manifest.job.model.raw_outputs != job.model.raw_outputs

    def has_new_export_settings(self, commits: CommitCoordinator) -> bool:
        """Return whether an export of the latest commit would describe another job."""
        jobs = (commits.manifest.job, redact_job(self._host.job)) if commits.manifest else ()
        sections = [(job.training, job.data.eval, job.evaluation, job.export) for job in jobs]
        return bool(sections) and sections[0] != sections[1]

    def has_new_run_name(self, commits: CommitCoordinator) -> bool:
        """Until a commit has the name, each recovery would repeat `check_renamed_run`."""
        manifest, name = commits.manifest, self._host.job.training.run_name
        return manifest is not None and manifest.job.training.run_name != name

    def is_missing_at_url(self, commits: CommitCoordinator) -> bool:
        """Return whether `commit.url` is set, and lacks the head or one of its files."""
        if not self._host.job.commit.url:
            return False
        with self._context.track_call("url_call_time"):
            shared_head = self._host.checkpointer.files.read_shared_head()
        return shared_head != commits.head or not all(
            any(SHARED_ADDRESS in piece.addresses for piece in file.pieces)
            for file in commits.list_files()
        )

    def _create_commit_coordinator(
        self,
        head: CommitHead | None,
        inventories: Sequence[Inventory],
        has_rows_in_memory: bool = False,
    ) -> CommitCoordinator:
        """Read the manifest, and take over its ID rules for later manifests and the export."""
        host = self._host
        commits = self._commits = CommitCoordinator(
            host.checkpointer,
            head,
            inventories,
            self._records.fence,
            self._context.cancellation,
            self._records.report_head,
            self._repair_files,
            has_rows_in_memory,
        )
        if commits.manifest:
            names = list_unrecorded_settings(commits.manifest.job)
            host.job = adopt_unrecorded_settings(host.job, names)
        return commits

    def _repair_files(
        self, head: CommitHead, files: tuple[StoredFile, ...], corrupt_names: frozenset[str]
    ) -> Sequence[StoredFile]:
        request = RepairRequested(
            self._context.request.key,
            head,
            files,
            self._context.addresses,
            corrupt_names,
            self._commits.groups,
        )
        return self._context.cancellation.get_result(self._replicator.request_repair(request))

    def _refuse_disks(self, refusals: dict[str, str]) -> None:
        if refusals:
            self._context.cancellation.get_result(self._host.refuse_disks(refusals))
        for address in refusals.keys() & self._context.addresses:
            raise PeerError(f"the state directory at {address} {refusals[address]}")

    def _update_job_fingerprint(self, run: RunRecord) -> RunRecord:
        """A restart may change settings such as `training.epochs`. See `is_longer_run`."""
        if not run.job_fingerprint:  # Such a run never yields to another.
            return run
        fingerprint = self._host.get_prepared_job().fingerprint
        return msgspec.structs.replace(run, job_fingerprint=fingerprint)

    def record_initial_model(self, provenance: Provenance) -> None:
        """`warm_start.path` may have another export for each run. See `is_longer_run`."""
        run, warm_start = self._context.state.run, self._host.job.warm_start
        initial_model_hash = provenance.initial_values_hash or ""
        if warm_start:
            digests = [each.model_digest for each in provenance.ancestors[:1]]
            initial_model_hash = hash_value((digests, warm_start.dense_tensors == "initialize"))
        if run and run.job_fingerprint and run.initial_model_hash != initial_model_hash:
            run = msgspec.structs.replace(run, initial_model_hash=initial_model_hash)
            self._records.publish_run(run)

    def _prepare_first_commit(self, run: RunRecord) -> RunRecord:
        """A restart keeps the run with the time of its deadline, unless the job has changed."""
        host = self._host
        text, fingerprint = host.job.training.deadline, host.get_prepared_job().fingerprint
        if run.job_fingerprint != fingerprint:
            run = RunRecord(run_id=secrets.token_hex(8), job_fingerprint=fingerprint)
        if run.deadline and run.deadline.text == text:
            host.deadline_time = run.deadline.time
        deadline = Deadline(text, host.deadline_time) if text and host.deadline_time else None
        return msgspec.structs.replace(run, deadline=deadline)

    def _collect_inventories(self) -> list[Inventory]:
        router, timeouts = self._host.control_rpc.router, self._host.timeouts
        members = [
            Call(address, None, timeouts.progress_seconds) for address in self._context.addresses
        ]
        spares = [
            Call(b.member.address, None, timeouts.host_seconds)
            for b in self._context.request.spares
        ]
        arguments = INVENTORY_METHOD, members, spares, Inventory, self._context.cancellation
        return list(router.gather_replies(*arguments).values())

    def _identify_commit_location(self) -> str | None:
        if not self._host.job.commit.url or self._host.settings.local_agent_count:
            return None  # The hosts of `train` share their machine's mounts.
        heartbeats = (*self._context.request.members, *self._context.request.spares)
        with self._context.track_call("url_call_time"):
            return self.create_survey().identify_commit_location(heartbeats)
