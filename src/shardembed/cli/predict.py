"""`shardembed predict`."""

from typing import Annotated

import typer

from shardembed.cli.console import error_console
from shardembed.cli.scoring_options import (
    CodeDirectoryOption,
    ExportArgument,
    FormatOverridesOption,
    WorkersOption,
)


def run_predict(
    export_url: ExportArgument,
    paths: Annotated[
        list[str], typer.Argument(metavar="DATA...", help="Files, directories, globs or URLs.")
    ],
    output: Annotated[
        str | None,
        typer.Option(
            metavar="FILE", help="A .parquet or .csv file. The default is CSV on standard output."
        ),
    ] = None,
    kept_columns: Annotated[
        list[str] | None,
        typer.Option(
            "--keep", metavar="COLUMN", help="Copy an input column to the output. Can be repeated."
        ),
    ] = None,
    kept_types: Annotated[
        list[str] | None,
        typer.Option(
            "--keep-type",
            metavar="FIELD=TYPE",
            help="The output type of a kept column or struct field, such as offer.id=int64. "
            "Required if the files have different kinds of numbers in it. Can be repeated.",
        ),
    ] = None,
    workers: WorkersOption = None,
    code_directory: CodeDirectoryOption = None,
    overrides: FormatOverridesOption = None,
) -> None:
    """Write a column LABEL_probability for each label, with one row per input row, in order.

    The column of a regression label is LABEL_prediction.

    Example: shardembed predict model 'requests/*.parquet' --keep request_id --output scores.parquet
    """
    from shardembed.export.inference.predictions import write_predictions
    from shardembed.export.inference.scoring import ScoringRequest

    request = ScoringRequest(
        export_url,
        paths,
        has_labels=False,
        kept_columns=kept_columns or (),
        kept_types=kept_types or (),
        overrides=overrides or (),
        code_directory=code_directory,
        worker_count=workers,
    )
    row_count = write_predictions(request, output)
    if output is not None:
        error_console.print(f"Wrote {row_count:,} predictions to {output}")
