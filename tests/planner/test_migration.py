import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.data.generator.workloads import SyntheticTable
from shardembed.planner import search
from shardembed.planner.correction import Conditions, Correction
from shardembed.planner.cost.estimate import COUNTER_NAMES
from shardembed.planner.drift import DriftDetector, TrafficCounters
from shardembed.planner.exchange_settings import PlanResult, estimate_plan
from shardembed.planner.migration import compute_moved_bytes
from shardembed.planner.review import ChangeHistory, PlanReview, Window
from tests.support.planning import (
    build_access_profile,
    build_cluster,
    build_job,
    check_plan,
    create_checked_plan,
    draw_statistics,
    draw_workload,
    force_settings,
)


def change_members(job, statistics, old_count, indices):
    """Return the old plan, the new result, and the fraction of all table bytes that moves."""
    old = create_checked_plan(job, statistics, build_cluster(old_count))
    cluster = build_cluster(len(indices))
    new = create_checked_plan(job, statistics, cluster, old.plan, indices)
    best = create_checked_plan(job, statistics, cluster)
    assert new.estimate.step_seconds < 1.06 * best.estimate.step_seconds
    moved = compute_moved_bytes(
        build_access_profile(job, statistics, cluster), new.plan, old.plan, indices
    )
    return old.plan, new.plan, sum(moved) / sum(host.shard_bytes for host in old.estimate.hosts)


@pytest.mark.parametrize("indices", [[0, 2, 3], [3, None, 0, 2]], ids=["shrink", "replace"])
def test_survivors_keep_all_of_their_shards(indices):
    job, statistics = draw_workload("marketplace", 16_000_000)
    old, new, moved_fraction = change_members(job, statistics, 4, indices)
    held = {(indices[host], shard) for host, shard in new.iterate_shards()}
    for host, shard in old.iterate_shards():
        assert host == 1 or shard.table_index == len(job.tables) or (host, shard) in held
    assert moved_fraction < 0.27


def test_a_lost_row_block_is_shared_among_the_survivors():
    tables = (SyntheticTable("item", 50_000_000),)
    _, _, moved_fraction = change_members(build_job(tables), draw_statistics(tables), 4, [0, 1, 2])
    assert moved_fraction < 0.27


def test_a_new_host_takes_at_most_its_share():
    job, statistics = draw_workload("marketplace", 16_000_000)
    assert 0 < change_members(job, statistics, 4, [0, 1, 2, 3, None])[2] < 0.25


def test_the_same_members_keep_their_plan():
    job, statistics = draw_workload("marketplace", 16_000_000)
    old, new, _ = change_members(job, statistics, 4, [0, 1, 2, 3])
    assert new == old


@pytest.fixture
def forbid_search(monkeypatch):
    return lambda: monkeypatch.delattr(search, "search_best_plan")


def test_a_spare_in_the_lost_index_runs_the_same_plan_without_a_search(forbid_search):
    job, statistics = draw_workload("marketplace", 16_000_000)
    cluster = build_cluster(5, gigabits=1)
    cluster = replace(
        cluster, hosts=(replace(cluster.hosts[0], link_factor=0.5), *cluster.hosts[1:])
    )
    old = create_checked_plan(job, statistics, cluster).plan
    assert old.micro_batch_counts and old.relocation_pool_row_count
    forbid_search()
    for indices in ([0, 1, 2, 3, 4], [0, None, 2, None, 4]):
        assert create_checked_plan(job, statistics, build_cluster(5), old, indices).plan == old


@pytest.mark.parametrize("relocation", [False, True])
def test_the_survivors_receive_even_shares_of_a_lost_host(relocation, forbid_search):
    job, statistics = draw_workload("marketplace", 32_000_000)
    job, cluster = force_settings(job, relocation=relocation), build_cluster(7, 2, gigabits=1)
    old = create_checked_plan(job, statistics, build_cluster(8, 2, gigabits=1))
    forbid_search()
    for lost_index in range(8):
        indices = [index for index in range(8) if index != lost_index]
        new = create_checked_plan(job, statistics, cluster, old.plan, indices)
        profile = build_access_profile(job, statistics, cluster)
        moved = compute_moved_bytes(profile, new.plan, old.plan, indices)
        assert sum(moved) < 1.01 * old.estimate.hosts[lost_index].shard_bytes
        assert max(moved) < 1.5 * np.mean(moved)
        assert (
            new.estimate.exchange_bytes_per_sample < 1.03 * old.estimate.exchange_bytes_per_sample
        )
        flags = [[table.is_relocated for table in each.plan.tables] for each in (old, new)]
        assert flags[0] == flags[1]


def test_only_the_joining_hosts_receive_shards():
    job, statistics = draw_workload("marketplace", 16_000_000)
    old = create_checked_plan(job, statistics, build_cluster(6)).plan
    indices, cluster = [0, 1, None, 2, 3, 4, 5, None], build_cluster(8)
    new = create_checked_plan(job, statistics, cluster, old, indices).plan
    moved = compute_moved_bytes(build_access_profile(job, statistics, cluster), new, old, indices)
    assert [size > 2**20 for size in moved] == [index is None for index in indices]


def build_tables(lengths):
    return tuple(
        SyntheticTable(f"table_{index}", 200_000, mean_length=length)
        for index, length in enumerate(lengths)
    )


EARLY_TABLES, LATE_TABLES = build_tables([1] * 8), build_tables([20] * 2 + [1] * 6)


