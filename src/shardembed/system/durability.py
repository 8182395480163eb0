"""Durability of local files and directories."""

import os
from collections.abc import Callable
from pathlib import Path
from typing import IO


def fsync_file(file: IO[bytes]) -> None:
    """Make the contents of `file` durable. Its directory entry needs `fsync_directory`."""
    file.flush()
    os.fsync(file.fileno())


def fsync_directory(path: Path) -> None:
    """Make the creations, renames and deletions in the directory `path` durable."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def create_directory(path: Path, sync_directory: Callable[[Path], None] = fsync_directory) -> None:
    """Create `path` and its missing parents durably."""
    if not path.is_dir():
        create_directory(path.parent, sync_directory)
        path.mkdir(exist_ok=True)
        sync_directory(path.parent)
