"""`shardembed rollback`."""

from typing import Annotated

import typer

from shardembed.cli.console import print_json
from shardembed.cli.scoring_options import ExportArgument
from shardembed.errors import InvalidJobError


def run_rollback(
    export_url: ExportArgument,
    target: Annotated[
        str | None,
        typer.Option(
            "--to", metavar="ID", help="The ID or digest of a kept or withdrawn export to publish."
        ),
    ] = None,
    lists_exports: Annotated[
        bool, typer.Option("--list", help="Print the stored exports, and change nothing.")
    ] = False,
) -> None:
    """Withdraw the published export, and publish the one before it. Repeat it to go back further.

    Example: shardembed rollback model
    """
    from shardembed.export.publishing.rollback import describe_history, restore_previous_export

    if lists_exports and target is not None:
        raise InvalidJobError("--list and --to exclude each other.")
    if lists_exports:
        print_json({"exports": describe_history(export_url)})
        return
    print_json(restore_previous_export(export_url, target))
