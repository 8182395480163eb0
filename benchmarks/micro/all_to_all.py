"""Measure the mesh beside an all-to-all on plain sockets.

On one machine, as root:
    python -m benchmarks.micro.all_to_all --test-hosts 4 --link-bandwidth 5gbit --busy-processes 4
On each of several machines, with the same SHARDEMBED_TOKEN:
    python -m benchmarks.micro.all_to_all --addresses host0:7000,host1:7000 --host-index 0

A step is --exchanges all-to-alls, of which --in-flight overlap, and ends when all are complete.
`plain` sends a step's bytes as one stream per peer, without frames or checksums. Host 0 prints one
JSON line per method and size.
"""

import argparse
import collections
import contextlib
import dataclasses
import json
import os
import secrets
import select
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import Future

import numpy as np

from shardembed.launcher.namespaces import create_test_hosts
from shardembed.planner.cluster import parse_bandwidth, parse_byte_count
from shardembed.system.arena import Arena
from shardembed.transport.connector import Connector
from shardembed.transport.mesh import Mesh, Received
from shardembed.transport.server import Server
from shardembed.transport.tuning import MeshTuning

TIMEOUT_SECONDS = 180
WARMUP_STEP_COUNT = 3
TEST_HOST_PORT = 7000
BUSY_SCRIPT = """
import os
os.nice(19)
parent = os.getppid()
while os.getppid() == parent:
    sum(range(10**5))
"""


