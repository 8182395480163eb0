"""Temporary directories that a later process deletes if their owner was killed."""

import contextlib
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

DIRECTORY_PREFIX = "shardembed-"
LOCK_FILE_NAME = "temporary-directory.lock"


def delete_orphaned_directories(parent_directory: str) -> None:
    """Delete this user's directories that have a lock file which no process holds."""
    for directory in Path(parent_directory).glob(f"{DIRECTORY_PREFIX}*"):
        with contextlib.suppress(OSError):
            if directory.lstat().st_uid == os.geteuid():
                with (directory / LOCK_FILE_NAME).open("r+b") as lock_file:
                    fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                    shutil.rmtree(directory)


@contextlib.contextmanager
def create_locked_directory(parent_directory: str) -> Iterator[str]:
    delete_orphaned_directories(parent_directory)
    with (
        tempfile.TemporaryDirectory(
            prefix=DIRECTORY_PREFIX, dir=parent_directory, ignore_cleanup_errors=True
        ) as path,
        open(f"{path}/{LOCK_FILE_NAME}.new", "wb") as lock_file,
    ):
        # Without the rename, as on a file system without locks, no other process deletes `path`.
        with contextlib.suppress(OSError):
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            os.rename(lock_file.name, f"{path}/{LOCK_FILE_NAME}")
        yield path
