"""The parts of a step that training and evaluation share: replicas, replies and model inputs."""

import asyncio
import enum
from collections.abc import Awaitable, Callable
from typing import Any

import numpy as np

from shardembed.exchange.links import Links, PendingSends, Phase, wait_until_sent
from shardembed.exchange.owner import check_message
from shardembed.exchange.replica_kernels import install_replica_messages
from shardembed.exchange.replicas import CopyList, write_replica_message
from shardembed.exchange.request_messages import Incoming, Outgoing
from shardembed.exchange.requester_kernels import NO_ROUND
from shardembed.exchange.routing import Routing
from shardembed.system.arena import GrowingBuffer, Scope
from shardembed.training import tasks
from shardembed.training.prefetch import PreparedStep
from shardembed.transport.mesh import Received
from shardembed.workers.runtime import Runtime
from shardembed.workers.task_protocol import Shared

# About 0.3 ms of work, several times the cost of dispatching a task.
MIN_SOURCES_PER_TASK = 4000


class Priority(enum.IntEnum):
    """Work that feeds a link goes first. Tasks add their round to these values."""

    LATE_MOVES = 0
    ENCODE_REPLIES = 1
    ENCODE_DENSE = 2 * NO_ROUND
    ENCODE_GRADIENTS = 3 * NO_ROUND
    EARLY_MOVES = 4 * NO_ROUND
    MODEL = 5 * NO_ROUND
    EARLY_REPLIES = 6 * NO_ROUND - 1
    UPDATE_DENSE = 6 * NO_ROUND
    CLEAR = UPDATE_DENSE + 1
    UPDATE = 7 * NO_ROUND


class SendBuffer(GrowingBuffer):
    """Encoded vectors. They may be overwritten only after `pending_sends` are done."""

    def __init__(self, scope: Scope) -> None:
        super().__init__(scope)
        self.pending_sends: PendingSends = []


class StepBuffers:
    """Memory that every step reuses."""

    def __init__(self, scope: Scope) -> None:
        self.vectors = GrowingBuffer(scope)  # The model's inputs, and then their gradients.
        self.replies, self.gradients = SendBuffer(scope), SendBuffer(scope)
        self.late_moves = SendBuffer(scope)
        # Early moves or early replies. Those of two steps overlap.
        self.early = [SendBuffer(scope), SendBuffer(scope)]

    async def wait_until_sent(self) -> None:
        for buffer in (self.replies, self.gradients, self.late_moves, *self.early):
            await wait_until_sent(buffer.pending_sends)


