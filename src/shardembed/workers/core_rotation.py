"""Gives the workers of a host equal speeds, by rotating them over the cores on which they run.

A virtual core runs at about half speed while its hardware thread's sibling is busy, and the kernel
cannot see that. A step waits for the last micro-batch, of which a worker has too few to balance
this by claiming fewer. See journal/design/core-rotation.md.
"""

import contextlib
import functools
import mmap
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path

ROTATION_INTERVAL_SECONDS = 0.01
PROCESSOR_FIELD_INDEX = 36  # In /proc/PID/stat, after the command name.


def read_running_cores(pids: Iterable[int]) -> dict[int, int]:
    """Return the core of each of `pids` that is running or runnable."""
    cores = {}
    for pid in pids:
        with open(f"/proc/{pid}/stat", "rb", buffering=0) as file:
            fields = file.read().rpartition(b")")[2].split()
        if fields[0] == b"R":
            cores[pid] = int(fields[PROCESSOR_FIELD_INDEX])
    return cores


@functools.cache
def read_cache_group(core: int) -> str:
    """Return the cores that share the L3 cache of `core`, or "" if the kernel does not say."""
    path = Path(f"/sys/devices/system/cpu/cpu{core}/cache/index3/shared_cpu_list")
    return path.read_text() if path.exists() else ""


def list_moves(cores: Mapping[int, int]) -> Iterator[tuple[int, int]]:
    """Yield each PID of `cores` with the next one's core. No core's number of processes changes."""
    groups = defaultdict[str, list[int]](list)
    for pid in sorted(cores, key=cores.__getitem__):
        groups[read_cache_group(cores[pid])].append(pid)
    for pids in groups.values():
        for pid, successor in zip(pids, [*pids[1:], pids[0]], strict=True):
            if cores[pid] != cores[successor]:
                yield pid, cores[successor]


class CoreRotation:
    """Create it before the workers are forked. Their parent calls `rotate_workers`."""

    def __init__(self, is_always_long: bool = False) -> None:
        """With `is_always_long`, every task counts as long, since a kernel cannot mark itself."""
        self._is_always_long = is_always_long
        self._is_in_long_task = mmap.mmap(-1, 2**16)  # By worker index.
        self._worker_indices: dict[int, int] = {}  # By PID.

    def add_worker(self, worker_index: int, pid: int) -> None:
        self._worker_indices[pid], self._is_in_long_task[worker_index] = worker_index, False

    def remove_worker(self, pid: int) -> None:
        """Call this before the process is reaped, since another may then get its PID."""
        self._worker_indices.pop(pid, None)

    @contextlib.contextmanager
    def mark_long_task(self, worker_index: int) -> Iterator[None]:
        self._is_in_long_task[worker_index] = True
        try:
            yield
        finally:
            self._is_in_long_task[worker_index] = False

    def rotate_workers(self) -> None:
        """Move the workers that are in long tasks. Their CPU affinity is unchanged afterwards."""
        pids = [
            pid
            for pid, index in self._worker_indices.items()
            if self._is_always_long or self._is_in_long_task[index]
        ]
        # A worker may have exited, or the cpuset may have changed.
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            moves = list(list_moves(read_running_cores(pids)))
            affinities = {pid: os.sched_getaffinity(pid) for pid, _ in moves}
            if all(core in affinities[pid] for pid, core in moves):
                for pid, core in moves:
                    stack.callback(os.sched_setaffinity, pid, affinities[pid])
                    os.sched_setaffinity(pid, [core])
