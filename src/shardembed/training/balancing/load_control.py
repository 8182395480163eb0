"""Decides how much work the hosts for which the others wait give up.

A host's delay is how much later than the median host's its vectors arrive, as a fraction of the
step time. All hosts compute the same results from the same delays.

See journal/design/load-balancing.md.
"""

import numpy as np
from numpy.typing import NDArray

# A longer delay is a stall, which says little about the host.
MAX_DELAY = 0.8

MAX_SHARE_CHANGE = 0.08
# Equal hosts have delays too. They are larger if fewer hosts measure them.
TOLERATED_DELAY, TOLERATED_DELAY_SUM = 0.03, 0.6
# A change is observed seven steps later. A share of 1 shortens the delay by a quarter of a step,
# and by more than half on saturated links, where the loop oscillates with a gain of 0.4.
SHARE_GAIN = 0.2

# The weight of the latest step in the moving average of the delays.
SMOOTHING = 0.1
# The delay that twice the samples would add. It accumulates over the phases of a step. A value
# below half the true one makes the counts oscillate.
SAMPLE_DELAY = 1.6
# Hosts whose delays differ by less keep the micro-batches of the plan.
MIN_DELAY_GAP = 0.3
# A slow host's excess delays all hosts, whereas they divide its shortfall. So this part of each
# micro-batch that it has given up, after the first, still counts. From 1 on, they would not return.
SLOW_HOST_MARGIN = 0.5
# A host gives up at most half of its planned micro-batches. Its buffers grow by at most a quarter.
MAX_DECREASE_FRACTION, MAX_INCREASE_FRACTION = 0.5, 0.25


def get_tolerated_delay(host_count: int) -> float:
    return TOLERATED_DELAY + TOLERATED_DELAY_SUM / host_count


def adjust_shares(avoided_shares: NDArray[np.float64], delays: NDArray[np.float64]) -> None:
    """Integrate `delays` to the share of the rows with several users that each host avoids."""
    errors = delays - get_tolerated_delay(len(delays))
    changes = np.clip(SHARE_GAIN * errors, -MAX_SHARE_CHANGE, MAX_SHARE_CHANGE)
    np.clip(avoided_shares + changes, 0, 1, out=avoided_shares)


def get_micro_batch_delay(planned_counts: NDArray[np.int64]) -> float:
    """Return the delay that one more micro-batch is expected to add."""
    return SAMPLE_DELAY * np.count_nonzero(planned_counts) / int(planned_counts.sum())


def average_delays(
    plan_delays: NDArray[np.float64],
    delays: NDArray[np.float64],
    planned_counts: NDArray[np.int64],
    extra_counts: NDArray[np.int64],
) -> None:
    """Add a step with `extra_counts` to the average of the delays without extra micro-batches."""
    own_delays = np.clip(delays, -MAX_DELAY, MAX_DELAY)
    own_delays -= get_micro_batch_delay(planned_counts) * extra_counts
    plan_delays += SMOOTHING * (own_delays - plan_delays)


def choose_extra_counts(
    plan_delays: NDArray[np.float64],
    planned_counts: NDArray[np.int64],
    extra_counts: NDArray[np.int64],
) -> NDArray[np.int64]:
    """Return `extra_counts` after micro-batches have passed from the latest to the earliest hosts.

    Each one narrows the gap between its two hosts, so the loop ends. One that restores the plan
    needs no more than that, and others need MIN_DELAY_GAP.
    """
    unit_delay, counts = get_micro_batch_delay(planned_counts), extra_counts.copy()
    min_gap = max(MIN_DELAY_GAP, 2 * unit_delay)
    if not counts.any() and np.ptp(plan_delays) <= min_gap:  # The usual case must be cheap.
        return counts
    bonus = (min_gap - 1.01 * unit_delay) / 2
    min_counts = -(MAX_DECREASE_FRACTION * planned_counts).astype(np.int64)
    max_counts = (MAX_INCREASE_FRACTION * planned_counts).astype(np.int64)
    while True:
        margins = SLOW_HOST_MARGIN * np.maximum(-counts - 1, 0)
        delays = plan_delays + unit_delay * (counts + margins)
        givers = np.where(counts > min_counts, delays + bonus * (counts > 0), -np.inf)
        takers = np.where(counts < max_counts, delays - bonus * (counts < 0), np.inf)
        # The delays of healthy hosts hardly show their loads, so each further extra one costs more.
        givers += unit_delay * np.maximum(counts - 1, 0)
        takers += unit_delay * np.maximum(counts, 0)
        giver, taker = givers.argmax(), takers.argmin()
        if not givers[giver] - takers[taker] > min_gap:
            return counts
        counts[giver] -= 1
        counts[taker] += 1
