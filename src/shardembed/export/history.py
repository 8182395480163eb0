"""The exports that a directory keeps besides the published one, and their withdrawal.

Each export links to the one that it replaced, through a copy of that export's index. The one rename
of `model.json` therefore switches the whole history. See journal/publication.md.
"""

from collections.abc import Collection, Iterator
from typing import Any, NamedTuple

import msgspec

from shardembed.export.directory import ExportDirectory
from shardembed.export.file_names import get_export_id, get_file_name
from shardembed.export.index import INDEX_FILE_NAME, compute_checksum

WITHDRAWN_SUFFIX = "index.withdrawn"


class ModelIdentity(NamedTuple):
    """Equal for two exports of the same weights, model settings and model code."""

    digest: str
    definition_hash: str

    def get_marker_names(self) -> tuple[str, str]:
        """Return the names of the markers for these weights, and for them with this definition."""
        return get_marker_name(self.digest), get_marker_name("/".join(self))

    def is_withdrawn(self, file_names: Collection[str]) -> bool:
        return any(name in file_names for name in self.get_marker_names())


class EncodedIndex(NamedTuple):
    content: bytes
    export_id: str
    identity: ModelIdentity


def get_marker_name(key: str) -> str:
    """Return the name of the empty file that records a rollback of the model with this key."""
    return f"model-{compute_checksum(key.encode())}.rolled-back"


def get_previous_index_name(export_id: str) -> str:
    return get_file_name(export_id, "index.previous")


def identify_model(digest: str, model_settings: Any, dense_layout: Any) -> ModelIdentity:
    definition = msgspec.json.encode(
        msgspec.to_builtins((model_settings, dense_layout)), order="sorted"
    )
    return ModelIdentity(digest, compute_checksum(definition))


def identify_index(content: bytes) -> EncodedIndex:
    """Read only a few keys, so that an export of a later release is retained as well."""
    document = msgspec.json.decode(content)
    digest = document["summary"].get("model_digest") or document["export_id"]
    identity = identify_model(digest, document["job"]["model"], document["dense_layout"])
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


def iterate_history(
    directory: ExportDirectory, name: str = INDEX_FILE_NAME
) -> Iterator[EncodedIndex]:
    """Yield the index in the file `name`, then the one that it replaced, and so on.

    The files of an export that is not the first may have been deleted.
    """
    # A rollback of release 0.3.0 linked two exports to each other.
    visited_ids = set()
    while (index := read_encoded_index(directory, name)) and index.export_id not in visited_ids:
        visited_ids.add(index.export_id)
        yield index
        name = get_previous_index_name(index.export_id)


def read_withdrawn_indexes(
    directory: ExportDirectory, file_names: Collection[str]
) -> list[EncodedIndex]:
    names = (name for name in file_names if name.endswith(WITHDRAWN_SUFFIX) and get_export_id(name))
    return [index for name in names if (index := read_encoded_index(directory, name))]
