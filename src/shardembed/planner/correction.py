"""Corrects the cost model with the step times of the running job. See journal/plan-correction.md.

Workers measure their CPU time directly. The rest of a step's error may come from bytes or from
messages, and one plan cannot distinguish the two, so every explanation keeps a probability.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from shardembed.planner.cluster import ClusterDescription, KernelTimes, LinkDescription, RowTimes
from shardembed.planner.cost.access_profile import AccessProfile, FloatArray
from shardembed.planner.cost.step_time import StepCosts
from shardembed.planner.exchange_settings import build_cost_model
from shardembed.storage.plan import Plan

# The logarithms of the link benchmark's two results have errors with a Student's t distribution:
# most are small, but one of them can be large.
BENCHMARK_ERROR_SCALE = 0.3
DEGREES_OF_FREEDOM = 2
# The standard deviation of the logarithm of a step time that is predicted from exact results.
STEP_DEVIATION = 0.08
# The explanations.
LOG_FACTORS = np.mgrid[-3:3:121j, -3:3:61j].reshape(2, -1)
BYTE_FACTORS, MESSAGE_FACTORS = np.exp(LOG_FACTORS)


class Correction(Struct, frozen=True):
    """The times in a running job, relative to those of the calibration."""

    cpu_factor: float = 1.0
    byte_factor: float = 1.0
    message_factor: float = 1.0


class Measurement(NamedTuple):
    plan: Plan
    step_seconds: float  # Without waits for the input and for commits.
    compute_seconds: float  # The mean time of a worker in tasks.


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
    link = LinkDescription(
        bytes_per_second=cluster.link.bytes_per_second / correction.byte_factor,
        latency_seconds=cluster.link.latency_seconds * correction.message_factor,
        message_seconds=cluster.link.message_seconds * correction.message_factor,
        byte_cpu_seconds=cluster.link.byte_cpu_seconds,
    )
    return replace(cluster, hosts=hosts, link=link)


def correct_profile(profile: AccessProfile, correction: Correction) -> AccessProfile:
    cluster = correct_cluster(profile.cluster, correction)
    return AccessProfile(profile.job, profile.layouts, profile.statistics, cluster)


def predict_task_seconds(profile: AccessProfile, plan: Plan) -> float:
    """Return the prediction of `Measurement.compute_seconds`."""
    work = build_cost_model(profile, plan).host_work
    parallel_counts = np.minimum(profile.worker_counts, profile.core_counts)
    return float(((np.sum(work, axis=0) - work.agent) / parallel_counts).mean())


class CorrectedModel:
    """Predicts step times from the calibrated `profile` and the `measurements` of some plans.

    The last measurement is that of the running plan. `weights` has each explanation's probability.
    """

    def __init__(self, profile: AccessProfile, measurements: Sequence[Measurement]) -> None:
        latest = measurements[-1]
        cpu_factor = latest.compute_seconds / predict_task_seconds(profile, latest.plan)
        self.profile = correct_profile(profile, Correction(cpu_factor))
        self._scales = np.ones(len(BYTE_FACTORS))
        errors = np.log([self.predict_plan(each.plan) / each.step_seconds for each in measurements])
        priors = np.log1p((LOG_FACTORS / BENCHMARK_ERROR_SCALE) ** 2 / DEGREES_OF_FREEDOM).sum(
            axis=0
        )
        misfits = ((errors / STEP_DEVIATION) ** 2).sum(axis=0)
        losses = ((DEGREES_OF_FREEDOM + 1) * priors + misfits) / 2
        self.weights = np.exp(losses.min() - losses)
        self.weights /= self.weights.sum()
        # The error that an explanation leaves is assumed for all plans.
        self._scales = np.exp(-errors.mean(axis=0))
        best_index = losses.argmin()
        self.correction = Correction(
            cpu_factor, float(BYTE_FACTORS[best_index]), float(MESSAGE_FACTORS[best_index])
        )

    def predict_step(self, costs: StepCosts) -> FloatArray:
        """Return the step time under each explanation. `costs` are those of `self.profile`."""
        return self._scales * costs.compute_step_seconds(BYTE_FACTORS, MESSAGE_FACTORS)

    def predict_plan(self, plan: Plan) -> FloatArray:
        model = build_cost_model(self.profile, plan)
        return self.predict_step(model.compute_step_costs(plan.round_count))
