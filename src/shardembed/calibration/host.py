"""The memory, disk space and cores of this host, for the cost model."""

import os
import shutil
from pathlib import Path

import psutil

from shardembed.planner.cluster import HostDescription
from shardembed.storage.commit_sizes import SNAPSHOT_DIRECTORY_NAME
from shardembed.system.linux import read_cpu_quota, read_memory_limit

# Left to the kernel and other processes, which took 450 to 610 MiB on machines of 4 GiB.
SYSTEM_MEMORY_DIVISOR = 8
MAX_SYSTEM_BYTES = 2**31
SNAPSHOT_PATTERN = f"{SNAPSHOT_DIRECTORY_NAME}/*"


def read_job_memory() -> int:
    """Return the bytes that the agents of this machine may use."""
    physical_bytes = psutil.virtual_memory().total
    system_bytes = min(physical_bytes // SYSTEM_MEMORY_DIVISOR, MAX_SYSTEM_BYTES)
    return min(read_memory_limit(), physical_bytes - system_bytes)


def describe_host(
    worker_count: int,
    state_directory: Path,
    local_host_count: int = 1,
    memory_bytes: int | None = None,
) -> HostDescription:
    """Measure this host. `local_host_count` agents share the machine's memory and disk equally."""
    # A commit deletes the local snapshots if it needs their space.
    paths = (*state_directory.glob("commits/*"), *state_directory.glob(SNAPSHOT_PATTERN))
    used_bytes = sum(path.stat().st_size for path in paths)
    cores = os.sched_getaffinity(0)
    # Agents that their launcher has not pinned share its cores.
    shares_cores = local_host_count > 1 and cores == os.sched_getaffinity(os.getppid())
    core_count = len(cores) / (local_host_count if shares_cores else 1)
    return HostDescription(
        worker_count=worker_count,
        memory_bytes=memory_bytes or read_job_memory() // local_host_count,
        disk_bytes=shutil.disk_usage(state_directory).free // local_host_count + used_bytes,
        core_count=min(core_count, read_cpu_quota() / local_host_count),
    )
