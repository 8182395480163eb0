"""Samples one host's counters during a generation, for the detection of stragglers."""

import math
import time

import numpy as np
from numpy.typing import NDArray

from shardembed.cluster.agent.cpu_meter import StealMeter
from shardembed.cluster.agent.rate_average import RateAverage
from shardembed.system.disk_meter import disk_meter
from shardembed.telemetry.resource_usage import LINK_AVERAGE_SECONDS, ResourceUsage
from shardembed.transport.mesh import Mesh
from shardembed.transport.streams import Stream

SAMPLE_INTERVAL_SECONDS = 0.35
HOST_AVERAGE_SECONDS = 1.0
STEAL_AVERAGE_SECONDS = 3.0  # The kernel reports it in units of 10 ms.
MAX_CONNECTION_COUNT = 16
# With small messages, delayed acknowledgements make healthy connections look almost as slow as one
# that waits for retransmissions. The rate of a connection therefore also falls with its loss.
LOSS_PENALTY = 20
MIN_BUSY_FRACTION = 1e-9
# A connection with less busy time and fewer bytes per second is idle, and has no rate.
MIN_USED_FRACTION, MIN_USED_BYTES = 1e-3, 10
# Nor has one whose TCP segments are smaller than this fraction of the host's mean.
MIN_SEGMENT_FRACTION = 0.25
# The agent's own traffic counts as a transfer above this rate, and this fraction of the steps'.
MIN_TRANSFER_BYTES_PER_SECOND, MIN_TRANSFER_FRACTION = 2**20, 0.1


def find_used_connections(link_rates: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Select the rows of `SendCounters` rates that show the speed of the link.

    A host of an incomplete last grid row and its relays exchange only summaries in one direction.
    Their bytes per busy second measure the round trip, and would count as a slow link.
    """
    busy_fractions, sent_bytes, segment_counts, _ = link_rates.T
    min_segment_bytes = MIN_SEGMENT_FRACTION * sent_bytes.sum() / max(segment_counts.sum(), 1)
    is_stalled = sent_bytes <= MIN_USED_BYTES
    is_used = (busy_fractions > MIN_USED_FRACTION) | (sent_bytes > MIN_USED_BYTES)
    is_used &= is_stalled | (sent_bytes >= min_segment_bytes * segment_counts)
    return is_used | (not is_used.any())


class ResourceMeter:
    def __init__(self, mesh: Mesh, worker_count: int) -> None:
        self._mesh, self._worker_count = mesh, worker_count
        send_counters = mesh.read_send_counters(MAX_CONNECTION_COUNT)
        self._peers, self._peer_count = list(send_counters), len(mesh.get_descriptors())
        self._sample_time, self._usage = time.monotonic(), ResourceUsage()
        self._host_rates = RateAverage(HOST_AVERAGE_SECONDS, self._read_host_counters(0.0))
        self._link_rates = RateAverage(LINK_AVERAGE_SECONDS, list(send_counters.values()))
        self._steal_meter = StealMeter(STEAL_AVERAGE_SECONDS)

    def measure_usage(self, task_seconds: float) -> ResourceUsage:
        """`task_seconds` is the time of all workers in the tasks of this generation."""
        elapsed_seconds = time.monotonic() - self._sample_time
        if elapsed_seconds < SAMPLE_INTERVAL_SECONDS:
            return self._usage
        self._sample_time += elapsed_seconds
        send_counters = list(self._mesh.read_send_counters(MAX_CONNECTION_COUNT).values())
        if not send_counters:  # There is one host, or the mesh is closed.
            return self._usage
        host_counters = self._read_host_counters(task_seconds)
        host_rates = self._host_rates.update_rates(host_counters, elapsed_seconds)
        task_fraction, agent_cpu_fraction, agent_bytes, disk_fraction, written_bytes = (
            host_rates.tolist()
        )
        link_rates = self._link_rates.update_rates(send_counters, elapsed_seconds)
        is_used = find_used_connections(link_rates)
        peers = np.compress(is_used, self._peers).tolist()
        busy_fractions, sent_bytes, tcp_segment_counts, retransmission_counts = link_rates[
            is_used
        ].T
        send_rates = sent_bytes / np.maximum(busy_fractions, MIN_BUSY_FRACTION)
        peer_rates = tuple(np.where(busy_fractions > 0, send_rates, 0).astype(int).tolist())
        send_rates /= 1 + LOSS_PENALTY * retransmission_counts / np.maximum(tcp_segment_counts, 1)
        *_, total_disk_seconds, total_written_bytes = host_counters
        step_bytes = link_rates[:, 1].mean() * self._peer_count
        min_transfer_bytes = max(MIN_TRANSFER_FRACTION * step_bytes, MIN_TRANSFER_BYTES_PER_SECOND)
        steal_fraction, steal_slowdown = self._steal_meter.measure_steal(elapsed_seconds)
        self._usage = ResourceUsage(
            task_fraction=task_fraction,
            agent_cpu_fraction=agent_cpu_fraction,
            disk_fraction=disk_fraction,
            disk_bytes_per_second=written_bytes / max(disk_fraction, MIN_BUSY_FRACTION),
            usual_disk_bytes_per_second=total_written_bytes / (total_disk_seconds or math.inf),
            has_transfers=bool(agent_bytes > min_transfer_bytes),
            connection_count=len(peers),
            link_fraction=float(busy_fractions.sum()),
            median_bytes_per_second=float(np.sort(send_rates)[len(send_rates) // 2]),
            slowest_bytes_per_second=float(send_rates.min()),
            slowest_fraction=float(busy_fractions[send_rates.argmin()]),
            slowest_peer=peers[send_rates.argmin()],
            peers=tuple(peers),
            peer_bytes_per_second=peer_rates,
            peer_count=round(self._peer_count * is_used.mean()),
            steal_fraction=steal_fraction,
            steal_slowdown=steal_slowdown,
        )
        return self._usage

    def _read_host_counters(self, task_seconds: float) -> tuple[float, ...]:
        cpu_counters = task_seconds / self._worker_count, time.process_time()
        return *cpu_counters, Stream.total_bytes, *disk_meter.get_totals()
