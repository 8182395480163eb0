"""The lineage of an export, and the markers with which a rollback withdraws its run."""

from msgspec.structs import replace

from shardembed.compatibility.migration import may_have_ended_at_deadline, migrate_provenance
from shardembed.export_format.index import ExportIndex
from shardembed.export_format.model_identity import get_marker_name, hash_definition
from shardembed.export_format.provenance import Ancestor, Provenance


def get_provenance(index: ExportIndex) -> Provenance | None:
    return migrate_provenance(index.job, index.provenance) if index.provenance else None


def get_finished_provenance(index: ExportIndex) -> Provenance | None:
    """Return None for the export of an intermediate commit, whose run has yet to end."""
    provenance = get_provenance(index)
    if provenance and index.is_exported_commit and not provenance.end_reason:
        return provenance if may_have_ended_at_deadline(index) else None
    return provenance


def get_result_key(index: ExportIndex) -> str:
    provenance = get_finished_provenance(index)
    return provenance.list_result_keys()[0] if provenance else index.export_id


def list_lineage(index: ExportIndex | None) -> tuple[Ancestor, ...]:
    """Return the model of `index`, followed by its ancestors."""
    if index is None:
        return ()
    own = Ancestor(
        index.model_digest,
        None,
        hash_definition(index.job, index.dense_layout),
        export_id=index.export_id,
        result_key=get_result_key(index),
    )
    if (provenance := get_provenance(index)) is None:
        return (own,)
    is_partial = index.is_exported_commit and not provenance.end_reason
    own = replace(
        own,
        training_hash=provenance.training_hash,
        exported_step=index.progress.step if is_partial else None,
        run_key=provenance.run_key,
        run_name=provenance.run_name,
        stop_reason=index.summary.get("stop_reason"),
    )
    return own, *provenance.ancestors


def get_result_marker_name(result_key: str) -> str:
    return get_marker_name(f"result/{result_key}")


def get_work_marker_name(work_key: str | None) -> str:
    return get_marker_name(f"work/{work_key}")


def get_name_marker_name(run_name: str) -> str:
    return get_marker_name(f"name/{run_name}")


def get_commit_marker_name(run_name_or_key: str, model_digest: str) -> str:
    return get_marker_name(f"commit/{run_name_or_key}/{model_digest}")


def list_run_marker_names(index: ExportIndex) -> tuple[str, ...]:
    """Return the markers that withhold the descendants of an export, and refuse its retries."""
    names = [get_result_marker_name(get_result_key(index))]
    if provenance := get_finished_provenance(index):
        names.append(get_work_marker_name(provenance.work_key))
        if provenance.run_name:
            names.append(get_name_marker_name(provenance.run_name))
    elif (provenance := index.provenance) and (key := provenance.run_name or provenance.run_key):
        names.append(get_commit_marker_name(key, index.model_digest))  # Later steps may follow.
    return tuple(names)
