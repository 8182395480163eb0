import contextlib
from unittest.mock import MagicMock

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.cluster.coordinator.generation.placement_chooser import PlacementChooser
from shardembed.config.job import CommitConfig, WarmStartConfig
from shardembed.config.tables import build_table_layouts
from shardembed.data.generator.workloads import SyntheticTable
from shardembed.errors import InvalidJobError
from shardembed.planner import search
from shardembed.planner.search import InfeasiblePlanError
from shardembed.planner.snapshot_buffer import create_fitting_plan
from tests.support.planning import (
    DENSE_ROW_COUNT,
    GIB,
    SMALL_TABLES,
    build_cluster,
    build_job,
    create_checked_plan,
    draw_statistics,
    force_settings,
)

TABLES = (SyntheticTable("item", 200_000_000, mean_length=4), SyntheticTable("user", 10_000_000))
JOB = build_job(TABLES)
TABLE_BYTES = 210_000_000 * 512


def get_refusal(job, cluster):
    with pytest.raises(InfeasiblePlanError) as caught:
        create_checked_plan(job, draw_statistics(TABLES), cluster)
    assert f"{caught.value.shortfall_bytes} bytes" in str(caught.value)
    return caught.value


def test_the_suggested_host_count_fits_and_is_nearly_the_smallest():
    error = get_refusal(JOB, build_cluster(2, memory_bytes=16 * GIB))
    assert error.resource == "memory"
    assert error.shortfall_bytes > TABLE_BYTES - 32 * GIB
    assert f"Use {error.required_host_count} hosts" in str(error)
    cluster = build_cluster(error.required_host_count, memory_bytes=16 * GIB)
    create_checked_plan(JOB, draw_statistics(TABLES), cluster)
    get_refusal(JOB, build_cluster(int(0.8 * error.required_host_count), memory_bytes=16 * GIB))


def test_adding_the_shortfall_to_the_hosts_makes_the_job_fit():
    error = get_refusal(JOB, build_cluster(3, memory_bytes=16 * GIB))
    cluster = build_cluster(3, memory_bytes=16 * GIB + 1.03 * error.shortfall_bytes / 3)
    create_checked_plan(JOB, draw_statistics(TABLES), cluster)


def test_shortfall_of_a_host_without_free_memory_includes_the_snapshot_buffer():
    tables = (SyntheticTable("item", 800_000),)
    job, statistics = build_job(tables, batch_size=256), draw_statistics(tables)
    with pytest.raises(InfeasiblePlanError) as caught:
        create_checked_plan(job, statistics, build_cluster(1, 1, memory_bytes=GIB / 2))
    memory_bytes = GIB / 2 + 1.01 * caught.value.shortfall_bytes
    create_checked_plan(job, statistics, build_cluster(1, 1, memory_bytes=memory_bytes))


def test_a_smaller_snapshot_buffer_leaves_memory_for_tables():
    cluster = build_cluster(8, memory_bytes=16 * GIB)
    assert "commit.buffer_fraction" in str(get_refusal(JOB, cluster))
    job = replace(JOB, commit=CommitConfig(buffer_fraction=0.02))
    create_checked_plan(job, draw_statistics(TABLES), cluster)


def test_snapshot_buffer_shrinks_only_as_far_as_needed_and_stays_small():
    inputs = (JOB, build_table_layouts(JOB, DENSE_ROW_COUNT), draw_statistics(TABLES))
    results = [
        create_fitting_plan(*inputs, build_cluster(8, memory_bytes=gibibytes * GIB))
        for gibibytes in (20, 16.5, 15.75)
    ]
    assert [result.plan.max_buffer_fraction for result in results] == [None, 1 / 8, 1 / 16]
    assert results[2].estimate.max_host_memory_bytes <= 15.75 * GIB
    cluster = build_cluster(8, memory_bytes=20 * GIB)
    assert create_fitting_plan(*inputs, cluster, results[2].plan, range(8)).plan == results[2].plan
    with pytest.raises(InfeasiblePlanError, match="commit snapshots 6% more"):
        create_fitting_plan(*inputs, build_cluster(8, memory_bytes=14 * GIB))


