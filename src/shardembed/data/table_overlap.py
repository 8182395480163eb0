"""Finds the rows that two selections from one table have in common, also after a compaction."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING

import msgspec
import xxhash
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import (
    InputSource,
    SnapshotPin,
    TableSelection,
    TableSource,
    list_sources,
)
from shardembed.data.listing import Listing, get_patterns
from shardembed.data.sources import FileLocation
from shardembed.data.warehouse.tables import get_table_files, import_format
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.outages import is_transient_error

if TYPE_CHECKING:  # It needs one of the extras.
    from shardembed.data.warehouse.snapshot import TableFile


def hash_partition(file: "TableFile") -> bytes:
    return xxhash.xxh3_64_digest(msgspec.json.encode(list(map(str, file.partition.values()))))


def may_include(selection: TableSelection, file: "TableFile") -> bool:
    """The rows of a partition can be anywhere in those of another partition spec."""
    has_same_spec = selection.partition_specs == (tuple(file.partition),)
    if selection.spec_ids is None:  # A dropped field of Iceberg's version 1 keeps its name.
        has_same_spec &= None not in file.partition.values()
    else:
        has_same_spec &= selection.spec_ids == (file.spec_id,)
    return not has_same_spec or hash_partition(file) in selection.partition_hashes


def describe_selection(source: TableSource, file_names: list[str]) -> TableSelection:
    from shardembed.data.warehouse.column_ids import find_column_ids

    files = list(map(get_table_files(source).__getitem__, file_names))
    return TableSelection(
        str(source.table_id),
        source.filter,
        b"".join(sorted(set(map(hash_partition, files)))),
        tuple(sorted({tuple(file.partition) for file in files})),
        tuple(sorted({file.spec_id for file in files})),
        source.get_pin(),
        find_column_ids(replace(source, filter=None), source.filter),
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


def add_missing_pins(selections: Iterable[TableSelection], job: Job) -> tuple[TableSelection, ...]:
    """Release 0.5.0 recorded no snapshots. `job` descends from them, so its own are no older."""
    pins = defaultdict[str | None, set[SnapshotPin]](set)
    for source in list_sources(job.data.train):
        if isinstance(source, TableSource) and source.is_pinned:
            pins[source.table_id].add(source.get_pin())
    unique_pins = {table_id: each.pop() for table_id, each in pins.items() if len(each) == 1}
    return tuple(replace(x, pin=x.pin or unique_pins.get(x.table_id)) for x in selections)


def find_selected_file(
    source: TableSource, other: TableSelection, pin: SnapshotPin, on_progress: Callable[[], None]
) -> str | None:
    """Return the URL of a file of the snapshot `pin` with a row that both select."""
    from shardembed.data.warehouse.column_ids import find_column_ids, translate_filter

    current, snapshot = (replace(source.apply_pin(x), filter=None) for x in (source.get_pin(), pin))
    other_ids = other.column_ids
    if other_ids is None:
        other_ids = find_column_ids(current, other.filter)
    own_terms = translate_filter(snapshot, source.filter, find_column_ids(current, source.filter))
    terms = own_terms + translate_filter(snapshot, other.filter, other_ids)
    try:
        files = get_table_files(replace(snapshot, filter=" AND ".join(terms) or None))
    except InvalidJobError:  # The type of a column has changed.
        files = get_table_files(source if snapshot == current else snapshot)
    for file in files.values():
        location = FileLocation(file.url, "parquet", file)
        if may_include(other, file) and not location.selects_no_rows(on_progress):
            return file.url
    return None


def are_rows_newer(
    source: TableSource, other: TableSelection, on_progress: Callable[[], None]
) -> bool:
    """Return whether the rows that both select were added after the snapshot of `other`.

    If that has expired, the oldest later snapshot that can be read shows it too.
    """
    if other.pin in (None, source.get_pin()):
        return False
    assert other.pin
    pins = [other.pin, *import_format(source).list_later_pins(source, other.pin)]
    start, stop, index = 0, len(pins), 0
    while start < stop:
        try:
            if find_selected_file(source, other, pins[index], on_progress) is None:
                return True
            stop = index
        except InvalidInputError as error:
            if is_transient_error(error):
                raise
            start = index + 1
        index = (start + stop) // 2
    return False


def find_common_file(
    sources: Iterable[InputSource],
    selections: Iterable[TableSelection],
    on_progress: Callable[[], None] = lambda: None,
) -> str | None:
    """Return the URL of a file with a row of both one of `sources` and one of `selections`."""
    for source, other in itertools.product(sources, selections):
        if (
            isinstance(source, TableSource)
            and source.table_id == other.table_id
            and any(may_include(other, file) for file in get_table_files(source).values())
            and (url := find_selected_file(source, other, source.get_pin(), on_progress))
            and not are_rows_newer(source, other, on_progress)
        ):
            return url
    return None
