"""Compares each host's resources with the median host's, as pure functions of their reports.

A host that merely has more work is not slower. See journal/design/stragglers.md.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from statistics import median_high, median_low
from typing import NamedTuple

from shardembed.telemetry.resource_usage import Resource, ResourceUsage

MAX_SLOWDOWN = 1000.0
# A resource is suspect from this slowdown.
MIN_SLOWDOWNS: dict[Resource, float] = {"cpu": 1.45, "link": 3.0, "disk": 4.0, "input": 4.0}
# Commits, repairs and loads share the links with the steps, and use some more than others.
MIN_COMMITTING_LINK_SLOWDOWN = 6.0
# From this slowdown, a disk delays commits too much even if no step waits for them.
SEVERE_DISK_SLOWDOWN = 10.0
# The rate of a resource can be measured only if it is busy for this fraction of the time.
MIN_LINK_FRACTION, MIN_DISK_FRACTION, MIN_READ_FRACTION = 0.7, 0.8, 0.3
MAX_LINK_BOUND_TASK_FRACTION = 0.6
# A smaller part of the step time is not worth a reaction.
MIN_DELAY_FRACTION = 0.125
# Below this fraction of the median host's samples, a host's messages are much smaller.
MIN_COMPARABLE_SAMPLE_FRACTION = 0.5


class HostLoad(NamedTuple):
    """One member of a generation."""

    usage: ResourceUsage
    # The plan's prediction per worker and step. Only ratios between hosts are used.
    embedding_seconds: float = 1.0
    dense_seconds: float = 1.0
    speed_factor: float = 1.0  # Both include it.
    sample_factor: float = 1.0  # Its recent samples relative to the plan's: steps move some.
    worker_count: int = 1
    core_count: float = 1.0
    read_fraction: float = 0.0  # The part of recent steps that waited for this host's reader.
    commit_fraction: float = 0.0  # The same for its commits.
    is_committing: bool = False
    # Of the grid, or an excluded relay. Some peers then exchange only small messages with it.
    is_in_incomplete_row: bool = False


class SlowdownMeasurement(NamedTuple):
    host_index: int
    resource: Resource
    slowdown: float
    busy_fraction: float
    is_suspect: bool = True


def compute_ratio(numerator: float, denominator: float) -> float:
    return numerator / max(denominator, numerator / MAX_SLOWDOWN, 1e-30)


def compute_delay_fraction(busy_fraction: float, slowdown: float) -> float:
    """Return the part of the time that a resource would save if it were `slowdown` times faster."""
    return busy_fraction * (1 - 1 / max(slowdown, 1.0))


def compute_cpu_slowdowns(hosts: Sequence[HostLoad]) -> dict[int, float]:
    training = [host for host in hosts if host.dense_seconds] or hosts
    embedding_seconds = median_low(host.embedding_seconds for host in training)
    dense_seconds = median_low(host.dense_seconds for host in training)

    def compute_time_per_work(host: HostLoad) -> float:
        work_ratio = max(
            compute_ratio(host.embedding_seconds, embedding_seconds),
            compute_ratio(host.dense_seconds, dense_seconds),
            1.0,
        )
        # The dense model and about half of the embedding work are in proportion to the samples.
        planned_seconds = host.embedding_seconds + host.dense_seconds
        sample_part = 1 - compute_ratio(host.embedding_seconds, 2 * planned_seconds)
        work_ratio *= 1 + sample_part * (host.sample_factor - 1)
        # An agent that decodes, commits or plans takes cores from its own workers.
        free_core_count = host.core_count - host.usage.agent_cpu_fraction
        core_share = min(free_core_count / min(host.worker_count, host.core_count), 1.0)
        return compute_ratio(host.usage.task_fraction * core_share, work_ratio * host.speed_factor)

    median_time = median_low(host.usage.task_fraction / host.speed_factor for host in training)
    steal_slowdown = median_low(host.usage.steal_slowdown for host in hosts)
    # Task times include the steal time within tasks, but not that of wake-ups and sockets.
    return {
        index: max(
            compute_ratio(compute_time_per_work(host), median_time),
            host.usage.steal_slowdown / steal_slowdown,
        )
        for index, host in enumerate(hosts)
    }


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
    return compute_ratio(busy_fraction, median_low(other_fractions))


def compute_link_slowdowns(hosts: Sequence[HostLoad]) -> dict[int, float]:
    """A link is slow if its host sends slowly to most peers, or most peers send slowly to it."""
    usages = [host.usage for host in hosts]
    if median_low(usage.task_fraction for usage in usages) > MAX_LINK_BOUND_TASK_FRACTION:
        return {}
    send_rate = median_high(usage.median_bytes_per_second for usage in usages)
    slowdowns, senders_by_peer = {}, defaultdict(list)
    for index, usage in enumerate(usages):
        senders_by_peer[usage.slowest_peer].append(usage)
        # One connection does not show which of its two hosts is at fault.
        if usage.link_fraction >= MIN_LINK_FRACTION and usage.connection_count > 1:
            slowdowns[index] = compute_ratio(send_rate, usage.median_bytes_per_second)
    for index, senders in senders_by_peer.items():
        # Packet loss stalls the senders one at a time, so their fractions add up.
        is_saturated = sum(usage.slowest_fraction for usage in senders) >= MIN_LINK_FRACTION
        if is_saturated and len(senders) > max(usages[index].connection_count // 2, 1):
            incoming_slowdown = median_low(
                compute_ratio(usage.median_bytes_per_second, usage.slowest_bytes_per_second)
                for usage in senders
            )
            slowdowns[index] = max(slowdowns.get(index, 0.0), incoming_slowdown)
    # Small messages take one round trip at any bandwidth, so their rate is low on a healthy link.
    incomplete_row = [index for index, host in enumerate(hosts) if host.is_in_incomplete_row]
    for index in slowdowns.keys() & {*find_hosts_with_few_samples(hosts), *incomplete_row}:
        slowdowns[index] = min(slowdowns[index], compute_busy_ratio(usages, index))
    return slowdowns


def compute_disk_slowdowns(hosts: Sequence[HostLoad]) -> dict[int, float]:
    usages = [host.usage for host in hosts]
    if median_low(usage.disk_fraction for usage in usages) > MIN_DISK_FRACTION / 2:
        return {}
    write_rate = median_high(usage.usual_disk_bytes_per_second for usage in usages)
    return {
        index: compute_ratio(write_rate, usage.disk_bytes_per_second)
        for index, usage in enumerate(usages)
        if usage.disk_fraction >= MIN_DISK_FRACTION
    }


def compute_reader_slowdowns(hosts: Sequence[HostLoad]) -> dict[int, float]:
    read_fraction = median_low(host.read_fraction for host in hosts)
    return {
        index: compute_ratio(host.read_fraction, read_fraction)
        for index, host in enumerate(hosts)
        if host.read_fraction >= MIN_READ_FRACTION
    }


def compute_busy_fraction(host: HostLoad, resource: Resource, slowdown: float) -> float:
    """Return the part of the time for which the steps depend on `resource` of `host`."""
    if resource == "cpu":
        return min(max(host.usage.task_fraction, host.usage.steal_fraction), 1.0)
    # A disk writes in the background.
    return host.commit_fraction if resource == "disk" and slowdown < SEVERE_DISK_SLOWDOWN else 1.0


def measure_slowdowns(hosts: Sequence[HostLoad]) -> list[SlowdownMeasurement]:
    """Return the resources that are slower than the median host's. One per host may be suspect."""
    cpu_slowdowns, min_slowdowns = compute_cpu_slowdowns(hosts), MIN_SLOWDOWNS.copy()
    busy_fractions = [compute_busy_fraction(host, "cpu", 1.0) for host in hosts]
    delays = list(map(compute_delay_fraction, busy_fractions, cpu_slowdowns.values()))
    # The slowest CPU leaves other slow ones idle. But if none delays the steps, all are idle.
    if max(delays) < MIN_DELAY_FRACTION:
        min_slowdowns["cpu"] = math.inf
    if any(host.is_committing or host.usage.has_transfers for host in hosts):
        min_slowdowns["link"] = MIN_COMMITTING_LINK_SLOWDOWN
    # By increasing precedence. A busy CPU also delays reads and acknowledgements.
    slowdowns: list[tuple[Resource, dict[int, float]]] = [
        ("cpu", {i: each for i, each in cpu_slowdowns.items() if delays[i] < MIN_DELAY_FRACTION}),
        ("input", compute_reader_slowdowns(hosts)),
        ("link", compute_link_slowdowns(hosts)),
        ("disk", compute_disk_slowdowns(hosts)),
        ("cpu", {i: each for i, each in cpu_slowdowns.items() if delays[i] >= MIN_DELAY_FRACTION}),
    ]
    suspects = {
        index: resource
        for resource, values in slowdowns
        for index, slowdown in values.items()
        if slowdown >= min_slowdowns[resource]
    }
    return [
        SlowdownMeasurement(
            index,
            resource,
            slowdown,
            compute_busy_fraction(hosts[index], resource, slowdown),
            suspects.get(index) == resource,
        )
        for resource, values in slowdowns
        for index, slowdown in values.items()
        if slowdown > 1 and suspects.get(index, resource) == resource
    ]
