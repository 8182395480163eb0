"""Decides how much work the hosts for which the others wait give up.

A host's delay is how much later than the median host's its vectors arrive, as a fraction of the
step time. Its reduction is the delay that the work which it has given up is expected to remove:
first the rows with several users, and then micro-batches. All hosts compute the same results from
the same delays.

A late host delays the whole step, whereas the early ones divide its work. So a reduction rises
quickly in each step in which its host is late, and falls slowly.

See journal/design/load-balancing.md.
"""

import numpy as np
from numpy.typing import NDArray

# A longer delay is a stall, which says little about the host.
MAX_DELAY = 0.8
TOLERATED_DELAY = 0.08
# The delays of equal hosts are larger if fewer hosts measure them. This sum, divided by the host
# count, is tolerated in addition until a host avoids all shared rows.
TOLERATED_DELAY_SUM = 0.6
# A step changes a reduction by these fractions of the excess delay, or of the negative delay.
LATE_GAIN, EARLY_GAIN = 0.2, 0.05
REDUCTION_DECAY = 0.003  # In every step.
# A host with few vectors is on time even if its link is full. So this part of the delay of the
# micro-batches that it has given up still counts. With much more, they would not return.
SLOW_HOST_MARGIN = 0.25

# The delay that a host removes by avoiding all rows with several users.
SHARED_ROW_DELAY = 0.3
# The delay that twice the samples would add. It accumulates over the phases of a step.
SAMPLE_DELAY = 1.6
# A host keeps a quarter of its planned micro-batches. Its buffers grow by at most a quarter.
MAX_DECREASE_FRACTION, MAX_INCREASE_FRACTION = 0.75, 0.25
# The weight of the latest step in the moving average of the delays.
SMOOTHING = 0.1


def get_micro_batch_delay(planned_counts: NDArray[np.int64]) -> float:
    """Return the delay that one more micro-batch is expected to add."""
    return SAMPLE_DELAY * np.count_nonzero(planned_counts) / int(planned_counts.sum())


def average_delays(mean_delays: NDArray[np.float64], delays: NDArray[np.float64]) -> None:
    mean_delays += SMOOTHING * (np.clip(delays, -MAX_DELAY, MAX_DELAY) - mean_delays)


def adjust_reductions(
    reductions: NDArray[np.float64],
    measured_reductions: NDArray[np.float64],
    delays: NDArray[np.float64],
    planned_counts: NDArray[np.int64],
) -> NDArray[np.float64]:
    """Return the successors of `reductions`. `delays` are of a step with `measured_reductions`."""
    delays = np.clip(delays - np.median(delays), -MAX_DELAY, MAX_DELAY)
    delays += SLOW_HOST_MARGIN * np.maximum(reductions - SHARED_ROW_DELAY, 0)
    delays -= reductions - measured_reductions
    tolerated = TOLERATED_DELAY_SUM / len(delays) * (reductions < SHARED_ROW_DELAY)
    excess = np.maximum(delays - tolerated - TOLERATED_DELAY, 0)
    # Without the mean, noise alone would make every host give up work.
    changes = LATE_GAIN * (excess - excess.mean()) + EARLY_GAIN * np.minimum(delays, 0)
    max_counts = np.floor(MAX_DECREASE_FRACTION * planned_counts)
    limits = SHARED_ROW_DELAY + get_micro_batch_delay(planned_counts) * (max_counts + 0.5)
    return np.clip(reductions + changes - REDUCTION_DECAY, 0, limits)


def get_avoided_shares(reductions: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return the share of the rows with several users that each host avoids."""
    return np.minimum(reductions / SHARED_ROW_DELAY, 1)


def list_candidates(costs: NDArray[np.float64], counts: NDArray[np.int64]) -> NDArray[np.intp]:
    """Return the host of each of the first `counts[host]` `costs[host]`, the lowest cost first."""
    hosts, columns = np.nonzero(np.arange(costs.shape[1]) < counts[:, None])
    return hosts[np.argsort(costs[hosts, columns], kind="stable")]


def choose_extra_counts(
    reductions: NDArray[np.float64],
    mean_delays: NDArray[np.float64],
    planned_counts: NDArray[np.int64],
) -> NDArray[np.int64]:
    """Return each host's micro-batches in addition to `planned_counts`. The sum is 0."""
    unit_delay = get_micro_batch_delay(planned_counts)
    decreases = (np.maximum(reductions - SHARED_ROW_DELAY, 0) / unit_delay).astype(np.int64)
    if not decreases.any():  # The usual case must be cheap.
        return decreases
    increases = (MAX_INCREASE_FRACTION * planned_counts).astype(np.int64) * (decreases == 0)
    added_delays = unit_delay * np.arange(planned_counts.max())
    sources = list_candidates(added_delays - reductions[:, None], decreases)
    # The delays of healthy hosts hardly show their loads, so each further extra one costs double.
    targets = list_candidates(2 * added_delays + (mean_delays + reductions)[:, None], increases)
    count, host_count = min(len(sources), len(targets)), len(planned_counts)
    received_counts = np.bincount(targets[:count], minlength=host_count)
    return received_counts - np.bincount(sources[:count], minlength=host_count)
