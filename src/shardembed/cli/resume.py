"""`shardembed resume`."""

from typing import Annotated

import typer

from shardembed.cli.cluster_options import (
    ETCD_OPTION,
    JOB_ID_OPTION,
    EtcdCaOption,
    EtcdCertificateOption,
    EtcdKeyOption,
    EtcdUserOption,
    open_etcd,
)
from shardembed.cli.console import error_console


def run_resume(
    etcd: Annotated[str, ETCD_OPTION],
    job_id: Annotated[str, JOB_ID_OPTION],
    commit_id: Annotated[
        str | None,
        typer.Option(
            "--from-commit",
            metavar="COMMIT_ID",
            help="Continue this commit of a state directory or commit.url, which `status` lists.",
        ),
    ] = None,
    etcd_ca: EtcdCaOption = None,
    etcd_certificate: EtcdCertificateOption = None,
    etcd_key: EtcdKeyOption = None,
    etcd_user: EtcdUserOption = None,
) -> None:
    """Let agents train a job again after `stop` or the loss of etcd. It starts no agent.

    Example: shardembed resume --etcd http://etcd:2379 --job-id nightly
    """
    from shardembed.launcher import control

    store = open_etcd(etcd, etcd_ca, etcd_certificate, etcd_key, etcd_user)
    if commit_id is not None:
        step = control.resume_from_commit(store, job_id, commit_id)
        error_console.print(f"The job {job_id!r} continues from step {step}.")
    elif control.resume_job(store, job_id):
        error_console.print(f"The job {job_id!r} resumes when its agents start.")
    else:
        error_console.print(f"The job {job_id!r} is not stopped.")
