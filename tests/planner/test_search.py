import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.calibration.links import limit_message_seconds
from shardembed.config.job import CommitConfig, FeatureConfig, OptimizerConfig, OptimizersConfig
from shardembed.data.generator.workloads import SyntheticTable
from shardembed.planner.cluster import ClusterDescription, HostDescription, LinkDescription
from shardembed.planner.options import get_sharding
from shardembed.planner.statistics import compute_statistics
from shardembed.storage.plan import MAX_RELOCATED_ROW_COUNT
from tests.support.planning import (
    GIB,
    SMALL_TABLES,
    build_cluster,
    build_job,
    change_table,
    create_checked_plan,
    draw_batch,
    draw_statistics,
    draw_workload,
    force_settings,
)

SHARDINGS = ("table_wise", "row_wise", "column_wise", "row_column_wise", "replicated")
JOB = build_job(SMALL_TABLES)


def plan_small_job(job, host_count=4, **options):
    return create_checked_plan(
        job, draw_statistics(SMALL_TABLES), build_cluster(host_count, **options)
    )


def get_imbalance(estimate):
    return max(estimate.reply_imbalance, estimate.gradient_imbalance, estimate.work_imbalance)


def test_long_bags_are_pooled_and_repeated_ids_are_deduplicated():
    history, *others = plan_small_job(JOB, gigabits=1).plan.tables
    assert history.scheme == "pooled"
    assert {table.scheme for table in others} == {"dedup"}


def test_a_small_frozen_table_is_replicated():
    plan = plan_small_job(change_table(JOB, 2, frozen=True), gigabits=1).plan
    assert plan.tables[2].is_replicated
    assert not plan.tables[1].is_replicated


def test_a_feature_with_one_vector_per_id_gains_nothing_from_pooling():
    job = change_table(JOB, 0, features={"history": FeatureConfig(pooling="none", max_length=100)})
    statistics = compute_statistics(job, draw_batch(SMALL_TABLES, 2048), 10**6)
    pooled, deduplicated = (
        create_checked_plan(
            change_table(
                force_settings(job, sharding="table_wise", relocation=False), 0, scheme=scheme
            ),
            statistics,
            build_cluster(4),
        ).estimate.exchange_bytes_per_sample
        for scheme in ("pooled", "dedup")
    )
    assert pooled == pytest.approx(deduplicated)


@pytest.mark.parametrize("sharding", SHARDINGS)
def test_a_forced_sharding_applies_to_every_table(sharding):
    for table in plan_small_job(force_settings(JOB, sharding=sharding)).plan.embedding_tables:
        assert get_sharding(table) == sharding
        assert len(set(table.hosts)) == len(table.hosts)


def test_a_table_overrides_the_forced_settings_of_the_job():
    job = force_settings(
        JOB, scheme="dedup", route="grid", hot_rows=3, round_count=5, packing=False
    )
    job = change_table(job, 1, scheme="pooled", route="direct", hot_rows=0, sharding="column_wise")
    plan = plan_small_job(job).plan
    choices = [(table.scheme, table.route, len(table.hot_rows)) for table in plan.tables[:2]]
    assert choices == [("dedup", "grid", 3), ("pooled", "direct", 0)]
    assert get_sharding(plan.tables[1]) == "column_wise"
    assert (plan.round_count, plan.is_packed, plan.control_route) == (5, False, "grid")


def test_the_grid_route_is_chosen_only_for_small_messages():
    cluster = build_cluster(64, gigabits=1)
    cluster = replace(cluster, link=replace(cluster.link, message_seconds=250e-6))
    routes = [
        create_checked_plan(
            build_job(SMALL_TABLES, batch_size), draw_statistics(SMALL_TABLES), cluster
        )
        .plan.tables[0]
        .route
        for batch_size in (4096, 2**20)
    ]
    assert routes == ["grid", "host"]


@pytest.mark.parametrize("bytes_per_second", [70e6, 170e6])
def test_a_stall_in_the_link_probe_changes_no_route(bytes_per_second):
    job, statistics = draw_workload("marketplace", 16_000_000, 8192)
    link = LinkDescription(bytes_per_second, 0.0, limit_message_seconds(0.01, bytes_per_second))
    plan = create_checked_plan(job, statistics, replace(build_cluster(16), link=link)).plan
    assert {table.route for table in plan.tables} == {"host"}
    assert plan.relocation_pool_row_count


