"""Samples the cores, the memory and the network interfaces of all descendants of this process."""

import contextlib
import os
import threading
import time
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

COUNTER_SECONDS = 0.1
DISCOVERY_SECONDS = 2.0
MEMORY_SECONDS = 1.0
RECALIBRATION_GROWTH = 1.1


class Traffic(NamedTuple):
    sent_bytes: float
    # The larger direction of the host with the most traffic.
    busiest_link_bytes: float


def sum_memory_fields(pids: list[int], file_name: str, names: tuple[str, ...]) -> int:
    byte_count = 0
    for pid in pids:
        with contextlib.suppress(OSError):  # The process has exited.
            lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
            byte_count += sum(
                1024 * int(line.split()[1]) for line in lines if line.startswith(names)
            )
    return byte_count


def sum_shared_memory_files(pids: list[int]) -> int:
    byte_counts = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for path in Path(f"/proc/{pid}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(path).startswith(("/memfd:", "/dev/shm/")):
                        status = path.stat()
                        byte_counts[status.st_dev, status.st_ino] = 512 * status.st_blocks
    return sum(byte_counts.values())


class MemoryMeter:
    """Measures resident bytes. A shared page counts once; a memfd counts even if unmapped.

    Proportional set sizes need a walk of the page tables, which takes 0.5 s of CPU for 15 GB and
    would slow the measured system. They are read only after the resident set sizes have grown.
    """

    def __init__(self) -> None:
        self._calibrated_bytes = 0
        self._duplicate_bytes = 0

    def measure_bytes(self, pids: list[int]) -> int:
        resident_bytes = sum_memory_fields(pids, "status", ("RssAnon:", "RssFile:"))
        if resident_bytes > RECALIBRATION_GROWTH * self._calibrated_bytes:
            unique_bytes = sum_memory_fields(pids, "smaps_rollup", ("Pss_Anon:", "Pss_File:"))
            resident_bytes = sum_memory_fields(pids, "status", ("RssAnon:", "RssFile:"))
            self._calibrated_bytes = resident_bytes
            self._duplicate_bytes = max(0, resident_bytes - unique_bytes)
        return max(0, resident_bytes - self._duplicate_bytes) + sum_shared_memory_files(pids)


def read_interface_counters(pid: int, interface: str) -> tuple[int, int]:
    """Return the sent and received bytes of `interface` in the network namespace of `pid`."""
    fields = Path(f"/proc/{pid}/net/dev").read_text().partition(f" {interface}:")[2].split()
    return int(fields[8]), int(fields[0])


def read_core_seconds(cores: list[int]) -> tuple[float, float, float]:
    """Return the Unix time, and the mean idle and steal seconds of `cores`."""
    times = psutil.cpu_times(percpu=True)
    rows = [(times[core].idle + times[core].iowait, times[core].steal) for core in cores]
    return time.time(), *np.mean(rows, axis=0)


def interpolate_increases(rows: list[tuple], start_time: float, stop_time: float) -> list[float]:
    """Return the increase of each counter. A row is a Unix time followed by the counters."""
    times, *counters = np.array(rows).T
    return [np.ptp(np.interp([start_time, stop_time], times, values)) for values in counters]


class ResourceMonitor:
    """A context manager. It observes `interface` in each network namespace except its own."""

    def __init__(self, interface: str, cores: list[int]) -> None:
        self.peak_memory_bytes = 0
        self._interface, self._cores = interface, cores
        self._core_seconds = [read_core_seconds(cores)]
        self._pids_by_namespace: dict[str, int] = {}
        # Rows of time, sent bytes and received bytes.
        self._counters: dict[str, list[tuple[float, int, int]]] = {}
        self._stop_event = threading.Event()
        self._threads = [
            threading.Thread(target=target)
            for target in (self._sample_memory, self._sample_counters)
        ]

    def __enter__(self) -> "ResourceMonitor":
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        for thread in self._threads:
            thread.join()

    def get_traffic(self, start_time: float, stop_time: float) -> Traffic:
        """Interpolate the counters at two Unix times."""
        byte_counts = np.array(
            [interpolate_increases(rows, start_time, stop_time) for rows in self._counters.values()]
        ).reshape(-1, 2)
        return Traffic(byte_counts[:, 0].sum(), byte_counts.max(initial=0))

    def get_core_fractions(self, start_time: float, stop_time: float) -> list[float]:
        """Return the fractions of the time in which the cores were idle, and were withheld."""
        increases = interpolate_increases(self._core_seconds, start_time, stop_time)
        return [seconds / (stop_time - start_time) for seconds in increases]

    def _sample_memory(self) -> None:
        meter = MemoryMeter()
        while not self._stop_event.wait(MEMORY_SECONDS):
            pids = [process.pid for process in psutil.Process().children(recursive=True)]
            self.peak_memory_bytes = max(self.peak_memory_bytes, meter.measure_bytes(pids))

    def _discover_namespaces(self) -> None:
        self._pids_by_namespace = {}
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(OSError):
                namespace = os.readlink(f"/proc/{process.pid}/ns/net")
                self._pids_by_namespace.setdefault(namespace, process.pid)
        self._pids_by_namespace.pop(os.readlink("/proc/self/ns/net"), None)

    def _sample_counters(self) -> None:
        start_time = discovery_time = time.monotonic()
        while not self._stop_event.wait(COUNTER_SECONDS):
            self._core_seconds.append(read_core_seconds(self._cores))
            if (now := time.monotonic()) >= discovery_time:
                self._discover_namespaces()
                discovery_time = now + min(DISCOVERY_SECONDS, (now - start_time) / 4)
            for namespace, pid in self._pids_by_namespace.items():
                with contextlib.suppress(OSError, IndexError):
                    row = (time.time(), *read_interface_counters(pid, self._interface))
                    self._counters.setdefault(namespace, []).append(row)