def test_repair_shrinks_the_snapshot_buffer_instead_of_searching(monkeypatch):
    inputs = (JOB, build_table_layouts(JOB, DENSE_ROW_COUNT), draw_statistics(TABLES))
    plan, _ = create_fitting_plan(*inputs, build_cluster(9, memory_bytes=17 * GIB))
    monkeypatch.delattr(search, "search_best_plan")
    cluster = build_cluster(8, memory_bytes=17 * GIB)
    repaired, _ = create_fitting_plan(*inputs, cluster, plan, range(8))
    assert (plan.max_buffer_fraction, repaired.max_buffer_fraction) == (None, 1 / 8)


@pytest.mark.parametrize(
    ("sharding", "memory_bytes", "expected"),
    [
        ("table_wise", 64 * GIB, "table 'item' has a shard of"),
        ("replicated", 64 * GIB, "More hosts of this size do not help"),
        ("auto", GIB // 4, "More hosts of this size do not help"),
    ],
)
def test_no_host_count_is_suggested_if_none_helps(sharding, memory_bytes, expected):
    job = force_settings(JOB, sharding=sharding)
    error = get_refusal(job, build_cluster(8, memory_bytes=memory_bytes))
    assert error.required_host_count is None
    assert expected in str(error)


def test_only_rows_that_differ_from_their_seeded_values_need_disk_space():
    cluster = build_cluster(4, disk_bytes=40 * GIB)
    create_checked_plan(JOB, draw_statistics(TABLES), cluster)
    warm_job = replace(JOB, warm_start=WarmStartConfig(path="model"))
    error = get_refusal(warm_job, cluster)
    assert error.resource == "disk"
    larger_cluster = build_cluster(error.required_host_count, disk_bytes=40 * GIB)
    create_checked_plan(warm_job, draw_statistics(TABLES), larger_cluster)
    remote_job = replace(warm_job, commit=CommitConfig(url="s3://bucket"))
    create_checked_plan(remote_job, draw_statistics(TABLES), cluster)


@pytest.mark.parametrize("seed", range(6))
def test_measured_speeds_do_not_decide_whether_a_job_fits_onto_the_disks(seed):
    job = replace(build_job(SMALL_TABLES), warm_start=WarmStartConfig(path="model"))
    statistics, cluster = draw_statistics(SMALL_TABLES), build_cluster(3, gigabits=100)
    hosts = create_checked_plan(job, statistics, cluster).estimate.hosts
    disk_bytes = int(1.02 * np.mean([host.disk_bytes for host in hosts]))
    measured_hosts = tuple(
        replace(cluster.hosts[0], disk_bytes=disk_bytes, speed_factor=speed_factor)
        for speed_factor in np.random.default_rng(seed).uniform(0.3, 1, 3).tolist()
    )
    result = create_checked_plan(job, statistics, replace(cluster, hosts=measured_hosts))
    assert max(host.disk_bytes for host in result.estimate.hosts) <= disk_bytes


def test_a_table_that_exceeds_the_shard_row_limit_cannot_be_table_wise():
    tables = (SyntheticTable("item", 2**31),)
    job = force_settings(build_job(tables, width=1), sharding="table_wise")
    with pytest.raises(InvalidJobError, match="'item' has num_embeddings = 2147483648"):
        create_checked_plan(job, draw_statistics(tables), build_cluster(2))


@pytest.mark.parametrize("local_agent_count", [None, 2])
@pytest.mark.parametrize("resource", ["memory", "disk"])
def test_train_is_not_advised_to_add_hosts_to_its_machine(resource, local_agent_count):
    context, planning = MagicMock(), MagicMock(reserved_bytes=0)
    context.host.settings.local_agent_count = local_agent_count
    cluster = build_cluster(2, **{"memory_bytes": 256 * GIB, f"{resource}_bytes": 16 * GIB})
    planning.choose_placement.side_effect = get_refusal(JOB, cluster)
    planning.start_search_process.return_value = contextlib.nullcontext()
    chooser = PlacementChooser(context, planning)
    chooser._check_host_sizes = lambda *_: None
    with pytest.raises(InfeasiblePlanError) as caught:
        chooser.choose_placement(None, None)
    assert caught.value.resource == resource
    assert ("hosts of this size" in str(caught.value)) == (local_agent_count is None)
    assert ("hosts of `train` share" in str(caught.value)) == bool(local_agent_count)
