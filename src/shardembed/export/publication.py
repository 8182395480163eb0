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
references that export too, so it survives until the next publication. A rollback publishes it
again, by the same steps.
"""

import re
import secrets
from typing import NamedTuple

import msgspec

from shardembed.export.directory import ExportDirectory
from shardembed.export.index import (
    INDEX_FILE_NAME,
    ExportError,
    ExportIndex,
    FileInfo,
    encode_index,
)

# Only files that match this pattern are ever deleted.
FILE_NAME_PATTERN = re.compile(
    r"export-([0-9a-f]{16})-[\w.-]+\.(?:safetensors|previous|pending|tombstone)"
)


class EncodedIndex(NamedTuple):
    content: bytes
    export_id: str
    # Equal for two exports of the same weights, settings and model code.
    model_identity: tuple[object, ...]


def get_file_name(export_id: str, suffix: str) -> str:
    return f"export-{export_id}-{suffix}"


def get_export_id(file_name: str) -> str | None:
    match = FILE_NAME_PATTERN.fullmatch(file_name)
    return match[1] if match else None


def list_attempt_files(directory: ExportDirectory, export_ids: set[str], *kinds: str) -> list[str]:
    return [
        name
        for name in directory.list_files()
        if get_export_id(name) in export_ids and name.endswith(kinds)
    ]


def get_previous_index_name(export_id: str) -> str:
    return get_file_name(export_id, "index.previous")


def identify_index(content: bytes) -> EncodedIndex:
    """Read only a few keys, so that an export of a later release is retained as well."""
    document = msgspec.json.decode(content)
    digest = document["summary"].get("model_digest") or document["export_id"]
    identity = (digest, document["job"]["model"], document["dense_layout"])
    return EncodedIndex(content, document["export_id"], identity)


def read_encoded_index(directory: ExportDirectory, name: str) -> EncodedIndex | None:
    """Return None if the file is absent or is not an index. A failed read raises OSError."""
    try:
        content = directory.read_file(name)
    except FileNotFoundError:
        return None
    try:
        return identify_index(content)
    except (msgspec.DecodeError, UnicodeDecodeError, AttributeError, KeyError, TypeError):
        return None


def read_retained_indexes(
    directory: ExportDirectory,
) -> tuple[EncodedIndex | None, EncodedIndex | None]:
    """Return the published index and the one that it replaced."""
    if (current := read_encoded_index(directory, INDEX_FILE_NAME)) is None:
        return None, None
    return current, read_encoded_index(directory, get_previous_index_name(current.export_id))


def write_pending_file(directory: ExportDirectory, export_id: str, content: bytes) -> str:
    name = get_file_name(export_id, f"{secrets.token_hex(8)}.pending")
    directory.write_file(name, content)
    return name


def replace_index(
    directory: ExportDirectory,
    index: EncodedIndex,
    previous: EncodedIndex | None,
    required_files: list[FileInfo],
) -> None:
    if previous is not None:
        pending_name = write_pending_file(directory, index.export_id, previous.content)
        directory.rename(pending_name, get_previous_index_name(index.export_id))
    pending_name = write_pending_file(directory, index.export_id, index.content)
    directory.sync()
    if list_attempt_files(directory, {index.export_id}, "tombstone"):
        raise ExportError(f"another export to {directory.url} superseded export {index.export_id}")
    directory.check_file_sizes(required_files)
    directory.rename(pending_name, INDEX_FILE_NAME)


def publish_index(directory: ExportDirectory, index: ExportIndex) -> None:
    encoded = identify_index(encode_index(index))
    current, previous = read_retained_indexes(directory)
    # A repeated export of one model, as after a failover, must not evict the model before it.
    if current is not None and current.model_identity != encoded.model_identity:
        previous = current
    replace_index(directory, encoded, previous, index.get_files())


def delete_other_attempts(directory: ExportDirectory, published_id: str) -> None:
    """Delete the files of unfinished attempts, and of exports older than the previous one."""
    export_ids = {name for name in map(get_export_id, directory.list_files()) if name}
    export_ids.discard(published_id)
    if previous := read_encoded_index(directory, get_previous_index_name(published_id)):
        export_ids.discard(previous.export_id)
    if not export_ids:
        return
    own_tombstones = [
        get_file_name(export_id, f"{secrets.token_hex(8)}.tombstone") for export_id in export_ids
    ]
    for name in own_tombstones:
        directory.write_file(name, b"")
    for name in list_attempt_files(directory, export_ids, "pending"):
        directory.delete(name)
    current, previous = read_retained_indexes(directory)
    if current is None:
        raise ExportError(f"{directory.get_url(INDEX_FILE_NAME)} was deleted or overwritten")
    export_ids -= {index.export_id for index in (current, previous) if index}
    directory.sync()  # The index that was just read may be another process's unsynced rename.
    for name in list_attempt_files(directory, export_ids, "safetensors", "previous"):
        directory.delete(name)
    for name in {*own_tombstones, *list_attempt_files(directory, export_ids, "tombstone")}:
        directory.delete(name)
