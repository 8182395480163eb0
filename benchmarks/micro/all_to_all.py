"""Measure the messages of the engine beside an all-to-all on plain sockets.

On one machine, as root:
    python -m benchmarks.micro.all_to_all --test-hosts 4 --link-bandwidth 5gbit
On each of several machines, with the same SHARDEMBED_TOKEN:
    python -m benchmarks.micro.all_to_all --addresses host0:7000,host1:7000 --host-index 0

A step is --exchanges all-to-alls, of which --in-flight overlap, and ends when all are complete.
`plain` sends a step's bytes as one stream per peer, without frames or checksums. `streams` sends to
every peer for --stream-seconds without steps or barriers: its rates are the roofline of the links.
Host 0 prints one JSON line per method and size.
"""

import argparse
import contextlib
import dataclasses
import functools
import itertools
import json
import os
import secrets
import select
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator

import numpy as np
import psutil

from shardembed.engine.engine import Engine
from shardembed.engine.gather import GatherGraph
from shardembed.engine.graph import Graph, Messages, Node
from shardembed.engine.kernels.messages import NO_MESSAGE
from shardembed.engine.task import Ranges, Task
from shardembed.errors import PeerError
from shardembed.launcher.namespaces import create_test_hosts
from shardembed.planner.cluster import parse_bandwidth, parse_byte_count
from shardembed.system.arena import Arena, Scope
from shardembed.transport.connector import Connector
from shardembed.transport.mesh import Mesh
from shardembed.transport.server import Server
from shardembed.transport.tuning import MeshTuning, tune_connection
from tests.support.engines import ForkedPool

TIMEOUT_SECONDS = 180
WARMUP_STEP_COUNT = 3
TEST_HOST_PORT = 7000
QUEUE_NAME = "steps"
STREAM_WARMUP_SECONDS = 1.0
STREAM_BUFFER_BYTES = 2**18

# Returns one row per host with the values that it has passed.
GatherRows = Callable[..., np.ndarray]


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index = arguments.host_index
        self.addresses = arguments.addresses.split(",")
        self.peers = [*range(self.index + 1, len(self.addresses)), *range(self.index)]
        self.arena = Arena()
        # The workers are forked before any socket exists.
        self.pool = ForkedPool(self.arena, arguments.workers)
        self.control_pool = ForkedPool(self.arena, 1)
        token = os.environ.get("SHARDEMBED_TOKEN")
        self.server = Server(self.addresses[self.index], "all-to-all", token)

    @contextlib.contextmanager
    def start_engine(
        self, generation: str, route: str, graph: Graph, pool: ForkedPool
    ) -> Iterator[Engine]:
        tuning = MeshTuning(**json.loads(self.arguments.tuning))
        settings = ({route}, tuning, pool.worker_count)
        mesh = Mesh(self.server, generation, self.index, self.addresses, *settings)
        with contextlib.closing(mesh):
            mesh.connect(TIMEOUT_SECONDS)
            scope = Scope(self.arena)
            with contextlib.closing(Engine([graph], pool, mesh, scope)) as engine:
                yield engine
                engine.stop_workers(TIMEOUT_SECONDS)
            scope.free()

    def read_cpu_seconds(self) -> float:
        workers = map(psutil.Process, self.pool.get_worker_pids())
        return time.process_time() + sum(sum(worker.cpu_times()[:2]) for worker in workers)

    def allocate_buffers(self, byte_count: int) -> list[np.ndarray]:
        return [
            self.arena.get_array(self.arena.allocate(byte_count), np.uint8, byte_count)
            for _ in self.addresses
        ]


def connect_peers(host: Host, generation: str) -> dict[int, socket.socket]:
    connector = Connector(host.server, generation, host.index, host.addresses, host.peers, 1)
    with contextlib.closing(connector):
        sockets = {peer: each for peer, (each,) in connector.connect(TIMEOUT_SECONDS).items()}
    for connection in sockets.values():
        connection.setblocking(False)
    return sockets


def run_streams(sockets: list[socket.socket], seconds: float) -> tuple[float, float]:
    """Keep all `sockets` busy in both directions. Return the bytes per second out and in."""
    connections = {connection.fileno(): connection for connection in sockets}
    buffer, sent_bytes, received_bytes = bytearray(STREAM_BUFFER_BYTES), 0, 0
    with select.epoll() as poller:
        for connection in sockets:
            poller.register(connection, select.EPOLLIN | select.EPOLLOUT)
        start_time = time.perf_counter()
        while (elapsed_seconds := time.perf_counter() - start_time) < seconds:
            for descriptor, events in poller.poll(seconds - elapsed_seconds):
                if events & select.EPOLLOUT:
                    sent_bytes += connections[descriptor].send(buffer)
                if events & ~select.EPOLLOUT:
                    received_bytes += connections[descriptor].recv_into(buffer)
    return sent_bytes / elapsed_seconds, received_bytes / elapsed_seconds


