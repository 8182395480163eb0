"""Moves relocated rows to their new holders before a step uses them."""

import asyncio

import numpy as np
from numpy.typing import NDArray

from shardembed.config.tables import ROW_KEY_BITS
from shardembed.exchange.links import Phase
from shardembed.exchange.relocation.moves import EARLY, LATE
from shardembed.training import tasks
from shardembed.training.forward import (
    ForwardPass,
    Priority,
    VectorExchange,
    share_sums,
    wait_for_all,
)
from shardembed.training.hooks import StepHooks
from shardembed.training.prefetch import Prefetcher, PreparedStep


class WriteGate:
    """Tells the commit layer about each row of a home shard before the row is written."""

    def __init__(self, forward: ForwardPass, hooks: StepHooks) -> None:
        self._runtime, self._hooks = forward.runtime, hooks
        self._first_guest_key = len(forward.routing.store.shards) << ROW_KEY_BITS
        self._has_guests = forward.routing.guest_quota > 0
        self._lock = asyncio.Lock()

    async def prepare_rows(self, row_keys: NDArray[np.int64]) -> None:
        if self._has_guests:
            row_keys = row_keys.compress(row_keys < self._first_guest_key)
        if len(row_keys):
            async with self._lock:
                await self._runtime.run_in_thread(self._hooks.prepare_update, row_keys)


class RowMover:
    """The early moves of a step have the lowest priority during the step before it.

    They keep the link busy whenever that step waits for a result.
    """

    def __init__(self, forward: ForwardPass, prefetcher: Prefetcher, gate: WriteGate) -> None:
        self._forward, self._runtime = forward, forward.runtime
        self._prefetcher, self._gate = prefetcher, gate
        self.early_moves: asyncio.Task[None] | None = None

    async def move_rows(self, prepared: PreparedStep) -> None:
        """Wait for the moves that a step's replies need, and begin those of the next step.

        All updates of the previous step must have finished.
        """
        start = self._runtime.start_coroutine
        early_moves = self.early_moves or start(self._move(prepared, EARLY, []))
        moves = [early_moves, start(self._move(prepared, LATE, []))]
        self.early_moves = start(self._move_next_rows(prepared.step + 1, moves))
        self._forward.other_inputs = moves[1:]
        await wait_for_all(*moves[: 1 + prepared.serves_late_moves])

    async def _move_next_rows(self, step: int, earlier_moves: list[asyncio.Task[None]]) -> None:
        if prepared := await self._prefetcher.wait_for_step(step):
            await self._move(prepared, EARLY, earlier_moves)

    async def _move(
        self, prepared: PreparedStep, timing: int, earlier_moves: list[asyncio.Task[None]]
    ) -> None:
        """Write no row before `earlier_moves` have finished: they may still read its slot."""
        moves, buffers = prepared.moves[timing], self._forward.buffers
        buffer = buffers.late_moves if timing == LATE else buffers.early[prepared.step % 2]
        exchange = VectorExchange(self._forward, prepared, moves.sent, moves.received, buffer)
        priority = Priority.LATE_MOVES if timing == LATE else Priority.EARLY_MOVES
        rows_prepared = self._runtime.start_coroutine(self._gate.prepare_rows(moves.received_keys))
        await exchange.exchange_route(Phase.MOVES, 0, timing, priority, route_index=0)
        await wait_for_all(rows_prepared, *earlier_moves)
        installs, references = moves.installs, moves.received.references
        work = share_sums(installs, 0, installs.group_starts[-1], self._runtime.worker_count)
        source = tasks.SumInput(installs.sums, references)
        await self._runtime.scheduler.run_tasks(
            tasks.install_rows, work[-1], priority, prepared.scope, source, work
        )
