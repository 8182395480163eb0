"""The control loop that moves shared rows and micro-batches away from late hosts."""

import numpy as np
import pytest

from shardembed.training.balancing import load_control

# From a decision to the report of its effect.
LOOP_STEP_COUNT = 8
PLANNED_COUNT = 8


def simulate_hosts(own_delays, share_delay=0.3, sample_delay=1.6):
    """Return the avoided shares, the extra micro-batches and the delays in each step.

    `own_delays` has one row per step, with the delays that hosts have under the plan.
    """
    host_count = own_delays.shape[1]
    planned_counts, mean_delays = np.full(host_count, PLANNED_COUNT), np.zeros(host_count)
    reductions = [np.zeros(host_count)] * LOOP_STEP_COUNT
    counts, delays = [np.zeros(host_count, np.int64)] * LOOP_STEP_COUNT, []
    for step, step_delays in enumerate(own_delays):
        shares = load_control.get_avoided_shares(reductions[step])
        observed = step_delays - share_delay * shares + sample_delay * counts[step] / PLANNED_COUNT
        delays.append(observed - np.median(observed))
        load_control.average_delays(mean_delays, delays[-1])
        reductions.append(
            load_control.adjust_reductions(
                reductions[-1], reductions[step], delays[-1], planned_counts
            )
        )
        counts.append(load_control.choose_extra_counts(reductions[-1], mean_delays, planned_counts))
    shares = load_control.get_avoided_shares(np.array(reductions))
    return shares[LOOP_STEP_COUNT:], np.array(counts[LOOP_STEP_COUNT:]), np.array(delays)


@pytest.mark.parametrize("share_delay", [0.25, 0.7])
def test_shared_rows_suffice_for_a_slightly_late_host_and_return(share_delay):
    own_delays = np.zeros((250, 4))
    # The tolerated delay of 4 hosts, and the excess that offsets the decay.
    settled_delay = 0.23 + 0.02
    own_delays[:150, 2] = settled_delay + 0.4 * share_delay
    shares, counts, delays = simulate_hosts(own_delays, share_delay)
    assert shares[100:150, 2] == pytest.approx(0.4, abs=0.01)
    assert delays[100:150, 2] == pytest.approx(settled_delay, abs=0.01)
    assert not shares[:, [0, 1, 3]].any() and not shares[210:].any()
    assert not counts.any()


def test_tolerated_delay_moves_no_work_and_a_long_one_moves_the_maximum():
    own_delays = np.zeros((100, 4))
    own_delays[:, 2] = 0.23 - 0.01
    assert not simulate_hosts(own_delays)[0].any()
    own_delays[:, 2] = 5.0
    shares, counts, _ = simulate_hosts(own_delays)
    assert (shares[60:] == [0, 0, 1, 0]).all() and (counts[60:] == [2, 2, -6, 2]).all()


@pytest.mark.parametrize("own_delay", [0.9, 1.1])
@pytest.mark.parametrize("sample_delay", [1.2, 1.6, 2.4])
def test_a_late_host_gives_up_micro_batches_until_it_recovers(sample_delay, own_delay):
    own_delays = np.zeros((300, 8))
    own_delays[:200, 3] = own_delay
    shares, counts, delays = simulate_hosts(own_delays, sample_delay=sample_delay)
    assert not counts.sum(axis=1).any()
    assert (counts[20:200, 3] <= -2).all() and (shares[20:200, 3] == 1).all()
    assert np.abs(counts[60:200, 3] - np.median(counts[60:200, 3])).max() <= 1
    assert np.diff(counts[60:200, 3]).astype(bool).mean() < 0.1
    assert delays[60:200, 3].mean() < 0.05
    assert counts.max() == 1
    assert not counts[260:].any()


def test_slow_hosts_among_many_noisy_ones_cease_to_be_late():
    """The noise and the delays are those of 32 virtual machines with three limited links."""
    own_delays = np.random.default_rng(0).normal(0, 0.13, (300, 32))
    own_delays[:, :3] += [1.4, 1.0, 0.6]
    _, counts, delays = simulate_hosts(own_delays)
    assert (delays[40:, :3].mean(axis=0) < 0.15).all()
    assert counts[:, 3:].min() == 0 and counts.max() == 1


def test_the_earliest_hosts_share_the_micro_batches_evenly():
    """The delays are those that were measured on 5 hosts with one link at 60%."""
    mean_delays = np.array([-0.35, -0.25, -0.2, -0.05, 0.0])
    reductions, planned_counts = np.array([0, 0, 0, 0, 1.1]), np.array([13, 13, 13, 13, 12])
    counts = load_control.choose_extra_counts(reductions, mean_delays, planned_counts)
    assert counts.tolist() == [2, 2, 1, 1, -6]


def test_noise_and_single_stalls_move_no_micro_batch():
    own_delays = np.random.default_rng(0).normal(0, 0.1, (500, 8))
    own_delays[::50, 2] = 100
    assert not simulate_hosts(own_delays)[1].any()


def test_strong_noise_does_not_make_all_hosts_give_up_work():
    own_delays = np.random.default_rng(0).normal(0, 0.3, (2000, 64))
    shares, counts, _ = simulate_hosts(own_delays)
    assert shares[1000:].mean() < 0.25
    assert (counts[1000:] < 0).mean() < 0.01


@pytest.mark.parametrize("seed", range(5))
def test_counts_stay_within_their_limits(seed):
    rng = np.random.default_rng(seed)
    planned_counts, reductions = rng.integers(0, 12, 30), rng.uniform(0, 3, 30)
    for _ in range(20):
        reductions = reductions * (rng.random(30) < 0.7) + rng.uniform(0, 3) * (
            rng.random(30) < 0.2
        )
        delays = rng.normal(0, 3, 30)
        reductions = load_control.adjust_reductions(reductions, reductions, delays, planned_counts)
        counts = load_control.choose_extra_counts(reductions, delays, planned_counts)
        assert counts.any()
        assert counts.sum() == 0
        assert ((-0.75 * planned_counts <= counts) & (counts <= planned_counts / 4)).all()
