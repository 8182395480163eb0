"""One training step on one host.

Replies, model tasks and gradients of different rounds overlap. When the last micro-batch has
finished, the dense gradients overtake the queued embedding gradients. They carry each host's
largest magnitudes, so all hosts learn whether the step's sums are exact before any row is written,
and can update each row as soon as its last gradient has arrived.
"""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.config.tables import DENSE_ROW_WIDTH
from shardembed.data.schedule import StepSchedule
from shardembed.exchange.links import Phase
from shardembed.exchange.requester_kernels import NO_ROUND
from shardembed.models.layout import DenseLayout
from shardembed.numerics import gradient_exponents
from shardembed.system.arena import Scope
from shardembed.training import tasks
from shardembed.training.forward import ForwardPass, Priority, VectorExchange, wait_for_all
from shardembed.training.hooks import StepHooks, Vote
from shardembed.training.moves import WriteGate
from shardembed.training.prefetch import PreparedStep
from shardembed.training.updates import RowUpdater


@dataclass(frozen=True)
class StepResult:
    progress: TrainingProgress
    vote: Vote  # Of all hosts.
    has_guests: bool  # Whether any relocated row is away from its home.
    commit_wait_seconds: float


@dataclass(frozen=True)
class Attempt:
    """The model has run on all hosts. Embedding gradients may still be in flight."""

    gradient_rounds: list[asyncio.Task[None]]
    magnitudes: NDArray[np.float64]
    vote: Vote
    has_guests: bool
    loss_sum: float


class StepRunner:
    def __init__(
        self,
        job: Job,
        schedule: StepSchedule,
        forward: ForwardPass,
        updater: RowUpdater,
        dense_layout: DenseLayout,
        hooks: StepHooks,
        gate: WriteGate,
        scope: Scope,
    ) -> None:
        self._micro_batch_size, self._schedule = job.training.micro_batch_size, schedule
        self._forward, self._updater = forward, updater
        self._runtime, self._routing = forward.runtime, forward.routing
        self._dense_layout, self._hooks, self._gate = dense_layout, hooks, gate
        worker_count = self._runtime.worker_count
        self.dense_sums = scope.create_array(
            np.float64, worker_count, dense_layout.constant_row_start, DENSE_ROW_WIDTH
        )
        self._magnitudes = scope.create_array(
            np.float64, worker_count, 1 + len(dense_layout.tensors)
        )
        self._loss_sums = scope.create_array(np.float64, worker_count)
        self.dense_sums.fill(0)

    async def run_step(
        self,
        prepared: PreparedStep,
        replies: list[asyncio.Task[None]],
        progress: TrainingProgress,
        on_model_done: Callable[[], None],
    ) -> StepResult:
        runtime, step = self._runtime, prepared.step
        rows_prepared = runtime.start_coroutine(self._gate.prepare_rows(prepared.owner.row_keys))
        sample_count = self._schedule.get_sample_count(step)
        micro_batch_count = -(-sample_count // self._micro_batch_size)
        exponents = progress.gradient_exponents or gradient_exponents.get_initial_exponents(
            len(self._dense_layout.tensors)
        )
        attempt_index = 0
        while True:
            attempt = await self._compute_gradients(
                prepared, replies, exponents, attempt_index, on_model_done
            )
            must_redo, exponents = gradient_exponents.adapt_exponents(
                exponents,
                attempt.magnitudes,
                micro_batch_count,
                step,
                self._dense_layout.tensor_names,
            )
            if not must_redo:
                break
            await wait_for_all(*attempt.gradient_rounds, self._clear_dense_sums(prepared))
            attempt_index += 1
        progress = gradient_exponents.advance_progress(
            progress, sample_count, attempt.loss_sum, exponents
        )
        runtime.waiting_for = "the running commit"
        start_time = time.perf_counter()
        await rows_prepared
        commit_wait_seconds = time.perf_counter() - start_time
        runtime.waiting_for = "gradients"
        dense_updated, rows_updated = self._updater.start_updates(
            prepared, attempt.gradient_rounds, sample_count, micro_batch_count
        )
        await dense_updated
        await wait_for_all(self._clear_dense_sums(prepared), rows_updated)
        return StepResult(progress, attempt.vote, attempt.has_guests, commit_wait_seconds)

    def _clear_dense_sums(self, prepared: PreparedStep) -> asyncio.Future[list[None]]:
        return self._runtime.scheduler.run_tasks(
            tasks.clear_dense_sums,
            len(self.dense_sums),
            Priority.CLEAR,
            prepared.scope,
            self.dense_sums,
        )

    async def _compute_gradients(
        self,
        prepared: PreparedStep,
        replies: list[asyncio.Task[None]],
        exponents: tuple[int, ...],
        attempt_index: int,
        on_model_done: Callable[[], None],
    ) -> Attempt:
        runtime, routing, step = self._runtime, self._routing, prepared.step
        first_sample, _ = self._schedule.get_host_range(
            step, routing.host_index, routing.host_count
        )
        self._magnitudes.fill(0)
        self._loss_sums.fill(0)
        first_index = first_sample // self._micro_batch_size
        output = tasks.GradientOutput(
            step, first_index, exponents, self.dense_sums, self._magnitudes, self._loss_sums
        )
        model_rounds = self._forward.start_model_rounds(
            prepared, replies, tasks.train_micro_batch, output
        )
        outgoing, incoming = prepared.requester.gradients, prepared.owner.gradients
        exchange = VectorExchange(
            self._forward, prepared, outgoing, incoming, self._forward.buffers.gradients
        )

        async def exchange_gradients(index: int) -> None:
            await wait_for_all(*model_rounds[: index + 1])
            unique_index = attempt_index * NO_ROUND + index
            priority = Priority.ENCODE_GRADIENTS + index
            await exchange.exchange_round(Phase.GRADIENTS, index, unique_index, priority)

        gradient_rounds = [
            runtime.start_coroutine(exchange_gradients(index)) for index in range(len(replies))
        ]
        runtime.waiting_for = "embedding vectors and the model"
        await wait_for_all(*model_rounds)
        runtime.loop.call_soon(on_model_done)  # After the dense gradients have been queued.
        votes = structs.astuple(self._hooks.get_vote())
        summary = np.concatenate(
            [[self._loss_sums.sum(), prepared.has_guests], votes, self._magnitudes.max(axis=0)]
        )
        runtime.waiting_for = "dense gradients"
        received = await exchange.exchange_route(
            Phase.DENSE_GRADIENTS,
            routing.round_count,
            attempt_index,
            Priority.ENCODE_DENSE,
            route_index=0,
            prefix=summary.tobytes(),
        )
        summaries = prepared.scope.arena.read_words(received.offsets, len(summary)).view(np.float64)
        summaries[routing.host_index] = summary
        maxima = summaries[:, 1:].max(axis=0)
        flags, magnitudes = maxima[: 1 + len(votes)], maxima[1 + len(votes) :]
        has_guests, *all_votes = map(bool, flags)
        loss_sum = math.fsum(summaries[:, 0])
        return Attempt(gradient_rounds, magnitudes, Vote(*all_votes), has_guests, loss_sum)
