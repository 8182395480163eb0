"""Refuses to continue a commit with settings that the job would ignore."""

import os

from shardembed.checkpoint.records import Manifest
from shardembed.config.job import Job
from shardembed.config.redaction import redact_text
from shardembed.errors import InvalidJobError
from shardembed.export.directory import ExportDirectory
from shardembed.export.index import InvalidExportError


def get_warm_start_paths(job: Job) -> tuple[str, str]:
    """Return `warm_start.path`, both absolute and relative to the job file."""
    path = redact_text(job.warm_start.path) if job.warm_start else "unset"
    return path, os.path.relpath(path, job.base_directory) if os.path.isabs(path) else path


def check_same_warm_start(stored_job: Job, export_id: str | None, job: Job) -> None:
    """Another `warm_start.path` is accepted only if it has the loaded export, `export_id`."""
    stored_path, stored_relative_path = get_warm_start_paths(stored_job)
    path, relative_path = get_warm_start_paths(job)
    if path == stored_path or relative_path == stored_relative_path:
        return
    refusal = InvalidJobError(
        f"warm_start.path is {path}, but in the last commit it is {stored_path}. A warm start is "
        "read only at step 0. Restore the setting, or use a new state directory."
    )
    if job.warm_start is None or export_id is None:
        raise refusal
    try:
        if ExportDirectory(job.warm_start.path).read_index().export_id != export_id:
            raise refusal
    except InvalidExportError as error:
        raise refusal from error


def check_step_count(manifest: Manifest, job: Job, step_count: int) -> None:
    """Raise InvalidJobError if the commit is past `step_count`, the last step of `job`."""
    if (step := manifest.progress.step) > step_count:
        name = "max_steps" if job.training.max_steps == step_count else "epochs"
        raise InvalidJobError(
            f"training.{name} = {getattr(job.training, name)} ends the job at step {step_count}, "
            f"but step {step} is already committed. Raise it, or use a new state directory."
        )
