"""`shardembed status`."""

import contextlib
import time
from collections.abc import Callable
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
    TokenFileOption,
    check_job_location,
    open_etcd,
    read_token,
)
from shardembed.cli.console import output_console, print_json
from shardembed.cli.options import JsonOption
from shardembed.telemetry.status import JobStatus

WATCH_SECONDS = 1.0


def show_status(get_status: Callable[[], JobStatus], is_watching: bool, is_json: bool) -> None:
    from rich.live import Live

    from shardembed.cli.rendering import render_status

    is_live = is_watching and not is_json and output_console.is_terminal
    live = Live(console=output_console, auto_refresh=False)
    with live if is_live else contextlib.nullcontext():
        while True:
            status = get_status()
            if is_json:
                print_json(status)
            elif is_live:
                live.update(render_status(status), refresh=True)
            else:
                output_console.print(render_status(status))
            if not is_watching or status.has_ended:
                return
            time.sleep(WATCH_SECONDS)


def run_status(
    state_directory: Annotated[
        Path | None,
        typer.Option("--state-dir", metavar="DIR", help="The --state-dir of `train` or an agent."),
    ] = None,
    watch: Annotated[
        bool, typer.Option("--watch", help="Refresh every second until the job has ended.")
    ] = False,
    is_json: JsonOption = False,
    etcd: Annotated[str | None, ETCD_OPTION] = None,
    job_id: Annotated[str | None, JOB_ID_OPTION] = None,
    token_file: TokenFileOption = None,
    etcd_ca: EtcdCaOption = None,
    etcd_certificate: EtcdCertificateOption = None,
    etcd_key: EtcdKeyOption = None,
    etcd_user: EtcdUserOption = None,
) -> None:
    """Show the progress of a job, what it waits for, and which hosts are slow.

    Example: shardembed status --state-dir state --watch
    """
    from shardembed.launcher import control

    check_job_location(state_directory, etcd, job_id)
    if state_directory:
        show_status(lambda: control.read_directory_status(state_directory), watch, is_json)
    elif etcd and job_id:
        token = read_token(token_file)
        store = open_etcd(etcd, etcd_ca, etcd_certificate, etcd_key, etcd_user)
        show_status(lambda: control.fetch_status(store, job_id, token), watch, is_json)
