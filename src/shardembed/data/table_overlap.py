"""Finds the rows that two selections from one table have in common, also after a compaction."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING

import msgspec
import xxhash
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import InputSource, TableSelection, TableSource
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.listing import Listing, get_patterns
from shardembed.data.sources import FileLocation
from shardembed.data.warehouse.tables import get_table_files
from shardembed.errors import InvalidJobError

if TYPE_CHECKING:  # It needs one of the extras.
    from shardembed.data.warehouse.snapshot import TableFile


def hash_partition(file: "TableFile") -> bytes:
    return xxhash.xxh3_64_digest(msgspec.json.encode(list(map(str, file.partition.values()))))


def may_include(selection: TableSelection, file: "TableFile") -> bool:
    """The rows of a partition can be anywhere in those of another partition spec."""
    has_same_spec = selection.partition_specs == (tuple(file.partition),)
    return not has_same_spec or hash_partition(file) in selection.partition_hashes


def describe_selection(source: TableSource, file_names: list[str]) -> TableSelection:
    files = list(map(get_table_files(source).__getitem__, file_names))
    return TableSelection(
        str(source.table_id),
        source.filter,
        b"".join(sorted(set(map(hash_partition, files)))),
        tuple(sorted({tuple(file.partition) for file in files})),
    )


def list_selections(job: Job, listing: Listing) -> tuple[TableSelection, ...]:
    names = defaultdict[int, list[str]](list)
    for file in listing.files:
        if file.extent_runs:
            names[file.pattern_index].append(file.name)
    return tuple(
        describe_selection(source, names[index])
        for index, source in enumerate(get_patterns(job, listing.source_key))
        if isinstance(source, TableSource) and names[index]
    )


def list_candidate_files(source: TableSource, other: TableSelection) -> Iterator["TableFile"]:
    if not any(may_include(other, file) for file in get_table_files(source).values()):
        return iter(())
    filters = [f"({text})" for text in (source.filter, other.filter) if text]
    try:
        files = get_table_files(replace(source, filter=" AND ".join(filters) or None))
    except InvalidJobError:  # A column of the other filter was renamed or dropped.
        files = get_table_files(source)
    return (file for file in files.values() if may_include(other, file))


def find_common_file(
    sources: Iterable[InputSource],
    selections: Iterable[TableSelection],
    on_progress: Callable[[], None] = lambda: None,
) -> str | None:
    """Return the URL of a file with a row of both one of `sources` and one of `selections`."""
    for source, selection in itertools.product(sources, selections):
        if isinstance(source, TableSource) and source.table_id == selection.table_id:
            for file in list_candidate_files(source, selection):
                with translate_read_errors(file.url):
                    handle = create_handle(file.url, on_progress)
                    location = FileLocation(file.url, "parquet", file)
                    if location.open_columnar(handle).get_extent_row_counts():
                        return file.url
    return None
