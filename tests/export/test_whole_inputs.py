"""The gate compares whole inputs and raw columns, however much of them a run has trained on."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.data.reading.extents import Extents
from shardembed.data.statistics import estimate
from shardembed.errors import QualityGateError
from tests.export.test_input_checks import InputHistory, draw_night, lose_half, make_null
from tests.support.candidates import read_index
from tests.support.nights import JobSequence

ROW_COUNT = 24_000
PREFIX = {"max_steps": 20}
UNCOUNTED_LABELS = pytest.mark.xfail(raises=QualityGateError, strict=True, reason="README.md")


@pytest.fixture(params=["all rows", "ranges"])
def nights(request, tmp_path, monkeypatch):
    if request.param == "ranges":
        monkeypatch.setattr(estimate, "MAX_RANGE_ROW_COUNT", 100)
    return JobSequence(tmp_path, data={"eval": None}, training={"batch_size": 256})


def run_ordered_night(nights, corrupt=None, **sections):
    """The first rows have the rarely clicked items, and no price."""
    job_path = nights.write_job(corrupt, sample_count=ROW_COUNT, **sections)
    path = job_path.with_name(f"{job_path.stem}-train.parquet")
    rows = pq.read_table(path).sort_by("seconds")
    prices = pa.array(rows["price"].to_numpy(), mask=np.arange(ROW_COUNT) < ROW_COUNT // 4)
    pq.write_table(rows.drop_columns("price").append_column("price", prices), path, 5000)
    assert nights.run_job(job_path)["model_digest"] == nights.read_published_digest()
    return rows


@pytest.mark.parametrize("prefix_nights", [(1,), (0, 1)])
def test_intact_nights_are_published_around_a_shortened_one(nights, prefix_nights):
    for night in range(3):
        rows = run_ordered_night(nights, training=PREFIX if night in prefix_nights else {})
        statistics = read_index(nights.output_directory).provenance.input_statistics
        rate = statistics.labels[0].compute_rate().value
        assert rate == pytest.approx(rows["label"].to_numpy().mean(), abs=0.02)
        assert statistics.get_coverage(statistics.features[1]).value == pytest.approx(
            0.75, abs=0.02
        )


@pytest.mark.parametrize("nights", ["ranges"], indirect=True)
@pytest.mark.parametrize("prefix_nights", [(1,), (0,), (1, 2)])
@pytest.mark.parametrize(("first_row", "estimated_count"), [(0, 0), (187, 100)])
def test_feature_of_a_small_partition_withholds_no_intact_night(
    nights, prefix_nights, first_row, estimated_count
):
    """One range has all of the partition's 100 rows, or none has any."""

    def select_partition(values):
        return pa.array(values, mask=(np.arange(len(values)) - first_row) // 100 != 0)

    for night in range(4):
        training = PREFIX if night in prefix_nights else {}
        nights.run_night({"price": select_partition}, sample_count=ROW_COUNT, training=training)
        statistics = read_index(nights.output_directory).provenance.input_statistics
        assert statistics.features[1].non_null_count == (estimated_count if training else 100)


@pytest.mark.parametrize("nights", ["ranges"], indirect=True)
@pytest.mark.parametrize(
    ("first_row", "max_cell_count"),
    [(0, 10**6), (187, 10**6), pytest.param(0, 1000, marks=UNCOUNTED_LABELS)],
)
def test_label_of_a_small_partition_withholds_no_intact_night(
    nights, monkeypatch, first_row, max_cell_count
):
    def select_partition(values):
        return (np.arange(len(values)) - first_row) // 100 == 0

    monkeypatch.setattr(estimate, "MAX_LABEL_CELL_COUNT", max_cell_count)
    for training in {}, PREFIX:
        nights.run_night({"label": select_partition}, sample_count=ROW_COUNT, training=training)
    statistics = read_index(nights.output_directory).provenance.input_statistics
    assert statistics.labels[0].compute_rate().value == 100 / ROW_COUNT


@pytest.mark.parametrize("nights", ["ranges"], indirect=True)
def test_loss_of_a_rare_feature_is_found_after_a_shortened_night(nights):
    def select_rows(values):
        return pa.array(values, mask=np.arange(len(values)) % 50 != 0)

    for training in {}, PREFIX:
        nights.run_night({"price": select_rows}, sample_count=ROW_COUNT, training=training)
    with pytest.raises(QualityGateError, match="feature 'price' fell from 2% to 0%"):
        nights.run_night({"price": make_null}, sample_count=ROW_COUNT)


@pytest.mark.parametrize("nights", ["ranges"], indirect=True)
def test_loss_of_a_feature_is_found_between_two_shortened_nights(nights):
    def select_rows(values):
        return pa.array(values, mask=np.arange(len(values)) % 4 > 0)

    nights.run_night({"price": select_rows}, sample_count=ROW_COUNT, training=PREFIX)
    with pytest.raises(QualityGateError, match="share of dense feature 'price' fell"):
        nights.run_night({"price": make_null}, sample_count=ROW_COUNT, training=PREFIX)


@pytest.mark.parametrize("nights", ["ranges"], indirect=True)
def test_shortened_first_night_counts_the_label_of_a_small_partition(nights):
    corrupt = {"label": lambda values: (np.arange(len(values)) - 187) // 100 == 0}
    for training in PREFIX, {}:
        summary = nights.run_night(corrupt, sample_count=ROW_COUNT, training=training)
        assert summary["model_digest"] == nights.read_published_digest()


@pytest.mark.parametrize("corrupt", [{"label": lose_half}, {"item": make_null}])
def test_corrupt_input_is_withheld_although_nights_are_shortened(nights, corrupt):
    run_ordered_night(nights, training=PREFIX)
    for training in PREFIX, {}:
        with pytest.raises(QualityGateError, match="may be corrupt"):
            run_ordered_night(nights, corrupt, training=training)


@pytest.mark.parametrize("extent_count", [1, 3, 16, 61, 64, 128, 1024])
@pytest.mark.parametrize(("row_count", "column_count"), [(2**20, 40), (2**20, 614), (40_000, 3)])
def test_ranges_cover_the_input_and_its_extents_evenly(extent_count, row_count, column_count):
    row_counts = np.full(extent_count, row_count)
    extents = Extents(np.arange(extent_count), np.zeros_like(row_counts), row_counts)
    ranges = list(estimate.iterate_ranges(extents, column_count))
    rows = np.concatenate([index * row_count + np.arange(*bounds) for index, *bounds in ranges])
    for fractions in (rows / row_counts.sum(), rows % row_count / row_count):
        assert np.histogram(fractions, 4, (0, 1))[0] / len(rows) == pytest.approx(0.25, abs=0.05)


def test_prefix_without_an_estimate_passes_on_its_baseline(nights):
    run_ordered_night(nights)
    run_ordered_night(nights, training=PREFIX, export={"max_log_loss_increase": "off"})
    with pytest.raises(QualityGateError, match="rate of label 'label'"):
        run_ordered_night(nights, {"label": lose_half})
    run_ordered_night(nights)


def test_rate_may_return_from_a_published_fall(tmp_path):
    history = InputHistory(tmp_path)
    for day, rate in enumerate([0.5, 0.36, 0.36, 0.5]):
        labels = np.arange(20_000) % 100 < 100 * rate
        assert history.judge_night(draw_night(day) | {"label": labels}) is None


def test_night_without_a_positive_weight_keeps_the_label_baseline(tmp_path):
    history, data = InputHistory(tmp_path), {"sample_weight": "weight"}
    for day, weight in enumerate([1.0, 0.0, 1.0]):
        night = draw_night(day) | {"weight": np.full(20_000, weight)}
        reason = history.judge_night(night | {"label": night["label"] * (day < 2)}, data=data)
    assert "rate of label 'label'" in reason


@pytest.mark.parametrize(
    ("column", "transforms", "feature"),
    [
        ("price", [{"name": "price", "default": 3, "mean": 3}], "price"),
        ("item", [{"name": "item", "default": 0}], "item"),
        (
            "price",
            [
                {"name": "bucket", "input": "price", "default": 3, "boundaries": [2, 4]},
                {"name": "pair", "cross": ["bucket", "city"]},
            ],
            "pair",
        ),
    ],
)
def test_null_column_with_a_default_is_withheld(tmp_path, column, transforms, feature):
    def make_tenth_null(values):
        return pa.array(values, mask=np.arange(len(values)) % 10 == 0)

    names = ["item", "city", *(["pair"] if feature == "pair" else [])]
    table = {"name": "ids", "feature_names": names, "num_embeddings": 99, "embedding_dim": 4}
    data = {"eval": None, "transforms": transforms, "dense_features": ["price"] * (len(names) < 3)}
    nights = JobSequence(tmp_path, data=data | {"shuffle": True}, tables=[table | {"hash": True}])
    features = nights.run_night({column: make_tenth_null})["input_statistics"]["features"]
    assert (features[0]["name"], features[0]["null_rate"]) == (feature, 0.1)
    with pytest.raises(QualityGateError, match=f"feature '{feature}'.* fell from 90% to 0%"):
        nights.run_night({column: make_null})


def test_dropped_column_with_a_default_is_withheld(tmp_path):
    data = {"eval": None, "column_defaults": {"price": 3, "item": 1}}
    nights = JobSequence(tmp_path, data=data)

    def run_without_column(name, directory_name):
        job_path = nights.write_job(data={"train": f"{directory_name}/rows.parquet"})
        rows = pq.read_table(job_path.with_name(f"{job_path.stem}-train.parquet"))
        (tmp_path / directory_name).mkdir()
        pq.write_table(rows.drop_columns(name), tmp_path / directory_name / "rows.parquet")
        return nights.run_job(job_path)

    features = run_without_column("item", "item=1")["input_statistics"]["features"]
    assert [each["null_rate"] for each in features] == [0, 0]  # A partition's value is no default.
    with pytest.raises(QualityGateError, match="feature 'price' fell from 100% to 0%"):
        run_without_column("price", "day")
