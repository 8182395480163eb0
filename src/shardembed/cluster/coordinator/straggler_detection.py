"""Finds the hosts that delay the others at one moment, as pure functions of their reports.

A resource is suspect only if it is saturated and also slower than that of a reference host for the
same work. A host that merely has more work is not suspect. See journal/stragglers.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from statistics import median_low
from typing import NamedTuple

from shardembed.telemetry.resource_usage import Resource, ResourceUsage

MAX_SLOWDOWN = 1000.0
# The reference is the median host, but it has at most this many slower ones. The ratio of the
# slowest of many healthy hosts to the median grows with their number, and this ratio does not.
MAX_SUSPECT_COUNT = 8
# The fraction of the time from which a resource is saturated, and the least suspect slowdown.
MIN_TASK_FRACTION, MIN_CPU_SLOWDOWN = 0.5, 1.45
MIN_LINK_FRACTION, MIN_LINK_SLOWDOWN = 0.7, 3.0
# Commits, repairs and loads share the links with the steps, and use some more than others.
MIN_COMMITTING_LINK_SLOWDOWN = 6.0
MIN_DISK_FRACTION, MIN_DISK_SLOWDOWN = 0.8, 4.0
MIN_READ_FRACTION, MIN_READ_SLOWDOWN = 0.3, 4.0
MAX_LINK_BOUND_TASK_FRACTION = 0.6
# Short steps spend most of their CPU time outside tasks, so a large slowdown needs less saturation.
SEVERE_TASK_FRACTION, SEVERE_CPU_SLOWDOWN = 0.2, 3.0
# Below this fraction of the median host's samples, a host's messages are much smaller.
MIN_COMPARABLE_SAMPLE_FRACTION = 0.5


class HostLoad(NamedTuple):
    """One member of a generation."""

    usage: ResourceUsage
    # The plan's prediction per worker and step. Only ratios between hosts are used.
    embedding_seconds: float = 1.0
    dense_seconds: float = 1.0
    worker_count: int = 1
    core_count: float = 1.0
    read_fraction: float = 0.0  # The part of recent steps that waited for this host's reader.
    is_committing: bool = False
    # Of the grid. Some of its peers then exchange only small messages with the host.
    is_in_incomplete_row: bool = False


class Suspicion(NamedTuple):
    resource: Resource
    slowdown: float


def compute_ratio(numerator: float, denominator: float) -> float:
    return numerator / max(denominator, numerator / MAX_SLOWDOWN, 1e-30)


def select_reference(loads: Iterable[float]) -> float:
    descending = sorted(loads, reverse=True)
    return descending[min(len(descending) // 2, MAX_SUSPECT_COUNT)]


def select_reference_rate(rates: Iterable[float]) -> float:
    return -select_reference(-rate for rate in rates)


def find_slow_cpus(hosts: Sequence[HostLoad]) -> dict[int, float]:
    """Return the slowdown relative to the speed that the plan assumes, by host index."""
    training = [host for host in hosts if host.dense_seconds] or hosts
    task_fraction = median_low(host.usage.task_fraction for host in training)
    embedding_seconds = median_low(host.embedding_seconds for host in training)
    dense_seconds = median_low(host.dense_seconds for host in training)
    ratios = []
    for host in hosts:
        work_ratio = max(
            compute_ratio(host.embedding_seconds, embedding_seconds),
            compute_ratio(host.dense_seconds, dense_seconds),
            1.0,
        )
        # An agent that decodes, commits or plans takes cores from its own workers.
        free_core_count = host.core_count - host.usage.agent_cpu_fraction
        core_share = min(free_core_count / min(host.worker_count, host.core_count), 1.0)
        ratios.append(
            compute_ratio(host.usage.task_fraction * core_share, task_fraction * work_ratio)
        )
    reference, slowdowns = max(select_reference(ratios), 1.0), {}
    for index, (host, ratio) in enumerate(zip(hosts, ratios, strict=True)):
        slowdown = ratio / reference
        min_fraction = (
            SEVERE_TASK_FRACTION if slowdown >= SEVERE_CPU_SLOWDOWN else MIN_TASK_FRACTION
        )
        if host.usage.task_fraction >= min_fraction and slowdown >= MIN_CPU_SLOWDOWN:
            slowdowns[index] = slowdown
    return slowdowns


def find_hosts_with_few_samples(hosts: Sequence[HostLoad]) -> list[int]:
    loads = [host.dense_seconds * min(host.worker_count, host.core_count) for host in hosts]
    min_load = MIN_COMPARABLE_SAMPLE_FRACTION * median_low([*filter(None, loads)] or [0])
    return [index for index, load in enumerate(loads) if load < min_load]


def compute_busy_ratio(usages: Sequence[ResourceUsage], index: int) -> float:
    """Return how many times longer the connections from or to a host are busy than the others."""
    fractions = [usage.link_fraction / max(usage.connection_count, 1) for usage in usages]
    incoming = [usage.slowest_fraction for usage in usages if usage.slowest_peer == index]
    # A sender's mean would include the connection to the host.
    other_fractions = [
        (usage.link_fraction - usage.slowest_fraction) / max(usage.connection_count - 1, 1)
        for usage in usages
    ]
    busy_fraction = max(fractions[index], median_low(incoming or [0.0]))
    return compute_ratio(busy_fraction, select_reference(other_fractions))


def find_slow_links(hosts: Sequence[HostLoad]) -> dict[int, float]:
    """Return the hosts that send slowly to most peers, or to which most peers send slowly."""
    usages = [host.usage for host in hosts]
    if median_low(usage.task_fraction for usage in usages) > MAX_LINK_BOUND_TASK_FRACTION:
        return {}
    send_rate = select_reference_rate(usage.median_bytes_per_second for usage in usages)
    slowdowns, senders_by_peer = {}, defaultdict(list)
    for index, usage in enumerate(usages):
        senders_by_peer[usage.slowest_peer].append(usage)
        # One connection does not show which of its two hosts is at fault.
        if usage.link_fraction >= MIN_LINK_FRACTION and usage.connection_count > 1:
            slowdowns[index] = compute_ratio(send_rate, usage.median_bytes_per_second)
    incoming_slowdowns = [1.0] * len(usages)
    for index, senders in senders_by_peer.items():
        # Packet loss stalls the senders one at a time, so their fractions add up.
        is_saturated = sum(usage.slowest_fraction for usage in senders) >= MIN_LINK_FRACTION
        if is_saturated and len(senders) > max(usages[index].connection_count // 2, 1):
            incoming_slowdowns[index] = median_low(
                compute_ratio(usage.median_bytes_per_second, usage.slowest_bytes_per_second)
                for usage in senders
            )
    # A host reports rates of 0 until its first sample.
    reference = max(select_reference(incoming_slowdowns), 1.0)
    for index, slowdown in enumerate(incoming_slowdowns):
        slowdowns[index] = max(slowdowns.get(index, 0.0), slowdown / reference)
    # Small messages take one round trip at any bandwidth, so their rate is low on a healthy link.
    incomplete_row = [index for index, host in enumerate(hosts) if host.is_in_incomplete_row]
    for index in {*find_hosts_with_few_samples(hosts), *incomplete_row}:
        if slowdowns[index] >= MIN_LINK_SLOWDOWN:
            slowdowns[index] = min(slowdowns[index], compute_busy_ratio(usages, index))
    is_committing = any(host.is_committing or host.usage.has_transfers for host in hosts)
    min_slowdown = MIN_COMMITTING_LINK_SLOWDOWN if is_committing else MIN_LINK_SLOWDOWN
    return {index: value for index, value in slowdowns.items() if value >= min_slowdown}


def find_slow_disks(hosts: Sequence[HostLoad]) -> dict[int, float]:
    usages = [host.usage for host in hosts]
    if median_low(usage.disk_fraction for usage in usages) > MIN_DISK_FRACTION / 2:
        return {}
    write_rate = select_reference_rate(usage.usual_disk_bytes_per_second for usage in usages)
    slowdowns = {
        index: compute_ratio(write_rate, usage.disk_bytes_per_second)
        for index, usage in enumerate(usages)
        if usage.disk_fraction >= MIN_DISK_FRACTION
    }
    return {index: value for index, value in slowdowns.items() if value >= MIN_DISK_SLOWDOWN}


def find_slow_readers(hosts: Sequence[HostLoad]) -> dict[int, float]:
    read_fraction = select_reference(host.read_fraction for host in hosts)
    slowdowns = {
        index: compute_ratio(host.read_fraction, read_fraction)
        for index, host in enumerate(hosts)
        if host.read_fraction >= MIN_READ_FRACTION
    }
    return {index: value for index, value in slowdowns.items() if value >= MIN_READ_SLOWDOWN}


def find_suspects(hosts: Sequence[HostLoad]) -> dict[int, Suspicion]:
    """Return one suspicion per host index. A slow CPU also delays reads and acknowledgements."""
    slowdowns: dict[Resource, dict[int, float]] = {  # By increasing precedence.
        "input": find_slow_readers(hosts),
        "link": find_slow_links(hosts),
        "disk": find_slow_disks(hosts),
        "cpu": find_slow_cpus(hosts),
    }
    return {
        index: Suspicion(resource, slowdown)
        for resource, values in slowdowns.items()
        for index, slowdown in values.items()
    }
