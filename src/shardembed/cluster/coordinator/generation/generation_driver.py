"""Drives one generation from the coordinator: fence, plan, restore, train, evaluate, export."""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import msgspec

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.errors import CommitUnavailableError
from shardembed.checkpoint.fencing import RunFence, RunToken, create_run_token, read_fences
from shardembed.checkpoint.files import ManagedFileStore
from shardembed.checkpoint.format.ancestry import is_ancestor
from shardembed.checkpoint.format.records import (
    SHARED_ADDRESS,
    CommitHead,
    Inventory,
    Manifest,
    StoredFile,
)
from shardembed.checkpoint.reader import ALL_SEQUENCES, CommitPin, StoredCommit
from shardembed.checkpoint.redundancy.piece_copier import INVENTORY_METHOD
from shardembed.cluster.common.cluster_state import (
    ClusterState,
    decode_cluster_state,
    encode_cluster_state,
)
from shardembed.cluster.common.commit_interval import merge_histories
from shardembed.cluster.common.heap_memory import release_heap_memory
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import describe_plan_settings
from shardembed.cluster.common.job_metadata import (
    GenerationRecord,
    JobMetadata,
    JobState,
    check_stop_request,
)
from shardembed.cluster.common.live_state import (
    BeginResult,
    LiveState,
    find_live_state,
    find_local_snapshot,
)
from shardembed.cluster.common.location_checks import get_run_locations
from shardembed.cluster.common.messages import (
    Begin,
    Command,
    CommandHeader,
    CommitPart,
    Evaluate,
    EvaluationPart,
    Heartbeat,
    ReportTotals,
    Restore,
    RestoreResult,
    Train,
    TrainResult,
    get_commit_key,
)
from shardembed.cluster.common.resume import check_commit, migrate_baseline
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.generation.location_survey import LocationSurvey
from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.cluster.coordinator.generation.result_collector import ResultCollector
from shardembed.cluster.coordinator.generation.run_selection import RunSelection, select_run
from shardembed.cluster.coordinator.plans.capacity import (
    UndersizedHostsError,
    find_undersized_hosts,
)
from shardembed.cluster.coordinator.plans.planning import Hardware, MemberPlacement, Planning
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.config.deadline import Deadline, get_stop_time
from shardembed.config.id_rules import adopt_unrecorded_settings, list_unrecorded_settings
from shardembed.config.progress import TrainingProgress
from shardembed.config.redaction import redact_text
from shardembed.config.run_record import RunRecord
from shardembed.data.listing import list_empty_files
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.data.statistics.summary import summarize_input
from shardembed.errors import InvalidInputError, PeerError
from shardembed.export.gate.baseline import Baseline
from shardembed.export_format.provenance import Provenance
from shardembed.faults import reach_fault_point
from shardembed.planner.search import InfeasiblePlanError
from shardembed.replication.events import RepairRequested
from shardembed.storage.plan import Plan
from shardembed.storage.shards import has_same_placement
from shardembed.system.cancellation import Cancellation
from shardembed.telemetry.dynamic_tables import (
    describe_small_tables,
    sum_host_usages,
    summarize_tables,
)
from shardembed.telemetry.events import (
    InputMeasuredEvent,
    PhaseStartedEvent,
    PlanChosenEvent,
    RowSkippedEvent,
    TablesMeasuredEvent,
)
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.status import Phase
from shardembed.telemetry.summary import HostTotals, StopReason
from shardembed.transport.call_tree import Call


@dataclass(frozen=True)
class GenerationRequest:
    members: tuple[Heartbeat, ...]
    # The other connected agents. They only serve commit files.
    spares: tuple[Heartbeat, ...]
    min_number: int
    is_restart: bool
    is_recovery: bool
    is_full_restore: bool
    # Begin with a commit, which shows at once whether the disks work again.
    requires_commit: bool
    pause_reason: str
    is_coordinator_dedicated: bool
    required_host_count: int = 1
    # Set after a failed decommission, when leaving hosts may still have the only copies of files.
    is_repair_urgent: bool = False
    key: int = 0  # See `GenerationStatus`.


