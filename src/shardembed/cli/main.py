"""The `shardembed` command. Command modules import heavy libraries only when they run."""

import sys

import typer

from shardembed.cli.agent import run_agent
from shardembed.cli.console import report_error
from shardembed.cli.demo import run_demo
from shardembed.cli.evaluate import run_evaluate
from shardembed.cli.export import run_export
from shardembed.cli.export_serving import run_export_serving
from shardembed.cli.generate import run_generate
from shardembed.cli.import_torchrec import run_import_torchrec
from shardembed.cli.inspect import run_inspect
from shardembed.cli.plan import run_plan
from shardembed.cli.predict import run_predict
from shardembed.cli.reference import run_reference
from shardembed.cli.report import run_report
from shardembed.cli.resume import run_resume
from shardembed.cli.rollback import run_rollback
from shardembed.cli.status import run_status
from shardembed.cli.stop import run_stop
from shardembed.cli.train import run_train
from shardembed.cli.validate import run_validate
from shardembed.cli.verify import run_verify
from shardembed.errors import RecoverableError, ShardembedError
from shardembed.outages import is_outage

app = typer.Typer(
    help="Train recommendation models with sharded embedding tables.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)
app.command("demo")(run_demo)
app.command("train")(run_train)
app.command("agent")(run_agent)
app.command("status")(run_status)
app.command("stop")(run_stop)
app.command("resume")(run_resume)
app.command("reference")(run_reference)
app.command("plan")(run_plan)
app.command("generate")(run_generate)
app.command("inspect")(run_inspect)
app.command("verify")(run_verify)
app.command("export")(run_export)
app.command("export-serving")(run_export_serving)
app.command("rollback")(run_rollback)
app.command("evaluate")(run_evaluate)
app.command("predict")(run_predict)
app.command("validate")(run_validate)
app.command("report")(run_report)
app.command("import-torchrec")(run_import_torchrec)


def main() -> None:
    try:
        app(prog_name="shardembed")
    except ShardembedError as error:
        sys.exit(report_error(error))
    except OSError as error:
        if not is_outage(error):
            raise
        sys.exit(report_error(RecoverableError(f"Storage is unavailable: {error}")))
