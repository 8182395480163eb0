"""Replacement of `model.json` by a compare-and-swap, without a lock.

A writer reads the state of the output, decides, and replaces `model.json` only if that file is
unchanged. Each version has a new random change ID, so no content recurs, and a writer whose reply
was lost finds its own ID. See `attempts` for the deletion of files.

To publish attempt A:
1. write A's pending index, whose name has the change ID that it expects
2. stop if A has a tombstone
3. stop unless all of A's files exist
4. compare and swap
"""

import contextlib
import itertools
import secrets
import time
from collections.abc import Callable

from msgspec.structs import replace

from shardembed.export.publishing.ancestry import get_result_key
from shardembed.export.publishing.history import (
    PREVIOUS_SUFFIX,
    OutputState,
    describe_result,
    describe_stored_export,
    find_stored_index,
    get_withdrawal_name,
    read_output_state,
    remove_revoked_withdrawals,
    select_marker_files,
)
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id, get_file_name
from shardembed.export_format.index import (
    INDEX_FILE_NAME,
    ExportError,
    ExportIndex,
    Publication,
    StoredExport,
    encode_empty_index,
    encode_index,
    replace_publication,
)
from shardembed.export_format.model_identity import (
    has_other_id_notations,
    has_same_definition,
    identify_export,
)

PENDING_INDEX_SUFFIX = "index.pending"
MAX_CHANGE_ID_COUNT = 32
MAX_RESULT_COUNT = 400
MAX_SWAP_COUNT = 20
MAX_CONFLICT_DELAY_SECONDS = 0.02

# Returns whether the export may replace the one in this state of the output.
Precondition = Callable[[OutputState], bool]


def create_change_id() -> str:
    return secrets.token_hex(8)


def get_expected_change_id(pending_name: str) -> str:
    return pending_name.split("-")[2]


def write_index_copy(directory: ExportDirectory, name: str, content: bytes) -> None:
    """The copy has no `publication`, which would be outdated if the file were restored by hand."""
    pending_name = f"{name}.{secrets.token_hex(8)}.pending"
    directory.write_file(pending_name, replace_publication(content, None))
    directory.rename(pending_name, name)


def swap_index(
    directory: ExportDirectory,
    state: OutputState,
    change_id: str,
    export_id: str,
    content: bytes,
    publication: Publication,
    check_files: Callable[[], None] = lambda: None,
) -> bool:
    """Replace the `model.json` of `state` by the index `content`, with `publication` as its record.

    After False or an error, the change may still have been applied: look for `change_id`.
    """
    change_ids = state.publication.change_ids
    known_names = {*state.publication.marker_names, *state.publication.revoked_marker_names}
    marker_names = remove_revoked_withdrawals(set(publication.marker_names))
    new_names = marker_names.difference(state.publication.marker_names)
    marker_names.update(get_withdrawal_name(name, change_id) for name in new_names)
    publication = replace(
        publication,
        marker_names=tuple(sorted(marker_names)),
        change_ids=(change_id, *change_ids)[:MAX_CHANGE_ID_COUNT],
        revoked_marker_names=tuple(sorted(known_names - marker_names)),
    )
    content = replace_publication(content, publication)
    suffix = f"{change_ids[0]}-{secrets.token_hex(8)}-{PENDING_INDEX_SUFFIX}"
    directory.write_file(pending_name := get_file_name(export_id, suffix), content)
    directory.sync()
    check_files()
    if directory.is_s3:
        is_replaced = directory.replace_object(INDEX_FILE_NAME, content, state.content)
    elif is_replaced := rename_pending_index(directory, pending_name, state.content):
        return True
    with contextlib.suppress(OSError):  # It is deleted with the other files of its export.
        directory.delete(pending_name)
    return is_replaced


