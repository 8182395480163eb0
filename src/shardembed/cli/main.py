"""The `shardembed` command. Command modules import heavy libraries only when they run."""

import sys

import typer

from shardembed.cli.console import error_console
from shardembed.cli.evaluate import run_evaluate
from shardembed.cli.generate import run_generate
from shardembed.cli.import_torchrec import run_import_torchrec
from shardembed.cli.predict import run_predict
from shardembed.cli.reference import run_reference
from shardembed.cli.report import run_report
from shardembed.cli.validate import run_validate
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
app.command("generate")(run_generate)
app.command("evaluate")(run_evaluate)
app.command("predict")(run_predict)
app.command("validate")(run_validate)
app.command("report")(run_report)
app.command("import-torchrec")(run_import_torchrec)


def main() -> None:
    try:
        app(prog_name="shardembed")
    except ShardembedError as error:
        error_console.print(f"error: {error}")
        sys.exit(error.exit_status)
