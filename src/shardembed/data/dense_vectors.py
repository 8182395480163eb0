"""Expansion of dense features that are list columns to one dense feature per element."""

import contextlib
import os
from collections.abc import Callable, Sequence

import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from shardembed.config.job import DataConfig, Job
from shardembed.config.loader import MAX_EXPANDED_NAME_COUNT, load_job
from shardembed.config.table_source import list_sources
from shardembed.data.decoding import columns
from shardembed.data.decoding.nested import (
    append_struct_fields,
    create_empty_record_batch,
    select_leaves,
)
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.list_columns import record_list_columns
from shardembed.data.sources import FileLocation, find_source_files, locate_file
from shardembed.data.warehouse.tables import pin_snapshots
from shardembed.errors import InvalidInputError


def load_expanded_job(path: str | os.PathLike[str], overrides: Sequence[str] = ()) -> Job:
    return expand_dense_vectors(pin_snapshots(load_job(path, overrides)))


def expand_dense_vectors(job: Job, on_progress: Callable[[], None] = lambda: None) -> Job:
    """Replace a dense feature `x` by `x[0]`, `x[1]`, ... if the training data has lists in `x`.

    The result also has `data.list_columns`, the other setting that follows from that data.
    """
    with contextlib.suppress(InvalidInputError):  # The listing diagnoses such files.
        job = record_list_columns(job, on_progress)
    try:
        widths = find_vector_widths(job, on_progress) if job.data.dense_features else {}
    except InvalidInputError:  # The listing diagnoses missing and unreadable files.
        return job
    names = []
    for name in job.data.dense_features:
        if (width := widths.get(name, 0)) > MAX_EXPANDED_NAME_COUNT:
            raise InvalidInputError(
                f"The dense feature {name!r} has {width} elements, more than the limit of "
                f"{MAX_EXPANDED_NAME_COUNT}."
            )
        names += [f"{name}[{index}]" for index in range(width)] or [name]
    return replace(job, data=replace(job.data, dense_features=tuple(names)))


def find_vector_widths(job: Job, on_progress: Callable[[], None]) -> dict[str, int]:
    """Return the length of the first non-empty list of each vector in the training files."""
    widths: dict[str, int] = {}
    for source in list_sources(job.data.train):
        for file in find_source_files(job, source, on_progress):
            location = locate_file(job, source, file.name)
            if file.size and (
                not location.is_columnar or read_vector_widths(location, job.data, widths)
            ):
                return widths
    return widths


def read_vector_widths(location: FileLocation, data: DataConfig, widths: dict[str, int]) -> bool:
    """Add the widths that a columnar file determines to `widths`. Return whether all are known."""
    with translate_read_errors(location.url):
        source = location.open_columnar(create_handle(location.url))
        schema = append_struct_fields(create_empty_record_batch(source.get_schema())).schema
        row_count = sum(source.get_extent_row_counts())
        list_names = {
            field.name for field in schema if columns.is_any_list(columns.unwrap_type(field.type))
        }
        dense_names = set(data.dense_features) - {each.name for each in data.transforms}
        unknown_names = list_names.intersection(dense_names).difference(widths)
        for name in unknown_names if row_count else ():
            leaves = select_leaves([name], source.get_column_paths())
            for rows in source.read_rows(leaves, 0, row_count, False):
                lists = columns.unwrap_values(append_struct_fields(rows.batch)[name])
                lengths = pc.list_value_length(lists)
                if len(lengths := lengths.filter(pc.greater(lengths, 0))):
                    widths[name] = lengths[0].as_py()
                    break
        # A column whose values are all None has the null type, and can be a vector in other files.
        # So can one that was added to a table after this file, or that has a default.
        null_names = {each.name for each in schema if each.type == pa.null()}
        missing_names = set(source.select_missing_names(dense_names))
        if location.table_file:
            null_names |= missing_names - location.table_file.constants.keys()
        null_names |= missing_names & data.column_defaults.keys()
        unknown_names |= null_names & dense_names
        return row_count > 0 and unknown_names.issubset(widths)
