"""The rules for decoding IDs that a commit was trained with, but that no job file could state.

A stored job has the value "unrecorded" for a setting that its release lacked. A job that resumes it
takes over that value, so that each ID keeps its row. See journal/id-decoding.md.
"""

from typing import Literal

from msgspec.structs import replace

from shardembed.config.job import Job

UnrecordedSettings = tuple[Literal["id_notations", "na_is_null", "verbatim_ids"], ...]


def list_unrecorded_settings(stored_job: Job) -> UnrecordedSettings:
    names: UnrecordedSettings = ()
    if stored_job.data.id_notations == "unrecorded":
        names += ("id_notations",)
    if stored_job.data.na_is_null == "unrecorded":
        names += ("na_is_null",)
    if all(table.verbatim_ids == "unrecorded" for table in stored_job.tables):
        names += ("verbatim_ids",)
    return names


def adopt_unrecorded_settings(job: Job, names: UnrecordedSettings) -> Job:
    if "id_notations" in names:
        job = replace(job, data=replace(job.data, id_notations="unrecorded"))
    if "na_is_null" in names:
        job = replace(job, data=replace(job.data, na_is_null="unrecorded"))
    if "verbatim_ids" in names:
        tables = tuple(replace(table, verbatim_ids="unrecorded") for table in job.tables)
        job = replace(job, tables=tables)
    return job
