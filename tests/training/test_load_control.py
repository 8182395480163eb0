"""The control loops that move shared rows and micro-batches away from late hosts."""

import collections

import numpy as np
import pytest

from shardembed.training.balancing import load_control
from shardembed.training.balancing.load_control import adjust_shares, get_tolerated_delay

# From a decision to the report of its effect.
LOOP_STEP_COUNT = 7
PLANNED_COUNTS = np.full(8, 8)


def simulate_shares(shares, own_delays, share_delay, step_count):
    """A share of 1 shortens a host's delay by `share_delay`."""
    history = collections.deque([shares.copy()] * LOOP_STEP_COUNT)
    for _ in range(step_count):
        adjust_shares(shares, own_delays - share_delay * history.popleft())
        history.append(shares.copy())


def simulate_counts(own_delays, sample_delay=load_control.SAMPLE_DELAY):
    """Return the extra micro-batches in each step. `own_delays` has one row per step."""
    history, averages = [np.zeros(8, np.int64)] * LOOP_STEP_COUNT, np.zeros(8)
    for delays in own_delays:
        counts = history[-LOOP_STEP_COUNT]
        observed = delays + sample_delay * counts / PLANNED_COUNTS
        load_control.average_delays(averages, observed, PLANNED_COUNTS, counts)
        history.append(load_control.choose_extra_counts(averages, PLANNED_COUNTS, history[-1]))
    return np.array(history[LOOP_STEP_COUNT:])


@pytest.mark.parametrize("share_delay", [0.25, 0.7])
def test_shares_settle_at_the_tolerated_delay_and_return_to_zero(share_delay):
    shares = np.zeros(4)
    own_delays = get_tolerated_delay(4) + np.array([-0.3, -0.01, 0.4 * share_delay, 5.0])
    simulate_shares(shares, own_delays, share_delay, 100)
    assert shares == pytest.approx([0, 0, 0.4, 1], abs=0.01)
    simulate_shares(shares, np.zeros(4), share_delay, 60)
    assert not shares.any()


@pytest.mark.parametrize("sample_delay", [1.2, 1.6, 2.4])
def test_a_late_host_gives_up_micro_batches_until_it_recovers(sample_delay):
    own_delays = np.zeros((200, 8))
    own_delays[:100, 3] = 0.9
    counts = simulate_counts(own_delays, sample_delay)
    assert not counts.sum(axis=1).any()
    assert (counts[60:100] == counts[60]).all()
    assert counts[60, 3] <= -2
    assert counts[60].max() == 1
    assert not counts[160:].any()


def test_a_slow_host_ends_up_early_and_the_others_share_its_micro_batches_evenly():
    """The delays are those that were measured on 5 hosts with one link at 60%."""
    plan_delays = np.array([-0.35, -0.25, -0.2, -0.05, 0.62])
    planned_counts, counts = np.array([13, 13, 13, 13, 12]), np.zeros(5, np.int64)
    counts = load_control.choose_extra_counts(plan_delays, planned_counts, counts)
    assert counts[4] <= -5 and counts.max() == 2
    assert not load_control.choose_extra_counts(np.zeros(5), planned_counts, counts).any()


def test_noise_and_single_stalls_move_no_micro_batch():
    own_delays = np.random.default_rng(0).normal(0, 0.1, (500, 8))
    own_delays[::50, 2] = 100
    assert not simulate_counts(own_delays).any()


@pytest.mark.parametrize("seed", range(5))
def test_counts_stay_within_their_limits(seed):
    rng = np.random.default_rng(seed)
    planned_counts, counts = rng.integers(0, 12, 30), np.zeros(30, np.int64)
    for _ in range(20):
        counts = load_control.choose_extra_counts(rng.normal(0, 3, 30), planned_counts, counts)
        assert counts.any()
        assert counts.sum() == 0
        assert ((-planned_counts / 2 <= counts) & (counts <= planned_counts / 4)).all()