def rename_pending_index(
    directory: ExportDirectory, pending_name: str, expected_content: bytes | None
) -> bool:
    """Of two writers, at least one lists the other's pending index, and deletes it.

    Then the other's rename fails, or it has already happened and this comparison fails.
    """
    for name in directory.list_files():
        if name.endswith(PENDING_INDEX_SUFFIX) and get_export_id(name) and name != pending_name:
            directory.delete(name)
    if directory.read_file_if_exists(INDEX_FILE_NAME) != expected_content:
        return False
    try:
        directory.rename(pending_name, INDEX_FILE_NAME)
    except FileNotFoundError:
        return False
    return True


def wait_after_conflict(directory: ExportDirectory, swap_count: int) -> None:
    if swap_count >= MAX_SWAP_COUNT:
        raise ExportError(
            f"other writers changed {directory.get_url(INDEX_FILE_NAME)} during each of "
            f"{swap_count} attempts to replace it"
        )
    time.sleep(secrets.SystemRandom().uniform(0, MAX_CONFLICT_DELAY_SECONDS * (swap_count - 1)))


def write_marker_files(directory: ExportDirectory) -> None:
    """Copy `marker_names` to empty files. They outlast a deleted or restored `model.json`."""
    file_names = select_marker_files(directory.list_files())
    if not (state := read_output_state(directory)).is_recorded:
        return
    marker_names = set(state.publication.marker_names)
    for name in marker_names - file_names:
        directory.create_empty_file(name)
    for name in file_names.intersection(state.publication.revoked_marker_names) - marker_names:
        directory.delete(name)


def link_previous_export(
    directory: ExportDirectory, state: OutputState, export_id: str, previous: StoredExport
) -> StoredExport:
    """Copy the index of `previous` to the `index.previous` file of the export `export_id`."""
    content = state.content
    if not (state.published and state.published.export_id == previous.export_id):
        found = directory.find_index(str(previous.index_name))
        content = found[0] if found else None
    if content is None:
        return previous
    name = get_file_name(export_id, PREVIOUS_SUFFIX)
    # After a conflict. A delayed request of the first write could overwrite a second one.
    # Other writers may also link a stored export at the same time.
    is_stored = any(export.export_id == export_id for export in state.publication.exports)
    if is_stored or directory.has_file(name):
        name = get_file_name(export_id, f"{secrets.token_hex(4)}-{PREVIOUS_SUFFIX}")
    write_index_copy(directory, name, content)
    return replace(previous, index_name=name)


def link_kept_exports(
    directory: ExportDirectory, state: OutputState, export_id: str, kept: list[StoredExport]
) -> list[StoredExport]:
    """Link each of `kept` to its new successor. The links of withdrawn exports will be deleted."""
    links = set(itertools.pairwise(export.export_id for export in state.publication.exports))
    linked, successor_id = list(kept), export_id
    for position, export in enumerate(kept):
        if (successor_id, export.export_id) not in links:
            # If another change has evicted the successor and its files, the swap fails too.
            with contextlib.suppress(*(FileNotFoundError,) if position else ()):
                linked[position] = link_previous_export(directory, state, successor_id, export)
        successor_id = export.export_id
    return linked


def add_export(directory: ExportDirectory, state: OutputState, index: ExportIndex) -> Publication:
    """Return the record in which `index` is published, and withdrawn and old exports are gone."""
    identity, result, current = identify_export(index), describe_result(index), state.publication
    keep_count = index.job.export.keep_count
    if index.is_exported_commit:  # The job's setting may have been raised since its commit.
        keep_count = max(keep_count, current.keep_count)
    kept = [export for export, export_state in state.list_exports() if export_state != "withdrawn"]
    # A repeated export of one model, as after a failover, must not evict an earlier model.
    # Under a deadline, the job may have trained a few more steps since its first export.
    is_same_result = state.published and result.result_key == get_result_key(state.published)
    is_same_definition = state.published and has_same_definition(
        index.job, index.dense_layout, state.published
    )
    if (
        kept
        and not (state.published and has_other_id_notations(index.job, state.published.job))
        and (is_same_definition or kept[0].definition_hash == identity.definition_hash)
        and (is_same_result or kept[0].model_digest == identity.digest)
    ):
        del kept[0]
    kept = link_kept_exports(directory, state, index.export_id, kept[: keep_count - 1])
    export = describe_stored_export(index, None)
    restored_names = (*identity.get_marker_names(), *export.run_marker_names)
    return Publication(
        keep_count=keep_count,
        exports=(export, *kept),
        marker_names=tuple(name for name in current.marker_names if name not in restored_names),
        publication_log=tuple(dict.fromkeys((result, *current.publication_log)))[:MAX_RESULT_COUNT],
        has_run_names=True,
    )


