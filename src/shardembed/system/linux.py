"""Linux system calls and cgroup limits.

CPython omits `os.memfd_create`, `os.pidfd_open` and `signal.pidfd_send_signal` when it is built
against old headers, as by conda-forge, so these calls go to the C library of the running system.
"""

import contextlib
import ctypes
import functools
import math
import os
import resource
import signal
from collections.abc import Iterator
from pathlib import Path

import psutil

MFD_CLOEXEC = 1
PR_SET_PDEATHSIG = 1
# The same on x86-64 and AArch64. glibc has no wrappers for them before version 2.36.
SYS_PIDFD_SEND_SIGNAL = 424
SYS_PIDFD_OPEN = 434
MEMBERSHIP_PATH = Path("/proc/self/cgroup")
CGROUP_ROOT = Path("/sys/fs/cgroup")

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.argtypes = [ctypes.c_long] * 5
# The mmap module cannot choose an address, and holds the GIL during madvise.
libc.mmap.restype = ctypes.c_long
libc.mmap.argtypes = [ctypes.c_long] * 6
libc.madvise.argtypes = [ctypes.c_long] * 3


def check_result(result: int, call_name: str) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{call_name}: {os.strerror(error_number)}")
    return result


def trim_heap() -> None:
    """Return the free pages of `malloc` to the kernel."""
    if malloc_trim := getattr(libc, "malloc_trim", None):  # Only glibc has it.
        malloc_trim(0)


def create_memfd(name: str) -> int:
    return check_result(libc.memfd_create(name.encode(), MFD_CLOEXEC), "memfd_create")


def open_pidfd(pid: int) -> int:
    return check_result(libc.syscall(SYS_PIDFD_OPEN, pid, 0, 0, 0), "pidfd_open")


def send_pidfd_signal(descriptor: int, signal_number: int) -> None:
    result = libc.syscall(SYS_PIDFD_SEND_SIGNAL, descriptor, signal_number, 0, 0)
    check_result(result, "pidfd_send_signal")


def exit_with_parent(parent_pid: int) -> None:
    """Make the kernel kill this process when the thread of `parent_pid` that started it exits."""
    libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_pid:
        os._exit(0)


def raise_open_file_limit() -> int:
    """Return the new limit. The usual 1,024 is below the connection count of a large cluster."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    return hard_limit


def iterate_cgroup_directories(
    controller: str, membership_path: Path, cgroup_root: Path
) -> Iterator[tuple[Path, bool]]:
    """Yield each cgroup at or above this process, and whether it has version 1."""
    for line in membership_path.read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            group = Path(path.lstrip("/"))
            for directory in (group, *group.parents):
                yield cgroup_root / controllers / directory, bool(controllers)


def read_cgroup_limits(
    controller: str, v1_names: list[str], v2_name: str, membership_path: Path, cgroup_root: Path
) -> Iterator[list[int]]:
    """Yield the numbers in the named files of each limited cgroup at or above this process."""
    for directory, is_v1 in iterate_cgroup_directories(controller, membership_path, cgroup_root):
        paths = [directory / name for name in (v1_names if is_v1 else [v2_name])]
        if all(os.access(path, os.R_OK) for path in paths):
            words = [word for path in paths for word in path.read_text().split()]
            if all(map(str.isdigit, words)):
                yield list(map(int, words))


def iterate_cgroup_memory() -> Iterator[tuple[int, int]]:
    """Yield each memory limit, and its cgroup's use without the reclaimable page cache."""
    for directory, is_v1 in iterate_cgroup_directories("memory", MEMBERSHIP_PATH, CGROUP_ROOT):
        keys = ("total_rss", "total_shmem") if is_v1 else ("anon", "shmem")
        for name in ("memory.limit_in_bytes",) if is_v1 else ("memory.max", "memory.high"):
            with contextlib.suppress(OSError, ValueError):  # No limit: absent, or "max".
                limit = int((directory / name).read_text())
                if 0 < limit < get_physical_bytes():
                    lines = (directory / "memory.stat").read_text().splitlines()
                    statistics = dict(map(str.split, lines))
                    yield limit, sum(int(statistics.get(key, 0)) for key in keys)


def read_cgroup_memory_fraction() -> float:
    return max((used / limit for limit, used in iterate_cgroup_memory()), default=0.0)


def read_available_memory() -> int:
    """Return the bytes that this process can allocate now, on the machine and in its cgroups."""
    free_bytes = [limit - used for limit, used in iterate_cgroup_memory()]
    return min([int(psutil.virtual_memory().available), *free_bytes])


def get_physical_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def read_memory_limit(
    membership_path: Path = MEMBERSHIP_PATH, cgroup_root: Path = CGROUP_ROOT
) -> int:
    """Return the physical memory, or the lowest limit of this process's cgroups if that is less."""
    # Above memory.high, the kernel throttles a cgroup whose memory it cannot reclaim.
    limits = [
        limit
        for name in ("memory.max", "memory.high")
        for limit in read_cgroup_limits(
            "memory", ["memory.limit_in_bytes"], name, membership_path, cgroup_root
        )
    ]
    return min([get_physical_bytes(), *(limit for (limit,) in limits)])


@functools.cache
def read_cpu_quota(
    membership_path: Path = MEMBERSHIP_PATH, cgroup_root: Path = CGROUP_ROOT
) -> float:
    """Return the lowest CPU quota of this process's cgroups in cores, or infinity."""
    limits = read_cgroup_limits(
        "cpu", ["cpu.cfs_quota_us", "cpu.cfs_period_us"], "cpu.max", membership_path, cgroup_root
    )
    return min((quota / period for quota, period in limits), default=math.inf)


def get_core_count() -> int:
    """Return the number of cores that the CPU affinity and the cgroup quota allow, rounded up."""
    return math.ceil(min(len(os.sched_getaffinity(0)), read_cpu_quota()))
