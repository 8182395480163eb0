"""The options that locate a running job, shared by `agent`, `status` and `stop`."""

import os
import random
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from shardembed.errors import InvalidJobError

if TYPE_CHECKING:
    from shardembed.metadata.store import MetadataStore

TOKEN_VARIABLE = "SHARDEMBED_TOKEN"
ETCD_PASSWORD_VARIABLE = "SHARDEMBED_ETCD_PASSWORD"

JOB_ID_OPTION = typer.Option(metavar="ID", help="The name of the job in etcd.")
ETCD_OPTION = typer.Option(metavar="URL,URL", help="The client URLs of the etcd members.")
EtcdCaOption = Annotated[
    str | None, typer.Option(metavar="FILE", help="The certificate authority of etcd.")
]
EtcdCertificateOption = Annotated[
    str | None, typer.Option(metavar="FILE", help="The client certificate for etcd.")
]
EtcdKeyOption = Annotated[
    str | None, typer.Option(metavar="FILE", help="The key of the client certificate.")
]
EtcdUserOption = Annotated[
    str | None,
    typer.Option(metavar="NAME", help=f"The etcd user. ${ETCD_PASSWORD_VARIABLE} is its password."),
]
TokenFileOption = Annotated[
    Path | None,
    typer.Option(help=f"A file with the token that hosts share. Default: ${TOKEN_VARIABLE}."),
]
MetricsAddressOption = Annotated[
    str | None, typer.Option(metavar="HOST:PORT", help="Serve /metrics and /healthz here.")
]
HostTimeoutOption = Annotated[
    float, typer.Option(min=0.5, help="Seconds without a heartbeat until a host counts as lost.")
]
ProgressTimeoutOption = Annotated[
    float, typer.Option(min=1, help="Seconds without progress on any host before a recovery.")
]
WaitTimeoutOption = Annotated[
    float, typer.Option(min=1, help="Seconds of waiting for hosts before exit status 75.")
]


def read_token(token_file: Path | None) -> str | None:
    if token_file is None:
        return os.environ.get(TOKEN_VARIABLE, "").strip() or None
    try:
        token = token_file.read_text(encoding="utf-8-sig").strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidJobError(f"Cannot read --token-file {token_file}: {error}") from error
    if not token:
        raise InvalidJobError(f"--token-file {token_file} is empty.")
    return token


def open_etcd(
    urls: str,
    ca_file: str | None,
    certificate_file: str | None,
    key_file: str | None,
    user: str | None,
) -> "MetadataStore":
    from shardembed.metadata.etcd import EtcdStore
    from shardembed.metadata.etcd_tls import EtcdTls

    if user and ETCD_PASSWORD_VARIABLE not in os.environ:
        raise InvalidJobError(f"--etcd-user needs the variable {ETCD_PASSWORD_VARIABLE}.")
    endpoints = [url.strip() for url in urls.split(",") if url.strip()]
    return EtcdStore(
        random.sample(endpoints, len(endpoints)),  # Each agent keeps its first working one.
        EtcdTls(ca_file, certificate_file, key_file),
        (user, os.environ[ETCD_PASSWORD_VARIABLE]) if user else None,
    )


def check_job_location(state_directory: Path | None, etcd: str | None, job_id: str | None) -> None:
    if bool(state_directory) == bool(etcd) or bool(etcd) != bool(job_id):
        raise InvalidJobError("Pass either --state-dir, or both --etcd and --job-id.")