def check_export_files(directory: ExportDirectory, index: ExportIndex) -> None:
    """Raise unless the files of `index` exist, and no writer is about to delete them."""
    tombstones = (name for name in directory.list_files() if name.endswith(".tombstone"))
    if (export_id := index.export_id) in map(get_export_id, tombstones):
        raise ExportError(f"another export to {directory.url} superseded export {export_id}")
    directory.check_file_sizes(index.get_files())


def undo_publication(directory: ExportDirectory, replaced: OutputState, export_id: str) -> bool:
    """Restore the export of `replaced`, or its absence. Return False if another change followed.

    Unlike a rollback, this leaves no record, so the run may be published from another warm start.
    """
    previous, change_id = replaced.published, create_change_id()
    restored = [describe_stored_export(previous, None)] if previous else []
    restored_id = previous.export_id if previous else export_id
    content = replaced.content or encode_empty_index()

    def check_files() -> None:
        if previous:
            check_export_files(directory, previous)

    for swap_count in itertools.count(1):
        state = read_output_state(directory)
        if change_id in state.publication.change_ids:
            break
        if not state.published or state.published.export_id != export_id:
            return False
        kept = [x for x in state.publication.exports[1:] if x.export_id != restored_id]
        publication = replace(replaced.publication, exports=(*restored, *kept))
        if swap_index(directory, state, change_id, restored_id, content, publication, check_files):
            break
        wait_after_conflict(directory, swap_count)
    directory.sync()
    return True


def undo_stored_publication(directory: ExportDirectory, state: OutputState) -> bool:
    """Undo the last publication in `state`. Return False if the export before it is not kept."""
    (own, *kept), log = state.publication.exports, state.publication.publication_log[1:]
    found = find_stored_index(directory, state, kept[0]) if kept else None
    if found is None and (kept or log):
        return False
    content, previous = found or (None, None)
    replaced = OutputState(content, previous, replace(state.publication, publication_log=log))
    return undo_publication(directory, replaced, own.export_id)


def publish_index(
    directory: ExportDirectory,
    index: ExportIndex,
    precondition: Precondition | None,
    check_writer: Callable[[], None],
) -> None:
    """Publish `index`, unless `precondition` refuses the state that it would replace."""
    change_id, export_id, swap_count = create_change_id(), index.export_id, 0
    content = encode_index(index)

    def check_files() -> None:
        check_export_files(directory, index)
        check_writer()

    replaced = None
    while True:
        state = read_output_state(directory)
        stored_ids = {export.export_id for export in state.publication.exports}
        if change_id in state.publication.change_ids or export_id in stored_ids:
            directory.sync()
            break
        if precondition and not precondition(state):
            return
        replaced = state
        change = (change_id, export_id, content, add_export(directory, state, index))
        if swap_index(directory, state, *change, check_files):
            break
        wait_after_conflict(directory, swap_count := swap_count + 1)
    # The swap compares only this output, and a rollback in another location may have preceded it.
    has_other_location = index.job.warm_start and index.job.warm_start.path != directory.url
    if not (precondition and replaced and has_other_location) or precondition(replaced):
        return
    if not undo_publication(directory, replaced, export_id):
        raise ExportError(
            f"export {export_id} was published in {directory.url}, but warm_start.path has changed "
            "meanwhile. If its warm start was rolled back, do not serve it."
        )
