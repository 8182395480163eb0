"""Distinguishes a deleted export directory from one whose volume is not mounted."""

import contextlib
import os
from pathlib import Path

from shardembed.export.directory import ExportDirectory

# The path and inode number of a directory, then those of its parents up to its mount point.
DirectoryInodes = tuple[tuple[str, int], ...]


def read_directory_inodes(url: str) -> DirectoryInodes:
    """The result is empty unless `url` is an existing local directory."""
    inodes = []
    with contextlib.suppress(OSError):
        if (directory := ExportDirectory(url)).is_local:
            path = Path(directory.path).resolve()
            for each in (path, *path.parents):
                inodes.append((str(each), each.stat().st_ino))
                if os.path.ismount(each):
                    return tuple(inodes)
    return ()


def find_unmounted_path(inodes: DirectoryInodes) -> str | None:
    """Return the path in `inodes` that has lost its volume, or None.

    A deletion keeps the mount and the inodes of the remaining directories. A bind mount of an
    unmounted volume is still a mount point, but is empty and has another inode.
    """
    if inodes and not os.path.ismount(mount_point := inodes[-1][0]):
        return mount_point
    for path, inode in inodes:
        with contextlib.suppress(OSError):
            return path if os.stat(path).st_ino != inode and not os.listdir(path) else None
    return None