class Host:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.index = arguments.host_index
        self.addresses = arguments.addresses.split(",")
        self.peers = [*range(self.index + 1, len(self.addresses)), *range(self.index)]
        token = os.environ.get("SHARDEMBED_TOKEN")
        self.server = Server(self.addresses[self.index], "all-to-all", token)
        self.arena = Arena()

    def connect_mesh(self, generation: str, route: str) -> Mesh:
        tuning = MeshTuning(**json.loads(self.arguments.tuning))
        identity = (self.server, generation, self.index, self.addresses)
        mesh = Mesh(*identity, {route}, self.arguments.workers, self.arena, tuning)
        mesh.connect(TIMEOUT_SECONDS)
        return mesh

    def allocate_buffers(self, byte_count: int) -> list[np.ndarray]:
        return [
            self.arena.get_array(self.arena.allocate(byte_count), np.uint8, byte_count)
            for _ in self.addresses
        ]

    def read_rows(self, received: Received) -> list[np.ndarray]:
        """Return each peer's payload as float64 values."""
        rows = [
            self.arena.get_array(offset, np.float64, length // 8).copy()
            for offset, length in zip(received.offsets, received.lengths, strict=True)
            if length
        ]
        self.free_blocks(received)
        return rows

    def free_blocks(self, received: Received) -> None:
        for block in received.blocks:
            self.arena.free(block)


class PlainMethod:
    def __init__(self, host: Host, generation: str, pair_bytes: int) -> None:
        connector = Connector(host.server, generation, host.index, host.addresses, host.peers)
        with contextlib.closing(connector):
            self._sockets = connector.connect(TIMEOUT_SECONDS)
        for connection in self._sockets.values():
            connection.setblocking(False)
        self._host = host
        self._byte_count = pair_bytes * host.arguments.exchanges
        self.urgent_latencies: list[float] = []

    def allocate_buffers(self) -> None:
        self._outputs = self._host.allocate_buffers(self._byte_count)
        self._inputs = self._host.allocate_buffers(self._byte_count)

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


class MeshMethod:
    def __init__(self, host: Host, generation: str, pair_bytes: int, route: str) -> None:
        self._mesh = host.connect_mesh(generation, route)
        self._host = host
        self._route = route
        self._pair_bytes = pair_bytes
        self.urgent_latencies: list[float] = []
        self.close = self._mesh.close

    def allocate_buffers(self) -> None:
        self._payloads = [
            [[buffer] for buffer in self._host.allocate_buffers(self._pair_bytes)]
            for _ in range(self._host.arguments.exchanges)
        ]

    def run_step(self, step: int) -> None:
        futures: collections.deque[Future[Received]] = collections.deque()
        urgent_futures = []
        for index, payloads in enumerate(self._payloads):
            if len(futures) == self._host.arguments.in_flight:
                self._host.free_blocks(futures.popleft().result(TIMEOUT_SECONDS))
                if self._host.arguments.urgent:
                    urgent_futures.append(self._send_urgent_message((step, 1, index)))
            futures.append(self._mesh.exchange((step, 0, index), self._route, payloads, 1 + index))
        for future in futures:
            self._host.free_blocks(future.result(TIMEOUT_SECONDS))
        for future in urgent_futures:
            future.result(TIMEOUT_SECONDS)

    def _send_urgent_message(self, tag: tuple[int, int, int]) -> Future[Received]:
        send_time = np.array([time.time()])

        def record_latency(future: Future[Received]) -> None:
            last_send_time = np.max([send_time, *self._host.read_rows(future.result())])
            self.urgent_latencies.append(time.time() - last_send_time)

        future = self._mesh.exchange(tag, self._route, [[send_time]] * self._mesh.host_count, 0)
        future.add_done_callback(record_latency)
        return future


@contextlib.contextmanager
def run_busy_load(process_count: int, gil_fraction: float) -> Iterator[None]:
    """Occupy cores as workers do, and the GIL as the step driver does, in bursts of 0.2 ms."""
    stop_event = threading.Event()

    def hold_gil() -> None:
        while not stop_event.wait(0.0002 * (1 / gil_fraction - 1)):
            stop_time = time.perf_counter() + 0.0002
            while time.perf_counter() < stop_time:
                pass

    with contextlib.ExitStack() as stack:
        for _ in range(process_count):
            process = stack.enter_context(subprocess.Popen([sys.executable, "-c", BUSY_SCRIPT]))
            stack.callback(process.kill)
        if gil_fraction:
            threading.Thread(target=hold_gil).start()
            stack.callback(stop_event.set)
        yield


def run_host(arguments: argparse.Namespace) -> None:
    host = Host(arguments)
    control_mesh = host.connect_mesh("control", "grid")
    control_tags = ((index, 0, 0) for index in range(2**32))

    def gather_rows(*values: float) -> np.ndarray:
        row = np.array(values, np.float64)
        future = control_mesh.exchange(next(control_tags), "grid", [[row]] * len(host.addresses), 0)
        return np.array([row, *host.read_rows(future.result(TIMEOUT_SECONDS))])

    cases = [(size, name) for size in arguments.pair_bytes for name in arguments.methods]
    for case_index, (pair_bytes, name) in enumerate(cases):
        gather_rows(0)
        start_time = time.perf_counter()
        options = (host, f"case-{case_index}", pair_bytes)
        method = PlainMethod(*options) if name == "plain" else MeshMethod(*options, name)
        connect_seconds = time.perf_counter() - start_time
        method.allocate_buffers()
        gather_rows(0)
        for step in range(WARMUP_STEP_COUNT):
            method.run_step(step)
        method.urgent_latencies.clear()
        start_cpu_seconds, times = time.process_time(), [time.perf_counter()]
        for step in range(arguments.steps):
            method.run_step(WARMUP_STEP_COUNT + step)
            times.append(time.perf_counter())
        cpu_seconds = (time.process_time() - start_cpu_seconds) / arguments.steps
        durations = np.diff(times)
        figures = {
            "connect_ms": connect_seconds,
            "step_ms_mean": durations.mean(),
            "step_ms_p50": np.median(durations),
            "step_ms_max": durations.max(),
            "cpu_ms_per_step": cpu_seconds,
        }
        if latencies := method.urgent_latencies:
            figures |= {f"urgent_ms_p{q}": np.percentile(latencies, q) for q in (50, 99)}
        slowest = 1000 * gather_rows(*figures.values()).max(axis=0)
        method.close()
        rate = pair_bytes * arguments.exchanges * len(host.peers) / (slowest[1] / 1000)
        result = {"method": name, "pair_bytes": pair_bytes, "mb_per_second": round(rate / 1e6, 1)}
        if arguments.link_bandwidth:
            result["link_utilization"] = round(rate / arguments.link_bandwidth, 3)
        if host.index == 0:
            print(
                json.dumps(result | dict(zip(figures, slowest.round(1), strict=True))), flush=True
            )
    control_mesh.close()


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
            command = [*host.command_prefix, "taskset", "-c", core_list, sys.executable, *sys.argv]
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
    methods = ["plain", "host", "grid", "direct"]
    add_option("--methods", nargs="+", choices=methods, default=methods[:2])
    add_option("--pair-bytes", nargs="+", type=parse_byte_count, default=[1_555_000])
    add_option("--exchanges", type=int, default=15, help="exchanges per step")
    add_option("--in-flight", type=int, default=3, help="overlapping exchanges")
    add_option("--steps", type=int, default=20)
    add_option("--workers", type=int, default=4, help="workers per host")
    add_option("--busy-processes", type=int, default=0, help="processes that occupy a core each")
    add_option("--busy-gil", type=float, default=0, help="fraction of time that the GIL is held")
    add_option("--urgent", action="store_true", help="time small messages; needs equal clocks")
    fields = ", ".join(field.name for field in dataclasses.fields(MeshTuning))
    add_option("--tuning", default="{}", help=f"JSON object with any of: {fields}")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if arguments.addresses:
        with run_busy_load(arguments.busy_processes, arguments.busy_gil):
            run_host(arguments)
    else:
        launch_test_hosts(arguments)


if __name__ == "__main__":
    main()
