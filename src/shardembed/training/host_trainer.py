"""Drives one host through the steps of one generation."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.data.feed import HostFeed
from shardembed.data.listing import Listing, Split
from shardembed.data.schedule import StepSchedule
from shardembed.errors import AbortedError, ReplicaMismatchError
from shardembed.exchange.links import Links, Phase
from shardembed.exchange.replicas import compute_checksums, list_all_copies
from shardembed.exchange.requests import RequestBuilder
from shardembed.exchange.routing import Routing
from shardembed.faults import reach_fault_point
from shardembed.models.layout import DenseLayout
from shardembed.models.metrics import EvaluationResult, MetricAccumulator
from shardembed.storage.arena import Scope
from shardembed.storage.plan import Plan
from shardembed.storage.shards import ShardStore
from shardembed.training import tasks
from shardembed.training.forward import ForwardPass, StepBuffers, wait_for_all
from shardembed.training.hooks import StepHooks, StepReport, Vote
from shardembed.training.pool import WorkerPool
from shardembed.training.prefetch import INDEX_LOOKAHEAD_STEPS, Prefetcher
from shardembed.training.runtime import Runtime
from shardembed.training.step import StepRunner
from shardembed.training.trace import Tracer
from shardembed.training.updates import RowUpdater
from shardembed.transport.mesh import Mesh

Result = TypeVar("Result")

# One per step that is being indexed, and one each for reading, commit hooks and replicas.
THREAD_COUNT = INDEX_LOOKAHEAD_STEPS + 4


class Activity(NamedTuple):
    counter: int  # Rises with each finished task or exchange.
    waiting_for: str
    task_seconds: float  # The age of the oldest unfinished worker task.


class HostTrainer:
    """All hosts of a generation make the same calls, each at most once."""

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
    ) -> None:
        self._job, self._pool, self._mesh = job, pool, mesh
        self._dense_layout, self._hooks = dense_layout, hooks
        self._scope = Scope(store.arena)
        self._routing = Routing(job, plan, host_index, store, self._scope)
        self._owned_replicas = list_all_copies(self._routing, self._scope)
        self._buffers = StepBuffers(self._scope)
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "step")
        self._tracer = Tracer(host_index)
        self._runtimes: list[Runtime] = []
        self._is_aborted = False

    def train(self, listing: Listing, progress: TrainingProgress) -> TrainingProgress:
        """Run steps until the last one or an agreed stop, and take a snapshot after it."""
        schedule = StepSchedule(self._job, listing, "train")
        if progress.step >= schedule.step_count:
            return progress
        try:
            return self._run_pass(
                listing,
                progress.step,
                True,
                lambda forward, feed: self._train_steps(forward, feed, schedule, progress),
            )
        finally:
            self._tracer.write_file()

    def evaluate(self, listing: Listing) -> EvaluationResult:
        """Score the evaluation data. All hosts return the same result."""
        schedule = StepSchedule(self._job, listing, "eval")
        return self._run_pass(
            listing, 0, False, lambda forward, feed: self._evaluate_steps(forward, feed, schedule)
        )

    def abort(self) -> None:
        """Make `train` and `evaluate` raise AbortedError. Any thread may call this."""
        self._is_aborted = True
        for runtime in self._runtimes:
            with contextlib.suppress(RuntimeError):  # Its event loop has ended.
                runtime.loop.call_soon_threadsafe(runtime.fail, AbortedError("training was paused"))

    def get_activity(self) -> Activity:
        runtimes, now = self._runtimes[:], time.monotonic()
        if not runtimes:
            return Activity(0, "the first step", 0.0)
        counter = sum(each.finished_count + each.scheduler.finished_count for each in runtimes)
        oldest_time = min(list(runtimes[-1].scheduler.dispatch_times.values()), default=now)
        return Activity(counter, runtimes[-1].waiting_for, now - oldest_time)

    def close(self) -> None:
        """Free all buffers. The pool must be fenced, the mesh closed and the hooks unblocked."""
        self._executor.shutdown(cancel_futures=True)
        self._scope.free()

    def _run_pass(
        self,
        listing: Listing,
        first_step: int,
        is_training: bool,
        run_steps: Callable[[ForwardPass, HostFeed], Coroutine[Any, Any, Result]],
    ) -> Result:
        routing = self._routing
        split: Split = "train" if is_training else "eval"
        feed = HostFeed(
            self._job, listing, split, routing.host_index, routing.host_count, first_step
        )

        async def run() -> Result:
            runtime = Runtime(self._pool, self._executor, self._tracer)
            self._runtimes.append(runtime)
            if self._is_aborted:
                self.abort()
            links = Links(self._mesh, routing, is_training)
            forward = ForwardPass(runtime, links, routing, self._buffers)
            forward.publish_replicas(first_step, self._owned_replicas, self._scope.create_child())
            return await runtime.run(run_steps(forward, feed))

        with contextlib.closing(feed):
            return asyncio.run(run())

    def _create_prefetcher(
        self,
        forward: ForwardPass,
        feed: HostFeed,
        steps: range,
        dense_sums: NDArray[np.float64] | None,
    ) -> Prefetcher:
        """`dense_sums` has one accumulator per worker, and is None for evaluation."""
        accumulators = np.zeros(self._pool.worker_count, np.int64)
        if dense_sums is not None:
            accumulators[:] = [self._scope.arena.get_offset(sums) for sums in dense_sums]
        builder = RequestBuilder(
            self._routing,
            self._job.training.micro_batch_size,
            forward.buffers.vectors,
            accumulators,
            self._dense_layout.constant_row_start,
        )
        is_training = dense_sums is not None
        return Prefetcher(
            forward.runtime, forward.links, builder, feed, steps, is_training, self._scope
        )

    async def _train_steps(
        self,
        forward: ForwardPass,
        feed: HostFeed,
        schedule: StepSchedule,
        progress: TrainingProgress,
    ) -> TrainingProgress:
        job, runtime, scope = self._job, forward.runtime, self._scope
        updater = RowUpdater(job, forward, self._dense_layout, progress, scope)
        runner = StepRunner(job, schedule, forward, updater, self._dense_layout, self._hooks, scope)
        steps = range(progress.step, schedule.step_count)
        prefetcher = self._create_prefetcher(forward, feed, steps, runner.dense_sums)
        is_first_column = self._routing.owned_shards["column_start"] == 0
        is_embedding = self._routing.owned_shards["table_index"] < len(job.tables)
        start_time, busy_seconds = time.perf_counter(), 0.0
        for step in steps:
            runtime.waiting_for = "samples"
            prepared = await prefetcher.take_step(step)
            read_wait_seconds = time.perf_counter() - start_time
            result = await runner.run_step(prepared, progress)
            progress, commit_wait_seconds = result.progress, result.commit_wait_seconds
            reach_fault_point("step.applied", step=step, replicas=self._routing.replicas)
            if step == steps[-1] or self._is_commit_due(progress.step, result.vote):
                commit_start_time = time.perf_counter()
                await self._verify_replicas(forward, step, prepared.scope)
                runtime.waiting_for = "the running commit"
                await runtime.run_in_thread(self._hooks.take_snapshot, progress)
                commit_wait_seconds += time.perf_counter() - commit_start_time
            step_seconds = time.perf_counter() - start_time
            start_time += step_seconds
            compute_seconds = (runtime.scheduler.busy_seconds - busy_seconds) / runtime.worker_count
            busy_seconds = runtime.scheduler.busy_seconds
            accounted_seconds = read_wait_seconds + compute_seconds + commit_wait_seconds
            report = StepReport(
                progress=progress,
                sample_count=schedule.get_sample_count(step),
                step_seconds=step_seconds,
                read_wait_seconds=read_wait_seconds,
                compute_seconds=compute_seconds,
                exchange_wait_seconds=max(0.0, step_seconds - accounted_seconds),
                commit_wait_seconds=commit_wait_seconds,
                lookup_count=len(prepared.batch.ids),
                request_count=prepared.requester.request_count,
                served_row_count=prepared.owner.served_row_count,
                updated_row_count=int(
                    prepared.owner.shard_row_counts[is_first_column & is_embedding].sum()
                ),
            )
            self._hooks.report_step(report)
            self._tracer.add_span("steps", f"step {step}", step_seconds)
            prepared.scope.free()
            if result.vote.requires_stop:
                break
        return progress

    def _is_commit_due(self, step_count: int, vote: Vote) -> bool:
        interval_steps = self._job.commit.interval_steps
        is_scheduled = interval_steps is not None and step_count % interval_steps == 0
        is_requested = vote.requests_commit and not vote.is_commit_running
        return is_scheduled or is_requested or vote.requires_stop

    async def _verify_replicas(self, forward: ForwardPass, step: int, scope: Scope) -> None:
        forward.runtime.waiting_for = "replica checksums"
        await forward.replicas_ready
        own_checksums = await forward.runtime.run_in_thread(
            compute_checksums, self._routing, self._owned_replicas
        )
        payload = scope.copy_array(own_checksums.view(np.uint8))
        received = await forward.links.gather(step, Phase.CHECKSUMS, payload, scope)
        checksums = scope.arena.read_words(received.offsets, 2).view(np.uint64)
        if len(hosts := np.flatnonzero(checksums[:, 1] != checksums[:, 0].sum())):
            raise ReplicaMismatchError(
                f"after step {step}, the replicated rows on host {', '.join(map(str, hosts[:8]))} "
                "differ from their owning shards"
            )

    async def _evaluate_steps(
        self, forward: ForwardPass, feed: HostFeed, schedule: StepSchedule
    ) -> EvaluationResult:
        runtime, label_names = forward.runtime, self._job.data.label_names
        runtime.waiting_for = "evaluation"
        prefetcher = self._create_prefetcher(forward, feed, range(schedule.step_count), None)
        own_metrics = MetricAccumulator(label_names)
        for step in range(schedule.step_count):
            prepared = await prefetcher.take_step(step)
            batch, replies = prepared.batch, forward.start_replies(prepared)
            logits = prepared.scope.create_array(np.float32, batch.sample_count, len(label_names))
            await wait_for_all(
                *forward.start_model_rounds(prepared, replies, tasks.predict_micro_batch, logits)
            )
            own_metrics.add(logits, batch.labels, batch.sample_weights)
            prepared.scope.free()
        await forward.replicas_ready
        payload = self._scope.copy_array(np.frombuffer(own_metrics.encode(), np.uint8))
        received = await forward.links.gather(0, Phase.METRICS, payload, self._scope)
        metrics = MetricAccumulator(label_names)
        for host in range(self._routing.host_count):
            metrics.merge(forward.links.get_payload(received, host))
        return metrics.get_result()
