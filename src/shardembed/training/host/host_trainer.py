"""Drives one host through the steps of one generation."""

import contextlib
import functools
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.data.listing import Listing
from shardembed.data.loading.input_memory import InputMemory
from shardembed.data.loading.sample_loader import SampleLoader, count_decoding_threads
from shardembed.data.reading.invalid_rows import SkippedSampleQueue
from shardembed.data.reading.schedule import StepSchedule
from shardembed.data.statistics.collector import CountCollector
from shardembed.engine.engine import Drain, Engine
from shardembed.engine.gather import GatherGraph
from shardembed.engine.monitor import EngineCounters
from shardembed.errors import AbortedError
from shardembed.exchange.graph import ExchangeGraph
from shardembed.exchange.relocation.location_table import RowLocationTable
from shardembed.exchange.replicas import are_replicas_intact
from shardembed.exchange.routing import Routing
from shardembed.models.evaluation.metrics import EvaluationResult
from shardembed.models.layout import DenseLayout
from shardembed.storage.plan import Plan
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import ARENA_BYTES, GrowingBuffer, Scope
from shardembed.training import evaluation, step_graph
from shardembed.training.hooks import StepHooks
from shardembed.training.host.evaluator import Evaluator
from shardembed.training.host.loop import TrainingLoop
from shardembed.training.host.replicas import ReplicaGraph
from shardembed.training.host.step_history import StepHistory
from shardembed.training.lookahead.indexing import OPEN_STEP_COUNT
from shardembed.training.samples import SAMPLE_BUFFER_COUNT, SampleBuffer, SampleForwarder
from shardembed.transport.mesh import Mesh
from shardembed.workers.pool import WorkerPool


class Activity(NamedTuple):
    counter: int  # Rises with each finished task, and with the bytes of the replicas' fill.
    waiting_for: str
    task_seconds: float  # The age of the oldest unfinished worker task.


