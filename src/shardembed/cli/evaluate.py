"""`shardembed evaluate`."""

import sys
from typing import Annotated

import typer

from shardembed.cli.console import output_console, print_json
from shardembed.cli.options import JsonOption
from shardembed.cli.scoring_options import (
    CodeDirectoryOption,
    ExportArgument,
    FormatOverridesOption,
    WorkersOption,
)


def run_evaluate(
    export_url: ExportArgument,
    paths: Annotated[
        list[str] | None,
        typer.Argument(
            metavar="[DATA...]",
            help="Files, directories, globs or URLs. The default is the job's evaluation data.",
        ),
    ] = None,
    workers: WorkersOption = None,
    code_directory: CodeDirectoryOption = None,
    overrides: FormatOverridesOption = None,
    group_column: Annotated[
        str | None,
        typer.Option(
            metavar="COLUMN",
            help="The groups of the grouped AUC, instead of evaluation.group_column. '' for none.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the AUC, log loss, normalized entropy and calibration of a model for each label.

    Calibration is the sum of predictions divided by the sum of labels. A regression label has
    RMSE and MAE instead of log loss.

    Example: shardembed evaluate model 'holdout/*.parquet' --json
    """
    from shardembed.cli.rendering import render_metrics
    from shardembed.export.inference.scoring import ScoringRequest, evaluate_files

    result = evaluate_files(
        ScoringRequest(
            export_url,
            paths or (),
            has_labels=True,
            overrides=overrides or (),
            code_directory=code_directory,
            worker_count=workers,
            group_column=group_column,
        )
    )
    if as_json:
        print_json(result)
        return
    table = render_metrics("Samples", {result.sample_count: result.labels})
    # Rich would otherwise truncate the values to the console's width, which is 80 in a pipe.
    options = output_console.options.update_width(sys.maxsize)
    table.width = output_console.measure(table, options=options).maximum
    output_console.print(table, crop=False)
