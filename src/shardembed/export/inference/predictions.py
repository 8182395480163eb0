"""Files of predictions."""

import contextlib
import itertools
import sys

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.export.inference.atomic_output import open_atomic_output
from shardembed.export.inference.csv_escaping import escape_formulas
from shardembed.export.inference.kept_columns import CAST_ERRORS
from shardembed.export.inference.requests import compute_predictions
from shardembed.export.inference.scoring import ScoredRows, ScoringRequest, score_files

EXTENSIONS = (".parquet", ".csv")


def build_prediction_table(rows: ScoredRows) -> pa.Table:
    columns = dict(zip(rows.kept_columns.column_names, rows.kept_columns.columns, strict=True))
    predictions = compute_predictions(rows.logits, rows.label_names, rows.raw_labels)
    for label, values in zip(rows.label_names, predictions.T, strict=True):
        name = f"{label}_prediction" if label in rows.raw_labels else f"{label}_probability"
        if name in columns:
            raise InvalidJobError(
                f"--keep {name}: the output column of label {label!r} has the same name. Rename "
                "the input column, or do not keep it."
            )
        columns[name] = values
    return pa.table(columns)


def write_predictions(request: ScoringRequest, url: str | None) -> int:
    """Write one row per input row to `url`, or as CSV to standard output. Return the row count."""
    if url is not None and not url.lower().endswith(EXTENSIONS):
        raise InvalidJobError(f"--output is {url!r}, but must end in {' or '.join(EXTENSIONS)}")
    is_parquet = url is not None and url.lower().endswith(".parquet")
    create_writer = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    row_count = 0
    output = contextlib.nullcontext(sys.stdout.buffer) if url is None else open_atomic_output(url)
    with output as stream:
        tables = map(build_prediction_table, score_files(request))
        first = next(tables)
        try:
            schema = first.schema if is_parquet else escape_formulas(first).schema
            with create_writer(stream, schema) as writer:
                for table in itertools.chain([first], tables):
                    writer.write_table(table if is_parquet else escape_formulas(table))
                    row_count += table.num_rows
        except CAST_ERRORS as error:
            raise InvalidInputError(
                f"cannot write the columns {list(request.kept_columns)}: {error}. A list column "
                "needs Parquet output."
            ) from error
    return row_count
