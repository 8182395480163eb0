"""Corrects a cluster's calibration with the rates of its running job."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from shardembed.planner.cluster import ClusterDescription, KernelTimes, RowTimes
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray
from shardembed.planner.exchange_settings import build_cost_model
from shardembed.storage.plan import Plan


class Correction(Struct, frozen=True):
    """The times of the median host in a running job, relative to those of the calibration."""

    cpu_factor: float = 1.0
    byte_factor: float = 1.0


class Conditions(NamedTuple):
    """The speeds of all hosts in a running job. The factors are those of `HostDescription`."""

    correction: Correction
    speed_factors: FloatArray
    link_factors: FloatArray

    def apply_factors(self, cluster: ClusterDescription) -> ClusterDescription:
        factors = zip(self.speed_factors.tolist(), self.link_factors.tolist(), strict=True)
        hosts = (
            replace(host, speed_factor=speed_factor, link_factor=link_factor)
            for host, (speed_factor, link_factor) in zip(cluster.hosts, factors, strict=True)
        )
        return replace(cluster, hosts=tuple(hosts))


def scale_kernel_times(times: KernelTimes, factor: float) -> KernelTimes:
    return replace(
        times,
        wide=RowTimes(*(factor * seconds for seconds in times.wide)),
        narrow=RowTimes(*(factor * seconds for seconds in times.narrow)),
        operation_seconds=factor * times.operation_seconds,
        model_seconds=times.model_seconds and factor * times.model_seconds,
    )


def correct_cluster(cluster: ClusterDescription, correction: Correction) -> ClusterDescription:
    hosts = cluster.hosts
    if not any(host.kernel_times for host in hosts):
        hosts = tuple(replace(host, kernel_times=KernelTimes()) for host in hosts)
    hosts = tuple(
        replace(host, kernel_times=scale_kernel_times(host.kernel_times, correction.cpu_factor))
        if host.kernel_times
        else host
        for host in hosts
    )
    bytes_per_second = cluster.link.bytes_per_second / correction.byte_factor
    return replace(
        cluster, hosts=hosts, link=replace(cluster.link, bytes_per_second=bytes_per_second)
    )


def remove_overheads(cluster: ClusterDescription) -> ClusterDescription:
    """Return a corrected `cluster` without the CPU time of messages, wake-ups and agents."""
    hosts = tuple(
        replace(host, kernel_times=replace(host.kernel_times, operation_seconds=1e-12))
        if host.kernel_times
        else host
        for host in cluster.hosts
    )
    return replace(cluster, hosts=hosts)


def predict_task_seconds(
    profile: AccessProfile, plan: Plan, micro_batch_counts: tuple[int, ...]
) -> FloatArray:
    """Return the mean time of each host's workers in the tasks of one step."""
    profile = profile.replace_cluster(micro_batch_counts=micro_batch_counts)
    work = build_cost_model(profile, plan).host_work
    parallel_counts = np.minimum(profile.worker_counts, profile.core_counts)
    return (np.sum(work, axis=0) - work.agent) / parallel_counts
