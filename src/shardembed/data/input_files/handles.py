"""Reads one version of an input file, and detects when another one replaces it."""

from collections.abc import Callable, Sequence

import pyarrow as pa

from shardembed.data.input_files.files import get_change_time
from shardembed.filesystems.filesystem import resolve_filesystem

ByteRange = tuple[int, int]


class InputHandle:
    """The file at `url` as it is at construction. Readers call `on_progress` after each read."""

    def __init__(self, url: str, on_progress: Callable[[], None]) -> None:
        self.url = url
        self.on_progress = on_progress
        self.filesystem, self.path = resolve_filesystem(url)
        self.size, self.change_time = self.read_status()

    def read_status(self) -> tuple[int, int]:
        """Return the size and the change time."""
        info = self.filesystem.get_file_info(self.path)
        return info.size, get_change_time(self.filesystem, info)

    def has_changed(self) -> bool:
        """Return whether the bytes that have been read may belong to another version."""
        return self.read_status() != (self.size, self.change_time)

    def open_file(self, list_ranges: Callable[[], Sequence[ByteRange]] = tuple) -> pa.NativeFile:
        """S3 fetches the result of `list_ranges` in advance, with parallel requests."""
        return self.filesystem.open_input_file(self.path)
