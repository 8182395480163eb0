"""Bags that consecutive samples repeat are requested once, and change no bit of the model."""

import numpy as np
import pytest

from shardembed.data.decoding.decode import decode_table
from shardembed.data.generator.workloads import SyntheticTable
from shardembed.data.kernels.repeated_bags import mark_repeated_bags
from tests.support.hosts import ThreadCluster, build_plan, train_reference
from tests.support.inexact_sums import draw_spread_weights
from tests.support.jobs import create_job, draw_samples
from tests.support.planning import build_cluster, build_job, create_checked_plan, draw_statistics
from tests.training.test_exact_sums import TABLES, check_plans


def draw_requests(job, sample_count, rng, repeated_features, max_bag_length=12):
    """Return columns whose `repeated_features` have runs of 1 to 12 samples."""
    table = draw_samples(job, sample_count, rng, max_bag_length)
    first_samples = np.arange(sample_count).repeat(rng.integers(1, 13, sample_count))[:sample_count]
    columns = table.to_pydict()
    return columns | {
        name: table[name].take(first_samples).to_pylist() for name in repeated_features
    }


def create_request_job(directory, sample_count, repeated_features, max_bag_length=12, **options):
    rng, schema = np.random.default_rng(0), create_job(directory / "schema", **options)
    columns = draw_requests(schema, sample_count, rng, repeated_features, max_bag_length)
    if schema.data.sample_weight:
        columns["weight"] = rng.permutation(draw_spread_weights(sample_count, rng))
    return create_job(directory, train_data=[columns], **options)


def list_repeats(job, bags, micro_batch_size):
    columns = draw_samples(job, len(bags), np.random.default_rng(0)).drop_columns("user")
    batch = decode_table(job, columns.append_column("user", [bags]))
    is_repeat = np.zeros(len(bags), np.bool_)
    arguments = (batch.offsets, batch.ids, len(bags), micro_batch_size, np.zeros(1, np.bool_))
    return np.flatnonzero(is_repeat & mark_repeated_bags(*arguments, is_repeat)).tolist()


def test_only_equal_bags_of_one_micro_batch_are_repeats(tmp_path):
    job = create_job(tmp_path, tables=TABLES[:1])
    first, second = [1, 2, 3, 4], [1, 2, 3, 5]
    bags = [first, first, second, second, [], [], first, first, first, first, first[:3], [4, 1, 2]]
    assert list_repeats(job, bags, 8) == [1, 3, 7, 9]
    assert list_repeats(job, [[1], [1], [2], [3], [3], [4]], 8) == []  # These would gain nothing.


@pytest.mark.parametrize(
    "options",
    [
        {"data": {"sample_weight": "weight"}},  # The sums of runs are expansions.
        {"training": {"exchange_bits": 12}, "model": {"name": "dcn_v2", "cross_layer_count": 1}},
    ],
)
def test_runs_equal_the_reference_under_any_plan(tmp_path, monkeypatch, options):
    training = {"batch_size": 96, "micro_batch_size": 16} | options.get("training", {})
    options = options | {"tables": TABLES, "training": training}
    job = create_request_job(tmp_path, 400, ["user", "a", "tag"], **options)
    check_plans(job, train_reference(job), monkeypatch)


def test_run_crosses_a_link_once(tmp_path):
    options = {"tables": TABLES[:1], "training": {"batch_size": 512, "micro_batch_size": 64}}
    sent_bytes = []
    for index, features in enumerate([[], ["user"]]):
        job = create_request_job(tmp_path / str(index), 2048, features, **options)
        with ThreadCluster(job, [1, 1]) as cluster:
            cluster.train(build_plan(cluster.layouts, 2, table_options={"scheme": "pooled"}))
            sent_bytes.append(cluster.sent_bytes)
    assert sent_bytes[1] < 0.45 * sent_bytes[0]


def test_planner_counts_the_lookups_of_a_run_once():
    estimates = []
    for run_length in (1, 8):
        tables = (SyntheticTable("history", 10**6, mean_length=20, run_length=run_length),)
        result = create_checked_plan(build_job(tables), draw_statistics(tables), build_cluster(1))
        estimates.append(result.estimate.hosts[0])
    assert [each.lookup_count for each in estimates] == [20 * 4096] * 2
    assert estimates[0].served_row_count - estimates[1].served_row_count == 20 * 4096 * 7 / 8
