import itertools

import pytest
from msgspec.structs import replace

from shardembed.config.job import ModelConfig
from shardembed.config.tables import build_table_layouts
from shardembed.data.generator.workloads import SyntheticTable
from shardembed.planner.cluster import HostDescription, KernelTimes, RowTimes
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.exchange_settings import build_dense_table, estimate_plan
from tests.support.planning import (
    SMALL_TABLES,
    build_access_profile,
    build_cluster,
    build_job,
    create_checked_plan,
    draw_statistics,
    draw_workload,
    force_settings,
)

JOB = build_job(SMALL_TABLES)
MODEL_SECONDS = 2e-3


def scale_times(factor, model_seconds=MODEL_SECONDS):
    times = KernelTimes()
    wide, narrow = (RowTimes(*(factor * x for x in row)) for row in (times.wide, times.narrow))
    return KernelTimes(wide, narrow, factor * times.operation_seconds, factor * model_seconds)


def build_measured_cluster(times, gigabits=100, worker_count=4, core_count=None):
    hosts = (HostDescription(worker_count, core_count=core_count, kernel_times=t) for t in times)
    return replace(build_cluster(len(times), gigabits=gigabits), hosts=tuple(hosts))


def predict_step_seconds(cluster):
    """Use one plan for all clusters of four hosts."""
    statistics = draw_statistics(SMALL_TABLES)
    plan = create_checked_plan(JOB, statistics, build_cluster(4)).plan
    return estimate_plan(build_access_profile(JOB, statistics, cluster), plan).step_seconds


def test_slower_cores_matter_only_where_the_link_is_not_the_limit():
    fast_link, slow_link = (
        predict_step_seconds(build_measured_cluster([scale_times(2)] * 4, gigabits))
        / predict_step_seconds(build_measured_cluster([scale_times(1)] * 4, gigabits))
        for gigabits in (100, 0.02)
    )
    assert 1.7 < fast_link <= 2
    assert slow_link < 1.05


def test_a_step_waits_for_the_slowest_host_unless_it_gets_less_work():
    one_slow = build_measured_cluster([scale_times(1)] * 3 + [scale_times(3)])
    all_slow = build_measured_cluster([scale_times(3)] * 4)
    equal_seconds = predict_step_seconds(replace(one_slow, micro_batch_counts=()))
    assert equal_seconds == pytest.approx(predict_step_seconds(all_slow), rel=0.15)
    assert predict_step_seconds(one_slow) < 0.8 * equal_seconds


def test_a_micro_batch_runs_on_one_worker():
    """Each host has 16 micro-batches."""
    seconds = {
        count: predict_step_seconds(
            build_measured_cluster([scale_times(1, 1.0)] * 4, worker_count=count)
        )
        for count in (8, 15, 16, 64)
    }
    assert seconds[15] == pytest.approx(seconds[8], rel=0.03)
    assert seconds[16] == pytest.approx(seconds[8] / 2, rel=0.03)
    assert seconds[64] == pytest.approx(seconds[16], rel=0.03)


def test_the_agent_delays_the_workers_unless_it_has_its_own_cores():
    shared, separate = (
        predict_step_seconds(build_measured_cluster([scale_times(1)] * 4, core_count=count))
        for count in (4, 8)
    )
    assert shared > 1.07 * separate


@pytest.mark.parametrize(("factor", "is_relieved"), [(1.3, False), (3, True)])
def test_only_a_clearly_slower_host_gets_less_work(factor, is_relieved):
    job, statistics = draw_workload("marketplace", 16_000_000)
    cluster = build_measured_cluster([scale_times(1), None, scale_times(1), scale_times(factor)])
    *others, slow = create_checked_plan(job, statistics, cluster).estimate.hosts
    assert (slow.served_row_count < 0.9 * others[0].served_row_count) == is_relieved


@pytest.mark.parametrize("used_row_count", [2, 3, 5, 7])
def test_a_relocated_shard_without_lookups_costs_no_time(used_row_count):
    job = build_job((SyntheticTable("tag", 1000),), batch_size=32)
    job = force_settings(job, relocation=True, sharding="row_wise", scheme="dedup", hot_rows=0)
    statistics = draw_statistics((SyntheticTable("tag", used_row_count),))
    assert create_checked_plan(job, statistics, build_cluster(16)).estimate.step_seconds < 0.1


def test_rounds_cost_a_large_compiled_model_its_shared_pass_over_the_weights():
    """Each worker has 4 micro-batches of 16 million weights."""
    statistics, cluster = draw_statistics(SMALL_TABLES), build_measured_cluster([KernelTimes()] * 4)
    plan, seconds = create_checked_plan(JOB, statistics, cluster).plan, {}
    for execution, round_count in itertools.product(["compiled", "traced"], [1, 4]):
        job = replace(JOB, model=ModelConfig(name="dcn_v2", execution=execution))
        profile = AccessProfile(job, build_table_layouts(job, 125_000), statistics, cluster)
        tables = (*plan.embedding_tables, build_dense_table(profile, "host"))
        estimate = estimate_plan(profile, replace(plan, tables=tables, round_count=round_count))
        seconds[execution, round_count] = estimate.step_seconds
    assert seconds["traced", 4] == pytest.approx(seconds["traced", 1], rel=0.01)
    assert seconds["compiled", 4] > 1.03 * seconds["compiled", 1]
