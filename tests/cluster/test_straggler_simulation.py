"""The reaction to slow hosts, from synthetic timings of 4 to 1,000 hosts."""

import numpy as np
import pytest

from shardembed.cluster.common.job_metadata import MemberRecord
from shardembed.cluster.coordinator.observation import (
    AgentView,
    GenerationView,
    Observation,
    Policy,
)
from shardembed.cluster.coordinator.rules.members import select_members
from shardembed.cluster.coordinator.stragglers.straggler_detection import (
    HostLoad,
    measure_slowdowns,
)
from shardembed.cluster.coordinator.stragglers.straggler_policy import (
    HostSpeed,
    Reaction,
    decide_reaction,
)
from shardembed.cluster.coordinator.stragglers.straggler_tracker import (
    ChangeConditions,
    StragglerTracker,
)
from shardembed.telemetry.resource_usage import ResourceUsage

PAUSE_SECONDS, CHECK_SECONDS, COMMIT_SECONDS = 14, 2, 60
# The part of the slowest host's time that its workers spend in tasks.
TASK_FRACTION = 0.55


class SimulatedCluster:
    """Each step takes as long as its slowest member's work, which varies by 10%."""

    def __init__(self, host_count, spare_count, seed):
        self.random = np.random.default_rng(seed)
        self.records = [
            MemberRecord(agent_id=str(index), name=str(index), address="", disk_id=str(index))
            for index in range(host_count + spare_count)
        ]
        self.members, self.policy = list(range(host_count)), Policy(max_host_count=host_count)
        self.tracker, self.change_times, self.time = StragglerTracker(), [], 0
        self.link_slowdowns = np.ones(len(self.records))
        self.disk_slowdowns = np.ones(len(self.records))
        self.write_seconds = 0.0  # Of the median disk, in each commit.
        self.commit_fraction = 0.0  # The part of the steps that waits for commits.
        self.noise = 0.1

    def run_steps(self, slowdowns, seconds):
        """Return the number of steps. One takes a second on hosts with a slowdown of 1."""
        step_count, stop_time = 0.0, self.time + seconds
        while self.time < stop_time:
            times = slowdowns[self.members] * self.random.lognormal(
                0, self.noise, len(self.members)
            )
            step_count += CHECK_SECONDS / times.max() * len(times) / self.policy.max_host_count
            self.time += CHECK_SECONDS
            self.record_step(times)
            self.change_members()
        return step_count

    def record_step(self, times):
        rates = 1e8 / self.link_slowdowns[self.members] * self.random.lognormal(0, 0.2, len(times))
        disk_slowdowns = self.disk_slowdowns[self.members]
        disk_seconds = self.write_seconds * disk_slowdowns - self.time % COMMIT_SECONDS
        columns = (
            TASK_FRACTION * times / times.max(),
            rates,
            np.clip(disk_seconds / CHECK_SECONDS, 0, 1),
            2e8 / disk_slowdowns,
        )
        loads = [
            HostLoad(
                ResourceUsage(
                    task_fraction,
                    connection_count=8,
                    link_fraction=1,
                    median_bytes_per_second=link_rate,
                    disk_fraction=disk_fraction,
                    disk_bytes_per_second=disk_rate,
                    usual_disk_bytes_per_second=disk_rate,
                ),
                commit_fraction=self.commit_fraction,
            )
            for task_fraction, link_rate, disk_fraction, disk_rate in np.transpose(columns).tolist()
        ]
        members = [self.records[index] for index in self.members]
        self.tracker.remove_expired(self.time)
        self.tracker.record_measurements(members, measure_slowdowns(loads), CHECK_SECONDS)
        used = {*self.members, *map(int, self.tracker.penalized)}
        spares = [(each, 1.0) for index, each in enumerate(self.records) if index not in used]
        self.tracker.penalize_hosts(members, ChangeConditions(spares, PAUSE_SECONDS), self.time)

    def change_members(self):
        penalized, member_ids = self.tracker.penalized, tuple(map(str, self.members))
        if not any(penalized[key].is_replaceable for key in penalized.keys() & member_ids):
            return
        agents = [AgentView(r.name, r.name, straggler=penalized.get(r.name)) for r in self.records]
        observation = Observation("0", tuple(agents), generation=GenerationView(member_ids))
        members = list(map(int, select_members(observation, self.policy, agents)))
        if members != self.members:
            self.change_times.append(self.time)
            self.members, self.time = members, self.time + PAUSE_SECONDS


