"""The arguments of the commands that read a commit."""

from typing import Annotated

import typer

LocationsArgument = Annotated[
    list[str],
    typer.Argument(
        metavar="LOCATION...",
        help="The --state-dir of `train`, the state directories of agents, or commit.url.",
    ),
]
JobIdOption = Annotated[
    str | None, typer.Option(metavar="ID", help="The job, if commit.url has commits of several.")
]
