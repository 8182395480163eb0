"""`shardembed agent`."""

import functools
import os
import sys
from pathlib import Path
from typing import Annotated

import typer

from shardembed.cli.cluster_options import (
    ETCD_OPTION,
    JOB_ID_OPTION,
    EtcdCaOption,
    EtcdCertificateOption,
    EtcdKeyOption,
    EtcdUserOption,
    HostTimeoutOption,
    MetricsAddressOption,
    ProgressTimeoutOption,
    TokenFileOption,
    WaitTimeoutOption,
    open_etcd,
    read_token,
)
from shardembed.cli.console import report_error
from shardembed.cli.options import JobArgument, OutputOption, OverridesOption
from shardembed.cli.train import report_outcome
from shardembed.cluster.common.settings import (
    AGENT_ENVIRONMENT,
    DEFAULT_TIMEOUTS,
    AgentSettings,
    Timeouts,
)
from shardembed.config.urls import parse_local_path
from shardembed.errors import InvalidJobError, ShardembedError
from shardembed.telemetry.outcome import RESUME_ADVICE


def run_agent(
    job_path: JobArgument,
    job_id: Annotated[str, JOB_ID_OPTION],
    etcd: Annotated[str, ETCD_OPTION],
    address: Annotated[
        str, typer.Option(metavar="HOST:PORT", help="Where the other hosts reach this one.")
    ],
    workers: Annotated[
        int, typer.Option(min=0, help="Worker processes. With 0, only commit files are served.")
    ],
    min_hosts: Annotated[int, typer.Option(min=1, help="The hosts that the first start needs.")],
    state_directory: Annotated[
        Path,
        typer.Option(
            "--state-dir",
            metavar="DIR",
            parser=parse_local_path,
            help="Holds this host's commit files.",
        ),
    ],
    output: OutputOption = None,
    overrides: OverridesOption = None,
    max_hosts: Annotated[
        int | None, typer.Option(min=1, help="Hosts beyond this count are spares.")
    ] = None,
    coordinator_hosts: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="Hosts that do not train: the coordinator and its standbys. "
            "Default: one per 128 hosts, up to 3.",
        ),
    ] = None,
    name: Annotated[
        str | None, typer.Option(help="The name of this host. Default: its address.")
    ] = None,
    failure_domain: Annotated[
        str | None,
        typer.Option(
            metavar="NAME",
            envvar="SHARDEMBED_FAILURE_DOMAIN",
            help="This host's rack or zone. Commits survive the loss of a whole domain.",
        ),
    ] = None,
    token_file: TokenFileOption = None,
    metrics_address: MetricsAddressOption = None,
    host_timeout: HostTimeoutOption = DEFAULT_TIMEOUTS.host_seconds,
    progress_timeout: ProgressTimeoutOption = DEFAULT_TIMEOUTS.progress_seconds,
    wait_timeout: WaitTimeoutOption = DEFAULT_TIMEOUTS.wait_seconds,
    etcd_ca: EtcdCaOption = None,
    etcd_certificate: EtcdCertificateOption = None,
    etcd_key: EtcdKeyOption = None,
    etcd_user: EtcdUserOption = None,
) -> None:
    """Run one host of a cluster. Every machine runs the same command with its own --address.

    Example: shardembed agent job.toml --job-id nightly --etcd http://etcd:2379
    --address host1:7700 --workers 8 --min-hosts 64 --state-dir /data/state --output s3://b/model
    """
    os.environ.update(AGENT_ENVIRONMENT)

    from shardembed.cli.console import error_console
    from shardembed.cli.rendering import ProgressDisplay
    from shardembed.cluster.agent import main
    from shardembed.cluster.agent.signals import watch_deferred_sigterm
    from shardembed.cluster.agent.startup_status import (
        publish_startup_waits,
        report_startup_waits,
        serve_startup_metrics,
    )
    from shardembed.cluster.agent.state_directory import lock_directory
    from shardembed.config.loader import load_job
    from shardembed.outages import retry_during_outage
    from shardembed.storage.directory_names import COMMIT_DIRECTORY_NAME

    def report_outage(reason: str) -> None:
        if not (state_directory / COMMIT_DIRECTORY_NAME).exists():  # Nothing to hand over.
            exits_on_sigterm.set()
        error_console.print(reason)
        report_wait(reason)
        publish_wait(reason)

    if max_hosts is not None and max_hosts < min_hosts:
        raise InvalidJobError(f"--max-hosts {max_hosts} is less than --min-hosts {min_hosts}.")
    lock = lock_directory(state_directory)
    open_store = functools.partial(open_etcd, etcd, etcd_ca, etcd_certificate, etcd_key, etcd_user)
    with (
        watch_deferred_sigterm() as exits_on_sigterm,
        serve_startup_metrics(metrics_address, job_id),
        report_startup_waits(state_directory, job_id, lock) as report_wait,
        publish_startup_waits(open_store, job_id) as publish_wait,
    ):
        job = retry_during_outage(
            lambda: load_job(job_path, overrides or ()), wait_timeout, report_outage
        )
    settings = AgentSettings(
        job_id=job_id,
        name=name or "",
        address=address,
        state_directory=str(state_directory.absolute()),
        worker_count=workers,
        min_host_count=min_hosts,
        max_host_count=max_hosts,
        coordinator_host_count=coordinator_hosts,
        failure_domain=failure_domain or None,
        output=output,
        token=read_token(token_file),
        metrics_address=metrics_address,
        timeouts=Timeouts(
            host_seconds=host_timeout, progress_seconds=progress_timeout, wait_seconds=wait_timeout
        ),
    )
    with ProgressDisplay() as display:
        outcome = main.run_agent(job, settings, open_store, display.update, expands_job=True)
    try:
        exit_status = report_outcome(outcome, RESUME_ADVICE)
    except ShardembedError as error:
        exit_status = report_error(error)
    sys.stderr.flush()
    os._exit(exit_status)  # A thread of an aborted generation may still be blocked.
