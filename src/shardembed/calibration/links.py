"""Measures the links between hosts for the cost model, with all-to-alls that the workers run."""

import contextlib
import functools
import math
from collections import deque
from typing import NamedTuple

import numpy as np

from shardembed.engine.engine import Engine, Request
from shardembed.engine.gather import GatherGraph
from shardembed.engine.graph import Graph, Messages, Node
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task
from shardembed.planner.cluster import LinkDescription
from shardembed.system.arena import Scope
from shardembed.transport.mesh import Mesh
from shardembed.workers.pool import WorkerPool

LATENCY_REPEAT_COUNT = 16
# A short series comes first, and suffices if the full one would take longer than this. On 64
# virtual machines, the full ones took 2 s.
MIN_LATENCY_REPEAT_COUNT, MAX_LATENCY_SERIES_SECONDS = 5, 0.15
# The bytes that each host sends in one all-to-all of the bandwidth measurement, at least per peer.
EXCHANGE_BYTES = 2**21
MIN_MESSAGE_BYTES = 2**17
# Like the rounds of a step, several are in flight, so that one late host leaves no link idle.
CONCURRENT_EXCHANGE_COUNT = 4
# With fewer, the start and the end of the series lower the measured rate.
MIN_EXCHANGE_COUNT = 8
MIN_MESSAGE_SECONDS = 5e-6
# On 64 and 256 hosts a message cost at most the larger of this time and the transfer of these
# bytes. A higher reading is the delay of some host, and would wrongly select the grid.
MAX_MESSAGE_SECONDS, MAX_MESSAGE_COST_BYTES = 100e-6, 2**15
# Other load only lengthens an all-to-all.
LATENCY_QUANTILE = 0.25
STOP_TIMEOUT_SECONDS = 20


class Series(NamedTuple):
    exchange_count: int
    message_bytes: int
    is_ring: bool = False  # Whether each host sends only to the next.


def limit_message_seconds(seconds: float, bytes_per_second: float) -> float:
    max_seconds = max(MAX_MESSAGE_SECONDS, MAX_MESSAGE_COST_BYTES / bytes_per_second)
    return min(max(seconds, MIN_MESSAGE_SECONDS), max_seconds)


class SeriesGraph:
    """Each iteration runs a series of up to `max_count` all-to-alls, one after the other.

    `concurrent_count` iterations overlap. As in training, each reuses the frames of earlier ones.
    """

    def __init__(self, mesh: Mesh, max_count: int, concurrent_count: int, payload: int) -> None:
        self._host_index, self._host_count = mesh.host_index, mesh.host_count
        self._payload, self._queue_name = payload, f"series {concurrent_count}"
        self.graph = graph = Graph(open_iteration_count=concurrent_count)
        self._started: Node[Series] = graph.add_node("start_series", action=self._queue_name)
        self._started.add_dependencies(self._started.get_earlier())
        self._start_requests: deque[Request] = deque()
        self._sent: list[Node] = []
        self._received: list[Node] = []
        for index in range(max_count):
            send = functools.partial(self._send_messages, index)
            self._sent.append(
                graph.add_node("send", [self._started, *self._received[-1:]], send, priority=index)
            )
            messages = Messages(0, "host", index)
            self._received.append(graph.add_node("receive", self._sent[-1:], messages=messages))
        graph.add_node("end_series", self._received, self._queue_name)

    def time_series(self, engine: Engine, series: Series, repeat_count: int = 1) -> list[float]:
        """Return the times at which each repetition began, and at which its all-to-alls ended."""
        times, started_count, ended_count = [], 0, 0
        while ended_count < repeat_count:
            if self._start_requests and started_count < repeat_count:
                engine.finish_request(self._start_requests.popleft(), series)
                started_count += 1
            elif (request := engine.take_request(self._queue_name)).node is self._started:
                self._start_requests.append(request)
            else:
                nodes = [self._sent[0], *self._received[: series.exchange_count]]
                times += [engine.get_release_time(node, request.iteration) for node in nodes]
                engine.finish_request(request)
                ended_count += 1
        return times

    def _send_messages(self, index: int, task: Task) -> None:
        series = task.get_result(self._started)
        if index < series.exchange_count:
            distances = (np.arange(self._host_count) - self._host_index) % self._host_count
            is_sent = distances == 1 if series.is_ring else distances > 0
            lengths = np.where(is_sent, series.message_bytes, NO_MESSAGE)
            task.expect_messages(self._received[index], int(is_sent.sum()))
            offsets = np.full(self._host_count, self._payload)
            task.send_messages(self._received[index], Ranges(offsets, lengths))


