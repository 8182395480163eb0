"""The `shardembed` command. Command modules import heavy libraries only when they run."""

import sys

import typer

from shardembed.cli.console import error_console
from shardembed.cli.reference import run_reference
from shardembed.errors import ShardembedError

app = typer.Typer(
    help="Train recommendation models with sharded embedding tables.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.callback()(lambda: None)
app.command("reference")(run_reference)


def main() -> None:
    try:
        app(prog_name="shardembed")
    except ShardembedError as error:
        error_console.print(f"error: {error}")
        sys.exit(error.exit_status)
