"""The all-to-alls of a step: their order on a link, and the framing of vector messages."""

import asyncio
import enum
from collections.abc import Collection, Sequence
from concurrent.futures import Future

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.routing import Routing
from shardembed.exchange.serving import check_message
from shardembed.kernels.request_messages import Incoming
from shardembed.kernels.sums import SumList, list_segments, locate_vectors
from shardembed.storage.arena import Scope
from shardembed.transport.frames import Buffer
from shardembed.transport.mesh import Mesh, Received

Payloads = Sequence[Sequence[Buffer] | None]


class Phase(enum.IntEnum):
    """In order of priority within a step."""

    REPLICAS = 0
    CHECKSUMS = 1
    REPLIES = 2
    DENSE_GRADIENTS = 3
    REQUESTS = 4
    SAMPLES = 5
    GRADIENTS = 6
    BLOCK_SUMS = 7
    METRICS = 8


# Requests and samples are sent early, while the link is otherwise idle. This many steps before
# their own step, they get the same priority as that step's other traffic.
PRIORITY_LEAD_STEPS = {Phase.REQUESTS: 1, Phase.SAMPLES: 4}
INDEX_COUNT = 256


class Links:
    """Runs all-to-alls from the event loop. Received payloads belong to the given scope."""

    def __init__(self, mesh: Mesh, routing: Routing, is_training: bool) -> None:
        self._mesh, self._routing = mesh, routing
        self._arena = routing.store.arena
        self._first_phase = 0 if is_training else len(Phase)

    async def exchange(
        self,
        step: int,
        phase: Phase,
        payloads: Payloads,
        scope: Scope,
        *,
        index: int = 0,
        route_index: int = 0,
        sources: Collection[int] | None = None,
    ) -> Received:
        """Run one all-to-all. `index` tells apart those of one step, phase and route."""
        routing = self._routing
        tag = (step, self._first_phase + phase, index * len(routing.route_names) + route_index)
        due_step = step - PRIORITY_LEAD_STEPS.get(phase, 0)
        priority = (due_step * len(Phase) + phase) * INDEX_COUNT + index
        route = routing.route_names[route_index]

        def adopt_blocks(future: Future[Received]) -> None:
            if not future.cancelled() and future.exception() is None:
                scope.adopt(future.result().blocks)

        future = self._mesh.exchange(tag, route, payloads, priority, sources)
        future.add_done_callback(adopt_blocks)
        return future.result() if future.done() else await asyncio.wrap_future(future)

    async def gather(
        self, step: int, phase: Phase, payload: NDArray[np.uint8], scope: Scope
    ) -> Received:
        """Send the arena array `payload` to all hosts. The result includes this host's own."""
        payloads = [[payload.data]] * self._routing.host_count
        received = await self.exchange(step, phase, payloads, scope)
        received.offsets[self._routing.host_index] = self._arena.get_offset(payload)
        received.lengths[self._routing.host_index] = len(payload)
        return received

    def get_payload(self, received: Received, host: int) -> memoryview:
        offset = received.offsets[host]
        return self._arena.memory[offset : offset + received.lengths[host]]

    def list_vector_payloads(
        self,
        sums: SumList,
        peer_starts: NDArray[np.int64],
        task_count: int,
        headers: NDArray[np.uint16],
        buffer: int,
        prefix: bytes,
    ) -> Payloads:
        """Return each peer's message, after `task_count` tasks have run `encode_sums`."""
        memory, header_offset = self._arena.memory, self._arena.get_offset(headers)
        bounds = (header_offset + 2 * peer_starts).tolist()
        payloads: list[list[Buffer]] = [
            [prefix, memory[bounds[peer] : bounds[peer + 1]]] for peer in range(len(bounds) - 1)
        ]
        for peer, start, stop in list_segments(sums, peer_starts, task_count, headers).tolist():
            payloads[peer].append(memory[buffer + start : buffer + stop])
        return payloads

    def locate_vectors(
        self,
        received: Received,
        peer_starts: NDArray[np.int64],
        incoming: Incoming,
        prefix_size: int,
    ) -> None:
        """Point the references of `incoming` at the vectors inside the received messages."""
        lengths = received.lengths - prefix_size
        lengths[self._routing.host_index] = 0
        invalid_host = locate_vectors(
            self._arena.address,
            received.offsets + prefix_size,
            lengths,
            peer_starts,
            incoming.widths,
            incoming.references,
        )
        check_message(invalid_host, self._routing.host_count, "vectors")