def measure_streams(host: Host, gather_rows: GatherRows) -> dict[str, object]:
    tuning = MeshTuning(**json.loads(host.arguments.tuning))
    with contextlib.ExitStack() as stack:
        sockets = list(map(stack.enter_context, connect_peers(host, "streams").values()))
        for connection in sockets:
            tune_connection(connection, tuning)
        gather_rows(0)
        run_streams(sockets, STREAM_WARMUP_SECONDS)  # Fills the socket buffers.
        own_rates = run_streams(sockets, host.arguments.stream_seconds)
        run_streams(sockets, STREAM_WARMUP_SECONDS)  # Other hosts may still be measuring.
        rates = gather_rows(*own_rates) / 1e6
    result: dict[str, object] = {"method": "streams"}
    for direction, values in zip(("sent", "received"), rates.T, strict=True):
        for name, statistic in (("min", np.min), ("p50", np.median), ("max", np.max)):
            result[f"{direction}_mb_per_second_{name}"] = round(statistic(values), 1)
    return result


class PlainMethod:
    def __init__(self, host: Host, generation: str, pair_bytes: int) -> None:
        self._sockets = connect_peers(host, generation)
        self._host = host
        self._outputs = host.allocate_buffers(pair_bytes * host.arguments.exchanges)
        self._inputs = host.allocate_buffers(pair_bytes * host.arguments.exchanges)

    def run_step(self, step: int) -> None:
        pending = {}
        with select.epoll() as poller:
            for peer in self._host.peers:
                connection = self._sockets[peer]
                views = [self._outputs[peer].data, self._inputs[peer].data]
                pending[connection.fileno()] = (connection, views)
                poller.register(connection, select.EPOLLIN | select.EPOLLOUT)
            while pending:
                if not (ready := poller.poll(TIMEOUT_SECONDS)):
                    raise TimeoutError(f"step {step} made no progress in {TIMEOUT_SECONDS} s")
                for descriptor, events in ready:
                    if mask := self._move_bytes(*pending[descriptor], events):
                        poller.modify(descriptor, mask)
                    else:
                        poller.unregister(descriptor)
                        del pending[descriptor]

    @staticmethod
    def _move_bytes(connection: socket.socket, views: list[memoryview], events: int) -> int:
        if events & select.EPOLLOUT:
            views[0] = views[0][connection.send(views[0]) :]
        if events & ~select.EPOLLOUT:
            if not (byte_count := connection.recv_into(views[1])):
                raise ConnectionResetError("a peer closed its connection")
            views[1] = views[1][byte_count:]
        return select.EPOLLOUT * bool(views[0]) | select.EPOLLIN * bool(views[1])

    def close(self) -> None:
        for connection in self._sockets.values():
            connection.close()


class AllToAllGraph(Graph):
    """One iteration is one step. Workers copy, checksum, send and receive the messages."""

    def __init__(self, host: Host, pair_bytes: int, route: str) -> None:
        super().__init__(open_iteration_count=1)
        offsets = np.array(list(map(host.arena.get_offset, host.allocate_buffers(pair_bytes))))
        self._ranges = Ranges(offsets, np.full(len(offsets), pair_bytes))
        self._ranges.lengths[host.index] = NO_MESSAGE
        started = self.add_node("start_step", action=QUEUE_NAME)
        previous = [started] * host.arguments.in_flight
        for index in range(host.arguments.exchanges):
            sent = self.add_node("send", [previous[index]], self._send_ranges, priority=index)
            messages = Messages(len(host.peers), route, index)
            previous.append(self.add_node("receive", [sent], messages=messages))
            sent.action = functools.partial(self._send_ranges, previous[-1])
        self.add_node("end_step", previous[host.arguments.in_flight :], QUEUE_NAME)

    def _send_ranges(self, receiver: Node, task: Task) -> None:
        task.send_messages(receiver, self._ranges)


class EngineMethod:
    def __init__(self, host: Host, generation: str, pair_bytes: int, route: str) -> None:
        graph, stack = AllToAllGraph(host, pair_bytes, route), contextlib.ExitStack()
        self.engine = stack.enter_context(host.start_engine(generation, route, graph, host.pool))
        self.close = stack.close

    def run_step(self, step: int) -> None:
        for _ in ("start_step", "end_step"):
            self.engine.finish_request(self.engine.take_request(QUEUE_NAME))


