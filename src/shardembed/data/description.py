"""Opens input files to count their rows, check their columns and compute their checksums."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import msgspec
import pyarrow as pa
import xxhash
from msgspec.structs import replace

from shardembed.config.job import Job
from shardembed.config.table_source import InputSource, TableSource
from shardembed.data.decoding.decode import check_schema
from shardembed.data.decoding.partitions import format_constants, parse_hive_partitions
from shardembed.data.formats.columnar import ColumnarSource, LeafSelector
from shardembed.data.formats.text import TextSource
from shardembed.data.input_files.files import (
    SIGNATURE_BYTES,
    InputFile,
    check_signature,
    translate_read_errors,
)
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.input_files.input_storage import create_handle
from shardembed.data.sources import locate_file
from shardembed.errors import InvalidInputError
from shardembed.system.threads import map_bounded

LISTING_THREAD_COUNT = 8
MAX_GROUP_FILE_COUNT = 256
MAX_GROUP_BYTES = 1 << 28


class FileEntry(NamedTuple):
    """A file that has been found but not opened."""

    source: InputSource
    pattern_index: int
    name: str
    size: int
    change_time: int
    real_path: str = ""


def get_file_version(file: FileEntry | InputFile) -> tuple[int, str, int, int]:
    """An earlier description of a file is valid while this value is the same."""
    return file.pattern_index, file.name, file.size, file.change_time


def get_entry_key(entry: FileEntry) -> tuple:
    """Return a value that is equal only for one version of one file, with one partition.

    Files in two directories can have the same name, size and change time.
    """
    source = entry.source
    if isinstance(source, TableSource):
        return *get_file_version(entry), entry.real_path, replace(source, url=None)
    return *get_file_version(entry), entry.real_path, parse_hive_partitions(f"{source}/")


def group_entries(entries: Sequence[FileEntry]) -> Iterator[Sequence[FileEntry]]:
    """Divide `entries` into consecutive groups, each of which takes a bounded time to describe."""
    start = byte_count = 0
    for stop, entry in enumerate(entries, 1):
        byte_count += entry.size
        is_full = byte_count >= MAX_GROUP_BYTES or stop - start == MAX_GROUP_FILE_COUNT
        if is_full or stop == len(entries):
            yield entries[start:stop]
            start, byte_count = stop, 0


class FileDescriber:
    def __init__(
        self,
        job: Job,
        has_labels: bool = True,
        hashes_content: bool = False,
        on_progress: Callable[[], None] = lambda: None,
        thread_count: int = LISTING_THREAD_COUNT,
    ) -> None:
        self._thread_count = thread_count
        self._job = job
        self._has_labels = has_labels
        self._hashes_content = hashes_content
        self._on_progress = on_progress
        self._column_names = job.get_column_names(has_labels)
        self._leaf_selector = LeafSelector(self._column_names)
        self._checked_schema = pa.schema([])

    def describe_files(self, entries: Sequence[FileEntry]) -> tuple[InputFile, ...]:
        with ThreadPoolExecutor(self._thread_count, "listing") as executor:
            return tuple(map_bounded(executor, self._describe_file, entries, MAX_GROUP_FILE_COUNT))

    def _describe_file(self, entry: FileEntry) -> InputFile:
        self._on_progress()
        file = InputFile(
            entry.pattern_index, entry.name, entry.size, 0, (), change_time=entry.change_time
        )
        if entry.size == 0:
            return file
        location = locate_file(self._job, entry.source, entry.name)
        with translate_read_errors(location.url):
            handle = create_handle(location.url, self._on_progress)
            if not location.is_columnar:
                self._check_signature(handle)
                return self._describe_text_file(file, handle)
            try:
                return self._describe_columnar_file(file, location.open_columnar(handle))
            except InvalidInputError:
                self._check_signature(handle)
                raise

    def _find_constants(
        self, source: ColumnarSource | TextSource
    ) -> tuple[tuple[str, str | None], ...]:
        defaults = self._job.data.column_defaults
        return format_constants(source.find_constants(self._column_names, defaults))

    def _check_signature(self, handle: InputHandle) -> None:
        with handle.open_file() as file:
            check_signature(handle.url, self._job.data, file.read(SIGNATURE_BYTES))

    def _describe_columnar_file(self, file: InputFile, source: ColumnarSource) -> InputFile:
        if not (row_counts := source.get_extent_row_counts()):
            return file
        schema = source.get_schema()
        partition_values = self._find_constants(source)
        for name, _ in partition_values:
            schema = schema.append(pa.field(name, pa.string()))
        if not schema.equals(self._checked_schema):
            check_schema(self._job, schema, source.url, self._has_labels)
            self._checked_schema = schema
        content_checksum = None
        if self._hashes_content:
            content_checksum = source.hash_content(self._leaf_selector)
        return replace(
            file,
            checksum=source.checksum,
            extent_runs=encode_runs(row_counts),
            content_checksum=content_checksum,
            partition_values=partition_values,
        )

    def _describe_text_file(self, file: InputFile, handle: InputHandle) -> InputFile:
        source = TextSource(handle, self._job.data)
        partition_values = self._find_constants(source)
        stored_names = [name for name in self._column_names if name not in dict(partition_values)]
        blocks = source.list_blocks(stored_names)
        row_counts = [block.row_count for block in blocks]
        return replace(
            file,
            checksum=xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(blocks)),
            extent_runs=encode_runs([sum(row_counts)] if source.compression else row_counts),
            text_blocks=tuple(blocks),
            partition_values=partition_values,
        )


def encode_runs(row_counts: list[int]) -> tuple[tuple[int, int], ...]:
    groups = itertools.groupby(filter(None, row_counts))
    return tuple((row_count, len(list(group))) for row_count, group in groups)
