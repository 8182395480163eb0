"""Plans of dynamic tables: their key table, memory, traffic and hot rows."""

import gc

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.throughput.dynamic_workload import write_dynamic_workload
from shardembed.config.job import PlanConfig, WarmStartConfig
from shardembed.config.loader import load_job
from shardembed.data.generator.synthetic import generate_workload
from shardembed.data.listing import list_dataset
from shardembed.planner.cost.keys import MAX_KEY_IMBALANCE
from shardembed.planner.search import InfeasiblePlanError, create_plan
from shardembed.planner.statistics import collect_statistics
from shardembed.reference.trainer import run_reference
from tests.support.dynamic_tables import (
    create_keyed_job,
    create_table_models,
    draw_keyed_samples,
    iterate_steps,
    list_tables,
    resolve_samples,
)
from tests.support.hosts import ThreadCluster, train_reference
from tests.support.jobs import create_job
from tests.support.planning import (
    GIB,
    SMALL_TABLES,
    build_cluster,
    build_job,
    change_table,
    create_checked_plan,
    draw_statistics,
)


def build_dynamic_job(**settings):
    job = build_job(SMALL_TABLES)
    return replace(job, tables=tuple(replace(t, dynamic=True, **settings) for t in job.tables))


def list_key_shards(plan):
    return [each for each in plan.iterate_shards() if each[1].table_index == len(SMALL_TABLES)]


def count_buckets(plan):
    hosts, shards = zip(*list_key_shards(plan), strict=True)
    return np.bincount(hosts, [shard.row_count for shard in shards], plan.host_count)


@pytest.mark.parametrize(("threshold", "row_bytes"), [(1, 13.5), (2, 21.5)])
def test_both_directories_are_planned(threshold, row_bytes):
    static, dynamic = (
        create_checked_plan(job, draw_statistics(SMALL_TABLES), build_cluster(1)).estimate.hosts[0]
        for job in (build_job(SMALL_TABLES), build_dynamic_job(admission_threshold=threshold))
    )
    expected_bytes = row_bytes * sum(table.row_count for table in SMALL_TABLES)
    assert dynamic.shard_bytes - static.shard_bytes == pytest.approx(expected_bytes, rel=0.02)
    assert dynamic.buffer_bytes - static.buffer_bytes > expected_bytes
    assert dynamic.disk_bytes > static.disk_bytes


def test_survivors_keep_their_key_shards_and_share_the_lost_ones():
    job, statistics = build_dynamic_job(), draw_statistics(SMALL_TABLES)
    plan = create_checked_plan(job, statistics, build_cluster(6)).plan
    for indices in ([0, 1, 2, 4, 5], [None, 4, 3, 1, 0], [0, 1, 3], [2, 1, 0, None, None]):
        previous, cluster = plan, build_cluster(len(indices))
        plan = create_checked_plan(job, statistics, cluster, previous, indices).plan
        counts = count_buckets(plan)
        assert counts.max() <= MAX_KEY_IMBALANCE * counts.mean() + 2
        if plan.host_count <= previous.host_count:
            kept = {(indices[host], shard) for host, shard in list_key_shards(plan)}
            assert {each for each in list_key_shards(previous) if each[0] in indices} <= kept


def test_no_plan_gives_a_host_more_buckets_than_its_undo_log_can_address():
    job = change_table(build_job(SMALL_TABLES), 0, dynamic=True, num_embeddings=3 * 10**9)
    statistics = draw_statistics(SMALL_TABLES)
    clusters = {count: build_cluster(count, memory_bytes=4096 * GIB) for count in (2, 3)}
    plan = create_checked_plan(job, statistics, clusters[3]).plan
    assert 432 * count_buckets(plan).max() <= 2**32
    for previous in ((), (plan, [0, 2])):
        with pytest.raises(InfeasiblePlanError, match=r"3,000,000,000 rows.*Use 3 hosts"):
            create_checked_plan(job, statistics, clusters[2], *previous)


def test_traffic_matches_the_prediction(tmp_path):
    sizes = {"files": 1, "samples_per_file": 4096, "embedding_dim": 16}
    write_dynamic_workload(
        generate_workload("demo", tmp_path / "static", **sizes), tmp_path / "job.toml"
    )
    job = load_job(tmp_path / "job.toml")
    job = replace(job, data=replace(job.data, eval=None), plan=PlanConfig(relocation=False))
    statistics = collect_statistics(job, list_dataset(job, "train"))
    gc.collect()
    with ThreadCluster(job, [1] * 3) as cluster:
        plan, estimate = create_plan(
            job, cluster.layouts, statistics, build_cluster(3, 1, gigabits=1)
        )
        assert cluster.train(plan)[0] == train_reference(job)[0]
    assert estimate.exchange_bytes_per_sample == pytest.approx(cluster.sent_bytes / 4096, rel=0.08)
    assert estimate.phase_bytes_per_sample["keys"] > 0


@pytest.mark.parametrize("has_warm_start", [False, True])
def test_hot_rows_are_those_of_the_most_frequent_keys(tmp_path, has_warm_start):
    tables = list_tables(admission_threshold=2, num_embeddings=5000)
    nights = [draw_keyed_samples(6, seed) for seed in range(1 + has_warm_start)]
    job = create_keyed_job(tmp_path / "first", nights[0], tables, plan={"hot_rows": 3})
    if has_warm_start:
        run_reference(job, tmp_path / "model")
        job = create_keyed_job(tmp_path / "second", nights[1], tables, plan={"hot_rows": 3})
        job = replace(job, warm_start=WarmStartConfig(path=str(tmp_path / "model")))
    models, listing = create_table_models(job), list_dataset(job, "train")
    for samples in nights:
        for step_samples in iterate_steps(samples):
            resolve_samples(models, step_samples)
    keys, counts = np.unique(nights[-1]["user"].combine_chunks().values, return_counts=True)
    expected_rows = [models["user"].find_row(key) for key in keys[np.argsort(-counts)[:2]].tolist()]
    statistics = collect_statistics(job, listing)
    assert list(statistics.tables[0].hot_rows[:2]) == expected_rows
    plan = create_checked_plan(job, statistics, build_cluster(2)).plan
    assert len(plan.tables[0].hot_rows) == 3 and set(expected_rows) <= set(plan.tables[0].hot_rows)
    assert not collect_statistics(replace(job, plan=PlanConfig()), listing).tables[0].hot_rows


def test_hot_rows_of_the_first_dynamic_table_are_those_of_a_cold_start(tmp_path):
    samples, tables = draw_keyed_samples(6), list_tables(num_embeddings=5000)
    options = {"train_data": [samples], "dense_feature_count": 0, "eval_sample_count": 0}
    first_job = create_job(tmp_path / "first", tables=tables[1:2], **options)
    run_reference(first_job, tmp_path / "model")
    cold_job = create_keyed_job(tmp_path / "second", samples, tables, plan={"hot_rows": 3})
    warm_job = replace(cold_job, warm_start=WarmStartConfig(path=str(tmp_path / "model")))
    cold, warm = (collect_statistics(x, list_dataset(x, "train")) for x in (cold_job, warm_job))
    assert list(warm.tables[0].hot_rows) == list(cold.tables[0].hot_rows) != []
