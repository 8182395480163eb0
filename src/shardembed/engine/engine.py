"""The agent's handle of an engine. It shares two pipes with the workers, but no lock."""

import contextlib
import os
import queue
import select
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from shardembed.engine.graph import Graph, Node, Result
from shardembed.engine.kernels.polling import AGENT_REPLIES, WAKE_EVENT
from shardembed.engine.kernels.state import AGENT_MESSAGE, SLOT_COUNT
from shardembed.engine.layout import EngineLayout
from shardembed.engine.monitor import EngineMonitor
from shardembed.engine.worker import WorkerSetup, run_engine
from shardembed.errors import AbortedError, WorkerError
from shardembed.system.arena import Scope
from shardembed.system.linux import get_core_count
from shardembed.system.threads import start_thread
from shardembed.transport.mesh import Mesh
from shardembed.workers.calls import WorkerExitError
from shardembed.workers.pool import WorkerPool
from shardembed.workers.serialization import deserialize_value, serialize_value

# About the time that it takes to wake a sleeping worker.
SPIN_NANOSECONDS = 50_000


class Request(NamedTuple):
    """A released node whose action is a queue of the agent."""

    node: Node
    iteration: int
    release_time: float  # As from `time.monotonic`.
    scope: Scope  # For the arrays of its result. It outlasts the iteration.


class Drain(NamedTuple):
    """What an engine does before it fails because a worker was killed.

    It replaces the worker, and passes on no further request of `gate`. It fails when `wait`, which
    receives the number of earlier such requests, has returned.
    """

    gate: Node
    wait: Callable[[int], None]


