import importlib.util

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
import torch

import shardembed
from shardembed.config.loader import load_job
from shardembed.data.decoding.decode import decode_table
from shardembed.data.formats.page_decoder import MIN_ROW_COUNT
from shardembed.data.formats.parquet import ParquetSource
from shardembed.data.listing import list_dataset
from shardembed.data.reading.extents import InputReader
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.serving.writer import write_serving_export
from shardembed.reference.trainer import run_reference
from tests.support.jobs import write_job_file

BOUNDARIES = [0.7, 1, 5, 20]
TRANSFORMS = [
    {"name": "bucket", "input": "price", "boundaries": BOUNDARIES},
    {"name": "past_buckets", "input": "past_prices", "boundaries": BOUNDARIES},
    {"name": "user_bucket", "cross": ["user", "bucket"]},
    {"name": "pairs", "cross": ["tags", "past_buckets", "user"]},
    {"name": "tags_or_default", "input": "tags", "default": 9},
    {"name": "city", "default": "unknown"},
    {"name": "price", "default": 2, "normalizer": "signed_log1p", "mean": 1, "std": 3},
    {"name": "label", "input": "seconds", "boundaries": [30]},
]
TABLES = [
    {"name": "bucket", "num_embeddings": 5},
    {"name": "user", "num_embeddings": 50},
    {"name": ["user_bucket", "pairs", "city"], "num_embeddings": 101, "hash": True},
    {"name": "tags", "num_embeddings": 10, "feature_names": ["tags_or_default", "tags"]},
    {"name": "past_buckets", "num_embeddings": 5},
]


def draw_rows(row_count):
    rng = np.random.default_rng(row_count)

    def draw_price():
        return [None, 0.7, 5.0, -3.5, float(rng.exponential(8))][rng.integers(5)]

    return [
        {
            "user": [None, int(rng.integers(50))][int(rng.random() < 0.9)],
            "price": draw_price(),
            "past_prices": [draw_price() for _ in range(rng.integers(3))],
            "tags": rng.integers(0, 9, rng.integers(3)).tolist(),
            "city": [None, "Oslo", "Lima"][rng.integers(3)],
            "seconds": float(rng.integers(60)),
        }
        for _ in range(row_count)
    ]


def bucketize(value):
    if value is None:
        return None
    return torch.bucketize(torch.tensor(value), torch.tensor(BOUNDARIES), right=True).item()


def cross(left, right):
    if None in (left, right):
        return None
    x = (left + 0x9E3779B97F4A7C15) % 2**64
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return ((x ^ x >> 31) + right + 2**63) % 2**64 - 2**63


def compute_columns(row):
    past_buckets = list(map(bucketize, row["past_prices"]))
    price = np.float64(np.float32(2 if row["price"] is None else row["price"]))
    return row | {
        "bucket": bucketize(row["price"]),
        "past_buckets": past_buckets,
        "user_bucket": cross(row["user"], bucketize(row["price"])),
        "pairs": [cross(cross(a, b), row["user"]) for a in row["tags"] for b in past_buckets],
        "tags_or_default": row["tags"] or [9],
        "city": row["city"] or "unknown",
        "price": float((np.float32(np.sign(price) * np.log1p(abs(price))) - 1) / np.float32(3)),
        "label": int(row["seconds"] >= 30),
    }


@pytest.fixture
def create_job(tmp_path):
    def create_job(rows, transforms=TRANSFORMS, tables=TABLES, name="rows.parquet", **data):
        if name.endswith(".parquet"):
            pq.write_table(pa.Table.from_pylist(rows), tmp_path / name)
        document = {
            "data": {"train": name, "dense_features": ["price"], "transforms": transforms, **data},
            "training": {"batch_size": 64},
            "table_defaults": {"embedding_dim": 4},
            "tables": tables,
        }
        return load_job(write_job_file(tmp_path / "job.toml", document))

    return create_job


def check_same_batch(batch, expected):
    for name in ("labels", "dense", "offsets", "ids"):
        np.testing.assert_array_equal(getattr(batch, name), getattr(expected, name), name)
    for part, expected_part in zip(
        batch.sequence_masks or (), expected.sequence_masks or (), strict=True
    ):
        np.testing.assert_array_equal(part, expected_part)


@pytest.mark.parametrize("pooling", ["sum", "none"])
def test_both_parquet_decoders_give_the_computed_columns(create_job, tmp_path, pooling):
    tables = [table | {"pooling": pooling} for table in TABLES]
    rows = draw_rows(MIN_ROW_COUNT)
    expected_rows = list(map(compute_columns, rows))
    expected = decode_table(
        create_job(expected_rows, [], tables), pa.Table.from_pylist(expected_rows)
    )
    job = create_job(rows, tables=tables)
    check_same_batch(decode_table(job, pa.Table.from_pylist(rows)), expected)
    reader = InputReader.create_for_listing(job, list_dataset(job, "train"))
    source = ParquetSource(str(tmp_path / "rows.parquet"))
    check_same_batch(reader.page_decoder.decode_row_group(source, 0), expected)


def test_text_gives_the_digest_of_the_computed_columns(create_job, tmp_path):
    def format_cell(value):
        if isinstance(value, list):
            return "|".join("nan" if each is None else str(each) for each in value)
        return None if value is None else str(value)

    rows = draw_rows(200)
    cells = [{name: format_cell(value) for name, value in row.items()} for row in rows]
    pyarrow.csv.write_csv(pa.Table.from_pylist(cells), tmp_path / "rows.csv")
    summary = run_reference(create_job(rows, name="rows.csv", list_separator="|"), None)
    expected = run_reference(create_job(list(map(compute_columns, rows)), []), None)
    assert summary["model_digest"] == expected["model_digest"]


