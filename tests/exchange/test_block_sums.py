"""The rows of a bag share their block sums."""

import numpy as np
import pytest

from shardembed.config.tables import MAX_POOLED_BAG_LENGTH, ROW_KEY_BITS
from shardembed.exchange.block_sums import RowGroups, assign_row_groups
from shardembed.exchange.late_updates import RowUpdates
from shardembed.exchange.sums.lists import SumList
from shardembed.training.optimizer import split_rows
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.jobs import create_job

HOST_COUNT, BAG_COUNT, BAG_LENGTH = 4, 64, 500


def test_only_rows_with_the_same_single_gradient_of_another_host_share_a_group():
    # Gradient 0 is the sum of a local run. Hosts 0, 1 and 2 send gradients 1, 2 to 3, and 4.
    row_sources = [[~2], [~3], [~2], [~2, ~3], [~0], [~0], [64], [64], [~1], [~1], [~4], [~4]]
    shards = np.array([0] * 10 + [1] * 2)
    sums = SumList(
        np.cumsum([0, *map(len, row_sources)], dtype=np.int32),
        np.concatenate(row_sources),
        np.full(12, 32, np.int16),
        shards << ROW_KEY_BITS | np.arange(12),
    )
    groups = RowGroups(np.empty(12, np.int32), np.empty(12, np.int64), np.zeros(2, np.int64))
    is_grouped = np.array([[False, True, True]] * 2)
    updates = RowUpdates(sums, 0, 12, np.array([10, 2]))
    sum_count = assign_row_groups(
        updates, np.array([1, 2, 4, 5]), is_grouped, np.array([1, 2]), groups
    )
    assert groups.row_groups.tolist() == [0, 1, 0, 2, 3, 4, 5, 6, 7, 8, 9, 9]
    assert groups.output_starts.tolist() == [0, 1, -1, 2, 3, 4, 5, 6, 7, 8, 9, -1]
    assert (groups.shard_group_counts.tolist(), sum_count) == ([9, 1], 11)


def create_bag_job(directory, bags, row_count):
    return create_job(
        directory,
        tables=[{"name": "item", "num_embeddings": row_count, "embedding_dim": 64}],
        train_data=[{"label": np.arange(len(bags)) % 2, "item": bags}],
        dense_feature_count=0,
        eval_sample_count=1,
        training={"batch_size": 16, "micro_batch_size": 2},
    )


def test_a_bag_of_another_host_sends_one_block_sum_per_column_shard(tmp_path):
    lookup_count = BAG_COUNT * BAG_LENGTH
    job = create_bag_job(tmp_path, list(np.arange(lookup_count).reshape(BAG_COUNT, -1)), 40_000)
    with ThreadCluster(job, [1] * HOST_COUNT) as cluster:
        expected, sent_bytes = train_reference(job), []
        for column_count in (1, 2):
            plan = build_plan(cluster.layouts, HOST_COUNT, 1, column_count, {"scheme": "pooled"})
            assert cluster.train(plan) == expected
            sent_bytes.append(cluster.sent_bytes)
    # The second owner gets the IDs of three hosts. Both send a sum for each row of their own bags,
    # and of the other owner's. A sum for every row would add 4 bytes per lookup more.
    expected_bytes = 4 * (3 / 4 + 2 * 2 / 4) * lookup_count
    assert sent_bytes[1] - sent_bytes[0] == pytest.approx(expected_bytes, abs=lookup_count)


@pytest.mark.parametrize("has_late_updates", [False, True])
def test_owners_agree_on_the_groups_of_any_bags(tmp_path, monkeypatch, has_late_updates):
    monkeypatch.setattr(split_rows, "MIN_LATE_UPDATE_HOST_COUNT", 1 if has_late_updates else 8)
    rng, row_count = np.random.default_rng(0), 100_000
    lengths = rng.choice([0, 1, 30, 30, 30, MAX_POOLED_BAG_LENGTH + 1], 32)
    bags = [(row_count * rng.random(length) ** 3).astype(np.int64) for length in lengths]
    job = create_bag_job(
        tmp_path, [bag for bag in bags for _ in range(1 + len(bag) % 2)], row_count
    )
    with ThreadCluster(job, [1] * HOST_COUNT) as cluster:
        expected = train_reference(job)
        for options in (
            {"scheme": "pooled"},
            {"scheme": "pooled", "hot_rows": (0, 1, 2)},
            {"scheme": "pooled", "route": "grid"},
            {"scheme": "dedup"},
        ):
            plan = build_plan(cluster.layouts, HOST_COUNT, 2, 2, options, round_count=2)
            assert cluster.train(plan) == expected, options
