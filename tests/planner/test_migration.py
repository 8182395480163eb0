import pytest

from shardembed.config.tables import build_table_layouts
from shardembed.data.workloads import SyntheticTable
from shardembed.planner.drift import TrafficCounters, has_traffic_drifted
from shardembed.planner.migration import compute_moved_bytes
from shardembed.planner.review import review_plan
from tests.support.planning import (
    DENSE_ROW_COUNT,
    build_access_profile,
    build_cluster,
    build_job,
    check_plan,
    create_checked_plan,
    draw_statistics,
    draw_workload,
    simulate_measurement,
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


def build_tables(lengths):
    return tuple(
        SyntheticTable(f"table_{index}", 200_000, mean_length=length)
        for index, length in enumerate(lengths)
    )


EARLY_TABLES, LATE_TABLES = build_tables([1] * 8), build_tables([20] * 2 + [1] * 6)


def propose(tables, remaining_step_count):
    job, cluster = build_job(EARLY_TABLES), build_cluster(4)
    plan = create_checked_plan(job, draw_statistics(EARLY_TABLES), cluster).plan
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    statistics = draw_statistics(tables, seed=1)
    profile = build_access_profile(job, statistics, cluster)
    measurements = [simulate_measurement(profile, plan)]
    proposal = review_plan(profile, measurements, remaining_step_count, 0, True).result
    check_plan(proposal.plan, layouts, 4)
    return plan, proposal


def test_a_new_plan_is_proposed_only_if_it_pays_for_the_move():
    plan, late = propose(LATE_TABLES, remaining_step_count=10**5)
    _, nearly_finished = propose(LATE_TABLES, remaining_step_count=3)
    assert nearly_finished.plan == plan
    assert late.plan.tables[0].scheme == "pooled"
    assert late.estimate.step_seconds < 0.6 * nearly_finished.estimate.step_seconds
    assert propose(EARLY_TABLES, remaining_step_count=10**9)[1].plan == plan


def count_traffic(estimate, step_count):
    counters = [TrafficCounters() for _ in estimate.hosts]
    for host, host_counters in zip(estimate.hosts * step_count, counters * step_count, strict=True):
        counts = (host.lookup_count, host.request_count, host.served_row_count)
        host_counters.add(estimate.batch_size, *counts, host.updated_row_count)
    return counters


def test_drift_needs_changed_counters_from_enough_samples():
    early, late = (propose(tables, 0)[1].estimate for tables in (EARLY_TABLES, LATE_TABLES))
    assert has_traffic_drifted(early, count_traffic(late, 10))
    assert not has_traffic_drifted(early, count_traffic(late, 1))
    assert not has_traffic_drifted(late, count_traffic(late, 10))


@pytest.mark.parametrize("gigabits", [1, 5, 100])
def test_a_new_host_gets_shards_even_if_that_gains_little_time(gigabits):
    job, statistics = draw_workload("marketplace", 16_000_000)
    old = create_checked_plan(job, statistics, build_cluster(7, gigabits=gigabits))
    cluster = build_cluster(8, gigabits=gigabits)
    new = create_checked_plan(job, statistics, cluster, old.plan, [*range(7), None])
    assert new.estimate.hosts[-1].shard_count > 0
