"""Drives one host through the steps of one generation."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.data.feed import HostFeed
from shardembed.data.invalid_rows import SkippedSampleQueue
from shardembed.data.listing import Listing, Split
from shardembed.data.schedule import StepSchedule
from shardembed.errors import AbortedError
from shardembed.exchange.links import Links
from shardembed.exchange.replicas import list_all_copies
from shardembed.exchange.routing import Routing
from shardembed.models.layout import DenseLayout
from shardembed.models.metrics import EvaluationResult
from shardembed.storage.plan import Plan
from shardembed.storage.shards import ShardStore
from shardembed.system.arena import Scope
from shardembed.training.evaluation import evaluate_model
from shardembed.training.forward import ForwardPass, StepBuffers
from shardembed.training.hooks import StepHooks
from shardembed.training.loop import TrainingLoop
from shardembed.training.prefetch import INDEX_LOOKAHEAD_STEPS
from shardembed.transport.mesh import Mesh
from shardembed.transport.tuning import set_niceness
from shardembed.workers.pool import WorkerPool
from shardembed.workers.runtime import Runtime
from shardembed.workers.trace import Tracer

Result = TypeVar("Result")

# One per step that is being indexed, and one each for reading, commit hooks and replicas.
THREAD_COUNT = INDEX_LOOKAHEAD_STEPS + 4
# Every task and message waits for the thread of the event loop, which runs for microseconds.
DRIVER_NICENESS = -20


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
        self._executor = ThreadPoolExecutor(THREAD_COUNT, "step", set_niceness, (os.nice(0),))
        self._tracer = Tracer(host_index)
        self._runtimes: list[Runtime] = []
        self._is_aborted = False

    def train(
        self,
        listing: Listing,
        progress: TrainingProgress,
        skipped_samples: SkippedSampleQueue | None = None,
    ) -> TrainingProgress:
        """Run steps until the last one or an agreed stop, and take a snapshot after it."""
        if progress.step >= StepSchedule(self._job, listing, "train").step_count:
            return progress

        def run_steps(
            forward: ForwardPass, feed: HostFeed
        ) -> Coroutine[Any, Any, TrainingProgress]:
            state = (self._dense_layout, self._hooks, self._owned_replicas, progress, self._scope)
            return TrainingLoop(self._job, forward, feed, *state).run_steps()

        try:
            return self._run_pass(listing, "train", progress.step, run_steps, skipped_samples)
        finally:
            self._tracer.write_file()

    def evaluate(
        self, listing: Listing, skipped_samples: SkippedSampleQueue | None = None
    ) -> EvaluationResult:
        """Score the evaluation data. All hosts return the same result."""
        return self._run_pass(
            listing,
            "eval",
            0,
            lambda forward, feed: evaluate_model(
                self._job, self._dense_layout.raw_labels, forward, feed, self._scope
            ),
            skipped_samples,
        )

    def abort(self) -> None:
        """Make `train` and `evaluate` raise AbortedError. Any thread may call this."""
        self._is_aborted = True
        for runtime in self._runtimes:
            with contextlib.suppress(RuntimeError):  # Its event loop has ended.
                runtime.loop.call_soon_threadsafe(runtime.fail, AbortedError("training was paused"))

    def get_activity(self) -> Activity:
        runtimes = self._runtimes[:]
        if not runtimes:
            return Activity(0, "the first step", 0.0)
        counter = sum(
            each.finished_count + each.scheduler.count_finished_tasks() for each in runtimes
        )
        latest = runtimes[-1]
        return Activity(counter, latest.waiting_for, latest.scheduler.get_oldest_batch_seconds())

    def close(self) -> None:
        """Free all buffers. The pool must be fenced, the mesh closed and the hooks unblocked."""
        self._executor.shutdown(cancel_futures=True)
        self._scope.free()

    def _run_pass(
        self,
        listing: Listing,
        split: Split,
        first_step: int,
        run_steps: Callable[[ForwardPass, HostFeed], Coroutine[Any, Any, Result]],
        skipped_samples: SkippedSampleQueue | None,
    ) -> Result:
        routing = self._routing
        model = self._pool.describe_model()
        is_interleaved = model.is_interleaved if split == "train" else model.interleaves_predictions
        host = (routing.host_index, routing.host_count)
        feed = HostFeed(
            self._job, listing, split, *host, first_step, is_interleaved, skipped_samples
        )

        async def run() -> Result:
            runtime = Runtime(self._pool, self._executor, self._tracer)
            self._runtimes.append(runtime)
            if self._is_aborted:
                self.abort()
            links = Links(self._mesh, routing, split == "train", self._tracer)
            forward = ForwardPass(runtime, links, routing, self._buffers)
            forward.publish_replicas(first_step, self._owned_replicas, self._scope.create_child())
            return await runtime.run(run_steps(forward, feed))

        with contextlib.closing(feed), contextlib.ExitStack() as stack:
            stack.callback(set_niceness, os.nice(0))
            set_niceness(DRIVER_NICENESS)
            return asyncio.run(run())
