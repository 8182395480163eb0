"""`shardembed stop`."""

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
    check_job_location,
    open_etcd,
)
from shardembed.cli.console import error_console


def run_stop(
    state_directory: Annotated[
        Path | None, typer.Option("--state-dir", metavar="DIR", help="The --state-dir of `train`.")
    ] = None,
    timeout: Annotated[
        float, typer.Option(min=0, help="Seconds to wait for the job to stop.")
    ] = 600.0,
    etcd: Annotated[str | None, ETCD_OPTION] = None,
    job_id: Annotated[str | None, JOB_ID_OPTION] = None,
    etcd_ca: EtcdCaOption = None,
    etcd_certificate: EtcdCertificateOption = None,
    etcd_key: EtcdKeyOption = None,
    etcd_user: EtcdUserOption = None,
) -> None:
    """Commit the current step and stop all hosts.

    A job of agents stays stopped until `shardembed resume`. `train` resumes when it is run again.

    Example: shardembed stop --state-dir state
    """
    from shardembed.launcher import control
    from shardembed.launcher.local_cluster import read_job_id

    check_job_location(state_directory, etcd, job_id)
    is_confirmed = True
    if state_directory:
        step = control.stop_local_job(state_directory, timeout)
    else:
        assert etcd and job_id
        store = open_etcd(etcd, etcd_ca, etcd_certificate, etcd_key, etcd_user)
        step = control.stop_job(store, job_id, timeout, requires_agents=False)
        is_confirmed = control.is_stop_confirmed(store, job_id)
    position = "No step is committed" if step is None else f"Step {step} is committed"
    if state_directory and step is None and not read_job_id(state_directory):
        position += (
            f" in {state_directory}. The run has not read any commit.url, which may have one"
        )
    if not is_confirmed:
        position += (
            f" according to etcd (min_committed_step = {step or 0}). No coordinator has confirmed "
            "it, and after a loss or restore of etcd the hosts can have a later step"
        )
    error_console.print(f"The job has stopped. {position}.")
