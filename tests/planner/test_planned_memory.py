"""The planned memory follows what a host allocates for the model, replicas and metrics."""

import bisect

import pytest
from msgspec.structs import replace

from shardembed.config.job import ModelConfig
from shardembed.config.tables import build_table_layouts
from shardembed.planner.cost.memory import compute_max_heap_bytes, compute_process_bytes
from shardembed.planner.feasibility import InfeasiblePlanError
from shardembed.planner.snapshot_buffer import create_fitting_plan
from tests.support.planning import (
    DENSE_ROW_COUNT,
    SMALL_TABLES,
    build_access_profile,
    build_cluster,
    build_job,
    change_table,
    create_checked_plan,
    draw_statistics,
    force_settings,
)


def get_process_bytes(job):
    profile = build_access_profile(job, draw_statistics(SMALL_TABLES), build_cluster(2))
    return compute_process_bytes(profile)[0]


@pytest.mark.parametrize("pooling", ["sum", "mean", "none"])
def test_max_length_takes_memory_only_for_padded_sequences(pooling):
    job = replace(build_job(SMALL_TABLES), model=ModelConfig(factory="ranking:Model"))
    short, long = (
        get_process_bytes(change_table(job, 0, pooling=pooling, max_length=length))
        for length in (1, 1000)
    )
    assert long - short > 999 * 4 * 128 * 64 if pooling == "none" else long == short


def test_each_evaluated_label_takes_memory_for_its_histograms():
    job = build_job(SMALL_TABLES)
    labels = tuple(f"label_{index}" for index in range(101))
    many = replace(job, data=replace(job.data, label=labels, eval="unused"))
    # Two accumulators have at least three limbs of 2 MiB per label.
    assert get_process_bytes(many) - get_process_bytes(job) >= 100 * 12 * 2**20


def test_samples_of_an_intermediate_evaluation_are_planned():
    job, cluster = build_job(SMALL_TABLES), build_cluster(2)
    data = replace(job.data, eval="unused")
    evaluating = replace(job, data=data, evaluation=replace(job.evaluation, interval_steps=50))
    without, with_evaluation = (
        create_checked_plan(each, draw_statistics(SMALL_TABLES), cluster).estimate.hosts[0]
        for each in (job, evaluating)
    )
    # Both loaders hold their ranges and their messages at once.
    assert with_evaluation.input_bytes == pytest.approx(2 * without.input_bytes)
    assert with_evaluation.private_bytes - without.private_bytes >= 32 * 2**20
    assert with_evaluation.buffer_bytes - without.buffer_bytes >= 80 * without.lookup_count


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
@pytest.mark.parametrize("settings", [{"dynamic": True}, {"embedding_dim": 256}], ids=str)
def test_key_buffers_and_replies_of_an_intermediate_evaluation_are_planned(settings):
    def compute_evaluation_bytes(job):
        job = force_settings(
            job, sharding="row_wise", scheme="dedup", relocation=False, hot_rows=0, route="direct"
        )
        job = replace(job, data=replace(job.data, eval="unused"))
        evaluating = replace(job, evaluation=replace(job.evaluation, interval_steps=50))
        without, with_evaluation = (
            create_checked_plan(each, draw_statistics(SMALL_TABLES), build_cluster(2)).estimate
            for each in (job, evaluating)
        )
        return with_evaluation.hosts[0].memory_bytes - without.hosts[0].memory_bytes

    # A host has over 5,000 distinct IDs of this table per step, each with a query and a reply.
    job = build_job(SMALL_TABLES)
    changed_bytes = compute_evaluation_bytes(change_table(job, 0, **settings))
    assert changed_bytes - compute_evaluation_bytes(job) > 5000 * 100


