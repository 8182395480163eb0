"""The state of an output: its published, kept and withdrawn exports. See journal/publication.md.

`model.json` records all of it under `publication`, so one replacement of that file switches it.
"""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import Literal, NamedTuple

from msgspec.structs import replace

from shardembed.export.directory import ExportDirectory
from shardembed.export.file_names import get_export_id
from shardembed.export.index import (
    INDEX_FILE_NAME,
    ExportIndex,
    InvalidExportError,
    Publication,
    PublishedResult,
    StoredExport,
)
from shardembed.export.model_identity import (
    ModelIdentity,
    get_job_marker_name,
    get_legacy_marker_name,
    identify_export,
    list_retry_keys,
)

PREVIOUS_SUFFIX = "index.previous"
WITHDRAWN_SUFFIX = "index.withdrawn"
MARKER_PATTERN = re.compile(r"[\w.-]+\.rolled-back")
DAMAGED_INDEX_ADVICE = (
    "Restore that file from a backup, which gives up the exports since that backup. Or delete it, "
    "which gives up its export and keeps the others"
)

ExportState = Literal["published", "kept", "withdrawn"]


class OutputState(NamedTuple):
    # Both are None if `model.json` does not exist.
    content: bytes | None
    published: ExportIndex | None
    publication: Publication

    @property
    def is_recorded(self) -> bool:
        """Whether `publication` was read from `model.json`, not rebuilt from the other files."""
        return bool(self.published and self.published.publication)

    def is_withdrawn(self, identity: ModelIdentity) -> bool:
        return any(name in self.publication.marker_names for name in identity.get_marker_names())

    def list_exports(self) -> list[tuple[StoredExport, ExportState]]:
        """Return each stored export with its state, the latest first."""
        exports: list[tuple[StoredExport, ExportState]] = []
        is_older = self.published is None
        for export in self.publication.exports:
            if self.published and export.export_id == self.published.export_id:
                exports.append((export, "published"))
                is_older = True
            else:
                is_kept = is_older and not self.is_withdrawn(get_identity(export))
                exports.append((export, "kept" if is_kept else "withdrawn"))
        return exports


def get_identity(export: StoredExport) -> ModelIdentity:
    return ModelIdentity(export.model_digest, export.definition_hash)


def describe_stored_export(index: ExportIndex, index_name: str | None) -> StoredExport:
    identity = identify_export(index)
    model = (identity.digest, str(identity.definition_hash))
    output_types = (index.dense_layout.raw_labels, index.job.model.raw_outputs)
    return StoredExport(index.export_id, *model, index_name, *output_types)


def describe_result(index: ExportIndex) -> PublishedResult:
    """The export of an intermediate commit has no keys, because its job has yet to end."""
    provenance = index.provenance
    if provenance is None or (index.is_exported_commit and provenance.end_reason is None):
        return PublishedResult(index.model_digest, None)
    is_stopped = (provenance.end_reason or index.summary.get("stop_reason")) == "deadline"
    keys = list_retry_keys(index.job, identify_export(index), provenance, is_stopped)
    result_key = None if index.is_exported_commit else provenance.get_result_key(index.job)
    return PublishedResult(index.model_digest, result_key, *keys[:1])


def find_exports_with_files(file_names: Collection[str]) -> set[str | None]:
    return {get_export_id(name) for name in file_names if name.endswith(".safetensors")}


def read_output_state(directory: ExportDirectory) -> OutputState:
    """Raise InvalidExportError if an index exists but cannot be read or is invalid."""
    content, index = directory.find_index(INDEX_FILE_NAME) or (None, None)
    try:
        file_names = directory.list_files()
    except OSError as error:
        raise InvalidExportError(f"cannot read {directory.url}: {error}") from error
    if index and index.publication:
        return OutputState(content, index, add_marker_files(index.publication, file_names))
    return OutputState(content, index, rebuild_publication(directory, index, file_names))


def select_marker_files(file_names: Collection[str]) -> set[str]:
    return {name for name in file_names if MARKER_PATTERN.fullmatch(name)}


def get_withdrawal_name(marker_name: str, change_id: str) -> str:
    """Return the marker of one withdrawal. An index from before that change cannot revoke it."""
    return marker_name.replace(".", f".{change_id}.", 1)


