"""The rate of each host's link, from the connections that carry the steps."""

from collections.abc import Sequence

import numpy as np

from shardembed.planner.cost.access_profile import FloatArray
from shardembed.telemetry.resource_usage import ResourceUsage


def estimate_link_rates(usages: Sequence[ResourceUsage]) -> FloatArray:
    """Return each host's bytes per second in its slower direction, or 0 if that is unknown.

    The connections of an all-to-all are busy together and share a link, so the rates that they have
    while they are busy add up to its rate, however long it is idle.
    """
    host_count = len(usages)
    senders = np.repeat(np.arange(host_count), [len(usage.peers) for usage in usages])
    receivers = np.array([peer for usage in usages for peer in usage.peers], np.int64)
    rates = np.array([rate for usage in usages for rate in usage.peer_bytes_per_second], float)
    mean_rates = [
        np.bincount(hosts, rates, host_count)
        / np.maximum(np.bincount(hosts, rates > 0, host_count), 1)
        for hosts in (senders, receivers)
    ]
    return np.minimum(*mean_rates) * [usage.peer_count for usage in usages]
