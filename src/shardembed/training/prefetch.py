"""Reads, forwards and indexes samples several steps before they are trained on."""

import asyncio
from dataclasses import dataclass
from typing import Any

import numpy as np

from shardembed.data.batch import SampleBatch
from shardembed.data.feed import HostFeed
from shardembed.exchange.links import Links, Phase
from shardembed.exchange.requests import RequestBuilder, RequesterIndex
from shardembed.exchange.serving import OwnerIndex, build_owner_index
from shardembed.faults import reach_fault_point
from shardembed.storage.arena import Scope
from shardembed.training.runtime import Runtime
from shardembed.transport.frames import Buffer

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


class Prefetcher:
    """Prepares the steps in `steps`. They must be taken in order."""

    def __init__(
        self,
        runtime: Runtime,
        links: Links,
        builder: RequestBuilder,
        feed: HostFeed,
        steps: range,
        is_training: bool,
        parent_scope: Scope,
    ) -> None:
        self._runtime, self._links, self._builder, self._feed = runtime, links, builder, feed
        self._steps, self._is_training, self._parent_scope = steps, is_training, parent_scope
        self._samples: dict[int, asyncio.Task[tuple[Scope, dict[int, Buffer]]]] = {}
        self._prepared: dict[int, asyncio.Task[PreparedStep]] = {}
        self._read_lock = asyncio.Lock()  # Fair, so steps are read in order.
        self._next_sample_step = self._next_index_step = steps.start

    async def take_step(self, step: int) -> PreparedStep:
        start = self._runtime.start_coroutine
        while self._next_sample_step < min(step + 1 + SAMPLE_LOOKAHEAD_STEPS, self._steps.stop):
            self._samples[self._next_sample_step] = start(self._forward(self._next_sample_step))
            self._next_sample_step += 1
        while self._next_index_step < min(step + 1 + INDEX_LOOKAHEAD_STEPS, self._steps.stop):
            self._prepared[self._next_index_step] = start(self._prepare(self._next_index_step))
            self._next_index_step += 1
        return await self._prepared.pop(step)

    async def _forward(self, step: int) -> tuple[Scope, dict[int, Buffer]]:
        """Send the samples that this host decoded, and return the pieces that it trains on."""
        routing, scope = self._builder.routing, self._parent_scope.create_child()
        async with self._read_lock:
            decoded = await self._runtime.run_in_thread(self._feed.read_pieces, step)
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

    def _index_samples(
        self, step: int, pieces: dict[int, Buffer], scope: Scope
    ) -> tuple[SampleBatch, RequesterIndex]:
        arrays: tuple[Any, ...] = self._feed.assemble_batch(step, pieces)
        batch = SampleBatch(*map(scope.copy_array, arrays))
        return batch, self._builder.build_index(batch, self._is_training, scope)

    async def _prepare(self, step: int) -> PreparedStep:
        routing, runtime = self._builder.routing, self._runtime
        scope, pieces = await self._samples.pop(step)
        batch, requester = await runtime.run_in_thread(self._index_samples, step, pieces, scope)
        ranges = requester.message_ranges.reshape(-1, routing.host_count, 2)
        exchanges = [
            self._links.exchange(
                step,
                Phase.REQUESTS,
                [[scope.arena.memory[start:stop]] for start, stop in route_ranges],
                scope,
                route_index=route_index,
            )
            for route_index, route_ranges in enumerate(ranges.tolist())
        ]
        received = await asyncio.gather(*exchanges)
        offsets = np.concatenate([result.offsets for result in received])
        lengths = np.concatenate([result.lengths for result in received])
        starts, stops = requester.message_ranges[routing.is_local_channel].T
        offsets[routing.is_local_channel] = starts
        lengths[routing.is_local_channel] = stops - starts
        owner = await runtime.run_in_thread(
            build_owner_index, routing, offsets, lengths, requester.local_gradients, scope
        )
        reach_fault_point("step.prepared", step=step, is_training=self._is_training)
        return PreparedStep(step, scope, batch, requester, owner)
