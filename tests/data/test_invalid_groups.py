"""A row whose value of `evaluation.group_column` is invalid is skipped like any invalid row."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardembed.errors import InvalidInputError
from shardembed.reference.preflight import run_checks
from shardembed.reference.trainer import run_reference
from tests.support.numbered_input import create_item_job

ROW_COUNT = 5000


def create_job(directory, group_column, max_invalid_rows, has_invalid_row=True):
    for name in ("train", "eval"):
        rows = range(ROW_COUNT)
        columns = {
            "label": [row % 3 == 0 for row in rows],
            "item": [row % 50 for row in rows],
            "user": [row % 7 for row in rows],
        }
        if name == "eval" and has_invalid_row:
            columns = {key: [*values, values[0]] for key, values in columns.items()}
            columns[group_column][-1] = 0.5
        table = pa.table(columns)
        pq.write_table(table[1:] if name == "train" else table, directory / f"{name}.parquet")
    override = f"evaluation.group_column={group_column}"
    data = {"eval": "eval.parquet", "max_invalid_rows": max_invalid_rows}
    return create_item_job(directory, "train.parquet", override, **data)


@pytest.mark.parametrize("group_column", ["item", "user"])
def test_row_with_an_invalid_group_is_skipped_and_counted(tmp_path, group_column):
    expected = run_reference(create_job(tmp_path, group_column, 0, has_invalid_row=False), None)
    summary = run_reference(create_job(tmp_path, group_column, 1), None)
    assert summary["skipped_sample_count"] == 1
    assert summary["eval_metrics"] == expected["eval_metrics"]
    assert "group" in str(summary["eval_metrics"])


def test_full_validation_finds_an_invalid_group(tmp_path):
    with pytest.raises(
        InvalidInputError, match=rf"group_column: .*row {ROW_COUNT}.*max_invalid_rows"
    ):
        list(run_checks(create_job(tmp_path, "user", 0), None, True))
