import msgspec
import numpy as np
import pytest

from shardembed.data.generator.workloads import SyntheticTable
from shardembed.data.listing import list_dataset
from shardembed.data.reading import sampling
from shardembed.planner.statistics import Statistics, collect_statistics, compute_statistics
from tests.support.jobs import create_job
from tests.support.planning import (
    SMALL_TABLES,
    build_access_profile,
    build_cluster,
    build_job,
    draw_batch,
    force_settings,
)

ITEM_TABLE = {"name": "item", "num_embeddings": 10, "embedding_dim": 4}


def get_ids(batch, feature_index, start, stop):
    first_bag = feature_index * batch.sample_count
    return batch.ids[batch.offsets[first_bag + start] : batch.offsets[first_bag + stop]]


def collect_from_columns(directory, table, columns, **options):
    labels = [0] * len(next(iter(columns.values())))
    job = create_job(
        directory,
        tables=[table],
        train_data=[{"label": labels, **columns}],
        dense_feature_count=0,
        eval_sample_count=0,
        **options,
    )
    return job, collect_statistics(job, list_dataset(job, "train"))


def test_distinct_and_single_rows_equal_direct_counts_for_every_window_size():
    batch = draw_batch(SMALL_TABLES, 256)
    statistics = compute_statistics(build_job(SMALL_TABLES), batch, 256)
    assert statistics.window_sizes == tuple(2.0**level for level in range(9))
    for index, table in enumerate(statistics.tables):
        for level, size in enumerate(map(int, statistics.window_sizes)):
            counts = [
                np.unique(get_ids(batch, index, start, start + size), return_counts=True)[1]
                for start in range(0, 256, size)
            ]
            assert table.distinct_row_counts[level] == np.mean([len(each) for each in counts])
            assert table.single_row_counts[level] == np.mean([(each == 1).sum() for each in counts])


def test_features_of_one_table_are_counted_together(tmp_path):
    table = ITEM_TABLE | {"feature_names": ["a", "b"], "features": {"b": {"weight_column": "w"}}}
    columns = {
        "a": [[1, 1, 2], [], [1], None],
        "b": [[1], [3], [], [3]],
        "w": [[1.0], [1.0], [], [1.0]],
    }
    _, statistics = collect_from_columns(tmp_path, table, columns, plan={"hot_rows": 2})
    item = statistics.tables[0]
    assert (item.lookup_rate, item.per_id_lookup_rate) == (7 / 4, 3 / 4)
    assert (item.bag_rates, item.bag_lengths) == ((0.25, 0, 0.25), (1, 0, 3))
    assert item.distinct_row_counts == (5 / 4, 5 / 2, 3)
    assert item.hot_rows[:2] == (1, 3)
    assert (item.hot_lookup_counts[:2], item.hot_sample_counts[:2]) == ((4, 2), (2, 2))
    encoded = msgspec.msgpack.encode(statistics)
    assert msgspec.msgpack.decode(encoded, type=Statistics) == statistics


def test_repeats_within_a_session_lower_the_distinct_rows(tmp_path):
    table = ITEM_TABLE | {"num_embeddings": 1000}
    columns, training = {"item": np.arange(512) // 8}, {"micro_batch_size": 1}  # No repeated bags.
    _, statistics = collect_from_columns(tmp_path, table, columns, training=training)
    assert statistics.tables[0].distinct_row_counts[:5] == (1, 1, 1, 1, 2)


def test_start_step_samples_only_the_following_steps(tmp_path):
    columns = {"item": [[1], [0]] * 32 + [[2, 3, 4], [5, 6, 7]] * 32}
    job, statistics = collect_from_columns(tmp_path, ITEM_TABLE, columns)
    assert statistics.tables[0].lookup_rate == 2
    recent = collect_statistics(job, list_dataset(job, "train"), start_step=2)
    assert recent.tables[0].lookup_rate == 3


@pytest.mark.parametrize(("exponent", "tolerance"), [(0.0, 0.05), (0.8, 0.1)])
@pytest.mark.parametrize("row_count", [100, 20_000, 10**7])
def test_distinct_rows_are_extrapolated_beyond_the_sample(exponent, tolerance, row_count):
    tables = (SyntheticTable("item", row_count),)
    job, batch = build_job(tables), draw_batch(tables, 4096, exponent)
    profile = build_access_profile(job, compute_statistics(job, batch, 10**6), build_cluster(1))
    expected = len(np.unique(draw_batch(tables, 32768, exponent, seed=1).ids))
    estimated = profile.estimate_distinct_rows(np.array([32768.0]))[0]
    assert estimated == pytest.approx(expected, rel=tolerance)


def test_a_forced_hot_row_count_extends_the_list_of_hot_rows():
    job = force_settings(build_job(SMALL_TABLES), hot_rows=500)
    statistics = compute_statistics(job, draw_batch(SMALL_TABLES, 1024), 1024)
    assert [len(table.hot_rows) for table in statistics.tables] == [500, 500, 500, 20]


@pytest.mark.parametrize("pooling", ["sum", "none"])
@pytest.mark.parametrize("request_size", [1, 50, 3000])
def test_rows_of_a_request_log_are_not_underestimated(tmp_path, request_size, pooling):
    table = ITEM_TABLE | {"num_embeddings": 10**6, "pooling": pooling, "max_length": 1}
    ids = np.random.default_rng(0).integers(0, 10**6, 600_000 // request_size)
    columns = {"item": ids.repeat(request_size)}
    model = {"factory": "ranking:Model"} if pooling == "none" else {}
    job, statistics = collect_from_columns(
        tmp_path, table, columns, row_group_size=16384, model=model
    )
    estimated = build_access_profile(job, statistics, build_cluster(1)).trained_fractions[0] * 10**6
    assert 0.9 < estimated / len(np.unique(ids)) < (5 if request_size > 1024 else 1.2)


@pytest.mark.parametrize("start_step", [None, 0])
@pytest.mark.parametrize("long_row_count", [200, 4096])
def test_sample_is_limited_by_its_decoded_ids(tmp_path, monkeypatch, long_row_count, start_step):
    monkeypatch.setattr(sampling, "MAX_VALUE_COUNT", 20_000)
    columns = {"item": [[1, 2] * 100] * long_row_count + [[3]] * (4096 - long_row_count)}
    job, _ = collect_from_columns(tmp_path, ITEM_TABLE, columns, training={"batch_size": 4096})
    batches = sampling.read_sample_batches(job, listing := list_dataset(job, "train"), 4096)
    assert 1000 < sum(len(batch.ids) for batch in batches) <= 20_000
    statistics = collect_statistics(job, listing, start_step)
    assert statistics.window_sizes[-1] == sum(batch.sample_count for batch in batches)
