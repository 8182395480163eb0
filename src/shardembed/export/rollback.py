"""Restoring the export that the published one replaced."""

import os

from shardembed.export.directory import ExportDirectory
from shardembed.export.index import InvalidExportError, decode_index
from shardembed.export.inspection import verify_weights
from shardembed.export.publication import (
    get_previous_index_name,
    read_retained_indexes,
    replace_index,
)
from shardembed.export.writer import translate_write_errors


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
        replace_index(directory, previous, current, [part.weight_file for part in index.parts])
