"""Finds which inputs of a cross are lists, so that a null cell has one meaning in every batch.

A cross pairs each element with a null scalar, but has no pair with a null list. Text and requests
have one notation for both. See journal/design/cell-types.md.
"""

from collections.abc import Callable, Iterator

import pyarrow as pa
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import list_sources
from shardembed.config.transforms import resolve_transforms
from shardembed.data.decoding import columns, nested
from shardembed.data.decoding.list_text import has_list_text
from shardembed.data.decoding.partitions import parse_hive_partitions
from shardembed.data.formats.text import TextSource
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.sources import FileLocation, find_source_files, locate_file

# Only its values show that a column of text has lists. A scalar column would be read to its end.
MAX_SAMPLED_FILE_COUNT = 8
MAX_SAMPLED_ROW_COUNT = 65536  # Of a columnar file. A text file gives its first block.


def record_list_columns(job: Job, on_progress: Callable[[], None]) -> Job:
    """Set `data.list_columns` from the training files, if `job` has a cross."""
    transforms = job.data.transforms
    if not (cross_names := [each.name for each in transforms if each.cross]):
        return job
    sampled_counts = dict.fromkeys(resolve_transforms(transforms, cross_names)[1], 0)
    list_names = []
    for location in iterate_training_files(job, on_progress):
        with translate_read_errors(location.url):
            is_list_by_name = classify_columns(job, location, list(sampled_counts))
        for name, is_list in is_list_by_name.items():
            sampled_counts[name] += 1
            if is_list is not None or sampled_counts[name] == MAX_SAMPLED_FILE_COUNT:
                del sampled_counts[name]
                list_names += [name] if is_list else []
        if not sampled_counts:
            break
    return replace(job, data=replace(job.data, list_columns=tuple(sorted(list_names))))


def iterate_training_files(job: Job, on_progress: Callable[[], None]) -> Iterator[FileLocation]:
    for source in list_sources(job.data.train):
        for file in find_source_files(job, source, on_progress):
            if file.size:
                on_progress()
                yield locate_file(job, source, file.name)


def classify_columns(job: Job, location: FileLocation, names: list[str]) -> dict[str, bool | None]:
    """Return whether each of `names` that the file has is a list. None is text that may be one."""
    handle, separator = create_handle(location.url), job.data.list_separator
    results: dict[str, bool | None] = dict.fromkeys(
        parse_hive_partitions(handle.path).keys() & names, False
    )
    if not location.is_columnar:
        if separator is None:
            return dict.fromkeys(names, False)
        batches = TextSource(handle, job.data).read_first_block(names)
    else:
        source = location.open_columnar(handle)
        schema = location.table_file.schema.arrow_schema if location.table_file else None
        empty_batch = nested.create_empty_record_batch(schema or source.get_schema())
        text_names = []
        for field in nested.append_struct_fields(empty_batch).schema:
            data_type = columns.unwrap_type(field.type)
            if field.name in names and not pa.types.is_null(data_type):
                results[field.name] = columns.is_any_list(data_type)
                text_names += [field.name] if separator and columns.is_any_string(data_type) else []
        results |= dict.fromkeys(text_names)
        leaves = nested.select_leaves(text_names, source.get_column_paths())
        row_count = min(sum(source.get_extent_row_counts()), MAX_SAMPLED_ROW_COUNT)
        rows = source.read_rows(leaves, 0, row_count, False) if leaves and row_count else ()
        batches = [nested.append_struct_fields(each.batch) for each in rows]
    for batch in batches:
        for name, values in zip(batch.schema.names, batch.columns, strict=True):
            if name in names and columns.is_any_string(columns.unwrap_type(values.type)):
                results[name] = results.get(name) or has_list_text(values, str(separator)) or None
    return results
