"""Finds which inputs of a cross are lists, so that a null cell has one meaning in every batch.

A cross pairs each element with a null scalar, but has no pair with a null list. Text and requests
have one notation for both. See journal/design/cell-types.md.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Literal

import pyarrow as pa
import pyarrow.compute as pc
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
MAX_TEXT_FILE_COUNT = 8
MAX_NULL_FILE_COUNT = 256
MAX_SAMPLED_ROW_COUNT = 65536  # Of a columnar file. A text file gives its first block.

# "text" has no list, but may have in other rows. "null" has no value, so its type may be inferred.
SampleKind = Literal["null", "text", "scalar", "list"]
MAX_FILE_COUNTS = {"null": MAX_NULL_FILE_COUNT, "text": MAX_TEXT_FILE_COUNT, "scalar": 1, "list": 1}


def record_list_columns(job: Job, on_progress: Callable[[], None]) -> Job:
    """Set `data.list_columns` from the training files, if `job` has a cross."""
    transforms = job.data.transforms
    if not (cross_names := [each.name for each in transforms if each.cross]):
        return job
    pending_names = resolve_transforms(transforms, cross_names)[1]
    file_counts = Counter[tuple[str, SampleKind]]()
    for location in iterate_training_files(job, on_progress):
        with translate_read_errors(location.url):
            kinds = classify_columns(job, location, pending_names)
        file_counts.update(kinds.items())
        for name, kind in kinds.items():
            if file_counts[name, kind] == MAX_FILE_COUNTS[kind]:
                pending_names.remove(name)
        if not pending_names:
            break
    list_names = sorted(name for name, kind in file_counts if kind == "list")
    return replace(job, data=replace(job.data, list_columns=tuple(list_names)))


def iterate_training_files(job: Job, on_progress: Callable[[], None]) -> Iterator[FileLocation]:
    for source in list_sources(job.data.train):
        for file in find_source_files(job, source, on_progress):
            if file.size:
                on_progress()
                yield locate_file(job, source, file.name)


def classify_columns(job: Job, location: FileLocation, names: list[str]) -> dict[str, SampleKind]:
    """Classify those of `names` that the file has. Like the listing, ignore one without rows."""
    handle, separator = create_handle(location.url), job.data.list_separator
    kinds: dict[str, SampleKind] = {}
    batches: Iterable[pa.RecordBatch]
    if location.is_columnar:
        source = location.open_columnar(handle)
        if not (row_count := min(sum(source.get_extent_row_counts()), MAX_SAMPLED_ROW_COUNT)):
            return {}
        schema = location.table_file.schema.arrow_schema if location.table_file else None
        empty_batch = nested.create_empty_record_batch(schema or source.get_schema())
        for field in nested.append_struct_fields(empty_batch).schema:
            data_type = columns.unwrap_type(field.type)
            if field.name not in names or pa.types.is_null(data_type):
                continue
            if columns.is_any_list(data_type):
                kinds[field.name] = "list"
            elif schema and not (separator and columns.is_any_string(data_type)):
                kinds[field.name] = "scalar"  # A table declares its types.
            else:
                kinds[field.name] = "null"
        sampled_names = [name for name, kind in kinds.items() if kind == "null"]
        leaves = nested.select_leaves(sampled_names, source.get_column_paths())
        rows = source.read_rows(leaves, 0, row_count, False) if leaves else ()
        batches = (nested.append_struct_fields(each.batch) for each in rows)
    else:
        text = TextSource(handle, job.data)
        sampled_names = [name for name in text.read_column_names() if name in names]
        # Any column shows whether the file has rows.
        if not (batches := text.read_first_block(sampled_names or text.read_column_names()[:1])):
            return {}
        kinds = dict.fromkeys(sampled_names, "null")
    for batch in batches:
        for name, values in zip(batch.schema.names, batch.columns, strict=True):
            if kinds.get(name) in ("null", "text"):
                kind = classify_values(values, separator)
                kinds[name] = kinds[name] if kind == "null" else kind
        if {"null", "text"}.isdisjoint(kinds.values()):
            break
    partition_names = parse_hive_partitions(handle.path).keys() & names
    return {**dict.fromkeys(partition_names, "scalar"), **kinds}


def classify_values(values: pa.Array, separator: str | None) -> SampleKind:
    values = columns.replace_nans(columns.unwrap_values(values))
    if not columns.is_any_string(values.type):
        return "null" if values.null_count == len(values) else "scalar"
    if separator and has_list_text(values, separator):
        return "list"
    # Decoding reports a value that is not UTF-8.
    text = columns.trim_text(values.cast(pa.large_binary()).view(pa.large_string()))
    if not pc.is_in(text.drop_null(), columns.NULL_MARKERS).false_count:
        return "null"
    return "text" if separator else "scalar"
