"""Measurements of a host and of the links between hosts, for the cost model."""

import math
import os
import shutil
import time
from collections import deque
from concurrent.futures import Future
from pathlib import Path

import numpy as np
import psutil

from shardembed.errors import PeerError
from shardembed.planner.cluster import HostDescription, LinkDescription
from shardembed.system.linux import read_cpu_quota, read_memory_limit
from shardembed.transport.frames import Buffer
from shardembed.transport.mesh import Mesh, Received
from shardembed.transport.transfers import Allocator

LATENCY_REPEAT_COUNT = 16
# The bytes that each host sends in one all-to-all of the bandwidth measurement, at least per peer.
EXCHANGE_BYTES = 2**21
MIN_MESSAGE_BYTES = 2**15
# Like the rounds of a step, several are in flight, so that one late host leaves no link idle.
CONCURRENT_EXCHANGE_COUNT = 3
MAX_EXCHANGE_COUNT = 256
EXCHANGE_TIMEOUT_SECONDS = 120
MIN_MESSAGE_SECONDS = 10e-6
# Left to the kernel and other processes, which took 450 to 610 MiB on machines of 4 GiB.
SYSTEM_MEMORY_DIVISOR = 8
MAX_SYSTEM_BYTES = 2**31


def describe_host(
    worker_count: int,
    state_directory: Path,
    local_host_count: int = 1,
    memory_bytes: int | None = None,
) -> HostDescription:
    """Measure this host. `local_host_count` agents share the machine's memory and disk equally."""
    used_bytes = sum(path.stat().st_size for path in state_directory.glob("commits/*"))
    physical_bytes = psutil.virtual_memory().total
    system_bytes = min(physical_bytes // SYSTEM_MEMORY_DIVISOR, MAX_SYSTEM_BYTES)
    job_bytes = min(read_memory_limit(), physical_bytes - system_bytes)
    cores = os.sched_getaffinity(0)
    # Agents that their launcher has not pinned share its cores.
    shares_cores = local_host_count > 1 and cores == os.sched_getaffinity(os.getppid())
    core_count = len(cores) / (local_host_count if shares_cores else 1)
    return HostDescription(
        worker_count=worker_count,
        memory_bytes=memory_bytes or job_bytes // local_host_count,
        disk_bytes=shutil.disk_usage(state_directory).free // local_host_count + used_bytes,
        core_count=min(core_count, read_cpu_quota() / local_host_count),
    )


class LinkProbe:
    """Numbered all-to-alls on a mesh that nothing else uses."""

    def __init__(self, mesh: Mesh, allocator: Allocator, host_index: int, host_count: int) -> None:
        self.mesh = mesh
        self.allocator = allocator
        self.host_index = host_index
        self.host_count = host_count
        self.exchange_count = 0

    def start_exchange(self, payload: bytes, is_ring: bool = False) -> Future[Received]:
        """Send `payload` to all hosts, or only to the next."""
        payloads: list[list[Buffer] | None] = [None if is_ring else [payload]] * self.host_count
        payloads[(self.host_index + 1) % self.host_count] = [payload]
        sources = [(self.host_index - 1) % self.host_count] if is_ring else None
        self.exchange_count += 1
        count = self.exchange_count
        return self.mesh.exchange((0, 0, count), "host", payloads, count, sources)

    def finish_exchange(self, future: Future[Received], copies_result: bool = False) -> bytes:
        """Wait for an exchange and free its blocks. Return what arrived if `copies_result`."""
        try:
            received = future.result(EXCHANGE_TIMEOUT_SECONDS)
        except TimeoutError:
            raise PeerError(
                f"The link measurement got no answer from hosts {self.mesh.get_pending_peers()} "
                f"within {EXCHANGE_TIMEOUT_SECONDS} s."
            ) from None
        extents = zip(received.offsets.tolist(), received.lengths.tolist(), strict=True)
        memory = self.allocator.memory
        values = b"".join(memory[start : start + size] for start, size in extents if copies_result)
        for block in received.blocks:
            self.allocator.free(block)
        return values

    def compute_host_medians(self, *values: float) -> list[float]:
        """Return the median over hosts of each value. All hosts get the same result."""
        own_values = np.array(values, np.float64).tobytes()
        other_values = self.finish_exchange(self.start_exchange(own_values), copies_result=True)
        table = np.frombuffer(own_values + other_values).reshape(self.host_count, -1)
        return np.median(table, axis=0).tolist()

    def time_empty_exchange(self, is_ring: bool) -> float:
        durations = []
        for _ in range(LATENCY_REPEAT_COUNT):
            start_time = time.perf_counter()
            self.finish_exchange(self.start_exchange(b"", is_ring))
            durations.append(time.perf_counter() - start_time)
        return self.compute_host_medians(float(np.median(durations)))[0]

    def time_stream(self, payload: bytes, exchange_count: int) -> list[float]:
        """Return the time and this process's CPU time per all-to-all of an overlapping series."""
        start_time, start_cpu_seconds = time.perf_counter(), time.process_time()
        futures: deque[Future[Received]] = deque()
        for _ in range(exchange_count):
            if len(futures) == CONCURRENT_EXCHANGE_COUNT:
                self.finish_exchange(futures.popleft())
            futures.append(self.start_exchange(payload))
        for future in futures:
            self.finish_exchange(future)
        durations = time.perf_counter() - start_time, time.process_time() - start_cpu_seconds
        return self.compute_host_medians(*(seconds / exchange_count for seconds in durations))


def measure_link(
    mesh: Mesh, allocator: Allocator, host_index: int, host_count: int, stream_seconds: float
) -> LinkDescription:
    """Measure the links, under full load for `stream_seconds`. All hosts get the same result.

    `mesh` is connected for the route "host" and is not used for training.
    """
    if host_count == 1:
        return LinkDescription()
    probe, peer_count = LinkProbe(mesh, allocator, host_index, host_count), host_count - 1
    empty_seconds, ring_seconds = map(probe.time_empty_exchange, (False, True))
    message_seconds = max(empty_seconds - ring_seconds, 0) / max(peer_count - 1, 1)
    message_seconds = max(message_seconds, MIN_MESSAGE_SECONDS)
    payload = bytes(max(EXCHANGE_BYTES // peer_count, MIN_MESSAGE_BYTES))
    # The first series opens TCP windows, maps pages and empties a traffic shaper's bucket.
    seconds, _ = probe.time_stream(payload, CONCURRENT_EXCHANGE_COUNT)
    exchange_count = min(math.ceil(stream_seconds / seconds), MAX_EXCHANGE_COUNT)
    seconds, cpu_seconds = probe.time_stream(payload, max(exchange_count, 1))
    byte_count = len(payload) * peer_count
    return LinkDescription(
        # The cost of messages overlaps the transfer on a slow link, so it is not subtracted.
        bytes_per_second=byte_count / seconds,
        latency_seconds=max(empty_seconds - message_seconds * peer_count, 0),
        message_seconds=message_seconds,
        byte_cpu_seconds=cpu_seconds / (2 * byte_count),
    )
