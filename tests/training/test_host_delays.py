"""The control loop that moves shared rows away from late hosts."""

import collections

import numpy as np
import pytest

from shardembed.training.host_delays import TOLERATED_DELAY, adjust_shares

LOOP_STEP_COUNT = 5


def simulate_shares(shares, own_delays, step_count):
    """A share of 1 shortens a host's delay by a quarter of a step, LOOP_STEP_COUNT steps later."""
    history = collections.deque([shares.copy()] * LOOP_STEP_COUNT)
    for _ in range(step_count):
        adjust_shares(shares, own_delays - history.popleft() / 4)
        history.append(shares.copy())


def test_shares_settle_at_the_tolerated_delay_and_return_to_zero():
    shares = np.zeros(4)
    simulate_shares(shares, np.array([-0.1, 0.02, TOLERATED_DELAY + 0.1, 5.0]), 80)
    assert shares == pytest.approx([0, 0, 0.4, 1], abs=0.01)
    simulate_shares(shares, np.zeros(4), 40)
    assert not shares.any()


def test_one_stall_moves_few_rows():
    shares = np.zeros(1)
    adjust_shares(shares, np.array([100.0]))
    assert shares[0] <= 0.1
