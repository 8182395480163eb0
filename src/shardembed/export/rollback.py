"""Restoring the export that the published one replaced."""

import datetime
import os

from shardembed.export.directory import ExportDirectory
from shardembed.export.index import InvalidExportError, compute_checksum, decode_index
from shardembed.export.inspection import verify_weights
from shardembed.export.publication import (
    get_previous_index_name,
    read_retained_indexes,
    replace_index,
)
from shardembed.export.writer import translate_write_errors
from shardembed.outages import is_outage


def get_marker_name(model_digest: object) -> str:
    """Return the name of the empty file that records a rollback of this model."""
    return f"model-{compute_checksum(str(model_digest).encode())}.rolled-back"


def describe_replacement(url: str, model_digest: str | None, commit_time: float) -> str | None:
    """Return why a job must leave the published export in place, or None if it may publish.

    `commit_time` is the Unix time of the job's last commit.
    """
    directory = ExportDirectory(url)
    try:
        index = directory.read_index()
    except InvalidExportError as error:
        if is_outage(error):
            raise
        return None
    if index.summary.get("model_digest") == model_digest:
        return None
    if directory.has_file(get_marker_name(model_digest)):
        reason = f"it was rolled back in {directory.url}"
    elif datetime.datetime.fromisoformat(index.created_at).timestamp() > commit_time:
        reason = f"{directory.url} has a model that was published after this job had finished"
    else:
        return None
    return f"The model was not published, because {reason}. `shardembed export` publishes it."


def restore_previous_export(url: str | os.PathLike[str]) -> None:
    """Swap the published export and the previous one. No file of either is deleted."""
    directory = ExportDirectory(url)
    try:
        current, previous = read_retained_indexes(directory)
    except OSError as error:
        raise InvalidExportError(f"cannot read {directory.url}: {error}") from error
    if current is None or previous is None:
        directory.read_index()  # Reports an absent or invalid index.
        raise InvalidExportError(f"{directory.url} has no previous export to restore")
    previous_url = directory.get_url(get_previous_index_name(current.export_id))
    index = decode_index(previous.content, previous_url)
    verify_weights(directory, index)
    with translate_write_errors(directory.url):
        if not directory.has_file(marker_name := get_marker_name(current.model_identity[0])):
            directory.write_file(marker_name, b"")
        replace_index(directory, previous, current, [part.weight_file for part in index.parts])