def test_the_same_inputs_give_the_same_plan():
    assert plan_small_job(JOB, 5) == plan_small_job(JOB, 5)


def test_a_host_with_more_memory_takes_the_rows_that_the_others_cannot():
    tables = (SyntheticTable("item", 80_000_000),)
    hosts = tuple(HostDescription(2, size * GIB) for size in (8, 8, 48))
    result = create_checked_plan(
        build_job(tables), draw_statistics(tables), ClusterDescription(hosts)
    )
    assert result.estimate.hosts[2].shard_bytes > 25 * GIB


def test_no_shard_has_more_rows_than_a_request_can_address():
    tables = (SyntheticTable("item", 5 * 2**31),)
    cluster = build_cluster(2, memory_bytes=512 * GIB)
    plan = create_checked_plan(build_job(tables, width=1), draw_statistics(tables), cluster).plan
    assert len(plan.tables[0].hosts) >= 6


@pytest.mark.parametrize("seed", range(60))
def test_random_jobs_get_valid_plans_also_after_a_membership_change(seed):
    rng = np.random.default_rng(seed)
    tables = tuple(
        SyntheticTable(
            f"table_{index}",
            int(10 ** rng.uniform(0, 6)),
            presence=rng.choice([0, 0.3, 1]),
            mean_length=rng.choice([1, 6]),
        )
        for index in range(rng.integers(1, 7))
    )
    optimizer = OptimizerConfig(name=rng.choice(["sgd", "adagrad", "rowwise_adagrad", "adam"]))
    job = build_job(tables, batch_size=int(rng.choice([1, 100, 4096])))
    job = replace(job, optimizer=OptimizersConfig(sparse=optimizer))

    def draw_settings(job):
        for index in range(len(tables)):
            job = change_table(
                job,
                index,
                sharding=[None, None, *SHARDINGS][rng.integers(7)],
                scheme=[None, "dedup", "pooled"][rng.integers(3)],
                route=[None, "host", "grid", "direct"][rng.integers(4)],
                hot_rows=[None, 0, 5][rng.integers(3)],
            )
        return job

    for index in range(len(tables)):
        width = int(rng.choice([1, 32, 33, 128, 200]))
        job = change_table(job, index, embedding_dim=width, frozen=bool(rng.random() < 0.2))
    job = draw_settings(job)
    statistics = compute_statistics(job, draw_batch(tables, rng.choice([1, 3, 500])), 10**5)
    old_count, new_count = rng.choice([1, 2, 3, 5, 12], 2).tolist()
    previous = create_checked_plan(job, statistics, build_cluster(old_count)).plan
    indices = [i if i < old_count else None for i in rng.permutation(12)[:new_count].tolist()]
    job = draw_settings(job) if seed % 2 else job
    result = create_checked_plan(job, statistics, build_cluster(new_count), previous, indices)
    assert 0 < result.estimate.step_seconds < np.inf
    for config, table in zip(job.tables, result.plan.tables, strict=False):
        assert config.route in (None, table.route)
        assert table.is_replicated or config.scheme in (None, table.scheme)
        if new_count > 1 and config.num_embeddings > 1 and config.embedding_dim > 32:
            assert config.sharding in (None, get_sharding(table))


def test_four_hosts_are_balanced_within_one_percent():
    job, statistics = draw_workload("marketplace", 16_000_000)
    assert get_imbalance(create_checked_plan(job, statistics, build_cluster(4)).estimate) < 1.01


def count_aggregated_messages(plan):
    """Return one per pair of hosts for each phase, with at most two rounds of vectors."""
    phase_count = 2 * min(plan.round_count, 2) + (8 if plan.relocation_pool_row_count else 4)
    return plan.host_count * (plan.host_count - 1) * phase_count


@pytest.mark.parametrize(
    "options", [{}, {"is_sorted": True}, {"dominated_table": "history_0"}], ids=str
)
@pytest.mark.parametrize(("host_count", "limit"), [(16, 1.10), (64, 1.15)])
def test_skew_makes_no_straggler(options, host_count, limit):
    job, statistics = draw_workload("marketplace", 16_000_000, 512 * host_count, **options)
    plan, estimate = create_checked_plan(job, statistics, build_cluster(host_count, 8))
    assert get_imbalance(estimate) < limit
    assert estimate.messages_per_step <= count_aggregated_messages(plan)


