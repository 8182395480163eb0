"""What one host does for each command of one generation."""

import functools
import gc
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from importlib.metadata import version
from typing import NamedTuple

import msgspec

from shardembed.calibration.kernels import measure_kernels
from shardembed.calibration.links import measure_link
from shardembed.checkpoint.errors import LocalSnapshotError
from shardembed.checkpoint.local_snapshots import LocalSnapshot, SnapshotContext
from shardembed.checkpoint.relocation.slot_map import PendingSlotMap
from shardembed.cluster.agent.commit_scheduler import CommitScheduler
from shardembed.cluster.agent.engine_starter import EngineStarter
from shardembed.cluster.agent.live_rows import LiveRows
from shardembed.cluster.agent.open_step import wait_for_steps
from shardembed.cluster.agent.output_checks import attribute_full_output
from shardembed.cluster.agent.resource_meter import ResourceMeter
from shardembed.cluster.agent.result_sender import ResultSender
from shardembed.cluster.agent.warm_start_loader import load_warm_start
from shardembed.cluster.common.heap_memory import release_heap_memory
from shardembed.cluster.common.host import Host, PreparedJob
from shardembed.cluster.common.identity import hash_value
from shardembed.cluster.common.live_state import BeginResult, LiveStateOffer, SnapshotOffer
from shardembed.cluster.common.messages import (
    Begin,
    Command,
    CommitPart,
    Evaluate,
    EvaluationPart,
    Export,
    MeasureKernels,
    MeasureLink,
    ReportTotals,
    Restore,
    RestoreResult,
    ReturnRows,
    ScoreWarmStart,
    Train,
    TrainResult,
    get_commit_key,
)
from shardembed.config.id_rules import adopt_unrecorded_settings
from shardembed.config.job import Route
from shardembed.config.progress import TrainingProgress
from shardembed.data.reading.invalid_rows import SkippedSampleQueue
from shardembed.data.statistics.collector import CountCollector
from shardembed.errors import InvalidJobError, WorkerError
from shardembed.exchange.routing import list_routes
from shardembed.export.baseline_scoring import ScoringShare, ShareResult, run_share
from shardembed.export.initialization.warm_start import WarmStart, read_warm_start_index
from shardembed.export.publishing.writer import translate_write_errors, write_part
from shardembed.export_format.location import check_output_location, raise_unavailable
from shardembed.export_format.rows import RowSource
from shardembed.faults import reach_fault_point
from shardembed.models.evaluation.evaluation_result import EvaluationResult
from shardembed.outages import suppress_outage
from shardembed.planner.cluster import LinkDescription
from shardembed.planner.cost.memory import compute_max_heap_bytes
from shardembed.storage.plan import Plan
from shardembed.system.cancellation import Cancellation
from shardembed.system.threads import start_thread
from shardembed.telemetry.events import (
    EvaluatedEvent,
    ShardsRestoredEvent,
    TrainingPausedEvent,
    TrainingStartedEvent,
)
from shardembed.telemetry.resource_usage import ResourceUsage
from shardembed.training.host.host_trainer import HostTrainer
from shardembed.transport.event_loop import shorten_switch_interval
from shardembed.transport.mesh import Mesh


@functools.cache
def freeze_objects() -> None:
    """Once, exempt the objects of the start from garbage collections."""
    gc.freeze()


@functools.cache
def compute_snapshot_fingerprint(job_fingerprint: str, worker_count: int) -> str:
    return hash_value((version("shardembed"), job_fingerprint, worker_count))


class ScoredSamples(NamedTuple):
    result: EvaluationResult
    skipped: SkippedSampleQueue
    seconds: float


