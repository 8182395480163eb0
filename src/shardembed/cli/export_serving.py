"""`shardembed export-serving`."""

import contextlib
import sys
from typing import Annotated

import typer

from shardembed.cli.console import print_json
from shardembed.cli.scoring_options import CodeDirectoryOption, ExportArgument
from shardembed.export.serving.index import TableType


def run_export_serving(
    export_url: ExportArgument,
    output: Annotated[str, typer.Option(metavar="DIR", help="A new or empty directory or URL.")],
    dtype: Annotated[TableType, typer.Option(help="The type of the tables.")] = "float32",
    base: Annotated[
        str | None,
        typer.Option(
            metavar="PREVIOUS",
            help="Write only the rows that differ from this model or full serving export.",
        ),
    ] = None,
    code_directory: CodeDirectoryOption = None,
) -> None:
    """Convert a model to files that need neither shardembed nor the model's code.

    Example: shardembed export-serving model --output serving --dtype int8
    """
    from shardembed.export.serving.writer import write_serving_export

    with contextlib.redirect_stdout(sys.stderr):  # The model may print.
        index = write_serving_export(export_url, output, dtype, base, code_directory)
    print_json(
        {
            "model_id": index.model_id,
            "base_model_id": index.base_model_id,
            "row_count": sum(table.num_embeddings for table in index.tables),
            "written_row_count": sum(f.row_count for table in index.tables for f in table.files),
        }
    )
