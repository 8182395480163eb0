"""`shardembed export`."""

from typing import Annotated

import typer

from shardembed.cli.commit_options import JobIdOption, LocationsArgument
from shardembed.cli.console import print_json


def run_export(
    locations: LocationsArgument,
    output: Annotated[
        str, typer.Option(metavar="DIR", help="The directory or URL of the exported model.")
    ],
    job_id: JobIdOption = None,
) -> None:
    """Export the latest commit. The job may be running, and the tables need not fit in memory.

    Example: shardembed export state --output model
    """
    from shardembed.checkpoint.inspection import export_commit, open_stored_commit
    from shardembed.workers.large_graphs import restore_large_graph

    with open_stored_commit(locations, job_id) as commit:
        dense_layout = restore_large_graph(commit.manifest.job, commit.manifest.dense_layout)
        print_json(export_commit(commit, output, dense_layout))
