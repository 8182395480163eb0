"""Publishing a kept export again, and withdrawing those after it."""

import os
from typing import Any, Literal, NamedTuple

from shardembed.export.directory import ExportDirectory
from shardembed.export.file_names import get_export_id, get_file_name
from shardembed.export.history import (
    WITHDRAWN_SUFFIX,
    EncodedIndex,
    get_previous_index_name,
    iterate_history,
    read_withdrawn_indexes,
)
from shardembed.export.index import ExportIndex, InvalidExportError, decode_index
from shardembed.export.inspection import verify_weights
from shardembed.export.publication import replace_index, write_index_copy
from shardembed.export.writer import translate_write_errors

ExportState = Literal["published", "kept", "withdrawn"]


class StoredExport(NamedTuple):
    encoded: EncodedIndex
    state: ExportState

    def decode_index(self, directory: ExportDirectory) -> ExportIndex:
        name = f"the index of export {self.encoded.export_id} in {directory.url}"
        return decode_index(self.encoded.content, name)


def list_stored_exports(directory: ExportDirectory) -> list[StoredExport]:
    """Return the history from the published export on, then the withdrawn exports outside it."""
    try:
        history = list(iterate_history(directory))
        if not history:
            directory.read_index()  # Reports an absent or invalid index.
        names = directory.list_files()
        withdrawn = read_withdrawn_indexes(directory, names)
    except OSError as error:
        raise InvalidExportError(f"cannot read {directory.url}: {error}") from error
    stored_ids = {get_export_id(name) for name in names if name.endswith(".safetensors")}
    exports = {history[0].export_id: StoredExport(history[0], "published")}
    for index in (*history, *withdrawn):
        is_kept = index in history and not index.identity.is_withdrawn(names)
        if index.export_id in stored_ids:
            state: ExportState = "kept" if is_kept else "withdrawn"
            exports.setdefault(index.export_id, StoredExport(index, state))
    return list(exports.values())


def describe_history(url: str | os.PathLike[str]) -> list[dict[str, Any]]:
    """Return a JSON-serializable description of each stored export."""
    directory = ExportDirectory(url)
    return [
        {
            "export_id": index.export_id,
            "created_at": index.created_at,
            "step": index.progress.step,
            "model_digest": index.summary.get("model_digest"),
            "state": export.state,
        }
        for export in list_stored_exports(directory)
        for index in [export.decode_index(directory)]
    ]


def select_export(exports: list[StoredExport], target: str | None, url: str) -> StoredExport:
    for export in exports:
        keys = (export.encoded.export_id, export.encoded.identity.digest)
        if (export.state == "kept") if target is None else (target in keys):
            return export
    problem = "no previous export to restore" if target is None else f"no export {target!r}"
    stored = ", ".join(f"{export.encoded.export_id} ({export.state})" for export in exports)
    raise InvalidExportError(f"{url} has {problem}. --to accepts {stored}.")


def withdraw_export(directory: ExportDirectory, index: EncodedIndex, restored_digest: str) -> None:
    name = get_file_name(index.export_id, WITHDRAWN_SUFFIX)
    write_index_copy(directory, index.export_id, name, index.content)
    weights_marker, definition_marker = index.identity.get_marker_names()
    marker = definition_marker if index.identity.digest == restored_digest else weights_marker
    if not directory.has_file(marker):
        directory.write_file(marker, b"")


def restore_previous_export(url: str | os.PathLike[str], target: str | None = None) -> None:
    """Publish the latest kept export, or the one whose ID or digest is `target`.

    The exports of the history that are newer are withdrawn. No weights are deleted.
    """
    directory = ExportDirectory(url)
    exports = list_stored_exports(directory)
    selected = select_export(exports, target, directory.url)
    index = selected.decode_index(directory)
    verify_weights(directory, index)
    with translate_write_errors(directory.url):
        earlier = iterate_history(directory, get_previous_index_name(index.export_id))
        remaining_ids = {index.export_id, *(each.export_id for each in earlier)}
        for export in exports[: exports.index(selected)]:
            if export.encoded.export_id not in remaining_ids:
                withdraw_export(directory, export.encoded, selected.encoded.identity.digest)
        replace_index(directory, selected.encoded, [part.weight_file for part in index.parts])
