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
from shardembed.planner.cost.access_profile import AccessProfile
from shardembed.planner.exchange_settings import choose_exchange_settings, estimate_plan
from shardembed.planner.grid_placement import is_pooled_by_relays
from shardembed.planner.search import create_plan
from shardembed.planner.snapshot_buffer import create_fitting_plan, limit_buffer
from tests.support.planning import (
    DENSE_ROW_COUNT,
    GIB,
    build_access_profile,
    build_cluster,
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


@pytest.mark.parametrize(
    ("host_count", "excluded"), [*((count, ()) for count in (2, 3, 7, 9, 13, 30)), (13, (2, 5, 12))]
)
def test_relayed_bytes_are_those_of_each_pair_of_hosts(host_count, excluded):
    grid, rng = HostGrid(host_count, excluded), np.random.default_rng(host_count)
    owned, pooled, shares = rng.random((3, host_count))
    relay_shares = relays.sum_by_column(shares)
    links = np.zeros((host_count, host_count))
    for owner in range(host_count):
        for relay in grid.get_relays(owner):
            links[owner, relay] += owned[owner] * relay_shares[relay]
            for requester in grid.get_column_hosts(relay):
                links[relay, requester] += pooled[owner] * shares[requester]
    np.fill_diagonal(links, 0)
    sent, received = relays.compute_reply_bytes(owned, pooled, shares, relay_shares, excluded)
    assert sent == pytest.approx(links.sum(axis=1))
    assert received == pytest.approx(links.sum(axis=0))


@functools.cache
def plan_one_micro_batch_per_host():
    job, statistics = draw_workload("marketplace", 1_750_000_000, 64 * 488)
    inputs = (job, build_table_layouts(job, DENSE_ROW_COUNT), statistics)
    return inputs, create_fitting_plan(*inputs, build_small_hosts(488))


def test_snapshot_buffer_shrinks_if_the_steps_gain_more_than_they_wait():
    inputs, (plan, estimate) = plan_one_micro_batch_per_host()
    default = create_plan(*inputs, build_small_hosts(488))
    assert plan.max_buffer_fraction == 1 / 16
    assert estimate.step_seconds < 0.95 * default.estimate.step_seconds
    cluster = build_cluster(488, worker_count=1)
    assert create_fitting_plan(*inputs, cluster).plan.max_buffer_fraction is None


def test_hosts_with_an_extra_micro_batch_do_not_relay():
    inputs, (plan, estimate) = plan_one_micro_batch_per_host()
    survivors = [index for index in range(488) if index % 70]
    repaired, repaired_estimate = create_fitting_plan(
        *inputs, build_small_hosts(481), plan, survivors
    )
    counts = np.array(repaired.micro_batch_counts)
    assert list(repaired.excluded_relays) == np.flatnonzero(counts == 2).tolist()
    assert np.ptp(relays.sum_by_column(counts)) <= 1
    assert repaired_estimate.step_seconds < 1.15 * estimate.step_seconds


def test_slow_hosts_do_not_relay_until_spares_replace_them():
    (job, layouts, statistics), (plan, _) = plan_one_micro_batch_per_host()
    cluster, slow_hosts = build_cluster(488, 1, 3.4 * GIB, gigabits=10), range(5, 488, 20)
    hosts = tuple(
        replace(host, speed_factor=0.2 if index in slow_hosts else 1.0)
        for index, host in enumerate(cluster.hosts)
    )
    job = limit_buffer(job, plan.max_buffer_fraction)
    profile = AccessProfile(job, tuple(layouts), statistics, replace(cluster, hosts=hosts))
    profile = profile.replace_cluster(micro_batch_counts=())
    relieved, estimate = choose_exchange_settings(profile, plan.embedding_tables)
    assert relieved.excluded_relays == tuple(slow_hosts)
    assert estimate.step_seconds < 0.9 * estimate_plan(profile, plan).step_seconds
    indices = [None if index in slow_hosts else index for index in range(488)]
    assert not create_plan(
        job, layouts, statistics, cluster, relieved, indices
    ).plan.excluded_relays