class Engine:
    """Runs `graphs` on the idle workers of `pool`. Its methods are thread-safe."""

    def __init__(
        self,
        graphs: Sequence[Graph],
        pool: WorkerPool,
        mesh: Mesh,
        scope: Scope,
    ) -> None:
        self._pool, self._arena, self._scope = pool, pool.arena, scope
        self._layout = layout = EngineLayout(
            graphs, mesh, pool.worker_count, pool.arena_address, scope
        )
        self.monitor = EngineMonitor(layout, pool.arena)
        has_own_cores = pool.worker_count <= get_core_count()
        layout.engine["spin_nanoseconds"] = SPIN_NANOSECONDS * has_own_cores
        self._queues: dict[str, queue.SimpleQueue[Request | None]] = {
            node.action: queue.SimpleQueue()
            for node in layout.nodes
            if isinstance(node.action, str)
        }
        self._request_scopes = {
            node: [scope.create_child() for _ in range(graph.open_iteration_count)]
            for graph in graphs
            for node in graph.nodes
            if isinstance(node.action, str)
        }
        self._failure: Exception | None = None
        self.drain: Drain | None = None
        self._closed_gate: Node | None = None
        self._replaced_count = 0
        self._request_counts: Counter[Node] = Counter()
        mesh.aborted.add_done_callback(
            lambda _: self.set_failure(AbortedError("the mesh was closed"))
        )
        with contextlib.ExitStack() as resources:
            descriptors = self._open_descriptors(resources)
            arrays = (layout.engine, layout.node_records, layout.instances)
            setup = WorkerSetup(layout.nodes, *arrays, layout.workers, mesh.addresses)
            self._call = pool.start_call(run_engine, [*descriptors, *layout.descriptors], setup)
            self._resources = resources.pop_all()
        self._dispatcher = threading.Thread(target=self._dispatch_requests, daemon=True)
        self._dispatcher.start()

    @property
    def has_failed(self) -> bool:
        return self._failure is not None

    def take_request(self, queue_name: str) -> Request:
        """Wait for the next request in a queue, or raise the engine's first failure."""
        request = None if self._failure else self._queues[queue_name].get()
        if self._failure:
            raise self._failure
        assert request
        return request

    def finish_request(self, request: Request, result: object = None) -> None:
        """Let the successors of the request's node run. They can read `result`."""
        content = request.scope.copy_bytes(serialize_value(self._arena, result))
        reply = np.zeros((), AGENT_MESSAGE)
        reply["node"], reply["iteration"] = request.node.index, request.iteration
        reply["result"], reply["result_bytes"] = self._arena.get_offset(content), len(content)
        os.write(self._reply_pipe, reply.tobytes())

    def get_result(self, node: Node[Result], iteration: int) -> Result:
        """Return the result of a node on which an unfinished request of `iteration` depends."""
        instance = self._layout.instances[node.index, iteration % SLOT_COUNT]
        content = self._arena.memory[instance["result"] :][: instance["result_bytes"]]
        return deserialize_value(self._arena, content)

    def get_release_time(self, node: Node, iteration: int) -> float:
        instance = self._layout.instances[node.index, iteration % SLOT_COUNT]
        return int(instance["release_time"]) / 1e9

    def set_failure(self, error: Exception) -> None:
        """Make `take_request` raise `error` from now on, unless the engine has already failed."""
        if not self._failure and self._arena.budget.is_exceeded:
            error = WorkerError(self._arena.budget.describe_shortage())
        self._failure = self._failure or error
        for requests in self._queues.values():
            requests.put(None)

    def stop_workers(self, timeout_seconds: float) -> None:
        """Wait until the workers have sent their frames and are idle, so no fence kills them."""
        self._layout.engine["is_stopping"] = True
        os.eventfd_write(self._wake_event, 1)
        self._dispatcher.join(timeout_seconds)

    def close(self) -> None:
        """Release the descriptors. Fence the pool after this, and then free the scope."""
        self.set_failure(AbortedError("the engine was closed"))
        os.eventfd_write(self._close_event, 1)
        self._dispatcher.join()
        self._resources.close()

    def _open_descriptors(self, resources: contextlib.ExitStack) -> list[int]:
        """Return those of `worker.DESCRIPTOR_FIELDS`."""
        epoll = resources.enter_context(select.epoll())
        self._wake_event, self._close_event = os.eventfd(0), os.eventfd(0)
        self._request_pipe, request_end = os.pipe()
        reply_end, self._reply_pipe = os.pipe()
        shared = [self._wake_event, request_end, reply_end]
        for descriptor in (*shared, self._close_event, self._request_pipe, self._reply_pipe):
            resources.callback(os.close, descriptor)
        os.set_blocking(reply_end, False)
        sockets = dict(enumerate(self._layout.descriptors))
        descriptors = sockets | {WAKE_EVENT: self._wake_event, AGENT_REPLIES: reply_end}
        sources = self._layout.create_zeros(np.int64, 1 + max(descriptors.values()))
        for source, descriptor in descriptors.items():
            sources[descriptor] = source
            events = select.EPOLLIN | select.EPOLLET | select.EPOLLOUT * (source >= 0)
            epoll.register(descriptor, events)
        for worker in self._layout.workers:
            worker["event_sources"] = self._layout.locate_array(sources)
            worker["start_time"] = time.monotonic_ns()
        return [epoll.fileno(), *shared]

    def _dispatch_requests(self) -> None:
        try:
            while self._wait_for_requests():
                content = os.read(self._request_pipe, 64 * AGENT_MESSAGE.itemsize)
                for message in np.frombuffer(content, AGENT_MESSAGE):
                    node, iteration = self._layout.nodes[message["node"]], int(message["iteration"])
                    if node is self._closed_gate:
                        continue
                    self._request_counts[node] += 1
                    scopes = self._request_scopes[node]
                    scopes[iteration % len(scopes)].free()
                    scope = scopes[iteration % len(scopes)] = self._scope.create_child()
                    request = Request(node, iteration, int(message["release_time"]) / 1e9, scope)
                    self._queues[str(node.action)].put(request)
        except Exception as error:
            self.set_failure(error)

    def _wait_for_requests(self) -> bool:
        """Return False if the engine has ended."""
        while True:
            try:
                ready = self._call.wait_for_descriptors((self._request_pipe, self._close_event))
                return ready == [self._request_pipe]
            except WorkerExitError as error:
                if not self._begin_drain(error):
                    raise

    def _begin_drain(self, error: WorkerExitError) -> bool:
        drain, call = self.drain, None
        if not drain or self._failure or self._replaced_count == self._pool.worker_count:
            return False
        with contextlib.suppress(WorkerError):
            call = self._pool.replace_worker(error.pid)
        if call is None:
            return False
        self._call, self._replaced_count = call, self._replaced_count + 1
        if self._closed_gate is None:
            self._closed_gate = drain.gate
            task = start_thread("drain", drain.wait, self._request_counts[drain.gate])
            task.add_done_callback(lambda _: self.set_failure(error))
        return True
