"""Measurements of a host and of the links between hosts, for the cost model."""

import shutil
import time
from pathlib import Path

import numpy as np
import psutil

from shardembed.errors import PeerError
from shardembed.planner.cluster import HostDescription, LinkDescription
from shardembed.transport.frames import Buffer
from shardembed.transport.mesh import Mesh
from shardembed.transport.transfers import Allocator

# The time per row of `measure_row_seconds` on the core for which KernelConstants are stated.
REFERENCE_ROW_SECONDS = 70e-9
# The probe is short and stays in the cache, so that other work on the host barely affects it.
PROBE_ROW_COUNT = 2**9
PROBE_REPEAT_COUNT = 400
LATENCY_REPEAT_COUNT = 8
# The bytes that each host sends in one all-to-all, until that takes MIN_TRANSFER_SECONDS.
TRANSFER_BYTE_COUNTS = (2**18, 2**20, 2**22, 2**24)
MIN_TRANSFER_SECONDS = 0.02
TRANSFER_REPEAT_COUNT = 3
EXCHANGE_TIMEOUT_SECONDS = 120
MIN_MESSAGE_SECONDS = 10e-6
# Left to the kernel and other processes, which took 450 to 610 MiB on machines of 4 GiB.
SYSTEM_MEMORY_DIVISOR = 8
MAX_SYSTEM_BYTES = 2**31


def measure_row_seconds() -> float:
    """Return the time of gathering and adding one row of 128 floats."""
    table = np.ones((PROBE_ROW_COUNT, 128), np.float32)
    rows = np.random.default_rng(0).permutation(PROBE_ROW_COUNT).reshape(-1, 128)
    sums = np.zeros((rows.shape[1], 128))
    durations = []
    for _ in range(PROBE_REPEAT_COUNT):
        start = time.perf_counter()
        for chunk in rows:
            sums += table[chunk]
        durations.append(time.perf_counter() - start)
    return min(durations) / PROBE_ROW_COUNT


def read_memory_limit(
    membership_path: Path = Path("/proc/self/cgroup"), cgroup_root: Path = Path("/sys/fs/cgroup")
) -> int:
    """Return the physical memory, or the lowest limit of this process's cgroups if that is less."""
    limits = [psutil.virtual_memory().total]
    for line in membership_path.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        name = {"": "memory.max", "memory": "memory.limit_in_bytes"}.get(controllers)
        group = Path(path.lstrip("/"))
        for directory in (group, *group.parents) if name else ():
            limit_path = cgroup_root / controllers / directory / str(name)
            if limit_path.exists() and (text := limit_path.read_text().strip()).isdigit():
                limits.append(int(text))
    return min(limits)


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
    return HostDescription(
        worker_count=worker_count,
        memory_bytes=memory_bytes or job_bytes // local_host_count,
        disk_bytes=shutil.disk_usage(state_directory).free // local_host_count + used_bytes,
        cpu_speed=REFERENCE_ROW_SECONDS / measure_row_seconds(),
    )


class LinkProbe:
    """Numbered all-to-alls on a mesh that nothing else uses."""

    def __init__(self, mesh: Mesh, allocator: Allocator, host_index: int, host_count: int) -> None:
        self.mesh = mesh
        self.allocator = allocator
        self.host_index = host_index
        self.host_count = host_count
        self.exchange_count = 0

    def exchange_payload(
        self, payload: bytes, is_ring: bool = False, copies_result: bool = False
    ) -> bytes:
        """Send `payload` to all hosts or the next. Return what arrives if `copies_result`."""
        payloads: list[list[Buffer] | None] = [None if is_ring else [payload]] * self.host_count
        payloads[(self.host_index + 1) % self.host_count] = [payload]
        sources = [(self.host_index - 1) % self.host_count] if is_ring else None
        self.exchange_count += 1
        future = self.mesh.exchange((0, 0, self.exchange_count), "host", payloads, 0, sources)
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

    def time_exchange(self, payload: bytes, repeat_count: int, is_ring: bool = False) -> float:
        """Return the median over hosts of the fastest repetition. All hosts get the same value."""
        durations = []
        # The first exchange opens TCP windows, maps pages and empties a traffic shaper's bucket.
        for _ in range(1 + repeat_count):
            start = time.perf_counter()
            self.exchange_payload(payload, is_ring)
            durations.append(time.perf_counter() - start)
        own_values = np.array(durations[1:]).tobytes()
        values = np.frombuffer(own_values + self.exchange_payload(own_values, copies_result=True))
        # Other work on the hosts can only add time.
        return float(np.median(values.reshape(self.host_count, -1), axis=0).min())


def measure_link(
    mesh: Mesh, allocator: Allocator, host_index: int, host_count: int
) -> LinkDescription:
    """Measure the links in about 0.3 s. All hosts call this, and all get the same result.

    `mesh` is connected for the route "host" and is not used for training.
    """
    if host_count == 1:
        return LinkDescription()
    probe, peer_count = LinkProbe(mesh, allocator, host_index, host_count), host_count - 1
    empty_seconds = probe.time_exchange(b"", LATENCY_REPEAT_COUNT)
    ring_seconds = probe.time_exchange(b"", LATENCY_REPEAT_COUNT, is_ring=True)
    message_seconds = max(empty_seconds - ring_seconds, 0) / max(peer_count - 1, 1)
    message_seconds = max(message_seconds, MIN_MESSAGE_SECONDS)
    for byte_count in TRANSFER_BYTE_COUNTS:
        payload = bytes(byte_count // peer_count)
        seconds = probe.time_exchange(payload, TRANSFER_REPEAT_COUNT)
        if seconds > MIN_TRANSFER_SECONDS + 3 * empty_seconds:
            break
    return LinkDescription(
        # The cost of messages overlaps the transfer on a slow link, so it is not subtracted.
        bytes_per_second=len(payload) * peer_count / seconds,
        latency_seconds=max(empty_seconds - message_seconds * peer_count, 0),
        message_seconds=message_seconds,
    )
