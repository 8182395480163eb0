"""Moves shared rows away from the hosts for which the others wait.

The holder of a row that several hosts use sends all its replies and receives all its gradients, and
any of its users can be the holder. Each manager measures how much later than the median host's the
vectors of each host arrive, and integrates that delay to a share of the shared rows that the host
does not take. No choice changes the model, so managers need not agree. See journal/lookahead.md.
"""

import numpy as np
from numpy.typing import NDArray

from shardembed.engine.graph import Node
from shardembed.engine.task import Task
from shardembed.exchange.graph import ExchangeGraph
from shardembed.training import priorities

# Delays are fractions of the step time. A longer one is a stall, which says little about the host.
MAX_DELAY = 0.2
# The order in which a host serves its peers causes about this much.
TOLERATED_DELAY = 0.03
# A change takes effect five steps later, and a share of 1 shortens the delay by about a quarter.
# The loop would oscillate from a gain of about 1.2.
GAIN = 0.5


def adjust_shares(avoided_shares: NDArray[np.float64], delays: NDArray[np.float64]) -> None:
    errors = np.clip(delays - TOLERATED_DELAY, -MAX_DELAY, MAX_DELAY)
    np.clip(avoided_shares + GAIN * errors, 0, 1, out=avoided_shares)


class HostDelayNode:
    """Updates `avoided_shares` in each step, from the arrival times of the messages of `phases`."""

    def __init__(
        self, graph: ExchangeGraph, phases: list[Node], avoided_shares: NDArray[np.float64]
    ) -> None:
        self._receivers = [phase.list_receivers() for phase in phases]
        self._avoided_shares = avoided_shares
        self._is_peer = np.arange(graph.routing.host_count) != graph.routing.host_index
        self._previous_time = graph.scope.create_zeros(np.int64, 1)
        node = graph.add_node(
            "measure_delays", phases, self._measure_delays, priority=priorities.HOST_DELAYS
        )
        node.add_dependencies(node.get_earlier())

    def _measure_delays(self, task: Task) -> None:
        times = np.array([task.get_arrival_times(nodes) for nodes in self._receivers])
        times = times[:, self._is_peer]
        step_nanoseconds = max(times.max() - self._previous_time[0], 1)
        self._previous_time[0] = times.max()
        delays = np.zeros(len(self._is_peer))
        nanoseconds = (times - times.min()).sum(axis=0)
        delays[self._is_peer] = (nanoseconds - np.median(nanoseconds)) / step_nanoseconds
        adjust_shares(self._avoided_shares, delays)
