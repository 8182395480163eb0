"""Replacement of `model.json`, and deletion of the files of other attempts, without a lock.

Invariant: once `model.json` exists, every file that it references exists. It must hold even if a
paused coordinator of an earlier generation continues its own publication at any moment.

    To publish attempt A:                     To delete attempt A:
    1. write A's pending index                1. create a tombstone for A
    2. stop if A has a tombstone              2. delete A's pending indexes
    3. stop unless all of A's files exist     3. stop if `model.json` references A
    4. rename the pending index               4. delete A's files, then the tombstone

If the pending index was written before the deleter's step 2, then either the rename fails or the
deleter's step 3 sees it. Otherwise the publisher sees the tombstone, or the files are gone.

Before step 1, the publisher saves the index that it replaces as A's previous index. `model.json`
also references the exports that these links keep. A rollback publishes one by the same steps.
"""

import secrets
from collections.abc import Collection
from typing import NamedTuple

from shardembed.export.directory import ExportDirectory
from shardembed.export.file_names import get_export_id, get_file_name
from shardembed.export.history import (
    WITHDRAWN_SUFFIX,
    EncodedIndex,
    ModelIdentity,
    get_previous_index_name,
    identify_index,
    iterate_history,
    read_encoded_index,
)
from shardembed.export.index import (
    INDEX_FILE_NAME,
    ExportError,
    ExportIndex,
    FileInfo,
    encode_index,
)


class Retention(NamedTuple):
    export_ids: set[str]
    # Withdrawn exports whose previous index leads to a kept export.
    link_ids: set[str]


def list_attempt_files(directory: ExportDirectory, export_ids: set[str], *kinds: str) -> list[str]:
    return [
        name
        for name in directory.list_files()
        if get_export_id(name) in export_ids and name.endswith(kinds)
    ]


def write_pending_file(directory: ExportDirectory, export_id: str, content: bytes) -> str:
    name = get_file_name(export_id, f"{secrets.token_hex(8)}.pending")
    directory.write_file(name, content)
    return name


def write_index_copy(directory: ExportDirectory, export_id: str, name: str, content: bytes) -> None:
    directory.rename(write_pending_file(directory, export_id, content), name)


def replace_index(
    directory: ExportDirectory, index: EncodedIndex, required_files: list[FileInfo]
) -> None:
    pending_name = write_pending_file(directory, index.export_id, index.content)
    directory.sync()
    if list_attempt_files(directory, {index.export_id}, "tombstone"):
        raise ExportError(f"another export to {directory.url} superseded export {index.export_id}")
    directory.check_file_sizes(required_files)
    directory.rename(pending_name, INDEX_FILE_NAME)
    delete_markers(directory, index.identity)


def delete_markers(directory: ExportDirectory, identity: ModelIdentity) -> None:
    for name in filter(directory.has_file, identity.get_marker_names()):
        directory.delete(name)


def publish_index(directory: ExportDirectory, index: ExportIndex) -> None:
    encoded = identify_index(encode_index(index))
    if previous := read_encoded_index(directory, INDEX_FILE_NAME):
        # After an interrupted rollback, or two of release 0.3.0, the published model has a marker.
        delete_markers(directory, previous.identity)
        # A repeated export of one model, as after a failover, must not evict an earlier model.
        if previous.identity == encoded.identity:
            previous = read_encoded_index(directory, get_previous_index_name(previous.export_id))
    if previous:
        name = get_previous_index_name(index.export_id)
        write_index_copy(directory, index.export_id, name, previous.content)
    replace_index(directory, encoded, index.get_files())


def find_retention(
    directory: ExportDirectory, file_names: Collection[str], keep_count: int
) -> Retention | None:
    """Return None if `model.json` does not tell which files are in use."""
    retention = Retention(set(), set())
    for index in iterate_history(directory):
        if retention.export_ids and index.identity.is_withdrawn(file_names):
            retention.link_ids.add(index.export_id)
            continue
        retention.export_ids.add(index.export_id)
        if len(retention.export_ids) == keep_count:
            break
    had_index = any(name == INDEX_FILE_NAME or name.endswith(".previous") for name in file_names)
    return None if had_index and not retention.export_ids else retention


def delete_unused_exports(
    directory: ExportDirectory, keep_count: int, keeps_withdrawn: bool
) -> None:
    """Delete unfinished attempts, and all but the latest `keep_count` exports of the history."""

    def find_unused_ids(export_ids: set[str] | None) -> tuple[set[str], set[str]]:
        """Return the unused ones among `export_ids` or all, and the `link_ids`."""
        names = directory.list_files()
        if (retention := find_retention(directory, names, keep_count)) is None:
            return set(), set()
        if export_ids is None:
            export_ids = set(filter(None, map(get_export_id, names)))
        withdrawn_names = (name for name in names if name.endswith(WITHDRAWN_SUFFIX))
        withdrawn_ids = set(map(get_export_id, withdrawn_names)) if keeps_withdrawn else set()
        return export_ids - retention.export_ids - withdrawn_ids, retention.link_ids

    if not (export_ids := find_unused_ids(None)[0]):
        return
    own_tombstones = [
        get_file_name(export_id, f"{secrets.token_hex(8)}.tombstone") for export_id in export_ids
    ]
    for name in own_tombstones:
        directory.write_file(name, b"")
    for name in list_attempt_files(directory, export_ids, "pending"):
        directory.delete(name)
    export_ids, link_ids = find_unused_ids(export_ids)
    directory.sync()  # The index that was just read may be another process's unsynced rename.
    for name in list_attempt_files(directory, export_ids, "withdrawn", "safetensors"):
        directory.delete(name)
    for name in list_attempt_files(directory, export_ids - link_ids, "previous"):
        directory.delete(name)
    for name in {*own_tombstones, *list_attempt_files(directory, export_ids, "tombstone")}:
        directory.delete(name)