class LinkBenchmark:
    def __init__(self, mesh: Mesh, pool: WorkerPool, scope: Scope) -> None:
        payload = scope.arena.get_offset(scope.create_zeros(np.uint8, EXCHANGE_BYTES))
        self._gather = GatherGraph(mesh.host_count, "host")
        self._serial = SeriesGraph(mesh, LATENCY_REPEAT_COUNT, 1, payload)
        self._stream = SeriesGraph(mesh, 1, CONCURRENT_EXCHANGE_COUNT, payload)
        graphs = [self._gather.graph, self._serial.graph, self._stream.graph]
        self.engine = Engine(graphs, pool, mesh, scope)

    def compute_host_medians(self, *values: float) -> list[float]:
        """Return the median over hosts of each value. All hosts get the same result."""
        rows = self._gather.gather_values(self.engine, np.array(values, np.float64).tobytes())
        return np.median([np.frombuffer(row) for row in rows], axis=0).tolist()

    def time_empty_exchange(self, is_ring: bool) -> float:
        def time_exchanges(count: int) -> float:
            durations = np.diff(self._serial.time_series(self.engine, Series(count, 0, is_ring)))
            return self.compute_host_medians(float(np.quantile(durations, LATENCY_QUANTILE)))[0]

        seconds = time_exchanges(MIN_LATENCY_REPEAT_COUNT)
        is_slow = seconds * LATENCY_REPEAT_COUNT > MAX_LATENCY_SERIES_SECONDS
        return seconds if is_slow else time_exchanges(LATENCY_REPEAT_COUNT)

    def time_stream(self, message_bytes: int, exchange_count: int) -> list[float]:
        """Return the time and the workers' socket time per all-to-all of an overlapping series."""
        start_seconds = self.engine.monitor.get_counters().socket_seconds
        times = self._stream.time_series(self.engine, Series(1, message_bytes), exchange_count)
        socket_seconds = self.engine.monitor.get_counters().socket_seconds - start_seconds
        durations = max(times) - min(times), socket_seconds
        return self.compute_host_medians(*(seconds / exchange_count for seconds in durations))

    def measure_link(self, peer_count: int, stream_seconds: float) -> LinkDescription:
        empty_seconds, ring_seconds = map(self.time_empty_exchange, (False, True))
        message_seconds = max(empty_seconds - ring_seconds, 0) / max(peer_count - 1, 1)
        message_bytes = max(EXCHANGE_BYTES // peer_count, MIN_MESSAGE_BYTES)
        # The first series opens TCP windows, maps pages and empties a traffic shaper's bucket.
        seconds, _ = self.time_stream(message_bytes, CONCURRENT_EXCHANGE_COUNT)
        exchange_count = max(math.ceil(stream_seconds / seconds), MIN_EXCHANGE_COUNT)
        seconds, cpu_seconds = self.time_stream(
            message_bytes, exchange_count if stream_seconds else 1
        )
        byte_count = message_bytes * peer_count
        latency_seconds = max(empty_seconds - message_seconds * peer_count, 0)
        return LinkDescription(
            # The cost of messages overlaps the transfer on a slow link, so it is not subtracted.
            bytes_per_second=byte_count / seconds,
            latency_seconds=latency_seconds,
            message_seconds=limit_message_seconds(message_seconds, byte_count / seconds),
            byte_cpu_seconds=cpu_seconds / (2 * byte_count),
        )


def measure_link(mesh: Mesh, pool: WorkerPool, stream_seconds: float) -> LinkDescription:
    """Measure the links, under full load for `stream_seconds`. All hosts get the same result.

    `mesh` is connected for the route "host" and is not used for training. `pool` is idle.
    """
    if mesh.host_count == 1:
        return LinkDescription()
    with Scope(pool.arena) as scope, contextlib.ExitStack() as stack:
        stack.callback(pool.fence_workers)
        benchmark = LinkBenchmark(mesh, pool, scope)
        stack.callback(benchmark.engine.close)
        link = benchmark.measure_link(mesh.host_count - 1, stream_seconds)
        benchmark.engine.stop_workers(STOP_TIMEOUT_SECONDS)
        return link
