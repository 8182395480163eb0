"""`predict --keep` writes the values and types of a table's schema."""

import datetime

import deltalake
import pyarrow as pa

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
