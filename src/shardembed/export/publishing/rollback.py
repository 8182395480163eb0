"""Publishing a kept export again, and withdrawing those after it."""

import contextlib
import itertools
import logging
import os
from typing import Any

from msgspec.structs import replace

from shardembed.export.publishing.history import (
    DAMAGED_INDEX_ADVICE,
    WITHDRAWN_SUFFIX,
    ExportState,
    OutputState,
    find_exports_with_files,
    find_stored_index,
    get_identity,
    read_output_state,
)
from shardembed.export.publishing.publication import (
    create_change_id,
    swap_index,
    wait_after_conflict,
    write_index_copy,
    write_marker_files,
)
from shardembed.export.publishing.writer import translate_write_errors
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_file_name
from shardembed.export_format.index import (
    ExportError,
    ExportIndex,
    InvalidExportError,
    Publication,
    StoredExport,
)
from shardembed.export_format.inspection import verify_files

logger = logging.getLogger(__name__)


def read_state_or_advise(directory: ExportDirectory) -> OutputState:
    try:
        return read_output_state(directory)
    except InvalidExportError as error:
        if isinstance(error.__cause__, OSError):
            raise
        raise InvalidExportError(f"{error}. {DAMAGED_INDEX_ADVICE}") from error


def list_stored_exports(
    directory: ExportDirectory, state: OutputState
) -> list[tuple[StoredExport, ExportState]]:
    """Return the history from the published export on, then the withdrawn exports after it."""
    if not (exports := state.list_exports()):
        directory.read_index()  # Reports the absent index.
    try:
        stored_ids = find_exports_with_files(directory.list_files())
    except OSError as error:
        raise InvalidExportError(f"cannot read {directory.url}: {error}") from error
    newer = list(itertools.takewhile(lambda item: item[1] == "withdrawn", exports))
    return [
        (export, export_state)
        for export, export_state in (*exports[len(newer) :], *newer)
        if export_state == "published" or export.export_id in stored_ids
    ]


def describe_index(index: ExportIndex, export_state: ExportState) -> dict[str, Any]:
    return {
        "export_id": index.export_id,
        "created_at": index.created_at,
        "step": index.progress.step,
        "model_digest": index.summary.get("model_digest"),
        "state": export_state,
    }


def describe_history(url: str | os.PathLike[str]) -> list[dict[str, Any]]:
    """Return a JSON-serializable description of each stored export."""
    directory = ExportDirectory(url)
    state = read_state_or_advise(directory)
    states: dict[ExportState, ExportState] = {}
    if state.is_published_withdrawn:
        states["published"] = "withdrawn"
    return [
        describe_index(found[1], states.get(export_state, export_state))
        for export, export_state in list_stored_exports(directory, state)
        if (found := find_stored_index(directory, state, export))
    ]


def select_export(
    exports: list[tuple[StoredExport, ExportState]], target: str | None, url: str
) -> StoredExport:
    for export, export_state in exports:
        keys = (export.export_id, export.model_digest)
        if (export_state == "kept") if target is None else (target in keys):
            return export
    problem = "no previous export to restore" if target is None else f"no export {target!r}"
    stored = ", ".join(f"{export.export_id} ({export_state})" for export, export_state in exports)
    raise InvalidExportError(f"{url} has {problem}. --to accepts {stored}.")


def withdraw_exports(
    directory: ExportDirectory, state: OutputState, selected: StoredExport
) -> Publication:
    """Return the record in which `selected` is published, and the later exports are withdrawn."""
    exports, marker_names = list(state.publication.exports), set(state.publication.marker_names)
    later_count = exports.index(selected)
    remaining_digests = {export.model_digest for export in exports[later_count:]}
    marker_names -= set(selected.run_marker_names)  # A later export may have the same keys.
    for position, export in enumerate(exports):
        if position < later_count:
            weights_marker, definition_marker = get_identity(export).get_marker_names()
            marker_names.update((definition_marker, *export.run_marker_names))
            if export.model_digest not in remaining_digests:
                marker_names.add(weights_marker)
        if state.content and state.published and state.published.export_id == export.export_id:
            name = get_file_name(export.export_id, WITHDRAWN_SUFFIX)
            if export != selected and (position < later_count or export.index_name is None):
                write_index_copy(directory, name, state.content)
                exports[position] = replace(export, index_name=name)
    marker_names -= set(get_identity(selected).get_marker_names())
    return replace(
        state.publication, exports=tuple(exports), marker_names=tuple(sorted(marker_names))
    )


def swap_until_applied(
    directory: ExportDirectory, state: OutputState, change: tuple[str, str, bytes, Publication]
) -> bool:
    """Return False if another change has replaced `state`."""
    for swap_count in itertools.count(1):
        if swap_index(directory, state, *change):
            break
        if (current := read_output_state(directory)).content != state.content:
            return change[0] in current.publication.change_ids
        wait_after_conflict(directory, swap_count)
    return True


def apply_rollback(
    directory: ExportDirectory, state: OutputState, selected: StoredExport, content: bytes
) -> None:
    """No failure after the swap has begun has status 75: a repetition would go back further."""
    change_id, export_id = create_change_id(), selected.export_id
    with translate_write_errors(directory.url):
        change = (change_id, export_id, content, withdraw_exports(directory, state, selected))
    remedy = f"Run `shardembed rollback {directory.url} --to {export_id}`"
    is_applied = failure = None
    try:
        is_applied = swap_until_applied(directory, state, change)
    except (OSError, ExportError) as error:
        failure = str(error)
        with contextlib.suppress(OSError, ExportError):
            if change_id in read_output_state(directory).publication.change_ids:
                directory.sync()
                is_applied = True
    if is_applied is None:
        raise ExportError(
            f"It is unknown whether the rollback took effect: {failure}. {remedy}, which is safe "
            "to repeat."
        )
    if not is_applied:
        raise InvalidExportError(
            f"Nothing was rolled back, because another command changed {directory.url} meanwhile. "
            f"{remedy} to withdraw all later exports, or --list to see them."
        )


def restore_previous_export(
    url: str | os.PathLike[str], target: str | None = None
) -> dict[str, Any]:
    """Publish the latest kept export, or the one whose ID or digest is `target`, and describe it.

    The exports of the history that are newer are withdrawn. No weights are deleted.
    """
    directory = ExportDirectory(url)
    state = read_state_or_advise(directory)
    selected = select_export(list_stored_exports(directory, state), target, directory.url)
    if (found := find_stored_index(directory, state, selected)) is None:
        raise InvalidExportError(f"{directory.get_url(str(selected.index_name))} does not exist")
    content, index = found
    try:
        directory.check_conditional_writes()
        verify_files(directory, index)
    except OSError as error:
        raise InvalidExportError(f"cannot roll back {directory.url}: {error}") from error
    apply_rollback(directory, state, selected, content)
    try:
        write_marker_files(directory)
    except (OSError, ExportError) as error:
        logger.warning("The rollback took effect, but its marker files are outdated: %s", error)
    return describe_index(index, "published")
