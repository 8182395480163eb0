"""`predict --keep` writes the values and types of a table's schema."""

import datetime

import deltalake
import pyarrow as pa
import pytest

from shardembed.errors import InvalidInputError
from shardembed.export.inference.scoring import ScoringRequest, score_files
from tests.support.exports import write_sharded_export


def test_partition_columns_added_columns_and_fields_keep_their_types(load_table_job, tmp_path):
    url = str(tmp_path / "clicks")
    row = {"row": 0, "label": 0, "day": datetime.date(2027, 1, 8), "is_new": True, "user": {"a": 1}}
    new_row = row | {"row": 1, "order": 7, "shop": 3, "user": {"a": 2, "b": 0.5}}
    options = {"partition_by": ["day", "is_new"], "mode": "append", "schema_mode": "merge"}
    for each in (row, new_row):
        deltalake.write_deltalake(url, pa.Table.from_pylist([each]), **options)
    job = load_table_job({"format": "delta", "url": url}, ["day"], column_defaults={"shop": "5"})
    write_sharded_export(tmp_path / "model", job)
    names = ["day", "is_new", "order", "shop", "user.a", "user.b"]
    argument = f'{{format = "delta", url = "{url}"}}'
    results = score_files(ScoringRequest(str(tmp_path / "model"), [argument], False, names))
    kept = pa.concat_tables(each.kept_columns for each in results)
    values = [[row["day"]] * 2, [True] * 2, [None, 7], [5, 3], [1, 2], [None, 0.5]]
    assert kept.equals(pa.table(values, names))


def test_defaults_of_added_columns_keep_their_values(load_table_job, tmp_path):
    url, row = str(tmp_path / "clicks"), {"row": 0, "label": 0}
    added = {"x": [1.0, 2.0], "tags": [7], "ids": [7], "count": 7, "rank": 7, "code": "a"}
    for each in (row, row | added):
        table = pa.Table.from_pylist([each])
        deltalake.write_deltalake(url, table, mode="append", schema_mode="merge")
    defaults = {"x": 0.5, "tags": "1|2", "ids": "", "count": 1.5, "rank": 2.0, "code": 5}
    options = {"column_defaults": defaults, "dense_features": ["x"], "list_separator": "|"}
    job = load_table_job({"format": "delta", "url": url}, ["row"], **options)
    write_sharded_export(tmp_path / "model", job)
    arguments = [f'{{format = "delta", url = "{url}"}}']

    def read_kept_rows(names, **options):
        request = ScoringRequest(str(tmp_path / "model"), arguments, False, names, **options)
        return pa.concat_tables(each.kept_columns for each in score_files(request)).to_pylist()

    with pytest.raises(InvalidInputError, match="--keep-type count"):
        read_kept_rows(["count"])
    expected = {"x": [0.5, 0.5], "tags": [1, 2], "ids": None, "count": 1.5, "rank": 2, "code": "5"}
    assert read_kept_rows(list(added), kept_types=["count=float64"]) == [expected, added]
