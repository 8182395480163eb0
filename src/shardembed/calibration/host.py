"""The memory, disk space and cores of this host, for the cost model."""

import contextlib
import os
import shutil
from pathlib import Path

import psutil

from shardembed.planner.cluster import HostDescription
from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME, SNAPSHOT_DIRECTORY_NAME
from shardembed.system.linux import read_cpu_quota, read_memory_limit

# Left to the kernel and other processes, which took 450 to 610 MiB on machines of 4 GiB.
SYSTEM_MEMORY_DIVISOR = 8
MAX_SYSTEM_BYTES = 2**31


def read_job_memory() -> int:
    """Return the bytes that the agents of this machine may use."""
    physical_bytes = psutil.virtual_memory().total
    system_bytes = min(physical_bytes // SYSTEM_MEMORY_DIVISOR, MAX_SYSTEM_BYTES)
    return min(read_memory_limit(), physical_bytes - system_bytes)


def count_stored_bytes(state_directory: Path) -> int:
    """Return the size of the commit files and of the local snapshots, which commits may delete."""
    sizes = {}  # By inode, since a snapshot can be a hard link to a commit file.
    for name in (COMMIT_DIRECTORY_NAME, SNAPSHOT_DIRECTORY_NAME):
        for path in state_directory.glob(f"{name}/*"):
            # A starting agent already receives and deletes files.
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                sizes[status.st_ino] = status.st_size
    return sum(sizes.values())


def describe_host(
    worker_count: int, state_directory: Path, local_host_count: int = 1
) -> HostDescription:
    """Measure this host. `local_host_count` agents share the machine's memory and disk equally."""
    used_bytes = count_stored_bytes(state_directory)
    cores = os.sched_getaffinity(0)
    # Agents that their launcher has not pinned share its cores.
    shares_cores = local_host_count > 1 and cores == os.sched_getaffinity(os.getppid())
    core_count = len(cores) / (local_host_count if shares_cores else 1)
    return HostDescription(
        worker_count=worker_count,
        memory_bytes=read_job_memory() // local_host_count,
        disk_bytes=shutil.disk_usage(state_directory).free // local_host_count + used_bytes,
        core_count=min(core_count, read_cpu_quota() / local_host_count),
    )
