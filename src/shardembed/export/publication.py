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
"""

import re
import secrets

from shardembed.export.directory import ExportDirectory
from shardembed.export.index import INDEX_FILE_NAME, ExportError, ExportIndex, encode_index

# Only files that match this pattern are ever deleted.
FILE_NAME_PATTERN = re.compile(r"export-([0-9a-f]{16})-[\w.-]+\.(?:safetensors|pending|tombstone)")


def get_file_name(export_id: str, suffix: str) -> str:
    return f"export-{export_id}-{suffix}"


def get_export_id(file_name: str) -> str | None:
    match = FILE_NAME_PATTERN.fullmatch(file_name)
    return match[1] if match else None


def list_attempt_files(directory: ExportDirectory, export_ids: set[str], kind: str) -> list[str]:
    return [
        name
        for name in directory.list_files()
        if get_export_id(name) in export_ids and name.endswith(kind)
    ]


def publish_index(directory: ExportDirectory, index: ExportIndex) -> None:
    pending_name = get_file_name(index.export_id, f"{secrets.token_hex(8)}.pending")
    directory.write_file(pending_name, encode_index(index))
    directory.sync()
    if list_attempt_files(directory, {index.export_id}, "tombstone"):
        raise ExportError(f"another export to {directory.url} superseded export {index.export_id}")
    directory.check_file_sizes(index.get_files())
    directory.rename(pending_name, INDEX_FILE_NAME)


def delete_other_attempts(directory: ExportDirectory, published_id: str) -> None:
    """Delete the files of replaced exports and of attempts that did not finish."""
    export_ids = {name for name in map(get_export_id, directory.list_files()) if name}
    export_ids.discard(published_id)
    if not export_ids:
        return
    own_tombstones = [
        get_file_name(export_id, f"{secrets.token_hex(8)}.tombstone") for export_id in export_ids
    ]
    for name in own_tombstones:
        directory.write_file(name, b"")
    for name in list_attempt_files(directory, export_ids, "pending"):
        directory.delete(name)
    export_ids.discard(directory.read_index().export_id)
    directory.sync()  # The index that was just read may be another process's unsynced rename.
    for name in list_attempt_files(directory, export_ids, "safetensors"):
        directory.delete(name)
    for name in {*own_tombstones, *list_attempt_files(directory, export_ids, "tombstone")}:
        directory.delete(name)
