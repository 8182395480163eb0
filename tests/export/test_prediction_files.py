import csv
import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.errors import ShardembedError
from shardembed.export.atomic_output import open_atomic_output
from shardembed.export.csv_escaping import escape_formulas
from tests.support.exports import run_command, write_sharded_export
from tests.support.jobs import create_job

FORMULAS = ["=1+1", "==1", "+A1", "-1+2", "@SUM(A1)", "\t=1", "\r=1", " =1", "-1\n=2"]
PLAIN_VALUES = ["-7", "+1.5e3", "a=b", "a\n=b", "größe", "", None]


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
