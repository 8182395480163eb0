"""Drives one generation from the coordinator: fence, plan, restore, train, evaluate, export."""

import time
from collections.abc import Callable

import msgspec

from shardembed.checkpoint.coordinator import CommitCoordinator
from shardembed.checkpoint.format.records import (
    CommitHead,
)
from shardembed.cluster.common.cluster_state import (
    ClusterState,
)
from shardembed.cluster.common.commit_interval import merge_histories
from shardembed.cluster.common.host import Host
from shardembed.cluster.common.identity import describe_plan_settings
from shardembed.cluster.common.job_metadata import (
    JobMetadata,
)
from shardembed.cluster.common.live_state import (
    LiveState,
)
from shardembed.cluster.common.location_checks import get_run_locations
from shardembed.cluster.common.messages import (
    CommitPart,
    ReportTotals,
    Restore,
    RestoreResult,
    Train,
    get_commit_key,
)
from shardembed.cluster.coordinator.generation.generation_context import (
    GenerationContext,
    GenerationRequest,
)
from shardembed.cluster.coordinator.generation.generation_opener import GenerationOpener
from shardembed.cluster.coordinator.generation.generation_records import GenerationRecords
from shardembed.cluster.coordinator.generation.generation_state import GenerationState
from shardembed.cluster.coordinator.generation.job_finisher import JobFinisher
from shardembed.cluster.coordinator.generation.model_publisher import ModelPublisher
from shardembed.cluster.coordinator.generation.placement_chooser import PlacementChooser
from shardembed.cluster.coordinator.generation.snapshot_committer import SnapshotCommitter
from shardembed.cluster.coordinator.plans.planning import Hardware, MemberPlacement, Planning
from shardembed.cluster.coordinator.replicator import Replicator
from shardembed.config.id_rules import UnrecordedSettings, list_unrecorded_settings
from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.data.listing import list_empty_files
from shardembed.data.reading.invalid_rows import SkippedRows
from shardembed.data.statistics.summary import summarize_input
from shardembed.export.gate.baseline import Baseline
from shardembed.export_format.provenance import Provenance
from shardembed.planner.cost.estimate import HostEstimate
from shardembed.storage.plan import Plan
from shardembed.storage.shards import has_same_placement
from shardembed.telemetry.events import (
    InputMeasuredEvent,
    TablesMeasuredEvent,
)
from shardembed.telemetry.outcome import Outcome
from shardembed.telemetry.summary import HostTotals