def propose(tables, remaining_step_count):
    """Return the plan for the early input, and the one that follows a review of `tables`."""
    job, cluster = build_job(EARLY_TABLES), build_cluster(4)
    early = create_checked_plan(job, draw_statistics(EARLY_TABLES), cluster)
    profile = build_access_profile(job, draw_statistics(tables, seed=1), cluster)
    review = PlanReview(profile, early, Correction(), ChangeHistory())
    review.replace_profile(profile)
    running = PlanResult(early.plan, estimate_plan(profile, early.plan))
    conditions = Conditions(Correction(), np.ones(4), np.ones(4))
    window = Window(5.0, running.estimate.step_seconds, conditions, remaining_step_count, 0.0)
    proposal = next(filter(None, (review.add_window(window) for _ in range(10))), running)
    check_plan(proposal.plan, profile.layouts, 4)
    return early.plan, proposal


def test_a_new_plan_is_proposed_only_if_it_pays_for_the_move():
    plan, late = propose(LATE_TABLES, remaining_step_count=10**5)
    _, nearly_finished = propose(LATE_TABLES, remaining_step_count=3)
    assert nearly_finished.plan == plan
    assert late.plan.tables[0].scheme == "pooled"
    assert late.estimate.step_seconds < 0.6 * nearly_finished.estimate.step_seconds
    assert propose(EARLY_TABLES, remaining_step_count=10**9)[1].plan == plan


def count_traffic(estimate, step_count, factors=None):
    counts = np.array([[getattr(host, name) for name in COUNTER_NAMES] for host in estimate.hosts])
    counts *= step_count * (1 if factors is None else factors)
    return [TrafficCounters(step_count * estimate.batch_size, *row) for row in counts]


def test_drift_needs_changed_counters_from_enough_samples_and_is_reported_once():
    early, late = (propose(tables, 0)[1].estimate for tables in (EARLY_TABLES, LATE_TABLES))
    detector = DriftDetector(early)
    assert not detector.check_counters(count_traffic(late, 1))
    assert detector.check_counters(count_traffic(late, 10))
    assert not detector.check_counters(count_traffic(late, 10))
    assert not DriftDetector(late).check_counters(count_traffic(late, 10))


@pytest.mark.parametrize("host_count", [16, 256, 1000])
def test_noise_is_no_drift_on_any_host_count_but_one_hot_host_is(host_count):
    job = force_settings(build_job(EARLY_TABLES), relocation=False)
    estimate = create_checked_plan(job, draw_statistics(EARLY_TABLES), build_cluster(1)).estimate
    estimate = replace(estimate, hosts=estimate.hosts * host_count)
    detector, random = DriftDetector(estimate), np.random.default_rng(0)
    for _ in range(20):
        factors = random.normal(1, 0.04, (host_count, len(COUNTER_NAMES)))
        assert not detector.check_counters(count_traffic(estimate, host_count, factors))
    factors[3:5, COUNTER_NAMES.index("lookup_count")] = 0.75, 1.25
    assert not detector.check_counters(count_traffic(estimate, host_count, factors))
    factors[3, COUNTER_NAMES.index("served_row_count")] = 1.3
    assert detector.check_counters(count_traffic(estimate, host_count, factors))


@pytest.mark.parametrize("gigabits", [1, 5, 100])
def test_a_new_host_gets_shards_even_if_that_gains_little_time(gigabits):
    job, statistics = draw_workload("marketplace", 16_000_000)
    old = create_checked_plan(job, statistics, build_cluster(7, gigabits=gigabits))
    cluster = build_cluster(8, gigabits=gigabits)
    new = create_checked_plan(job, statistics, cluster, old.plan, [*range(7), None])
    assert new.estimate.hosts[-1].shard_count > 0


def test_lost_pooled_tables_are_cut_as_far_as_that_is_faster():
    """With at most 3% more traffic, one survivor received seven times its share."""
    job, statistics = draw_workload("long_bags", 32_000_000)
    old = create_checked_plan(job, statistics, build_cluster(8, 2, gigabits=5))
    cluster, indices = build_cluster(7, 2, gigabits=5), list(range(1, 8))
    new = create_checked_plan(job, statistics, cluster, old.plan, indices)
    profile = build_access_profile(job, statistics, cluster)
    moved = compute_moved_bytes(profile, new.plan, old.plan, indices)
    assert max(moved) < 1.5 * np.mean(moved)
    assert new.estimate.step_seconds < 1.25 * old.estimate.step_seconds


def test_survivors_keep_their_shards_if_one_disk_has_no_room_for_more(forbid_search):
    job, statistics = draw_workload("marketplace", 16_000_000)
    job = force_settings(job, relocation=False)
    old, indices = create_checked_plan(job, statistics, build_cluster(6)), [0, 1, 2, 3]
    cluster = build_cluster(4)
    unlimited = create_checked_plan(job, statistics, cluster, old.plan, indices)
    small_host = replace(
        cluster.hosts[0], disk_bytes=int(0.95 * unlimited.estimate.hosts[0].disk_bytes)
    )
    cluster = replace(cluster, hosts=(small_host, *cluster.hosts[1:]))
    forbid_search()
    new = create_checked_plan(job, statistics, cluster, old.plan, indices)
    assert new.estimate.hosts[0].disk_bytes <= small_host.disk_bytes
    kept = {each for each in old.plan.iterate_shards() if each[0] in indices}
    assert {each for each in kept if each[1].table_index < len(job.tables)} <= set(
        new.plan.iterate_shards()
    )
