"""Plans for 4 billion rows on 64 hosts whose memory is nearly full."""

import functools

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.job import CommitConfig
from shardembed.config.tables import build_table_layouts
from shardembed.planner import search
from shardembed.planner.cluster import LinkDescription
from shardembed.planner.migration import compute_moved_bytes
from shardembed.planner.snapshot_buffer import create_fitting_plan
from tests.support.planning import (
    DENSE_ROW_COUNT,
    GIB,
    build_access_profile,
    build_cluster,
    check_plan,
    draw_workload,
)

HOST_COUNT = 64


@functools.cache
def get_inputs():
    job, statistics = draw_workload("marketplace", 4_000_000_000, batch_size=32768)
    tables = tuple(replace(table, weight_dtype="block16") for table in job.tables)
    job = replace(job, tables=tables, commit=CommitConfig(interval_steps=40))
    return job, build_table_layouts(job, DENSE_ROW_COUNT), statistics


def build_hosts(host_count):
    return build_cluster(host_count, 8, 29 * GIB, gigabits=1)


@functools.cache
def plan_hosts(host_count):
    """Return the first plan, or its repair after the loss of the last hosts."""
    previous = () if host_count == HOST_COUNT else (plan_hosts(HOST_COUNT).plan, range(host_count))
    result = create_fitting_plan(*get_inputs(), build_hosts(host_count), *previous)
    check_plan(result.plan, get_inputs()[1], host_count)
    assert result.estimate.max_host_memory_bytes <= 29 * GIB
    return result


def get_moved_bytes(host_count):
    job, _, statistics = get_inputs()
    profile = build_access_profile(job, statistics, build_hosts(host_count))
    plans = plan_hosts(host_count).plan, plan_hosts(HOST_COUNT).plan
    return np.array(compute_moved_bytes(profile, *plans, range(host_count)))


def test_rows_are_relocated_and_commits_are_balanced():
    plan, estimate = plan_hosts(HOST_COUNT)
    commit_bytes = [host.commit_bytes for host in estimate.hosts]
    assert plan.relocation_pool_row_count
    assert estimate.exchange_bytes_per_sample < 83_000
    assert max(commit_bytes) < 1.25 * np.mean(commit_bytes)


def test_a_lost_column_shard_is_shared_among_the_survivors():
    assert get_moved_bytes(HOST_COUNT - 1).max() < 2 * GIB


@pytest.mark.parametrize("host_count", [63, 56])
def test_a_repair_shrinks_the_snapshot_buffer_to_retain_relocation(host_count):
    assert plan_hosts(host_count).plan.relocation_pool_row_count


def test_survivors_keep_most_shards_if_column_shards_no_longer_fit():
    shard_bytes = [host.shard_bytes for host in plan_hosts(43).estimate.hosts]
    assert get_moved_bytes(43).sum() < 0.6 * sum(shard_bytes)


def test_candidates_are_ranked_again_with_relocation(monkeypatch):
    job, statistics = draw_workload("low_skew", 2_000_000_000, batch_size=32768)
    tables = tuple(replace(table, weight_dtype="block16") for table in job.tables)
    job = replace(job, tables=tables, commit=CommitConfig(interval_steps=40))
    cluster = replace(build_hosts(HOST_COUNT), link=LinkDescription(175e6, 0, 240e-6, 0.9e-9))
    inputs = (job, build_table_layouts(job, 700), statistics, cluster)
    step_seconds = create_fitting_plan(*inputs).estimate.step_seconds
    monkeypatch.setattr(search, "RELOCATED_CANDIDATE_COUNT", 0)
    assert step_seconds < 0.95 * create_fitting_plan(*inputs).estimate.step_seconds
