"""`shardembed train`."""

import sys
import time
from pathlib import Path
from typing import Annotated

import typer

from shardembed import LAUNCH_TIME
from shardembed.cli.cluster_options import (
    HostTimeoutOption,
    MetricsAddressOption,
    ProgressTimeoutOption,
    WaitTimeoutOption,
)
from shardembed.cli.console import error_console, print_json
from shardembed.cli.options import (
    HostsOption,
    JobArgument,
    OutputOption,
    OverridesOption,
    WorkersPerHostOption,
)
from shardembed.cluster.common.settings import DEFAULT_TIMEOUTS, Timeouts
from shardembed.config.urls import parse_local_path
from shardembed.errors import RESUMABLE_EXIT_STATUS
from shardembed.telemetry.outcome import Outcome

RESTART_ADVICE = "Run the same command again to resume."


def report_outcome(outcome: Outcome, resume_advice: str = RESTART_ADVICE) -> int:
    """Print the summary and return the exit status, or raise the error that ended the run."""
    summary = outcome.get_summary(time.monotonic() - LAUNCH_TIME)
    for line in summary.warm_start_report or ():
        error_console.print(line)
    if skipped_count := summary.skipped_sample_count:
        error_console.print(f"Invalid samples skipped: {skipped_count:,}. See skipped_rows below.")
    if empty_count := summary.empty_file_count:
        error_console.print(f"Empty input files skipped: {empty_count:,}. `validate` names one.")
    if outcome.message and outcome.has_finished_training:
        error_console.print(outcome.message)
    elif outcome.message:
        advice = resume_advice if summary.stop_reason == "stopped" else RESTART_ADVICE
        error_console.print(f"{outcome.message} {advice}")
    try:
        print_json(summary)
    except OSError as error:
        sys.stdout = None  # Python would try to flush it again at exit, and exit with 120.
        error_console.print(f"Cannot print the summary: {error}. Run the same command again.")
        return outcome.exit_status or RESUMABLE_EXIT_STATUS
    return outcome.exit_status


def run_train(
    job_path: JobArgument,
    state_directory: Annotated[
        Path,
        typer.Option(
            "--state-dir",
            metavar="DIR",
            parser=parse_local_path,
            help="Holds the commits of all hosts.",
        ),
    ],
    hosts: HostsOption = 1,
    workers_per_host: WorkersPerHostOption = 1,
    output: OutputOption = None,
    overrides: OverridesOption = None,
    link_bandwidth: Annotated[
        str | None,
        typer.Option(metavar="RATE", help="Throttle links to a rate such as 5gbit. Needs root."),
    ] = None,
    pin_cores: Annotated[
        bool, typer.Option("--pin-cores", help="Give each host its own core for each worker.")
    ] = False,
    metrics_address: MetricsAddressOption = None,
    host_timeout: HostTimeoutOption = DEFAULT_TIMEOUTS.host_seconds,
    progress_timeout: ProgressTimeoutOption = DEFAULT_TIMEOUTS.progress_seconds,
    wait_timeout: WaitTimeoutOption = DEFAULT_TIMEOUTS.wait_seconds,
) -> None:
    """Train on a cluster of hosts on this machine. Run it again to resume, with any --hosts.

    Example: shardembed train job.toml --hosts 4 --workers-per-host 2 --state-dir state
    --output model
    """
    from shardembed.cli.rendering import ProgressDisplay
    from shardembed.config.loader import load_job
    from shardembed.launcher.local_cluster import LocalCluster, run_local_cluster
    from shardembed.planner.cluster import parse_bandwidth

    job = load_job(job_path, overrides or ())
    cluster = LocalCluster(
        host_count=hosts,
        worker_count=workers_per_host,
        state_directory=state_directory,
        output=output,
        link_bytes_per_second=parse_bandwidth(link_bandwidth) if link_bandwidth else None,
        pins_cores=pin_cores,
        metrics_address=metrics_address,
        timeouts=Timeouts(
            host_seconds=host_timeout, progress_seconds=progress_timeout, wait_seconds=wait_timeout
        ),
    )
    with ProgressDisplay() as display:
        outcome = run_local_cluster(job, cluster, display.update)
    sys.exit(report_outcome(outcome))
