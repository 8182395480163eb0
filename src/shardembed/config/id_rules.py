"""The rules for decoding IDs that a commit was trained with, but that no job file could state.

A stored job has the value "unrecorded" for a setting that its release lacked. A job that resumes it
takes over that value, so that each ID keeps its row. See journal/design/id-decoding.md.
"""

from collections.abc import Callable, Collection
from typing import Literal

from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.transform_uses import find_transform_uses, has_id_input
from shardembed.config.transforms import resolve_transforms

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


def inherit_id_rules(
    job: Job, warm_start_job: Job, list_decimal_columns: Callable[[Job], Collection[str]]
) -> Job:
    """Take over each unrecorded rule that determines the rows of a table that `job` loads.

    `data.id_notations` does for a hashed table. `data.cell_rules` does for a transform that reads
    IDs, and for a hashed column of `list_decimal_columns`, whose scale may have been widened.
    """
    stored_names = {table.name for table in warm_start_job.tables}
    features = [x for x in job.features if job.tables[x.table_index].name in stored_names]
    hashed_names = {x.name for x in features if job.tables[x.table_index].has_keys}
    transforms = resolve_transforms(job.data.transforms, [x.name for x in features])[0]
    uses = find_transform_uses(job)
    names: UnrecordedSettings = ()
    if hashed_names and warm_start_job.data.id_notations == "unrecorded":
        names += ("id_notations",)
    if not warm_start_job.data.has_current_cell_rules and (
        any(has_id_input(each, uses[each.name]) for each in transforms)
        or not hashed_names.isdisjoint(list_decimal_columns(job))
    ):
        names += ("cell_rules",)
    return adopt_unrecorded_settings(job, names)


def adopt_unrecorded_settings(job: Job, names: UnrecordedSettings) -> Job:
    # Before the first commit, an earlier generation may have had another warm start.
    data = replace(
        job.data,
        cell_rules="unrecorded" if "cell_rules" in names else "0.5.1",
        id_notations="unrecorded" if "id_notations" in names else "0.4.1",
    )
    job = replace(job, data=data)
    if "na_is_null" in names:
        job = replace(job, data=replace(job.data, na_is_null="unrecorded"))
    if "sequence_nulls" in names:
        job = replace(job, data=replace(job.data, sequence_nulls="unrecorded"))
    if "verbatim_ids" in names:
        tables = tuple(replace(table, verbatim_ids="unrecorded") for table in job.tables)
        job = replace(job, tables=tables)
    return job
