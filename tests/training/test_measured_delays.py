"""The arrival times of a late host's vectors make it give up micro-batches."""

import math
from types import SimpleNamespace

import numpy as np
import pytest

from shardembed.training.balancing import load_control
from shardembed.training.balancing.load_balancing import LoadBalancer

STEP_NANOSECONDS = 10**8
LATE_HOST = 1
SMALL_GRID = pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")


def measure_delays(host_index, host_count, route):
    """In both phases, the vectors of LATE_HOST arrive a quarter of a step after the others."""
    hosts = np.arange(host_count)
    times = STEP_NANOSECONDS + STEP_NANOSECONDS // 4 * (hosts == LATE_HOST)
    lines = np.divmod(hosts, math.ceil(math.sqrt(host_count)))  # Rows and columns.
    phases = [times * ((line == line[host_index]) | (route == "host")) for line in lines]
    balancer = SimpleNamespace(
        _receivers=phases,
        _is_peer=hosts != host_index,
        _previous_time=[times.max() - STEP_NANOSECONDS],
    )
    task = SimpleNamespace(get_arrival_times=lambda phase: phase)
    return np.insert(LoadBalancer._measure_delays(balancer, task), host_index, np.nan)


@pytest.mark.parametrize(
    ("host_count", "route"),
    [
        *((host_count, "host") for host_count in (3, 4, 5, 16)),
        (16, "grid"),
        *(pytest.param(host_count, "grid", marks=SMALL_GRID) for host_count in (4, 9)),
    ],
)
def test_only_the_late_host_gives_up_micro_batches(host_count, route):
    views = [measure_delays(index, host_count, route) for index in range(host_count)]
    delays, planned_counts = np.nanmean(views, axis=0), np.full(host_count, 8)
    reductions = np.zeros(host_count)
    for _ in range(50):
        reductions = load_control.adjust_reductions(reductions, reductions, delays, planned_counts)
    counts = load_control.choose_extra_counts(reductions, delays, planned_counts)
    assert np.flatnonzero(counts < 0).tolist() == [LATE_HOST]
