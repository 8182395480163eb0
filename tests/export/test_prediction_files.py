import csv
import io
import json
import os
import uuid
from decimal import Decimal
from unittest import mock

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed import load_model
from shardembed.errors import ShardembedError
from shardembed.export.inference.atomic_output import open_atomic_output
from shardembed.export.inference.csv_escaping import escape_formulas
from shardembed.export.inference.kept_columns import (
    build_kept_schema,
    cast_columns,
    parse_kept_types,
)
from shardembed.export.inference.requests import compute_predictions
from shardembed.export.inference.scoring import ScoringRequest, score_files
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job, draw_samples, write_job

FORMULAS = ["=1+1", "==1", "+A1", "-1+2", "@SUM(A1)", "\t=1", "\r=1", " =1", "-1\n=2"]
PLAIN_VALUES = ["-7", "+1.5e3", "a=b", "a\n=b", "größe", "", None]
PRINTING_MODEL = """
import torch

class Model(torch.nn.Linear):
    def __init__(self, spec):
        super().__init__(spec.padded_width, 1)
        print("constructor")

    def forward(self, dense, embeddings):
        print("forward")
        return super().forward(embeddings.get_padded())
"""


@pytest.mark.parametrize(
    "column_type",
    [pa.string(), pa.large_string(), pa.binary(), pa.dictionary(pa.int32(), pa.string())],
)
def test_only_formulas_are_escaped(column_type):
    values = pa.array(FORMULAS + PLAIN_VALUES, column_type)
    escaped = escape_formulas(pa.table({"=name": values, "number": [-1] * len(values)}))
    assert escaped.to_pydict() == {
        "'=name": [f"'{formula}" for formula in FORMULAS] + PLAIN_VALUES,
        "number": [-1] * len(values),
    }


