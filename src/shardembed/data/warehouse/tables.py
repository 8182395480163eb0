"""Pins a table to a snapshot, and lists the files of that.

See journal/design/warehouse-tables.md.
"""

import functools
import importlib
import posixpath
import threading
from collections.abc import Callable, Iterator
from types import ModuleType
from typing import TYPE_CHECKING

import pyarrow as pa
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.snapshot_pins import (
    SnapshotPins,
    list_pin_keys,
    list_table_sources,
    map_table_sources,
)
from shardembed.config.table_source import TableSource
from shardembed.data.decoding.columns import get_element_type
from shardembed.data.decoding.nested import append_struct_fields, create_empty_record_batch
from shardembed.data.input_files.directories import DirectoryEntry
from shardembed.data.input_files.files import translate_read_errors
from shardembed.data.input_files.input_storage import create_directory_reader
from shardembed.data.input_files.patterns import FoundFile, get_sort_key
from shardembed.errors import InvalidInputError, InvalidJobError
from shardembed.filesystems.filesystem import resolve_filesystem

if TYPE_CHECKING:  # It needs one of the extras.
    from shardembed.data.warehouse.snapshot import TableFile

CACHED_SNAPSHOT_COUNT = 16

snapshot_lock = threading.Lock()


def import_format(source: TableSource) -> ModuleType:
    try:
        return importlib.import_module(f"shardembed.data.warehouse.{source.format}")
    except ImportError as error:
        raise InvalidJobError(
            f"The {source} needs an extra: pip install 'shardembed[{source.format}]' ({error})."
        ) from None


def pin_source(source: TableSource) -> TableSource:
    """Set the table's ID, and its current snapshot unless `source` names one."""
    pinned: TableSource = import_format(source).pin_source(source)
    if source.table_id not in (None, pinned.table_id):
        raise InvalidInputError(
            f"The {source} has the ID {pinned.table_id}; expected {source.table_id}. It was "
            "dropped and created again, or is another table."
        )
    return pinned


def pin_snapshots(job: Job, pins: SnapshotPins | None = None) -> Job:
    """A table without a snapshot in `job` gets that of `pins`, or else its current one."""
    pin_once = functools.cache(pin_source)  # Both splits of one table get the same snapshot.

    def pin_table(_: str, source: TableSource) -> TableSource:
        return replace(pin_once(replace(source, filter=None)), filter=source.filter)

    def apply_stored_pin(_: str, pinned: TableSource) -> TableSource:
        (_, source), (key, table_key) = next(entries)
        pin = pins.get(key, pins.get(table_key)) if pins else None
        return pinned.apply_pin(pin) if pin and not source.is_pinned else pinned

    current_job = map_table_sources(job, pin_table)  # The keys need the tables' IDs.
    entries = zip(list_table_sources(job), list_pin_keys(current_job), strict=True)
    return map_table_sources(current_job, apply_stored_pin)


def get_file_order(file: "TableFile") -> tuple:
    """Null partitions come last. The values of different partition specs are not comparable."""
    values = [
        (value is None, 0 if value is None or value != value else value)
        for value in file.partition.values()
    ]
    return file.spec_id, values, file.commit_order, get_sort_key(file.url)


@functools.lru_cache(CACHED_SNAPSHOT_COUNT)
def read_table_files(source: TableSource) -> dict[str, "TableFile"]:
    assert source.is_pinned and source.table_id, "`pin_snapshots` precedes the listing"
    snapshot = import_format(source).load_snapshot(pin_source(source))
    files = sorted(snapshot.files, key=get_file_order)
    return {file.url.removeprefix(f"{snapshot.root}/"): file for file in files}


def get_table_files(source: TableSource) -> dict[str, "TableFile"]:
    """Return the files in the order of their samples, by their name relative to the table."""
    with snapshot_lock:
        return read_table_files(source)


def list_decimal_columns(job: Job) -> set[str]:
    """Return the decimal columns and fields of Delta tables. Iceberg cannot change a scale."""
    names = set()
    for _, source in list_table_sources(job):
        if source.format == "delta" and (files := get_table_files(source)):
            schema = next(iter(files.values())).schema.arrow_schema
            fields = append_struct_fields(create_empty_record_batch(schema)).schema
            names |= {x.name for x in fields if pa.types.is_decimal(get_element_type(x.type))}
    return names


def find_table_files(source: TableSource, on_progress: Callable[[], None]) -> Iterator[FoundFile]:
    @functools.cache
    def list_directory(url: str) -> dict[str, DirectoryEntry]:
        on_progress()
        with translate_read_errors(url):
            filesystem, path = resolve_filesystem(url)
            entries = create_directory_reader(filesystem).list_children(path)
        return {entry.name: entry for entry in entries if entry.kind == "file"}

    for name, file in get_table_files(source).items():
        directory, file_name = posixpath.split(file.url)
        if (entry := list_directory(directory).get(file_name)) is None or not entry.size:
            raise InvalidInputError(
                f"{file.url} is missing or empty, but belongs to this run's snapshot of the "
                f"{source}. If a vacuum or an expiry has deleted it, start a new run, and retain "
                "the table's snapshots for longer than a run takes."
            )
        yield FoundFile(name, entry.size, entry.change_time, entry.real_path)
