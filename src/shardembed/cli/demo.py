"""`shardembed demo`."""

import contextlib
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import typer

from shardembed.cli.console import error_console
from shardembed.cli.options import HostsOption, OverridesOption, WorkersPerHostOption
from shardembed.cli.train import report_outcome
from shardembed.config.urls import parse_local_path
from shardembed.errors import InvalidJobError


def run_demo(
    directory: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            parser=parse_local_path,
            help="Keep the data, state and model here. Default: a temporary directory.",
        ),
    ] = None,
    hosts: HostsOption = 2,
    workers_per_host: WorkersPerHostOption = 1,
    overrides: OverridesOption = None,
) -> None:
    """Generate a small click log, train it on a local cluster, and show the result.

    Example: shardembed demo --directory demo
    """
    from shardembed.cli.rendering import ProgressDisplay
    from shardembed.config.loader import load_job
    from shardembed.data.generator.synthetic import generate_workload
    from shardembed.launcher.local_cluster import LocalCluster, run_local_cluster

    with contextlib.ExitStack() as stack:
        try:
            root = Path(
                directory or stack.enter_context(tempfile.TemporaryDirectory("-shardembed"))
            )
        except OSError as error:
            raise InvalidJobError(
                f"Cannot create a temporary directory: {error}. Set TMPDIR, or pass --directory."
            ) from error
        job_path = root / "data" / "job.toml"
        if not job_path.exists():
            error_console.print(f"Generating a click log in {job_path.parent}")
            generate_workload("demo", job_path.parent)
        job = load_job(job_path, overrides or ())
        error_console.print(
            f"Training {len(job.tables)} tables with --hosts {hosts} --workers-per-host "
            f"{workers_per_host}. The first run also compiles the kernels."
        )
        cluster = LocalCluster(
            host_count=hosts,
            worker_count=workers_per_host,
            state_directory=root / "state",
            output=str(root / "model"),
        )
        with ProgressDisplay() as display:
            outcome = run_local_cluster(job, cluster, display.update)
    summary = outcome.summary
    if summary and isinstance(summary.eval_auc, float):
        error_console.print(
            f"Committed {summary.committed_samples:,} samples in {summary.committed_step} "
            f"steps. AUC is {summary.eval_auc:.3f} on {summary.eval_sample_count:,} "
            "evaluation samples."
        )
        hint = f"The model is in {root / 'model'}." if directory else "--directory keeps the model."
        error_console.print(hint)
    sys.exit(report_outcome(outcome))
