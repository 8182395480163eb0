"""The all-to-alls of a step: their order on a link, and the framing of vector messages."""

import asyncio
import contextlib
import enum
from collections.abc import Collection, Sequence
from concurrent.futures import Future
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from shardembed.exchange.owner import check_message, check_messages
from shardembed.exchange.request_messages import Incoming
from shardembed.exchange.routing import Routing
from shardembed.exchange.sums import SumList, list_segments, locate_vectors
from shardembed.system.arena import Scope
from shardembed.transport.frames import Buffer
from shardembed.transport.mesh import Mesh, Received
from shardembed.workers.trace import Tracer

Payloads = Sequence[Sequence[Buffer] | None]
PendingSends = list[Future[None]]
Result = TypeVar("Result")


def wrap_future(source: Future[Result]) -> asyncio.Future[Result]:
    """Unlike `asyncio.wrap_future`, print no traceback if `source` ends while the loop closes."""
    loop = asyncio.get_running_loop()
    target: asyncio.Future[Result] = loop.create_future()

    def copy_outcome(finished: Future[Result]) -> None:
        if target.done() or finished.cancelled():
            target.cancel()
        elif (error := finished.exception()) is not None:
            target.set_exception(error)
        else:
            target.set_result(finished.result())

    def schedule_copy(finished: Future[Result]) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has ended after a stop or a failure.
            loop.call_soon_threadsafe(copy_outcome, finished)

    target.add_done_callback(lambda _: source.cancel())
    source.add_done_callback(schedule_copy)
    return target


async def wait_until_sent(pending_sends: PendingSends) -> None:
    for future in pending_sends:
        if not future.done() or future.exception():
            await wrap_future(future)


class Phase(enum.IntEnum):
    """In order of priority within a step."""

    REPLICAS = 0
    CHECKSUMS = 1
    MOVES = 2
    EARLY_REPLIES = 3
    REQUESTS = 4
    LOCATIONS = 5
    QUERIES = 6
    REPLIES = 7
    DENSE_GRADIENTS = 8
    GRADIENT_NORM = 9
    GRADIENTS = 10
    BLOCK_SUMS = 11
    SAMPLES = 12
    METRICS = 13


# These phases get the priority of the step that precedes their own by this many steps. Indexing is
# a chain of small exchanges, which must not wait. Samples come in bursts, and use idle time.
PRIORITY_LEAD_STEPS = {Phase.REQUESTS: 3, Phase.LOCATIONS: 3, Phase.QUERIES: 3, Phase.SAMPLES: 5}
INDEX_COUNT = 256


class Links:
    """Runs all-to-alls from the event loop. Received payloads belong to the given scope."""

    def __init__(self, mesh: Mesh, routing: Routing, is_training: bool, tracer: Tracer) -> None:
        self._mesh, self._routing, self._tracer = mesh, routing, tracer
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
        pending_sends: PendingSends | None = None,
    ) -> Received:
        """Run one all-to-all. `index` tells apart those of one step, phase and route.

        With `pending_sends`, this returns on arrival, possibly before `payloads` have been sent.
        """
        routing = self._routing
        tag = (step, self._first_phase + phase, index * len(routing.route_names) + route_index)
        due_step = step - PRIORITY_LEAD_STEPS.get(phase, 0)
        priority = (due_step * len(Phase) + phase) * INDEX_COUNT + index
        route = routing.route_names[route_index]

        loop, is_finished = asyncio.get_running_loop(), asyncio.Event()

        def finish_exchange(future: Future[Received]) -> None:
            if future.exception() is None:
                scope.adopt(future.result().blocks)
            with contextlib.suppress(RuntimeError):  # The loop has ended after a stop or a failure.
                loop.call_soon_threadsafe(is_finished.set)

        future = self._mesh.exchange(tag, route, payloads, priority, sources, pending_sends)
        is_immediate = future.done()
        future.add_done_callback(finish_exchange)
        if not is_immediate:
            with self._tracer.measure_span("links", f"{phase.name.lower()} {step}.{index}"):
                await is_finished.wait()
        return future.result()

    async def exchange_ranges(
        self,
        step: int,
        phase: Phase,
        starts: NDArray[np.int64],
        stops: NDArray[np.int64],
        scope: Scope,
        route_index: int = 0,
    ) -> Received:
        """Send each host its range of the arena. The result includes this host's own range."""
        memory, host = self._arena.memory, self._routing.host_index
        payloads = [
            [memory[start:stop]]
            for start, stop in zip(starts.tolist(), stops.tolist(), strict=True)
        ]
        received = await self.exchange(step, phase, payloads, scope, route_index=route_index)
        received.offsets[host], received.lengths[host] = starts[host], stops[host] - starts[host]
        return received

    async def scatter(
        self, step: int, phase: Phase, values: NDArray[Any], bounds: NDArray[np.int64], scope: Scope
    ) -> Received:
        """Send `values[bounds[h] : bounds[h + 1]]` of an arena array to each host `h`."""
        offsets = self._arena.get_offset(values) + values.itemsize * bounds
        return await self.exchange_ranges(step, phase, offsets[:-1], offsets[1:], scope)

    async def gather(
        self, step: int, phase: Phase, payload: NDArray[np.uint8], scope: Scope
    ) -> Received:
        """Send the arena array `payload` to all hosts."""
        starts = np.full(self._routing.host_count, self._arena.get_offset(payload))
        return await self.exchange_ranges(step, phase, starts, starts + len(payload), scope)

    async def gather_words(
        self, step: int, phase: Phase, words: NDArray[Any], scope: Scope
    ) -> NDArray[Any]:
        """Return one row per host with its 8-byte `words`, whose count all hosts share."""
        received = await self.gather(step, phase, scope.copy_array(words.view(np.uint8)), scope)
        check_messages(received.lengths != words.nbytes, f"{phase.name.lower()} words")
        return self._arena.read_words(received.offsets, len(words)).view(words.dtype)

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
        memory, bounds = self._arena.memory, peer_starts.tolist()
        payloads: list[list[Buffer]] = [
            [prefix, headers[bounds[peer] : bounds[peer + 1]]] for peer in range(len(bounds) - 1)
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