class TrainingRecord(msgspec.Struct, frozen=True):
    """What a driver knows when training begins. Host 0 keeps it for a successor."""

    state: GenerationState
    placement: MemberPlacement
    cluster_state: ClusterState
    unrecorded_settings: UnrecordedSettings  # Those that the members got with `Restore`.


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
        self._planning = planning
        self._context = context = GenerationContext(host, request, on_change)
        self._records = GenerationRecords(context, metadata)
        self._publisher = ModelPublisher(host, context.run_command)
        self._opener = GenerationOpener(context, self._records, replicator)
        self._chooser = PlacementChooser(context, planning)
        self._committer = SnapshotCommitter(context, self._records, planning, self._publisher)
        self._finisher = JobFinisher(context, self._records, self._publisher)
        self.request = request
        self.agent_ids = tuple(heartbeat.member.agent_id for heartbeat in request.members)
        self.addresses = context.addresses
        self.result_collector = context.result_collector
        self.deadline_reached = context.deadline_reached

    def abort(self) -> None:
        self._context.cancellation.cancel()

    def allow_publication(self, head: CommitHead) -> None:
        self._committer.allow_publication(head)

    def run(self) -> Outcome | None:
        """Return the outcome of the job, or None if another generation must follow."""
        self._context.enter_phase("planning")
        self._planning.start_search(self.request.members)
        commits, live_state = self._opener.begin_generation()
        manifest = commits.manifest
        previous_state = self._records.load_cluster_state(manifest) if manifest else None
        if commits.head and commits.head != self._context.state.head:
            # That of `commit.url`, which has proved usable.
            self._records.publish_head(commits.head)
        if outcome := self._begin_run(manifest.job if manifest else None, previous_state):
            if previous_state and (
                self._opener.has_new_reader_settings(commits)
                or self._opener.is_missing_at_url(commits)
            ):
                self._repeat_commit(commits, previous_state)
            return outcome
        self._context.update_state(deadline=self._publisher.deadline)
        self._restore_counts(previous_state)
        self._planning.reserved_bytes = self._publisher.get_reserved_bytes()
        hardware, placement = self._chooser.choose_placement(manifest, previous_state)
        plan = placement.result.plan
        if live_state and not has_same_placement(plan, live_state.plan):
            # Uncommitted steps are committed under their own plan. The next generation changes it.
            if self._context.state.has_live_state:
                plan = live_state.plan
            else:
                live_state = None
        progress, results = self._restore_shards(commits, plan, placement, live_state)
        baseline = self._find_baseline(previous_state, progress)
        cluster_state = self._build_cluster_state(
            hardware, placement, baseline, previous_state or results[0]
        )
        self._context.update_state(
            baseline=baseline, warm_start_report=cluster_state.warm_start_report
        )
        # A stop is agreed within a step, and that would wait for the input.
        # A model without a step is withheld, so one generation tries to finish the first one.
        has_tried_step = progress.step > 0 or self.request.is_recovery
        runs_steps = not (self.deadline_reached.is_set() and has_tried_step)
        if self._context.state.has_live_state:
            parts = self.result_collector.gather_results(get_commit_key(0), CommitPart)
            self._committer.commit_snapshot(commits, parts, cluster_state)
            self._context.update_state(has_live_state=False)
            if plan != placement.result.plan:
                return None
            starts_with_commit = defers_repair = False
        else:
            # The next recovery keeps the shards of the latest manifest's plan where they are.
            is_unchanged = (
                manifest
                and previous_state
                and (manifest.plan, previous_state.disk_ids) == (plan, self._context.disk_ids)
            )
            # A commit that only records the plan writes no row. That of a repair waits for steps.
            has_steps_left = progress.step < self._host.get_prepared_job().step_count
            defers_repair = not commits.is_redundant and has_steps_left
            defers_repair &= not self.request.is_repair_urgent
            is_complete = (
                is_unchanged
                and commits.is_redundant
                and not self._opener.has_new_reader_settings(commits)
            )
            if not has_steps_left and self._opener.has_new_export_settings(commits):
                is_complete = False  # No later commit would record them.
            starts_with_commit = self.request.requires_commit or not (is_complete or defers_repair)
            starts_with_commit |= not runs_steps or self._opener.has_new_run_name(commits)
        self._context.update_state(requires_commit=starts_with_commit or defers_repair)
        self._start_training(
            progress, starts_with_commit, results, placement, cluster_state, runs_steps
        )
        if defers_repair and not starts_with_commit:
            commits.repair_head()
        return self._follow_training(commits, cluster_state)

    def _begin_run(
        self, stored_job: Job | None, previous_state: ClusterState | None
    ) -> Outcome | None:
        """Return an outcome if the job has nothing to do."""
        if previous_state is None and not self._host.settings.local_agent_count:
            self._opener.create_survey().check_coordinator()
        self._announce_locations(previous_state.provenance if previous_state else None)
        outcome = self._publisher.begin_generation(
            self._context.state.head,
            stored_job,
            previous_state,
            self.request.is_restart,
            self._context.record_activity,
        )
        self._announce_locations(provenance := self._publisher.provenance)
        if provenance:
            self._opener.record_initial_model(provenance)
        return outcome

    def _announce_locations(self, provenance: Provenance | None) -> None:
        if provenance:
            self._context.update_state(run_locations=get_run_locations(self._host.job, provenance))

    def _repeat_commit(self, commits: CommitCoordinator, previous_state: ClusterState) -> None:
        """Commit the head's step again. A job that has nothing to do makes no other commit."""
        self._restore_counts(previous_state)
        self._context.update_state(has_live_state=False)
        hardware, placement = self._chooser.choose_placement(commits.manifest, previous_state)
        progress, results = self._restore_shards(commits, placement.result.plan, placement, None)
        baseline = previous_state.baseline
        cluster_state = self._build_cluster_state(hardware, placement, baseline, previous_state)
        self._start_training(progress, True, results, placement, cluster_state, runs_steps=False)
        self._committer.commit_snapshots(commits, cluster_state)

    def _restore_counts(self, previous_state: ClusterState | None) -> None:
        """Raise an error if the committed steps have skipped more rows than the job now allows."""
        prepared = self._host.get_prepared_job()
        skipped_rows = previous_state.skipped_rows if previous_state else SkippedRows()
        empty_files = list_empty_files(prepared.listing, prepared.eval_listing)
        self._context.update_state(skipped_rows=skipped_rows, empty_file_count=len(empty_files))
        if previous_state:
            self._context.update_state(dynamic_tables=previous_state.dynamic_tables)
        skipped_rows.check_limit(self._host.job)

    def _restore_shards(
        self,
        commits: CommitCoordinator,
        plan: Plan,
        placement: MemberPlacement,
        live_state: LiveState | None,
    ) -> tuple[TrainingProgress, list[RestoreResult]]:
        manifest, estimate = commits.manifest, placement.result.estimate
        hosts = placement.cluster.hosts
        self._context.enter_phase("restoring")
        commits.begin_generation(self._context.get_generation().number, plan, self.addresses)
        self._context.update_state(
            confirmed_head=self._context.state.head,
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
            deletes_snapshots=not self.request.trusts_snapshots,
            private_bytes=tuple(map(HostEstimate.count_reserved_bytes, estimate.hosts, hosts)),
            input_bytes=tuple(int(host.input_bytes) for host in estimate.hosts),
        )
        results: list[RestoreResult] = self._context.run_command(restore, RestoreResult)
        if manifest and not self._context.state.has_live_state:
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
            disk_ids=self._context.disk_ids,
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
        self._context.update_state(start_step=progress.step)
        histories = [result.commit_history for result in results]
        history = merge_histories(
            histories,
            self._context.get_generation().number,
            progress.step,
            time.time(),
            self.request.is_recovery,
            self._opener.is_from_local_snapshot,
        )
        history = msgspec.structs.replace(
            history,
            link_bytes_per_second=placement.cluster.link.bytes_per_second,
            worker_count=min(host.worker_count for host in placement.cluster.hosts),
        )
        self._context.enter_phase("training")
        state = msgspec.structs.replace(self._context.state, confirmed_manifest=None)
        names = list_unrecorded_settings(self._host.job)
        record = msgspec.msgpack.encode(TrainingRecord(state, placement, cluster_state, names))
        self._host.training_records.store_record(
            self.addresses[0], self._context.get_generation(), record
        )
        # An evaluation that crashes the workers must not prevent the last commit again.
        evaluates_early = not self.request.is_recovery
        command = Train(progress, starts_with_commit, history, runs_steps, evaluates_early)
        self._context.broadcast_command(command)

    def _follow_training(
        self, commits: CommitCoordinator, cluster_state: ClusterState
    ) -> Outcome | None:
        """An adopting driver continues here, with only the `TrainingRecord` of this one."""
        prepared = self._host.get_prepared_job()
        progress = self._committer.commit_snapshots(commits, cluster_state)
        self._context.update_state(progress=progress)
        if statistics := summarize_input(self._publisher.input_statistics):
            self._host.events.append(InputMeasuredEvent(progress.step, statistics))
        if tables := self._context.state.dynamic_tables:
            self._host.events.append(TablesMeasuredEvent(progress.step, tables))
        self._context.update_state(
            totals=tuple(self._context.run_command(ReportTotals(), HostTotals))
        )

        if progress.step >= prepared.step_count:
            total_count = prepared.listing.sample_count * self._host.job.training.epochs
            is_complete = progress.sample_count >= total_count
            return self._finisher.finish_job(
                commits, progress, "completed" if is_complete else "max_steps"
            )
        # After an adoption, the last commit may lack the end reason. The next generation adds it.
        provenance = self._publisher.provenance
        if self.deadline_reached.is_set() and provenance and provenance.end_reason:
            return self._finisher.finish_job(commits, progress, "deadline")
        return None
