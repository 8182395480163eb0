import numpy as np
import pytest
from msgspec.structs import replace

from shardembed.planner.cost.micro_batches import divide_micro_batches
from tests.support.planning import (
    build_cluster,
    create_checked_plan,
    draw_workload,
)


@pytest.mark.parametrize(
    ("count", "capacities", "expected"),
    [
        (64, [4, 4, 4, 4 / 3], [20, 19, 19, 6]),
        (4, [1, 0.1, 1], [2, 0, 2]),
        (5, [1, 1.05, 1], [2, 2, 1]),
    ],
)
def test_micro_batches_follow_the_capacities(count, capacities, expected):
    assert divide_micro_batches(count, np.array(capacities)).tolist() == expected


def plan_with_slow_host(gigabits):
    cluster = build_cluster(4, gigabits=gigabits)
    hosts = (replace(cluster.hosts[0], speed_factor=1 / 3), *cluster.hosts[1:])
    job, statistics = draw_workload("marketplace", 10**6)
    return create_checked_plan(job, statistics, replace(cluster, hosts=hosts))


def test_a_slow_host_gets_fewer_micro_batches_and_rows():
    plan, estimate = plan_with_slow_host(gigabits=100)
    assert 2 * plan.micro_batch_counts[0] < min(plan.micro_batch_counts[1:])
    slow_count, *other_counts = (host.updated_row_count for host in estimate.hosts)
    assert slow_count < min(other_counts)


def test_shares_stay_equal_where_the_links_are_the_limit():
    assert plan_with_slow_host(gigabits=0.05).plan.micro_batch_counts == ()
