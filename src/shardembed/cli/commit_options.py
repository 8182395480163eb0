"""The arguments of the commands that read a commit, and the choice between commit and export."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Annotated, Any

import typer

if TYPE_CHECKING:
    from shardembed.checkpoint.reader import StoredCommit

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


def examine_model(
    locations: list[str],
    job_id: str | None,
    examine_export: Callable[[str], dict[str, Any]],
    examine_commit: Callable[["StoredCommit"], dict[str, Any]],
) -> dict[str, Any]:
    """Apply the function that matches the contents of `locations`."""
    from shardembed.checkpoint.inspection import open_stored_commit
    from shardembed.export_format.inspection import is_export

    if len(locations) == 1 and is_export(locations[0]):
        return examine_export(locations[0])
    with open_stored_commit(locations, job_id) as commit:
        return examine_commit(commit)
