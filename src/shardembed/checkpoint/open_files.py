"""Keeps a commit readable in a directory in which the reader cannot create a pin."""

import contextlib
import os
from collections.abc import Sequence

from shardembed.checkpoint.directory import CommitDirectory
from shardembed.checkpoint.files import ByteRange, ManagedFileStore
from shardembed.checkpoint.redundancy.retention import select_job_files
from shardembed.system.linux import raise_open_file_limit


class OpenDirectory(CommitDirectory):
    """The commit files that `directory` has now. Open ones outlive their deletion."""

    def __init__(self, directory: CommitDirectory, stack: contextlib.ExitStack) -> None:
        super().__init__(directory.path)
        self._sizes = directory.list_files()
        self._descriptor_paths = {}
        for name in select_job_files(self._sizes, None):
            with contextlib.suppress(OSError):  # A read by name reports the error.
                descriptor = os.open(self.path / name, os.O_RDONLY)
                stack.callback(os.close, descriptor)
                self._descriptor_paths[name] = f"/proc/self/fd/{descriptor}"

    def list_files(self) -> dict[str, int]:
        return self._sizes

    def read_ranges(self, name: str, ranges: Sequence[ByteRange]) -> memoryview:
        return super().read_ranges(self._descriptor_paths.get(name, name), ranges)


def retain_open_files(store: ManagedFileStore, stack: contextlib.ExitStack) -> ManagedFileStore:
    """Return a view of a directory that lasts until `stack` closes, or else `store` itself."""
    if isinstance(store, CommitDirectory):
        raise_open_file_limit()
        with contextlib.suppress(OSError):  # The next listing reports the error.
            return OpenDirectory(store, stack)
    return store