@pytest.mark.parametrize("gigabits", [5, 100])
def test_four_billion_rows_on_64_hosts(gigabits):
    job, statistics = draw_workload("marketplace", 4 * 10**9, 32768)
    cluster = build_cluster(64, 8, 96 * GIB, gigabits)
    plan, estimate = create_checked_plan(job, statistics, cluster)
    assert estimate.exchange_bytes_per_sample <= 160_000
    assert estimate.messages_per_step <= count_aggregated_messages(plan)


@pytest.mark.parametrize(
    ("message_seconds", "control_route", "max_count"),
    [(130e-6, "host", 50_000), (2e-3, "grid", 32_000)],
)
def test_64_hosts_use_the_grid_only_for_expensive_messages(
    message_seconds, control_route, max_count
):
    job, statistics = draw_workload("marketplace", 512_000_000, 32768)
    cluster = build_cluster(64, 8, 28 * GIB, gigabits=2)
    cluster = replace(cluster, link=replace(cluster.link, message_seconds=message_seconds))
    plan, estimate = create_checked_plan(job, statistics, cluster)
    assert plan.control_route == control_route
    assert estimate.messages_per_step <= max_count


def test_four_billion_rows_fit_on_1000_small_hosts():
    job, statistics = draw_workload("marketplace", 4 * 10**9, 64_000)
    job = replace(job, commit=CommitConfig(buffer_fraction=0.0625))
    result = create_checked_plan(job, statistics, build_cluster(1000, 2, 4 * GIB, 1))
    assert result.estimate.reply_imbalance < 1.15


def list_relocated_tables(job, tables=SMALL_TABLES, gigabits=1):
    cluster = build_cluster(4, gigabits=gigabits)
    plan = create_checked_plan(job, draw_statistics(tables), cluster).plan
    indices = [index for index, table in enumerate(plan.tables) if table.is_relocated]
    assert bool(indices) == bool(plan.relocation_pool_row_count)
    return indices


def test_rows_are_relocated_only_where_the_link_is_the_limit():
    tables = (*(SyntheticTable(f"item_{index}", 200_000) for index in range(24)), SMALL_TABLES[3])
    job = build_job(tables)
    assert list_relocated_tables(job, tables) == list(range(24))
    assert list_relocated_tables(job, tables, gigabits=400) == []
    assert list_relocated_tables(force_settings(job, relocation=False), tables) == []


def test_frequent_commits_do_not_hide_that_the_link_is_the_limit():
    tables = tuple(SyntheticTable(f"item_{index}", 2_000_000) for index in range(24))
    job = replace(build_job(tables), commit=CommitConfig(interval_steps=5))
    assert list_relocated_tables(job, tables) == list(range(24))


def test_forced_relocation_skips_the_tables_that_do_not_support_it():
    job = force_settings(JOB, relocation=True, scheme="dedup", hot_rows=0)
    assert list_relocated_tables(job) == [0, 1, 2, 3]
    job = change_table(change_table(job, 1, lr=0.5), 2, route="direct")
    assert list_relocated_tables(change_table(job, 3, frozen=True)) == [0, 1]
    adam = OptimizersConfig(sparse=OptimizerConfig(name="adam"))
    assert list_relocated_tables(replace(job, optimizer=adam)) == []


@pytest.mark.parametrize("row_count", [5 * 10**8, 6 * 10**8])
def test_relocation_respects_the_limit_of_rows_per_host(row_count):
    tables = (SyntheticTable("item", row_count),)
    job = force_settings(
        build_job(tables, width=4), relocation=True, scheme="dedup", hot_rows=0, sharding="row_wise"
    )
    cluster = build_cluster(2, memory_bytes=1024 * GIB)
    plan = create_checked_plan(job, draw_statistics(tables), cluster).plan
    assert plan.tables[0].is_relocated == (row_count <= 2 * MAX_RELOCATED_ROW_COUNT)


def test_pool_does_not_grow_with_the_relocated_tables():
    reused = (SyntheticTable(f"item_{index}", 50_000) for index in range(24))
    tables = (*reused, SyntheticTable("user", 200_000_000))
    job = replace(build_job(tables, width=32), commit=CommitConfig(interval_seconds=30))
    statistics, cluster = draw_statistics(tables, exponent=0.1), build_cluster(4, gigabits=0.2)
    plan = create_checked_plan(job, statistics, cluster).plan
    assert [table.is_relocated for table in plan.embedding_tables] == [True] * 25
    assert plan.relocation_pool_row_count < 24 * 50_000 / 4
