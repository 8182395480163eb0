"""Measures each host's delay in every step, and moves work from late hosts to early ones.

Links and processors differ, and change faster than a plan can. Two kinds of work move without a new
plan: relocated rows with several users, whose holder sends all replies and receives all gradients,
and micro-batches. Neither changes the model.

A host's summary tells its receivers which delay it saw from them in the previous step, and tells
all hosts the mean of what they have told it.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from shardembed.config.job import Job
from shardembed.engine.graph import Node
from shardembed.engine.kernels.state import SLOT_COUNT
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.faults import reach_fault_point
from shardembed.training import priorities
from shardembed.training.balancing import load_control
from shardembed.training.samples import StepInput

# Of two hosts, each sees only one delay.
MIN_HOST_COUNT = 3
# The mean delays in the summaries of a step are those of this many steps earlier.
REPORT_STEP_COUNT = 2


class Delays(NamedTuple):
    seen: NDArray[np.float64]  # Between this host and each other one. NaN if it is not measured.
    own: NDArray[np.float64]  # The mean of what a host was told, for one host or for several.


def subtract_median(values: NDArray[np.int64]) -> NDArray[np.int64]:
    return values - np.sort(values)[len(values) // 2] if len(values) else values


class LoadBalancer:
    """Its choice in one step applies to the samples of `lead_step_count` steps later."""

    def __init__(
        self,
        graph: ExchangeGraph,
        job: Job,
        lead_step_count: int,
        avoided_shares: NDArray[np.float64] | None,
    ) -> None:
        scope, host_count = graph.scope, graph.routing.host_count
        self._training, self._avoided_shares = job.training, avoided_shares
        self.lead_step_count = lead_step_count
        self._host_index = graph.routing.host_index
        self._is_peer = np.arange(host_count) != self._host_index
        self._seen_delays = scope.create_zeros(np.float64, host_count)
        self._own_delay = scope.create_zeros(np.float64, 1)
        self._previous_time = scope.create_zeros(np.int64, 1)
        self._mean_delays = scope.create_zeros(np.float64, host_count)
        # By iteration, each host's reduction, and its micro-batches beyond those of the plan.
        self._reductions = scope.create_zeros(np.float64, SLOT_COUNT, host_count)
        self._extra_counts = scope.create_zeros(np.int64, SLOT_COUNT, host_count)

    def add_node(
        self,
        graph: ExchangeGraph,
        step_input: Node[StepInput],
        decided: Node,
        read_delays: Callable[[Task], Delays],
        phases: list[Node],
    ) -> Node:
        """`read_delays` needs `decided`. Delays are measured on the messages of `phases`."""
        self._input, self._read_delays = step_input, read_delays
        # A relay sends when its last source has, so only the first hop has the delay of its sender.
        self._receivers = [
            [node for node in phase.list_receivers() if node not in graph.second_hops]
            for phase in phases
        ]
        node = graph.add_node(
            "balance_loads", [decided, *phases], self._balance_loads, priority=priorities.BALANCING
        )
        node.add_dependencies(node.get_earlier())
        return node

    def get_delays(self) -> Delays:
        """Return what this host's summary reports. Any task may call this."""
        # One read gives all hosts the same value, even if it is changing.
        return Delays(self._seen_delays, self._own_delay.copy())

    def get_host_bounds(self, iteration: int, step_input: StepInput) -> NDArray[np.int64]:
        """Return the first position on which each host trains, and then the sample count."""
        bounds, size = step_input.host_bounds, self._training.micro_batch_size
        if step_input.sample_count < self._training.batch_size:
            return bounds
        shifts = np.append(0, self._extra_counts[iteration % SLOT_COUNT].cumsum())
        return np.minimum((-(-bounds // size) + shifts) * size, step_input.sample_count)

    def _balance_loads(self, task: Task) -> None:
        delays = self._read_delays(task)
        reported = delays.seen[self._is_peer]
        self._own_delay[0] = np.nanmean(reported) if np.isfinite(reported).any() else 0
        self._seen_delays[self._is_peer] = self._measure_delays(task)
        step = task.get_result(self._input).step
        reach_fault_point("worker.delay", host=self._host_index, step=step, delay=self._own_delay)
        self._assign_work(task, delays.own)

    def _measure_delays(self, task: Task) -> NDArray[np.float64]:
        """Return each peer's delay, or NaN. On the grid, a peer is seen in at most one phase."""
        times = np.array([task.get_arrival_times(nodes) for nodes in self._receivers])
        times = times[:, self._is_peer]
        is_seen = times > 0
        step_nanoseconds = max(times.max() - self._previous_time[0], 1)
        self._previous_time[0] = times.max()
        if is_seen.all():
            nanoseconds = (times - times.min()).sum(axis=0)
            # The median of two peers is the later one, which would then never have a delay.
            is_pair = len(nanoseconds) == 2
            delays = nanoseconds - nanoseconds.min() if is_pair else subtract_median(nanoseconds)
            return delays / step_nanoseconds
        nanoseconds = np.zeros(times.shape[1])
        for phase_times, is_source in zip(times, is_seen, strict=True):
            nanoseconds[is_source] += subtract_median(phase_times[is_source])
        phase_counts = np.where(is_seen.any(axis=0), is_seen.sum(axis=0), np.nan)
        return nanoseconds * len(times) / phase_counts / step_nanoseconds

    def _assign_work(self, task: Task, delays: NDArray[np.float64]) -> None:
        step_input = task.get_result(self._input)
        index = (task.iteration + self.lead_step_count) % SLOT_COUNT
        reductions, counts = self._reductions[index - 1], self._extra_counts[index - 1]
        if step_input.sample_count == self._training.batch_size:
            planned_counts = np.diff(-(-step_input.host_bounds // self._training.micro_batch_size))
            measured = self._reductions[(task.iteration - REPORT_STEP_COUNT) % SLOT_COUNT]
            reductions = load_control.adjust_reductions(
                reductions, measured, delays, planned_counts
            )
            load_control.average_delays(self._mean_delays, delays)
            counts = load_control.choose_extra_counts(reductions, self._mean_delays, planned_counts)
        self._reductions[index], self._extra_counts[index] = reductions, counts
        if self._avoided_shares is not None:
            self._avoided_shares[:] = load_control.get_avoided_shares(reductions)
