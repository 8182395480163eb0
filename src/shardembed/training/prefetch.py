"""Reads, forwards and indexes samples several steps before they are trained on."""

import asyncio
import time
from dataclasses import dataclass

import numpy as np

from shardembed.data.batch import SampleBatch
from shardembed.data.feed import HostFeed
from shardembed.exchange.links import Links, Phase
from shardembed.exchange.owner import OwnerIndex, build_owner_index
from shardembed.exchange.relocation.location_table import RowDirectory
from shardembed.exchange.relocation.moves import Moves, list_queries, read_locations
from shardembed.exchange.requester import NO_QUERIES, RequestBuilder, RequesterIndex
from shardembed.faults import reach_fault_point
from shardembed.system.arena import Scope
from shardembed.transport.frames import Buffer
from shardembed.workers.runtime import Runtime

SAMPLE_LOOKAHEAD_STEPS = 8
INDEX_LOOKAHEAD_STEPS = 3


@dataclass(frozen=True)
class PreparedStep:
    """Everything about a step that does not depend on the model's values."""

    step: int
    scope: Scope  # Owns the arrays below, and everything else that the step allocates.
    batch: SampleBatch
    requester: RequesterIndex
    owner: OwnerIndex
    moves: list[Moves]  # Early and late, or empty without relocation.
    has_guests: bool  # Whether other hosts hold rows of this home after the step.
    serves_late_moves: bool  # Whether this host's replies read rows that arrive late.


class Prefetcher:
    """Prepares the steps in `steps`. They must be taken in order."""

    def __init__(
        self,
        runtime: Runtime,
        links: Links,
        builder: RequestBuilder,
        feed: HostFeed,
        steps: range,
        parent_scope: Scope,
        *,
        is_training: bool,
        directory: RowDirectory | None = None,
        commit_interval_steps: int | None = None,
    ) -> None:
        self._runtime, self._links, self._builder, self._feed = runtime, links, builder, feed
        self._steps, self._is_training, self._parent_scope = steps, is_training, parent_scope
        self._samples: dict[int, asyncio.Task[tuple[Scope, dict[int, Buffer]]]] = {}
        self._prepared: dict[int, asyncio.Task[PreparedStep]] = {}
        self._directory, self._commit_interval_steps = directory, commit_interval_steps
        self._latest_plan: asyncio.Future[None] = runtime.loop.create_future()
        self._latest_plan.set_result(None)
        self.read_seconds = 0.0  # Time spent waiting for this host's own reader.
        self._read_lock = asyncio.Lock()  # Fair, so steps are read in order.
        self._next_sample_step = self._next_index_step = steps.start

    def prefetch_after(self, step: int) -> None:
        """Begin to prepare the steps after `step` that are within the lookahead."""
        start = self._runtime.start_coroutine
        while self._next_sample_step < min(step + 1 + SAMPLE_LOOKAHEAD_STEPS, self._steps.stop):
            self._samples[self._next_sample_step] = start(self._forward(self._next_sample_step))
            self._next_sample_step += 1
        while self._next_index_step < min(step + 1 + INDEX_LOOKAHEAD_STEPS, self._steps.stop):
            self._prepared[self._next_index_step] = start(self._prepare(self._next_index_step))
            self._next_index_step += 1

    async def take_step(self, step: int) -> PreparedStep:
        self.prefetch_after(step - 1)
        self._prepared.pop(step - 1, None)
        return await self._prepared[step]

    async def wait_for_step(self, step: int) -> PreparedStep | None:
        """Return the step after the one taken last, or None if there is none."""
        return await self._prepared[step] if step in self._steps else None

    async def _forward(self, step: int) -> tuple[Scope, dict[int, Buffer]]:
        """Send the samples that this host decoded, and return the pieces that it trains on."""
        routing, scope = self._builder.routing, self._parent_scope.create_child()
        async with self._read_lock:
            start_time = time.perf_counter()
            decoded = await self._runtime.run_in_thread(self._feed.read_pieces, step)
            self.read_seconds += time.perf_counter() - start_time
        payloads = [
            [decoded[host]] if host in decoded else None for host in range(routing.host_count)
        ]
        sources = set(self._feed.get_source_hosts(step)) - {routing.host_index}
        received = await self._links.exchange(step, Phase.SAMPLES, payloads, scope, sources=sources)
        pieces: dict[int, Buffer] = {
            host: self._links.get_payload(received, host) for host in sources
        }
        if routing.host_index in decoded:
            pieces[routing.host_index] = decoded[routing.host_index]
        return scope, pieces

    def _assemble_batch(self, step: int, pieces: dict[int, Buffer], scope: Scope) -> SampleBatch:
        batch = self._feed.assemble_batch(step, pieces, scope.create_array)
        labels, sample_weights, dense = map(scope.copy_array, batch[:3])
        return batch._replace(labels=labels, sample_weights=sample_weights, dense=dense)

    async def _prepare(self, step: int) -> PreparedStep:
        routing, run_in_thread = self._builder.routing, self._runtime.run_in_thread
        previous_plan = self._latest_plan
        self._latest_plan = plan = self._runtime.loop.create_future()
        scope, pieces = await self._samples.pop(step)
        batch = await run_in_thread(self._assemble_batch, step, pieces, scope)
        queries, moves, has_guests, serves_late_moves = NO_QUERIES, [], False, False
        if self._directory is not None:
            queries = await run_in_thread(list_queries, routing, batch, scope)
            offsets, lengths, _ = await self._links.scatter(
                step, Phase.QUERIES, queries.entries, queries.home_starts, scope
            )
            await previous_plan
            deadline_step_count = self._count_steps_to_snapshot(step)
            messages, bounds = await run_in_thread(
                self._directory.plan_step, offsets, lengths, deadline_step_count, scope
            )
            has_guests = self._directory.guest_count > 0
            serves_late_moves = self._directory.is_last_return
            plan.set_result(None)
            offsets, lengths, _ = await self._links.scatter(
                step, Phase.LOCATIONS, messages, bounds, scope
            )
            moves = await run_in_thread(read_locations, routing, queries, offsets, lengths, scope)
        requester = await run_in_thread(
            self._builder.build_index, batch, self._is_training, queries, scope
        )
        route_ranges = requester.message_ranges.reshape(-1, routing.host_count, 2)
        received = await asyncio.gather(
            *(
                self._links.exchange_ranges(
                    step, Phase.REQUESTS, starts, stops, scope, route_index=route_index
                )
                for route_index, (starts, stops) in enumerate(route_ranges.swapaxes(1, 2))
            )
        )
        offsets = np.concatenate([result.offsets for result in received])
        lengths = np.concatenate([result.lengths for result in received])
        owner = await run_in_thread(
            build_owner_index, routing, offsets, lengths, requester.local_gradients, scope
        )
        reach_fault_point("step.prepared", step=step, is_training=self._is_training)
        return PreparedStep(
            step, scope, batch, requester, owner, moves, has_guests, serves_late_moves
        )

    def _count_steps_to_snapshot(self, step: int) -> int:
        """Return the steps until the next scheduled snapshot, `step` included."""
        step_count, interval = self._steps.stop - step, self._commit_interval_steps
        return min(step_count, interval - step % interval) if interval else step_count