def measure_method(
    host: Host, name: str, pair_bytes: int, gather_rows: GatherRows
) -> dict[str, object]:
    arguments = host.arguments
    gather_rows(0)
    start_time = time.perf_counter()
    options = (host, f"{name}-{pair_bytes}", pair_bytes)
    method = PlainMethod(*options) if name == "plain" else EngineMethod(*options, name)
    setup_seconds = time.perf_counter() - start_time
    gather_rows(0)
    for step in range(WARMUP_STEP_COUNT):
        method.run_step(step)
    start_cpu_seconds, times = host.read_cpu_seconds(), [time.perf_counter()]
    for step in range(arguments.steps):
        method.run_step(WARMUP_STEP_COUNT + step)
        times.append(time.perf_counter())
    durations = np.diff(times)
    figures = {
        "setup_ms": setup_seconds,
        "step_ms_mean": durations.mean(),
        "step_ms_p50": np.median(durations),
        "step_ms_max": durations.max(),
        "cpu_ms_per_step": (host.read_cpu_seconds() - start_cpu_seconds) / arguments.steps,
    }
    slowest = 1000 * gather_rows(*figures.values()).max(axis=0)
    if isinstance(method, EngineMethod):
        method.engine.stop_workers(TIMEOUT_SECONDS)
        gather_rows(0)  # A connection that closes while a peer's workers run fails its engine.
    method.close()
    rate = pair_bytes * arguments.exchanges * len(host.peers) / (slowest[1] / 1000)
    result = {"method": name, "pair_bytes": pair_bytes, "mb_per_second": round(rate / 1e6, 1)}
    if arguments.link_bandwidth:
        result["link_utilization"] = round(rate / arguments.link_bandwidth, 3)
    return result | dict(zip(figures, slowest.round(1), strict=True))


def run_host(arguments: argparse.Namespace) -> None:
    host = Host(arguments)
    gather = GatherGraph(len(host.addresses), "grid")
    with (
        contextlib.closing(host.pool),
        contextlib.closing(host.control_pool),
        host.start_engine("control", "grid", gather.graph, host.control_pool) as engine,
    ):

        def gather_rows(*values: float) -> np.ndarray:
            rows = gather.gather_values(engine, np.array(values, np.float64).tobytes())
            return np.array([np.frombuffer(row) for row in rows])

        def print_result(result: dict[str, object]) -> None:
            if host.index == 0:
                print(json.dumps(result), flush=True)

        if "streams" in arguments.methods:
            print_result(measure_streams(host, gather_rows))
        for pair_bytes, name in itertools.product(arguments.pair_bytes, arguments.methods):
            if name != "streams":
                print_result(measure_method(host, name, pair_bytes, gather_rows))
        with contextlib.suppress(PeerError):  # The first host past this barrier disconnects.
            gather_rows(0)


def launch_test_hosts(arguments: argparse.Namespace) -> None:
    """Give each host --workers of this process's cores, and share cores if there are too few."""
    cores = sorted(os.sched_getaffinity(0))
    bandwidth = arguments.link_bandwidth and 8 * arguments.link_bandwidth
    environment = os.environ | {"SHARDEMBED_TOKEN": secrets.token_hex()}
    with (
        create_test_hosts(arguments.test_hosts, bandwidth) as hosts,
        contextlib.ExitStack() as stack,
    ):
        addresses = ",".join(f"{host.address}:{TEST_HOST_PORT}" for host in hosts)
        processes = []
        for index, host in enumerate(hosts):
            positions = range(index * arguments.workers, (index + 1) * arguments.workers)
            core_list = ",".join(str(cores[position % len(cores)]) for position in positions)
            command = [*host.command_prefix, "taskset", "-c", core_list, sys.executable]
            command += ["-m", __spec__.name, *sys.argv[1:]]
            command += ["--addresses", addresses, "--host-index", str(index)]
            processes.append(stack.enter_context(subprocess.Popen(command, env=environment)))
            stack.callback(processes[-1].kill)
        sys.exit(any(process.wait() for process in processes))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("--addresses", help="HOST:PORT of every host, separated by commas")
    add_option("--host-index", type=int, default=0, help="this host's index in --addresses")
    add_option("--test-hosts", type=int, default=4, help="host count without --addresses")
    add_option("--link-bandwidth", type=parse_bandwidth, help="such as 5gbit; default: no limit")
    methods = ["streams", "plain", "host", "grid", "direct"]
    add_option("--methods", nargs="+", choices=methods, default=methods[:3])
    add_option("--pair-bytes", nargs="+", type=parse_byte_count, default=[1_555_000])
    add_option("--exchanges", type=int, default=15, help="exchanges per step")
    add_option("--in-flight", type=int, default=3, help="overlapping exchanges")
    add_option("--steps", type=int, default=20)
    add_option("--stream-seconds", type=float, default=5.0, help="duration of `streams`")
    add_option("--workers", type=int, default=4, help="workers per host")
    fields = ", ".join(field.name for field in dataclasses.fields(MeshTuning))
    add_option("--tuning", default="{}", help=f"JSON object with any of: {fields}")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.addresses:
        run_host(arguments)
    else:
        launch_test_hosts(arguments)


if __name__ == "__main__":
    main()
