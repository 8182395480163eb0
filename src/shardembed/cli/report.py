"""`shardembed report`."""

from pathlib import Path
from typing import Annotated

import typer

from shardembed.cli.console import output_console
from shardembed.config.urls import parse_local_path
from shardembed.errors import InvalidInputError


def run_report(
    paths: Annotated[
        list[Path],
        typer.Argument(
            metavar="STATE_DIR...",
            help="State directories of `train` or of agents, or their event files.",
        ),
    ],
    output: Annotated[
        Path, typer.Option(metavar="FILE", parser=parse_local_path, help="The HTML file to write.")
    ] = Path("report.html"),
) -> None:
    """Write an HTML page with a job's loss, throughput, host balance, commits and recoveries.

    Example: shardembed report state --output report.html
    """
    from shardembed.cli.html_report.page import render_page
    from shardembed.telemetry.history import read_history

    try:
        page = render_page(read_history(paths), title=paths[0].resolve().name)
        output.parent.mkdir(parents=True, exist_ok=True)
        output.write_text(page, encoding="utf-8", errors="replace")
    except OSError as error:
        raise InvalidInputError(f"cannot create the report: {error}") from error
    output_console.print(str(output), soft_wrap=True)