def get_model_marker_name(marker_name: str) -> str:
    """Undo `get_withdrawal_name`."""
    return f"{marker_name.partition('.')[0]}.rolled-back"


def add_model_markers(marker_names: set[str]) -> set[str]:
    return marker_names.union(map(get_model_marker_name, marker_names))


def remove_revoked_withdrawals(marker_names: Collection[str]) -> set[str]:
    return {name for name in marker_names if get_model_marker_name(name) in marker_names}


def add_marker_files(publication: Publication, file_names: Collection[str]) -> Publication:
    """A `model.json` that was restored from a backup lacks the rollbacks since that backup."""
    names = select_marker_files(file_names).difference(publication.revoked_marker_names)
    names = add_model_markers(names).union(publication.marker_names)
    return replace(publication, marker_names=tuple(sorted(names)))


def read_index_copies(
    directory: ExportDirectory, file_names: Collection[str]
) -> dict[str, ExportIndex]:
    suffixes = (PREVIOUS_SUFFIX, WITHDRAWN_SUFFIX)
    names = sorted(name for name in file_names if name.endswith(suffixes) and get_export_id(name))
    return {name: found[1] for name in names if (found := directory.find_index(name))}


def list_unreplaced_ids(directory: ExportDirectory) -> set[str | None]:
    """Return the exports that no publication or rollback has replaced, without `model.json`."""
    file_names = directory.list_files()
    copies = read_index_copies(directory, file_names)
    return find_exports_with_files(file_names) - {index.export_id for index in copies.values()}


def count_predecessors(export_id: str, copies: dict[str, ExportIndex]) -> int:
    """Follow the `index.previous` files. A rollback of release 0.3.0 made a cycle of them."""
    links = defaultdict(set)
    for name, index in copies.items():
        if name.endswith(PREVIOUS_SUFFIX):
            links[get_export_id(name)].add(index.export_id)
    visited_ids, new_ids = set[str](), {export_id}
    while new_ids:
        visited_ids |= new_ids
        new_ids = {target for source in new_ids for target in links[source]} - visited_ids
    return len(visited_ids) - 1


def rebuild_publication(
    directory: ExportDirectory, published: ExportIndex | None, file_names: Collection[str]
) -> Publication:
    """Derive the record for a `model.json` that was deleted, or written before release 0.4.1."""
    copies, stored_ids = (
        read_index_copies(directory, file_names),
        find_exports_with_files(file_names),
    )
    copy_names = {index.export_id: name for name, index in copies.items()}
    indexes = {index.export_id: index for index in copies.values() if index.export_id in stored_ids}
    marker_names = add_model_markers(select_marker_files(file_names))
    withdrawn_ids = set()
    for index in indexes.values():
        weights_marker, definition_marker = identify_export(index).get_marker_names()
        legacy_marker = get_legacy_marker_name(index.model_digest, index.job, index.dense_layout)
        if marker_names & {weights_marker, definition_marker, legacy_marker}:
            withdrawn_ids.add(index.export_id)
            marker_names.add(definition_marker)
            if legacy_marker in marker_names and index.provenance:
                marker_names.add(get_job_marker_name(index.model_digest, index.provenance))
    if published:
        # After an interrupted rollback, or two of release 0.3.0, the published model has a marker.
        marker_names -= set(identify_export(published).get_marker_names())
        marker_names = remove_revoked_withdrawals(marker_names)
        withdrawn_ids.discard(published.export_id)
        indexes[published.export_id] = published

    def get_order(index: ExportIndex) -> tuple[int, bool]:
        return count_predecessors(index.export_id, copies), index.export_id in withdrawn_ids

    history = sorted(indexes.values(), key=get_order, reverse=True)
    return Publication(
        keep_count=max((index.job.export.keep_count for index in history), default=1),
        exports=tuple(describe_stored_export(i, copy_names.get(i.export_id)) for i in history),
        marker_names=tuple(sorted(marker_names)),
        results=tuple(map(describe_result, history)),
        revoked_marker_names=tuple(sorted(select_marker_files(file_names) - marker_names)),
    )