def test_raw_requests_have_the_scores_of_the_computed_columns(create_job, tmp_path):
    rows = draw_rows(200)
    expected_rows = list(map(compute_columns, rows))
    run_reference(create_job(expected_rows, []), str(tmp_path / "plain"))
    expected = shardembed.load_model(tmp_path / "plain").predict(
        pa.Table.from_pylist(expected_rows)
    )
    run_reference(create_job(rows), str(tmp_path / "model"))
    request = {name: [row[name] for row in rows] for name in rows[0] if name != "seconds"}
    np.testing.assert_array_equal(
        shardembed.load_model(tmp_path / "model").predict(request), expected
    )

    write_serving_export(str(tmp_path / "model"), str(tmp_path / "serving"))
    spec = importlib.util.spec_from_file_location("loader", tmp_path / "serving/serving_model.py")
    spec.loader.exec_module(loader := importlib.util.module_from_spec(spec))
    scores = loader.ServingModel(tmp_path / "serving").predict(request)
    np.testing.assert_allclose(scores, expected, atol=1e-6)


def test_warm_start_refuses_other_boundaries(create_job, tmp_path):
    run_reference(create_job(draw_rows(100)), str(tmp_path / "model"))
    create_job(draw_rows(101), [TRANSFORMS[0] | {"boundaries": [1, 2]}, *TRANSFORMS[1:]])
    job = load_job(tmp_path / "job.toml", ["warm_start.path=model"])
    with pytest.raises(InvalidJobError, match=r"table 'bucket'.*transforms.*other rows"):
        run_reference(job, None)


@pytest.mark.parametrize("is_computed_first", [False, True])
def test_warm_start_needs_a_declaration_for_replaced_columns(
    create_job, tmp_path, is_computed_first
):
    def load_warm_start_job(*settings):
        create_night(101, not is_computed_first)
        return load_job(tmp_path / "job.toml", ["warm_start.path=model", *settings])

    def create_night(row_count, is_computed):
        rows = draw_rows(row_count)
        return create_job(rows) if is_computed else create_job(list(map(compute_columns, rows)), [])

    run_reference(create_night(100, is_computed_first), str(tmp_path / "model"))
    with pytest.raises(InvalidJobError, match=r'`equivalent_columns = \["bucket",') as error:
        run_reference(load_warm_start_job(), None)
    declaration = "warm_start." + str(error.value).split("`")[1].replace(" ", "")
    assert run_reference(load_warm_start_job(declaration), None)["model_digest"]


def test_declaration_permits_another_input_but_no_other_boundaries(create_job, tmp_path):
    def run_warm_start(change, *settings):
        rows = [row | {"cost": row["price"]} for row in draw_rows(101)]
        create_job(rows, [TRANSFORMS[0] | change, *TRANSFORMS[1:]])
        job = load_job(tmp_path / "job.toml", ["warm_start.path=model", *settings])
        return run_reference(job, None)["model_digest"]

    run_reference(create_job(draw_rows(100)), str(tmp_path / "model"))
    declaration = 'warm_start.equivalent_columns=["bucket","cost"]'
    with pytest.raises(InvalidJobError, match=r'equivalent_columns = \["cost"\]'):
        run_warm_start({"input": "cost"})
    assert run_warm_start({"input": "cost"}, declaration) == run_warm_start({})
    with pytest.raises(InvalidJobError, match="the transforms of 'bucket' differ"):
        run_warm_start({"boundaries": [1, 2]}, declaration)


@pytest.mark.parametrize(
    ("transform", "message"),
    [
        ({"name": "id"}, "set cross, default"),
        ({"name": "other", "default": 1}, "no feature, label or later transform uses it"),
        ({"name": "id", "cross": ["a"]}, "at least two"),
        ({"name": "id", "cross": ["a", "b"]}, "set hash or dynamic for table 'id'"),
        ({"name": "id", "boundaries": [1, 2, 3]}, "4 buckets: raise num_embeddings"),
        ({"name": "id", "boundaries": [2**30, 2**30 + 1]}, "must increase in float32"),
        ({"name": "id", "mean": 2}, "add boundaries"),
        ({"name": "id", "default": "x"}, r"id\.default: 'x' is not an integer"),
        ({"name": "id", "input": "label", "default": 1}, "'label' is also the input of a feature"),
        ({"name": "id", "input": "pric", "default": 1}, "no column 'pric'"),
        ({"name": "price", "default": "x"}, "default must be a number"),
        ({"name": "price", "input": "list", "default": 1}, "'list' has lists, but data.dense"),
        ({"name": "price", "input": "text", "std": 2}, "row 0, column 'text': 'x' is not a number"),
    ],
)
def test_invalid_transforms_name_their_cause(create_job, transform, message):
    rows = [{"id": 1, "price": 1.0, "label": 0, "list": [1.0], "text": "x"}]
    with pytest.raises((InvalidJobError, InvalidInputError), match=message):
        job = create_job(rows, [transform], [{"name": "id", "num_embeddings": 3}])
        decode_table(job, pa.Table.from_pylist(rows))