def test_intermediate_evaluations_do_not_make_the_planner_refuse_a_job():
    job, statistics = build_job(SMALL_TABLES), draw_statistics(SMALL_TABLES)
    job = replace(job, data=replace(job.data, eval="unused"))
    evaluating = replace(job, evaluation=replace(job.evaluation, interval_steps=50))
    layouts, cluster = build_table_layouts(job, DENSE_ROW_COUNT), build_cluster(2)

    def is_accepted(job, memory_mib):
        hosts = tuple(replace(host, memory_bytes=memory_mib * 2**20) for host in cluster.hosts)
        try:
            create_fitting_plan(job, layouts, statistics, replace(cluster, hosts=hosts))
        except InfeasiblePlanError:
            return False
        return True

    min_mib = bisect.bisect_left(range(2**12), True, key=lambda size: is_accepted(job, size))
    assert is_accepted(evaluating, min_mib)
    assert not is_accepted(evaluating, min_mib - 1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md")
def test_full_host_reserves_memory_for_the_reader_of_an_intermediate_evaluation():
    job, statistics = build_job(SMALL_TABLES), draw_statistics(SMALL_TABLES)
    job = replace(job, data=replace(job.data, eval="unused"))
    job = replace(job, commit=replace(job.commit, buffer_fraction=0.0))
    evaluating = replace(job, evaluation=replace(job.evaluation, interval_steps=50))
    estimate = create_checked_plan(job, statistics, build_cluster(1)).estimate
    cluster = build_cluster(1, memory_bytes=estimate.max_host_memory_bytes + 2**20)
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    without, with_evaluation = (
        create_fitting_plan(each, layouts, statistics, cluster).estimate.hosts[0]
        for each in (job, evaluating)
    )
    (host,) = cluster.hosts  # The budget does not count the batch that a reader decodes.
    assert with_evaluation.count_reserved_bytes(host) > without.count_reserved_bytes(host) + 2**20


def test_heap_may_take_the_planned_buffers_and_the_unplanned_memory_but_not_the_shards():
    job, cluster = build_job(SMALL_TABLES), build_cluster(3)
    plan, estimate = create_checked_plan(job, draw_statistics(SMALL_TABLES), cluster)
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    for index, (host, planned) in enumerate(zip(cluster.hosts, estimate.hosts, strict=True)):
        heap_bytes = compute_max_heap_bytes(job, layouts, plan, index, host, planned.private_bytes)
        assert heap_bytes >= planned.buffer_bytes + host.memory_bytes - planned.memory_bytes
        assert (
            heap_bytes
            <= host.memory_bytes
            - planned.shard_bytes
            - planned.snapshot_bytes
            - planned.private_bytes
        )
        assert planned.private_bytes > 0
        full_host = replace(host, memory_bytes=planned.memory_bytes)
        private_bytes = planned.private_bytes + planned.bookkeeping_bytes
        assert planned.count_reserved_bytes(full_host) == int(private_bytes)
        margin_bytes = 240 * 2**20 + (host.memory_bytes - planned.memory_bytes) / 8
        assert planned.count_reserved_bytes(host) == int(private_bytes + margin_bytes)


@pytest.mark.parametrize("relocation", [False, True])
def test_heap_of_a_full_host_gets_none_of_the_memory_for_tracking_rows(relocation):
    job = change_table(build_job(SMALL_TABLES), 0, num_embeddings=10**8)
    job, cluster = replace(job, plan=replace(job.plan, relocation=relocation)), build_cluster(3)
    plan, estimate = create_checked_plan(job, draw_statistics(SMALL_TABLES), cluster)
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    assert bool(plan.relocation_pool_row_count) == relocation
    for index, planned in enumerate(estimate.hosts):
        host = replace(cluster.hosts[index], memory_bytes=planned.memory_bytes)
        reserved_bytes = planned.count_reserved_bytes(host)
        heap_bytes = compute_max_heap_bytes(job, layouts, plan, index, host, reserved_bytes)
        row_count = sum(each.row_count for owner, each in plan.iterate_shards() if owner == index)
        # The tracker has 24 bytes per row. The snapshot buffer's planned size is slightly too high.
        assert 0 <= heap_bytes - planned.buffer_bytes < 20 * row_count + 64 * 2**20


def test_restore_of_relocated_rows_is_planned_if_the_snapshot_buffer_cannot_hold_it():
    job = change_table(build_job(SMALL_TABLES), 0, num_embeddings=10**8)
    job, row_bytes = replace(job, plan=replace(job.plan, relocation=True, scheme="dedup")), {}
    for fraction in (0.25, 0.01):
        limited = replace(job, commit=replace(job.commit, buffer_fraction=fraction))
        plan, estimate = create_checked_plan(
            limited, draw_statistics(SMALL_TABLES), build_cluster(3)
        )
        assert plan.tables[0].is_relocated
        row_bytes[fraction] = sum(host.bookkeeping_bytes for host in estimate.hosts) / 10**8
    # The measured peak of a restore is 88 bytes per row. Training needs 48.
    assert row_bytes[0.25] < 70 and row_bytes[0.01] >= 88


def test_frames_of_trained_replicas_are_planned():
    job = change_table(build_job(SMALL_TABLES, batch_size=65536), 1, sharding="replicated")
    trained, frozen = (
        create_checked_plan(each, draw_statistics(SMALL_TABLES), build_cluster(8)).estimate.hosts
        for each in (job, change_table(job, 1, frozen=True))
    )
    # Every host holds all updated rows of a step until the last has arrived.
    updated_row_count = sum(
        a.updated_row_count - b.updated_row_count for a, b in zip(trained, frozen, strict=True)
    )
    added_bytes = sum(a.buffer_bytes - b.buffer_bytes for a, b in zip(trained, frozen, strict=True))
    assert added_bytes > 8 * 2 * updated_row_count * 128 * 3


def test_shuffle_window_is_planned_and_named_in_a_refusal():
    job = build_job(SMALL_TABLES)
    shuffled = replace(job, data=replace(job.data, shuffle=True, shuffle_buffer_size=10**7))
    statistics = replace(
        draw_statistics(SMALL_TABLES), extent_count=100, max_extent_sample_count=10**8
    )
    cluster = build_cluster(1, memory_bytes=3 * 2**30)
    create_checked_plan(job, statistics, cluster)
    small_extents = replace(statistics, max_extent_sample_count=1000)
    create_checked_plan(shuffled, small_extents, cluster)
    with pytest.raises(InfeasiblePlanError, match=r"data\.shuffle_buffer_size = 10000000"):
        create_checked_plan(shuffled, statistics, cluster)


def test_scores_of_the_grouped_auc_are_planned_on_disk():
    job, cluster = build_job(SMALL_TABLES), build_cluster(2, disk_bytes=10**10)
    statistics = replace(draw_statistics(SMALL_TABLES), evaluation_sample_count=10**9)
    create_checked_plan(job, statistics, cluster)
    grouped = replace(job, evaluation=replace(job.evaluation, group_column="user"))
    with pytest.raises(InfeasiblePlanError, match=r"evaluation\.group_column"):
        create_checked_plan(grouped, statistics, cluster)
