"""Ensures that the rows that are decoded are those of the listing."""

import itertools
from collections.abc import Callable, Iterator
from typing import TypeVar

import pyarrow as pa

from shardembed.config.job import Job
from shardembed.data.formats.columnar import LeafSelector
from shardembed.data.formats.text import TextSource
from shardembed.data.input_files.files import (
    InputFile,
    InputUnavailableError,
    create_changed_file_error,
)
from shardembed.data.input_files.handles import InputHandle
from shardembed.data.sources import FileLocation
from shardembed.errors import ShardembedError

MAX_CONSECUTIVE_CHANGE_COUNT = 3

Rows = TypeVar("Rows")

# The URL, change time and checksums of files whose content has been compared with their listing.
verified_versions: set[tuple[str, int, int, int | None]] = set()


def check_version(
    job: Job, has_labels: bool, location: FileLocation, handle: InputHandle, file: InputFile
) -> None:
    """Raise InvalidInputError if `handle` has another content than the listed `file`."""
    if handle.size != file.size:
        raise create_changed_file_error(handle.url)
    version = (handle.url, handle.change_time, file.checksum, file.content_checksum)
    if handle.change_time == file.change_time or version in verified_versions:
        return
    if file.text_blocks:
        TextSource(handle, job.data).check_blocks(file.text_blocks)
    elif file.content_checksum is not None:
        source = location.open_columnar(handle, file.row_count)
        checksum = source.hash_content(LeafSelector(job.get_column_names(has_labels)))
        if (source.checksum, checksum) != (file.checksum, file.content_checksum):
            raise create_changed_file_error(handle.url)
    verified_versions.add(version)


def read_unchanged_rows(
    open_handle: Callable[[], InputHandle], read: Callable[[InputHandle], Iterator[Rows]]
) -> Iterator[Rows]:
    """Yield the items of `read` that were read before any change of the file.

    After a change, both functions are called again: `open_handle` checks the content, and `read`
    continues after the last item that was yielded. So a write ends the job, and `chmod` does not.
    """
    change_count = 0
    while change_count < MAX_CONSECUTIVE_CHANGE_COUNT:
        handle = open_handle()
        items = read(handle)
        try:
            # The suspended generator must not keep an item alive.
            while (pending := [*itertools.islice(items, 1)]) and not handle.has_changed():
                yield pending.pop()
                change_count = 0
            if not pending:
                return
        except (OSError, pa.ArrowException, ShardembedError):
            if not handle.has_changed():
                raise
        change_count += 1
    raise InputUnavailableError(f"{handle.url} changes during every attempt to read it.")
