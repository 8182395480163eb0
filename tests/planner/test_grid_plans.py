"""Plans for clusters whose messages are expensive enough for the grid."""

import functools

import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.config.host_grid import HostGrid
from shardembed.config.tables import build_table_layouts
from shardembed.planner import search
from shardembed.planner.cluster import ClusterDescription, HostDescription, LinkDescription
from shardembed.planner.cost import relays
from shardembed.planner.exchange_settings import estimate_plan
from shardembed.planner.grid_placement import is_pooled_by_relays
from shardembed.planner.snapshot_buffer import create_fitting_plan, limit_buffer
from tests.support.planning import (
    DENSE_ROW_COUNT,
    GIB,
    build_access_profile,
    check_plan,
    create_checked_plan,
    draw_workload,
)

HOST_COUNT = 996


def build_small_hosts(host_count):
    host = HostDescription(1, int(3.4 * GIB))
    return ClusterDescription((host,) * host_count, LinkDescription(45e6, 1e-4, 0.25e-3))


@functools.cache
def plan_large_job():
    job, statistics = draw_workload("marketplace", 3_800_000_000, 64 * HOST_COUNT)
    layouts = build_table_layouts(job, DENSE_ROW_COUNT)
    result = create_fitting_plan(job, layouts, statistics, build_small_hosts(HOST_COUNT))
    check_plan(result.plan, layouts, HOST_COUNT)
    assert result.plan.max_buffer_fraction == 1 / 16
    return limit_buffer(job, result.plan.max_buffer_fraction), statistics, result


def test_each_pooled_column_block_is_in_one_grid_row():
    job, statistics, (plan, estimate) = plan_large_job()
    tables, width = list(filter(is_pooled_by_relays, plan.tables)), HostGrid(HOST_COUNT).width
    assert len(tables) == 20
    for table in tables:
        rows = np.reshape(table.hosts, (-1, table.column_block_count)) // width
        assert (rows == rows[0]).all()
    assert estimate.exchange_bytes_per_sample < 345_000
    assert max(estimate.reply_imbalance, estimate.gradient_imbalance) < 1.15

    hosts = np.random.default_rng(0).permutation(HOST_COUNT).tolist()
    scattered = [replace(t, hosts=tuple(hosts[host] for host in t.hosts)) for t in plan.tables]
    profile = build_access_profile(job, statistics, build_small_hosts(HOST_COUNT))
    worse = estimate_plan(profile, replace(plan, tables=tuple(scattered)))
    assert worse.exchange_bytes_per_sample > 1.08 * estimate.exchange_bytes_per_sample


def test_more_than_128_hosts_use_the_grid_although_messages_seem_free():
    job, statistics = draw_workload("demo", 10**6, 64 * 129)
    cluster = replace(build_small_hosts(129), link=LinkDescription(40e6, 0, 5e-6))
    plan, _ = create_checked_plan(job, statistics, cluster)
    assert {plan.control_route, *(table.route for table in plan.tables)} == {"grid"}


def test_256_hosts_use_relays_even_if_column_blocks_do_not_fit():
    job, statistics = draw_workload("marketplace", 920_000_000, 64 * 254)
    plan, estimate = create_checked_plan(job, statistics, build_small_hosts(254))
    assert {(table.route, table.column_block_count) for table in plan.tables} == {("grid", 1)}
    assert estimate.exchange_bytes_per_sample < 320_000


@pytest.mark.parametrize("lost_count", [1, 16])
def test_a_repair_keeps_most_of_the_pooling(monkeypatch, lost_count):
    """Each lost host moves all later ones in the grid."""
    job, statistics, (plan, estimate) = plan_large_job()
    monkeypatch.delattr(search, "search_best_plan")
    indices = np.delete(np.arange(HOST_COUNT), 37 * np.arange(lost_count)).tolist()
    repaired = create_checked_plan(job, statistics, build_small_hosts(len(indices)), plan, indices)
    assert repaired.estimate.exchange_bytes_per_sample < 1.04 * estimate.exchange_bytes_per_sample


@pytest.mark.parametrize("host_count", [2, 3, 7, 9, 13, 30])
def test_relayed_bytes_are_those_of_each_pair_of_hosts(host_count):
    grid, rng = HostGrid(host_count), np.random.default_rng(host_count)
    owned, pooled, shares = rng.random((3, host_count))
    relay_shares = relays.sum_by_column(shares)
    links = np.zeros((host_count, host_count))
    for owner in range(host_count):
        for relay in grid.get_relays(owner):
            links[owner, relay] += owned[owner] * relay_shares[relay]
            for requester in grid.get_column_hosts(relay):
                links[relay, requester] += pooled[owner] * shares[requester]
    np.fill_diagonal(links, 0)
    sent, received = relays.compute_reply_bytes(owned, pooled, shares, relay_shares)
    assert sent == pytest.approx(links.sum(axis=1))
    assert received == pytest.approx(links.sum(axis=0))
