"""The rules for decoding IDs that a commit was trained with, but that no job file could state.

A stored job has the value "unrecorded" for a setting that its release lacked. A job that resumes it
takes over that value, so that each ID keeps its row. See journal/design/id-decoding.md.
"""

from typing import Literal

from msgspec.structs import replace

from shardembed.config.job import Job

UnrecordedSettings = tuple[
    Literal["cell_rules", "id_notations", "na_is_null", "sequence_nulls", "verbatim_ids"], ...
]


def list_unrecorded_settings(stored_job: Job) -> UnrecordedSettings:
    names: UnrecordedSettings = ()
    if stored_job.data.cell_rules == "unrecorded":
        names += ("cell_rules",)
    if stored_job.data.id_notations == "unrecorded":
        names += ("id_notations",)
    if stored_job.data.na_is_null == "unrecorded":
        names += ("na_is_null",)
    if stored_job.data.sequence_nulls == "unrecorded":
        names += ("sequence_nulls",)
    if all(table.verbatim_ids == "unrecorded" for table in stored_job.tables):
        names += ("verbatim_ids",)
    return names


def inherit_id_notations(job: Job, warm_start_job: Job) -> Job:
    """Take over `data.id_notations` if `job` loads a hashed table, whose rows depend on it."""
    stored_names = {table.name for table in warm_start_job.tables}
    if not any(table.has_keys and table.name in stored_names for table in job.tables):
        return job
    return replace(job, data=replace(job.data, id_notations=warm_start_job.data.id_notations))


def adopt_unrecorded_settings(job: Job, names: UnrecordedSettings) -> Job:
    # Before the first commit, an earlier generation may have had another warm start.
    id_notations: Literal["0.4.1", "unrecorded"] = (
        "unrecorded" if "id_notations" in names else "0.4.1"
    )
    job = replace(job, data=replace(job.data, id_notations=id_notations))
    if "cell_rules" in names:
        job = replace(job, data=replace(job.data, cell_rules="unrecorded"))
    if "na_is_null" in names:
        job = replace(job, data=replace(job.data, na_is_null="unrecorded"))
    if "sequence_nulls" in names:
        job = replace(job, data=replace(job.data, sequence_nulls="unrecorded"))
    if "verbatim_ids" in names:
        tables = tuple(replace(table, verbatim_ids="unrecorded") for table in job.tables)
        job = replace(job, tables=tables)
    return job
