"""The agent's part in training steps: dirty rows, snapshots and reports."""

import time
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from shardembed.config.progress import TrainingProgress
from shardembed.engine.engine import Engine, Request
from shardembed.exchange.owner import OwnerIndex
from shardembed.faults import reach_fault_point
from shardembed.numerics.progress import advance_progress
from shardembed.storage.row_keys import RowKeys
from shardembed.training.hooks import StepHooks, StepReport
from shardembed.training.host.step_history import StepHistory
from shardembed.training.passes.backward import StepOutcome
from shardembed.training.samples import SampleForwarder
from shardembed.training.step_graph import STEP_QUEUE, StepGraph


class TrainingLoop:
    def __init__(
        self,
        engine: Engine,
        nodes: StepGraph,
        forwarder: SampleForwarder,
        hooks: StepHooks,
        verify_replicas: Callable[[int], None],
        evaluate_model: Callable[[TrainingProgress], object],
        progress: TrainingProgress,
        history: StepHistory,
    ) -> None:
        self._evaluate_model, self._history = evaluate_model, history
        self._engine, self._nodes, self._forwarder, self._hooks = engine, nodes, forwarder, hooks
        self._verify_replicas, self._progress = verify_replicas, progress
        self._routing = routing = nodes.graph.routing
        shards, dense_index = routing.owned_shards, routing.plan.dense_table_index
        self._is_counted = (shards["column_start"] == 0) & (shards["table_index"] < dense_index)
        self._step_start_time = time.monotonic()
        self._busy_seconds = engine.monitor.get_busy_seconds()
        self._read_seconds = 0.0
        self._owner: OwnerIndex
        self._marked_time = 0.0
        self.waiting_for = "the first step"

    def run_steps(self, step_count: int) -> TrainingProgress:
        """Serve the graph until `step_count` steps have finished, or an agreed stop."""
        engine, nodes = self._engine, self._nodes
        while True:
            request = engine.take_request(STEP_QUEUE)
            if request.node is nodes.marked:
                self._mark_rows(request.iteration)
                self._marked_time, self.waiting_for = time.monotonic(), "the exchange and the model"
                engine.finish_request(request, self._hooks.get_commit_flags())
            else:
                outcome = self._finish_step(request)
                is_stopped = outcome.is_snapshot_due and outcome.commit_flags.requires_stop
                if is_stopped or self._progress.step == step_count:
                    return self._progress  # The unfinished request keeps the next step waiting.
                self.waiting_for = "samples"
                engine.finish_request(request)

    def _mark_rows(self, iteration: int) -> None:
        """The write barrier: the commit layer learns of each held row before it is written."""
        index, self.waiting_for = self._nodes.index, "the running commit"
        self._owner = self._engine.get_result(index.indexed, iteration)
        changes = None
        if index.relocation:
            changes = self._engine.get_result(index.relocation.located, iteration)
        dense = self._nodes.dense_routing
        self._history.begin_step(self._owner.shard_row_counts + dense.shard_row_counts, changes)
        if changes:
            self._hooks.record_moves(changes)
        if len(row_keys := np.concatenate([self._owner.row_keys, dense.row_keys])):
            self._hooks.prepare_update(RowKeys(row_keys))

    def _finish_step(self, request: Request) -> StepOutcome:
        engine, nodes = self._engine, self._nodes
        step_input = engine.get_result(nodes.index.input, request.iteration)
        outcome = engine.get_result(nodes.decided, request.iteration)
        self._progress = advance_progress(self._progress, step_input.sample_count, outcome.loss_sum)
        is_due = step_input.is_evaluation_scheduled
        self._history.record_progress(replace(self._progress, is_evaluation_due=is_due))
        reach_fault_point("step.applied", step=step_input.step, replicas=self._routing.replicas)
        end_time = request.release_time
        if is_due or outcome.is_snapshot_due or outcome.is_local_snapshot_due:
            self.waiting_for = "the running commit"
            self._routing.store.store_keys(self._progress, self._hooks.prepare_update)
        # It precedes the snapshot, so that no recovery skips it.
        evaluation_seconds = self._run_evaluation() if is_due else 0.0
        if outcome.is_snapshot_due or outcome.is_local_snapshot_due:
            self.waiting_for = "replica checksums"
            self._verify_replicas(step_input.step)
            self.waiting_for = "the running commit"
            if outcome.is_snapshot_due:
                self._hooks.take_snapshot(self._progress)
            else:
                self._hooks.take_local_snapshot(self._progress)
            end_time = time.monotonic() - evaluation_seconds
        self._report_step(request, outcome, step_input.sample_count, end_time)
        self._step_start_time += evaluation_seconds
        return outcome

    def _run_evaluation(self) -> float:
        """Return its duration, which is not part of any step."""
        monitor, start_time, self.waiting_for = self._engine.monitor, time.monotonic(), "evaluation"
        busy_seconds = monitor.get_busy_seconds()
        self._evaluate_model(self._progress)
        self._history.record_progress(self._progress)
        self._busy_seconds += monitor.get_busy_seconds() - busy_seconds
        return time.monotonic() - start_time

    def _report_step(
        self, request: Request, outcome: StepOutcome, sample_count: int, end_time: float
    ) -> None:
        engine, nodes, iteration = self._engine, self._nodes, request.iteration
        start_time, self._step_start_time = self._step_start_time, end_time
        task_seconds, read_seconds = engine.monitor.get_busy_seconds(), self._forwarder.read_seconds
        compute_seconds = (task_seconds - self._busy_seconds) / nodes.graph.worker_count
        # Waiting for the samples or requests of another host is not this host's reading.
        index_delay = engine.get_release_time(nodes.index.indexed, iteration) - start_time
        read_wait_seconds = max(0.0, min(index_delay, read_seconds - self._read_seconds))
        self._busy_seconds, self._read_seconds = task_seconds, read_seconds
        # Late updates of the previous step can delay the request to mark rows.
        awaited = (nodes.model_finished, nodes.marked)
        mark_delay = self._marked_time - max(engine.get_release_time(n, iteration) for n in awaited)
        commit_wait_seconds = max(0.0, mark_delay) + end_time - request.release_time
        accounted_seconds = read_wait_seconds + compute_seconds + commit_wait_seconds
        # The counts are compared with the plan's, so they exclude the effect of passed samples.
        lookup_count, trained_count = (
            len(engine.get_result(node, iteration).ids)
            for node in (nodes.index.assembled, nodes.index.batch)
        )
        request_count = engine.get_result(nodes.index.requester, iteration).request_count
        report = StepReport(
            progress=self._progress,
            sample_count=sample_count,
            step_seconds=end_time - start_time,
            read_wait_seconds=read_wait_seconds,
            compute_seconds=compute_seconds,
            exchange_wait_seconds=max(0.0, end_time - start_time - accounted_seconds),
            commit_wait_seconds=commit_wait_seconds,
            lookup_count=lookup_count,
            request_count=request_count * max(lookup_count, 1) // max(trained_count, 1),
            served_row_count=self._owner.served_row_count,
            updated_row_count=int(self._owner.shard_row_counts[self._is_counted].sum()),
            is_commit_running=outcome.commit_flags.is_commit_running,
            passed_lookup_count=trained_count - lookup_count,
        )
        self._hooks.report_step(report)
