"""`shardembed validate`."""

from typing import Annotated

import typer

from shardembed.cli.console import output_console
from shardembed.cli.options import HostsOption, JobArgument, OutputOption, OverridesOption


def run_validate(
    job_path: JobArgument,
    output: OutputOption = None,
    is_full: Annotated[
        bool,
        typer.Option(
            "--full", help="Read every input row and warm-start row, instead of a sample."
        ),
    ] = False,
    hosts: HostsOption = 1,
    workers_per_host: Annotated[
        int | None, typer.Option(min=1, help="The default is the core count of this machine.")
    ] = None,
    overrides: OverridesOption = None,
) -> None:
    """Check the job file, data, output location, warm start and model on this machine.

    Example: shardembed validate job.toml --output s3://models/ranking
    """
    from shardembed.data.dense_vectors import load_expanded_job
    from shardembed.reference.preflight import run_checks
    from shardembed.system.linux import get_core_count

    job = load_expanded_job(job_path, overrides or ())
    output_console.print(f"ok  job file: {job_path}", soft_wrap=True)
    worker_count = hosts * (workers_per_host or get_core_count())
    for check in run_checks(job, output, is_full, worker_count):
        level = "warning" if check.is_warning else "ok"
        output_console.print(f"{level}  {check.name}: {check.result}", soft_wrap=True)
