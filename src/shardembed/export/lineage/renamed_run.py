"""A new `training.run_name` declares a new run, but a commit keeps its table snapshots."""

import numpy as np

from shardembed.config.job import Job
from shardembed.config.snapshot_pins import list_table_sources
from shardembed.config.table_source import TableSource
from shardembed.data.warehouse.tables import get_table_files, pin_snapshots
from shardembed.errors import InvalidJobError
from shardembed.export_format.provenance import Provenance


def has_same_rows(first: TableSource, second: TableSource) -> bool:
    """Return whether two snapshots of one selection have the same files and row-level deletes."""
    if first == second:
        return True
    first_files, second_files = get_table_files(first), get_table_files(second)
    if first_files.keys() != second_files.keys():
        return False
    for name, file in first_files.items():
        readers = (file.read_deleted_rows, second_files[name].read_deleted_rows)
        first_rows, second_rows = (np.unique(read() if read else []) for read in readers)
        if not np.array_equal(first_rows, second_rows):
            return False
    return True


def check_renamed_run(job: Job, unpinned_job: Job, stored: Provenance) -> None:
    """Refuse to continue a commit under a new name, unless a new run would read the same rows.

    `job` has the snapshots of the commit. A run without a name may get one until it has ended.
    """
    if job.training.run_name == stored.run_name or not (stored.run_name or stored.end_reason):
        return
    current_sources = list_table_sources(pin_snapshots(unpinned_job))
    for (key, source), (_, current) in zip(list_table_sources(job), current_sources, strict=True):
        if not has_same_rows(source, current):
            name = "version" if source.format == "delta" else "snapshot_id"
            raise InvalidJobError(
                f"training.run_name differs from that of the job's commit, and the {source} has "
                "changed since that commit's snapshot. To train on the current rows, use new state "
                "directories, and a new --job-id if the job has one. To continue the commit "
                f"without them, restore the name, or set data.{key}.{name} = "
                f"{getattr(source, name)}."
            )