@pytest.mark.parametrize("host_count", [4, 20, 100, 1000])
def test_all_slow_hosts_are_replaced_in_one_change(host_count):
    slow_count = max(host_count // 20, 1)
    cluster = SimulatedCluster(host_count, slow_count, seed=host_count)
    slowdowns = cluster.random.uniform(0.9, 1.1, host_count + slow_count)
    healthy_step_count = cluster.run_steps(slowdowns, 60)
    slow_indices = cluster.random.choice(host_count, slow_count, replace=False)
    slowdowns[slow_indices] *= 3
    cluster.run_steps(slowdowns, 90)
    assert len(cluster.change_times) == 1
    assert set(cluster.members) == set(range(len(slowdowns))) - set(slow_indices)
    assert cluster.run_steps(slowdowns, 60) > 0.9 * healthy_step_count


@pytest.mark.parametrize("host_count", [4, 16, 256, 1000])
def test_a_healthy_cluster_keeps_its_members(host_count):
    """Processors differ by 2 times, links by 3, and steal time changes every minute."""
    cluster = SimulatedCluster(host_count, 5, seed=host_count)
    processors, cluster.link_slowdowns = (
        spread ** cluster.random.random(host_count + 5) for spread in (2, 3)
    )
    for _ in range(8):
        cluster.run_steps(processors / (1 - cluster.random.beta(1, 12, host_count + 5)), 60)
    assert not cluster.change_times
    assert not any(each.is_degraded for each in cluster.tracker.penalized.values())


def build_cluster_with_disk_spread(host_count, write_seconds):
    """Disk speeds are log-normal: the slowest of 1,000 has about a fifth of the median's."""
    cluster = SimulatedCluster(host_count, 5, seed=host_count)
    cluster.disk_slowdowns = cluster.random.lognormal(0, 0.5, host_count + 5)
    cluster.write_seconds = write_seconds
    return cluster


@pytest.mark.parametrize("write_seconds", [3, 8])
@pytest.mark.parametrize("host_count", [4, 16, 256, 1000])
def test_a_healthy_spread_of_disk_speeds_causes_no_change(host_count, write_seconds):
    cluster = build_cluster_with_disk_spread(host_count, write_seconds)
    cluster.run_steps(np.ones(host_count + 5), 4 * COMMIT_SECONDS)
    assert not cluster.tracker.penalized


@pytest.mark.parametrize("host_count", [4, 16, 256, 1000])
def test_only_the_degraded_disk_of_a_spread_is_replaced(host_count):
    cluster = build_cluster_with_disk_spread(host_count, 3)
    cluster.disk_slowdowns[1] = 50
    cluster.run_steps(np.ones(host_count + 5), 2 * COMMIT_SECONDS)
    assert (len(cluster.change_times), [*cluster.tracker.penalized]) == (1, ["1"])


@pytest.mark.parametrize(("commit_fraction", "expected_ids"), [(0.02, []), (0.5, ["1"])])
def test_a_slightly_slow_disk_is_replaced_only_if_steps_wait(commit_fraction, expected_ids):
    cluster = build_cluster_with_disk_spread(16, 8)
    cluster.disk_slowdowns[1], cluster.commit_fraction = 6, commit_fraction
    cluster.run_steps(np.ones(21), 4 * COMMIT_SECONDS)
    assert [*cluster.tracker.penalized] == expected_ids


@pytest.mark.parametrize(("noise", "change_count"), [(0.02, 1), (0.3, 0)])
def test_the_noise_of_the_other_hosts_limits_the_gain(noise, change_count):
    """With more noise, the slowest of 499 healthy hosts usually takes as long as the slow one."""
    cluster = SimulatedCluster(500, 1, seed=0)
    cluster.noise, slowdowns = noise, np.ones(501)
    slowdowns[0] = 2.6
    cluster.run_steps(slowdowns, 200)
    assert len(cluster.change_times) == change_count


def test_steady_hosts_of_one_type_get_no_penalty():
    cluster = SimulatedCluster(1000, 5, seed=1)
    cluster.link_slowdowns = cluster.random.lognormal(0, 0.25, 1005)
    cluster.run_steps(cluster.random.lognormal(0, 0.1, 1005), 200)
    assert not cluster.tracker.penalized


def measure_pause_fraction(burst_seconds, seed):
    """The slow hosts have their own generator, so they do not depend on the times of changes."""
    cluster, random = SimulatedCluster(40, 20, seed), np.random.default_rng(seed)
    while cluster.time < 1800:
        slowdowns = np.ones(60)
        slowdowns[random.choice(60, 3)] = 3
        cluster.run_steps(slowdowns, burst_seconds)
    return len(cluster.change_times) * PAUSE_SECONDS / cluster.time


@pytest.mark.parametrize("burst_seconds", [20, 40, 60, 120, 300])
def test_slowdowns_that_move_between_hosts_cause_few_changes(burst_seconds):
    fractions = [measure_pause_fraction(burst_seconds, burst_seconds + each) for each in range(10)]
    assert np.mean(fractions) < 0.06
    assert max(fractions) < 0.065  # Eight changes.


def test_the_slowest_host_does_not_hide_the_others():
    cluster = SimulatedCluster(488, 12, seed=0)
    slowdowns = np.ones(500)
    slowdowns[:12] = [6.6, *np.linspace(4, 3, 11)]
    cluster.run_steps(slowdowns, 60)
    assert (len(cluster.change_times), cluster.members) == (1, list(range(12, 500)))


def build_speeds(slowdowns, slow_seconds=60.0, host_count=40):
    speeds = [HostSpeed(each, 0.8 * each / max(slowdowns), slow_seconds) for each in slowdowns]
    return speeds + [HostSpeed()] * (host_count - len(speeds))


@pytest.mark.parametrize(
    ("slowdowns", "spare_slowdowns", "expected"),
    [
        ([2.5, 2.5], [1, 1, 1], Reaction([0, 1])),
        ([2.5, 2.5], [1], Reaction((), [0, 1])),  # The other would set the rate.
        ([2.5], [2.4], Reaction((), [0])),
        ([2.5, 4], [], Reaction([1])),
        ([4, 4, 4], [1], Reaction([0, 1, 2])),
        ([1.9], [1], Reaction((), [0])),
    ],
)
def test_reaction_depends_on_the_spares(slowdowns, spare_slowdowns, expected):
    assert decide_reaction("cpu", build_speeds(slowdowns), spare_slowdowns, 10.0) == expected


def test_a_change_must_repay_its_pause():
    """The host costs 60% of the time."""
    assert decide_reaction("cpu", build_speeds([4], 49), [1], 30.0) == Reaction()
    assert decide_reaction("cpu", build_speeds([4], 51), [1], 30.0) == Reaction([0])
    assert not decide_reaction("cpu", build_speeds([4], 51), [1], 30.0, 99.0).leaving_indices
    assert decide_reaction("cpu", build_speeds([4], 51), [1], 30.0, 101.0) == Reaction([0])


def test_a_host_with_less_evidence_joins_a_change_that_is_due():
    first, second, *others = build_speeds([5, 2.8])
    for later in (second._replace(slow_seconds=5.0), HostSpeed(2.8, is_reported=True)):
        assert decide_reaction("cpu", [first, later, *others], [1, 1], 20.0) == Reaction([0, 1])
        assert decide_reaction("cpu", [later, *others], [1, 1], 20.0) == Reaction()
