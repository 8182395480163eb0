"""The state of an output: its published, kept and withdrawn exports.

`model.json` records all of it under `publication`, so one replacement of that file switches it.

See journal/design/publication.md.
"""

import re
from collections import defaultdict
from collections.abc import Collection
from typing import Literal, NamedTuple

from msgspec.structs import replace

from shardembed.export.publishing.ancestry import (
    get_finished_provenance,
    get_result_key,
    get_result_marker_name,
    list_lineage,
    list_run_marker_names,
)
from shardembed.export_format.directory import ExportDirectory
from shardembed.export_format.file_names import get_export_id
from shardembed.export_format.index import (
    INDEX_FILE_NAME,
    EmptyIndex,
    ExportIndex,
    InvalidExportError,
    Publication,
    PublishedResult,
    StoredExport,
)
from shardembed.export_format.model_identity import (
    ModelIdentity,
    identify_export,
)
from shardembed.export_format.provenance import Ancestor
from shardembed.outages import is_transient_error

PREVIOUS_SUFFIX = "index.previous"
WITHDRAWN_SUFFIX = "index.withdrawn"
MARKER_PATTERN = re.compile(r"[\w.-]+\.rolled-back")
DAMAGED_INDEX_ADVICE = (
    "Restore that file from a backup, which gives up the exports since that backup. Or delete it, "
    "which gives up its export and keeps the others"
)

ExportState = Literal["published", "kept", "withdrawn"]


class OutputState(NamedTuple):
    # Both are None if `model.json` does not exist. An `EmptyIndex` has only `content`.
    content: bytes | None
    published: ExportIndex | None
    publication: Publication
    # A `model.json` that was restored from a backup names an export that was rolled back since.
    is_published_withdrawn: bool = False

    def list_accepted_lineage(self) -> tuple[Ancestor, ...]:
        """Return the published model and its ancestors, unless it is withdrawn."""
        return () if self.is_published_withdrawn else list_lineage(self.published)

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
    return StoredExport(index.export_id, *model, index_name, list_run_marker_names(index))


def describe_result(index: ExportIndex) -> PublishedResult:
    provenance = get_finished_provenance(index)
    result = PublishedResult(index.model_digest, get_result_key(index))
    if provenance is None:
        return result
    return replace(result, run_key=provenance.run_key, run_name=provenance.run_name)


def find_exports_with_files(file_names: Collection[str]) -> set[str | None]:
    return {get_export_id(name) for name in file_names if name.endswith(".safetensors")}


def read_output_state(directory: ExportDirectory) -> OutputState:
    """Raise InvalidExportError if an index exists but cannot be read or is invalid."""
    content, index = directory.find_any_index(INDEX_FILE_NAME) or (None, None)
    try:
        file_names = directory.list_files()
    except OSError as error:
        raise InvalidExportError(f"cannot read {directory.url}: {error}") from error
    if isinstance(index, EmptyIndex):
        return OutputState(content, None, add_marker_files(index.publication, file_names))
    if index and index.publication:
        publication = add_marker_files(index.publication, file_names)
        later_names = set(publication.marker_names).difference(index.publication.marker_names)
        is_withdrawn = get_result_marker_name(get_result_key(index)) in later_names
        state = OutputState(content, index, publication, is_withdrawn)
        is_keyed = any(export.run_marker_names for export in index.publication.exports)
    else:
        state = OutputState(content, index, rebuild_publication(directory, index, file_names))
        is_keyed = index is None or index.lineage_file is not None
    if is_keyed and state.publication.has_run_names:
        return state
    return state._replace(publication=add_run_keys(directory, state, is_keyed))


def find_stored_index(
    directory: ExportDirectory, state: OutputState, export: StoredExport
) -> tuple[bytes, ExportIndex] | None:
    """Return None if the export has been evicted since `state` was read."""
    if state.content and state.published and state.published.export_id == export.export_id:
        return state.content, state.published
    found = directory.find_index(str(export.index_name))
    return found if found and found[1].export_id == export.export_id else None


def add_run_keys(directory: ExportDirectory, state: OutputState, is_keyed: bool) -> Publication:
    """Convert the record of an earlier release, from the exports that it still stores.

    That of 0.5.0 `is_keyed`, but lacks the run names. Before, it had only digests.
    """
    exports, log, publication = [], [], state.publication
    marker_names = set(publication.marker_names)
    for export, export_state in state.list_exports():
        try:
            if found := find_stored_index(directory, state, export):
                export = replace(export, run_marker_names=list_run_marker_names(found[1]))
                log.append(describe_result(found[1]))
        except InvalidExportError as error:  # A corrupt copy must not prevent a rollback.
            if is_transient_error(error):
                raise
        exports.append(export)
        if export_state == "withdrawn":
            marker_names.update(
                export.run_marker_names, get_identity(export).get_marker_names()[1:]
            )
    run_names = {each.result_key: each.run_name for each in list_lineage(state.published)}
    run_names |= {each.result_key: each.run_name for each in log if each.result_key}
    log += (
        replace(each, run_name=run_names.get(str(each.result_key)) if each.run_key else None)
        for each in publication.publication_log
    )
    return replace(
        publication,
        exports=tuple(exports),
        marker_names=tuple(sorted(marker_names)),
        publication_log=tuple(dict.fromkeys(log)),
        has_unkeyed_markers=publication.has_unkeyed_markers if is_keyed else bool(marker_names),
        has_run_names=True,
    )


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
        own_names = identify_export(index).get_marker_names()
        if not marker_names.isdisjoint(own_names):
            withdrawn_ids.add(index.export_id)
            marker_names.update(own_names[1:], list_run_marker_names(index))
    if published:
        # After an interrupted rollback, or two of release 0.3.0, the published model has a marker.
        marker_names -= set(identify_export(published).get_marker_names())
        marker_names -= set(list_run_marker_names(published))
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
        publication_log=tuple(map(describe_result, history)),
        revoked_marker_names=tuple(sorted(select_marker_files(file_names) - marker_names)),
        has_run_names=True,
    )