def share_sums(outgoing: Outgoing, start: int, stop: int, worker_count: int) -> tasks.SumRange:
    source_count = int(outgoing.sums.starts[stop] - outgoing.sums.starts[start])
    task_count = min(worker_count, source_count // MIN_SOURCES_PER_TASK + int(stop > start))
    return int(start), int(stop), task_count


class VectorExchange:
    """Sends the sums of `outgoing` and receives the vectors of `incoming`, round by round."""

    def __init__(
        self,
        forward: "ForwardPass",
        prepared: PreparedStep,
        outgoing: Outgoing,
        incoming: Incoming,
        buffer: SendBuffer,
    ) -> None:
        self._runtime, self._links, self._routing = forward.runtime, forward.links, forward.routing
        self._step, self._scope = prepared.step, prepared.scope
        self._outgoing, self._incoming, self._buffer = outgoing, incoming, buffer
        sum_count = int(outgoing.group_starts[-1])
        arena, vector_bytes = prepared.scope.arena, 4 * int(outgoing.sums.targets[sum_count])
        buffer.grow(vector_bytes + 2 * sum_count)
        self._headers = arena.get_array(buffer.offset + vector_bytes, np.uint16, sum_count)
        self._input = Shared(arena, tasks.SumInput(outgoing.sums, incoming.references))
        self._output = Shared(arena, (self._headers, buffer.offset, self._routing.plan.is_packed))
        self._earlier_sends, buffer.pending_sends = buffer.pending_sends, []
        self.has_begun_sending = asyncio.Event()

    async def exchange_round(
        self, phase: Phase, round_index: int, index: int, priority: int
    ) -> None:
        """Run the all-to-all of each route. `index` is unique within the step and `phase`."""
        if self._routing.host_count == 1:
            return
        route_indices = range(len(self._routing.route_names))
        first, *others = (
            self.exchange_route(phase, round_index, index, priority, route_index)
            for route_index in route_indices
        )
        await wait_for_all(first, *map(self._runtime.start_coroutine, others))

    async def exchange_route(
        self,
        phase: Phase,
        round_index: int,
        index: int,
        priority: int,
        route_index: int,
        prefix: bytes = b"",
    ) -> Received:
        """Run one all-to-all. Every message begins with `prefix`, whose size all hosts share."""
        routing, links, outgoing = self._routing, self._links, self._outgoing
        starts = routing.get_peer_starts(outgoing.group_starts, round_index, route_index)
        worker_count = self._runtime.worker_count
        *_, task_count = work = share_sums(outgoing, starts[0], starts[-1], worker_count)
        await wait_until_sent(self._earlier_sends)
        await self._runtime.scheduler.run_tasks(
            tasks.encode_vectors, task_count, priority, self._scope, self._input, work, self._output
        )
        payloads = links.list_vector_payloads(
            outgoing.sums, starts, task_count, self._headers, self._buffer.offset, prefix
        )
        self.has_begun_sending.set()
        received = await links.exchange(
            self._step,
            phase,
            payloads,
            self._scope,
            index=index,
            route_index=route_index,
            pending_sends=self._buffer.pending_sends,
        )
        starts = routing.get_peer_starts(self._incoming.group_starts, round_index, route_index)
        links.locate_vectors(received, starts, self._incoming, len(prefix))
        return received


class ForwardPass:
    def __init__(
        self, runtime: Runtime, links: Links, routing: Routing, buffers: StepBuffers
    ) -> None:
        self.runtime, self.links, self.routing, self.buffers = runtime, links, routing, buffers
        self.replicas_ready: Awaitable[None]
        self.model_rounds: list[asyncio.Task[None]] = []  # Of the current step.
        # The moves or early replies of the current step, which the model needs besides replies.
        self.other_inputs: list[asyncio.Task[None]] = []

    def publish_replicas(self, step: int, copy_list: CopyList, scope: Scope) -> None:
        """Begin to bring every host's replicas up to date for `step`, then free `scope`.

        No model task may run on this host until `replicas_ready`.
        """

        async def publish() -> None:
            routing, run_kernel = self.routing, self.runtime.run_kernel
            byte_count = 4 * copy_list.float_count
            message = await run_kernel(byte_count, write_replica_message, copy_list, scope)
            offsets, lengths, _ = await self.links.gather(step, Phase.REPLICAS, message, scope)
            invalid_host = await run_kernel(
                lengths.sum(),
                install_replica_messages,
                scope.arena.address,
                offsets,
                lengths,
                routing.replicas,
                routing.running_checksum,
            )
            check_message(invalid_host, routing.host_count, "replica rows")
            scope.free()

        self.replicas_ready = self.runtime.start_coroutine(publish())

    def start_replies(self, prepared: PreparedStep) -> list[asyncio.Task[None]]:
        """Begin to serve all rounds. Every update of the previous step must have finished."""
        outgoing, incoming = prepared.owner.replies, prepared.requester.replies
        exchange = VectorExchange(self, prepared, outgoing, incoming, self.buffers.replies)

        async def exchange_replies(index: int) -> None:
            if index and self.routing.host_count > 1:  # The first round must not wait for these.
                await exchange.has_begun_sending.wait()
            priority = Priority.ENCODE_REPLIES + index
            await exchange.exchange_round(Phase.REPLIES, index, index, priority)

        rounds = range(self.routing.round_count)
        return [self.runtime.start_coroutine(exchange_replies(index)) for index in rounds]

    def start_model_rounds(
        self,
        prepared: PreparedStep,
        replies: list[asyncio.Task[None]],
        task: Callable[..., Any],
        output: object,
    ) -> list[asyncio.Task[None]]:
        """Run `task` on each round's micro-batches once their vectors have arrived."""
        requester, replicas_ready = prepared.requester, self.replicas_ready
        other_inputs = self.other_inputs
        rounds = [micro_batch.round_index for micro_batch in requester.micro_batches]
        starts = np.searchsorted(rounds, range(len(replies) + 1)).tolist()

        source = tasks.ModelInput(
            prepared.batch,
            requester.micro_batches,
            requester.pieces,
            requester.replies.references,
            self.buffers.vectors.offset,
            self.routing.replica_offset,
        )
        arguments = [Shared(prepared.scope.arena, value) for value in (source, output)]

        async def run_round(index: int) -> None:
            await wait_for_all(replicas_ready, *other_inputs, *replies[: index + 1])
            count, priority = starts[index + 1] - starts[index], Priority.MODEL + index
            await self.runtime.scheduler.run_tasks(
                task, count, priority, prepared.scope, starts[index], *arguments
            )

        start = self.runtime.start_coroutine
        self.model_rounds = [start(run_round(index)) for index in range(len(replies))]
        return self.model_rounds


async def wait_for_all(*awaitables: Awaitable[Any]) -> None:
    """Await each in turn. Unlike `asyncio.gather`, this adds no event loop iteration."""
    for awaitable in awaitables:
        await awaitable
