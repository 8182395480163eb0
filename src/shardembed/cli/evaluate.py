"""`shardembed evaluate`."""

from typing import Annotated

import typer
from rich.table import Column, Table
from rich.text import Text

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
    as_json: JsonOption = False,
) -> None:
    """Print the AUC, log loss and calibration of an exported model for each label.

    Calibration is the sum of predictions divided by the sum of labels. A regression label has
    RMSE and MAE instead of log loss.

    Example: shardembed evaluate model 'holdout/*.parquet' --json
    """
    from shardembed.export.scoring import ScoringRequest, evaluate_files

    result = evaluate_files(
        ScoringRequest(
            export_url,
            paths or (),
            has_labels=True,
            overrides=overrides or (),
            code_directory=code_directory,
            worker_count=workers,
        )
    )
    if as_json:
        print_json(result)
        return
    headers = {"auc": "AUC", "log_loss": "Log loss", "calibration": "Calibration"}
    if any(metrics.rmse is not None for metrics in result.labels.values()):
        headers |= {"rmse": "RMSE", "mae": "MAE"}
    columns = (Column(header, justify="right") for header in ("Samples", *headers.values()))
    table = Table("Label", *columns, box=None, pad_edge=False)
    for name, metrics in result.labels.items():
        values = (getattr(metrics, key) for key in headers)
        cells = ("undefined" if value is None else f"{value:.5f}" for value in values)
        table.add_row(Text(name), f"{result.sample_count:,}", *cells)
    output_console.print(table)
