"""Plans for 4 billion rows on 64 hosts whose memory is nearly full."""

import functools
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.job import CommitConfig
from shardembed.config.tables import build_table_layouts
from shardembed.planner import search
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
def plan_hosts(host_count, has_column_shards):
    """Return the first plan, or its repair after the loss of the last hosts."""
    previous = ()
    if host_count < HOST_COUNT:
        previous = plan_hosts(HOST_COUNT, has_column_shards).plan, range(host_count)
    fractions = () if has_column_shards else search.ROW_BLOCK_COMMIT_FRACTIONS
    with mock.patch.object(search, "ROW_BLOCK_COMMIT_FRACTIONS", fractions):
        result = create_fitting_plan(*get_inputs(), build_hosts(host_count), *previous)
    check_plan(result.plan, get_inputs()[1], host_count)
    assert result.estimate.max_host_memory_bytes <= 29 * GIB
    return result


def get_moved_bytes(host_count, has_column_shards):
    job, _, statistics = get_inputs()
    profile = build_access_profile(job, statistics, build_hosts(host_count))
    plans = (plan_hosts(count, has_column_shards).plan for count in (host_count, HOST_COUNT))
    return np.array(compute_moved_bytes(profile, *plans, range(host_count)))


@pytest.mark.parametrize(("has_column_shards", "max_bytes"), [(False, 87_000), (True, 83_000)])
def test_rows_are_relocated_and_commits_are_balanced(has_column_shards, max_bytes):
    plan, estimate = plan_hosts(HOST_COUNT, has_column_shards)
    commit_bytes = [host.commit_bytes for host in estimate.hosts]
    assert plan.relocation_pool_row_count
    assert any(table.column_block_count > 1 for table in plan.tables) == has_column_shards
    assert estimate.exchange_bytes_per_sample < max_bytes
    assert max(commit_bytes) < 1.25 * np.mean(commit_bytes)


@pytest.mark.parametrize("has_column_shards", [False, True])
def test_a_lost_host_is_shared_among_the_survivors(has_column_shards):
    assert get_moved_bytes(HOST_COUNT - 1, has_column_shards).max() < 2 * GIB


@pytest.mark.parametrize("has_column_shards", [False, True])
@pytest.mark.parametrize("host_count", [63, 56])
def test_a_repair_retains_relocation(host_count, has_column_shards):
    assert plan_hosts(host_count, has_column_shards).plan.relocation_pool_row_count


def test_the_survivors_of_a_third_load_nearly_equal_shares():
    moved_bytes = get_moved_bytes(43, has_column_shards=False)
    assert moved_bytes.max() < 1.25 * moved_bytes.mean()


def test_survivors_keep_most_shards_if_column_shards_no_longer_fit():
    shard_bytes = [host.shard_bytes for host in plan_hosts(43, True).estimate.hosts]
    assert get_moved_bytes(43, has_column_shards=True).sum() < 0.6 * sum(shard_bytes)
