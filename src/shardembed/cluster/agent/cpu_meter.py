"""The speed of this host's cores, which decides whether it trains.

See journal/design/stragglers.md.
"""

import os
import time
import zlib

import numpy as np
import psutil

from shardembed.cluster.agent.rate_average import RateAverage
from shardembed.system.linux import read_cpu_quota

# Cores that are less busy than this show too little of their steal time.
MIN_BUSY_FRACTION = 0.1
PROBE_STEAL_AVERAGE_SECONDS = 30.0
PROBE_INTERVAL_SECONDS = 5.0
PROBE_BYTES, PROBE_REPEAT_COUNT = 2**15, 12


def read_core_seconds() -> tuple[float, float]:
    """Return the mean busy time and steal time of the cores that this process may use."""
    times = psutil.cpu_times(percpu=True)
    times = [times[core] for core in os.sched_getaffinity(0) if core < len(times)] or times
    busy_seconds = sum(t.user + t.nice + t.system + t.irq + t.softirq for t in times)
    return busy_seconds / len(times), sum(t.steal for t in times) / len(times)


class StealMeter:
    def __init__(self, average_seconds: float) -> None:
        self._rates = RateAverage(average_seconds, read_core_seconds())

    def measure_steal(self, elapsed_seconds: float) -> tuple[float, float]:
        """Return the stolen fraction of the time, and the slowdown of a busy core."""
        busy, steal = self._rates.update_rates(read_core_seconds(), elapsed_seconds).tolist()
        return steal, 1 + steal / max(busy, MIN_BUSY_FRACTION)


def measure_probe_seconds() -> float:
    """Use CPU time, because the probe competes with the start of this host's own workers."""
    data = np.random.default_rng(0).integers(16, size=PROBE_BYTES, dtype=np.uint8).tobytes()
    durations = []
    for _ in range(PROBE_REPEAT_COUNT):
        start_time = time.thread_time()
        zlib.compress(
            data
        )  # It releases the GIL, and uses no instructions that only some CPUs have.
        durations.append(time.thread_time() - start_time)
    return min(durations)


class CpuProbe:
    """Other threads read `seconds`: the probe's duration with steal time and the CPU quota."""

    def __init__(self, worker_count: int) -> None:
        self._worker_count = worker_count
        self._steal_meter = StealMeter(PROBE_STEAL_AVERAGE_SECONDS)
        self._sample_time = time.monotonic()
        self.seconds = 0.0

    def measure_speed(self) -> None:
        seconds = measure_probe_seconds() * max(self._worker_count / read_cpu_quota(), 1)
        previous_time, self._sample_time = self._sample_time, time.monotonic()
        _, steal_slowdown = self._steal_meter.measure_steal(self._sample_time - previous_time)
        self.seconds = seconds * steal_slowdown
