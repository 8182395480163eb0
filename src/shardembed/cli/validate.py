"""`shardembed validate`."""

from typing import Annotated

import typer

from shardembed.cli.console import output_console
from shardembed.cli.options import JobArgument, OutputOption, OverridesOption


def run_validate(
    job_path: JobArgument,
    output: OutputOption = None,
    is_full: Annotated[
        bool,
        typer.Option(
            "--full", help="Read every input row and warm-start row, instead of a sample."
        ),
    ] = False,
    overrides: OverridesOption = None,
) -> None:
    """Check the job file, data, output location, warm start and model on this machine.

    Example: shardembed validate job.toml --output s3://models/ranking
    """
    from shardembed.data.dense_vectors import load_expanded_job
    from shardembed.reference.preflight import run_checks

    job = load_expanded_job(job_path, overrides or ())
    output_console.print(f"ok  job file: {job_path}", soft_wrap=True)
    for check in run_checks(job, output, is_full):
        output_console.print(f"ok  {check.name}: {check.result}", soft_wrap=True)
