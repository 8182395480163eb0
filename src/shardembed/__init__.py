"""Synchronous, fault-tolerant training of models with sharded embedding tables.

Each function imports its dependencies when it is called, so importing the package is cheap.
"""

import importlib
import os
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from shardembed.config.job import Job
    from shardembed.export.inference.model import ExportedModel

__all__ = ["load_job", "load_model", "train"]

# The origin of `wall_seconds` in the commands' summaries.
LAUNCH_TIME = time.monotonic()


def load_job(path: str | os.PathLike[str], overrides: Sequence[str] = ()) -> "Job":
    """Read and validate a job file. Each override has the form `section.key=value`."""
    from shardembed.config import loader
    from shardembed.config.error_redaction import redact_exceptions

    with redact_exceptions():
        return loader.load_job(path, overrides)


def train(
    job: "Job",
    *,
    state_dir: str | os.PathLike[str],
    hosts: int = 1,
    workers_per_host: int = 1,
    output: str | os.PathLike[str] | None = None,
) -> dict[str, Any]:
    """Train or resume `job` on a cluster on this machine, and return the summary.

    An error is raised as a `shardembed.errors.ShardembedError`. After a signal or a `stop`, the
    summary is returned with that `stop_reason`, and nothing has been exported. A model that fails
    the quality gate raises `QualityGateError`, which has the `summary`.
    """
    from shardembed.config.error_redaction import redact_exceptions
    from shardembed.config.urls import check_location, parse_local_path
    from shardembed.errors import QualityGateError
    from shardembed.launcher.local_cluster import LocalCluster, run_local_cluster

    start_time = time.monotonic()
    cluster = LocalCluster(
        host_count=hosts,
        worker_count=workers_per_host,
        state_directory=parse_local_path(os.fspath(state_dir)),
        output=None if output is None else check_location(os.fspath(output)),
    )
    with redact_exceptions():
        outcome = run_local_cluster(job, cluster)
        summary = outcome.get_summary(time.monotonic() - start_time).build_document()
    if outcome.exit_status == QualityGateError.exit_status:
        raise QualityGateError(outcome.message, summary)
    return summary


def load_model(
    url: str | os.PathLike[str],
    *,
    code_directory: str | os.PathLike[str] | None = None,
    verify_checksums: bool = True,
) -> "ExportedModel":
    """Open an exported model in a directory or at a URL. See docs/export-format.md."""
    from shardembed.export.inference.fork_barrier import delay_forks

    # A child would wait forever for the lock of an unfinished import.
    names = ["shardembed.config.error_redaction", "shardembed.export.inference.model"]
    if str(url).startswith("s3://"):
        names.append("shardembed.filesystems.s3.filesystem")
    for name in names:
        delay_forks(importlib.import_module)(name)
    from shardembed.config.error_redaction import redact_exceptions
    from shardembed.export.inference import model

    with redact_exceptions():
        return model.load_model(
            url, code_directory=code_directory, verify_checksums=verify_checksums
        )
