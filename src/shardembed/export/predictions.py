"""Files of predicted probabilities."""

import contextlib
import itertools
import posixpath
import secrets
import sys
from collections.abc import Iterator
from typing import Any

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from shardembed.data.filesystem import resolve_filesystem
from shardembed.errors import InvalidInputError, InvalidJobError, ShardembedError
from shardembed.export.model import compute_probabilities
from shardembed.export.scoring import ScoredRows, ScoringRequest, score_files

EXTENSIONS = (".parquet", ".csv")


def build_prediction_table(rows: ScoredRows) -> pa.Table:
    probabilities = compute_probabilities(rows.logits)
    return pa.table(
        dict(zip(rows.kept_columns.column_names, rows.kept_columns.columns, strict=True))
        | {f"{name}_probability": probabilities[:, i] for i, name in enumerate(rows.label_names)}
    )


@contextlib.contextmanager
def open_output(url: str | None) -> Iterator[Any]:
    """Yield a stream that becomes the file `url` only if the block succeeds."""
    if url is None:
        yield sys.stdout.buffer
        return
    filesystem, path = resolve_filesystem(url)
    directory, name = posixpath.split(path)
    temporary_path = f"{directory}/.{name}.{secrets.token_hex(4)}.tmp"
    try:
        if filesystem.type_name == "local":
            filesystem.create_dir(directory)
        with filesystem.open_output_stream(temporary_path) as stream:
            yield stream
        filesystem.move(temporary_path, path)
    except OSError as error:
        raise ShardembedError(f"cannot write {url}: {error}") from error
    finally:
        with contextlib.suppress(OSError):
            filesystem.delete_file(temporary_path)


def write_predictions(request: ScoringRequest, url: str | None) -> int:
    """Write one row per input row to `url`, or as CSV to standard output. Return the row count."""
    if url is not None and not url.lower().endswith(EXTENSIONS):
        raise InvalidJobError(f"--output is {url!r}, but must end in {' or '.join(EXTENSIONS)}")
    is_parquet = url is not None and url.lower().endswith(".parquet")
    create_writer = pyarrow.parquet.ParquetWriter if is_parquet else pyarrow.csv.CSVWriter
    row_count = 0
    with open_output(url) as stream:
        tables = map(build_prediction_table, score_files(request))
        first = next(tables)
        try:
            with create_writer(stream, first.schema) as writer:
                for table in itertools.chain([first], tables):
                    writer.write_table(table.cast(first.schema))
                    row_count += table.num_rows
        except (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError) as error:
            raise InvalidInputError(
                f"cannot write the columns {list(request.kept_columns)}: {error}. A kept column "
                "needs one type in all files, and a list column needs Parquet output."
            ) from error
    return row_count
