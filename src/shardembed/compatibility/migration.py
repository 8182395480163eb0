"""Derives the run keys and trained files of commits and exports before release 0.5.0.

The key of such a run is its `training_hash`, which a run without a name still has.
"""

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.export_format.index import ExportIndex
from shardembed.export_format.provenance import (
    Ancestor,
    Provenance,
    TrainedFiles,
    compute_result_key,
)

UNKNOWN_FILES = TrainedFiles()


def migrate_ancestors(ancestors: tuple[Ancestor, ...]) -> tuple[Ancestor, ...]:
    def add_keys(position: int, ancestor: Ancestor) -> Ancestor:
        run_key, result_key = ancestor.training_hash, ancestor.model_digest
        if run_key and ancestor.exported_step is None:
            result_key = compute_result_key(run_key, ancestors[position + 1 : position + 2])
        return replace(ancestor, run_key=run_key, result_key=result_key)

    return tuple(each if each.result_key else add_keys(i, each) for i, each in enumerate(ancestors))


def migrate_provenance(job: Job, provenance: Provenance) -> Provenance:
    """`job` is the stored job of the commit or export."""
    if provenance.run_key:
        return provenance
    hashes = (provenance.footer_hashes, provenance.file_hashes)
    has_steps = job.training.max_steps != 0
    return replace(
        provenance,
        run_key=provenance.training_hash,
        work_key=provenance.training_hash,
        ancestors=migrate_ancestors(provenance.ancestors),
        own_files=TrainedFiles(tuple(job.get_column_names()), *hashes) if has_steps else None,
        inherited_files=(provenance.inherited_window or UNKNOWN_FILES,) if job.warm_start else (),
        has_all_inherited_files=job.warm_start is None,
        file_hashes=b"",
        footer_hashes=b"",
        inherited_window=None,
    )


def may_have_ended_at_deadline(index: ExportIndex) -> bool:
    """A commit of release 0.4.0 does not record whether the deadline has ended its run."""
    provenance = index.provenance
    if provenance is None or provenance.run_key not in (None, provenance.training_hash):
        return False
    return provenance.settings_hash is None and index.job.training.stop_at_deadline


def list_unfiled_trained_files(index: ExportIndex) -> tuple[TrainedFiles, ...]:
    """Return the trained files of an export without a lineage file."""
    if index.provenance:
        provenance = migrate_provenance(index.job, index.provenance)
        return (provenance.own_files,) if provenance.own_files else provenance.inherited_files
    is_import = index.model_digest == index.export_id
    is_untrained = is_import or not (index.progress.step or index.job.warm_start)
    return () if is_untrained else (UNKNOWN_FILES,)


def is_later_export(index: ExportIndex, stored: Provenance) -> bool:
    """Order a resumed run as its release did, since it has not recorded its output's export."""
    return index.provenance is not None and index.provenance.start_time > stored.start_time