class CommandHandler:
    """`abort_lock` orders the creation of `mesh` and `trainer` against the generation's abort."""

    def __init__(
        self,
        host: Host,
        prepared: PreparedJob,
        begin: Begin,
        abort_lock: threading.Lock,
        cancellation: Cancellation,
        results: ResultSender,
        on_error: Callable[[Exception], None],
    ) -> None:
        self._host = host
        self._abort_lock = abort_lock
        self._cancellation = cancellation
        self._results = results
        self._on_error = on_error
        self._meter: ResourceMeter | None = None
        self._skipped_samples = SkippedSampleQueue(host.job)
        self._input_counts = CountCollector(host.job)
        self._plan: Plan | None = None
        self._private_bytes = self._input_bytes = 0
        self._has_shards = False  # False while a preload has them.
        self.early_evaluation: Future[ScoredSamples] | None = None
        self.prepared = prepared
        self.generation = begin.generation
        self.addresses = begin.addresses
        self.host_index = begin.addresses.index(host.member.address)
        # Passed from each generation to the next, until a restore or a doubt ends it.
        self.live_rows: LiveRows | None = None
        self.mesh: Mesh | None = None
        self.trainer: HostTrainer | None = None
        self.engine_starter = EngineStarter(self._prepare_trainer, cancellation, on_error)
        self.completed_work_count = 0
        self.has_started_training = False
        self.has_unfinished_work = False
        self.hooks = CommitScheduler(
            host.job.commit,
            host.checkpointer.rows,
            host.recorder,
            host.events,
            self.host_index,
            prepared.step_count,
            self._submit_commit,
            self._build_snapshot_context,
        )

    def acquire_shards(self) -> None:
        self._host.preloader.shard_lock.acquire()
        self._has_shards = True

    def release_shards(self) -> None:
        if self._has_shards:
            self._has_shards = False
            self._host.preloader.shard_lock.release()

    def request_stop(self) -> None:
        """Request a final commit after the current step."""
        self.hooks.requires_stop = True

    def measure_usage(self) -> ResourceUsage:
        meter, trainer = self._meter, self.trainer
        if meter is None or trainer is None:
            return ResourceUsage()
        with suppress_outage():  # Each read of /proc needs a descriptor.
            return meter.measure_usage(trainer.get_task_seconds())
        return ResourceUsage()

    def list_pending_peers(self) -> list[int]:
        """Return the hosts whose connection, message or receive window this host waits for."""
        mesh, trainer = self.mesh, self.trainer
        if trainer:
            return trainer.list_pending_peers()
        return mesh.get_unconnected_peers() if mesh else []

    def record_work(self) -> None:
        self._cancellation.raise_if_canceled()
        self.completed_work_count += 1

    def discard_rows_after_crash(self) -> None:
        if self.prepared.workers.pool.collect_crash():
            self._host.checkpointer.restorer.discard_rows()

    def run_command(self, command: Command) -> object:
        match command:
            case Begin() if not self._has_shards:  # The preload has ended any live state.
                self.prepared.workers.pool.fence_workers()
                return BeginResult(None, self._offer_snapshots())
            case Begin():
                self.prepared.workers.pool.fence_workers()
                self.discard_rows_after_crash()
                return BeginResult(self._offer_live_state(), self._offer_snapshots())
            case MeasureLink(host_count, stream_seconds):
                return self._measure_link(host_count, stream_seconds)
            case MeasureKernels(vector_rates, host_count) if self.host_index < host_count:
                pool, prefaulted = self.prepared.workers.pool, self.prepared.store.prefaulted
                check = self._cancellation.raise_if_canceled
                with prefaulted.pause_population():
                    return measure_kernels(self._host.job, pool, vector_rates, check, prefaulted)
            case Restore():
                self._host.job = adopt_unrecorded_settings(
                    self._host.job, command.unrecorded_settings
                )
                return self._restore_shards(command)
            case Train():
                prepared = self.prepared.sort_files(command.progress.file_order)
                self._host.prepared = self.prepared = prepared
                return self._train_steps(command)
            case Evaluate(progress, row_counts):
                return self._evaluate_model(progress, row_counts)
            case ScoreWarmStart(export_id):
                return self._score_warm_start(export_id)
            case ReturnRows(segments):
                self.has_unfinished_work = True
                assert self.trainer
                self.trainer.stop_workers(self._host.timeouts.host_seconds)
                restorer, head = (
                    self._host.checkpointer.restorer,
                    self._host.checkpointer.confirmed_head,
                )
                assert head
                return restorer.return_rows(self.prepared.store, segments, head.sequence)
            case Export(output, location_id):
                with translate_write_errors(output):  # No part goes below a bare mount point.
                    check_output_location(output, location_id)
                self.has_unfinished_work = True
                return self._export_shards(output)
            case ReportTotals():
                self._end_training()
                return self._host.recorder.get_totals(
                    self._host.checkpointer.files.activity.sent_bytes
                )
        return None

    def _offer_live_state(self) -> LiveStateOffer | None:
        commit_ids = self._host.checkpointer.rows.list_resumable_commits()
        return self.live_rows.build_offer(commit_ids) if self.live_rows and commit_ids else None

    def _offer_snapshots(self) -> tuple[SnapshotOffer, ...]:
        return tuple(SnapshotOffer(each.base_id, each.context) for each in self._list_snapshots())

    def _take_over_preload(self, plan: Plan) -> None:
        """Do what `Begin` has deferred, so that the other hosts need not wait for the preload."""
        self._host.preloader.finish_preload(plan, self.host_index, self._cancellation)
        self.acquire_shards()
        self.discard_rows_after_crash()

    def _get_snapshot_fingerprint(self) -> str:
        worker_count = self._host.settings.worker_count
        return compute_snapshot_fingerprint(self.prepared.fingerprint, worker_count)

    def _list_snapshots(self) -> list[LocalSnapshot]:
        snapshots = self._host.checkpointer.local_snapshots.list_snapshots()
        return [s for s in snapshots if s.context.fingerprint == self._get_snapshot_fingerprint()]

    def _get_uncommitted_steps(self, stop_step: int) -> range:
        head = self._host.checkpointer.confirmed_head
        return range(head.step if head else 0, stop_step)

    def _build_snapshot_context(self, progress: TrainingProgress) -> SnapshotContext:
        steps = self._get_uncommitted_steps(progress.step)
        return SnapshotContext(
            generation_nonce=self.generation.nonce,
            host_index=self.host_index,
            fingerprint=self._get_snapshot_fingerprint(),
            plan=None if self.host_index else self._plan,
            progress=progress,
            skipped_samples=tuple(self._skipped_samples.copy_steps(steps).take_samples()),
            input_counts=self._input_counts.encode_steps(steps),
            training_seconds=len(steps) * self._host.recorder.get_recent_times().step_seconds,
        )

    def _connect_mesh(
        self, name: str, host_count: int, routes: set[Route], excluded_relays: tuple[int, ...] = ()
    ) -> Mesh:
        with self._abort_lock:
            self._cancellation.raise_if_canceled()
            self.mesh = mesh = Mesh(
                self._host.server,
                f"{self.generation.generation_id}/{name}",
                self.host_index,
                self.addresses[:host_count],
                routes,
                worker_count=self._host.settings.worker_count,
                excluded_relays=excluded_relays,
            )
        mesh.connect(self._host.timeouts.progress_seconds)
        return mesh

    def _measure_link(self, host_count: int, stream_seconds: float) -> LinkDescription | None:
        if self.host_index >= host_count:
            return None
        mesh = self._connect_mesh("link", host_count, {"host"})
        with self.prepared.store.prefaulted.pause_population():
            return measure_link(mesh, self.prepared.workers.pool, stream_seconds)

    def _restore_shards(self, command: Restore) -> RestoreResult:
        host, plan = self._host, command.plan
        if self.mesh:  # All hosts have finished the link measurement.
            self.mesh.close()
        release_heap_memory()  # The shards of `plan` may need it.
        start_time = time.monotonic()
        self._connect_mesh("steps", plan.host_count, set(list_routes(plan)), plan.excluded_relays)
        connect_time = time.monotonic()
        self._plan, live_progress = plan, command.live_progress
        self._private_bytes = command.private_bytes[self.host_index]
        self._input_bytes = command.input_bytes[self.host_index]
        if live_progress and not self._has_shards:
            self._take_over_preload(plan)
        if command.deletes_snapshots:
            host.checkpointer.local_snapshots.delete_snapshots()
        if live_progress and (nonce := command.snapshot_nonce):
            result = RestoreResult(self._load_local_snapshot(plan, live_progress, nonce))
        elif live_progress:
            result = RestoreResult(self._resume_live_state(plan, live_progress))
        else:
            result = self._load_commit(command)
        release_heap_memory()
        load_time = time.monotonic()
        if live_progress:  # The coordinator publishes no commit before these checks.
            trainer = self._prepare_trainer(live_progress)
            if (slot_entries := host.checkpointer.rows.list_slot_entries()) is not None:
                trainer.load_locations(live_progress, slot_entries)
            trainer.start_engine(live_progress)
            trainer.verify_replicas(live_progress.step)
        host.events.append(
            ShardsRestoredEvent(
                connect_seconds=connect_time - start_time,
                load_seconds=load_time - connect_time,
                setup_seconds=time.monotonic() - load_time,
                is_resumed=live_progress is not None and not command.snapshot_nonce,
                is_local_snapshot=bool(command.snapshot_nonce),
            )
        )
        return msgspec.structs.replace(result, commit_history=host.recorder.commit_history)

    def _load_commit(self, command: Restore) -> RestoreResult:
        # Only a warm start's first progress depends on the loaded rows.
        progress = command.head_progress or (
            None if self._host.job.warm_start else TrainingProgress()
        )

        def start_engine(slot_map: PendingSlotMap | None) -> None:
            if progress:
                self.engine_starter.start_engine(progress, slot_map)

        def report_loaded_rows() -> None:
            if command.head_progress:  # Otherwise the dense table still lacks its initial values.
                self.engine_starter.report_loaded_rows()

        self.live_rows = None
        if command.head_progress:
            self._input_counts = CountCollector(self._host.job, command.head_progress.step)
        arguments = (self.generation.number, self.prepared.store, command.plan, self.host_index)
        callbacks = (start_engine, report_loaded_rows)
        wait = None if self._has_shards else lambda: self._take_over_preload(command.plan)
        checkpointer = self._host.checkpointer
        digest = checkpointer.restorer.restore_shards(*arguments, command.is_full, *callbacks, wait)
        if command.head_progress:
            return RestoreResult(digest)
        result = self._load_initial_values(digest)
        if progress:
            self.engine_starter.report_loaded_rows()
        else:
            self._create_trainer()
        return result

    def _prepare_trainer(self, progress: TrainingProgress) -> HostTrainer:
        trainer, prepared = self._create_trainer(), self.prepared.sort_files(progress.file_order)
        trainer.start_loader(prepared.listing, progress, self._skipped_samples, self._input_counts)
        return trainer

    def _create_trainer(self) -> HostTrainer:
        prepared = self.prepared
        assert self._plan and self.mesh
        trainer = HostTrainer(
            self._host.job,
            self._plan,
            self.host_index,
            prepared.store,
            prepared.workers.pool,
            self.mesh,
            prepared.dense_layout,
            self.hooks,
            compute_max_heap_bytes(
                self._host.job,
                prepared.store.layouts,
                self._plan,
                self.host_index,
                prepared.description,
                self._private_bytes,
            ),
            self._input_bytes,
        )
        with self._abort_lock:
            self.trainer = trainer
            self._cancellation.raise_if_canceled()
        return trainer

    def _resume_live_state(self, plan: Plan, progress: TrainingProgress) -> int:
        """Undo the steps after `progress`, begin to commit the others, and return the digest."""
        checkpointer, store = self._host.checkpointer, self.prepared.store
        live_rows, self.live_rows = self.live_rows, None  # An error leaves them undefined.
        head = checkpointer.confirmed_head
        assert live_rows and head and store.has_placement(plan, self.host_index)
        reach_fault_point("undo.started", step=progress.step, host_index=self.host_index)
        store.assign_shards(plan, self.host_index)
        digest = checkpointer.restorer.resume_rows(
            self.host_index, live_rows.history.undo_steps(progress)
        )
        store.store_keys(progress, checkpointer.rows.prepare_update)
        uncommitted_steps = range(head.step, progress.step)
        self._skipped_samples = live_rows.skipped_samples.copy_steps(uncommitted_steps)
        counts = live_rows.input_counts.encode_steps(uncommitted_steps)
        self._input_counts = CountCollector(self._host.job, progress.step, counts)
        live_rows.input_counts = self._input_counts
        live_rows.skipped_samples, self.live_rows = self._skipped_samples, live_rows
        reach_fault_point("undo.finished", step=progress.step, host_index=self.host_index)
        if uncommitted_steps:
            self.hooks.start_commit(progress)
        return digest

    def _load_local_snapshot(self, plan: Plan, progress: TrainingProgress, nonce: str) -> int:
        """Load the state after `progress`, begin to commit it, and return the digest."""
        snapshots = {
            (each.context.generation_nonce, each.context.progress.step): each
            for each in self._list_snapshots()
        }
        if (snapshot := snapshots.get((nonce, progress.step))) is None:
            raise LocalSnapshotError(f"the local snapshot of step {progress.step} is missing")
        self.live_rows = None
        reach_fault_point("local_snapshot.loading", step=progress.step, host_index=self.host_index)
        digest = self._host.checkpointer.restorer.restore_local_snapshot(
            self.generation.number, self.prepared.store, plan, snapshot
        )
        reach_fault_point("local_snapshot.loaded", step=progress.step, host_index=self.host_index)
        self._skipped_samples = SkippedSampleQueue(self._host.job, snapshot.context.skipped_samples)
        counts = snapshot.context.input_counts
        self._input_counts = CountCollector(self._host.job, progress.step, counts)
        self.hooks.start_commit(progress)
        return digest

    def _load_initial_values(self, digest: int) -> RestoreResult:
        host, prepared = self._host, self.prepared
        host.checkpointer.rows.load_dense_values(prepared.workers.pool.get_initial_dense_values())
        if not host.job.warm_start:
            return RestoreResult(digest)
        try:
            index = read_warm_start_index(host.job)
        except InvalidJobError as error:  # The coordinator has read it, so the cause is this host.
            raise_unavailable(str(error))
        warm_start = WarmStart(host.job, prepared.layouts, prepared.dense_layout, index)
        if prepared.dense_layout.has_traced_constants:
            pool = prepared.workers.pool
            pool.check_loaded_masks(warm_start.read_dense_values(pool.get_initial_dense_values()))
        mark_rows = host.checkpointer.rows.mark_loaded_rows
        load_warm_start(warm_start, prepared.store.shards, mark_rows, self.record_work)
        report = warm_start.report.format_summary() if self.host_index == 0 else ()
        return RestoreResult(
            digest,
            warm_start.export_id,
            report,
            warm_start.adam_step_offsets,
            clock_offset=warm_start.key_transfer.clock_offset,
            frozen_step_counts=warm_start.key_transfer.frozen_step_counts,
        )

    def _score_warm_start(self, export_id: str) -> ShareResult:
        def record_activity(is_active: bool) -> None:
            self._cancellation.raise_if_canceled()
            self.completed_work_count += is_active

        host = (self.host_index, len(self.addresses))
        share = ScoringShare(self._host.job, self.prepared.eval_listing, export_id, *host)
        return run_share(share, record_activity)

    def _train_steps(self, command: Train) -> TrainResult:
        self.engine_starter.join()
        self._cancellation.raise_if_canceled()
        host, trainer = self._host, self.trainer
        assert trainer
        freeze_objects()
        shorten_switch_interval()  # For the thread that marks rows.
        assert self.mesh and self._plan
        self.live_rows = LiveRows(
            self.generation.generation_id,
            self.host_index,
            self._plan,
            trainer.start_history(command.progress),
            self._skipped_samples,
            self._input_counts,
        )
        self._meter = ResourceMeter(self.mesh, host.settings.worker_count)
        host.recorder.begin_training(command.progress)
        self.has_started_training = self.has_unfinished_work = True
        self.hooks.begin_training(command.commit_history)
        if command.starts_with_commit:
            self.hooks.start_commit(command.progress)
        if not command.runs_steps:
            self.has_unfinished_work = False
            return TrainResult(command.progress, self.hooks.commit_count)
        host.events.append(
            TrainingStartedEvent(
                generation=self.generation.number,
                step=command.progress.step,
                host_count=len(self.addresses),
                host_index=self.host_index,
            )
        )
        trainer.start_loader(
            self.prepared.listing, command.progress, self._skipped_samples, self._input_counts
        )
        try:
            progress = trainer.train(
                self.prepared.listing,
                command.progress,
                self._skipped_samples,
                self._evaluate_model,
                functools.partial(wait_for_steps, host, trainer, self.addresses),
            )
        finally:
            if counters := trainer.get_counters():
                host.recorder.totals.exchange_bytes += counters.sent_bytes
                host.recorder.totals.message_count += counters.sent_message_count
        is_due = (
            progress.step >= self.prepared.step_count and self.prepared.eval_listing.sample_count
        )
        if is_due and command.evaluates_early:
            self.early_evaluation = start_thread("evaluation", self._evaluate_early)
        return TrainResult(progress, self.hooks.commit_count)

    def _evaluate_early(self) -> ScoredSamples:
        """An error ends the generation only after the commit, unless the rows may be corrupt."""
        checkpointer = self._host.checkpointer
        cancellation = checkpointer.rows.cancellation

        def are_links_free() -> bool:  # A stop may be the start of a notice.
            return not (self.hooks.requires_stop and checkpointer.rows.is_commit_running)

        try:
            return self._score_samples(None, lambda: cancellation.wait_until(are_links_free))
        except WorkerError as error:
            self._on_error(error)
            raise

    def _score_samples(
        self, row_counts: dict[str, int] | None, before_step: Callable[[], object] = lambda: None
    ) -> ScoredSamples:
        assert self.trainer
        skipped, start_time = SkippedSampleQueue(self._host.job), time.monotonic()
        result = self.trainer.evaluate(
            self.prepared.eval_listing, skipped, row_counts, before_step, str(self._host.directory)
        )
        return ScoredSamples(result, skipped, time.monotonic() - start_time)

    def _evaluate_model(
        self, progress: TrainingProgress, row_counts: dict[str, int] | None = None
    ) -> EvaluationPart:
        self.has_unfinished_work = True
        assert self.trainer
        self.trainer.start_engine(progress)
        self.trainer.report_evaluation()
        early, self.early_evaluation = self.early_evaluation, None
        result, skipped, seconds = early.result() if early else self._score_samples(row_counts)
        self._host.recorder.record_evaluation(
            EvaluatedEvent(
                progress.step,
                result.sample_count,
                result.labels,
                self.host_index,
                seconds,
            )
        )
        return EvaluationPart(None if self.host_index else result, skipped.take_samples())

    def _end_training(self) -> None:
        """The last step that ran is committed."""
        self.has_unfinished_work = False
        step = self._host.recorder.progress.step
        if step < self.prepared.step_count:
            self._host.events.append(
                TrainingPausedEvent(reason="stopped at a commit", step=step, is_fault=False)
            )

    def _export_shards(self, output: str) -> object:
        prepared = self.prepared
        sources = [RowSource(local.shard, local.read_range) for local in prepared.store.shards]
        with attribute_full_output(output, self.generation.number):
            return write_part(
                output,
                self._host.job,
                prepared.layouts,
                self.generation.generation_id,
                self.host_index,
                sources,
                on_progress=lambda _: self.record_work(),
            )

    def _submit_commit(
        self, index: int, step: int, wait_for_part: Callable[[], CommitPart]
    ) -> None:
        counts = self._input_counts.begin_commit(self._get_uncommitted_steps(step))
        usage = self.prepared.store.sum_key_usage(self._host.job)

        def submit_part() -> None:
            try:
                part = wait_for_part()
                samples = self._skipped_samples.take_samples(part.commit.progress.step)
                part = msgspec.structs.replace(
                    part, skipped_samples=samples, input_counts=counts, table_usage=usage
                )
                self.record_work()
                self._results.submit_result(get_commit_key(index), part)
            except Exception as error:
                self._on_error(error)

        start_thread("commit part", submit_part)
