"""The entries of the directories that hold input files."""

import errno
import os
import posixpath
import stat
from typing import Literal, NamedTuple

from pyarrow import fs

from shardembed.data.input_files.files import get_change_time

# A link's target is missing, is below a file, or is the link itself.
BROKEN_LINK_ERROR_NUMBERS = (errno.ENOENT, errno.ENOTDIR, errno.ELOOP)


class DirectoryEntry(NamedTuple):
    path: str
    # Without symbolic links.
    real_path: str
    kind: Literal["file", "directory", "broken_link", "special_file"]
    size: int = 0
    change_time: int = 0

    @property
    def name(self) -> str:
        return posixpath.basename(self.path)


class DirectoryReader:
    """Reads any of Arrow's file systems. The subclasses report entries that Arrow omits."""

    def __init__(self, filesystem: fs.FileSystem) -> None:
        self.filesystem = filesystem

    def find_entries(self, path: str, includes_directory: bool = True) -> list[DirectoryEntry]:
        """Return what `path` names, which on an object store can be a file and a directory.

        Without `includes_directory`, a non-empty file needs no search for such a directory.
        """
        return self._convert_infos([self.filesystem.get_file_info(path)])

    def list_children(self, directory: str) -> list[DirectoryEntry]:
        selector = fs.FileSelector(directory, allow_not_found=True)
        return self._convert_infos(self.filesystem.get_file_info(selector))

    def _convert_infos(self, infos: list[fs.FileInfo]) -> list[DirectoryEntry]:
        return [
            DirectoryEntry(
                info.path,
                info.path,
                "file" if info.is_file else "directory",
                info.size or 0,
                get_change_time(self.filesystem, info),
            )
            for info in infos
            if info.type != fs.FileType.NotFound
        ]


class LocalDirectoryReader(DirectoryReader):
    def find_entries(self, path: str, includes_directory: bool = True) -> list[DirectoryEntry]:
        return read_local_entries(path, os.path.realpath(path))

    def list_children(self, directory: str) -> list[DirectoryEntry]:
        try:
            children = list(os.scandir(directory or "/"))
        except (FileNotFoundError, NotADirectoryError):
            return []
        real_directory, entries = os.path.realpath(directory or "/"), []
        for child in children:
            real_path = os.path.join(real_directory, child.name)
            if child.is_symlink():
                real_path = os.path.realpath(real_path)
            entries += read_local_entries(f"{directory}/{child.name}", real_path)
        return entries


def read_local_entries(path: str, real_path: str) -> list[DirectoryEntry]:
    try:
        status = os.stat(path)
    except OSError as error:
        if error.errno not in BROKEN_LINK_ERROR_NUMBERS:
            raise
        return [DirectoryEntry(path, real_path, "broken_link")] if os.path.islink(path) else []
    if stat.S_ISREG(status.st_mode):
        return [DirectoryEntry(path, real_path, "file", status.st_size, status.st_ctime_ns)]
    is_directory = stat.S_ISDIR(status.st_mode)
    return [DirectoryEntry(path, real_path, "directory" if is_directory else "special_file")]