class TrainingRecord(msgspec.Struct, frozen=True):
    """What a driver knows when training begins. Host 0 keeps it for a successor."""

    state: GenerationState
    placement: MemberPlacement
    cluster_state: ClusterState


class GenerationDriver:
    """`run` blocks in its own thread. It reports each new state to `on_change`."""

    def __init__(
        self,
        host: Host,
        metadata: JobMetadata,
        planning: Planning,
        replicator: Replicator,
        request: GenerationRequest,
        on_change: Callable[[GenerationState], None],
    ) -> None:
        self._host = host
        self._metadata = metadata
        self._planning = planning
        self._replicator = replicator
        self._on_change = on_change
        self.request = request
        self.agent_ids = tuple(heartbeat.member.agent_id for heartbeat in request.members)
        self.addresses = tuple(heartbeat.member.address for heartbeat in request.members)
        self._disk_ids = tuple(heartbeat.member.disk_id for heartbeat in request.members)
        self._cancellation = Cancellation()
        self.result_collector = ResultCollector(len(request.members), self._cancellation)
        self.deadline_reached = threading.Event()
        self._publisher = ModelPublisher(host, self._run_command)
        self._state = GenerationState()
        self._is_from_local_snapshot = False
        self._fence: RunFence | None = None
        self._run_id = ""
        self._publishable_head: CommitHead | None = None

    @property
    def _trusts_snapshots(self) -> bool:
        """After repeated storage failures, a commit may need their disk space."""
        return not (self.request.is_full_restore or self.request.requires_commit)

    def abort(self) -> None:
        self._cancellation.cancel()

    def allow_publication(self, head: CommitHead) -> None:
        """Execute `PublishHead`. Call it from any thread."""
        self._publishable_head = head
        self._cancellation.notify()

    def run(self) -> Outcome | None:
        """Return the outcome of the job, or None if another generation must follow."""
        self._enter_phase("planning")
        self._planning.start_search(self.request.members)
        commits, live_state = self._begin_generation()
        manifest = commits.manifest
        previous_state = self._load_cluster_state(manifest) if manifest else None
        if commits.head and commits.head != self._state.head:
            self._publish_head(commits.head)  # That of `commit.url`, which has proved usable.
        if outcome := self._begin_run(previous_state):
            if previous_state and (self._has_new_url(commits) or self._is_missing_at_url(commits)):
                self._repeat_commit(commits, previous_state)
            return outcome
        self._update_state(deadline=self._publisher.deadline)
        self._restore_counts(previous_state)
        self._planning.reserved_bytes = self._publisher.get_reserved_bytes()
        hardware, placement = self._choose_placement(manifest, previous_state)
        plan = placement.result.plan
        if live_state and not has_same_placement(plan, live_state.plan):
            # Uncommitted steps are committed under their own plan. The next generation changes it.
            if self._state.has_live_state:
                plan = live_state.plan
            else:
                live_state = None
        progress, results = self._restore_shards(commits, plan, live_state)
        baseline = self._find_baseline(previous_state, progress)
        cluster_state = self._build_cluster_state(
            hardware, placement, baseline, previous_state or results[0]
        )
        self._update_state(baseline=baseline, warm_start_report=cluster_state.warm_start_report)
        # A stop is agreed within a step, and that would wait for the input.
        runs_steps = not (self.deadline_reached.is_set() and progress.step)
        if self._state.has_live_state:
            parts = self.result_collector.gather_results(get_commit_key(0), CommitPart)
            self._commit_snapshot(commits, parts, cluster_state)
            self._update_state(has_live_state=False)
            if plan != placement.result.plan:
                return None
            starts_with_commit = defers_repair = False
        else:
            # The next recovery keeps the shards of the latest manifest's plan where they are.
            is_unchanged = (
                manifest
                and previous_state
                and (manifest.plan, previous_state.disk_ids) == (plan, self._disk_ids)
            )
            # A commit that only records the plan writes no row. A repair first waits for new steps.
            has_steps_left = progress.step < self._host.get_prepared_job().step_count
            defers_repair = not commits.is_redundant and has_steps_left
            defers_repair &= not self.request.is_repair_urgent
            is_complete = is_unchanged and commits.is_redundant and not self._has_new_url(commits)
            starts_with_commit = self.request.requires_commit or not (is_complete or defers_repair)
            starts_with_commit |= not runs_steps
        self._update_state(requires_commit=starts_with_commit or defers_repair)
        self._start_training(
            progress, starts_with_commit, results, placement, cluster_state, runs_steps
        )
        return self._follow_training(commits, cluster_state)

    def _begin_run(self, previous_state: ClusterState | None) -> Outcome | None:
        """Return an outcome if the job has nothing to do."""
        if previous_state is None and not self._host.settings.local_agent_count:
            self._create_survey().check_coordinator()
        self._announce_locations(previous_state.provenance if previous_state else None)
        outcome = self._publisher.begin_generation(
            self._state.head, previous_state, self.request.is_restart, self._record_activity
        )
        self._announce_locations(self._publisher.provenance)
        return outcome

    def _announce_locations(self, provenance: Provenance | None) -> None:
        if provenance:
            self._update_state(run_locations=get_run_locations(self._host.job, provenance))

    def _create_survey(self) -> LocationSurvey:
        return LocationSurvey(
            self._host,
            self.addresses,
            self._cancellation,
            lambda locations: self._update_state(run_locations=locations),
        )

    def _identify_commit_location(self) -> str | None:
        if not self._host.job.commit.url or self._host.settings.local_agent_count:
            return None  # The hosts of `train` share their machine's mounts.
        heartbeats = (*self.request.members, *self.request.spares)
        with self._track_call("url_call_time"):
            return self._create_survey().identify_commit_location(heartbeats)

    def _has_new_url(self, commits: CommitCoordinator) -> bool:
        """Readers of the state directories use the `commit.url` that the latest commit names."""
        url, manifest = self._host.job.commit.url, commits.manifest
        return bool(url and manifest and manifest.job.commit.url != redact_text(url))

    def _is_missing_at_url(self, commits: CommitCoordinator) -> bool:
        """Return whether `commit.url` is set, and lacks the head or one of its files."""
        if not self._host.job.commit.url:
            return False
        with self._track_call("url_call_time"):
            shared_head = self._host.checkpointer.read_shared_head()
        return shared_head != commits.head or not all(
            any(SHARED_ADDRESS in piece.addresses for piece in file.pieces)
            for file in commits.list_files()
        )

    def _repeat_commit(self, commits: CommitCoordinator, previous_state: ClusterState) -> None:
        """Commit the head's step again. A job that has nothing to do makes no other commit."""
        self._restore_counts(previous_state)
        self._update_state(has_live_state=False)
        hardware, placement = self._choose_placement(commits.manifest, previous_state)
        progress, results = self._restore_shards(commits, placement.result.plan, None)
        baseline = previous_state.baseline
        cluster_state = self._build_cluster_state(hardware, placement, baseline, previous_state)
        self._start_training(progress, True, results, placement, cluster_state, runs_steps=False)
        self._commit_snapshots(commits, cluster_state)

    def _load_cluster_state(self, manifest: Manifest) -> ClusterState:
        """Check that the job may continue from `manifest`."""
        cluster_state = decode_cluster_state(manifest)
        prepared = self._host.get_prepared_job()
        if cluster_state.baseline:
            baseline = migrate_baseline(cluster_state.baseline, manifest.job, prepared.eval_listing)
            cluster_state = msgspec.structs.replace(cluster_state, baseline=baseline)
        check_commit(manifest, cluster_state, self._host.job, prepared)
        self._update_state(committed_disk_ids=cluster_state.disk_ids)
        return cluster_state

    def _restore_counts(self, previous_state: ClusterState | None) -> None:
        """Raise an error if the committed steps have skipped more rows than the job now allows."""
        prepared = self._host.get_prepared_job()
        skipped_rows = previous_state.skipped_rows if previous_state else SkippedRows()
        empty_files = list_empty_files(prepared.listing, prepared.eval_listing)
        self._update_state(skipped_rows=skipped_rows, empty_file_count=len(empty_files))
        if previous_state:
            self._update_state(dynamic_tables=previous_state.dynamic_tables)
        skipped_rows.check_limit(self._host.job)

    def _choose_placement(
        self, manifest: Manifest | None, previous_state: ClusterState | None
    ) -> tuple[Hardware, MemberPlacement]:
        members = self.request.members
        if self.request.is_coordinator_dedicated:
            self._host.preloader.release_shards()
        elif previous_state and previous_state.disk_ids != self._disk_ids:
            # The search needs up to 200 MB on a host that the last plan may have filled.
            arena = self._host.get_prepared_job().store.arena
            arena.release_free_memory(keeps_growing_buffers=True)
            release_heap_memory()
        hardware = self._planning.measure_hardware(
            members, previous_state, self.request.is_restart, self._run_command
        )
        try:
            placement = self._planning.choose_placement(
                members, hardware, manifest, previous_state, self._cancellation
            )
        except InfeasiblePlanError as error:
            self._check_host_sizes(error, hardware, previous_state)
            error.add_reservation(self._planning.reserved_bytes)
            raise
        self._update_state(estimate=placement.result.estimate, link=hardware.link)
        self._host.events.append(PlanChosenEvent(), placement.describe_prediction())
        if manifest is None or manifest.plan != placement.result.plan:
            release_heap_memory()
        return hardware, placement

    def _check_host_sizes(
        self, error: InfeasiblePlanError, hardware: Hardware, previous_state: ClusterState | None
    ) -> None:
        """Raise UndersizedHostsError if the job fits without its smallest hosts."""
        request, settings = self.request, self._host.settings
        fingerprint = request.members[0].fingerprint
        spares = [b for b in request.spares if b.fingerprint == fingerprint and not b.is_leaving]

        def is_feasible(hosts: Sequence[Heartbeat]) -> bool:
            self._record_activity()
            return len(hosts) >= request.required_host_count and self._planning.has_feasible_plan(
                hosts[: settings.max_host_count], hardware, previous_state, self._cancellation
            )

        if settings.local_agent_count:  # These hosts share one machine.
            return
        if hosts := find_undersized_hosts(request.members, spares, error.resource, is_feasible):
            raise UndersizedHostsError(hosts, error.resource)

    def _restore_shards(
        self, commits: CommitCoordinator, plan: Plan, live_state: LiveState | None
    ) -> tuple[TrainingProgress, list[RestoreResult]]:
        manifest = commits.manifest
        self._enter_phase("restoring")
        commits.begin_generation(self._get_generation().number, plan, self.addresses)
        self._update_state(
            confirmed_head=self._state.head,
            confirmed_manifest=manifest,
            is_redundant=commits.is_redundant,
        )
        live_progress = live_state.progress if live_state else None
        restore = Restore(
            plan,
            manifest.progress if manifest else None,
            self.request.is_full_restore,
            live_progress,
            unrecorded_settings=list_unrecorded_settings(self._host.job),
            snapshot_nonce=live_state.snapshot_nonce if live_state else None,
            deletes_snapshots=not self._trusts_snapshots,
        )
        results: list[RestoreResult] = self._run_command(restore, RestoreResult)
        if manifest and not self._state.has_live_state:
            commits.check_digests([result.digest for result in results])
        progress = live_progress or (
            manifest.progress if manifest else self._publisher.build_initial_progress(results)
        )
        return progress, results

    def _find_baseline(
        self, previous_state: ClusterState | None, progress: TrainingProgress
    ) -> Baseline | None:
        publisher = self._publisher
        baseline = (
            previous_state.baseline if previous_state else publisher.score_warm_start(progress)
        )
        if self.request.is_restart or previous_state is None:
            publisher.log_expected_refusal(baseline)
        return baseline

    def _build_cluster_state(
        self,
        hardware: Hardware,
        placement: MemberPlacement,
        baseline: Baseline | None,
        warm_start: ClusterState | RestoreResult,
    ) -> ClusterState:
        return ClusterState(
            identity=self._host.get_prepared_job().identity,
            statistics=placement.statistics,
            link=hardware.link,
            plan_settings=describe_plan_settings(self._host.job),
            disk_ids=self._disk_ids,
            warm_start_report=warm_start.warm_start_report,
            kernel_times=hardware.kernel_times,
            correction=placement.hardware.correction,
            warm_start_id=warm_start.warm_start_id,
            baseline=baseline,
            provenance=self._publisher.provenance,
            deadline=self._publisher.deadline,
        )

    def _start_training(
        self,
        progress: TrainingProgress,
        starts_with_commit: bool,
        results: list[RestoreResult],
        placement: MemberPlacement,
        cluster_state: ClusterState,
        runs_steps: bool = True,
    ) -> None:
        self._update_state(start_step=progress.step)
        histories = [result.commit_history for result in results]
        history = merge_histories(
            histories,
            self._get_generation().number,
            progress.step,
            time.time(),
            self.request.is_recovery,
            self._is_from_local_snapshot,
        )
        history = msgspec.structs.replace(
            history,
            link_bytes_per_second=placement.cluster.link.bytes_per_second,
            worker_count=min(host.worker_count for host in placement.cluster.hosts),
        )
        self._enter_phase("training")
        state = msgspec.structs.replace(self._state, confirmed_manifest=None)
        record = msgspec.msgpack.encode(TrainingRecord(state, placement, cluster_state))
        self._host.training_records.store_record(self.addresses[0], self._get_generation(), record)
        # An evaluation that crashes the workers must not prevent the last commit again.
        evaluates_early = not self.request.is_recovery
        command = Train(progress, starts_with_commit, history, runs_steps, evaluates_early)
        self._broadcast_command(command)

    def _follow_training(
        self, commits: CommitCoordinator, cluster_state: ClusterState
    ) -> Outcome | None:
        """An adopting driver continues here, with only the `TrainingRecord` of this one."""
        prepared = self._host.get_prepared_job()
        progress = self._commit_snapshots(commits, cluster_state)
        self._update_state(progress=progress)
        if statistics := summarize_input(self._publisher.input_statistics):
            self._host.events.append(InputMeasuredEvent(progress.step, statistics))
        if tables := self._state.dynamic_tables:
            self._host.events.append(TablesMeasuredEvent(progress.step, tables))
        self._update_state(totals=tuple(self._run_command(ReportTotals(), HostTotals)))

        if progress.step >= prepared.step_count:
            total_count = prepared.listing.sample_count * self._host.job.training.epochs
            is_complete = progress.sample_count >= total_count
            return self._finish_job(commits, progress, "completed" if is_complete else "max_steps")
        if self.deadline_reached.is_set():
            return self._finish_job(commits, progress, "deadline")
        return None

    def _update_state(self, **changes: object) -> None:
        self._state = msgspec.structs.replace(self._state, **changes)
        self._on_change(self._state)

    @contextlib.contextmanager
    def _track_call(self, field_name: str) -> Iterator[None]:
        """Let the control loop name a call that blocks. An error ends the generation."""
        self._update_state(**{field_name: time.monotonic()})
        yield
        self._update_state(**{field_name: None})

    def _get_generation(self) -> GenerationRecord:
        assert self._state.generation
        return self._state.generation

    def _enter_phase(self, phase: Phase) -> None:
        self._cancellation.raise_if_canceled()
        reach_fault_point("cluster.phase", phase=phase)
        self._host.events.append(PhaseStartedEvent(phase=phase))
        self._update_state(phase=phase)

    def _broadcast_command(self, command: Command) -> None:
        self._cancellation.raise_if_canceled()
        header = CommandHeader(self._get_generation().generation_id, self.addresses)
        self._host.control_rpc.broadcast_command(
            header, command, self._host.timeouts.command_seconds
        )

    def _run_command(self, command: Command, result_type: Any) -> list[Any]:
        self._broadcast_command(command)
        return self.result_collector.gather_results(type(command).__name__, result_type)

    def _begin_generation(self) -> tuple[CommitCoordinator, LiveState | None]:
        """Fence the earlier generations in the store and on the hosts, and find the head."""
        request, host = self.request, self._host
        min_number, is_recovery = request.min_number, request.is_recovery
        location_id = self._identify_commit_location()
        while True:
            self._update_state(store_call_time=time.monotonic())
            generation, head = self._metadata.raise_generation(
                host.member,
                min_number,
                len(request.members),
                request.is_restart,
                is_recovery,
                self._cancellation.canceled,
                self.addresses,
            )
            self._update_state(generation=generation, head=head, store_call_time=None)
            begin = Begin(generation, host.member.address, self.addresses, request.pause_reason)
            results: list[BeginResult] = self._run_command(begin, BeginResult)
            inventories = self._collect_inventories()
            stored = self._read_records()
            self._register_generation(stored, inventories)
            # Hosts know only heads and generations that were stored, so a newer one means that
            # the store was emptied or restored from a backup.
            run, head, inventories, refusals = self._select_run(stored, inventories)
            self._refuse_disks(refusals)
            used_numbers = [head.generation if head else 0, *(i.generation for i in inventories)]
            used_numbers += self._fence.other_generations if self._fence else ()
            min_number, is_recovery = max(used_numbers) + 1, False
            if generation.number >= min_number:
                break
        self._publish_run(run := run if head else self._prepare_first_commit(run))
        known_heads = [self._state.head, *(inventory.head for inventory in inventories)]
        if head and not all(is_ancestor(each, head) for each in set(known_heads) if each):
            results = [BeginResult(None, ())] * len(results)  # They may build on another commit.
        if head and head != self._state.head and head in known_heads:
            self._publish_head(head)
        offers = [result.live_state for result in results]
        live_state = None if request.is_full_restore else find_live_state(offers, head)
        if live_state is None and self._trusts_snapshots:
            live_state = find_local_snapshot([result.snapshots for result in results], head)
            self._is_from_local_snapshot = live_state is not None
        self._update_state(
            has_live_state=bool(live_state and head and live_state.progress.step > head.step)
        )
        has_rows_in_memory = self._state.has_live_state and not self._is_from_local_snapshot
        # It checks the mount.
        commits = self._create_commit_coordinator(head, inventories, has_rows_in_memory)
        if location_id not in (None, run.commit_location_id):
            self._publish_run(msgspec.structs.replace(run, commit_location_id=location_id))
        return commits, live_state

    def _create_commit_coordinator(
        self,
        head: CommitHead | None,
        inventories: Sequence[Inventory],
        has_rows_in_memory: bool = False,
    ) -> CommitCoordinator:
        """Read the manifest, and take over its ID rules for later manifests and the export."""
        host = self._host
        commits = CommitCoordinator(
            host.checkpointer,
            head,
            inventories,
            self._fence,
            self._cancellation,
            self._report_head,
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
        request = RepairRequested(self.request.key, head, files, self.addresses, corrupt_names)
        return self._cancellation.get_result(self._replicator.request_repair(request))

    def _read_records(self) -> JobState:
        self._update_state(store_call_time=time.monotonic())
        state = self._metadata.check_generation(self._get_generation(), self._cancellation.canceled)
        self._update_state(store_call_time=None)
        return state

    def _select_run(self, stored: JobState, inventories: Sequence[Inventory]) -> RunSelection:
        host = self._host
        with self._track_call("url_call_time"):
            shared_head = host.checkpointer.read_shared_head()
        has_all_disks = bool(host.settings.local_agent_count)
        return select_run(
            stored, inventories, shared_head, host.job.commit.url or "", has_all_disks
        )

    def _refuse_disks(self, refusals: dict[str, str]) -> None:
        if refusals:
            self._cancellation.get_result(self._host.refuse_disks(refusals))
        for address in refusals.keys() & self.addresses:
            raise PeerError(f"the state directory at {address} {refusals[address]}")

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

    def _publish_run(self, run: RunRecord) -> None:
        with self._track_call("store_call_time"):
            self._metadata.publish_record(
                self._get_generation(), "run", run, self._cancellation.canceled
            )
        self._run_id = run.run_id
        self._host.checkpointer.join_run(run)

    def _register_generation(self, stored: JobState, inventories: Sequence[Inventory]) -> None:
        """Fence other runs at `commit.url`. The run of agents is that of their metadata store."""
        settings, generation = self._host.settings, self._get_generation()
        if (store := self._host.checkpointer.locations.shared_store) is None:
            return
        token = RunToken(*settings.run_token) if settings.run_token else stored.run_token
        if not settings.run_token:
            with self._track_call("url_call_time"):
                fences = read_fences(store, settings.job_id)
            latest_token, latest_number = max(fences, default=(token, 0))
            # The hosts have been in the generations of a token that a restored store lacks.
            is_own_run = any(each.generation >= latest_number for each in inventories)
            is_superseded = token and latest_token and latest_token > token
            if token is None or (is_superseded and (self.request.is_restart or is_own_run)):
                # A run that is refused fences no other.
                self._select_run(stored, inventories)
                if fences:
                    self._check_shared_commit(store)
                token = create_run_token(fences)
                # First in the store, so that a replaced coordinator cannot fence its successor.
                with self._track_call("store_call_time"):
                    self._metadata.publish_record(
                        generation, "run_token", token, self._cancellation.canceled
                    )
        assert token
        self._fence = RunFence(store, settings.job_id, token)
        with self._track_call("url_call_time"):
            self._update_state(fence_name=self._fence.register_generation(generation.number))

    def _check_shared_commit(self, store: ManagedFileStore) -> None:
        """Raise InvalidJobError if the job cannot continue from the latest commit in `store`."""
        with (
            self._track_call("url_call_time"),
            contextlib.closing(CommitPin([store], ALL_SEQUENCES)),
        ):
            if (head := self._host.checkpointer.read_shared_head()) is None:
                return
            try:
                manifest = StoredCommit([store], head).manifest
            except (CommitUnavailableError, InvalidInputError):  # The hosts may have its files.
                return
        names = list_unrecorded_settings(manifest.job)
        self._host.job = adopt_unrecorded_settings(self._host.job, names)
        self._load_cluster_state(manifest)

    def _collect_inventories(self) -> list[Inventory]:
        router, timeouts = self._host.control_rpc.router, self._host.timeouts
        members = [Call(address, None, timeouts.progress_seconds) for address in self.addresses]
        spares = [Call(b.member.address, None, timeouts.host_seconds) for b in self.request.spares]
        arguments = INVENTORY_METHOD, members, spares, Inventory, self._cancellation
        return list(router.gather_replies(*arguments).values())

    def _publish_head(self, head: CommitHead) -> None:
        self._update_state(store_call_time=time.monotonic(), proposed_head=head)
        self._metadata.publish_head(
            self._get_generation(), self._state.head, head, self._cancellation.canceled
        )
        self._update_state(head=head, pending_head=None, store_call_time=None)

    def _report_head(self, head: CommitHead) -> None:
        """Every report of a commit follows this call, and `status` shows only such heads."""
        self._update_state(store_call_time=time.monotonic())
        self._metadata.publish_record(
            self._get_generation(), "reported_head", head, self._cancellation.canceled
        )
        self._update_state(reported_head=head, store_call_time=None)

    def _commit_snapshots(
        self, commits: CommitCoordinator, cluster_state: ClusterState
    ) -> TrainingProgress:
        """Commit each snapshot of the hosts until they have stopped, and return their progress."""
        result_collector = self.result_collector
        result: TrainResult | None = None
        while result is None or self._state.commit_count < result.commit_count:
            key = get_commit_key(self._state.commit_count)
            self._cancellation.wait_until(
                lambda: result_collector.is_complete(key) or result_collector.is_complete("Train")  # noqa: B023
            )
            if result_collector.is_complete(key):
                self._commit_snapshot(
                    commits, result_collector.gather_results(key, CommitPart), cluster_state
                )
            else:
                result = result_collector.gather_results("Train", TrainResult)[0]
        return result.progress

    def _commit_snapshot(
        self, commits: CommitCoordinator, parts: list[CommitPart], cluster_state: ClusterState
    ) -> None:
        dense_layout = self._host.get_prepared_job().dense_layout
        host_commits = [part.commit for part in parts]
        skipped_rows = self._add_skipped_samples(parts)
        self._publisher.count_input(commits.head, parts)
        provenance = self._record_end_reason(step := host_commits[0].progress.step)
        usages = sum_host_usages(part.table_usage for part in parts)
        tables = summarize_tables(self._host.job, usages, step)
        content, listing = encode_cluster_state(
            msgspec.structs.replace(
                cluster_state,
                skipped_rows=skipped_rows,
                provenance=provenance,
                dynamic_tables=tables,
            )
        )
        head = commits.write_manifest(
            host_commits, self._host.job, dense_layout, content, self._run_id, listing
        )
        self._update_state(pending_head=head)
        self._cancellation.wait_until(lambda: self._publishable_head == head)
        self._publish_head(head)
        self._update_state(skipped_rows=skipped_rows, dynamic_tables=tables)
        commits.confirm_commit(head)
        self._update_state(
            confirmed_head=head,
            confirmed_manifest=commits.manifest,
            is_redundant=commits.is_redundant,
            committed_disk_ids=cluster_state.disk_ids,
            commit_count=self._state.commit_count + 1,
        )
        self._planning.review_commit(parts, head.step)

    def _record_end_reason(self, step: int) -> Provenance | None:
        """Let `shardembed export` distinguish the job's result from an intermediate commit."""
        if step >= self._host.get_prepared_job().step_count:
            self._publisher.end_training("completed")
        elif self.deadline_reached.is_set():
            self._publisher.end_training("deadline")
        return self._publisher.provenance

    def _record_activity(self) -> None:
        self._update_state(activity_counter=self._state.activity_counter + 1)

    def _add_skipped_samples(self, parts: Sequence[CommitPart | EvaluationPart]) -> SkippedRows:
        """Log the rows that `parts` skipped, and return the job's totals including them."""
        assert self._state.skipped_rows
        samples = sorted(sample for part in parts for sample in part.skipped_samples)
        skipped_rows = self._state.skipped_rows.add_samples(samples, self._host.job)
        for sample in samples:
            if sample.message:
                self._host.events.append(RowSkippedEvent(reason=sample.message))
        return skipped_rows

    def _finish_job(
        self, commits: CommitCoordinator, progress: TrainingProgress, stop_reason: StopReason
    ) -> Outcome:
        evaluation = None
        if self._host.get_prepared_job().eval_listing.sample_count:
            self._enter_phase("evaluating")
            results = self._run_command(Evaluate(progress), EvaluationPart)
            self._update_state(skipped_rows=self._add_skipped_samples(results))
            evaluation = results[0].result
        summary = self._state.build_summary(stop_reason, evaluation)
        summary = summary.add_input_statistics(self._publisher.input_statistics)
        outcome = self._publisher.publish_model(
            commits,
            self._state,
            summary,
            evaluation,
            lambda: self._enter_phase("exporting"),
            self._check_generation,
            self._begin_publication,
            self._record_activity,
        )
        training, deadline = self._host.job.training, self._state.deadline
        if deadline and training.stop_at_deadline:
            seconds = max(0.0, time.time() - get_stop_time(training, deadline.time))
            outcome = outcome.add_reserve_usage(seconds, training.deadline_reserve_seconds or 0)
        if warning := describe_small_tables(self._state.dynamic_tables):
            outcome = msgspec.structs.replace(
                outcome, message=f"{outcome.message} {warning}".lstrip()
            )
        self._enter_phase("finished")
        return outcome

    def _begin_publication(self) -> None:
        """Precedes the swap of `model.json`, whose result `stop` cannot read from the output."""
        assert self._state.head
        self._update_state(is_publishing=True)
        with self._track_call("store_call_time"):
            self._metadata.begin_publication(
                self._get_generation(), self._state.head, self._cancellation.canceled
            )
        self._check_generation()

    def _check_generation(self) -> None:
        """Precedes a publication. Raise an error after a stop, or if this one was replaced."""
        # The control loop gets this change before any stop request that the read misses.
        self._update_state(is_publishing=True)
        check_stop_request(self._read_records())
        if self._fence:
            self._fence.check_token()
