"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

from shardembed.config.urls import check_location

JobArgument = Annotated[Path, typer.Argument(metavar="JOB", help="The TOML job file.")]
OverridesOption = Annotated[
    list[str] | None,
    typer.Option(
        "--set", metavar="SECTION.KEY=VALUE", help="Override a job setting. Can be repeated."
    ),
]
OutputOption = Annotated[
    str | None,
    typer.Option(
        metavar="DIR", parser=check_location, help="The directory or URL of the exported model."
    ),
]
HostsOption = Annotated[int, typer.Option(min=1, help="The number of hosts.")]
WorkersPerHostOption = Annotated[int, typer.Option(min=1, help="Worker processes on each host.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]
