"""Applies a step's gradients to the rows that this host owns, and publishes replicated rows."""

import asyncio
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.config.progress import TrainingProgress
from shardembed.exchange.block_sums import BlockSumLayout
from shardembed.exchange.links import Phase
from shardembed.exchange.replicas import list_copies
from shardembed.exchange.routing import Routing
from shardembed.models.layout import DenseLayout
from shardembed.numerics import clipping, optimizers
from shardembed.system.arena import Scope
from shardembed.training import tasks
from shardembed.training.forward import ForwardPass, Priority, share_sums, wait_for_all
from shardembed.training.prefetch import PreparedStep
from shardembed.workers.task_protocol import Shared

# Small tasks let the other workers take over from one that is preempted.
UPDATE_TASKS_PER_WORKER = 4


def build_update_rules(
    routing: Routing, buffer_row_start: int, adam_step_offsets: tuple[int, ...]
) -> NDArray[Any]:
    """Return one UPDATE_RULE per held shard."""
    rules, store = [], routing.store
    for local in routing.held_shards:
        shard = local.shard
        is_dense = shard.table_index == len(store.layouts) - 1
        weights = store.arena.get_offset(local.weights)
        rule = optimizers.build_update_rule(
            local.layout,
            weights,
            weights + local.weights.nbytes,
            shard.column_count,
            buffer_row_start - shard.position_start if is_dense else shard.row_count,
            adam_step_offsets[shard.table_index] if adam_step_offsets else 0,
        )
        rules.append(rule)
    return np.array(rules, optimizers.UPDATE_RULE)