class HostTrainer:
    """All hosts of a generation make the same calls, of which one is `train`.

    Until `start_engine` it accesses no row, so the rows may be loaded meanwhile.
    """

    def __init__(
        self,
        job: Job,
        plan: Plan,
        host_index: int,
        store: ShardStore,
        pool: WorkerPool,
        mesh: Mesh,
        dense_layout: DenseLayout,
        hooks: StepHooks,
        max_heap_bytes: int = ARENA_BYTES,
        input_bytes: int = ARENA_BYTES,
    ) -> None:
        """`max_heap_bytes` limits the heap and all other growing buffers together.

        The samples that the agent holds count toward it as far as they exceed `input_bytes`.
        """
        store.arena.budget.set_limit(max_heap_bytes)
        self._input_memory = memory = InputMemory(store.arena.budget, input_bytes)
        self._job, self._pool, self._mesh = job, pool, mesh
        self._dense_layout, self._hooks = dense_layout.remove_large_graph(), hooks
        self._scope = Scope(store.arena)
        if store.keys:
            store.keys.discard_directory()
        self._routing = Routing(job, plan, host_index, store, self._scope, pool.worker_count)
        self._gather = GatherGraph(plan.host_count, plan.control_route)
        self._engine: Engine | None = None
        self._has_replicas = False
        self._fill_bytes = 0
        self._loader: SampleLoader | None = None
        self._loop: TrainingLoop | None = None
        self._forwarders: list[SampleForwarder] = []
        self._training_buffers, self._evaluation_buffers = (
            [SampleBuffer(store.arena, memory) for _ in range(SAMPLE_BUFFER_COUNT)]
            for _ in range(2)
        )
        self._waiting_for = "the first step"
        self._is_aborted = False
        self._history: StepHistory | None = None
        self.has_corrupt_replicas = False  # Set by `close`. A step may have read them.

    def load_locations(self, progress: TrainingProgress, slot_entries: NDArray[np.int32]) -> None:
        """`slot_entries` has the entry or NO_ROW for each local slot.

        Without this call, each relocated row is in its owner slot.
        """
        engine = self.prepare_engine(progress)
        assert self._locations
        exchange = functools.partial(self._gather.gather_values, engine)
        self._locations.load_locations(slot_entries, exchange)

    def prepare_engine(self, progress: TrainingProgress) -> Engine:
        """Build the graphs and start the workers. Later calls return the same engine."""
        return self._engine or self._create_engine(progress)

    def start_engine(self, progress: TrainingProgress) -> Engine:
        """Make `evaluate` available before `train`. Later calls return the same engine."""
        engine = self.prepare_engine(progress)
        if not self._has_replicas:
            if keys := self._routing.store.keys:
                keys.load_directory(progress.clock_offset + progress.step)
            self._replicas.fill_replicas(engine)
            self._has_replicas = True
        return engine

    def start_loader(
        self,
        listing: Listing,
        progress: TrainingProgress,
        skipped_samples: SkippedSampleQueue | None,
        collector: CountCollector | None = None,
    ) -> SampleLoader:
        """Begin to decode the samples of `train`. Later calls return the same object."""
        self._loader = self._loader or SampleLoader(
            self._job,
            listing,
            "train",
            self._mesh.host_index,
            self._mesh.host_count,
            progress.step,
            self._pool.describe_model().is_interleaved,
            skipped_samples,
            thread_count=count_decoding_threads(self._pool.worker_count),
            host_weights=self._routing.plan.micro_batch_counts,
            collector=collector,
            yields_to_workers=True,
            memory=self._input_memory,
        )
        return self._loader

    def start_history(self, progress: TrainingProgress) -> StepHistory:
        """Return the history of the steps of `train`. Later calls return the same object."""
        if self._history is None:
            saves_rows = bool(self._job.commit.pre_images)
            self._history = StepHistory(self._routing.store.pre_images, progress, saves_rows)
        return self._history

    def train(
        self,
        listing: Listing,
        progress: TrainingProgress,
        skipped_samples: SkippedSampleQueue | None = None,
        evaluate_model: Callable[[TrainingProgress], object] = lambda _: None,
        wait_for_steps: Callable[[int], None] | None = None,
    ) -> TrainingProgress:
        """Run steps until the last one or an agreed stop, and take a snapshot after it.

        `evaluate_model` is called at `evaluation.interval_steps`, and may call `evaluate`.
        If a worker is killed, this host begins no further step, and fails after `wait_for_steps`.
        That receives the number of steps that all hosts can still finish.
        """
        job = self._job
        steps = range(progress.step, StepSchedule(job, listing, "train").step_count)
        history = self.start_history(progress)
        loader = self.start_loader(listing, progress, skipped_samples)
        with contextlib.closing(loader):
            engine = self.start_engine(progress)  # The first step begins once it has samples.
            if progress.is_evaluation_due:
                progress = replace(progress, is_evaluation_due=False)
                if job.evaluation.interval_steps:
                    evaluate_model(progress)
                history.record_progress(progress)
            buffers, interval_steps = self._training_buffers, job.commit.interval_steps
            forwarder = SampleForwarder(
                engine, step_graph.SAMPLE_QUEUE, buffers, loader, steps, interval_steps
            )
            self._forwarders.append(forwarder)
            if not steps:
                return progress
            verify = self.verify_replicas
            self._loop = TrainingLoop(
                engine,
                self._steps,
                forwarder,
                self._hooks,
                verify,
                evaluate_model,
                progress,
                history,
            )
            if wait_for_steps:
                gate = self._steps.marked  # No host updates a row before all have passed it.
                engine.drain = Drain(gate, lambda count: wait_for_steps(steps.start + count))
            try:
                return self._loop.run_steps(steps.stop)
            finally:
                engine.drain = None
                self._loop, self._waiting_for = None, "the running commit"
                engine.monitor.write_trace()

    def verify_replicas(self, step: int) -> None:
        assert self._engine
        self._replicas.verify_replicas(self._engine, self._gather, step)

    def evaluate(
        self,
        listing: Listing,
        skipped_samples: SkippedSampleQueue | None = None,
        row_counts: dict[str, int] | None = None,
        before_step: Callable[[], object] = lambda: None,
        temporary_directory: str | None = None,
    ) -> EvaluationResult:
        """Score the evaluation data. All hosts return the same result.

        An ID beyond its table's entry in `row_counts` is scored as null.
        """
        engine, host = self._engine, (self._mesh.host_index, self._mesh.host_count)
        assert engine
        is_interleaved = self._pool.describe_model().interleaves_predictions
        loader = SampleLoader(
            self._job,
            listing,
            "eval",
            *host,
            0,
            is_interleaved,
            skipped_samples,
            thread_count=count_decoding_threads(self._pool.worker_count),
            host_weights=self._routing.plan.micro_batch_counts,
            row_counts=row_counts,
            memory=self._input_memory,
        )
        with contextlib.closing(loader):
            steps = range(loader.schedule.step_count)
            arguments = engine, evaluation.SAMPLE_QUEUE, self._evaluation_buffers, loader, steps
            self._forwarders.append(SampleForwarder(*arguments, before_step=before_step))
            return self._evaluator.compute_metrics(loader, temporary_directory)

    def report_evaluation(self) -> None:
        """Make `get_activity` report that the host has no other work."""
        self._waiting_for = "evaluation"

    def stop_workers(self, timeout_seconds: float) -> None:
        """After the last evaluation, end the moves that were planned for steps that never run."""
        assert self._engine
        self._engine.stop_workers(timeout_seconds)
        self._pool.end_call()

    def abort(self) -> None:
        """Make `train` and `evaluate` raise AbortedError. Any thread may call this."""
        self._is_aborted = True
        if self._engine:
            self._engine.set_failure(AbortedError("training was paused"))

    def get_activity(self) -> Activity:
        engine, loop = self._engine, self._loop
        waiting_for = loop.waiting_for if loop else self._waiting_for
        if engine is None or engine.has_failed:
            return Activity(0, waiting_for, 0.0)
        counters = engine.monitor.get_counters()
        if not self._has_replicas:  # On a slow link, no task may finish for a long time.
            self._fill_bytes = counters.received_bytes
        task_count = counters.finished_task_count + self._fill_bytes
        task_count += self._evaluator.activity_counter
        task_count += self._loader.activity_counter if self._loader else 0
        return Activity(task_count, waiting_for, engine.monitor.get_longest_task_seconds())

    def get_counters(self) -> EngineCounters | None:
        return self._engine.monitor.get_counters() if self._engine else None

    def get_task_seconds(self) -> float:
        return self._engine.monitor.get_busy_seconds() if self._engine else 0.0

    def list_pending_peers(self) -> list[int]:
        return self._engine.monitor.list_pending_peers() if self._engine and self._loop else []

    def close(self) -> None:
        """Return when no worker or thread of this trainer can write to shared memory."""
        self.abort()
        if self._loader:
            self._loader.close()
        for forwarder in self._forwarders:
            forwarder.thread.join()
        if self._engine:
            self._engine.close()
        self._pool.end_call()
        self.has_corrupt_replicas = not are_replicas_intact(self._routing)
        self._scope.free()
        for buffer in (*self._training_buffers, *self._evaluation_buffers):
            buffer.release()
        if (store := self._routing.store).arena.budget.is_exceeded:
            store.pre_images.reduce_limit()
            store.arena.release_free_memory()

    def _create_engine(self, progress: TrainingProgress) -> Engine:
        job, scope, vectors = self._job, self._scope, GrowingBuffer(self._scope)
        steps, scoring, replicas = graphs = [
            ExchangeGraph(count, self._routing, self._mesh, self._pool.worker_count, scope)
            for count in (OPEN_STEP_COUNT, OPEN_STEP_COUNT, 1)
        ]
        locations = RowLocationTable(slots, scope) if (slots := self._routing.slots) else None
        self._locations = locations
        self._steps = step_graph.StepGraph(
            steps, job, self._dense_layout, progress, vectors, locations
        )
        evaluation_graph = evaluation.EvaluationGraph(scoring, job, vectors, locations)
        self._replicas = ReplicaGraph(replicas)
        engine = Engine([*graphs, self._gather.graph], self._pool, self._mesh, scope)
        raw_labels = self._dense_layout.raw_labels
        self._evaluator = Evaluator(engine, evaluation_graph, self._gather, raw_labels)
        self._engine = engine
        if self._is_aborted:
            self.abort()
        return self._engine
