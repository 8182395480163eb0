"""`shardembed resume`."""

from typing import Annotated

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
    etcd_ca: EtcdCaOption = None,
    etcd_certificate: EtcdCertificateOption = None,
    etcd_key: EtcdKeyOption = None,
    etcd_user: EtcdUserOption = None,
) -> None:
    """Let agents train a job again after `shardembed stop`. It starts no agent.

    Example: shardembed resume --etcd http://etcd:2379 --job-id nightly
    """
    from shardembed.launcher import control

    store = open_etcd(etcd, etcd_ca, etcd_certificate, etcd_key, etcd_user)
    if control.resume_job(store, job_id):
        error_console.print(f"The job {job_id!r} resumes when its agents start.")
    else:
        error_console.print(f"The job {job_id!r} is not stopped.")