class RowUpdater:
    def __init__(
        self,
        job: Job,
        forward: ForwardPass,
        dense_layout: DenseLayout,
        progress: TrainingProgress,
        scope: Scope,
    ) -> None:
        self._warmup_steps, self._scope = job.training.warmup_steps, scope
        self._max_gradient_norm = job.training.max_gradient_norm
        self._forward, self._runtime, self._routing = forward, forward.runtime, forward.routing
        rules = build_update_rules(
            self._routing, dense_layout.buffer_row_start, progress.adam_step_offsets
        )
        self._rules = scope.copy_array(rules)
        self._shared_rules = Shared(scope.arena, self._rules)
        self._block_sums = BlockSumLayout(self._routing)
        self._no_square_sums = Shared(scope.arena, scope.create_array(np.float32, 0))
        self._input: Shared[tasks.SumInput]
        self._scales = (0.0, 0.0)

    def start_updates(
        self,
        prepared: PreparedStep,
        gradient_rounds: list[asyncio.Task[None]],
        sample_count: int,
        micro_batch_count: int,
    ) -> tuple[asyncio.Task[None], asyncio.Task[None]]:
        """Return the update of the dense rows, and that of all rows.

        The dense gradients must have arrived, which implies that no host reads a row any more.
        """
        optimizers.set_step_sizes(self._rules, prepared.step, self._warmup_steps)
        self._scales = (1 / sample_count, 1 / micro_batch_count)
        start, dense_group = self._runtime.start_coroutine, self._routing.round_count

        owner = prepared.owner
        source = tasks.SumInput(owner.updates.sums, owner.gradients.references)
        self._input = Shared(prepared.scope.arena, source)

        async def update_rounds() -> None:
            """Update the rows of all rounds that have arrived in one batch."""
            updates, first = [], 0
            for index, gradients in enumerate(gradient_rounds, 1):
                await gradients
                if index == dense_group or not gradient_rounds[index].done():
                    groups, first = range(first, index), index
                    updates.append(start(self._update_groups(prepared, groups, Priority.UPDATE)))
            await wait_for_all(*updates)

        async def update_all() -> None:
            rounds_updated = start(update_rounds())
            await dense_updated
            if not self._routing.has_replicated_embeddings:
                bounds = prepared.owner.updates.group_starts[dense_group : dense_group + 2]
                self._publish_rows(prepared, prepared.owner.row_keys[slice(*bounds)])
            if self._block_sums.is_needed:
                await wait_for_all(*gradient_rounds)
                await self._update_split_rows(prepared)
            await rounds_updated
            if self._routing.has_replicated_embeddings:
                self._publish_rows(prepared, prepared.owner.row_keys)

        dense_updated = start(self._update_dense_rows(prepared, sample_count))
        return dense_updated, start(update_all())

    async def _update_dense_rows(self, prepared: PreparedStep, sample_count: int) -> None:
        groups = range(self._routing.round_count, self._routing.round_count + 1)
        divisor: float = sample_count
        if (max_norm := self._max_gradient_norm) is not None:
            limbs = await self._sum_dense_squares(prepared, groups)
            divisor = clipping.compute_clipped_divisor(limbs, sample_count, float(max_norm))
        scales = (1 / divisor, self._scales[1])
        await self._update_groups(prepared, groups, Priority.UPDATE_DENSE, scales=scales)

    async def _sum_dense_squares(self, prepared: PreparedStep, groups: range) -> NDArray[np.int64]:
        """Return the limbs of the squared norm of the dense rows of all hosts."""
        scope, work = prepared.scope, self._share_groups(prepared, groups)
        task_limbs = scope.create_array(np.int64, work[-1], clipping.LIMB_COUNT)
        await self._runtime.scheduler.run_tasks(
            tasks.write_dense_squares,
            work[-1],
            Priority.UPDATE_DENSE,
            scope,
            *(self._input, work, self._shared_rules, task_limbs),
        )
        host_limbs = await self._forward.links.gather_words(
            prepared.step, Phase.GRADIENT_NORM, task_limbs.sum(axis=0), scope
        )
        return host_limbs.sum(axis=0)

    def _publish_rows(self, prepared: PreparedStep, row_keys: NDArray[np.int64]) -> None:
        scope = self._scope.create_child()  # The publication outlasts the step.
        copy_list = list_copies(self._routing, row_keys, scope)
        self._forward.publish_replicas(prepared.step + 1, copy_list, scope)

    def _share_groups(self, prepared: PreparedStep, groups: range) -> tasks.SumRange:
        updates = prepared.owner.updates
        start, stop = updates.group_starts[groups.start], updates.group_starts[groups.stop]
        return share_sums(
            updates, start, stop, UPDATE_TASKS_PER_WORKER * self._runtime.worker_count
        )

    async def _update_groups(
        self,
        prepared: PreparedStep,
        groups: range,
        priority: int,
        square_sums: NDArray[np.float32] | None = None,
        scales: tuple[float, float] | None = None,
    ) -> None:
        work = self._share_groups(prepared, groups)
        failed_shards = await self._runtime.scheduler.run_tasks(
            tasks.update_rows,
            work[-1],
            priority,
            prepared.scope,
            *(self._input, work, self._shared_rules, scales or self._scales),
            self._no_square_sums if square_sums is None else square_sums,
        )
        if (shard_index := max(failed_shards, default=-1)) >= 0:
            local = self._routing.held_shards[shard_index]
            is_guest = local is self._routing.guest_pool
            raise optimizers.build_range_error(local.layout, prepared.step, is_guest)

    async def _update_split_rows(self, prepared: PreparedStep) -> None:
        layout, scope, row_counts = (
            self._block_sums,
            prepared.scope,
            prepared.owner.shard_row_counts,
        )
        groups = range(self._routing.round_count + 1, self._routing.round_count + 2)
        work = self._share_groups(prepared, groups)
        output, output_starts = layout.create_output(row_counts, scope)
        await self._runtime.scheduler.run_tasks(
            tasks.write_block_squares,
            work[-1],
            Priority.UPDATE_DENSE,
            scope,
            *(self._input, work, self._scales[0], output, output_starts),
        )
        payloads = layout.list_payloads(output, row_counts)
        received = await self._forward.links.exchange(
            prepared.step, Phase.BLOCK_SUMS, payloads, scope, sources=layout.peers
        )
        square_sums = layout.add_block_sums(output, received, row_counts, scope)
        await self._update_groups(prepared, groups, Priority.UPDATE, square_sums)