def test_kept_columns_stay_text_and_are_never_overwritten(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    samples = pq.read_table(tmp_path / "eval")[:2].append_column("query", [["=1+1", "-7"]])
    samples = samples.append_column("label_probability", [[0.1, 0.2]])
    pq.write_table(samples, tmp_path / "requests.parquet")
    arguments = ("predict", tmp_path / "model", tmp_path / "requests.parquet", "--keep")
    rows = csv.DictReader(io.StringIO(run_command(*arguments, "query").stdout))
    assert [row["query"] for row in rows] == ["'=1+1", "-7"]
    output = ("--output", tmp_path / "scores.parquet")
    run_command(*arguments, "query", *output)
    result = run_command(*arguments, "label_probability", *output, expected_status=2)
    assert "--keep label_probability" in result.stderr
    assert pq.read_table(tmp_path / "scores.parquet")["query"] == samples["query"]


def test_failed_rename_keeps_the_old_and_the_new_file(tmp_path, fault_handlers):
    def fail_rename(name, **context):
        raise OSError("the copy failed")

    path = tmp_path / "scores.csv"
    path.write_bytes(b"old")
    fault_handlers.append(fail_rename)
    with pytest.raises(ShardembedError) as error, open_atomic_output(str(path)) as stream:
        stream.write(b"new")
    (temporary_path,) = tmp_path.glob(".scores.csv.*")
    assert str(temporary_path) in str(error.value)
    assert (path.read_bytes(), temporary_path.read_bytes()) == (b"old", b"new")


def test_kept_columns_of_differing_types_keep_their_values(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    files = [
        {
            "sku": [5],
            "bid": pa.array([1.5], "float32"),
            "note": [None],
            "id": pa.array([1], "int8"),
        },
        {"sku": ["007"], "bid": [1234567.89], "note": [["a"]], "id": [2**60 + 1]},
    ]
    for index, columns in enumerate(files):
        samples = pq.read_table(tmp_path / "eval")[:1]
        for name, values in columns.items():
            samples = samples.append_column(name, pa.array(values))
        pq.write_table(samples, tmp_path / f"requests-{index}.parquet")
    options = [f"--keep={name}" for name in files[0]] + ["--output", tmp_path / "scores.parquet"]
    run_command("predict", tmp_path / "model", tmp_path / "requests-*.parquet", *options)
    assert pq.read_table(tmp_path / "scores.parquet", columns=list(files[0])).to_pydict() == {
        "sku": ["5", "007"],
        "bid": [1.5, 1234567.89],
        "note": [None, ["a"]],
        "id": [1, 2**60 + 1],
    }


def test_scoring_does_not_change_the_import_path_of_later_processes(tmp_path, monkeypatch):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    monkeypatch.delenv("PYTHONSAFEPATH", raising=False)
    with mock.patch.dict(os.environ):
        assert list(score_files(ScoringRequest(str(tmp_path / "model"), [], has_labels=False)))
        assert "PYTHONSAFEPATH" not in os.environ


def test_what_a_model_prints_stays_out_of_the_results(tmp_path):
    (tmp_path / "printing_model.py").write_text(PRINTING_MODEL)
    job_path, model = (
        write_job(tmp_path, model={"factory": "printing_model:Model", "execution": "eager"}),
        tmp_path / "m",
    )
    run_command("reference", job_path, "--output", model)
    result = run_command("predict", model, tmp_path / "eval")
    assert len(result.stdout.splitlines()) == 1 + pq.read_table(tmp_path / "eval").num_rows
    assert "constructor" in result.stderr and "forward" in result.stderr
    for arguments in (
        ("evaluate", model, "--json"),
        ("export-serving", model, "--output", tmp_path / "serving"),
        ("plan", job_path, "--hosts", 2, "--json"),
    ):
        assert json.loads(run_command(*arguments).stdout)


def test_unused_column_of_a_data_frame_is_not_converted(tmp_path):
    class DataFrame:
        """Like that of pandas, it is no Mapping, and Arrow converts all of its columns or none."""

        def __arrow_c_stream__(self, requested_schema=None):
            return pa.table(columns).__arrow_c_stream__(requested_schema)

        def items(self):
            return columns.items()

    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    model, samples = load_model(tmp_path / "model"), pq.read_table(tmp_path / "eval")[:2]
    columns = samples.to_pydict() | {"note": [7, "gift"]}
    assert model.predict(DataFrame()).tolist() == model.predict(samples).tolist()


def test_kept_numbers_of_differing_kinds_keep_their_text(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    # The values in two files, their expected text, and --keep-type.
    cases = {
        "whole_float": (
            [20240301000123],
            [20240302000456.0],
            "20240301000123 20240302000456",
            "int64",
        ),
        "float_first": ([20240302000456.0], [7], "20240302000456 7", "int64"),
        "fraction": ([7], [0.5], "7 0.5", "float64"),
        "null_float": ([2**60 + 1], pa.array([None], "float64"), f"{2**60 + 1} ", "int64"),
        "unsigned": (pa.array([2**63 + 1], "uint64"), [7], f"{2**63 + 1} 7", "uint64"),
        "negative": (pa.array([2**63 + 1], "uint64"), [-7], f"{2**63 + 1} -7", "string"),
        "large": ([2**60 + 1], [0.5], f"{2**60 + 1} 0.5", "string"),
        "whole_decimal": ([2**60 + 1], [Decimal(7)], f"{2**60 + 1} 7", "int64"),
        "decimal": ([2**60 + 1], [Decimal("0.25")], f"{2**60 + 1} 0.25", "string"),
        "finer_float": ([Decimal("0.5")], [0.125], "0.5 0.125", "float64"),
        "narrow_float": (pa.array([0.1], "float32"), [0.123456789], "0.1 0.123456789"),
        "text": (["007"], [20240302000456.0], "007 20240302000456"),
    }
    for index in range(2):
        samples = pq.read_table(tmp_path / "eval")[:1]
        for name, case in cases.items():
            samples = samples.append_column(name, pa.array(case[index]))
        pq.write_table(samples, tmp_path / f"requests-{index}.parquet")
    options = [f"--keep={name}" for name in cases]
    options += [f"--keep-type={name}={each}" for name, case in cases.items() for each in case[3:]]
    result = run_command("predict", tmp_path / "model", tmp_path / "requests-*.parquet", *options)
    rows = list(csv.DictReader(io.StringIO(result.stdout)))
    assert {name: " ".join(row[name] for row in rows) for name in cases} == {
        name: case[2] for name, case in cases.items()
    }


def test_kept_struct_fields_stay_integers_beside_whole_floats(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    large_id = 2**60 + 1
    expected = {
        "integer_first": [{"id": large_id}, {"id": 7.0}],
        "float_first": [{"id": 7.0}, {"id": large_id}],
        "both": [{"a": large_id, "b": 7.0}, {"a": 7.0, "b": large_id}],
        "fraction": [{"id": 7}, {"id": 0.5}],
        "other_fraction": [{"id": large_id, "bid": 0.5}, {"id": 7.0, "bid": 2}],
        "null_struct": [{"id": 7}, None],
        "nested": [[{"a": {"ids": [large_id]}}], [{"a": {"ids": [7.0]}}, None]],
    }
    for index in range(2):
        samples = pq.read_table(tmp_path / "eval")[:1]
        for name, values in expected.items():
            samples = samples.append_column(name, pa.array([values[index]]))
        pq.write_table(samples, tmp_path / f"requests-{index}.parquet")
    options = [f"--keep={name}" for name in expected] + ["--output", tmp_path / "scores.parquet"]
    paths = "integer_first.id float_first.id both.a both.b other_fraction.id nested.a.ids"
    options += [f"--keep-type={path}=int64" for path in paths.split()]
    options += [f"--keep-type={path}=float64" for path in ("fraction.id", "other_fraction.bid")]
    run_command("predict", tmp_path / "model", tmp_path / "requests-*.parquet", *options)
    assert pq.read_table(tmp_path / "scores.parquet").select(list(expected)).to_pydict() == expected


@pytest.mark.parametrize("value", [uuid.UUID(int=7), uuid.UUID(int=2**127)])
def test_kept_uuid_beside_strings_becomes_its_text(tmp_path, value):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    for index, column in enumerate([pa.array([value.bytes, None], pa.uuid()), [["a", "b"]]]):
        samples = pq.read_table(tmp_path / "eval")[:2].append_column("key", column)
        pq.write_table(samples, tmp_path / f"requests-{index}.parquet")
    options = ["--keep=key", "--output", tmp_path / "scores.parquet"]
    run_command("predict", tmp_path / "model", tmp_path / "requests-*.parquet", *options)
    keys = pq.read_table(tmp_path / "scores.parquet")["key"]
    assert keys.to_pylist() == [str(value), None, "a", "b"]


def test_kept_struct_has_an_integer_and_a_float_field_from_two_integer_fields(tmp_path):
    write_sharded_export(tmp_path / "model", create_job(tmp_path))
    expected = [{"id": 2**60 + 1, "price": 3}, {"id": 7.0, "price": 2.5}]
    for index, value in enumerate(expected):
        samples = pq.read_table(tmp_path / "eval")[:1].append_column("offer", pa.array([value]))
        pq.write_table(samples, tmp_path / f"requests-{index}.parquet")
    arguments = ["predict", tmp_path / "model", tmp_path / "requests-*.parquet", "--keep=offer"]
    arguments += ["--output", tmp_path / "scores.parquet", "--keep-type=offer.price=float64"]
    assert "--keep-type offer.id=int64" in run_command(*arguments, expected_status=2).stderr
    run_command(*arguments, "--keep-type=offer.id=int64")
    assert pq.read_table(tmp_path / "scores.parquet")["offer"].to_pylist() == expected


@pytest.mark.parametrize(
    ("value", "option", "message"),
    [
        (0.5, "key=int64", "does not hold"),
        (float("nan"), "key=int64", "does not hold"),
        (2**60 + 1, "key=float64", "does not hold"),
        (-1, "key=uint64", "does not hold"),
        ("007", "key=int64", "007 would change"),
        (Decimal(2**60 + 1), "key=float64", "would change"),
        ([{"bid": 0.123456789}], "key.bid=float32", "would change"),
        ({"id": 1}, "key=int64", "is a struct"),
        (1, "other=int64", "neither a column of --keep"),
        (1, "key=integer", "must be FIELD=TYPE"),
    ],
)
def test_inexact_or_invalid_kept_type_is_refused(value, option, message):
    table = pa.table({"key": [value]})
    with pytest.raises(ShardembedError, match=message) as refusal:
        cast_columns(table, build_kept_schema([table.schema], parse_kept_types([option])))
    assert refusal.value.exit_status == 2


def test_large_row_groups_have_the_results_of_arrow(tmp_path):
    """The page decoder reads them, but not their kept columns."""
    job = create_job(tmp_path, training={"batch_size": 28, "micro_batch_size": 7})
    write_sharded_export(tmp_path / "model", job)
    samples = draw_samples(job, 18_000, np.random.default_rng(0)).drop_columns("user")
    users = [[job.tables[0].num_embeddings] if index % 9 == 0 else [1] for index in range(18_000)]
    samples = samples.append_column("user", [users]).append_column("row", [np.arange(18_000)])
    pq.write_table(samples, tmp_path / "input.parquet", row_group_size=9000)
    paths, names = [str(tmp_path / "input.parquet")], ["row", "user"]
    results = list(
        score_files(ScoringRequest(str(tmp_path / "model"), paths, True, names, worker_count=1))
    )
    model = load_model(tmp_path / "model")
    for rows in results:
        expected = samples.take(rows.kept_columns["row"])
        assert rows.kept_columns["user"].to_pylist() == expected["user"].to_pylist()
        np.testing.assert_array_equal(rows.labels[:, 0], expected["label"])
        scores = compute_predictions(rows.logits, rows.label_names, ())
        np.testing.assert_array_equal(scores[:, 0], model.predict(expected))
    indices = np.concatenate([rows.kept_columns["row"] for rows in results])
    np.testing.assert_array_equal(indices, np.arange(18_000))
    assert sum(rows.unseen_id_count for rows in results) == 2000


def test_uuids_are_written_to_csv_as_their_text():
    values = [uuid.UUID(bytes=b"=" * 16), None, uuid.UUID(int=2**128 - 2)]
    column = pa.array([value and value.bytes for value in values], pa.uuid())
    table = pa.table({"id": pa.chunked_array([column[:1], column[:0], column[1:]])})
    assert escape_formulas(table)["id"].to_pylist() == [value and str(value) for value in values]


@pytest.mark.parametrize(
    "times",
    [
        np.array(["9999-12-31", "0001-01-02", "2027-01-08T00:00:00.000001"], "datetime64[us]"),
        np.array(["2027-01-08", "1969-12-31T23:59:59.999999999", "NaT"], "datetime64[ns]"),
    ],
)
def test_kept_int96_timestamps_are_unchanged(tmp_path, times):
    write_sharded_export(tmp_path / "model", job := create_job(tmp_path))
    kept = {"time": pa.array(times, from_pandas=True)}
    kept["times"] = pa.ListArray.from_arrays([0, 0, 1, 3], kept["time"])
    samples = pa.table(draw_samples(job, 3, np.random.default_rng(0)).to_pydict() | kept)
    path = tmp_path / "input.parquet"
    options = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    pq.write_table(samples, path, row_group_size=2, **options)
    request = ScoringRequest(
        str(tmp_path / "model"), [str(path)], False, list(kept), worker_count=1
    )
    result = pa.concat_tables(rows.kept_columns for rows in score_files(request))
    assert result["time"].combine_chunks().equals(kept["time"])
    assert result["times"].combine_chunks().flatten().equals(kept["time"])
