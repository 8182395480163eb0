"""The sequence of training steps on one host, and the snapshots between them."""

import asyncio
import functools
import time

import numpy as np

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.data.feed import HostFeed
from shardembed.errors import ReplicaMismatchError
from shardembed.exchange.links import Phase
from shardembed.exchange.relocation.location_table import RowDirectory
from shardembed.exchange.replicas import CopyList, compute_checksums
from shardembed.exchange.requester import RequestBuilder
from shardembed.faults import reach_fault_point
from shardembed.models.layout import DenseLayout
from shardembed.system.arena import Scope
from shardembed.training.early_replies import EarlyReplySender
from shardembed.training.forward import ForwardPass, wait_for_all
from shardembed.training.hooks import StepHooks, StepReport
from shardembed.training.moves import RowMover, WriteGate
from shardembed.training.prefetch import Prefetcher, PreparedStep
from shardembed.training.step import StepResult, StepRunner
from shardembed.training.updates import RowUpdater


class TrainingLoop:
    def __init__(
        self,
        job: Job,
        forward: ForwardPass,
        feed: HostFeed,
        dense_layout: DenseLayout,
        hooks: StepHooks,
        owned_replicas: CopyList,
        progress: TrainingProgress,
        scope: Scope,
    ) -> None:
        self._forward, self._runtime, self._routing = forward, forward.runtime, forward.routing
        self._schedule, self._hooks, self._progress = feed.schedule, hooks, progress
        self._owned_replicas, self._interval_steps = owned_replicas, job.commit.interval_steps
        self._steps = range(progress.step, feed.schedule.step_count)
        gate = WriteGate(forward, hooks)
        updater = RowUpdater(job, forward, dense_layout, progress, scope)
        self._runner = StepRunner(
            job, feed.schedule, forward, updater, dense_layout, hooks, gate, scope
        )
        builder = RequestBuilder(
            forward.routing,
            job.training.micro_batch_size,
            forward.buffers.vectors,
            np.array([scope.arena.get_offset(sums) for sums in self._runner.dense_sums]),
            dense_layout.constant_row_start,
        )
        self._directory = RowDirectory(self._routing, scope) if self._routing.guest_pool else None
        self._prefetcher = Prefetcher(
            forward.runtime,
            forward.links,
            builder,
            feed,
            self._steps,
            scope,
            is_training=True,
            directory=self._directory,
            commit_interval_steps=self._interval_steps,
        )
        self._mover = RowMover(forward, self._prefetcher, gate)
        self._has_early_replies = (
            job.plan.early_replies and self._routing.host_count > 1 and self._directory is None
        )
        self._early_reply_sender = EarlyReplySender(forward, self._prefetcher)
        shards = self._routing.owned_shards
        self._is_counted = (shards["column_start"] == 0) & (shards["table_index"] < len(job.tables))
        self._step_start_time, self._busy_seconds = time.perf_counter(), 0.0

    async def run_steps(self) -> TrainingProgress:
        runtime = self._runtime
        for step in self._steps:
            runtime.waiting_for = "samples"
            prepared = await self._prefetcher.take_step(step)
            # Waiting for the samples or requests of another host is not this host's reading.
            wait_seconds = time.perf_counter() - self._step_start_time
            read_wait_seconds = min(wait_seconds, self._prefetcher.read_seconds)
            self._prefetcher.read_seconds = 0.0
            if prepared.moves:
                runtime.waiting_for = "relocated rows"
                await self._mover.move_rows(prepared)
            replies = self._forward.start_replies(prepared)
            early_replies = None
            if self._has_early_replies:
                sender = self._early_reply_sender.start_next_replies(prepared, replies)
                early_replies = runtime.start_coroutine(sender)
            await asyncio.sleep(0)  # Dispatch the first replies before setting up the other phases.
            # Indexing would take cores from the model, so it runs while gradients are on the link.
            prefetch = functools.partial(self._prefetcher.prefetch_after, step)
            result = await self._runner.run_step(prepared, replies, self._progress, prefetch)
            self._progress = result.progress
            if early_replies:
                self._forward.other_inputs = await early_replies
            reach_fault_point("step.applied", step=step, replicas=self._routing.replicas)
            commit_start_time = time.perf_counter()
            if is_snapshot_due := self._decide_snapshot(result):
                await self._verify_replicas(step, prepared.scope)
                runtime.waiting_for = "the running commit"
                await runtime.run_in_thread(self._hooks.take_snapshot, self._progress)
            commit_seconds = result.commit_wait_seconds + time.perf_counter() - commit_start_time
            self._report_step(prepared, read_wait_seconds, commit_seconds)
            prepared.scope.free()
            if is_snapshot_due and result.vote.requires_stop:
                break
        # After a stop, no worker task for the next step may outlast this loop.
        await wait_for_all(*self._forward.other_inputs, *filter(None, [self._mover.early_moves]))
        await self._forward.buffers.wait_until_sent()
        return self._progress

    def _decide_snapshot(self, result: StepResult) -> bool:
        """Return whether a snapshot follows the step. A requested one waits for all guests."""
        vote, step_count = result.vote, result.progress.step
        is_scheduled = step_count == self._steps.stop or (
            self._interval_steps is not None and step_count % self._interval_steps == 0
        )
        is_requested = vote.requires_stop or (vote.requests_commit and not vote.is_commit_running)
        if is_scheduled and result.has_guests:
            raise RuntimeError(f"relocated rows are away from home after {step_count} steps")
        if self._directory is not None:
            self._directory.is_commit_requested = is_requested and result.has_guests
            self._directory.is_stop_requested = vote.requires_stop
        return (is_scheduled or is_requested) and not result.has_guests

    async def _verify_replicas(self, step: int, scope: Scope) -> None:
        self._runtime.waiting_for = "replica checksums"
        await self._forward.replicas_ready
        own_checksums = await self._runtime.run_in_thread(
            compute_checksums, self._routing, self._owned_replicas
        )
        checksums = await self._forward.links.gather_words(
            step, Phase.CHECKSUMS, own_checksums, scope
        )
        is_different = (checksums[:, 1:] != checksums[:, 0].sum()).any(axis=1)
        if len(hosts := np.flatnonzero(is_different)):
            raise ReplicaMismatchError(
                f"after step {step}, the replicated rows on host {', '.join(map(str, hosts[:8]))} "
                "differ from their owning shards"
            )

    def _report_step(
        self, prepared: PreparedStep, read_wait_seconds: float, commit_wait_seconds: float
    ) -> None:
        runtime = self._runtime
        step_seconds = time.perf_counter() - self._step_start_time
        self._step_start_time += step_seconds
        busy_seconds = runtime.scheduler.busy_seconds - self._busy_seconds
        self._busy_seconds += busy_seconds
        compute_seconds = busy_seconds / runtime.worker_count
        accounted_seconds = read_wait_seconds + compute_seconds + commit_wait_seconds
        report = StepReport(
            progress=self._progress,
            sample_count=self._schedule.get_sample_count(prepared.step),
            step_seconds=step_seconds,
            read_wait_seconds=read_wait_seconds,
            compute_seconds=compute_seconds,
            exchange_wait_seconds=max(0.0, step_seconds - accounted_seconds),
            commit_wait_seconds=commit_wait_seconds,
            lookup_count=len(prepared.batch.ids),
            request_count=prepared.requester.request_count,
            served_row_count=prepared.owner.served_row_count,
            updated_row_count=int(prepared.owner.shard_row_counts[self._is_counted].sum()),
        )
        self._hooks.report_step(report)
        runtime.tracer.add_span("steps", f"step {prepared.step}", step_seconds)
